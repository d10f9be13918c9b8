#include "sql/types/type.h"

#include <fmt/format.h>

#include "sql/types/evaluation_context.h"
#include "sql/types/sql_error.h"
#include "sql/types/type_modifiers.h"

namespace quorate::sql {

Type resolve_type(Type type, const TypeCatalog* catalog) {
  if (!type.is_user_defined() || catalog == nullptr) {
    return type;
  }
  const Type found = catalog->find_type(type.oid).value_or(Type{type.oid});
  return found.domain_oid != 0 ? found : found.replace_typmod(type.typmod);
}

bool is_enum_type(Type type) {
  return get_type_category(type) == TypeCategory::enumeration;
}

bool is_polymorphic_type(Type type) {
  return !type.is(types::any) && get_descriptor(type).name.starts_with("any");
}

bool is_float_type(Type type) {
  return get_descriptor(type).value_kind == ValueKind::floating;
}

bool is_oid_type(Type type) {
  return get_descriptor(type).is_object_identifier;
}

TypeCategory get_type_category(Type type) {
  return get_descriptor(type).category;
}

bool is_preferred_type(Type type) {
  return get_descriptor(type).is_preferred;
}

std::int16_t get_type_length(Type type) {
  return get_descriptor(type).length;
}

bool is_array_type(Type type) {
  return get_type_category(type) == TypeCategory::array;
}

Type get_element_type(Type array_type) {
  const Oid element_oid = get_descriptor(array_type).element_oid;
  const Oid domain_oid = is_domain_type(array_type) ? 0 : get_defining_oid(array_type.domain_oid);
  return array_type.is_user_defined()
             ? Type{array_type.oid - 1, array_type.typmod, static_cast<std::uint16_t>(element_oid),
                    array_type.collation, domain_oid}
             : Type{element_oid, array_type.typmod, 0, array_type.collation, domain_oid};
}

Type get_scalar_type(Type type) {
  return is_array_type(type) ? get_element_type(type) : type;
}

Type get_array_type(Type element_type) {
  if (const Oid array_oid = get_descriptor(element_type).array_oid; array_oid != 0) {
    const Oid domain_oid = is_domain_type(element_type) ? element_type.domain_oid + 1 : 0;
    return element_type.is_user_defined()
               ? Type{element_type.oid + 1, element_type.typmod,
                      static_cast<std::uint16_t>(array_oid), element_type.collation, domain_oid}
               : Type{array_oid, element_type.typmod, 0, element_type.collation, domain_oid};
  }
  if (is_domain_type(element_type) && is_array_type(element_type)) {
    throw_unsupported("an array of a domain over an array");
  }
  throw_sql_error(SqlState::undefined_object, "could not find array type for data type {}",
                  format_type(element_type));
}

Type get_stacked_type(Type element_type) {
  return is_array_type(element_type) && !is_vector_type(element_type) &&
                 !is_domain_type(element_type)
             ? element_type
             : get_array_type(element_type);
}

bool is_comparable_type(Type type) {
  return get_descriptor(type).is_comparable;
}

bool is_collatable_type(Type type) {
  return get_descriptor(type).is_collatable;
}

bool depends_on_catalog(Type type) {
  return type.is_user_defined() || get_descriptor(type).depends_on_catalog;
}

Type apply_type_modifiers(Type type, std::span<const std::int32_t> modifiers) {
  if (modifiers.empty()) {
    return type.drop_typmod();
  }
  const Type scalar_type = get_scalar_type(type);
  const TypeModifier* modifier = get_descriptor(scalar_type).modifier;
  if (modifier == nullptr || type.is_user_defined()) {
    throw_sql_error(SqlState::syntax_error, "type modifier is not allowed for type \"{}\"",
                    format_type(type));
  }
  const std::int32_t typmod = modifier->make_typmod(scalar_type, modifiers);
  if (modifiers.size() > modifier->max_argument_count) {
    throw_sql_error(SqlState::invalid_parameter_value, "invalid type modifier");
  }
  return type.replace_typmod(typmod);
}

std::string format_type(Type type, const TypeCatalog* catalog) {
  if (is_domain_type(type) && catalog != nullptr) {
    return catalog->find_object_name(types::regtype, type.domain_oid).value_or("???");
  }
  if (is_array_type(type) && !is_vector_type(type)) {
    return format_type(get_element_type(type), catalog) + "[]";
  }
  const TypeDescriptor& descriptor = get_descriptor(type);
  if (type.descriptor_oid != 0) {
    const std::optional<std::string> name =
        catalog != nullptr ? catalog->find_object_name(types::regtype, type.oid) : std::nullopt;
    return name.value_or(fmt::format("{} {}", descriptor.sql_name, type.oid));
  }
  return type.typmod >= 0 && descriptor.modifier != nullptr ? descriptor.modifier->format_type(type)
                                                            : descriptor.sql_name;
}

}  // namespace quorate::sql
