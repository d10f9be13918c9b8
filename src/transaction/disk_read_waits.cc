#include "transaction/disk_read_waits.h"

#include <mutex>

namespace quorate {
namespace {

struct SharedHistogram {
  std::mutex mutex;
  StageHistogram histogram;
};

SharedHistogram& get_shared_histogram() {
  static SharedHistogram shared;
  return shared;
}

}  // namespace

void record_disk_read_wait(Duration wait) {
  SharedHistogram& shared = get_shared_histogram();
  // A loop never waits for another. The samples that this skips do not depend on their values.
  if (const std::unique_lock lock(shared.mutex, std::try_to_lock); lock) {
    shared.histogram.add_samples(wait, 1);
  }
}

StageHistogram get_disk_read_waits() {
  SharedHistogram& shared = get_shared_histogram();
  const std::lock_guard lock(shared.mutex);
  return shared.histogram;
}

}  // namespace quorate
