#include "sql/routines/prepared_fragment.h"

#include <algorithm>

#include "sql/analysis/analysis.h"
#include "sql/catalog/privileges.h"
#include "sql/executor/view_indexes.h"
#include "sql/expression/stored_expression.h"
#include "sql/parser/nodes.h"
#include "sql/planner/plan_body.h"
#include "sql/types/scoped_assignment.h"

namespace quorate::sql {
namespace {

bool selects_plain_value(const Node& statement) {
  if (statement.node_case != PG_QUERY__NODE__NODE_SELECT_STMT) {
    return false;
  }
  const PgQuery__SelectStmt& select = *statement.select_stmt;
  bool is_plain = select.n_target_list == 1 &&
                  select.n_from_clause + select.n_group_clause + select.n_sort_clause +
                          select.n_locking_clause + select.n_distinct_clause ==
                      0 &&
                  select.where_clause == nullptr && select.having_clause == nullptr &&
                  select.limit_count == nullptr && select.limit_offset == nullptr &&
                  select.with_clause == nullptr && select.into_clause == nullptr;
  visit_nodes(statement, [&](const Node& node) {
    is_plain &= node.node_case != PG_QUERY__NODE__NODE_SUB_LINK;
    return is_plain;
  });
  return is_plain;
}

}  // namespace

RecordShape make_result_shape(const Plan& plan) {
  auto shape = std::make_shared<std::vector<RecordField>>();
  for (const ResultColumn& column : plan.columns) {
    shape->push_back({column.name, column.type});
  }
  return shape;
}

PreparedFragment::PreparedFragment(const SqlFragment& fragment, const VariableSet& variable_set,
                                   bool allows_expression, StatementContext& context)
    : stamp(context) {
  const Node& node = *fragment.parsed.node;
  if (allows_expression && selects_plain_value(node)) {
    const CatalogReadRecorder recorder(context, stamp.reads);
    bind_variables(fragment, variable_set, /*passes_all_variables=*/true, context);
    try_lower_expression(fragment, context);
    if (expression != nullptr) {
      return;
    }
  }
  bind_variables(fragment, variable_set, /*passes_all_variables=*/false, context);
  if (is_plannable_statement(node) || node.node_case == PG_QUERY__NODE__NODE_CALL_STMT) {
    // A variant parses the statement alone, which must then have the same locations.
    const ParsedStatement& parsed = parsed_ = fragment.parsed;
    const std::string text =
        std::string(parsed.text.begin() - parsed.source_text.begin(), ' ').append(parsed.text);
    plan = create_plan(node, context,
                       {.parameter_type_hints = parameter_types,
                        .allows_parameters = false,
                        .statement_text = text,
                        .variables = variables});
    columns = plan->returns_rows ? make_result_shape(*plan) : nullptr;
  }
}

PreparedFragment::PreparedFragment(const SqlFragment& fragment, const VariableSet& variable_set,
                                   StatementContext& context)
    : stamp(context) {
  bind_variables(fragment, variable_set, /*passes_all_variables=*/true, context);
}

void PreparedFragment::bind_variables(const SqlFragment& fragment, const VariableSet& variable_set,
                                      bool passes_all_variables, StatementContext& context) {
  StatementVariables bound{.name_conflict = variable_set.name_conflict,
                           .bound_names = variable_set.bound_names};
  if (variable_set.tables != nullptr) {
    bound.tables = *variable_set.tables;
  }
  for (const VariableUse& use : fragment.uses) {
    const auto match = std::ranges::find_if(use.matches, [&](const VariableUse::Match& candidate) {
      return candidate.name_count == use.part_count ||
             (candidate.name_count + 1 == use.part_count &&
              is_row_type(variable_set.types[candidate.variable]));
    });
    if (match == use.matches.end()) {
      continue;
    }
    const VariableIndex variable = match->variable;
    VariableBinding binding{variable, variable_set.types[variable], match->name_count};
    if (is_row_type(binding.type)) {
      const RecordShape declared_shape =
          is_composite_type(binding.type)
              ? context.evaluation->catalog->find_record_shape(binding.type.oid)
              : nullptr;
      const Value& value = variable_set.values[variable];
      binding.shape = value.is_null() ? declared_shape : value.get_record_shape();
      const bool is_declared = binding.shape == declared_shape ||
                               (declared_shape != nullptr && *binding.shape == *declared_shape);
      binding.type = is_declared ? binding.type : types::record;
      if (std::ranges::count(shapes, variable, &ShapeDependency::variable) == 0) {
        shapes.push_back({variable, binding.shape, is_declared});
      }
    }
    if (!passes_all_variables) {
      binding.parameter_index = static_cast<std::uint32_t>(
          std::ranges::find(parameter_variables, variable) - parameter_variables.begin());
      if (binding.parameter_index == parameter_variables.size()) {
        parameter_variables.push_back(variable);
        parameter_types.push_back(binding.type);
      }
    }
    bound.bindings.emplace(use.location, std::move(binding));
  }
  variables = std::make_shared<const StatementVariables>(std::move(bound));
}

void PreparedFragment::try_lower_expression(const SqlFragment& fragment,
                                            StatementContext& context) {
  const AnalyzedStatement analyzed = analyze_statement(
      *fragment.parsed.node, context,
      {.variables = variables.get(), .bound_names = variables->bound_names.get()});
  const ResolvedQuery& query = *analyzed.query;
  if (query.targets.size() != 1 || query.has_aggregates || query.has_window_calls ||
      query.has_set_calls) {
    return;
  }
  require_schema_usage(*context.catalog, context.role_oid, analyzed.used_schema_oids);
  const NamedValue& column = query.targets[0];
  expression = lower_standalone_expression(*column.value, nullptr, context).root;
  columns =
      std::make_shared<std::vector<RecordField>>(1, RecordField{column.name, column.value->type});
}

std::shared_ptr<const Plan> PreparedFragment::select_plan_for_view(StatementContext& context) {
  if (!context.transaction->may_view_precede_catalog()) [[likely]] {
    return plan;
  }
  const std::vector<const Relation*> tables = list_plan_relations(*plan);
  std::vector<StorageId> storage_ids;
  for (const Relation* table : tables) {
    std::ranges::copy(list_indexes_after_view(*context.transaction, *table),
                      std::back_inserter(storage_ids));
  }
  if (storage_ids.empty()) {
    return plan;
  }
  if (storage_ids == avoided_storage_ids_) {
    return view_plan_;
  }
  Catalog catalog(*plan->body->catalog, nullptr);
  for (const Relation* table : tables) {
    auto copy = std::make_shared<Relation>(*table);
    // Nothing replaces the clustered index of a rewritten table, whose scan reports the error.
    for (std::size_t position = 1; position < copy->indexes.size(); ++position) {
      Index& index = copy->indexes[position];
      index.is_ready &= std::ranges::count(storage_ids, index.storage_id) == 0;
    }
    catalog.put_descriptor(std::move(copy));
  }
  const ScopedAssignment replaced_catalog(context.catalog, &catalog);
  view_plan_ = create_plan(*parsed_.node, context,
                           {.parameter_type_hints = parameter_types,
                            .allows_parameters = false,
                            .variables = variables});
  avoided_storage_ids_ = std::move(storage_ids);
  return view_plan_;
}

bool PreparedFragment::have_same_shapes(std::span<const Value> values) {
  for (auto& [variable, shape, accepts_null] : shapes) {
    if (values[variable].is_null()) {
      if (!accepts_null) {
        return false;
      }
    } else if (const RecordShape& current = values[variable].get_record_shape(); current != shape) {
      if (shape == nullptr || *current != *shape) {
        return false;
      }
      shape = current;
    }
  }
  return true;
}

}  // namespace quorate::sql
