#pragma once

// Commands that change a backup repository. They throw std::runtime_error.

#include <string>

#include "server/configuration.h"

namespace quorate {

// Copies the files that the repository lacks. Resumes an interrupted backup, if its node still has
// the checkpoint. An empty `node_name` prefers the node of the previous backup.
void back_up_to_repository(const Configuration& configuration, const std::string& repository_name,
                           const std::string& node_name);

// Runs until the process ends, or with `exits_when_current` until it has caught up.
void archive_to_repository(const Configuration& configuration, const std::string& repository_name,
                           bool exits_when_current);

// Keeps each cluster's newest `kept_count` backups, but none of removed_cluster_id unless that is
// zero. Removes whatever the kept ones do not need.
void prune_repository(const Configuration& configuration, const std::string& repository_name,
                      std::size_t kept_count, ClusterId removed_cluster_id);

}  // namespace quorate
