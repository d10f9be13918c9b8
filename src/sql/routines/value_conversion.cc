#include "sql/routines/value_conversion.h"

#include <algorithm>

#include "sql/types/row_conformer.h"
#include "sql/types/user_types.h"
#include "sql/types/value_io.h"

namespace quorate::sql {

Value convert_value(const Value& value, Type source_type, Type target_type,
                    const EvaluationContext& context) {
  if (source_type == target_type) {
    return RowConformer(context).conform_value(value, target_type);
  }
  Value result;
  if (value.get_kind() == ValueKind::record && is_row_type(target_type)) {
    result = is_composite_type(target_type)
                 ? convert_row(RowView::from_record(value),
                               resolve_record_shape(target_type, context), context)
                 : RowConformer(context).conform_value(value, target_type);
  } else if (!value.is_null()) {
    const std::optional<Cast> cast = find_cast(source_type, target_type, CastContext::assignment);
    return cast ? cast->apply(RowConformer(context).conform_value(value, source_type), context)
                : parse_text_value(format_value(value, source_type, context), target_type, context);
  }
  check_domain_constraints(result, target_type, context);
  return result;
}

Value convert_row(RowView row, const RecordShape& target_shape, const EvaluationContext& context) {
  if (are_versions_of_one_type(*row.shape, *target_shape) && !row.values.empty()) {
    return RowConformer(context).conform_row(row.make_record(), target_shape);
  }
  std::vector<Value> fields(target_shape->size());
  for (std::size_t index = 0; index < fields.size(); ++index) {
    const Type type = (*target_shape)[index].type;
    fields[index] = index < row.values.size()
                        ? convert_value(row.values[index], (*row.shape)[index].type, type, context)
                        : convert_value({}, types::unknown, type, context);
  }
  return Value::from_record(std::move(fields), target_shape);
}

Value conform_variable(const Value& value, Type type, const EvaluationContext& context) {
  const RecordShape shape = is_composite_type(type) && !value.is_null()
                                ? context.catalog->find_record_shape(type.oid)
                                : nullptr;
  if (shape == nullptr) {
    return RowConformer(context).conform_value(value, type);
  }
  const std::vector<RecordField>& old_fields = *value.get_record_shape();
  auto fields = std::make_shared<std::vector<RecordField>>(*shape);
  if (are_versions_of_one_type(old_fields, *shape)) {
    for (std::size_t index = 0; RecordField & field : *fields) {
      const std::optional<std::size_t> position = find_field_position(old_fields, field, index++);
      field.type = position ? old_fields[*position].type : field.type.get_base_type();
    }
  }
  return RowConformer(context).conform_row(value, fields);
}

std::string describe_mismatch(std::span<const RecordField> actual,
                              std::span<const RecordField> expected, FieldMatch match,
                              const EvaluationContext& context) {
  if (actual.size() != expected.size()) {
    return fmt::format("The result has {} columns, but {} are expected.", actual.size(),
                       expected.size());
  }
  for (std::size_t index = 0; index < actual.size(); ++index) {
    const Type actual_type = actual[index].type;
    const Type expected_type = expected[index].type;
    if (!actual_type.is(expected_type) && !actual_type.is(types::unknown) &&
        (match == FieldMatch::same_type ||
         !find_cast(actual_type, expected_type, CastContext::assignment))) {
      return fmt::format("Column {} of the result has type {}, but {} is expected.", index + 1,
                         format_type(actual_type, context.catalog),
                         format_type(expected_type, context.catalog));
    }
  }
  return {};
}

}  // namespace quorate::sql
