#include "sql/statistics/column_statistics.h"

#include <algorithm>

#include "sql/types/comparison.h"

namespace quorate::sql {
namespace {

constexpr std::size_t max_common_value_count = 256;
constexpr std::size_t max_quantile_count = 512;
// Fewer occurrences in a partial sample say little about a value's frequency.
constexpr double min_common_occurrence_count = 4;

bool is_less(const Value& left, const Value& right) {
  return compare_values(left, right) < 0;
}

// The position of `value` between its neighbours, from 0 to 1.
double interpolate_position(const Value& value, const Value& lower, const Value& upper) {
  if (value.get_kind() != ValueKind::integer) {
    return 0.5;
  }
  const auto get_distance = [&](const Value& end) {
    return static_cast<double>(static_cast<std::uint64_t>(end.get_integer()) -
                               static_cast<std::uint64_t>(lower.get_integer()));
  };
  return get_distance(value) / get_distance(upper);
}

}  // namespace

ColumnStatistics::ColumnStatistics(std::vector<Value> sample, double row_count) {
  const auto sample_size = static_cast<double>(sample.size());
  std::erase_if(sample, [](const Value& value) { return value.is_null(); });
  const auto value_count = static_cast<double>(sample.size());
  null_fraction = 1 - value_count / sample_size;
  if (sample.empty()) {
    return;
  }
  std::size_t rise_count = 0;
  std::size_t fall_count = 0;
  for (std::size_t index = 1; index < sample.size(); ++index) {
    const int order = compare_values(sample[index - 1], sample[index]);
    rise_count += order < 0 ? 1 : 0;
    fall_count += order > 0 ? 1 : 0;
  }
  follows_row_order = rise_count > 10 * fall_count;
  std::ranges::sort(sample, is_less);
  double seen_count = 0;
  double singleton_count = 0;
  for (auto run = sample.begin(); run != sample.end();) {
    const auto run_end = std::find_if(run + 1, sample.end(),
                                      [&](const Value& value) { return is_less(*run, value); });
    const auto occurrence_count = static_cast<double>(run_end - run);
    ++seen_count;
    singleton_count += occurrence_count == 1 ? 1 : 0;
    if (occurrence_count >= min_common_occurrence_count) {
      common_values_.emplace_back(*run, occurrence_count / sample_size);
    }
    run = run_end;
  }
  // The estimator Duj1 of Haas and Stokes.
  distinct_count =
      value_count * seen_count / (value_count - singleton_count * (1 - sample_size / row_count));

  using CommonValue = std::pair<Value, double>;
  std::ranges::sort(common_values_, std::greater(), &CommonValue::second);
  common_values_.resize(std::min(common_values_.size(), max_common_value_count));
  common_values_.shrink_to_fit();
  std::ranges::sort(common_values_, is_less, &CommonValue::first);
  rare_fraction_ = 1 - null_fraction;
  for (const auto& [value, fraction] : common_values_) {
    rare_fraction_ -= fraction;
  }
  rare_fraction_ = std::max(rare_fraction_, 0.5 / sample_size);

  quantiles_.resize(std::clamp<std::size_t>(sample.size(), 2, max_quantile_count));
  for (std::size_t index = 0; index < quantiles_.size(); ++index) {
    quantiles_[index] = sample[index * (sample.size() - 1) / (quantiles_.size() - 1)];
  }
}

double ColumnStatistics::estimate_equal_fraction(const Value& value) const {
  const auto match =
      std::ranges::lower_bound(common_values_, value, is_less, &std::pair<Value, double>::first);
  return match != common_values_.end() && are_values_equal(match->first, value)
             ? match->second
             : rare_fraction_ /
                   std::max(distinct_count - static_cast<double>(common_values_.size()), 1.0);
}

double ColumnStatistics::estimate_fraction_below(const Value& value, bool is_inclusive) const {
  const auto next = is_inclusive ? std::ranges::upper_bound(quantiles_, value, is_less)
                                 : std::ranges::lower_bound(quantiles_, value, is_less);
  if (next == quantiles_.begin()) {
    return 0;
  }
  if (next == quantiles_.end()) {
    return 1 - null_fraction;
  }
  const double position = static_cast<double>(next - quantiles_.begin() - 1) +
                          interpolate_position(value, next[-1], *next);
  return (1 - null_fraction) * position / static_cast<double>(quantiles_.size() - 1);
}

std::size_t ColumnStatistics::get_memory_size() const {
  std::size_t size = sizeof(*this);
  for (const auto& entry : common_values_) {
    size += sizeof(entry) + entry.first.get_heap_size();
  }
  for (const Value& value : quantiles_) {
    size += sizeof(value) + value.get_heap_size();
  }
  return size;
}

}  // namespace quorate::sql
