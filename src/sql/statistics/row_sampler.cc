#include "sql/statistics/row_sampler.h"

#include <algorithm>
#include <cmath>
#include <random>

#include "sql/table/row_codec.h"

namespace quorate::sql {
namespace {

constexpr double min_stratum_size = 256 << 10;
// Storage estimates sizes by the block, so closer seeks would find the same rows.
constexpr double min_seek_distance = 16 << 10;
// With wider rows, counting stops earlier.
constexpr std::size_t counted_bytes_per_row = 512;
constexpr std::size_t max_bisected_bit_count = 256;
// Neighbouring rows are often alike, so a seek passes up to this many rows for each that it takes.
constexpr double max_row_spacing = 12;

class RowSampler {
 public:
  RowSampler(const std::string& prefix, const SamplingEffort& effort, StatementContext& context)
      : prefix_(prefix),
        effort_(effort),
        context_(context),
        prefix_end_(get_prefix_end(prefix)),
        table_size_(estimate_size(prefix, prefix_end_)) {}

  RowCountEstimate sample_rows(absl::FunctionRef<void(const Cursor&)> visitor) {
    const std::vector<std::string> bounds = divide_range(
        prefix_, prefix_end_,
        std::min(table_size_ / min_stratum_size, static_cast<double>(effort_.stratum_count)));
    std::vector<StratumCount> counts;
    RowCountEstimate total;
    for (std::size_t index = 0; index + 1 < bounds.size(); ++index) {
      total.row_count +=
          counts.emplace_back(count_rows(bounds[index], bounds[index + 1])).row_count;
    }
    // Each stratum starts a run whether or not the value changes there.
    if (first_column_run_count_ >= 10 * static_cast<double>(counts.size())) {
      total.first_column_distinct_count =
          total.row_count * first_column_run_count_ / counted_row_count_;
    }
    const double rate = static_cast<double>(effort_.row_count) /
                        std::max(total.row_count, static_cast<double>(effort_.row_count));
    for (std::size_t index = 0; index < counts.size(); ++index) {
      const double quota = counts[index].row_count * rate;
      if (counts[index].is_exact) {
        take_rows({bounds[index], bounds[index + 1]}, counts[index].row_count, rate, visitor);
        continue;
      }
      const std::vector<std::string> starts = divide_range(
          bounds[index], bounds[index + 1],
          std::min(quota / static_cast<double>(effort_.rows_per_seek),
                   estimate_size(bounds[index], bounds[index + 1]) / min_seek_distance));
      for (std::size_t part = 0; part + 1 < starts.size(); ++part) {
        take_rows({starts[part], starts[part + 1]}, quota / static_cast<double>(starts.size() - 1),
                  std::max(rate, 1 / max_row_spacing), visitor);
      }
    }
    return total;
  }

 private:
  struct StratumCount {
    double row_count = 0;
    bool is_exact = true;
  };

  // The keys that start with the first `bit_count` bits of `key`, after the storage prefix.
  struct Subtree {
    std::string key;
    std::size_t bit_count = 0;
    // In bytes of rows, from the start of the table.
    double offset = 0;
    double size = 0;
  };

  [[nodiscard]] double estimate_size(std::string_view begin, std::string_view end) const {
    context_.check_interrupts(16);
    return static_cast<double>(context_.transaction->estimate_range_size({begin, end}));
  }

  [[nodiscard]] Cursor open_cursor(KeyRange range) const {
    return context_.transaction->scan(range, ScanDirection::forward,
                                      {ReadIntent::uncertified, Visibility::latest});
  }

  // Returns ascending keys from `begin` to `end` that bound about `part_count` equally large parts.
  [[nodiscard]] std::vector<std::string> divide_range(const std::string& begin,
                                                      const std::string& end,
                                                      double part_count) const {
    std::vector<std::string> keys = {begin};
    if (part_count >= 2) {
      const double part_size = estimate_size(begin, end) / std::floor(part_count);
      std::vector<double> offsets(static_cast<std::size_t>(part_count) - 1);
      double offset = estimate_size(prefix_, begin);
      std::ranges::generate(offsets, [&] { return offset += part_size; });
      find_keys_at_offsets({.key = prefix_, .size = table_size_}, offsets, part_size / 2, keys);
      std::erase_if(keys, [&](const std::string& key) { return key >= end; });
    }
    keys.push_back(end);
    return keys;
  }

  // Bisects the key space bit by bit, for all `offsets` at once.
  void find_keys_at_offsets(const Subtree& subtree, std::span<const double> offsets,
                            double tolerance, std::vector<std::string>& keys) const {
    if (offsets.empty()) {
      return;
    }
    if (subtree.size <= tolerance || subtree.bit_count == max_bisected_bit_count) {
      if (subtree.key > keys.back()) {
        keys.push_back(subtree.key);
      }
      return;
    }
    std::string middle = subtree.key;
    middle.resize(prefix_.size() + subtree.bit_count / 8 + 1);
    middle.back() = static_cast<char>(middle.back() | (0x80 >> (subtree.bit_count % 8)));
    const double left_size = std::min(estimate_size(subtree.key, middle), subtree.size);
    const auto split = std::ranges::lower_bound(offsets, subtree.offset + left_size);
    find_keys_at_offsets({subtree.key, subtree.bit_count + 1, subtree.offset, left_size},
                         {offsets.begin(), split}, tolerance, keys);
    find_keys_at_offsets(
        {middle, subtree.bit_count + 1, subtree.offset + left_size, subtree.size - left_size},
        {split, offsets.end()}, tolerance, keys);
  }

  // Storage's sizes include compression and old versions, so the size of a row is measured.
  StratumCount count_rows(const std::string& begin, const std::string& end) {
    std::size_t row_count = 0;
    std::size_t byte_count = 0;
    std::string first_column;
    for (Cursor cursor = open_cursor({begin, end}); cursor.next(); ++row_count) {
      context_.check_interrupts();
      const std::string_view key = cursor.get_key();
      if (std::max(row_count, byte_count / counted_bytes_per_row) >=
          effort_.counted_rows_per_stratum) {
        const double counted_size = estimate_size(begin, key);
        const double ratio = estimate_size(begin, end) /
                             (counted_size > 0 ? counted_size : static_cast<double>(byte_count));
        return {static_cast<double>(row_count) * std::max(ratio, 1.0), false};
      }
      byte_count += key.size() + cursor.get_value().size();
      ++counted_row_count_;
      if (first_column.empty() || !key.starts_with(first_column)) {
        first_column = key.substr(0, get_first_column_prefix_size(key));
        ++first_column_run_count_;
      }
    }
    return {static_cast<double>(row_count)};
  }

  // Takes each row with the probability `rate`, until it has taken `quota` on average.
  void take_rows(KeyRange range, double quota, double rate,
                 absl::FunctionRef<void(const Cursor&)> visitor) {
    std::uniform_real_distribution<double> distribution;
    auto remaining_count = static_cast<std::size_t>(quota + distribution(generator_));
    for (Cursor cursor = open_cursor(range); remaining_count > 0 && cursor.next();) {
      context_.check_interrupts();
      if (distribution(generator_) < rate) {
        visitor(cursor);
        --remaining_count;
      }
    }
  }

  const std::string& prefix_;
  const SamplingEffort& effort_;
  StatementContext& context_;
  std::string prefix_end_;
  double table_size_;
  double counted_row_count_ = 0;
  double first_column_run_count_ = 0;
  // The seed is fixed, so that equal data gives equal plans.
  std::mt19937_64 generator_;
};

}  // namespace

RowCountEstimate sample_rows(const std::string& storage_prefix, const SamplingEffort& effort,
                             StatementContext& context,
                             absl::FunctionRef<void(const Cursor&)> visitor) {
  return RowSampler(storage_prefix, effort, context).sample_rows(visitor);
}

}  // namespace quorate::sql
