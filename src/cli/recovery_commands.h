#pragma once

// Commands that make one stopped node the seed of a new cluster. They throw OperationError.

#include <filesystem>
#include <optional>
#include <string>

#include "backup/restore_point.h"
#include "server/cluster_client.h"
#include "server/configuration.h"
#include "sql/salvage/table_script.h"

namespace quorate {

// The new cluster's row expiry is paused at the restored expiry clock.
void restore_backup(const Configuration& configuration, const std::string& node_name,
                    const BackupLocation& location, const RestoreTarget& target);

// Restores into a temporary directory under work_directory, and prints a script for psql.
void extract_table(const Configuration& configuration, const BackupLocation& location,
                   const RestoreTarget& target, const std::filesystem::path& work_directory,
                   const sql::TableScriptOptions& options);

// Tells the operator that row expiry is paused, and the command that resumes it.
[[nodiscard]] std::string describe_paused_expiry(const Configuration& configuration);
// Tells the operator that the expiry clock is behind, and the command that skips ahead. Empty
// unless `node_status` shows a lag.
[[nodiscard]] std::string describe_expiry_lag(const Configuration& configuration,
                                              const NodeStatus& node_status);
void resume_row_expiry(const Configuration& configuration, const std::optional<std::string>& time);

// Continues from a surviving node's data after the permanent loss of a majority. Asks on standard
// input for the cluster's name, unless `confirmation` holds it. log_path, unless it is empty, is
// another log of the cluster, whose later entries are recovered too. With a report_directory, the
// unreadable rows are given up and listed there.
void force_recovery(const Configuration& configuration, const std::string& node_name,
                    const std::filesystem::path& log_path,
                    const std::filesystem::path& report_directory,
                    const std::optional<std::string>& confirmation);

// Moves the log of a stopped node to where the configuration now has it. The node keeps its vote.
void move_node_log(const Configuration& configuration, const std::string& node_name);

}  // namespace quorate
