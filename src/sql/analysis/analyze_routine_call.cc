#include <algorithm>
#include <deque>

#include "sql/analysis/bound_names.h"
#include "sql/analysis/collation_derivation.h"
#include "sql/analysis/expression_analyzer.h"
#include "sql/analysis/tree_traversal.h"
#include "sql/analysis/type_names.h"
#include "sql/catalog/domain.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/routine.h"
#include "sql/functions/overload_resolution.h"
#include "sql/functions/registry.h"

// Calls of users' functions and procedures.

namespace quorate::sql {
namespace {

// A routine as one call would use it.
struct Candidate {
  const Routine* routine = nullptr;
  // For each argument, an index into Routine::list_arguments().
  std::vector<std::size_t> parameter_indexes;
  bool packs_array = false;
  bool is_ambiguous = false;
  // Has a parameter for each argument.
  FunctionDefinition signature;
};

std::string_view get_argument_name(const Node& argument) {
  return argument.node_case == PG_QUERY__NODE__NODE_NAMED_ARG_EXPR ? argument.named_arg_expr->name
                                                                   : "";
}

bool is_positional_call(const PgQuery__FuncCall& call) {
  return call.func_variadic == 0 &&
         std::ranges::all_of(QUORATE_NODES(call, args),
                             [](const Node* node) { return get_argument_name(*node).empty(); });
}

// Returns nullopt unless the number and the names of the arguments fit.
std::optional<Candidate> match_arguments(const Routine& routine, const PgQuery__FuncCall& call) {
  const std::vector<const RoutineParameter*> parameters = routine.list_arguments();
  Candidate candidate{&routine};
  std::vector<bool> are_passed(parameters.size());
  for (std::size_t position = 0; position < call.n_args; ++position) {
    const std::string_view name = get_argument_name(*call.args[position]);
    std::size_t index = position;
    if (!name.empty()) {
      index = std::ranges::find(parameters, name, &RoutineParameter::name) - parameters.begin();
    }
    candidate.packs_array = !parameters.empty() && index + 1 >= parameters.size() &&
                            parameters.back()->mode == ParameterMode::variadic &&
                            call.func_variadic == 0;
    if (candidate.packs_array ? !name.empty() : index >= parameters.size() || are_passed[index]) {
      return std::nullopt;
    }
    index = std::min(index, parameters.size() - 1);
    are_passed[index] = true;
    candidate.parameter_indexes.push_back(index);
    const Type type = parameters[index]->type;
    candidate.signature.routine_oid = routine.oid;
    candidate.signature.parameter_types.push_back(
        candidate.packs_array ? get_variadic_element_type(type) : type);
  }
  for (std::size_t index = 0; index < parameters.size(); ++index) {
    if (!are_passed[index] && parameters[index]->default_expression.empty()) {
      return std::nullopt;
    }
  }
  return candidate;
}

bool have_same_declared_types(std::span<const Type> left, std::span<const Type> right) {
  return std::ranges::equal(left, right, {}, &Type::get_declared_oid, &Type::get_declared_oid);
}

// Of the routines that would get the same types, keeps the one of the earliest schema, and in it
// one that is not variadic.
std::deque<Candidate> list_candidates(const std::vector<const Routine*>& routines,
                                      const PgQuery__FuncCall& call) {
  std::deque<Candidate> candidates;
  for (const Routine* routine : routines) {
    std::optional<Candidate> candidate = match_arguments(*routine, call);
    if (!candidate) {
      continue;
    }
    const auto rival = std::ranges::find_if(candidates, [&](const Candidate& other) {
      return have_same_declared_types(other.signature.parameter_types,
                                      candidate->signature.parameter_types);
    });
    if (rival == candidates.end()) {
      candidates.push_back(std::move(*candidate));
    } else if (rival->routine->schema_oid == routine->schema_oid) {
      rival->is_ambiguous |= rival->packs_array == candidate->packs_array;
      if (rival->packs_array && !candidate->packs_array) {
        *rival = std::move(*candidate);
      }
    }
  }
  return candidates;
}

// The best matches for arguments of `types`. A built-in function hides a candidate with its
// parameters, unless the search path has that one first.
Overloads select_candidates(std::span<const FunctionDefinition* const> builtins,
                            const std::deque<Candidate>& candidates, std::span<const Type> types,
                            const StatementContext& context) {
  Overloads overloads(builtins.begin(), builtins.end());
  for (const Candidate& candidate : candidates) {
    const FunctionDefinition* builtin =
        find_exact_overload(builtins, candidate.signature.parameter_types);
    if (builtin == nullptr ||
        std::ranges::count(list_schemas_before_builtins(context),
                           context.catalog->get_schema(candidate.routine->schema_oid).name) > 0) {
      std::erase(overloads, builtin);
      // The first exact match wins, and a domain matches its base type too.
      overloads.insert(have_same_declared_types(candidate.signature.parameter_types, types)
                           ? overloads.begin()
                           : overloads.end(),
                       &candidate.signature);
    }
  }
  return select_overloads(overloads, types);
}

// Whether `match` is a user's routine, which release 0.5.0 could call with arguments of `types`.
bool may_precede_version_6(const FunctionDefinition& match, std::span<const Type> types,
                           const Catalog& catalog) {
  const auto is_earlier_type = [](Type type) {
    return get_descriptor(type).min_cluster_version < ClusterVersion::v6;
  };
  return match.routine_oid != 0 && std::ranges::all_of(types, is_earlier_type) &&
         std::ranges::all_of(match.parameter_types, is_earlier_type) &&
         is_earlier_type(catalog.resolve_routine(match.routine_oid).result_type);
}

void require_argument_order(const PgQuery__FuncCall& call) {
  std::vector<std::string_view> names;
  for (const Node* argument : QUORATE_NODES(call, args)) {
    const std::string_view name = get_argument_name(*argument);
    if (name.empty() && !names.empty()) {
      throw SqlError(SqlState::syntax_error, "positional argument cannot follow named argument");
    }
    if (std::ranges::count(names, name) > 0) {
      throw_sql_error(SqlState::syntax_error, "argument name \"{}\" used more than once", name);
    }
    if (!name.empty()) {
      names.push_back(name);
    }
  }
}

[[noreturn]] void throw_unresolved_call(const PgQuery__FuncCall& call,
                                        const ResolvedList& arguments, bool is_procedure,
                                        bool is_ambiguous, const Coercer& coercer) {
  std::vector<std::string> descriptions;
  for (const ResolvedPtr& argument : arguments) {
    const std::string_view name = get_argument_name(*call.args[descriptions.size()]);
    descriptions.push_back(fmt::format("{}{}{}", name, name.empty() ? "" : " => ",
                                       coercer.describe_type(argument->type)));
  }
  throw_sql_error(is_ambiguous ? SqlState::ambiguous_function : SqlState::undefined_function,
                  "{} {}({}) {}", is_procedure ? "procedure" : "function",
                  fmt::join(get_strings(QUORATE_NODES(call, funcname)), "."),
                  fmt::join(descriptions, ", "), is_ambiguous ? "is not unique" : "does not exist");
}

bool is_not_null_domain(Type type, const Catalog& catalog) {
  const Domain* domain = is_domain_type(type) ? catalog.find_domain(type.domain_oid) : nullptr;
  return domain != nullptr &&
         (domain->is_not_null || is_not_null_domain(domain->base_type, catalog));
}

// Before version 5, a polymorphic parameter stands for the base type of a domain.
// So it does if that domain would refuse a NULL literal of an SQL function. PostgreSQL inlines such
// a function, and converts the literal only if the body evaluates it.
std::vector<Type> list_binding_types(const Routine& routine, const ResolvedList& arguments,
                                     const Catalog& catalog) {
  const std::vector<const RoutineParameter*> parameters = routine.list_arguments();
  bool has_polymorphic_null = false;
  for (std::size_t index = 0; index < std::min(arguments.size(), parameters.size()); ++index) {
    const ResolvedExpression& argument = *arguments[index];
    has_polymorphic_null |=
        routine.language == RoutineLanguage::sql && is_polymorphic_type(parameters[index]->type) &&
        argument.is_constant() && argument.type.is(types::unknown) && argument.value.is_null();
  }
  std::vector<Type> types = get_types(arguments);
  for (Type& type : types) {
    if (has_polymorphic_null && is_not_null_domain(type, catalog)) {
      type = type.get_base_type();
    }
  }
  return types;
}

// Gives `arguments` one converted value for each parameter.
ResolvedFunction arrange_arguments(const Candidate& candidate, ResolvedList& arguments,
                                   Coercer& coercer, const Catalog& catalog) {
  const Routine& routine = *candidate.routine;
  const std::vector<const RoutineParameter*> parameters = routine.list_arguments();
  ResolvedList arranged(parameters.size());
  for (std::size_t position = 0; position < arguments.size(); ++position) {
    arranged[candidate.parameter_indexes[position]] = arguments[position];
  }
  if (candidate.packs_array) {
    const Type element_type =
        instantiate_function(candidate.signature, list_binding_types(routine, arguments, catalog))
            .argument_types.back();
    ResolvedList elements;
    for (const ResolvedPtr& element : std::span(arguments).subspan(parameters.size() - 1)) {
      elements.push_back(coercer.coerce(element, element_type));
    }
    arranged.back() = make_resolved(ResolvedKind::array_constructor, get_array_type(element_type),
                                    std::move(elements));
  }
  for (std::size_t index = 0; index < arranged.size(); ++index) {
    if (arranged[index] == nullptr) {
      arranged[index] =
          make_resolved(ResolvedKind::default_argument, parameters[index]->default_type, {});
    }
  }
  if (select_overloads(std::array{routine.definition.get()}, get_types(arranged)).empty()) {
    throw_sql_error(SqlState::datatype_mismatch,
                    "the polymorphic arguments of {} do not fit its default values", routine.name);
  }
  ResolvedFunction function =
      instantiate_routine(routine, list_binding_types(routine, arranged, catalog));
  for (std::size_t index = 0; index < arranged.size(); ++index) {
    const Type type = function.argument_types[index];
    arranged[index] = arranged[index]->kind == ResolvedKind::default_argument
                          ? make_resolved(ResolvedKind::default_argument, type, {})
                          : coercer.coerce(arranged[index], type);
  }
  arguments = std::move(arranged);
  return function;
}

std::optional<ProcedureCall::OutputArgument> find_output_argument(const ResolvedExpression& value,
                                                                  const Catalog& catalog) {
  if (value.kind == ResolvedKind::parameter) {
    return {{.parameter_index = value.index}};
  }
  if (value.kind != ResolvedKind::field_selection ||
      value.arguments[0]->kind != ResolvedKind::parameter) {
    return std::nullopt;
  }
  return {{value.arguments[0]->index,
           value.relation_oid != 0
               ? catalog.get_relation(value.relation_oid).columns[value.index].name
               : std::string(value.value.get_string())}};
}

}  // namespace

// A call that nothing bound accepts is in a discarded field, so any meaning serves.
std::vector<const Routine*> ExpressionAnalyzer::list_callable_routines(
    const PgQuery__FuncCall& call, QualifiedName name) {
  std::vector<const Routine*> routines = list_bound_routines(name, options_.bound_names, context_);
  if (options_.bound_names == nullptr || options_.bound_names->has_discarded_names) {
    return routines;
  }
  std::vector<const Routine*> visible_routines = list_bound_routines(name, nullptr, context_);
  const auto builtins = context_.functions->get_overloads(name.name);
  const bool is_positional = is_positional_call(call) && call.agg_within_group == 0;
  if (visible_routines == routines || (!is_positional && !builtins.empty()) ||
      std::ranges::count(get_builtin_types(), name.name, &TypeDescriptor::name) > 0) {
    return routines;
  }
  Overloads overloads(builtins.begin(), builtins.end());
  const std::deque<Candidate> candidates = list_candidates(routines, call);
  for (const Candidate& candidate : candidates) {
    overloads.push_back(&candidate.signature);
  }
  const bool is_bound =
      !overloads.empty() &&
      !select_overloads(overloads, get_types(analyze_argument_values(call))).empty();
  return is_bound ? routines : visible_routines;
}

ResolvedList ExpressionAnalyzer::analyze_argument_values(const PgQuery__FuncCall& call) {
  ResolvedList arguments;
  for (const Node* node : QUORATE_NODES(call, args)) {
    arguments.push_back(
        analyze_expression(get_argument_name(*node).empty() ? *node : *node->named_arg_expr->arg));
  }
  return arguments;
}

ExpressionAnalyzer::RoutineCall ExpressionAnalyzer::analyze_routine_call(
    const PgQuery__FuncCall& call, bool is_procedure) {
  const NodeList parts = QUORATE_NODES(call, funcname);
  const QualifiedName name{parts.size() > 1 ? get_string(*parts[parts.size() - 2]) : "",
                           get_string(*parts.back())};
  const Catalog& catalog = *context_.catalog;
  std::span<const FunctionDefinition* const> builtins =
      context_.functions->get_overloads(name.name);
  if (options_.stored_text_rules != nullptr ||
      (!is_procedure && !builtins.empty() && !catalog.has_routine_name(name.name))) [[likely]] {
    return {};
  }
  require_argument_order(call);
  const std::vector<const Routine*> routines = list_callable_routines(call, name);
  const std::deque<Candidate> candidates = list_candidates(routines, call);
  if (!is_procedure && (routines.empty() || (candidates.empty() && !builtins.empty()))) {
    return {};
  }

  ResolvedList arguments = analyze_argument_values(call);
  const std::vector<Type> types = get_types(arguments);
  builtins = builtins.first(is_positional_call(call) && name.schema.empty() ? builtins.size() : 0);
  // A later release's built-in function must not change the meaning of a call that resolved before.
  Overloads earlier_builtins;
  std::ranges::remove_copy_if(
      builtins, std::back_inserter(earlier_builtins),
      [](const FunctionDefinition* builtin) { return yields_to_routines(*builtin); });
  Overloads matches = select_candidates(earlier_builtins, candidates, types, context_);
  if (earlier_builtins.size() < builtins.size() &&
      !(matches.size() == 1 && may_precede_version_6(*matches[0], types, catalog))) {
    matches = select_candidates(builtins, candidates, types, context_);
  }
  const auto chosen = std::ranges::find_if(candidates, [&](const Candidate& candidate) {
    return matches.size() == 1 && &candidate.signature == matches[0];
  });
  if (matches.size() != 1 || (chosen != candidates.end() && chosen->is_ambiguous)) {
    throw_unresolved_call(call, arguments, is_procedure, !matches.empty(), coercer_);
  }
  if ((chosen != candidates.end() && chosen->routine->is_procedure) != is_procedure) {
    throw SqlError(SqlState::wrong_object_type,
                   fmt::format("{} is {}a procedure", name.name, is_procedure ? "not " : ""))
        .with_hint("CALL runs a procedure, and SELECT a function.");
  }
  if (chosen == candidates.end()) {
    return {std::move(arguments)};
  }
  if (!name.schema.empty()) {
    // A plan checks it again for each role, but a stored definition does not.
    if (options_.bound_names == nullptr) {
      require_privilege(*context_.catalog, context_.role_oid,
                        context_.catalog->get_schema(chosen->routine->schema_oid),
                        Privilege::usage);
    }
    coercer_.record_used_schema(chosen->routine->schema_oid);
  } else if (options_.name_record != nullptr) {
    options_.name_record->schema_oids[call.location] = chosen->routine->schema_oid;
  }
  if (options_.name_record != nullptr) {
    options_.name_record->routine_oids.insert(chosen->routine->oid);
  }
  ResolvedFunction function = arrange_arguments(*chosen, arguments, coercer_, catalog);
  FunctionDefinition signature = *function.definition;
  signature.output_columns = chosen->routine->list_result_fields();
  std::vector<RecordField> fields =
      instantiate_function(signature, function.argument_types).output_columns;
  return {std::move(arguments), std::move(function),
          fields.empty() ? nullptr : std::make_shared<std::vector<RecordField>>(std::move(fields))};
}

NamedValue ExpressionAnalyzer::analyze_column_or_call(const PgQuery__ColumnRef& reference) try {
  return names_.resolve_column(reference);
} catch (const SqlError& error) {
  const NodeList parts = QUORATE_NODES(reference, fields);
  if (error.sqlstate != SqlState::undefined_column) {
    throw;
  }
  const QualifiedName name{{}, get_string(*parts.back())};
  if (parts.size() != 2 || list_bound_routines(name, options_.bound_names, context_).empty()) {
    if (options_.bound_names == nullptr || options_.bound_names->has_discarded_names) {
      throw;
    }
    if (const ScopeColumn* column = names_.find_unbound_column(parts)) {
      return column->make_named_reference();
    }
    if (parts.size() != 2) {
      throw;
    }
  }
  Node star = *parts[1];
  star.node_case = PG_QUERY__NODE__NODE_A_STAR;
  std::array row_parts = {reference.fields[0], &star};
  PgQuery__ColumnRef row = reference;
  row.fields = row_parts.data();
  // No variable is bound to this location.
  row.location = -1;
  Node argument = star;
  argument.node_case = PG_QUERY__NODE__NODE_COLUMN_REF;
  argument.column_ref = &row;
  Node* arguments = &argument;
  try {
    ResolvedPtr call = analyze_function_call({.n_funcname = 1,
                                              .funcname = &reference.fields[1],
                                              .n_args = 1,
                                              .args = &arguments,
                                              .location = reference.location},
                                             /*is_from_item=*/false);
    if (options_.name_record != nullptr &&
        options_.name_record->schema_oids.erase(reference.location) > 0) {
      options_.name_record->row_call_oids[reference.location] = call->get_overload().routine_oid;
    }
    return {.value = std::move(call)};
  } catch (const SqlError& call_error) {
    throw SqlError(call_error.sqlstate == SqlState::undefined_function ||
                           call_error.sqlstate == SqlState::undefined_table
                       ? error
                       : call_error);
  }
}

AnalyzedStatement ExpressionAnalyzer::analyze_call_statement(const PgQuery__FuncCall& call) {
  const NestedScope scope(names_);
  scope->clause = {.name = "CALL arguments"};
  coercer_.untype_output_placeholders();
  auto [arguments, function, outputs] = analyze_routine_call(call, /*is_procedure=*/true);
  ProcedureCall procedure{*function};
  const CollationId collation = merge_collations(*arguments).collation;
  for (Type& type : procedure.function.argument_types) {
    type.collation = is_collatable_type(type) ? collation : CollationId();
  }
  const Routine& routine = context_.catalog->resolve_routine(function->definition->routine_oid);
  for (const ResolvedPtr& argument : *arguments) {
    if (contains_kind(*argument, ResolvedKind::subquery)) {
      throw SqlError(SqlState::feature_not_supported, "cannot use subquery in CALL argument");
    }
    if (routine.parameters[scope->query->column_count++].is_output()) {
      const ResolvedExpression& value =
          argument->is_implicit_cast() ? *argument->arguments[0] : *argument;
      procedure.function.output_columns = *outputs;
      procedure.output_parameters.push_back(find_output_argument(value, *context_.catalog));
    }
    ResolvedExpression column = *argument;
    if (column.kind == ResolvedKind::default_argument) {
      column.relation_oid = routine.oid;
      column.index = static_cast<std::uint32_t>(scope->query->targets.size());
    }
    scope->query->targets.push_back({"argument", make_resolved(std::move(column))});
  }
  AnalyzedStatement statement = coercer_.finish_statement(scope->query);
  statement.procedure = std::make_shared<const ProcedureCall>(std::move(procedure));
  return statement;
}

}  // namespace quorate::sql
