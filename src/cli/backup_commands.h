#pragma once

// Commands that copy data from a running cluster. They throw OperationError.

#include <filesystem>
#include <string>

#include "server/configuration.h"

namespace quorate {

// Resumes an interrupted backup in `directory`, if its node still has the checkpoint.
// An empty `node_name` selects a synced node, other than the sequencer where possible.
void back_up_cluster(const Configuration& configuration, const std::string& node_name,
                     const std::filesystem::path& directory);

// Appends the cluster's committed entries to the backup in `directory`, from whichever node has
// them. Runs until the process ends, or with `exits_when_current` until it has caught up.
void archive_log(const Configuration& configuration, const std::filesystem::path& directory,
                 bool exits_when_current);

}  // namespace quorate
