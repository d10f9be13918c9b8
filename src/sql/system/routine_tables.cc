#include "sql/system/routine_tables.h"

#include <set>

#include <absl/strings/ascii.h>

#include "sql/catalog/routine_runner.h"
#include "sql/definitions/routine_text.h"
#include "sql/definitions/sql_printer.h"
#include "sql/definitions/stored_definition.h"
#include "sql/functions/builtins.h"
#include "sql/system/expression_nodes.h"
#include "sql/system/function_arguments.h"
#include "sql/system/information_schema.h"

namespace quorate::sql {
namespace {

template <void (*scan_routine)(SystemScan&, const Routine&)>
void scan_each_routine(SystemScan& scan) {
  for (const auto& [oid, routine] : scan.catalog.get_routines()) {
    scan.context.check_interrupts();
    scan_routine(scan, *routine);
  }
}

// NULL stands for the initial grant to PUBLIC, so the owner alone must be listed.
Value make_routine_access_list(const Catalog& catalog, const AccessControl& access) {
  const std::uint16_t privileges = get_all_privileges(GrantTarget::routine);
  if (access.grants.empty()) {
    return Value::from_array(
        {Value::from_string(format_access_item(catalog, access.owner, access.owner, privileges))});
  }
  return access.grants.size() == 1 && access.grants[0].grantee == public_role_oid
             ? Value()
             : make_access_list(catalog, access, privileges);
}

void scan_aggregate_row(SystemScan& scan, const Routine& routine) {
  if (const auto& aggregate = routine.aggregate) {
    scan.emit_row({routine.oid, aggregate->transition_oid, aggregate->final_oid,
                   aggregate->combine_oid, aggregate->has_final_arguments,
                   aggregate->final_modification, aggregate->state_type.get_declared_oid(),
                   aggregate->initial_state});
  }
}

void scan_procedure_row(SystemScan& scan, const Routine& routine) {
  std::vector<Value> input_types;
  std::vector<Value> all_types;
  std::vector<Value> modes;
  std::vector<Value> names;
  std::vector<std::string> defaults;
  Oid variadic_oid = 0;
  bool has_modes = false;
  bool has_names = false;
  for (const RoutineParameter& parameter : routine.parameters) {
    all_types.push_back(Value::from_integer(parameter.type.get_declared_oid()));
    modes.push_back(Value::from_integer(static_cast<char>(parameter.mode)));
    names.push_back(Value::from_string(parameter.name));
    has_modes |= parameter.mode != ParameterMode::input;
    has_names |= !parameter.name.empty();
    if (parameter.is_input()) {
      input_types.push_back(all_types.back());
    }
    if (parameter.mode == ParameterMode::variadic) {
      variadic_oid = get_variadic_element_type(parameter.type).get_declared_oid();
    }
    if (!parameter.default_expression.empty()) {
      defaults.emplace_back(
          make_node_tree(parameter.default_expression, parameter.type).get_string());
    }
  }
  std::vector<Value> settings;
  settings.reserve(routine.settings.size());
  for (const auto& [name, value] : routine.settings) {
    // pg_dump would print no value for an empty list.
    settings.push_back(Value::from_string(
        fmt::format("{}={}", name, name == "search_path" && value.empty() ? "\"\"" : value)));
  }
  const auto parse_estimate = [](const std::string& text, double default_value) {
    return Value::from_double(text.empty() ? default_value
                                           : double{std::strtof(text.c_str(), nullptr)});
  };
  scan.emit_row({routine.oid,
                 routine.name,
                 routine.schema_oid,
                 routine.access.owner,
                 routine.aggregate                          ? internal_language_oid
                 : routine.language == RoutineLanguage::sql ? sql_language_oid
                                                            : plpgsql_language_oid,
                 parse_estimate(routine.cost, 100),
                 parse_estimate(routine.row_count, routine.returns_set ? 1000 : 0),
                 variadic_oid,
                 routine.is_procedure ? 'p'
                 : routine.aggregate  ? 'a'
                                      : 'f',
                 routine.is_security_definer,
                 routine.is_leakproof,
                 routine.is_strict,
                 routine.returns_set,
                 "iisv"[static_cast<int>(routine.volatility)],
                 routine.parallel_safety,
                 input_types.size(),
                 defaults.size(),
                 routine.result_type.get_declared_oid(),
                 Value::from_array(input_types, 0),
                 has_modes ? Value::from_array(all_types) : Value(),
                 has_modes ? Value::from_array(modes) : Value(),
                 has_names ? Value::from_array(names) : Value(),
                 make_nullable_text(fmt::to_string(fmt::join(defaults, ","))),
                 routine.has_standard_body ? "" : routine.body,
                 routine.has_standard_body ? Value::from_string(routine.body) : Value(),
                 make_nullable_array(std::move(settings))});
}

std::string format_specific_name(const Routine& routine) {
  return fmt::format("{}_{}", routine.name, routine.oid);
}

bool has_owner_privileges(const SystemScan& scan, const AccessControl& access) {
  return has_privileges_of_role(scan.catalog, scan.context.role_oid, access.owner);
}

// Returns false if the standard hides the routine from the current role.
bool set_name_columns(SystemScan& scan, const Routine& routine) {
  for (const std::string prefix : {"specific", "routine"}) {
    scan.set_column(prefix + "_catalog", scan.catalog.get_database().name);
    scan.set_column(prefix + "_schema", scan.catalog.get_schema(routine.schema_oid).name);
  }
  scan.set_column("specific_name", format_specific_name(routine));
  scan.set_column("routine_name", routine.name);
  return has_privilege(scan.catalog, scan.context.role_oid, routine.access, Privilege::execute);
}

void scan_standard_routine(SystemScan& scan, const Routine& routine) {
  if (!set_name_columns(scan, routine)) {
    return;
  }
  set_type_columns(scan, routine.result_type, "type_udt");
  scan.set_column("is_null_call", format_yes_no(routine.is_strict));
  if (routine.is_procedure) {
    for (const char* name : {"data_type", "type_udt_catalog", "type_udt_schema", "type_udt_name",
                             "is_null_call", "dtd_identifier"}) {
      scan.set_column(name, std::nullopt);
    }
  }
  const bool is_sql = routine.language == RoutineLanguage::sql;
  const bool is_owned = has_owner_privileges(scan, routine.access);
  scan.emit_row(
      {absl::AsciiStrToUpper(std::string(routine.get_kind_name())), is_sql ? "SQL" : "EXTERNAL",
       is_owned ? Value::from_string(routine.has_standard_body ? "" : routine.body) : Value(),
       is_sql ? "SQL" : "PLPGSQL", format_yes_no(routine.volatility == Volatility::immutable),
       routine.is_security_definer ? "DEFINER" : "INVOKER"});
}

void scan_parameters(SystemScan& scan, const Routine& routine) {
  if (!set_name_columns(scan, routine)) {
    return;
  }
  for (int number = 1; const RoutineParameter& parameter : routine.parameters) {
    set_type_columns(scan, parameter.type);
    scan.emit_row({number,
                   !parameter.is_output() ? "IN"
                   : parameter.is_input() ? "INOUT"
                                          : "OUT",
                   make_nullable_text(parameter.name), std::to_string(number),
                   parameter.default_expression.empty()
                       ? Value()
                       : Value::from_string(format_parameter_default(parameter, scan.context))});
    ++number;
  }
}

// The result has the number 0, and the parameters follow it.
template <bool lists_elements>
void scan_type_descriptors(SystemScan& scan, const Routine& routine) {
  if (!set_name_columns(scan, routine)) {
    return;
  }
  for (std::size_t number = 0; number <= routine.parameters.size(); ++number) {
    std::string identifier = number == 0 && routine.is_procedure ? "" : std::to_string(number);
    if constexpr (lists_elements) {
      const Type type = number == 0 ? routine.result_type : routine.parameters[number - 1].type;
      if (!is_array_type(type) || is_domain_type(type)) {
        continue;
      }
      set_type_columns(scan, get_element_type(type));
      scan.set_column("collection_type_identifier", identifier);
      identifier.insert(0, "a");
    }
    scan.emit_row({scan.catalog.get_schema(routine.schema_oid).name, format_specific_name(routine),
                   make_nullable_text(identifier)});
  }
}

template <bool includes_public>
void scan_privileges(SystemScan& scan, const Routine& routine) {
  set_name_columns(scan, routine);
  const Oid owner_oid = routine.access.owner;
  const auto is_enabled = [&](Oid role_oid) {
    return has_privileges_of_role(scan.catalog, scan.context.role_oid, role_oid);
  };
  const auto emit_grant = [&](Oid grantee) {
    if (is_enabled(owner_oid) ||
        (grantee == public_role_oid ? includes_public : is_enabled(grantee))) {
      scan.emit_row({scan.get_role_name(owner_oid),
                     grantee == public_role_oid ? "PUBLIC" : scan.get_role_name(grantee),
                     format_yes_no(grantee == owner_oid)});
    }
  };
  emit_grant(owner_oid);
  std::ranges::for_each(routine.access.grants, emit_grant, &Grant::grantee);
}

// The users' objects that a SQL-standard body or a default names. A column implies its relation.
std::set<ObjectReference> list_used_objects(SystemScan& scan, const Routine& routine) {
  std::set<ObjectReference> objects;
  visit_definitions(routine, [&](const StoredDefinition& definition, const DefinitionSite& site) {
    for (const ObjectReference& object : list_references({}, definition, site, scan.context)) {
      if (object.oid >= first_user_oid) {
        objects.insert({object, ObjectReference{object.oid}});
      }
    }
  });
  return objects;
}

void scan_used_routines(SystemScan& scan, const Routine& routine) {
  set_name_columns(scan, routine);
  for (const ObjectReference& object : list_used_objects(scan, routine)) {
    if (const Routine* used = scan.catalog.find_routine(object.oid);
        used != nullptr && has_owner_privileges(scan, used->access)) {
      scan.emit_row({scan.catalog.get_schema(used->schema_oid).name, format_specific_name(*used)});
    }
  }
}

enum class UsedObjectKind : std::uint8_t { table, column, sequence };

template <UsedObjectKind kind>
void scan_used_relations(SystemScan& scan, const Routine& routine) {
  set_name_columns(scan, routine);
  for (const auto& [oid, column] : list_used_objects(scan, routine)) {
    const Relation* used = scan.catalog.find_relation(oid);
    if (used != nullptr && used->kind != RelationKind::composite_type &&
        used->sequence.has_value() == (kind == UsedObjectKind::sequence) &&
        column.has_value() == (kind == UsedObjectKind::column) &&
        has_owner_privileges(scan, used->access)) {
      scan.set_column("column_name", column ? Cell(used->columns[*column].name) : std::nullopt);
      scan.emit_row({scan.get_schema_name(*used), used->name});
    }
  }
}

void scan_view_routines(SystemScan& scan, const Relation& view) {
  if (view.kind != RelationKind::view) {
    return;
  }
  for (const ObjectReference& object :
       list_references(view, view.view_query, {.kind = DefinitionSite::Kind::view}, scan.context)) {
    if (const Routine* used = scan.catalog.find_routine(object.oid);
        used != nullptr && has_owner_privileges(scan, used->access)) {
      set_name_columns(scan, *used);
      scan.emit_row({scan.get_schema_name(view), view.name});
    }
  }
}

Value get_parameter_default(const FunctionCall& call) {
  const Routine* routine = get_catalog(call).find_routine(get_oid(call, 0));
  const auto index = static_cast<std::size_t>(call.get_integer(1) - 1);
  return routine != nullptr && index < routine->parameters.size() &&
                 !routine->parameters[index].default_expression.empty()
             ? Value::from_string(
                   format_parameter_default(routine->parameters[index], get_context(call)))
             : Value();
}

}  // namespace

Value describe_routine(const Routine& routine, std::string_view function_name,
                       StatementContext& context) {
  if (function_name == "pg_function_is_visible") {
    return Value::from_bool(is_routine_visible(routine, context));
  }
  if (function_name == "pg_get_function_result") {
    return routine.is_procedure ? Value()
                                : Value::from_string(format_routine_result(routine, context));
  }
  return Value::from_string(
      function_name == "pg_get_functiondef"
          ? format_routine_definition(routine, context)
          : format_routine_parameters(routine, function_name == "pg_get_function_arguments",
                                      context));
}

void register_user_routine_functions(FunctionRegistry& registry) {
  registry.add_function("pg_get_function_arg_default", {types::oid, types::int4}, types::text,
                        get_parameter_default, stable_options);
  registry.add_function(
      "pg_get_function_sqlbody", {types::oid}, types::text,
      [](const FunctionCall& call) {
        const Routine* routine = get_catalog(call).find_routine(get_oid(call, 0));
        return make_nullable_text(routine != nullptr && routine->has_standard_body
                                      ? call.context.get_service<SchemaSession>()
                                            .get_routine_runner()
                                            .format_standard_body(*routine)
                                      : "");
      },
      stable_options);
  registry.add_function(
      "pg_trigger_depth", {}, types::int4,
      [](const FunctionCall& call) {
        return Value::from_integer(call.context.get_service<SchemaSession>()
                                       .get_routine_runner()
                                       .count_running_triggers());
      },
      stable_options);
}

std::vector<SystemRowSource> list_routine_sources() {
  constexpr std::string_view grant_columns =
      "grantor, grantee, privilege_type=EXECUTE, is_grantable";
  constexpr std::string_view descriptor_columns =
      "object_catalog=CURRENT, object_schema, object_name, object_type=ROUTINE, dtd_identifier";
  constexpr std::string_view table_columns = "table_catalog=CURRENT, table_schema, table_name";
  return {
      {"pg_aggregate",
       "aggfnoid, aggkind=n, aggnumdirectargs=0, aggtransfn, aggfinalfn, aggcombinefn, "
       "aggserialfn=0, aggdeserialfn=0, aggmtransfn=0, aggminvtransfn=0, aggmfinalfn=0, "
       "aggfinalextra, aggmfinalextra=f, aggfinalmodify, aggmfinalmodify=r, aggsortop=0, "
       "aggtranstype, aggtransspace=0, aggmtranstype=0, aggmtransspace=0, agginitval",
       scan_each_routine<scan_aggregate_row>},
      {"pg_proc",
       "oid, proname, pronamespace, proowner, prolang, procost, prorows, provariadic, "
       "prosupport=0, "
       "prokind, prosecdef, proleakproof, proisstrict, proretset, provolatile, proparallel, "
       "pronargs, "
       "pronargdefaults, prorettype, proargtypes, proallargtypes, proargmodes, proargnames, "
       "proargdefaults, prosrc, prosqlbody, proconfig",
       [](SystemScan& scan) {
         for (const auto& [oid, routine] : scan.catalog.get_routines()) {
           scan.set_column("proacl", make_routine_access_list(scan.catalog, routine->access));
           scan_procedure_row(scan, *routine);
         }
       }},
      {"information_schema.routines",
       "routine_type, routine_body, routine_definition, external_language, is_deterministic, "
       "security_type, dtd_identifier=0, parameter_style=GENERAL, sql_data_access=MODIFIES, "
       "schema_level_routine=YES, max_dynamic_result_sets=0, as_locator=NO, is_udt_dependent=NO",
       scan_each_routine<scan_standard_routine>},
      {"information_schema.parameters",
       "ordinal_position, parameter_mode, is_result=NO, as_locator=NO, parameter_name, "
       "dtd_identifier, "
       "parameter_default",
       scan_each_routine<scan_parameters>},
      {"information_schema.routine_privileges", grant_columns,
       scan_each_routine<scan_privileges<true>>},
      {"information_schema.role_routine_grants", grant_columns,
       scan_each_routine<scan_privileges<false>>},
      {"information_schema.data_type_privileges", descriptor_columns,
       scan_each_routine<scan_type_descriptors<false>>},
      {"information_schema.element_types", descriptor_columns,
       scan_each_routine<scan_type_descriptors<true>>},
      {"information_schema.routine_routine_usage", "routine_schema, routine_name",
       scan_each_routine<scan_used_routines>},
      {"information_schema.routine_table_usage", table_columns,
       scan_each_routine<scan_used_relations<UsedObjectKind::table>>},
      {"information_schema.routine_column_usage", table_columns,
       scan_each_routine<scan_used_relations<UsedObjectKind::column>>},
      {"information_schema.routine_sequence_usage",
       "sequence_catalog=CURRENT, sequence_schema, sequence_name",
       scan_each_routine<scan_used_relations<UsedObjectKind::sequence>>},
      {"information_schema.view_routine_usage", table_columns, nullptr, scan_view_routines},
  };
}

}  // namespace quorate::sql
