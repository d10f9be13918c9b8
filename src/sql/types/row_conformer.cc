#include "sql/types/row_conformer.h"

#include <algorithm>

#include "sql/types/cast.h"
#include "sql/types/scoped_assignment.h"
#include "sql/types/user_types.h"

namespace quorate::sql {
namespace {

bool may_contain_row(Type type) {
  return is_composite_or_its_array(type) || get_scalar_type(type).is(types::record);
}

}  // namespace

bool are_versions_of_one_type(std::span<const RecordField> left,
                              std::span<const RecordField> right) {
  return !left.empty() && !right.empty() && left[0].relation_oid != 0 &&
         left[0].relation_oid == right[0].relation_oid;
}

bool are_shapes_identical(std::span<const RecordField> left, std::span<const RecordField> right) {
  return std::ranges::equal(left, right) &&
         (!are_versions_of_one_type(left, right) ||
          std::ranges::equal(left, right, {}, &RecordField::column_index,
                             &RecordField::column_index));
}

std::optional<std::size_t> find_field_position(std::span<const RecordField> fields,
                                               const RecordField& field,
                                               std::size_t default_position) {
  std::size_t position = default_position;
  if (are_versions_of_one_type(fields, {&field, 1}) &&
      (position >= fields.size() || fields[position].column_index != field.column_index)) {
    position =
        std::ranges::find(fields, field.column_index, &RecordField::column_index) - fields.begin();
  }
  return position < fields.size() ? std::optional(position) : std::nullopt;
}

Value RowConformer::conform_value(const Value& value, Type type) {
  if (value.is_null() || !may_contain_row(type)) {
    return value;
  }
  if (is_array_type(type)) {
    std::vector<Value> elements;
    elements.reserve(value.get_elements().size());
    for (const Value& element : value.get_elements()) {
      elements.push_back(conform_value(element, get_element_type(type)));
    }
    return Value::from_array(std::move(elements), value.list_dimensions());
  }
  if (!is_composite_type(type)) {
    return conform_row(value, value.get_record_shape());
  }
  const auto [entry, is_new] = shapes_.try_emplace(type.oid);
  if (is_new) {
    entry->second =
        find_shape_ ? find_shape_(type.oid) : context_.catalog->find_record_shape(type.oid);
  }
  if (entry->second == nullptr) {
    return value;
  }
  const RecordShape& own_shape = value.get_record_shape();
  return conform_row(value, keeps_versions_ && are_versions_of_one_type(*own_shape, *entry->second)
                                ? own_shape
                                : entry->second);
}

Value RowConformer::identify_columns(const Value& value, Type type) {
  const ScopedAssignment keeps_versions(keeps_versions_, true);
  return conform_value(value, type);
}

Value RowConformer::conform_row(const Value& row, const RecordShape& shape) {
  const std::vector<RecordField>& source_fields = *row.get_record_shape();
  if (&source_fields == shape.get() &&
      std::ranges::none_of(source_fields, may_contain_row, &RecordField::type)) {
    return row;
  }
  const bool has_column_indexes =
      source_fields.empty() || shape->empty() || are_versions_of_one_type(source_fields, *shape);
  if (!has_column_indexes && !std::ranges::equal(source_fields, *shape, &Type::is,
                                                 &RecordField::type, &RecordField::type)) {
    throw SqlError(SqlState::datatype_mismatch, "a row no longer has the fields of its type");
  }
  std::vector<Value> values;
  values.reserve(shape->size());
  for (const RecordField& field : *shape) {
    if (const auto position = find_field_position(source_fields, field, values.size())) {
      values.push_back(
          convert_field(row.get_elements()[*position],
                        has_column_indexes ? source_fields[*position].type : field.type, field));
    } else {
      values.push_back(convert_field({}, types::unknown, field));
    }
  }
  return Value::from_record(std::move(values), shape);
}

Value RowConformer::convert_field(const Value& value, Type source_type, const RecordField& field) {
  if (source_type == field.type) {
    return conform_value(value, source_type);
  }
  if (value.is_null()) {
    check_domain_constraints(value, field.type, context_);
    return value;
  }
  const std::optional<Cast> cast = find_cast(source_type, field.type, CastContext::assignment);
  if (!cast) {
    throw_sql_error(SqlState::datatype_mismatch, "field \"{}\" of a row has type {} instead of {}",
                    field.name, format_type(source_type, context_.catalog),
                    format_type(field.type, context_.catalog));
  }
  return cast->apply(conform_value(value, source_type), context_);
}

}  // namespace quorate::sql
