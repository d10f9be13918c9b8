#include <algorithm>

#include <absl/strings/ascii.h>

#include "sql/analysis/type_names.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/routine_runner.h"
#include "sql/catalog/schema_session.h"
#include "sql/ddl/definition_changes.h"
#include "sql/ddl/schema_objects.h"
#include "sql/ddl/statements.h"
#include "sql/definitions/dependency_graph.h"
#include "sql/definitions/indexed_routines.h"
#include "sql/definitions/name_mentions.h"
#include "sql/definitions/stored_definition.h"
#include "sql/parser/tokens.h"
#include "sql/types/scoped_assignment.h"
#include "sql/types/text.h"

// CREATE and ALTER of functions and procedures.
#include "transaction/transaction.h"

namespace quorate::sql {
namespace {

constexpr std::size_t max_parameter_count = 100;

void require_valid(bool is_valid, std::string_view message) {
  if (!is_valid) {
    throw SqlError(SqlState::invalid_function_definition, std::string(message));
  }
}

ParameterMode get_parameter_mode(PgQuery__FunctionParameterMode mode) {
  switch (mode) {
    case PG_QUERY__FUNCTION_PARAMETER_MODE__FUNC_PARAM_OUT:
      return ParameterMode::output;
    case PG_QUERY__FUNCTION_PARAMETER_MODE__FUNC_PARAM_INOUT:
      return ParameterMode::input_output;
    case PG_QUERY__FUNCTION_PARAMETER_MODE__FUNC_PARAM_VARIADIC:
      return ParameterMode::variadic;
    case PG_QUERY__FUNCTION_PARAMETER_MODE__FUNC_PARAM_TABLE:
      return ParameterMode::table_column;
    default:
      return ParameterMode::input;
  }
}

void set_result_type(DdlContext& ddl, Routine& routine, const PgQuery__TypeName* declared_type) {
  std::optional<Type> implied_type;
  if (const auto output = std::ranges::find_if(routine.parameters, &RoutineParameter::is_output);
      output != routine.parameters.end()) {
    implied_type = routine.list_result_fields().empty() ? output->type : types::record;
  }
  require_valid(declared_type != nullptr || implied_type || routine.is_procedure,
                "function result type must be specified");
  routine.returns_set = declared_type != nullptr && declared_type->setof != 0;
  routine.result_type = declared_type != nullptr
                            ? resolve_parameter_type(*declared_type, ddl.context)
                            : implied_type.value_or(types::void_type);
  require_valid(!implied_type || implied_type->is(routine.result_type),
                "function result type must be that of its OUT parameters");
}

void apply_option(DdlContext& ddl, Routine& routine, const PgQuery__DefElem& option) {
  const std::string_view name = option.defname;
  const std::string text = get_option_text(option);
  require_valid(!routine.is_procedure || name == "as" || name == "language" || name == "security" ||
                    name == "set",
                "invalid attribute in procedure definition");
  if (name == "as") {
    require_valid(get_list_items(*option.arg).size() == 1, "only one AS item is allowed");
    routine.body = get_string(*get_list_items(*option.arg)[0]);
  } else if (name == "volatility") {
    routine.volatility = text == "immutable" ? Volatility::immutable
                         : text == "stable"  ? Volatility::stable
                                             : Volatility::volatile_call;
  } else if (name == "strict") {
    routine.is_strict = get_option_boolean(option);
  } else if (name == "security") {
    routine.is_security_definer = get_option_boolean(option);
  } else if (name == "leakproof") {
    routine.is_leakproof = get_option_boolean(option);
    if (routine.is_leakproof && !is_superuser(ddl.catalog, ddl.context.role_oid)) {
      throw SqlError(SqlState::insufficient_privilege,
                     "only superuser can define a leakproof function");
    }
  } else if (name == "cost" || name == "rows") {
    if (std::strtod(text.c_str(), nullptr) <= 0 || (name == "rows" && !routine.returns_set)) {
      throw SqlError(SqlState::invalid_parameter_value,
                     "COST and ROWS must be positive, and ROWS needs a set-returning function");
    }
    (name == "cost" ? routine.cost : routine.row_count) = text;
  } else if (name == "parallel") {
    if (text != "safe" && text != "restricted" && text != "unsafe") {
      throw SqlError(SqlState::syntax_error, "PARALLEL must be SAFE, RESTRICTED or UNSAFE");
    }
    routine.parallel_safety = text[0];
  } else if (name == "set") {
    ddl.get_client().edit_role_settings(routine.settings, *option.arg->variable_set_stmt);
  } else if (name != "language") {
    throw_unsupported("the function option " + absl::AsciiStrToUpper(std::string(name)));
  }
}

// Returns the options by name.
std::map<std::string_view, std::string> apply_options(DdlContext& ddl, Routine& routine,
                                                      NodeList options) {
  std::map<std::string_view, std::string> texts;
  for (const Node* node : options) {
    const std::string_view name = node->def_elem->defname;
    if (!texts.emplace(name, get_option_text(*node->def_elem)).second && name != "set") {
      throw SqlError(SqlState::syntax_error, "conflicting or redundant options");
    }
  }
  if (texts.contains("language")) {
    routine.language = resolve_language(texts["language"]);
  }
  for (const Node* node : options) {
    apply_option(ddl, routine, *node->def_elem);
  }
  return texts;
}

std::ptrdiff_t count_defaults(const Routine& routine) {
  return std::ranges::count_if(routine.parameters, [](const RoutineParameter& parameter) {
    return !parameter.default_expression.empty();
  });
}

// A standard body chooses among the overloads that it calls, and `callee` now accepts more calls.
void require_same_calls(DdlContext& ddl, const Routine& callee) {
  RoutineRunner& runner = SchemaSession::from_context(ddl.context).get_routine_runner();
  for (const DefinitionSite& site :
       ddl.editor.get_dependency_graph().find_dependents({callee.oid})) {
    const Routine* caller = ddl.catalog.find_routine(site.relation_oid);
    if (caller == nullptr || !caller->has_standard_body || caller->oid == callee.oid) {
      continue;
    }
    const std::string body = runner.format_standard_body(*caller);
    const ScopedAssignment catalog(ddl.context.catalog, &ddl.editor.get_old_catalog());
    if (runner.format_standard_body(*caller) != body) {
      throw_unsupported(
          fmt::format("a default that changes which overload of \"{}\" {} \"{}\" calls",
                      callee.name, caller->get_kind_name(), caller->name));
    }
  }
}

// The text from RETURN or BEGIN ATOMIC on, which follows the parameter list.
std::string extract_standard_body(std::string_view statement_text) {
  const char* begin = nullptr;
  const char* end = nullptr;
  int depth = 0;
  bool has_parameter_list = false;
  visit_tokens(statement_text, [&](const Token& token) {
    depth += token.text == "(" ? 1 : token.text == ")" ? -1 : 0;
    has_parameter_list |= depth > 0;
    if (begin == nullptr && has_parameter_list && depth == 0 &&
        (token.kind == PG_QUERY__TOKEN__RETURN || token.kind == PG_QUERY__TOKEN__BEGIN_P)) {
      begin = token.text.begin();
    }
    end = token.is_comment() ? end : token.text.end();
  });
  return {begin != nullptr ? begin : end, end};
}

// Stored calls rely on the result type, the parameters' names and the defaults.
void require_compatible_replacement(const Routine& old_routine, const Routine& routine) {
  if (old_routine.get_kind_name() != routine.get_kind_name()) {
    throw SqlError(SqlState::wrong_object_type, "cannot change routine kind");
  }
  require_valid(
      old_routine.result_type.get_declared_oid() == routine.result_type.get_declared_oid() &&
          old_routine.returns_set == routine.returns_set &&
          old_routine.list_result_fields() == routine.list_result_fields() &&
          old_routine.definition->parameter_types == routine.definition->parameter_types,
      "cannot change return type of existing function");
  const std::vector<const RoutineParameter*> parameters = routine.list_arguments();
  for (std::size_t index = 0;
       const RoutineParameter* old_parameter : old_routine.list_arguments()) {
    const RoutineParameter& parameter = *parameters[index++];
    require_valid(old_parameter->name.empty() || old_parameter->name == parameter.name,
                  fmt::format("cannot change name of input parameter \"{}\"", old_parameter->name));
    require_valid(old_parameter->default_expression.empty() ||
                      parameter.default_type.is(old_parameter->default_type),
                  "cannot remove parameter defaults from existing function");
  }
}

}  // namespace

void add_parameter(DdlContext& ddl, Routine& routine, const PgQuery__FunctionParameter& syntax) {
  require_valid(syntax.arg_type->setof == 0, "a parameter cannot be a set");
  if (routine.list_arguments().size() > max_parameter_count ||
      routine.parameters.size() >= max_column_count) {
    throw_sql_error(SqlState::too_many_arguments, "functions cannot have more than {} arguments",
                    max_parameter_count);
  }
  RoutineParameter parameter{syntax.name, resolve_parameter_type(*syntax.arg_type, ddl.context),
                             get_parameter_mode(syntax.mode)};
  const Type type = parameter.type;
  require_valid(parameter.mode != ParameterMode::variadic || is_array_type(type) ||
                    type.is(types::anyarray) || type.is(types::anycompatiblearray),
                "VARIADIC parameter must be an array");
  if (is_present(syntax.defexpr)) {
    require_valid(parameter.is_input(), "only input parameters can have default values");
    const ResolvedPtr value =
        analyze_definition(ddl, *syntax.defexpr,
                           {nullptr, is_polymorphic_type(type) ? std::nullopt : std::optional(type),
                            "DEFAULT expressions"});
    const bool is_untyped = is_polymorphic_type(type) && value->type.is(types::text) &&
                            syntax.defexpr->node_case == PG_QUERY__NODE__NODE_A_CONST;
    parameter.default_type = is_untyped ? types::unknown : value->type;
    parameter.default_expression = store_expression(
        is_untyped ? *make_resolved_constant(value->value, types::unknown) : *value, {},
        ddl.context);
  }
  for (const RoutineParameter& earlier : routine.parameters) {
    if (parameter.is_input() || routine.is_procedure) {
      require_valid(earlier.mode != ParameterMode::variadic,
                    "VARIADIC parameter must be the last input parameter");
      require_valid(earlier.default_expression.empty() || !parameter.default_expression.empty(),
                    "input parameters after one with a default value must also have defaults");
    }
    require_valid(parameter.name.empty() || earlier.name != parameter.name ||
                      (earlier.is_input() != parameter.is_input() &&
                       earlier.is_output() != parameter.is_output()),
                  fmt::format("parameter name \"{}\" used more than once", parameter.name));
  }
  routine.parameters.push_back(std::move(parameter));
}

void validate_types(const Routine& routine) {
  const auto determines_type = [](Type input, Type result) {
    const std::string_view input_name = get_descriptor(input).name;
    const std::string_view name = get_descriptor(result).name;
    return is_polymorphic_type(input) &&
           input_name.starts_with("anycompatible") == name.starts_with("anycompatible") &&
           (input_name.ends_with("range") || !name.ends_with("range"));
  };
  const auto validate_type = [&](Type type, bool is_result) {
    if (is_polymorphic_type(type)) {
      return require_valid(std::ranges::any_of(routine.parameters,
                                               [&](const RoutineParameter& input) {
                                                 return input.is_input() &&
                                                        determines_type(input.type, type);
                                               }),
                           "cannot determine result data type");
    }
    const bool is_sql = routine.language == RoutineLanguage::sql;
    if ((get_type_category(type) == TypeCategory::pseudo || type.is(types::unknown)) &&
        !(type.is(types::record) && (is_result || !is_sql)) &&
        !(is_result && (type.is(types::void_type) || (type.is(types::trigger) && !is_sql)))) {
      throw_sql_error(
          is_sql ? SqlState::invalid_function_definition : SqlState::feature_not_supported,
          "a function in this language cannot {} type {}", is_result ? "return" : "accept",
          format_type(type));
    }
  };
  validate_type(routine.result_type, /*is_result=*/true);
  for (const RoutineParameter& parameter : routine.parameters) {
    validate_type(parameter.type, !parameter.is_input());
  }
  require_valid(!routine.result_type.is(types::trigger) ||
                    (routine.parameters.empty() && !routine.returns_set),
                "trigger functions cannot have declared arguments or return a set");
}

const Routine* assign_routine_identity(DdlContext& ddl, Routine& routine, bool may_replace) {
  validate_types(routine);
  const Schema& schema = ddl.catalog.get_schema(routine.schema_oid);
  const Routine* old_routine = find_same_signature(ddl, routine, schema, routine.name);
  routine.oid = old_routine != nullptr ? old_routine->oid : ddl.editor.allocate_oid();
  routine.create_definition();
  if (old_routine == nullptr) {
    routine.access =
        make_default_access(ddl.catalog, ddl.context.role_oid, schema.oid, GrantTarget::routine);
  } else if (!may_replace) {
    throw_sql_error(SqlState::duplicate_function,
                    "function \"{}\" already exists with same argument types", routine.name);
  } else {
    require_ownership(ddl.catalog, ddl.context.role_oid, old_routine->access, "function",
                      routine.name);
    require_compatible_replacement(*old_routine, routine);
    routine.access = old_routine->access;
    routine.comment = old_routine->comment;
  }
  return old_routine;
}

void create_routine(DdlContext& ddl, const PgQuery__CreateFunctionStmt& statement,
                    std::string_view statement_text) {
  const QualifiedName name = get_name(QUORATE_NODES(statement, funcname));
  const Schema& schema = ddl.resolve_creation_schema(name.schema);
  Routine routine{.schema_oid = schema.oid,
                  .name = std::string(name.name),
                  .is_procedure = statement.is_procedure != 0,
                  .has_standard_body = is_present(statement.sql_body)};
  routine.skips_schema_usage = routine.has_standard_body &&
                               ddl.context.transaction->get_cluster_version() >= ClusterVersion::v6;
  for (const Node* node : QUORATE_NODES(statement, parameters)) {
    add_parameter(ddl, routine, *node->function_parameter);
  }
  set_result_type(ddl, routine, statement.return_type);
  const auto options = apply_options(ddl, routine, QUORATE_NODES(statement, options));
  require_valid(options.contains("language") || routine.has_standard_body, "no language specified");
  require_valid(options.contains("as") != routine.has_standard_body,
                "a function needs exactly one body");
  if (routine.has_standard_body) {
    require_valid(
        routine.language == RoutineLanguage::sql &&
            std::ranges::none_of(routine.parameters, is_polymorphic_type, &RoutineParameter::type),
        "an unquoted body needs language SQL and no polymorphic parameter");
    routine.body = extract_standard_body(statement_text);
  }
  const Routine* old_routine = assign_routine_identity(ddl, routine, statement.replace != 0);
  // The body may call the routine itself.
  ddl.editor.put_descriptor(routine);
  try {
    SchemaSession::from_context(ddl.context).get_routine_runner().validate_routine(routine);
  } catch (SqlError& error) {
    error.position = 0;
    throw;
  }
  const bool gains_default =
      old_routine != nullptr && count_defaults(routine) > count_defaults(*old_routine);
  ddl.editor.put_descriptor(std::move(routine));
  if (gains_default) {
    require_same_calls(ddl, *old_routine);
  }
}

void preserve_standard_body(CatalogEditor& editor, Routine& routine) {
  SchemaSession::from_context(editor.get_context())
      .get_routine_runner()
      .preserve_standard_body(routine, editor.get_old_catalog());
}

void preserve_body_literals(CatalogEditor& editor) {
  const Catalog& old_catalog = editor.get_old_catalog();
  const auto changed_oids = editor.get_changed_oids();
  const auto has_changed_type = [&](const ObjectReference& object) {
    const std::optional<Type> type =
        object.column ? std::nullopt : old_catalog.find_type(object.oid);
    return type && std::ranges::any_of(changed_oids, [&](Oid oid) {
             return contains_type(old_catalog, *type, oid);
           });
  };
  for (const auto& entry : old_catalog.get_routines()) {
    editor.get_context().check_interrupts();
    const Routine* current = editor.get_catalog().find_routine(entry.first);
    if (current == nullptr || !current->has_standard_body ||
        std::ranges::none_of(
            list_references({}, current->body_references,
                            {current->oid, DefinitionSite::Kind::routine}, editor.get_context()),
            has_changed_type)) {
      continue;
    }
    Routine edited = *current;
    preserve_standard_body(editor, edited);
    if (edited.body != current->body) {
      editor.put_descriptor(std::move(edited));
    }
  }
}

void alter_routine(DdlContext& ddl, const PgQuery__AlterFunctionStmt& statement) {
  Routine routine = *find_owned_routine(ddl, statement.objtype, *statement.func);
  if (routine.aggregate) {
    throw_sql_error(SqlState::wrong_object_type, "\"{}\" is an aggregate function", routine.name);
  }
  apply_options(ddl, routine, QUORATE_NODES(statement, actions));
  preserve_standard_body(ddl.editor, routine);
  ddl.editor.put_descriptor(std::move(routine));
}

void check_indexed_functions(DdlContext& ddl) {
  const auto encode_behavior = [](const Routine& source) {
    return encode(source.body, source.language, source.parameters, source.volatility,
                  source.is_strict, source.settings, source.schema_oid);
  };
  std::set<Oid> redefined_oids;
  // A call of one of these may now resolve to another function.
  std::set<std::string> changed_names;
  std::set<Oid> relabeled_enum_oids;
  for (const Oid oid : ddl.editor.get_changed_oids()) {
    const Schema* old_schema = ddl.editor.get_old_catalog().find_schema(oid);
    if (const Schema* schema = ddl.catalog.find_schema(oid);
        old_schema != nullptr && schema != nullptr && schema->name != old_schema->name) {
      changed_names.insert(old_schema->name);
    }
    const EnumDescriptor* old_enum = ddl.editor.get_old_catalog().find_enum(oid);
    if (const EnumDescriptor* new_enum = ddl.catalog.find_enum(oid);
        old_enum != nullptr && new_enum != nullptr &&
        old_enum->labels.size() == new_enum->labels.size() &&
        encode(old_enum->labels) != encode(new_enum->labels)) {
      changed_names.insert(old_enum->name);
      relabeled_enum_oids.insert(oid);
    }
    const Routine* before = ddl.editor.get_old_catalog().find_routine(oid);
    const Routine* after = ddl.catalog.find_routine(oid);
    if (before == nullptr || after == nullptr ||
        encode_behavior(*before) != encode_behavior(*after)) {
      redefined_oids.insert(oid);
    } else if (before->name == after->name) {
      continue;
    }
    for (const Routine* routine : {before, after}) {
      if (routine != nullptr) {
        changed_names.insert(routine->name);
      }
    }
  }
  if (changed_names.empty() ||
      std::ranges::none_of(ddl.list_user_relations(), &Relation::has_key_expressions)) {
    return;
  }
  for (const Routine* routine : list_indexed_routines(ddl.catalog, ddl.context)) {
    ddl.check_limits();
    const Routine& caller = *routine;
    const auto is_called = [&](const std::string& name) {
      return mentions_name(caller.body, name);
    };
    if (redefined_oids.contains(caller.oid) || std::ranges::any_of(changed_names, is_called) ||
        std::ranges::any_of(caller.parameters, [&](const RoutineParameter& parameter) {
          return relabeled_enum_oids.contains(get_scalar_type(parameter.type).oid);
        })) {
      throw SqlError(
          SqlState::dependent_objects_still_exist,
          fmt::format(
              "the statement could change the results of function \"{}\", which an index stores "
              "or a partition key uses",
              caller.name))
          .with_hint(
              "Drop the index or the partitioned table first, and create it again afterwards.");
    }
  }
}

}  // namespace quorate::sql
