#include "cli/process.h"

#include <algorithm>
#include <fstream>

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include "server/errors.h"
#include "storage/checkpoint_files.h"

namespace quorate {

pid_t spawn_process(const std::vector<std::string>& arguments,
                    const std::filesystem::path& log_path) {
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (const std::string& argument : arguments) {
    pointers.push_back(const_cast<char*>(argument.c_str()));
  }
  pointers.push_back(nullptr);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0600);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  pid_t process_id = 0;
  const int error_number =
      posix_spawn(&process_id, pointers[0], &actions, &attributes, pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) {
    throw OperationError("cannot run {}: {}", arguments[0],
                         std::generic_category().message(error_number));
  }
  return process_id;
}

bool run_process(const std::vector<std::string>& arguments, const std::filesystem::path& log_path) {
  int status = 0;
  return waitpid(spawn_process(arguments, log_path), &status, 0) > 0 && WIFEXITED(status) &&
         WEXITSTATUS(status) == 0;
}

std::optional<pid_t> find_process(const std::filesystem::path& pid_file,
                                  const std::vector<std::string>& expected_arguments) {
  pid_t process_id = 0;
  std::ifstream(pid_file) >> process_id;
  const std::vector<std::string> arguments =
      absl::StrSplit(read_whole_file(fmt::format("/proc/{}/cmdline", process_id)), '\0');
  const bool has_arguments = std::ranges::all_of(expected_arguments, [&](const auto& argument) {
    return std::ranges::count(arguments, argument) > 0;
  });
  // A thread has its process's arguments under its own ID.
  const bool is_process =
      absl::StrContains(read_whole_file(fmt::format("/proc/{}/status", process_id)),
                        fmt::format("\nTgid:\t{}\n", process_id));
  return has_arguments && is_process ? std::optional(process_id) : std::nullopt;
}

std::optional<pid_t> find_exiting_process(const std::filesystem::path& pid_file) {
  pid_t process_id = 0;
  std::ifstream(pid_file) >> process_id;
  const bool is_exiting = read_whole_file(fmt::format("/proc/{}/comm", process_id)) ==
                              read_whole_file("/proc/self/comm") &&
                          read_whole_file(fmt::format("/proc/{}/cmdline", process_id)).empty();
  return is_exiting ? std::optional(process_id) : std::nullopt;
}

bool wait_for_exit(pid_t process_id, Duration timeout) {
  pollfd request{.fd = static_cast<int>(syscall(SYS_pidfd_open, process_id, 0)), .events = POLLIN};
  if (request.fd < 0) {
    return errno == ESRCH;
  }
  const bool has_exited =
      poll(&request, 1, static_cast<int>(timeout / std::chrono::milliseconds(1))) == 1;
  close(request.fd);
  return has_exited;
}

}  // namespace quorate
