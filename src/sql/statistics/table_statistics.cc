#include "sql/statistics/table_statistics.h"

#include <algorithm>
#include <random>

#include "sql/catalog/schema_session.h"
#include "sql/context/identity_scope.h"
#include "sql/expression/expression.h"
#include "sql/expression/stored_expression.h"

namespace quorate::sql {
namespace {

// These two bound the memory of a sample to about 40 MB.
constexpr std::size_t max_sampled_value_count = 150'000;
constexpr std::size_t max_sampled_value_size = 256;
constexpr std::size_t max_kept_row_count = 1024;
constexpr std::size_t max_kept_value_count = 20'000;

struct Sample {
  // A value per column, then per index expression.
  std::vector<Row> rows;
  std::vector<std::size_t> omitted_value_counts;

  void add_row(Row row) {
    omitted_value_counts.resize(row.size());
    for (std::size_t index = 0; index < row.size(); ++index) {
      if (row[index].get_heap_size() > max_sampled_value_size) {
        row[index] = Value();
        ++omitted_value_counts[index];
      }
    }
    rows.push_back(std::move(row));
  }
  [[nodiscard]] bool is_wide(std::size_t index) const {
    return omitted_value_counts[index] > rows.size() / 10;
  }
  [[nodiscard]] std::vector<Value> list_values(std::size_t index) const {
    std::vector<Value> values;
    values.reserve(rows.size());
    for (const Row& row : rows) {
      values.push_back(row[index]);
    }
    return values;
  }
};

// Only an index over all rows makes an error of its expressions unlikely.
std::map<std::string, StandaloneExpression> bind_index_expressions(const Relation& table,
                                                                   StatementContext& context) {
  std::map<std::string, StandaloneExpression> expressions;
  for (const Index& index : table.indexes) {
    for (const IndexKey& key : index.keys) {
      if (key.column || !index.is_ready || !index.predicate.empty()) {
        continue;
      }
      try {
        // Any role's statement may collect statistics, and must not run the owner's code.
        StandaloneExpression expression =
            bind_table_expression(key.expression, context, table, std::nullopt);
        if (!expression.root->calls_routine) {
          expressions.emplace(key.expression.bytes, std::move(expression));
        }
      } catch (const SqlError& error) {
        // A table stays readable with a definition that an earlier release accepted.
        rethrow_if_interruption(error);
      }
    }
  }
  return expressions;
}

Value evaluate_or_null(const StandaloneExpression& expression, std::span<const Value> row,
                       EvaluationContext& context) {
  try {
    return expression.evaluate(row, context);
  } catch (const SqlError& error) {
    rethrow_if_interruption(error);
    return {};
  }
}

}  // namespace

TableStatistics collect_statistics(const Relation& table, const SamplingEffort& effort,
                                   StatementContext& context) {
  // Any reader samples, with its own role and in its own session.
  const IdentityScope restricted(context, {.effect_limit = no_user_code});
  const auto expressions = bind_index_expressions(table, context);
  const std::size_t column_count = table.columns.size();
  const RowDecoder decoder(table, list_all_columns(table));
  SamplingEffort bounded_effort = effort;
  bounded_effort.row_count =
      std::min(effort.row_count, max_sampled_value_count / (column_count + expressions.size()));
  Sample sample;
  const RowCountEstimate estimate = sample_rows(
      table, bounded_effort, context, [&](std::string_view key, std::string_view value) {
        Row row(column_count + expressions.size());
        decoder.decode_row(key, value, row, {*context.transaction, Visibility::latest});
        for (std::size_t index = column_count; const auto& [text, expression] : expressions) {
          row[index++] = evaluate_or_null(expression, row, *context.evaluation);
        }
        sample.add_row(std::move(row));
      });
  TableStatistics statistics{
      .row_count = std::max(estimate.row_count, static_cast<double>(sample.rows.size()))};
  if (sample.rows.empty()) {
    return statistics;
  }
  const auto summarize_values = [&](std::size_t index) {
    context.check_interrupts(static_cast<std::uint32_t>(sample.rows.size()));
    ColumnStatistics summary(sample.list_values(index), statistics.row_count);
    if (index == table.get_clustered_index().keys[0].column &&
        estimate.first_column_distinct_count > 0) {
      summary.distinct_count = estimate.first_column_distinct_count;
    }
    statistics.memory_size += summary.get_memory_size();
    return summary;
  };
  for (std::size_t index = 0; index < column_count; ++index) {
    statistics.is_column_wide.push_back(sample.is_wide(index));
    statistics.columns.push_back(is_comparable_type(table.columns[index].type) &&
                                         !sample.is_wide(index)
                                     ? std::optional(summarize_values(index))
                                     : std::nullopt);
  }
  for (std::size_t index = column_count; const auto& [text, expression] : expressions) {
    if (!sample.is_wide(index)) {
      statistics.index_expressions.emplace(text, summarize_values(index));
    }
    ++index;
  }
  std::ranges::shuffle(sample.rows, std::mt19937_64(sample.rows.size()));
  sample.rows.resize(
      std::min({sample.rows.size(), max_kept_row_count, max_kept_value_count / column_count}));
  for (Row& row : sample.rows) {
    for (const Value& value : statistics.rows.emplace_back(std::move(row))) {
      statistics.memory_size += sizeof(value) + value.get_heap_size();
    }
  }
  return statistics;
}

}  // namespace quorate::sql
