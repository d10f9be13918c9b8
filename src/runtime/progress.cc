#include "runtime/progress.h"

#include <algorithm>
#include <mutex>

namespace quorate {
namespace {

constinit std::mutex registry_mutex;
constinit std::vector<const Progress*> registry;

}  // namespace

Progress::Progress(const OperationDescription& operation) : operation_(operation) {
  const std::lock_guard lock(registry_mutex);
  registry.push_back(this);
}

Progress::~Progress() {
  const std::lock_guard lock(registry_mutex);
  std::erase(registry, this);
}

std::vector<ProgressReport> Progress::list_reports() {
  const std::lock_guard lock(registry_mutex);
  std::vector<ProgressReport> reports;
  for (const Progress* progress : registry) {
    const std::uint64_t total_size = progress->operation_.total_size;
    reports.push_back(
        {progress->operation_, progress->start_time_,
         std::min(progress->done_size_.load(), total_size > 0 ? total_size : UINT64_MAX),
         progress->row_count_});
  }
  return reports;
}

}  // namespace quorate
