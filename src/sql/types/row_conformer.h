#pragma once

// A routine, a cursor or a stored constant can keep a row while its composite type changes.

#include <functional>
#include <map>
#include <optional>
#include <span>

#include "sql/types/evaluation_context.h"
#include "sql/types/value.h"

namespace quorate::sql {

// Whether both shapes identify their fields as columns of the same relation.
[[nodiscard]] bool are_versions_of_one_type(std::span<const RecordField> left,
                                            std::span<const RecordField> right);
// Whether the names and types are equal, and no two fields are known to be different columns.
[[nodiscard]] bool are_shapes_identical(std::span<const RecordField> left,
                                        std::span<const RecordField> right);
// The position in `fields` of the same column as `field`, or `default_position` unless both
// identify their columns. Nullopt if there is no such field.
[[nodiscard]] std::optional<std::size_t> find_field_position(std::span<const RecordField> fields,
                                                             const RecordField& field,
                                                             std::size_t default_position);

// Gives rows the fields that their types have in one catalog. An added field is NULL, and a retyped
// one is converted by an assignment cast. A row that does not identify its columns must already
// have the types of the fields. The methods throw 42804 if either is impossible.
class RowConformer {
 public:
  // Returns null if there is no such composite type.
  using ShapeFinder = std::function<RecordShape(Oid type_oid)>;

  // Uses context.catalog without `find_shape`.
  explicit RowConformer(const EvaluationContext& context, ShapeFinder find_shape = {})
      : context_(context), find_shape_(std::move(find_shape)) {}

  // Conforms every composite value within `value`, except those of a type that no longer exists.
  [[nodiscard]] Value conform_value(const Value& value, Type type);
  // Likewise, but a row that already identifies its columns keeps them, whatever their version.
  [[nodiscard]] Value identify_columns(const Value& value, Type type);
  // Precondition: `row` is not NULL.
  [[nodiscard]] Value conform_row(const Value& row, const RecordShape& shape);

 private:
  [[nodiscard]] Value convert_field(const Value& value, Type source_type, const RecordField& field);

  const EvaluationContext& context_;
  ShapeFinder find_shape_;
  std::map<Oid, RecordShape> shapes_;
  bool keeps_versions_ = false;
};

}  // namespace quorate::sql
