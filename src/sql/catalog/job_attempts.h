#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <span>
#include <string>

#include <absl/functional/function_ref.h>

namespace quorate::sql {

// One line of text that survives the end of the process. The defaults keep nothing.
struct JobAttemptStore {
  std::function<std::string()> load_line = [] { return std::string(); };
  std::function<void(const std::string&)> store_line = [](const std::string&) {};
};

// Counts how often the process has ended during each job that starts by itself, so that a job
// which ends the process does not run at every start. Thread-safe. See journal/job-attempts.md.
class JobAttempts {
 public:
  static constexpr int max_unfinished_count = 3;

  explicit JobAttempts(JobAttemptStore store);

  // The attempts since the last success that neither returned nor threw.
  [[nodiscard]] int get_unfinished_count(const std::string& name) const;
  [[nodiscard]] bool is_suspended(const std::string& name) const {
    return get_unfinished_count(name) >= max_unfinished_count;
  }
  // Runs `body` as an attempt of each of the jobs. Their `names` contain no space.
  void run_attempt(std::span<const std::string> names, absl::FunctionRef<void()> body);
  // The same for one job, unless it is suspended. Returns whether `body` ran.
  [[nodiscard]] bool try_run_attempt(const std::string& name, absl::FunctionRef<void()> body);

 private:
  void update_counts(std::span<const std::string> names, absl::FunctionRef<int(int)> update);

  const JobAttemptStore store_;
  mutable std::mutex mutex_;
  std::map<std::string, int> counts_;
};

}  // namespace quorate::sql
