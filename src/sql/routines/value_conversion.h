#pragma once

#include <span>

#include "sql/types/cast.h"

// How values are converted when a routine assigns or returns them.

namespace quorate::sql {

// A row that is not yet a value.
struct RowView {
  std::span<const Value> values;
  const RecordShape& shape;

  // Precondition: `record` is not NULL, and outlives the view.
  [[nodiscard]] static RowView from_record(const Value& record) {
    return {record.get_elements(), record.get_record_shape()};
  }
  [[nodiscard]] Value make_record() const {
    return Value::from_record({values.begin(), values.end()}, shape);
  }
};

// Applies an assignment cast or, without one, converts through text.
[[nodiscard]] Value convert_value(const Value& value, Type source_type, Type target_type,
                                  const EvaluationContext& context);

// Converts the fields by position, or by column if `row` has another version of the same type.
// Missing ones are NULL, and further ones are ignored.
[[nodiscard]] Value convert_row(RowView row, const RecordShape& target_shape,
                                const EvaluationContext& context);

// Gives the rows in a variable of `type` the current fields of their types. The fields of a row
// variable keep their types, so that only a use of the whole row fails if one has no conversion.
[[nodiscard]] Value conform_variable(const Value& value, Type type,
                                     const EvaluationContext& context);

enum class FieldMatch : std::uint8_t { same_type, assignable_type };

// Empty if each field of `actual` matches that of `expected`.
[[nodiscard]] std::string describe_mismatch(std::span<const RecordField> actual,
                                            std::span<const RecordField> expected, FieldMatch match,
                                            const EvaluationContext& context);

}  // namespace quorate::sql
