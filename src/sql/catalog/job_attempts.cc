#include "sql/catalog/job_attempts.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

namespace quorate::sql {

JobAttempts::JobAttempts(JobAttemptStore store) : store_(std::move(store)) {
  std::string line;
  try {
    line = store_.load_line();
  } catch (const std::exception& error) {
    spdlog::warn("cannot read the unfinished jobs: error={:?}", std::string_view(error.what()));
  }
  for (const absl::string_view entry : absl::StrSplit(line, ' ')) {
    const std::pair<std::string, std::string> fields = absl::StrSplit(entry, '=');
    if (int count = 0; absl::SimpleAtoi(fields.second, &count) && count > 0) {
      counts_[fields.first] = std::min(count, max_unfinished_count);
      if (count >= max_unfinished_count) {
        spdlog::error(
            "a background job is suspended, because the process ended during it: "
            "job={} count={}",
            fields.first, count);
      }
    }
  }
}

int JobAttempts::get_unfinished_count(const std::string& name) const {
  const std::lock_guard lock(mutex_);
  const auto entry = counts_.find(name);
  return entry != counts_.end() ? entry->second : 0;
}

void JobAttempts::run_attempt(std::span<const std::string> names, absl::FunctionRef<void()> body) {
  update_counts(names, [](int count) { return count + 1; });
  try {
    body();
  } catch (...) {
    // The error may precede the step that ended the process.
    update_counts(names, [](int count) { return count - 1; });
    throw;
  }
  update_counts(names, [](int) { return 0; });
}

bool JobAttempts::try_run_attempt(const std::string& name, absl::FunctionRef<void()> body) {
  if (is_suspended(name)) {
    return false;
  }
  run_attempt({&name, 1}, body);
  return true;
}

void JobAttempts::update_counts(std::span<const std::string> names,
                                absl::FunctionRef<int(int)> update) {
  const std::lock_guard lock(mutex_);
  for (const std::string& name : names) {
    counts_[name] = update(counts_[name]);
  }
  std::erase_if(counts_, [](const auto& entry) { return entry.second <= 0; });
  try {
    store_.store_line(absl::StrJoin(counts_, " ", absl::PairFormatter("=")));
  } catch (const std::exception& error) {
    // The job may be what frees the disk.
    spdlog::warn("cannot store the unfinished jobs: error={:?}", std::string_view(error.what()));
  }
}

}  // namespace quorate::sql
