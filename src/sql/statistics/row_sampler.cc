#include "sql/statistics/row_sampler.h"

#include <algorithm>
#include <map>
#include <random>

#include "sql/table/row_codec.h"
#include "sql/table/table_parts.h"

namespace quorate::sql {
namespace {

constexpr double min_stratum_size = 256 << 10;
// Storage estimates sizes by the block, so closer seeks would find the same rows.
constexpr double min_seek_distance = 16 << 10;
// With wider rows, counting stops earlier.
constexpr std::size_t counted_bytes_per_row = 512;
// The sampled rows of a stratum that a worker may hold.
constexpr std::size_t max_buffered_size = std::size_t{512} << 10U;
// Neighbouring rows are often alike, so a seek passes up to this many rows for each that it takes.
constexpr double max_row_spacing = 12;

using Part = RangeSplitter::Part;

struct StratumCount {
  double row_count = 0;
  bool is_exact = true;
  double counted_row_count = 0;
  double first_column_run_count = 0;
};

Cursor open_cursor(StatementContext& context, const Part& part) {
  return context.transaction->scan(part.get_range(), ScanDirection::forward,
                                   {ReadIntent::uncertified, Visibility::latest});
}

std::vector<Part> divide_range(StatementContext& context, KeyRange keys, double min_part_size,
                               double max_part_count) {
  RangeSplitter splitter = make_range_splitter(context, keys);
  const auto size = static_cast<double>(splitter.get_remaining_size());
  return splitter.take_parts(
      static_cast<std::size_t>(std::max(std::min(size / min_part_size, max_part_count), 1.0)));
}

// Storage's sizes include old versions, so the size of a row is measured.
StratumCount count_rows(StatementContext& context, const Part& stratum,
                        const SamplingEffort& effort) {
  const auto estimate_size = [&](std::string_view end) {
    return static_cast<double>(context.transaction->estimate_range_size({stratum.begin, end}));
  };
  StratumCount count;
  std::size_t byte_count = 0;
  std::string first_column;
  for (Cursor cursor = open_cursor(context, stratum); cursor.next();) {
    context.check_interrupts();
    const std::string_view key = cursor.get_key();
    if (std::max(static_cast<std::size_t>(count.row_count), byte_count / counted_bytes_per_row) >=
        effort.counted_rows_per_stratum) {
      const double counted_size = estimate_size(key);
      const double ratio = estimate_size(stratum.end) /
                           (counted_size > 0 ? counted_size : static_cast<double>(byte_count));
      count.row_count *= std::max(ratio, 1.0);
      count.is_exact = false;
      break;
    }
    byte_count += key.size() + cursor.get_value().size();
    count.counted_row_count = ++count.row_count;
    if (first_column.empty() || !key.starts_with(first_column)) {
      first_column = key.substr(0, get_first_column_prefix_size(key));
      ++count.first_column_run_count;
    }
  }
  return count;
}

void sample_stratum(StatementContext& context, const Part& stratum, const StratumCount& count,
                    double rate, const SamplingEffort& effort, SampleVisitor visitor) {
  // Equal data gives equal plans.
  std::mt19937_64 generator(std::hash<std::string_view>()(strip_storage_prefix(stratum.begin)));
  std::uniform_real_distribution<double> distribution;
  // Takes each row with `probability`, until it has taken `quota` on average.
  const auto take_rows = [&](const Part& part, double quota, double probability) {
    auto remaining_count = static_cast<std::size_t>(quota + distribution(generator));
    for (Cursor cursor = open_cursor(context, part); remaining_count > 0 && cursor.next();) {
      context.check_interrupts();
      if (distribution(generator) < probability) {
        ValueBuffer buffer;
        visitor(cursor.get_key(),
                ValueSource(cursor).expand_row(cursor.get_key(), cursor.get_value(), buffer.bytes));
        --remaining_count;
      }
    }
  };
  if (count.is_exact) {
    take_rows(stratum, count.row_count, rate);
    return;
  }
  const double quota = count.row_count * rate;
  const std::vector<Part> parts = divide_range(context, stratum.get_range(), min_seek_distance,
                                               quota / static_cast<double>(effort.rows_per_seek));
  for (const Part& part : parts) {
    take_rows(part, quota / static_cast<double>(parts.size()), std::max(rate, 1 / max_row_spacing));
  }
}

}  // namespace

RowCountEstimate sample_rows(const Relation& table, const SamplingEffort& effort,
                             StatementContext& context, SampleVisitor visitor) {
  const KeyInterval keys = get_index_keys(table.get_clustered_index());
  const std::vector<Part> strata = divide_range(context, keys.get_range(), min_stratum_size,
                                                static_cast<double>(effort.stratum_count));
  Progress progress(
      describe_operation(context, "ANALYZE", "acquiring sample rows", table, keys.get_range()));
  const auto process_strata = [&](Progress* pass_progress, const auto& process) {
    auto next = strata.begin();
    process_table_parts(
        context,
        {[&] { return next != strata.end() ? std::optional(*next++) : std::nullopt; },
         effort.uses_workers ? count_usable_threads(context) : 0, pass_progress},
        process);
  };

  // By the stratum's first key.
  std::map<std::string, StratumCount> counts;
  StratumCount total;
  process_strata(nullptr,
                 [&](StatementContext& part_context, const Part& stratum) -> PartCompletion {
                   return [&, count = count_rows(part_context, stratum, effort)] {
                     counts[stratum.begin] = count;
                     total.row_count += count.row_count;
                     total.counted_row_count += count.counted_row_count;
                     total.first_column_run_count += count.first_column_run_count;
                   };
                 });

  const double rate = static_cast<double>(effort.row_count) /
                      std::max(total.row_count, static_cast<double>(effort.row_count));
  process_strata(&progress,
                 [&](StatementContext& part_context, const Part& stratum) -> PartCompletion {
                   const StratumCount& count = counts.at(stratum.begin);
                   if (&part_context == &context) {
                     sample_stratum(context, stratum, count, rate, effort, visitor);
                     return {};
                   }
                   std::vector<std::pair<std::string, std::string>> rows;
                   std::size_t size = 0;
                   sample_stratum(part_context, stratum, count, rate, effort,
                                  [&](std::string_view key, std::string_view value) {
                                    size += key.size() + value.size();
                                    if (size > max_buffered_size) {
                                      throw WorkerRefusalError();
                                    }
                                    rows.emplace_back(key, value);
                                  });
                   return [&, buffered_rows = std::move(rows)] {
                     for (const auto& [key, value] : buffered_rows) {
                       context.check_interrupts();
                       visitor(key, value);
                     }
                   };
                 });

  // Each stratum starts a run whether or not the value changes there.
  const bool has_many_runs =
      total.first_column_run_count >= 10 * static_cast<double>(strata.size());
  return {
      total.row_count,
      has_many_runs ? total.row_count * total.first_column_run_count / total.counted_row_count : 0};
}

}  // namespace quorate::sql
