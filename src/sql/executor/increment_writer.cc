#include "sql/executor/increment_writer.h"

#include <algorithm>

#include "common/codec.h"
#include "sql/types/storage_encoding.h"

namespace quorate::sql {
namespace {

struct ColumnIncrement {
  // Among the values that the row stores.
  std::uint32_t value_index = 0;
  std::int64_t amount = 0;
  // The type's minimum is -maximum - 1.
  std::int64_t maximum = 0;

  void serialize(auto& archive) { archive(value_index, amount, maximum); }
};

std::int64_t get_maximum(Type integer_type) {
  if (integer_type == types::int2) {
    return INT16_MAX;
  }
  return integer_type == types::int4 ? INT32_MAX : INT64_MAX;
}

// Skips the integer casts that cannot fail on a value that fits the column.
const Expression& skip_casts(const Expression& expression, Type column_type) {
  const bool is_skipped = expression.kind == ExpressionKind::cast &&
                          is_integer_type(expression.type) &&
                          get_maximum(expression.type) >= get_maximum(column_type);
  return is_skipped ? skip_casts(*expression.arguments[0], column_type) : expression;
}

// Matches `column + constant`, `constant + column` and `column - constant`.
bool is_increment(const Expression& assigned, Slot column_slot, Type column_type) {
  if (!is_integer_type(column_type)) {
    return false;
  }
  const Expression& call = skip_casts(assigned, column_type);
  if (call.kind != ExpressionKind::function || call.arguments.size() != 2 ||
      !is_integer_type(call.type)) {
    return false;
  }
  const auto has_column_at = [&](std::size_t index) {
    const Expression& operand = skip_casts(*call.arguments[index], column_type);
    return operand.is_slot() && operand.index == column_slot &&
           call.arguments[1 - index]->is_invariant;
  };
  const std::string& name = call.function.definition->name;
  return ((name == "+" || name == "-") && has_column_at(0)) || (name == "+" && has_column_at(1));
}

// Whether nothing else that is stored or checked depends on the column's value.
bool is_independent(const Relation& table, ColumnIndex column) {
  const auto is_index_affected = [&](const Index& index) {
    return !index.predicate.empty() || std::ranges::any_of(index.keys, [&](const IndexKey& key) {
      return key.column.value_or(column) == column;
    });
  };
  const auto is_constraint_affected = [&](const Constraint& constraint) {
    return constraint.kind == ConstraintKind::check ||
           std::ranges::find(constraint.columns, column) != constraint.columns.end();
  };
  return !table.expiry && !table.has_next_storage() &&
         std::ranges::none_of(table.indexes, is_index_affected) &&
         std::ranges::none_of(table.constraints, is_constraint_affected);
}

bool is_primary_key_lookup(const PlanNode& node, const Relation& table) {
  const auto* scan = node.find_details<ScanNode>();
  const Index& primary_key = table.get_clustered_index();
  return scan != nullptr && scan->index != nullptr && scan->index->index == &primary_key &&
         scan->key_prefix.size() == primary_key.keys.size();
}

}  // namespace

std::optional<IncrementWriter> IncrementWriter::create(const PlanBody& body, const PlanNode& node) {
  const auto& modify = std::get<ModifyNode>(node.details);
  const Relation& table = *modify.table;
  if (modify.command != CommandKind::update || &node != body.root.get() || !body.outputs.empty() ||
      !body.subqueries.empty() || !body.common_tables.empty() ||
      !modify.generated_columns.empty() || modify.actions[0].condition != nullptr ||
      !is_primary_key_lookup(*node.children[0], table)) {
    return std::nullopt;
  }
  std::vector<ColumnIndex> columns;
  for (const ColumnIndex column : list_all_columns(table)) {
    if (const ExpressionPtr& assigned = modify.actions[0].values[column]; assigned != nullptr) {
      if (!is_increment(*assigned, modify.old_row_slot + column, table.columns[column].type) ||
          !is_independent(table, column)) {
        return std::nullopt;
      }
      columns.push_back(column);
    }
  }
  return IncrementWriter(table, std::move(columns));
}

bool IncrementWriter::write_row(Transaction& transaction, std::span<const Value> old_row,
                                std::span<const Value> new_row) const {
  const auto& stored_columns = encoder_.get_value_columns();
  std::vector<ColumnIncrement> increments;
  for (const ColumnIndex column : columns_) {
    std::int64_t amount = 0;
    if (new_row[column].is_null() ||
        __builtin_sub_overflow(new_row[column].get_integer(), old_row[column].get_integer(),
                               &amount)) {
      return false;
    }
    increments.push_back({static_cast<std::uint32_t>(std::ranges::find(stored_columns, column) -
                                                     stored_columns.begin()),
                          amount, get_maximum(table_->columns[column].type)});
  }
  std::string key;
  std::string value;
  encode_row_key(key, *table_, new_row);
  encoder_.encode_value(value, new_row);
  transaction.put_increment(key, value, encode(increments));
  return true;
}

bool apply_stored_increment(std::string& value, std::string_view increment) {
  for (const ColumnIncrement& column : decode<std::vector<ColumnIncrement>>(increment)) {
    std::string_view remaining = value;
    for (std::uint32_t index = 0; index < column.value_index && !remaining.empty(); ++index) {
      skip_stored_value(remaining);
    }
    if (remaining.empty()) {
      return false;
    }
    const std::size_t offset = value.size() - remaining.size();
    const Value current = read_stored_value(remaining);
    std::int64_t sum = 0;
    if (current.get_kind() != ValueKind::integer ||
        __builtin_add_overflow(current.get_integer(), column.amount, &sum) ||
        sum > column.maximum || sum < -column.maximum - 1) {
      return false;
    }
    std::string encoded_sum;
    append_stored_value(encoded_sum, Value::from_integer(sum));
    value.replace(offset, value.size() - remaining.size() - offset, encoded_sum);
  }
  return true;
}

}  // namespace quorate::sql
