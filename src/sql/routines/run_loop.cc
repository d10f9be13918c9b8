#include "sql/context/value_log.h"
#include "sql/routines/activation.h"
#include "sql/types/array.h"
#include "sql/types/row_conformer.h"

// FOR and FOREACH.

namespace quorate::sql {

void Activation::execute(const instructions::StartIntegerLoop& loop) {
  const auto evaluate_integer = [this](FragmentIndex fragment, std::string_view subject) {
    return evaluate_required(fragment, types::int4, subject).get_integer();
  };
  const std::int64_t first = evaluate_integer(loop.first, "lower bound of FOR loop");
  const std::int64_t last = evaluate_integer(loop.last, "upper bound of FOR loop");
  const std::int64_t step = loop.step ? evaluate_integer(*loop.step, "BY value of FOR loop") : 1;
  if (step <= 0) {
    throw SqlError(SqlState::invalid_parameter_value,
                   "BY value of FOR loop must be greater than zero");
  }
  scopes_.push_back({IntegerLoop{first, last, loop.is_reverse ? -step : step}});
}

void Activation::execute(const instructions::StartArrayLoop& loop) {
  const auto [array, type] = evaluate_fragment(loop.array);
  if (array.is_null()) {
    throw SqlError(SqlState::null_value_not_allowed, "FOREACH expression must not be null");
  }
  if (!is_array_type(type)) {
    throw_sql_error(SqlState::datatype_mismatch,
                    "FOREACH expression must yield an array, not type {}",
                    format_type(type, context_->evaluation->catalog));
  }
  if (loop.slice_dimension == 0) {
    return scopes_.push_back({ArrayLoop{array, get_element_type(type)}});
  }
  std::vector<ArrayDimension> dimensions = array.list_dimensions();
  if (loop.slice_dimension > std::ssize(dimensions)) {
    throw_sql_error(SqlState::array_subscript_error, "slice dimension ({}) is out of range",
                    loop.slice_dimension);
  }
  dimensions.erase(dimensions.begin(), dimensions.end() - loop.slice_dimension);
  const std::size_t slice_size = count_array_elements(dimensions);
  std::vector<Value> slices;
  for (auto rest = array.get_elements(); !rest.empty(); rest = rest.subspan(slice_size)) {
    const std::span<const Value> elements = rest.first(slice_size);
    slices.push_back(Value::from_array({elements.begin(), elements.end()}, dimensions));
  }
  scopes_.push_back({ArrayLoop{Value::from_array(std::move(slices)), type.get_base_type()}});
}

void Activation::execute(const instructions::StartQueryLoop& loop) {
  visit_row_source(loop.query, [this](const BoundStatement& statement) {
    scopes_.push_back(
        {.state = QueryLoop{std::make_shared<RunningQuery>(*runtime_, statement.prepared,
                                                           statement.parameters, is_volatile_),
                            statement.prepared->columns},
         .catalog = context_->catalog->make_shared_copy()});
  });
}

// The columns of the query match the fields that the types had at the start of the loop. A
// function of the query may return a later version.
void Activation::assign_loop_row(const Scope& loop, const TargetList& targets, RowView row) {
  if (loop.catalog == nullptr || loop.catalog->get_version() == context_->catalog->get_version() ||
      row.values.empty()) {
    return assign_row(targets, row);
  }
  const auto find_shape = [&](Oid type_oid) {
    const Relation* relation = loop.catalog->find_relation(type_oid);
    return relation != nullptr ? relation->make_row_shape() : nullptr;
  };
  const EvaluationContext& evaluation = *context_->evaluation;
  Value record =
      RowConformer(evaluation, find_shape).identify_columns(row.make_record(), types::record);
  if (const Type type = routine_->variable_types[targets[0].variable];
      targets.size() == 1 && targets[0].steps.empty() && is_composite_type(type)) {
    if (const RecordShape shape = find_shape(type.oid)) {
      record = convert_row(RowView::from_record(record), shape, evaluation);
    }
  }
  assign_row(targets, RowView::from_record(record));
}

void Activation::require_unpinned_cursor(std::optional<std::string_view> name) const {
  for (const Activation* level = this; level != nullptr; level = level->caller_) {
    for (const Scope& scope : level->scopes_) {
      if (const auto* loop = std::get_if<CursorLoop>(&scope.state);
          loop != nullptr && name.value_or(loop->name) == loop->name) {
        throw_sql_error(SqlState::invalid_cursor_state,
                        "cannot close cursor \"{}\" while a FOR loop reads it", loop->name);
      }
    }
  }
}

bool Activation::assign_next(Scope& loop, const TargetList& targets) {
  if (const auto* rows = std::get_if<QueryLoop>(&loop.state)) {
    const bool has_row = rows->query->advance();
    if (has_row || !loop.has_iterated) {
      assign_loop_row(loop, targets, has_row ? rows->query->get_row() : RowView{{}, rows->columns});
    }
    return has_row;
  }
  if (const auto* cursor = std::get_if<CursorLoop>(&loop.state)) {
    return fetch_rows(cursor->name, FetchDirection::forward, 1, targets) > 0;
  }
  TypedValue element{.type = types::record};
  if (auto* stored = std::get_if<StoredLoop>(&loop.state)) {
    if (stored->next_index == stored->records->get_size()) {
      return false;
    }
    element.value = stored->records->read_value(stored->next_index++);
  } else {
    auto& [array, element_type, next_index] = std::get<ArrayLoop>(loop.state);
    if (next_index == array.get_elements().size()) {
      return false;
    }
    element = {array.get_elements()[next_index++], element_type};
  }
  if (element.value.get_kind() == ValueKind::record) {
    assign_loop_row(loop, targets, RowView::from_record(element.value));
  } else if (targets.size() > 1 && !element.value.is_null()) {
    throw SqlError(SqlState::datatype_mismatch,
                   "cannot assign non-composite value to a row variable");
  } else {
    for (const Target& target : targets) {
      assign_value(target, element);
    }
  }
  return true;
}

void Activation::execute(const instructions::Iterate& iteration) {
  Scope& loop = scopes_.back();
  bool has_value = false;
  if (auto* integers = std::get_if<IntegerLoop>(&loop.state)) {
    const std::int64_t value = std::exchange(integers->next, integers->next + integers->step);
    variables_[iteration.targets[0].variable] = Value::from_integer(value);
    has_value = integers->step > 0 ? value <= integers->last : value >= integers->last;
  } else {
    has_value = assign_next(loop, iteration.targets);
  }
  if (has_value) {
    loop.has_iterated = true;
  } else {
    close_scopes(scopes_.size() - 1);
    next_address_ = iteration.target;
  }
}

void Activation::store_loop_rows() {
  for (Scope& scope : scopes_) {
    const auto records = std::make_shared<ValueLog>();
    if (const auto* rows = std::get_if<QueryLoop>(&scope.state)) {
      while (rows->query->advance()) {
        records->append_value(rows->query->get_row().make_record(), *context_);
      }
    } else if (const auto* cursor = std::get_if<CursorLoop>(&scope.state)) {
      runtime_->host->fetch_rows(
          cursor->name, FetchDirection::forward, INT64_MAX, [&](std::span<const Value> row) {
            records->append_value(RowView{row, cursor->columns}.make_record(), *context_);
          });
    } else {
      continue;
    }
    scope.state = StoredLoop{records};
  }
}

}  // namespace quorate::sql
