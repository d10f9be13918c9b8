#include "sql/types/catalog_types.h"

#include <algorithm>

#include "sql/types/integer.h"
#include "sql/types/routine_references.h"
#include "sql/types/sql_error.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

std::optional<Oid> find_catalog_oid(std::string_view name, Type reference_type,
                                    const EvaluationContext& context) {
  const auto [schema_name, object_name] = split_object_name(name);
  if (!schema_name.empty() &&
      (reference_type.is(types::regrole) || reference_type.is(types::regnamespace))) {
    throw_sql_error(SqlState::invalid_name, "invalid name syntax");
  }
  if (reference_type.is(types::regtype) && (schema_name.empty() || schema_name == "pg_catalog")) {
    if (const std::optional<Type> type = find_builtin_type(object_name)) {
      return type->oid;
    }
  }
  if (context.catalog == nullptr) {
    return std::nullopt;
  }
  const std::optional<Oid> oid =
      context.catalog->find_object_oid(reference_type, schema_name, object_name);
  if (oid || !reference_type.is(types::regtype) || !object_name.starts_with('_')) {
    return oid;
  }
  const std::optional<Oid> element_oid =
      context.catalog->find_object_oid(reference_type, schema_name, object_name.substr(1));
  return element_oid
             ? std::optional(
                   get_array_type(resolve_type({*element_oid}, context.catalog)).get_declared_oid())
             : std::nullopt;
}

std::optional<Oid> find_type_oid(std::string_view name, const EvaluationContext& context) {
  name = trim_whitespace(name);
  const bool is_array = name.ends_with("[]");
  name.remove_suffix(is_array ? 2 : 0);
  std::string base_name(name);
  if (const std::size_t start = name.find('('), end = name.find(')');
      start < end && end != std::string_view::npos && !name.ends_with('"')) {
    base_name.erase(start, end - start + 1);
  }
  static constexpr std::pair<std::string_view, Type> aliases[] = {
      {"int", types::int4},    {"float", types::float8}, {"decimal", types::numeric},
      {"dec", types::numeric}, {"char", types::bpchar},  {"char varying", types::varchar}};
  const std::string lower_case_name = convert_to_lower_case(base_name);
  const std::span<const TypeDescriptor> builtin_types = get_builtin_types();
  std::optional<Oid> oid;
  if (const auto* alias =
          std::ranges::find(aliases, lower_case_name, &std::pair<std::string_view, Type>::first);
      alias != std::end(aliases)) {
    oid = alias->second.oid;
  } else if (const auto info =
                 std::ranges::find(builtin_types, lower_case_name, &TypeDescriptor::sql_name);
             info != builtin_types.end()) {
    oid = info->oid;
  } else {
    oid = find_catalog_oid(base_name, types::regtype, context);
  }
  return oid && is_array ? get_array_type(resolve_type({*oid}, context.catalog)).get_declared_oid()
                         : oid;
}

std::vector<Oid> list_routine_oids(std::string_view text, Type reference_type,
                                   const EvaluationContext& context) {
  const RoutineReference reference = parse_routine_reference(text, reference_type, context);
  std::vector<Oid> oids = list_builtin_routine_oids(reference, reference_type, context);
  if (context.catalog != nullptr && (reference_type.is(types::regproc) ||
                                     (reference_type.is(types::regprocedure) && oids.empty()))) {
    std::ranges::copy(context.catalog->list_routine_oids(reference), std::back_inserter(oids));
  }
  return oids;
}

}  // namespace

std::pair<std::string, std::string> split_object_name(std::string_view text) {
  const std::vector<std::string> parts = split_identifiers(text);
  if (parts.empty() || parts.size() > 3) {
    throw_sql_error(SqlState::invalid_name, "invalid name syntax");
  }
  return {parts.size() > 1 ? parts[parts.size() - 2] : "", parts.back()};
}

std::span<const EnumLabel> get_enum_labels(Type enum_type, const EvaluationContext& context) {
  if (context.catalog == nullptr) {
    throw_unsupported("an enum value in this context");
  }
  return context.catalog->get_enum_labels(enum_type.oid);
}

std::int64_t parse_enum(std::string_view label, Type enum_type, const EvaluationContext& context) {
  const std::span<const EnumLabel> labels = get_enum_labels(enum_type, context);
  const auto match = std::ranges::find(labels, label, &EnumLabel::name);
  if (match == labels.end()) {
    SqlError error(SqlState::invalid_text_representation,
                   fmt::format("invalid input value for enum {}: \"{}\"",
                               format_type(enum_type, context.catalog), label));
    // The session recognizes a missing label by this field, and consults a current catalog.
    error.routine = "enum_in";
    throw SqlError(std::move(error));
  }
  return match->sort_key;
}

std::string_view get_enum_label(std::int64_t sort_key, Type enum_type,
                                const EvaluationContext& context) {
  const std::span<const EnumLabel> labels = get_enum_labels(enum_type, context);
  const auto match = std::ranges::lower_bound(labels, sort_key, {}, &EnumLabel::sort_key);
  if (match == labels.end() || match->sort_key != sort_key) {
    throw_sql_error(SqlState::invalid_binary_representation, "invalid internal value for enum: {}",
                    sort_key);
  }
  return match->name;
}

std::optional<Oid> find_referenced_oid(std::string_view name, Type reference_type,
                                       const EvaluationContext& context) {
  if (is_routine_reference(reference_type)) {
    const std::vector<Oid> oids = list_routine_oids(name, reference_type, context);
    return oids.size() == 1 ? std::optional(oids[0]) : std::nullopt;
  }
  return reference_type.is(types::regtype) ? find_type_oid(name, context)
                                           : find_catalog_oid(name, reference_type, context);
}

Oid parse_object_reference(std::string_view text, Type reference_type,
                           const EvaluationContext& context) {
  if (text == "-") {
    return 0;
  }
  if (!text.empty() && std::ranges::all_of(text, is_digit)) {
    return static_cast<Oid>(parse_integer(text, types::oid));
  }
  if (const std::optional<Oid> oid = find_referenced_oid(text, reference_type, context)) {
    return *oid;
  }
  std::string name(text);
  std::erase(name, '"');
  switch (reference_type.oid) {
    case types::regclass.oid:
      throw_sql_error(SqlState::undefined_table, "relation \"{}\" does not exist", name);
    case types::regtype.oid:
      throw_sql_error(SqlState::undefined_object, "type \"{}\" does not exist", name);
    case types::regnamespace.oid:
      throw_sql_error(SqlState::invalid_schema_name, "schema \"{}\" does not exist", name);
    case types::regrole.oid:
      throw_sql_error(SqlState::undefined_object, "role \"{}\" does not exist", name);
    default:
      break;
  }
  const bool is_function =
      reference_type.is(types::regproc) || reference_type.is(types::regprocedure);
  const std::string_view kind = is_function ? "function" : "operator";
  if (!list_routine_oids(text, reference_type, context).empty()) {
    throw_sql_error(SqlState::ambiguous_function, "more than one {} named \"{}\"", kind, name);
  }
  throw_sql_error(SqlState::undefined_function, "{} \"{}\" does not exist", kind, name);
}

std::string format_object_reference(Oid oid, Type reference_type,
                                    const EvaluationContext& context) {
  if (oid == 0) {
    return "-";
  }
  if (is_routine_reference(reference_type) && oid < first_user_oid) {
    return format_builtin_routine(oid, reference_type).value_or(std::to_string(oid));
  }
  if (reference_type.is(types::regtype)) {
    if (const Type type = resolve_type({oid}, context.catalog); get_descriptor(type).oid != 0) {
      return format_type(type, context.catalog);
    }
  } else if (context.catalog != nullptr) {
    if (std::optional<std::string> name = context.catalog->find_object_name(reference_type, oid)) {
      return *std::move(name);
    }
  }
  return std::to_string(oid);
}

}  // namespace quorate::sql
