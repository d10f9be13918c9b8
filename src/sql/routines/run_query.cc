#include <algorithm>

#include <boost/smart_ptr/make_local_shared.hpp>

#include "sql/analysis/analysis.h"
#include "sql/planner/plan_body.h"
#include "sql/routines/activation.h"
#include "sql/routines/program_builder.h"
#include "sql/routines/write_classification.h"

// SQL statements, CALL and cursors.

namespace quorate::sql {
namespace {

auto collect_parameters(const PreparedFragment& prepared, std::span<const Value> values) {
  absl::InlinedVector<Value, 8> parameters;
  for (const VariableIndex variable : prepared.parameter_variables) {
    parameters.push_back(values[variable]);
  }
  return parameters;
}

}  // namespace

RoutineHost::Command Activation::BoundStatement::make_command() const {
  return {fragment.parsed, prepared->variables, prepared->parameter_types, parameters,
          prepared->plan};
}

void Activation::visit_statements(const QuerySource& query, bool requires_one,
                                  absl::FunctionRef<void(const BoundStatement&)> visit_statement) {
  const auto visit_fragment = [&](const SqlFragment& fragment, std::span<const Value> values,
                                  const auto& prepare) {
    try {
      refresh_snapshot();
      const PreparedPointer prepared = prepare();
      visit_statement({fragment, prepared, collect_parameters(*prepared, values)});
    } catch (SqlError& error) {
      if (routine_->routine.language != RoutineLanguage::sql) {
        append_error_context(error, fmt::format("SQL statement \"{}\"", fragment.parsed.text));
      }
      throw;
    }
  };
  if (!query.is_dynamic) {
    return visit_fragment(routine_->program.fragments[query.fragment], variables_, [&] {
      return prepare_fragment(query.fragment, /*allows_expression=*/false);
    });
  }
  const Value text = evaluate_required(query.fragment, types::text, "query string of EXECUTE");
  std::vector<Type> types;
  std::vector<Value> values;
  for (const FragmentIndex argument : query.arguments) {
    const auto [value, type] = evaluate_fragment(argument);
    // A parameter has the collation of its type, not that of its expression.
    types.push_back(type.domain_oid != 0 ? type : type.get_base_type());
    values.push_back(value);
  }
  const std::shared_ptr<const Program> program =
      routine_->parse_dynamic_text(text.get_string(), values.size());
  if (requires_one && program->fragments.size() != 1) {
    throw SqlError(SqlState::invalid_cursor_definition, "cannot open multi-query plan as cursor");
  }
  for (const SqlFragment& fragment : program->fragments) {
    visit_fragment(fragment, values, [&] {
      auto prepared = boost::make_local_shared<PreparedFragment>(
          fragment,
          VariableSet{types, values, NameConflict::use_column, &routine_->transition_tables},
          /*allows_expression=*/false, *context_);
      // The caller's classification assumes that this text of a STABLE function only reads.
      if (!is_volatile_ && !context_->is_read_only && prepared->plan != nullptr &&
          prepared->plan->body->calls_routine &&
          may_write_transitively(*fragment.parsed.node, *context_)) {
        context_->transaction->require_certification();
        context_->needs_read_validation = true;
      }
      return prepared;
    });
  }
}

void Activation::visit_row_source(const QuerySource& query,
                                  absl::FunctionRef<void(const BoundStatement&)> visit_statement) {
  visit_statements(query, /*requires_one=*/true, [&](const BoundStatement& statement) {
    if (statement.prepared->columns == nullptr) {
      throw SqlError(SqlState::invalid_cursor_definition,
                     "cannot open a statement that returns no rows as cursor");
    }
    visit_statement(statement);
  });
}

Value Activation::query_value(const PreparedPointer& prepared) {
  if (prepared->columns->size() != 1) {
    throw_sql_error(SqlState::syntax_error, "query returned {} columns", prepared->columns->size());
  }
  RunningQuery query(*runtime_, prepared, collect_parameters(*prepared, variables_), is_volatile_,
                     /*max_row_count=*/2);
  if (!query.advance()) {
    return {};
  }
  Value value = query.get_row().values[0];
  if (query.advance()) {
    throw SqlError(SqlState::cardinality_violation, "query returned more than one row");
  }
  return value;
}

void Activation::run_statement(const BoundStatement& statement,
                               const instructions::Execute& execution) {
  const PreparedFragment& prepared = *statement.prepared;
  if (prepared.plan != nullptr && prepared.plan->procedure != nullptr) {
    begin_call(statement, execution);
    return continue_call(allows_transaction_end_ && !execution.query.is_dynamic &&
                         routine_->routine.language == RoutineLanguage::plpgsql);
  }
  if (prepared.columns == nullptr && !execution.targets.empty()) {
    throw SqlError(SqlState::syntax_error, "INTO used with a command that cannot return data");
  }
  if (prepared.plan == nullptr) {
    runtime_->require_write_access(is_volatile_);
    if (const Node& node = *statement.fragment.parsed.node;
        node.node_case == PG_QUERY__NODE__NODE_CLOSE_PORTAL_STMT) {
      const std::string_view name = node.close_portal_stmt->portalname;
      require_unpinned_cursor(name.empty() ? std::nullopt : std::optional(name));
    }
    if (CompiledPointer block = try_compile_block(*statement.fragment.parsed.node, *context_)) {
      callee_.emplace_back(*runtime_, std::move(block));
      callee_targets_.clear();
      return continue_call(allows_transaction_end_ && !execution.discards_rows);
    }
    row_count_ =
        runtime_->host->run_command(statement.make_command(), runtime_->list_used_relations());
    return;
  }
  if (prepared.columns != nullptr && execution.targets.empty() && !execution.discards_rows) {
    throw SqlError(SqlState::syntax_error, "query has no destination for result data")
        .with_hint("Add INTO, or discard the rows of a SELECT with PERFORM.");
  }
  const std::uint64_t max_row_count = execution.targets.empty() || execution.query.is_dynamic
                                          ? UINT64_MAX
                                          : 1 + (execution.is_strict ? 1 : 0);
  RunningQuery query(*runtime_, statement.prepared, statement.parameters, is_volatile_,
                     max_row_count);
  const bool has_row = query.advance();
  absl::InlinedVector<Value, 8> first_row;
  if (execution.targets.empty()) {
    while (has_row && query.advance()) {
    }
  } else if (has_row) {
    first_row.assign(query.get_row().values.begin(), query.get_row().values.end());
    const CommandKind command = prepared.plan->command;
    const bool requires_one_row =
        execution.is_strict || (!execution.query.is_dynamic && command != CommandKind::select &&
                                command != CommandKind::explain);
    if (requires_one_row && query.advance()) {
      throw SqlError(SqlState::too_many_rows, "query returned more than one row");
    }
    // A dynamic statement runs to its end.
    while (execution.query.is_dynamic && query.advance()) {
    }
  }
  row_count_ = query.get_row_count();
  if (!execution.query.is_dynamic) {
    set_found(row_count_ > 0);
  }
  if (!has_row && execution.is_strict) {
    throw SqlError(SqlState::no_data_found, "query returned no rows");
  }
  if (!execution.targets.empty()) {
    assign_row(execution.targets, {first_row, prepared.columns});
  }
}

void Activation::begin_call(const BoundStatement& statement,
                            const instructions::Execute& execution) {
  runtime_->require_write_access(is_volatile_);
  const ProcedureCall& call = *statement.prepared->plan->procedure;
  callee_targets_ = execution.targets;
  for (std::size_t index = 0; !execution.discards_rows && index < call.output_parameters.size();
       ++index) {
    const std::optional<ProcedureCall::OutputArgument>& parameter = call.output_parameters[index];
    if (!parameter) {
      throw_sql_error(SqlState::syntax_error,
                      "the argument for the output parameter \"{}\" is not a variable",
                      call.function.output_columns[index].name);
    }
    const VariableIndex variable =
        statement.prepared->parameter_variables[parameter->parameter_index];
    if (const Variable& target = routine_->program.variables[variable]; target.is_constant) {
      throw_sql_error(SqlState::error_in_assignment, "variable \"{}\" is declared CONSTANT",
                      target.name);
    }
    callee_targets_.push_back({variable});
    if (!parameter->field_name.empty()) {
      callee_targets_.back().steps.push_back({.field_name = parameter->field_name});
    }
  }
  RunningQuery arguments(*runtime_, statement.prepared, statement.parameters, is_volatile_);
  std::ignore = arguments.advance();
  callee_.emplace_back(*runtime_, call.function, arguments.get_row().values);
}

void Activation::continue_call(bool allows_transaction_end) {
  transaction_end_ = callee_[0].run_body(allows_transaction_end);
  if (transaction_end_) {
    store_loop_rows();
    next_address_ = address_;
    is_running_ = false;
    return;
  }
  const Value outputs = callee_[0].take_result();
  callee_.clear();
  if (outputs.get_kind() != ValueKind::record) {
    return;
  }
  const RowView row = RowView::from_record(outputs);
  if (row.values.size() == 1 && callee_targets_.size() == 1 &&
      is_row_type(row.shape->front().type)) {
    assign_value(callee_targets_[0], {row.values[0], row.shape->front().type});
  } else if (!callee_targets_.empty()) {
    assign_row(callee_targets_, row);
  }
}

void Activation::execute(const instructions::Execute& execution) {
  if (!callee_.empty()) {
    return continue_call(/*allows_transaction_end=*/true);
  }
  visit_statements(execution.query, /*requires_one=*/false,
                   [&](const BoundStatement& statement) { run_statement(statement, execution); });
}

std::string Activation::get_cursor_name(VariableIndex cursor) const {
  if (variables_[cursor].is_null()) {
    throw_sql_error(SqlState::null_value_not_allowed, "cursor variable \"{}\" is null",
                    routine_->program.variables[cursor].name);
  }
  return std::string(variables_[cursor].get_string());
}

void Activation::execute(const instructions::OpenCursor& opening) {
  visit_row_source(opening.query, [&](const BoundStatement& statement) {
    if (statement.prepared->plan->is_writing) {
      runtime_->require_write_access(is_volatile_);
    }
    Value& variable = variables_[opening.cursor];
    if (const Variable& declaration = routine_->program.variables[opening.cursor];
        declaration.is_constant && variable.is_null()) {
      throw_sql_error(SqlState::error_in_assignment, "variable \"{}\" is declared CONSTANT",
                      declaration.name);
    }
    variable = Value::from_string(runtime_->host->open_cursor(
        variable.is_null() ? std::nullopt : std::optional(variable.get_string()),
        statement.make_command(), opening.is_scrollable));
    if (opening.starts_loop) {
      scopes_.push_back(
          {.state = CursorLoop{get_cursor_name(opening.cursor), statement.prepared->columns},
           .catalog = context_->catalog->make_shared_copy()});
    }
  });
}

std::uint64_t Activation::fetch_rows(const std::string& name, FetchDirection direction,
                                     std::int64_t count, const TargetList& targets) {
  std::uint64_t row_count = 0;
  std::vector<Value> last_row;
  const std::shared_ptr<const Plan> plan =
      runtime_->host->fetch_rows(name, direction, count, [&](std::span<const Value> row) {
        ++row_count;
        last_row.assign(row.begin(), row.end());
      });
  if (!targets.empty()) {
    assign_loop_row({.catalog = plan->body->catalog}, targets,
                    {last_row, make_result_shape(*plan)});
  }
  return row_count;
}

void Activation::execute(const instructions::Fetch& fetch) {
  const std::string name = get_cursor_name(fetch.cursor);
  const std::int64_t count =
      fetch.count_expression
          ? evaluate_required(*fetch.count_expression, types::int4, "cursor position").get_integer()
          : fetch.count;
  row_count_ = fetch_rows(name, fetch.direction, count, fetch.targets);
  set_found(row_count_ > 0);
}

void Activation::execute(const instructions::CloseCursor& closing) {
  const std::string name = get_cursor_name(closing.cursor);
  require_unpinned_cursor(name);
  runtime_->host->close_cursor(name);
}

}  // namespace quorate::sql
