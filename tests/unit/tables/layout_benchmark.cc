// Measures the work that grows with the number of table files, on a simulated disk.

#include <chrono>

#include "store_fixture.h"

namespace quorate::tables {
namespace {

class LayoutBenchmark : public StoreFixture, public testing::WithParamInterface<int> {
 protected:
  // Each row fills a file.
  void flush_files(int begin, int end) {
    Rows rows;
    for (int index = begin; index < end; ++index) {
      rows[fmt::format("a{:017}", index)] = {std::string(2048, 'v'), make_version()};
    }
    ASSERT_OK(flush_rows(rows));
  }
  void measure_calls(std::string_view name, int call_count, const auto& function) {
    const std::uint64_t initial_size = store->get_statistics().manifest_byte_count;
    const auto start = std::chrono::steady_clock::now();
    for (int count = 0; count < call_count; ++count) {
      function();
    }
    const std::chrono::duration<double, std::milli> time = std::chrono::steady_clock::now() - start;
    fmt::print("files={} work={} mean_ms={:.2f} manifest_bytes={}\n", GetParam(), name,
               time.count() / call_count,
               (store->get_statistics().manifest_byte_count - initial_size) / call_count);
  }
};

TEST_P(LayoutBenchmark, MeasureWork) {
  options.max_file_size = 2048;
  options.allows_format_v2 = [](const StorageState&) { return true; };
  cache_size = 1 << 30U;
  create_store();
  flush_files(0, 1);
  flush_files(1, GetParam());
  measure_calls("move_all_files", 1, [&] { merge_until_idle(); });
  measure_calls("flush", 4, [&] { flush_files(0, 1); });
  measure_calls("idle_planning", 100, [&] { ASSERT_EQ(store->begin_merge_step(), nullptr); });
  measure_calls("maintenance", 100, [&] { store->run_maintenance(); });
  measure_calls("sampling", 20, [&] {
    store->estimate_expired_shares();
    store->find_hidden_rows();
  });
  flush_files(0, GetParam() / 4 * 3);
  measure_calls("merge_step", 100,
                [&] { ASSERT_OK(store->complete_merge_step(*store->begin_merge_step())); });
}

INSTANTIATE_TEST_SUITE_P(FileCounts, LayoutBenchmark, testing::Values(500, 8000, 80'000));

}  // namespace
}  // namespace quorate::tables
