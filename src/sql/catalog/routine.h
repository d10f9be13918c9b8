#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "sql/catalog/descriptors.h"
#include "sql/functions/function.h"

namespace quorate::sql {

// The values of pg_proc.proargmodes.
enum class ParameterMode : char {
  input = 'i',
  output = 'o',
  input_output = 'b',
  variadic = 'v',
  table_column = 't',
};

struct RoutineParameter {
  // May be empty.
  std::string name;
  Type type;
  ParameterMode mode = ParameterMode::input;
  StoredDefinition default_expression;
  // It differs from `type` if that is polymorphic.
  Type default_type;

  [[nodiscard]] bool is_input() const {
    return mode != ParameterMode::output && mode != ParameterMode::table_column;
  }
  [[nodiscard]] bool is_output() const {
    return mode != ParameterMode::input && mode != ParameterMode::variadic;
  }

  void serialize(auto& archive) { archive(name, type, mode, default_expression, default_type); }
};

[[nodiscard]] inline Type get_variadic_element_type(Type array_type) {
  return array_type.is(types::anyarray)             ? types::anyelement
         : array_type.is(types::anycompatiblearray) ? types::anycompatible
                                                    : get_element_type(array_type);
}

enum class RoutineLanguage : std::uint8_t { sql, plpgsql };

// Throws 42704, or 0A000 for a language that PostgreSQL has built in.
[[nodiscard]] RoutineLanguage resolve_language(std::string_view name);

// A function's OID is that of a routine, or PostgreSQL's for a built-in one. Zero means none.
struct AggregateDefinition {
  Type state_type;
  // In text form. Nullopt means NULL.
  std::optional<std::string> initial_state;
  Oid transition_oid = 0;
  Oid final_oid = 0;
  // FINALFUNC_EXTRA: the final function gets a NULL for each argument too.
  bool has_final_arguments = false;
  // These two are only shown.
  Oid combine_oid = 0;
  char final_modification = 'r';

  void serialize(auto& archive) {
    archive(state_type, initial_state, transition_oid, final_oid, has_final_arguments, combine_oid,
            final_modification);
  }
};

// A user's function, procedure or aggregate.
struct Routine {
  // Zero for the block of a DO statement.
  Oid oid = 0;
  Oid schema_oid = 0;
  std::string name;
  AccessControl access;
  bool is_procedure = false;
  RoutineLanguage language = RoutineLanguage::sql;
  std::vector<RoutineParameter> parameters;
  // `record` if list_result_fields() is not empty.
  Type result_type = types::void_type;
  bool returns_set = false;
  std::string body;
  // `body` is RETURN or BEGIN ATOMIC. body_references then has the objects that it named, as a
  // definition without a tree.
  bool has_standard_body = false;
  // That body qualifies its names. Release 0.4.0 put the search_path of its creation in `settings`.
  bool has_qualified_body = false;
  // False for such a body from below cluster version 6, whose creation checked no USAGE on the
  // schemas of its relations. Each caller then needs that.
  bool skips_schema_usage = false;
  StoredDefinition body_references;
  // Those of release 0.4.0 lack the columns that a body only counts. For each of its relations that
  // has gained a column under the rules of version 5, this has the number of earlier columns.
  std::map<Oid, std::size_t> inherited_column_counts;
  Volatility volatility = Volatility::volatile_call;
  bool is_strict = false;
  bool is_security_definer = false;
  // As in Role::settings. They apply during a call.
  std::map<std::string, std::string> settings;
  // These four are only shown. The last two are numbers, or empty for the default.
  bool is_leakproof = false;
  char parallel_safety = 'u';
  std::string cost;
  std::string row_count;
  std::string comment;
  // An aggregate has no body.
  std::optional<AggregateDefinition> aggregate;
  // Not stored. Has a parameter for each of list_arguments(), and a set has one column.
  std::shared_ptr<const FunctionDefinition> definition;

  // The parameters to which a call passes a value: all those of a procedure, or else the inputs.
  [[nodiscard]] std::vector<const RoutineParameter*> list_arguments() const;
  // With the name, they identify the routine within its schema.
  [[nodiscard]] std::vector<Oid> list_input_type_oids() const;
  // The output parameters, if they form a record.
  [[nodiscard]] std::vector<RecordField> list_result_fields() const;
  [[nodiscard]] std::string_view get_kind_name() const {
    return is_procedure ? "procedure" : aggregate ? "aggregate" : "function";
  }
  // Whether its attributes let a query contain its body instead of a call.
  [[nodiscard]] bool may_be_inlined() const {
    return language == RoutineLanguage::sql && !is_strict && !is_security_definer &&
           settings.empty() && (!has_standard_body || has_qualified_body) &&
           !(returns_set && volatility == Volatility::volatile_call);
  }
  // The input types in parentheses: "(integer,text)".
  [[nodiscard]] std::string format_input_types(const TypeCatalog* catalog) const;
  // For messages: "function add(integer,text)".
  [[nodiscard]] std::string describe_signature(const TypeCatalog* catalog) const;
  // Derives `definition` from the other fields.
  void create_definition();

  void serialize(auto& archive) {
    archive(oid, schema_oid, name, access, is_procedure, language, parameters, result_type,
            returns_set, body, has_standard_body, body_references, volatility, is_strict,
            is_security_definer, settings, is_leakproof, parallel_safety, cost, row_count, comment);
    serialize_tagged_fields(archive, tag_field<1>(has_qualified_body),
                            tag_field<2>(inherited_column_counts), tag_field<180>(aggregate),
                            tag_field<222>(skips_schema_usage));
  }
};

// As instantiate_function(), with an argument for each of routine.list_arguments().
[[nodiscard]] ResolvedFunction instantiate_routine(const Routine& routine,
                                                   std::span<const Type> argument_types);

}  // namespace quorate::sql
