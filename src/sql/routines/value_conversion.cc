#include "sql/routines/value_conversion.h"

#include <algorithm>

#include "sql/types/user_types.h"
#include "sql/types/value_io.h"

namespace quorate::sql {

Value convert_value(const Value& value, Type source_type, Type target_type,
                    const EvaluationContext& context) {
  if (source_type == target_type && source_type.domain_oid == target_type.domain_oid) {
    return value;
  }
  Value result;
  if (value.get_kind() == ValueKind::record && is_row_type(target_type)) {
    result = is_composite_type(target_type)
                 ? convert_row(RowView::from_record(value),
                               resolve_record_shape(target_type, context), context)
                 : value;
  } else if (!value.is_null()) {
    const std::optional<Cast> cast = find_cast(source_type, target_type, CastContext::assignment);
    return cast ? cast->apply(value, context)
                : parse_text_value(format_value(value, source_type, context), target_type, context);
  }
  check_domain_constraints(result, target_type, context);
  return result;
}

Value convert_row(RowView row, const RecordShape& target_shape, const EvaluationContext& context) {
  std::vector<Value> fields(target_shape->size());
  for (std::size_t index = 0; index < fields.size(); ++index) {
    const Type type = (*target_shape)[index].type;
    fields[index] = index < row.values.size()
                        ? convert_value(row.values[index], (*row.shape)[index].type, type, context)
                        : convert_value({}, types::unknown, type, context);
  }
  return Value::from_record(std::move(fields), target_shape);
}

bool are_shapes_identical(const RecordShape& left, const RecordShape& right) {
  return left == right ||
         std::ranges::equal(*left, *right, [](const RecordField& first, const RecordField& second) {
           return first == second && first.type.domain_oid == second.type.domain_oid;
         });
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
