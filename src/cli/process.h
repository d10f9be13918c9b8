#pragma once

// Child processes for `quorate dev`. Functions throw OperationError.

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include <sys/types.h>

#include "common/time.h"

namespace quorate {

// Starts a program in a session of its own, appending its output to `log_path`.
pid_t spawn_process(const std::vector<std::string>& arguments,
                    const std::filesystem::path& log_path);
// Returns true if the program exits with status 0.
bool run_process(const std::vector<std::string>& arguments, const std::filesystem::path& log_path);

// Returns the process in `pid_file` if it runs with all `expected_arguments`, which guards against
// a reused process ID.
std::optional<pid_t> find_process(const std::filesystem::path& pid_file,
                                  const std::vector<std::string>& expected_arguments);
// Returns the process in `pid_file` if it is a node that has begun to exit.
std::optional<pid_t> find_exiting_process(const std::filesystem::path& pid_file);
// Returns false if the process, which need not be a child, still runs after `timeout`.
bool wait_for_exit(pid_t process_id, Duration timeout);

}  // namespace quorate
