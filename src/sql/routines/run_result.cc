#include "sql/context/value_log.h"
#include "sql/routines/activation.h"
#include "sql/types/row_conformer.h"
#include "sql/types/user_types.h"

// The forms of RETURN.

namespace quorate::sql {
namespace {

// The fields of a row, or else the only column.
std::vector<RecordField> list_result_columns(const CompiledRoutine& routine) {
  return routine.result_shape != nullptr ? *routine.result_shape
                                         : std::vector<RecordField>{{"", routine.result_type}};
}

void require_same_types(const CompiledRoutine& routine, const RecordShape& columns,
                        std::string_view subject, const EvaluationContext& context) {
  if (routine.result_shape == nullptr && routine.result_type.is(types::record)) {
    return;
  }
  if (std::string detail =
          describe_mismatch(*columns, list_result_columns(routine), FieldMatch::same_type, context);
      !detail.empty()) {
    throw SqlError(SqlState::datatype_mismatch,
                   fmt::format("structure of {} does not match function result type", subject))
        .with_detail(std::move(detail));
  }
}

}  // namespace

bool check_final_statement(const CompiledRoutine& routine, const RecordShape& columns,
                           const EvaluationContext& context) {
  const Type result_type = routine.result_type;
  std::string detail = "The last statement must be a SELECT or have RETURNING.";
  if (columns != nullptr) {
    if (const Type type = columns->size() == 1 ? columns->front().type : Type{};
        columns->size() == 1 && !routine.routine.is_procedure &&
        (type.is(result_type) || find_cast(type, result_type, CastContext::assignment))) {
      return false;
    }
    if (routine.result_shape == nullptr && is_row_type(result_type)) {
      return true;
    }
    detail = describe_mismatch(*columns, list_result_columns(routine), FieldMatch::assignable_type,
                               context);
    if (detail.empty()) {
      return true;
    }
  }
  throw SqlError(SqlState::invalid_function_definition,
                 "return type mismatch in function declared to return " +
                     format_type(result_type, context.catalog))
      .with_detail(std::move(detail));
}

Value Activation::make_result(std::optional<FragmentIndex> fragment) {
  const CompiledRoutine& routine = *routine_;
  if (!fragment) {
    if (routine.output_variables.empty()) {
      return Value::from_string("");
    }
    std::vector<Value> outputs;
    outputs.reserve(routine.output_variables.size());
    for (const VariableIndex variable : routine.output_variables) {
      outputs.push_back(variables_[variable]);
    }
    return outputs.size() == 1 && !routine.routine.is_procedure
               ? outputs[0]
               : Value::from_record(std::move(outputs), routine.result_shape);
  }
  if (!is_row_type(routine.result_type)) {
    return evaluate_as(*fragment, routine.result_type);
  }
  Value value = evaluate_fragment(*fragment).value;
  // Such a trigger's result is ignored.
  if (trigger_ != nullptr && !trigger_->trigger.is_for_each_row) {
    return {};
  }
  if (!value.is_null() && value.get_kind() != ValueKind::record) {
    throw SqlError(SqlState::datatype_mismatch,
                   "cannot return non-composite value from function returning composite type");
  }
  if (!value.is_null() && routine.result_shape != nullptr &&
      !are_shapes_identical(*value.get_record_shape(), *routine.result_shape)) {
    if (!are_versions_of_one_type(*value.get_record_shape(), *routine.result_shape)) {
      require_same_types(routine, value.get_record_shape(), "returned row", *context_->evaluation);
    }
    value = convert_row(RowView::from_record(value), routine.result_shape, *context_->evaluation);
  }
  check_domain_constraints(value, routine.result_type, *context_->evaluation);
  return value;
}

void Activation::add_result(Value value) {
  if (result_set_ != nullptr) {
    result_set_->append_value(std::move(value), *context_);
  } else {
    result_ = std::move(value);
    is_running_ = false;
  }
}

void Activation::execute(const instructions::Return& instruction) {
  const Routine& routine = routine_->routine;
  if (result_set_ == nullptr && routine.language == RoutineLanguage::plpgsql) {
    if (instruction.is_implicit && routine_->output_variables.empty() &&
        !routine.result_type.is(types::void_type)) {
      throw SqlError(SqlState::function_executed_no_return_statement,
                     "control reached end of function without RETURN");
    }
    result_ = make_result(instruction.value);
  }
  close_scopes(0);
  is_running_ = false;
}

void Activation::execute(const instructions::ReturnNext& instruction) {
  add_result(make_result(instruction.value));
}

void Activation::execute(const instructions::ReturnQuery& instruction) {
  const CompiledRoutine& routine = *routine_;
  const EvaluationContext& evaluation = *context_->evaluation;
  const Type result_type = routine.result_type;
  const bool is_sql = routine.routine.language == RoutineLanguage::sql;
  if (is_sql && !is_row_type(result_type)) {
    if (const PreparedPointer prepared = prepare_expression(instruction.query.fragment);
        prepared->expression != nullptr) {
      std::ignore = check_final_statement(routine, prepared->columns, evaluation);
      return add_result(evaluate_as(prepared, result_type));
    }
  }
  visit_statements(instruction.query, /*requires_one=*/true, [&](const BoundStatement& statement) {
    const RecordShape& columns = statement.prepared->columns;
    bool returns_row = is_row_type(result_type);
    if (is_sql) {
      returns_row = check_final_statement(routine, columns, evaluation);
    } else if (columns == nullptr) {
      throw SqlError(SqlState::syntax_error, "the statement of RETURN QUERY returns no rows");
    } else {
      require_same_types(routine, columns, "query", evaluation);
    }
    const auto convert_to_result = [&](RowView row) {
      Value record = routine.result_shape != nullptr
                         ? convert_row(row, routine.result_shape, evaluation)
                         : row.make_record();
      check_domain_constraints(record, result_type, evaluation);
      return record;
    };
    RunningQuery query(*runtime_, statement.prepared, statement.parameters, is_volatile_,
                       result_set_ == nullptr ? 1 : UINT64_MAX);
    while (is_running_ && query.advance()) {
      const RowView row = query.get_row();
      // The row of a table may have lost or gained a field since the function's creation.
      if (!returns_row && result_type.is(types::record) && routine.result_shape != nullptr &&
          row.values[0].get_kind() == ValueKind::record &&
          row.values[0].get_record_shape()->size() != routine.result_shape->size()) {
        require_same_types(routine, row.values[0].get_record_shape(), "returned row", evaluation);
      }
      add_result(
          returns_row ? convert_to_result(row)
          : is_row_type(result_type) && row.values[0].get_kind() == ValueKind::record
              ? convert_to_result(RowView::from_record(row.values[0]))
              : convert_value(row.values[0], columns->front().type, result_type, evaluation));
    }
    row_count_ = query.get_row_count();
    set_found(row_count_ > 0);
  });
}

}  // namespace quorate::sql
