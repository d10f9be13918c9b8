#include <algorithm>

#include "sql/expression/evaluator.h"
#include "sql/routines/activation.h"
#include "sql/types/array.h"
#include "sql/types/row_conformer.h"
#include "sql/types/user_types.h"

// Expressions, and the assignment of their values.

namespace quorate::sql {

std::uint64_t Activation::get_argument_catalog_version() const {
  return context_->transaction->get_catalog_version() ? get_catalog_version(*context_) : 0;
}

bool Activation::detect_outdated_variables() {
  if (const std::uint64_t version = get_catalog_version(*context_); version != catalog_version_)
      [[unlikely]] {
    catalog_version_ = version;
    outdated_variables_.clear();
    for (VariableIndex variable = 0; variable < variables_.size(); ++variable) {
      if (!variables_[variable].is_null() &&
          is_row_type(get_scalar_type(routine_->variable_types[variable]))) {
        outdated_variables_.push_back(variable);
      }
    }
  }
  return !outdated_variables_.empty();
}

void Activation::conform_if_outdated(VariableIndex variable) {
  if (detect_outdated_variables() && std::ranges::binary_search(outdated_variables_, variable)) {
    variables_[variable] = conform_variable(
        variables_[variable], routine_->variable_types[variable], *context_->evaluation);
    std::erase(outdated_variables_, variable);
  }
}

PreparedPointer Activation::prepare_fragment(FragmentIndex fragment, bool allows_expression) {
  if (detect_outdated_variables()) [[unlikely]] {
    for (const VariableUse& use : routine_->program.fragments[fragment].uses) {
      for (const VariableUse::Match& match : use.matches) {
        conform_if_outdated(match.variable);
      }
    }
  }
  return routine_->prepare_fragment(fragment, variables_, allows_expression, *context_);
}

PreparedPointer Activation::prepare_expression(FragmentIndex fragment) {
  PreparedPointer prepared = prepare_fragment(fragment, /*allows_expression=*/true);
  if (context_->can_refresh_snapshot &&
      (prepared->expression == nullptr || prepared->expression->calls_routine)) [[unlikely]] {
    refresh_snapshot();
    prepared = prepare_fragment(fragment, /*allows_expression=*/true);
  }
  return prepared;
}

Value Activation::evaluate_prepared(const PreparedPointer& prepared) {
  const Expression* expression = prepared->expression.get();
  if (expression == nullptr) {
    return query_value(prepared);
  }
  Frame frame{.parameters = variables_.data(), .evaluation = context_->evaluation};
  if (expression->calls_routine && is_volatile_) {
    // A stable function sees what this one has written so far.
    const QueryFrame query_frame(*context_->transaction);
    return evaluate_expression(*expression, frame);
  }
  return evaluate_expression(*expression, frame);
}

TypedValue Activation::evaluate_fragment(FragmentIndex fragment) {
  const PreparedPointer prepared = prepare_expression(fragment);
  return {evaluate_prepared(prepared), prepared->columns->front().type};
}

Value Activation::evaluate_as(const PreparedPointer& prepared, Type type) {
  Value value = evaluate_prepared(prepared);
  const Type source_type = prepared->columns->front().type;
  // A row that was read from a table does not identify its columns until it is conformed.
  if (source_type == type && !is_composite_or_its_array(type)) [[likely]] {
    return value;
  }
  std::optional<Cast>& cast = prepared->cast;
  if (!is_composite_or_its_array(type) && !is_row_type(type) &&
      (!cast || cast->target_type != type)) {
    cast = find_cast(source_type, type, CastContext::assignment);
  }
  if (cast && cast->target_type == type) {
    return cast->is_identity() ? value : Cast(*cast).apply(value, *context_->evaluation);
  }
  return convert_value(value, source_type, type, *context_->evaluation);
}

Value Activation::evaluate_required(FragmentIndex fragment, Type type, std::string_view subject) {
  Value value = evaluate_as(fragment, type);
  if (value.is_null()) {
    throw_sql_error(SqlState::null_value_not_allowed, "{} cannot be null", subject);
  }
  return value;
}

// `a := a || x` would otherwise copy the array.
bool Activation::try_append_element(VariableIndex variable, const PreparedFragment& prepared) {
  const Expression* call = prepared.expression.get();
  const Type type = routine_->variable_types[variable];
  if (call == nullptr || call->kind != ExpressionKind::function || call->calls_routine ||
      call->type != type || !is_array_type(type) || type.domain_oid != 0 ||
      (call->function.definition->name != "||" &&
       call->function.definition->name != "array_append")) {
    return false;
  }
  const Expression& array = *call->arguments[0];
  const Expression& element = *call->arguments[1];
  Value& value = variables_[variable];
  if (array.kind != ExpressionKind::parameter || array.index != variable ||
      is_array_type(element.type) || value.get_lower_bound() != 1 || value.is_multidimensional()) {
    return false;
  }
  Frame frame{.parameters = variables_.data(), .evaluation = context_->evaluation};
  value.set_element(value.get_elements().size(), evaluate_expression(element, frame));
  return true;
}

void Activation::store_variable(VariableIndex variable, Value value) {
  if (value.is_null() && routine_->program.variables[variable].is_not_null) [[unlikely]] {
    throw_sql_error(SqlState::null_value_not_allowed,
                    "null value cannot be assigned to variable \"{}\" declared NOT NULL",
                    routine_->program.variables[variable].name);
  }
  variables_[variable] = std::move(value);
}

void Activation::assign_value(const Target& target, const TypedValue& source) {
  const Type type = routine_->variable_types[target.variable];
  if (target.steps.empty()) {
    return store_variable(target.variable,
                          convert_value(source.value, source.type, type, *context_->evaluation));
  }
  absl::InlinedVector<Value, 2> subscripts;
  for (const Target::Step& step : target.steps) {
    subscripts.push_back(step.subscript ? evaluate_required(*step.subscript, types::int4,
                                                            "array subscript in assignment")
                                        : Value());
  }
  conform_if_outdated(target.variable);
  Value& container = variables_[target.variable];
  if (container.is_null() && type.is(types::record)) {
    throw_sql_error(SqlState::object_not_in_prerequisite_state, "record \"{}\" is not assigned yet",
                    routine_->program.variables[target.variable].name);
  }
  assign_part(container, type, target.steps, subscripts, source);
}

// Changes `container` only if it succeeds.
void Activation::assign_part(Value& container, Type type, std::span<const Target::Step> steps,
                             std::span<const Value> subscripts, const TypedValue& source) {
  const EvaluationContext& evaluation = *context_->evaluation;
  if (steps.empty()) {
    container = convert_value(source.value, source.type, type, evaluation);
    return;
  }
  if (is_domain_type(type)) {
    Value copy = container;
    assign_part(copy, type.get_base_type(), steps, subscripts, source);
    check_domain_constraints(copy, type, evaluation);
    container = std::move(copy);
    return;
  }
  if (steps[0].subscript ? !is_array_type(type) : !is_row_type(type)) {
    throw_sql_error(
        type.is(types::jsonb) ? SqlState::feature_not_supported : SqlState::datatype_mismatch,
        "cannot assign to {} of type {}", steps[0].subscript ? "an element" : "a field",
        format_type(type, evaluation.catalog));
  }
  if (steps[0].subscript) {
    const std::span positions(subscripts.begin(),
                              std::ranges::find_if(subscripts, &Value::is_null));
    Value element = container.is_null() ? Value() : find_array_element(container, positions);
    assign_part(element, get_element_type(type), steps.subspan(positions.size()),
                subscripts.subspan(positions.size()), source);
    if (const std::int64_t position = positions[0].get_integer();
        positions.size() == 1 && !container.is_null() && !container.is_multidimensional() &&
        container.get_lower_bound() == 1 && position >= 1 &&
        position <= std::ssize(container.get_elements()) + 1) {
      container.set_element(position - 1, std::move(element));
    } else {
      container = replace_array_element(container, positions, element);
    }
    return;
  }
  const RecordShape shape =
      container.is_null() ? resolve_record_shape(type, evaluation) : container.get_record_shape();
  const auto field = std::ranges::find(*shape, steps[0].field_name, &RecordField::name);
  if (field == shape->end()) {
    throw_sql_error(SqlState::undefined_column, "record has no field \"{}\"", steps[0].field_name);
  }
  Value part = container.is_null() ? Value() : container.get_elements()[field - shape->begin()];
  assign_part(part, field->type, steps.subspan(1), subscripts.subspan(1), source);
  if (container.is_null()) {
    container = Value::from_record(std::vector<Value>(shape->size()), shape);
  }
  container.set_element(field - shape->begin(), std::move(part));
}

void Activation::assign_row(const TargetList& targets, RowView row) {
  if (const Type type = routine_->variable_types[targets[0].variable];
      targets.size() == 1 && targets[0].steps.empty() && is_row_type(type)) {
    const EvaluationContext& evaluation = *context_->evaluation;
    Value record;
    if (is_composite_type(type)) {
      const RecordShape shape = resolve_record_shape(type, evaluation);
      record = row.values.empty() ? Value::from_record(std::vector<Value>(shape->size()), shape)
                                  : convert_row(row, shape, evaluation);
      check_domain_constraints(record, type, evaluation);
    } else {
      record = row.values.empty()
                   ? Value::from_record(std::vector<Value>(row.shape->size()), row.shape)
                   : RowConformer(evaluation).conform_value(row.make_record(), type);
    }
    return store_variable(targets[0].variable, std::move(record));
  }
  for (std::size_t index = 0; index < targets.size(); ++index) {
    assign_value(targets[index], index < row.values.size()
                                     ? TypedValue{row.values[index], (*row.shape)[index].type}
                                     : TypedValue{{}, types::unknown});
  }
}

void Activation::execute(const instructions::Assign& assignment) {
  const Target& target = assignment.target;
  if (!assignment.value || !target.steps.empty()) {
    return assign_value(target, assignment.value ? evaluate_fragment(*assignment.value)
                                                 : TypedValue{{}, types::unknown});
  }
  const PreparedPointer prepared = prepare_expression(*assignment.value);
  if (variables_[target.variable].get_kind() != ValueKind::array ||
      !try_append_element(target.variable, *prepared)) {
    store_variable(target.variable,
                   evaluate_as(prepared, routine_->variable_types[target.variable]));
  }
}

void Activation::execute(const instructions::AssignCaseSubject& assignment) {
  TypedValue subject = evaluate_fragment(assignment.value);
  Value& record = variables_[assignment.variable];
  if (record.is_null() || record.get_record_shape()->front().type != subject.type) {
    record = Value::from_record({Value()}, std::make_shared<std::vector<RecordField>>(
                                               1, RecordField{"value", subject.type}));
  }
  record.set_element(0, std::move(subject.value));
}

}  // namespace quorate::sql
