// Measures the block encodings in memory: bytes, and the time to write, scan and find rows. A merge
// is one scan and one write. The only argument, which is optional, names one of the sample tables.

#include <chrono>
#include <random>

#include "block_list.h"
#include "common/assert.h"

namespace quorate::tables {
namespace {

// The least of three runs.
double measure_nanoseconds(const auto& function) {
  std::chrono::duration<double, std::nano> least = std::chrono::hours(1);
  for (int count = 0; count < 3; ++count) {
    const auto start = std::chrono::steady_clock::now();
    function();
    least = std::min<decltype(least)>(least, std::chrono::steady_clock::now() - start);
  }
  return least.count();
}

void measure_encoding(const SampleTable& table, bool allows_compression) {
  constexpr int read_count = 20'000;
  const auto row_count = static_cast<double>(table.rows.size());
  const BlockList list(table.rows, allows_compression);
  const double write_time = measure_nanoseconds([&] { BlockList(table.rows, allows_compression); });
  const double scan_time = measure_nanoseconds([&] {
    BlockReader reader;
    std::size_t count = 0;
    for (const std::string& block : list.blocks) {
      reader.open_block(block);
      reader.seek_first();
      for (++count; reader.move_to_next(); ++count) {
      }
    }
    QUORATE_ASSERT(count == table.rows.size(), "the scan found row_count={}", count);
  });
  const double read_time = measure_nanoseconds([&] {
    std::mt19937_64 random;
    std::string value;
    for (int count = 0; count < read_count; ++count) {
      // Few blocks, because one that has just been read and verified is in the processor's cache.
      const std::size_t index = random() % std::min<std::size_t>(list.blocks.size() - 8, 32) + 8;
      const std::size_t* bounds = &list.first_row_indexes[index];
      const OwnedRow& row = table.rows[bounds[0] + random() % (bounds[1] - bounds[0])];
      BlockReader reader;
      reader.open_block(list.blocks[index]);
      QUORATE_ASSERT(reader.find_row(row.key, &value) == row.version && value == row.value,
                     "block index={} has a wrong row", index);
    }
  });
  fmt::print(
      "table={:12} encoding={:8} bytes={:<7.1f} pages={:.2f} write_ns={:<7.0f} scan_ns={:<7.1f} "
      "find_ns={:.0f}\n",
      table.name, allows_compression ? "columns" : "rows",
      static_cast<double>(list.file_size) / row_count, list.count_touched_pages(),
      write_time / row_count, scan_time / row_count, read_time / read_count);
}

}  // namespace
}  // namespace quorate::tables

int main(int argument_count, char** arguments) {
  for (const auto& table : quorate::tables::make_sample_tables(8 << 20U)) {
    if (argument_count < 2 || table.name == arguments[1]) {
      quorate::tables::measure_encoding(table, /*allows_compression=*/false);
      quorate::tables::measure_encoding(table, /*allows_compression=*/true);
    }
  }
}
