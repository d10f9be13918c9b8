#include "storage/rocks/block_load_monitor.h"

#include <rocksdb/version.h>

namespace quorate {
namespace {

constexpr bool loses_iterator_errors = ROCKSDB_MAJOR * 100 + ROCKSDB_MINOR < 807;

// Cache misses minus insertions. Only differences are meaningful.
constinit thread_local std::uint64_t failed_load_count = 0;

class BlockLoadStatistics final : public rocksdb::Statistics {
 public:
  BlockLoadStatistics() { set_stats_level(rocksdb::kExceptHistogramOrTimers); }

  void recordTick(std::uint32_t ticker, std::uint64_t count) override {
    if (ticker == rocksdb::BLOCK_CACHE_MISS) {
      failed_load_count += count;
    } else if (ticker == rocksdb::BLOCK_CACHE_ADD) {
      failed_load_count -= count;
    }
  }
  [[nodiscard]] std::uint64_t getTickerCount(std::uint32_t) const override { return 0; }
  std::uint64_t getAndResetTickerCount(std::uint32_t) override { return 0; }
  void setTickerCount(std::uint32_t, std::uint64_t) override {}
  void histogramData(std::uint32_t, rocksdb::HistogramData* data) const override { *data = {}; }
  void recordInHistogram(std::uint32_t, std::uint64_t) override {}
  [[nodiscard]] bool HistEnabledForType(std::uint32_t) const override { return false; }
};

}  // namespace

std::shared_ptr<rocksdb::Statistics> make_block_load_statistics() {
  return loses_iterator_errors ? std::make_shared<BlockLoadStatistics>() : nullptr;
}

BlockLoadMonitor::BlockLoadMonitor() : initial_failure_count_(failed_load_count) {}

bool BlockLoadMonitor::has_failed_load() const {
  return failed_load_count != initial_failure_count_;
}

}  // namespace quorate
