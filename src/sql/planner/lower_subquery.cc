#include <algorithm>

#include "sql/analysis/tree_traversal.h"
#include "sql/functions/registry.h"
#include "sql/planner/query_lowering.h"
#include "sql/planner/row_locators.h"
#include "sql/types/field_similarity.h"

namespace quorate::sql {
namespace {

// Whether `condition`, or one of its terms under AND, passes `test`.
bool has_conjunct(const ResolvedExpression* condition,
                  absl::FunctionRef<bool(const ResolvedExpression&)> test) {
  if (condition == nullptr) {
    return false;
  }
  if (condition->kind != ResolvedKind::logical_and) {
    return test(*condition);
  }
  return std::ranges::any_of(condition->arguments, [&](const ResolvedPtr& term) {
    return has_conjunct(term.get(), test);
  });
}

// Whether PostgreSQL may turn this EXISTS into a join or a hash table. `condition` is the enclosing
// WHERE or ON, or null.
bool is_joinable_exists(const ResolvedExpression& exists, const ResolvedExpression* condition) {
  const ResolvedQuery& query = *exists.query;
  if (query.set_operation || query.having != nullptr || query.offset != nullptr) {
    return false;
  }
  const auto is_equality = [](const ResolvedExpression& term) {
    return term.kind == ResolvedKind::operator_call && term.get_overload().name == "=";
  };
  const auto is_this_test = [&](const ResolvedExpression& term) {
    return (term.kind == ResolvedKind::logical_not ? term.arguments[0].get() : &term) == &exists;
  };
  return has_conjunct(query.where.get(), is_equality) || has_conjunct(condition, is_this_test);
}

// Whether both comparisons of a row list test the same field against a value that reads no row.
bool is_comparison_like(const ResolvedPtr& comparison, const ResolvedPtr& first) {
  const Type type = comparison->call->function.argument_types[1];
  const Type first_type = first->call->function.argument_types[1];
  const auto varies_by_row = [](const ResolvedExpression& node, std::size_t) {
    return node.reads_range() || node.query != nullptr || node.is_aggregate() ||
           (node.call != nullptr &&
            (node.get_overload().kind != FunctionKind::scalar ||
             node.get_overload().options.volatility == Volatility::volatile_call));
  };
  return (type.is(first_type) || (is_integer_type(type) && is_integer_type(first_type))) &&
         comparison->index == first->index &&
         are_equivalent(*comparison->arguments[0], *first->arguments[0]) &&
         !contains_node(*comparison->arguments[1], varies_by_row);
}

}  // namespace

ExpressionPtr QueryLowering::lower_subquery(const ResolvedExpression& subquery) {
  const auto form = subquery.get_variant<SubqueryForm>();
  if (form == SubqueryForm::row_comparison) {
    const ExpressionList fields = lower_row_subquery(*subquery.query);
    const ScopedAssignment placeholders(placeholders_, fields);
    return lower_row_comparison(subquery.arguments);
  }
  const bool is_exists = form == SubqueryForm::exists;
  const LoweredQuery query = lower_query(
      *subquery.query,
      {.is_rescanned = !is_exists || !is_joinable_exists(subquery, level_->join_condition)});
  if (is_exists) {
    return make_subquery({.kind = SubqueryKind::exists, .root = query.root}, types::boolean);
  }
  if (form == SubqueryForm::scalar || form == SubqueryForm::array) {
    return make_subquery(
        {.kind = form == SubqueryForm::array ? SubqueryKind::array : SubqueryKind::scalar,
         .root = query.root,
         .outputs = query.columns},
        subquery.type);
  }
  const ScopedAssignment placeholders(placeholders_, query.columns);
  LoweredQuery converted{query.root};
  for (const ResolvedPtr& comparison : subquery.arguments) {
    converted.columns.push_back(lower_argument(*comparison, 1));
  }
  return make_quantified_subquery(subquery.arguments, std::move(converted),
                                  form == SubqueryForm::any);
}

ExpressionList QueryLowering::lower_row_subquery(const ResolvedQuery& query) {
  const LoweredQuery lowered = lower_query(query, {.is_rescanned = true});
  auto shape = std::make_shared<std::vector<RecordField>>();
  for (const NamedValue& column : query.get_columns()) {
    shape->push_back({column.name, column.value->type});
  }
  const ExpressionPtr record = make_subquery(
      {.root = lowered.root, .outputs = {make_row(lowered.columns, shape)}}, types::record);
  ExpressionList fields;
  for (const RecordField& field : *shape) {
    fields.push_back(select_field(record, fields.size(), field.type));
  }
  return fields;
}

// An index can also use such a subquery.
ExpressionPtr QueryLowering::try_lower_row_list(const ResolvedExpression& junction) {
  const ResolvedList& first_row = junction.arguments[0]->arguments;
  if (!std::ranges::all_of(junction.arguments, [&](const ResolvedPtr& row) {
        return std::ranges::equal(row->arguments, first_row, is_comparison_like);
      })) {
    return nullptr;
  }
  std::vector<ExpressionList> rows;
  for (const ResolvedPtr& row : junction.arguments) {
    ExpressionList& values = rows.emplace_back();
    for (const ResolvedPtr& comparison : row->arguments) {
      values.push_back(lower_argument(*comparison, 1));
    }
  }
  return make_quantified_subquery(first_row, make_values(std::move(rows)),
                                  junction.kind == ResolvedKind::logical_or);
}

ExpressionPtr QueryLowering::make_subquery(Subquery subquery, Type type, ExpressionList operands) {
  return make_expression({.kind = ExpressionKind::subquery,
                          .type = type,
                          .arguments = std::move(operands),
                          .subquery = register_subquery(std::move(subquery), body_.subqueries)});
}

ExpressionPtr QueryLowering::make_quantified_subquery(const ResolvedList& comparisons,
                                                      LoweredQuery query, bool is_any) {
  // The executor joins the comparisons of a row by AND, and hashes only for `= ANY`.
  const bool is_negated =
      comparisons[0]->get_overload().name == "<>" && (!is_any || comparisons.size() > 1);
  Subquery subquery{.kind = is_any != is_negated ? SubqueryKind::any : SubqueryKind::all,
                    .root = std::move(query.root),
                    .outputs = std::move(query.columns),
                    .is_hashable = is_any != is_negated};
  ExpressionList operands;
  for (const ResolvedPtr& comparison : comparisons) {
    const ResolvedFunction function = lower_function(*comparison);
    operands.push_back(lower_argument(*comparison, 0));
    subquery.operators.push_back(is_negated ? replace_operator(function, "=") : function);
    subquery.is_hashable &= subquery.operators.back().definition->comparison == Comparison::equal &&
                            comparison->index != dissimilar_rows_index;
  }
  // `ctid IN (...)` also compares the row's key, which an index can then look up.
  if (subquery.is_hashable && operands.size() == 1) {
    for (const auto& [column, value] : list_located_keys(*operands[0], subquery.outputs[0])) {
      operands.push_back(column);
      subquery.outputs.push_back(value);
      subquery.operators.push_back(
          context_.functions->resolve_operator("=", std::array{column->type, column->type}));
    }
  }
  const ExpressionPtr test =
      make_subquery(std::move(subquery), types::boolean, std::move(operands));
  return is_negated ? make_negation(test) : test;
}

}  // namespace quorate::sql
