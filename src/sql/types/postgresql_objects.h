#pragma once

// The names and OIDs of the objects that PostgreSQL 15 defines, whether or not they exist here.
// Clients hard-code these OIDs, and a name that is listed but not implemented gives 0A000.

#include <initializer_list>
#include <span>
#include <string_view>

#include "sql/types/type.h"

namespace quorate::sql::postgresql {

inline constexpr Oid first_extension_function_oid = 9100;

struct TypeEntry {
  Oid oid;
  std::string_view name;
  Oid array_oid;
  char alignment;
  char storage;
  // The OIDs of functions, or zero.
  Oid text_input;
  Oid text_output;
  Oid binary_input;
  Oid binary_output;
  Oid modifier_input;
  Oid modifier_output;
  Oid subscript_handler;
};

struct FunctionEntry {
  Oid oid;
  std::string_view name;
  std::initializer_list<Oid> parameter_oids;
  Oid result_oid;
  // The type of each argument for the last parameter. Zero unless that is VARIADIC.
  Oid variadic_oid;
  // Separated by spaces.
  std::string_view parameter_names;
  // Those of the last parameters, separated by ", ".
  std::string_view default_values;
};

struct OperatorEntry {
  Oid oid;
  std::string_view name;
  // Zero for a prefix operator.
  Oid left_oid;
  Oid right_oid;
  Oid result_oid;
  Oid function_oid;
  Oid commutator_oid;
  Oid negator_oid;
};

struct CastEntry {
  Oid oid;
  Oid source_oid;
  Oid target_oid;
  Oid function_oid;
  char method;
};

// Of the access method btree.
struct OperatorClassEntry {
  Oid oid;
  std::string_view name;
  Oid family_oid;
  std::string_view family_name;
  Oid type_oid;
  bool is_default;
};

struct RelationEntry {
  // Zero for a view, whose OID differs between installations.
  Oid oid;
  bool is_in_information_schema;
  std::string_view name;
  bool is_shared;
  // "name type, name type"
  std::string_view columns;
};

struct KeywordEntry {
  std::string_view word;
  // As in pg_get_keywords().
  char category;
  bool is_bare_label;
};

// The fields are as in pg_settings. A string has no default, and choices are separated by '|'.
struct SettingEntry {
  std::string_view name;
  std::string_view type;
  std::string_view context;
  std::string_view unit;
  std::string_view default_value;
  std::string_view minimum;
  std::string_view maximum;
  std::string_view choices;
};

// Without array types.
[[nodiscard]] std::span<const TypeEntry> list_types();
// With the functions of the extensions that are built in.
[[nodiscard]] std::span<const FunctionEntry> list_functions();
[[nodiscard]] std::span<const OperatorEntry> list_operators();
[[nodiscard]] std::span<const CastEntry> list_casts();
[[nodiscard]] std::span<const OperatorClassEntry> list_operator_classes();
[[nodiscard]] std::span<const RelationEntry> list_relations();
[[nodiscard]] std::span<const KeywordEntry> list_keywords();
[[nodiscard]] std::span<const SettingEntry> list_settings();

// Each returns null if there is none.
[[nodiscard]] const TypeEntry* find_type(Oid oid);
[[nodiscard]] const FunctionEntry* find_function(Oid oid);
[[nodiscard]] const OperatorEntry* find_operator(Oid oid);

[[nodiscard]] std::span<const FunctionEntry* const> list_overloads(std::string_view name);

}  // namespace quorate::sql::postgresql
