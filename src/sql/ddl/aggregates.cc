#include <algorithm>

#include <absl/strings/ascii.h>

#include "sql/analysis/type_names.h"
#include "sql/ddl/schema_objects.h"
#include "sql/ddl/statements.h"
#include "sql/functions/overload_resolution.h"
#include "sql/functions/postgresql_functions.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

void require_valid(bool is_valid, std::string_view message,
                   SqlState sqlstate = SqlState::invalid_function_definition) {
  if (!is_valid) {
    throw SqlError(sqlstate, std::string(message));
  }
}

// No value is converted between the calls of an aggregate's functions.
bool accepts_unconverted(Type parameter_type, Type argument_type) {
  return parameter_type.is(argument_type) || parameter_type.is(types::any) ||
         (parameter_type.is(types::text) && argument_type.is(types::varchar)) ||
         (is_polymorphic_type(parameter_type) && !is_polymorphic_type(argument_type) &&
          !argument_type.is(types::any));
}

struct SupportFunction {
  Oid oid = 0;
  Type result_type;
  bool is_strict = false;
};

// Nullopt unless the function takes these arguments.
std::optional<Type> find_result_type(const FunctionDefinition& function,
                                     std::span<const Type> types) {
  if (function.kind != FunctionKind::scalar ||
      !std::ranges::equal(function.parameter_types, types, accepts_unconverted)) {
    return std::nullopt;
  }
  if (std::ranges::equal(function.parameter_types, types, {}, &Type::oid, &Type::oid)) {
    return function.result_type;
  }
  if (std::ranges::any_of(types, is_polymorphic_type) ||
      select_overloads(std::array{&function}, types).empty()) {
    return std::nullopt;
  }
  const ResolvedFunction call = instantiate_function(function, types);
  return std::ranges::equal(call.argument_types, types, accepts_unconverted)
             ? std::optional(call.result_type)
             : std::nullopt;
}

SupportFunction resolve_support_function(DdlContext& ddl, const PgQuery__DefElem& option,
                                         std::span<const Type> types) {
  const std::string text = get_option_text(option);
  const QualifiedName name =
      is_present(option.arg) && option.arg->node_case == PG_QUERY__NODE__NODE_TYPE_NAME
          ? get_name(QUORATE_NODES(*option.arg->type_name, names))
          : QualifiedName{{}, text};
  for (const postgresql::FunctionEntry* entry : postgresql::list_overloads(
           name.schema.empty() || name.schema == "pg_catalog" ? name.name : "")) {
    const FunctionDefinition* function = find_implementation(*ddl.context.functions, *entry);
    if (const auto type = function != nullptr ? find_result_type(*function, types) : std::nullopt;
        type && function->options.volatility != Volatility::volatile_call) {
      return {entry->oid, *type, function->options.is_strict};
    }
  }
  for (const Routine* routine : ddl.catalog.list_routines(name, ddl.context.search_path)) {
    if (const auto type = find_result_type(*routine->definition, types);
        type && !routine->is_procedure) {
      require_privilege(ddl.catalog, ddl.context.role_oid,
                        ddl.catalog.get_schema(routine->schema_oid), Privilege::usage);
      require_privilege(ddl.catalog, ddl.context.role_oid, *routine);
      return {routine->oid, *type, routine->is_strict};
    }
  }
  throw_sql_error(postgresql::list_overloads(name.name).empty() ||
                          std::ranges::any_of(types, is_polymorphic_type) ||
                          !is_postgresql_function(name.name, types)
                      ? SqlState::undefined_function
                      : SqlState::feature_not_supported,
                  "no supported function {} has the argument types that {} needs", name.to_string(),
                  option.defname);
}

Type resolve_option_type(const DdlContext& ddl, const PgQuery__DefElem& option) {
  require_valid(is_present(option.arg) && option.arg->node_case == PG_QUERY__NODE__NODE_TYPE_NAME,
                fmt::format("{} needs a type name", option.defname), SqlState::syntax_error);
  return resolve_parameter_type(*option.arg->type_name, ddl.context);
}

char resolve_choice(const PgQuery__DefElem& option, const std::map<std::string, char>& choices) {
  const auto choice = choices.find(get_option_text(option));
  require_valid(choice != choices.end(),
                fmt::format("invalid value for parameter \"{}\"", option.defname),
                SqlState::syntax_error);
  return choice->second;
}

}  // namespace

void create_aggregate(DdlContext& ddl, const PgQuery__DefineStmt& statement) {
  require_cluster_version(ddl, ClusterVersion::v6, "an aggregate");
  const QualifiedName name = get_name(QUORATE_NODES(statement, defnames));
  Routine routine{.schema_oid = ddl.resolve_creation_schema(name.schema).oid,
                  .name = std::string(name.name),
                  .volatility = Volatility::immutable};
  std::map<std::string, const PgQuery__DefElem*> options;
  for (const Node* node : QUORATE_NODES(statement, definition)) {
    const std::string option_name = absl::AsciiStrToLower(node->def_elem->defname);
    // SFUNC1, STYPE1 and INITCOND1 are old spellings.
    options[option_name.substr(0, option_name.find('1'))] = node->def_elem;
  }
  const auto take_option = [&](const std::string& option_name) {
    const auto entry = options.extract(option_name);
    return entry.empty() ? nullptr : entry.mapped();
  };
  if (statement.oldstyle != 0) {
    const auto* base_type = take_option("basetype");
    require_valid(base_type != nullptr, "aggregate input type must be specified");
    if (absl::AsciiStrToLower(get_option_text(*base_type)) != "any") {
      routine.parameters.push_back({.type = resolve_option_type(ddl, *base_type)});
    }
  } else if (statement.args[1]->integer->ival >= 0) {
    throw_unsupported("a user-defined ordered-set aggregate");
  } else if (is_present(statement.args[0])) {
    for (const Node* node : get_list_items(*statement.args[0])) {
      add_parameter(ddl, routine, *node->function_parameter);
      if (routine.parameters.back().mode == ParameterMode::variadic) {
        throw_unsupported("a variadic aggregate");
      }
    }
  }
  AggregateDefinition& aggregate = routine.aggregate.emplace();
  const auto* state_option = take_option("stype");
  const auto* transition_option = take_option("sfunc");
  require_valid(state_option != nullptr && transition_option != nullptr,
                "aggregate stype and sfunc must be specified");
  std::vector<Type> types = {routine.result_type = aggregate.state_type =
                                 resolve_option_type(ddl, *state_option)};
  std::ranges::transform(routine.parameters, std::back_inserter(types), &RoutineParameter::type);
  for (const Type type : types) {
    if (type.is(types::any) || format_type(type, ddl.context.evaluation->catalog) == "internal") {
      throw_unsupported("an aggregate with type " + format_type(type));
    }
  }
  validate_types(routine);
  const SupportFunction transition = resolve_support_function(ddl, *transition_option, types);
  require_valid(transition.result_type.is(types[0]),
                "the transition function must return the state type", SqlState::datatype_mismatch);
  aggregate.transition_oid = transition.oid;
  if (const auto* option = take_option("initcond")) {
    aggregate.initial_state = get_option_text(*option);
    if (!is_polymorphic_type(types[0])) {
      std::ignore = parse_text_value(*aggregate.initial_state, types[0], *ddl.context.evaluation);
    }
  }
  require_valid(
      aggregate.initial_state || !transition.is_strict ||
          (types.size() > 1 &&
           (types[0].is(types[1]) ||
            (!is_polymorphic_type(types[0]) && accepts_unconverted(types[0], types[1])))),
      "a strict transition function needs initcond, or a first argument of the state type");
  if (const auto* option = take_option("finalfunc_extra")) {
    aggregate.has_final_arguments = get_option_boolean(*option);
  }
  if (const auto* option = take_option("finalfunc")) {
    const SupportFunction function = resolve_support_function(
        ddl, *option, std::span(types).first(aggregate.has_final_arguments ? types.size() : 1));
    aggregate.final_oid = function.oid;
    routine.result_type = function.result_type;
  }
  if (const auto* option = take_option("combinefunc")) {
    aggregate.combine_oid =
        resolve_support_function(ddl, *option, std::array{types[0], types[0]}).oid;
  }
  if (const auto* option = take_option("finalfunc_modify")) {
    aggregate.final_modification =
        resolve_choice(*option, {{"read_only", 'r'}, {"shareable", 's'}, {"read_write", 'w'}});
  }
  if (const auto* option = take_option("parallel")) {
    routine.parallel_safety =
        resolve_choice(*option, {{"safe", 's'}, {"restricted", 'r'}, {"unsafe", 'u'}});
  }
  if (!options.empty()) {
    throw_unsupported(fmt::format("aggregate attribute \"{}\"", options.begin()->first));
  }
  assign_routine_identity(ddl, routine, statement.replace != 0);
  ddl.editor.put_descriptor(std::move(routine));
}

}  // namespace quorate::sql
