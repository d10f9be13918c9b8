#include "sql/table/index_entry.h"

#include <algorithm>

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "sql/catalog/database_locale.h"
#include "sql/catalog/maintenance_scope.h"
#include "sql/catalog/schema_session.h"
#include "sql/context/identity_scope.h"
#include "sql/definitions/definition_text.h"
#include "sql/expression/expression.h"
#include "sql/functions/collated_functions.h"
#include "sql/table/index_text_rules.h"
#include "sql/table/index_zones.h"
#include "sql/table/row_codec.h"
#include "sql/table/token_index.h"
#include "sql/types/comparison.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

// Calls `encode` again without the constraints of domains if the row violates one.
auto encode_existing_row(EvaluationContext& context, const auto& encode) {
  // The constraints apply at first, because a function may handle their errors.
  try {
    return encode(context);
  } catch (const SqlError& error) {
    if (error.data_type_name.empty()) {
      throw;
    }
  }
  StatementContext& statement = context.get_service<SchemaSession>().get_context();
  // No function may store a value while the constraints are off.
  const MaintenanceScope maintenance(statement, statement.role_oid);
  const IdentityScope unchecked(statement, {.checks_domains = false});
  return encode(*statement.evaluation);
}

}  // namespace

std::string_view get_clustered_key(const Index& index, std::string_view entry_key,
                                   std::string_view entry_value) {
  std::string_view remaining = strip_storage_prefix(entry_key);
  if (!index.token_method.empty()) {
    skip_key(remaining);
    skip_key(remaining);
    return remaining;
  }
  for (const IndexKey& key : index.keys) {
    skip_key(remaining, key.order);
  }
  return remaining.empty() ? entry_value : remaining;
}

IndexEntryEncoder::IndexEntryEncoder(const Relation& table, const Index& index,
                                     StatementContext& context)
    : table_(&table),
      index_(&index),
      has_expressions_(index.has_expressions()),
      is_unverified_(context.catalog->is_index_unverified(index.oid)),
      has_foreign_text_rules_(has_foreign_text_rules(index)) {
  // A call that fails is not folded, which would use this host's rules.
  context.evaluation->pin_zone_rules = [](const TimeZone& zone) {
    if (zone.find_rules() != nullptr) {
      throw_unsupported("a named time zone in a constant of an index");
    }
  };
  const absl::Cleanup allow_folding = [&] { context.evaluation->pin_zone_rules = nullptr; };
  const auto bind_expression = [&](const StoredDefinition& definition,
                                   std::optional<Type> target_type) {
    StandaloneExpression expression =
        bind_table_expression(definition, context, table, target_type);
    depends_on_settings_ |= expression.volatility != Volatility::immutable;
    calls_routine_ |= expression.root->calls_routine;
    columns_.insert(columns_.end(), expression.column_positions.begin(),
                    expression.column_positions.end());
    return expression;
  };
  for (const IndexKey& key : index.keys) {
    if (key.column) {
      columns_.push_back(*key.column);
      key_expressions_.emplace_back();
    } else {
      key_expressions_.push_back(bind_expression(key.expression, std::nullopt));
    }
  }
  if (!index.predicate.empty()) {
    predicate_ = bind_expression(index.predicate, types::boolean);
  }
  if (has_tokens_) {
    character_rules_ = get_database_locale(context.catalog, &table).character_rules;
  }
  std::ranges::sort(columns_);
  columns_.erase(std::unique(columns_.begin(), columns_.end()), columns_.end());
}

inline bool IndexEntryEncoder::begin_entries(std::span<const Value> row,
                                             EvaluationContext& context) const {
  if (has_foreign_text_rules_) [[unlikely]] {
    throw make_foreign_text_rules_error(*index_);
  }
  if (has_expressions_) {
    context.pin_zone_rules = [this, &context](TimeZone& zone) {
      pin_index_zone(*context.get_service<SchemaSession>().get_context().transaction,
                     index_->storage_id, zone);
    };
  }
  return !predicate_ || predicate_->evaluate(row, context).is_true();
}

std::vector<std::string> IndexEntryEncoder::list_token_keys(std::span<const Value> row,
                                                            std::string_view clustered_key,
                                                            EvaluationContext& context) const {
  const absl::Cleanup use_host_rules = [&] { context.pin_zone_rules = nullptr; };
  if (!begin_entries(row, context)) {
    return {};
  }
  const EvaluationScope scope(context);
  std::vector<std::string> keys;
  std::string key;
  StepCounter steps;
  for (std::size_t position = 0; position < index_->keys.size(); ++position) {
    if (const Value value = evaluate_key(position, row, context); !value.is_null()) {
      visit_tokens(get_token_class(*index_, index_->keys[position]).kind, value, character_rules_,
                   [&](std::string_view token) {
                     steps.count_step();
                     assign_token_prefix(key, *index_, position, token);
                     keys.push_back(key.append(clustered_key));
                   });
    }
  }
  std::ranges::sort(keys, [&](const std::string& left, const std::string& right) {
    steps.count_step();
    return left < right;
  });
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  return keys;
}

EntryKind IndexEntryEncoder::encode_key(std::string& key, std::span<const Value> row,
                                        std::string_view clustered_key,
                                        EvaluationContext& context) const {
  if (has_tokens_) [[unlikely]] {
    throw_sql_error(SqlState::internal_error, "index \"{}\" has several entries per row",
                    index_->name);
  }
  const absl::Cleanup use_host_rules = [&] { context.pin_zone_rules = nullptr; };
  if (!begin_entries(row, context)) {
    return EntryKind::absent;
  }
  key.clear();
  append_storage_prefix(key, index_->storage_id);
  bool has_null = false;
  for (std::size_t key_index = 0; key_index < index_->keys.size(); ++key_index) {
    const bool is_omitted = omitted_key_mask != 0 && ((omitted_key_mask >> key_index) & 1U) != 0;
    const Value value = is_omitted ? Value() : evaluate_key(key_index, row, context);
    has_null |= value.is_null();
    append_key(key, value, index_->keys[key_index].order);
  }
  if (index_->is_unique && !(has_null && index_->has_distinct_nulls)) {
    return EntryKind::unique;
  }
  key.append(clustered_key);
  return EntryKind::non_unique;
}

EntryKind IndexEntryEncoder::encode_existing_key(std::string& key, std::span<const Value> row,
                                                 std::string_view clustered_key,
                                                 EvaluationContext& context) const {
  return encode_existing_row(context, [&](EvaluationContext& evaluation) {
    return encode_key(key, row, clustered_key, evaluation);
  });
}

std::vector<std::string> IndexEntryEncoder::list_existing_token_keys(
    std::span<const Value> row, std::string_view clustered_key, EvaluationContext& context) const {
  return encode_existing_row(context, [&](EvaluationContext& evaluation) {
    return list_token_keys(row, clustered_key, evaluation);
  });
}

std::vector<TimeZone> IndexEntryEncoder::list_constant_zones() const {
  std::vector<TimeZone> zones;
  const auto add_zone = [&](const Expression& part) {
    if (!is_named_zone_call(part) || !part.arguments[0]->is_constant() ||
        part.arguments[0]->value.is_null()) {
      return;
    }
    if (std::optional<TimeZone> zone =
            TimeZone::find_by_name(part.arguments[0]->value.get_string())) {
      zones.push_back(std::move(*zone));
    }
  };
  visit_expression_parts(add_zone);
  return zones;
}

bool IndexEntryEncoder::calls_text_libraries() const {
  bool is_found = false;
  visit_expression_parts([&](const Expression& part) {
    is_found |= part.calls_routine || may_use_text_libraries(part.function);
  });
  return is_found;
}

void IndexEntryEncoder::visit_expression_parts(
    absl::FunctionRef<void(const Expression&)> visitor) const {
  for (const StandaloneExpression& expression : key_expressions_) {
    if (expression.root != nullptr) {
      visit_expression(*expression.root, visitor);
    }
  }
  if (predicate_) {
    visit_expression(*predicate_->root, visitor);
  }
}

bool IndexEntryEncoder::is_affected(std::span<const Value> old_row,
                                    std::span<const Value> new_row) const {
  return std::ranges::any_of(columns_, [&](ColumnIndex column) {
    return !are_values_identical(old_row[column], new_row[column]);
  });
}

std::string IndexEntryEncoder::describe_key(std::span<const Value> row,
                                            EvaluationContext& context) const {
  std::vector<std::string> names;
  std::vector<std::string> values;
  for (std::size_t key_index = 0; key_index < index_->keys.size(); ++key_index) {
    const IndexKey& key = index_->keys[key_index];
    names.push_back(format_index_key(
        *table_, key, context.get_service<SchemaSession>().get_context(), /*is_pretty=*/true));
    values.push_back(format_value(evaluate_key(key_index, row, context), key.type, context));
  }
  return fmt::format("({})=({})", fmt::join(names, ", "), fmt::join(values, ", "));
}

Value IndexEntryEncoder::evaluate_key(std::size_t key_index, std::span<const Value> row,
                                      EvaluationContext& context) const {
  const std::optional<ColumnIndex> column = index_->keys[key_index].column;
  return column ? row[*column] : key_expressions_[key_index].evaluate(row, context);
}

}  // namespace quorate::sql
