#include "sql/analysis/coercer.h"

#include <algorithm>
#include <array>
#include <tuple>

#include "sql/analysis/bound_names.h"
#include "sql/analysis/collation_derivation.h"
#include "sql/analysis/statement_limits.h"
#include "sql/analysis/statement_variables.h"
#include "sql/analysis/type_names.h"
#include "sql/catalog/catalog.h"
#include "sql/catalog/schema_session.h"
#include "sql/context/identity_scope.h"
#include "sql/functions/registry.h"
#include "sql/parser/parser.h"
#include "sql/types/comparison.h"
#include "sql/types/field_similarity.h"
#include "sql/types/user_types.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

// True if the literal would have another value in another time zone or DateStyle, or at another
// time.
bool depends_on_session(const Value& text, const Cast& cast, const Value& value,
                        const EvaluationContext& context) {
  if (!is_input_context_dependent(cast.target_type)) {
    return false;
  }
  EvaluationContext other_context;
  other_context.catalog = context.catalog;
  other_context.settings.time_zone = TimeZone::from_offset(12'345);
  other_context.transaction_time = context.transaction_time - std::chrono::hours(4'001);
  other_context.statement_time = other_context.transaction_time;
  try {
    // A text that starts with the year has one meaning in every order.
    const std::string_view start = text.get_string().substr(0, 5);
    const bool is_iso_date = start.find_first_not_of("0123456789") == 4 && start.ends_with('-');
    constexpr std::array orders = {DateOrder::month_first, DateOrder::day_first,
                                   DateOrder::year_first};
    return std::ranges::any_of(
        std::span(orders).first(is_iso_date ? 1 : orders.size()), [&](DateOrder order) {
          other_context.settings.date_order = order;
          return !are_values_identical(value, cast.apply(text, other_context));
        });
  } catch (const SqlError&) {
    return true;
  }
}

// PostgreSQL compares these with each other, and with timestamptz, without a cast.
bool is_local_datetime_type(Type type) {
  return type.is(types::date) || type.is(types::timestamp);
}

ResolvedPtr make_cast(const ResolvedPtr& operand, Type type, bool is_explicit) {
  return make_resolved({.kind = ResolvedKind::cast,
                        .notation = is_explicit ? Notation::standard : Notation::implicit,
                        .type = type,
                        .arguments = {operand},
                        .index = is_explicit && type.typmod >= 0 ? 1U : 0U});
}

}  // namespace

Coercer::Coercer(StatementContext& context, const AnalysisOptions& options)
    : context_(context), options_(options) {
  for (const Type hint : options.parameter_type_hints) {
    const Oid oid = options.variables != nullptr ? hint.oid : hint.get_declared_oid();
    const std::optional<Type> type = oid >= first_user_oid ? context.catalog->find_type(oid) : hint;
    if (!type) {
      throw_sql_error(SqlState::undefined_object, "type with OID {} does not exist", oid);
    }
    if (type->domain_oid != 0 && options.variables == nullptr) {
      result_.parameter_domains[result_.parameter_types.size()] = *type;
    }
    result_.parameter_types.push_back(hint.oid == 0 ? types::unknown : type->get_base_type());
  }
}

AnalyzedStatement Coercer::finish_statement(QueryPtr query) {
  for (std::size_t index = 0; index < result_.parameter_types.size(); ++index) {
    if (result_.parameter_types[index].is(types::unknown)) {
      throw_sql_error(SqlState::indeterminate_datatype,
                      "could not determine data type of parameter ${}", index + 1);
    }
  }
  if (!untyped_parameters_.empty()) {
    const ResolvedPtr parameter = *std::ranges::min_element(
        untyped_parameters_, {}, [](const ResolvedPtr& element) { return element->location; });
    throw SqlError(
        SqlState::ambiguous_parameter,
        fmt::format("could not determine data type of parameter ${}", parameter->index + 1))
        .with_position(get_error_position(options_.source_text, parameter->location));
  }
  result_.query = std::move(query);
  return std::move(result_);
}

ResolvedPtr Coercer::make_parameter(const PgQuery__ParamRef& reference) {
  if (options_.variables != nullptr && options_.variables->bindings.contains(reference.location)) {
    const VariableBinding& binding = options_.variables->bindings.at(reference.location);
    return make_resolved({.kind = ResolvedKind::parameter,
                          .type = binding.type,
                          .index = binding.parameter_index,
                          .record_shape = binding.shape});
  }
  if (!options_.allows_parameters || reference.number < 1 ||
      static_cast<std::size_t>(reference.number) > max_parameter_count) {
    throw_sql_error(SqlState::undefined_parameter, "there is no parameter ${}", reference.number);
  }
  const auto index = static_cast<std::uint32_t>(reference.number - 1);
  if (index >= result_.parameter_types.size()) {
    result_.parameter_types.resize(index + 1, types::unknown);
  }
  const auto domain = result_.parameter_domains.find(index);
  const Type type =
      domain != result_.parameter_domains.end() ? domain->second : result_.parameter_types[index];
  ResolvedPtr parameter = make_resolved({.kind = ResolvedKind::parameter,
                                         .type = type,
                                         .index = index,
                                         .location = reference.location});
  if (parameter->type.is(types::unknown)) {
    untyped_parameters_.insert(parameter);
  }
  return parameter;
}

bool Coercer::is_output_placeholder(const Node& argument) const {
  if (argument.node_case != PG_QUERY__NODE__NODE_PARAM_REF || options_.variables != nullptr) {
    return false;
  }
  const auto index = static_cast<std::size_t>(argument.param_ref->number) - 1;
  return index < result_.parameter_types.size() &&
         result_.parameter_types[index].is(types::void_type);
}

void Coercer::untype_output_placeholders() {
  if (options_.variables == nullptr) {
    std::ranges::replace(result_.parameter_types, types::void_type, types::unknown);
  }
}

ResolvedPtr Coercer::infer_parameter_type(const ResolvedPtr& parameter, Type type) {
  const std::uint32_t index = parameter->index;
  untyped_parameters_.erase(parameter);
  result_.literal_input_types.resize(result_.parameter_types.size(), types::unknown);
  result_.literal_input_types[index] = get_literal_input_type(type);
  Type& inferred_type = result_.parameter_types[index];
  if (!inferred_type.is(types::unknown) && !inferred_type.is(type)) {
    throw SqlError(SqlState::ambiguous_parameter,
                   fmt::format("inconsistent types deduced for parameter ${}", index + 1))
        .with_detail(
            fmt::format("{} versus {}", describe_type(inferred_type), describe_type(type)));
  }
  inferred_type = type.drop_typmod();
  return make_resolved({.kind = ResolvedKind::parameter, .type = inferred_type, .index = index});
}

Type Coercer::resolve_type(const PgQuery__TypeName& type_name) {
  try {
    if (!options_.is_stored()) {
      if (const std::optional<Oid> schema_oid = require_type_usage(type_name, context_)) {
        result_.used_schema_oids.insert(*schema_oid);
      }
    }
    const BoundNameScope bound_name(context_, options_.bound_names,
                                    get_string(*type_name.names[type_name.n_names - 1]));
    const Type type = resolve_type_name(type_name, context_);
    if (options_.name_record != nullptr) {
      options_.name_record->add_type(type_name, type, *context_.catalog);
    }
    return type;
  } catch (SqlError& error) {
    set_error_position(error, type_name.location);
    throw;
  }
}

ResolvedPtr Coercer::try_coerce(const ResolvedPtr& expression, Type type,
                                CastContext cast_context) {
  if (type.domain_oid != 0 && type.domain_oid != expression->type.domain_oid) {
    if (const ResolvedPtr input = try_read_domain_input(expression, type)) {
      return make_cast(input, type, cast_context == CastContext::explicit_cast);
    }
    const ResolvedPtr value = try_coerce(expression, type.get_base_type(), cast_context);
    return value != nullptr ? make_cast(value, type, cast_context == CastContext::explicit_cast)
                            : nullptr;
  }
  if (expression->type.is(type) ? type.typmod < 0 || type.typmod == expression->type.typmod
                                : is_composite_type(expression->type) && type.is(types::record)) {
    return expression;
  }
  if (expression->kind == ResolvedKind::row_constructor && is_composite_type(type)) {
    return coerce_fields(*expression, type, cast_context);
  }
  if (expression->kind == ResolvedKind::collation) {
    ResolvedPtr operand = try_coerce(expression->arguments[0], type, cast_context);
    if (operand == nullptr || !is_collatable_type(type)) {
      return operand;
    }
    ResolvedExpression clause = *expression;
    clause.type = operand->type;
    clause.type.collation = expression->type.collation;
    clause.arguments = {operand};
    return make_resolved(std::move(clause));
  }
  const bool is_untyped = expression->type.is(types::unknown);
  if (is_untyped && expression->kind == ResolvedKind::parameter) {
    return try_coerce(infer_parameter_type(expression, type), type, cast_context);
  }
  if (is_untyped && expression->is_constant()) {
    // A value that is too long for its column is an error only if a row receives it.
    const std::optional<Cast> input =
        find_cast(types::unknown, get_literal_input_type(type), cast_context);
    return input ? try_coerce(read_literal(expression, *input), type, cast_context) : nullptr;
  }
  if (!find_cast(expression->type, type, cast_context)) {
    return nullptr;
  }
  // As in PostgreSQL, the conversion without the modifier is a node that a grouping key can match.
  const bool has_two_steps = type.typmod >= 0 && !expression->type.is(type);
  return make_cast(has_two_steps ? make_cast(expression, type.drop_typmod(), false) : expression,
                   type, cast_context == CastContext::explicit_cast);
}

ResolvedPtr Coercer::try_read_domain_input(const ResolvedPtr& expression, Type type) {
  const Type base_type = type.get_base_type();
  if (!expression->type.is(types::unknown) || base_type.typmod < 0) {
    return nullptr;
  }
  if (expression->kind == ResolvedKind::parameter) {
    const std::uint32_t index = expression->index;
    const bool is_first_use = result_.parameter_types[index].is(types::unknown);
    ResolvedPtr value = coerce(expression, base_type, CastContext::assignment);
    result_.literal_input_types[index] = base_type;
    result_.parameter_types[index] = is_first_use ? base_type : result_.parameter_types[index];
    return value;
  }
  // As in PostgreSQL, an explicit cast still truncates a literal of the domain itself.
  if (!expression->is_constant() || is_domain_type(type)) {
    return nullptr;
  }
  Cast input = resolve_cast(types::unknown, base_type, CastContext::assignment);
  input.function = [](const Value& text, const Cast& cast, const EvaluationContext& context) {
    return parse_text_value(text.get_string(), cast.target_type, context);
  };
  return read_literal(expression, input);
}

ResolvedPtr Coercer::coerce_fields(const ResolvedExpression& row, Type type,
                                   CastContext cast_context) {
  const RecordShape shape = resolve_record_shape(type, *context_.evaluation);
  ResolvedList fields = row.arguments;
  // In a stored body, the fields stay those of its creation, and a later one is NULL.
  for (std::size_t index = 0; index < shape->size(); ++index) {
    const ColumnOrigin column{(*shape)[index].relation_oid, (*shape)[index].column_index};
    if (options_.name_record != nullptr) {
      options_.name_record->add_column(column);
    }
    if (options_.bound_names != nullptr && index == fields.size() &&
        !options_.bound_names->contains_column(column)) {
      fields.push_back(make_resolved_constant({}, types::unknown));
    }
  }
  if (fields.size() != shape->size()) {
    throw_sql_error(SqlState::cannot_coerce, "cannot cast type record to {}", describe_type(type));
  }
  for (std::size_t index = 0; index < fields.size(); ++index) {
    fields[index] = coerce(fields[index], (*shape)[index].type, cast_context);
  }
  return make_cast(make_resolved(ResolvedKind::row_constructor, types::record, std::move(fields)),
                   type, cast_context == CastContext::explicit_cast);
}

ResolvedPtr Coercer::coerce(const ResolvedPtr& expression, Type type, CastContext cast_context) {
  if (ResolvedPtr result = try_coerce(expression, type, cast_context)) {
    return result;
  }
  throw_sql_error(SqlState::cannot_coerce, "cannot cast type {} to {}",
                  describe_type(expression->type), describe_type(type));
}

ResolvedPtr Coercer::coerce_exactly(const ResolvedPtr& expression, Type type) {
  ResolvedPtr result = coerce(expression, type, CastContext::explicit_cast);
  return result->type == type ? result : make_cast(result, type, /*is_explicit=*/true);
}

Value Coercer::parse_literal(const ResolvedExpression& literal, const Cast& cast) {
  const IdentityScope role(
      context_, {.role_oid = options_.is_stored() && is_object_name_type(cast.target_type)
                                 ? administrator_role_oid
                                 : context_.role_oid});
  try {
    const bool is_bound = options_.bound_names != nullptr && is_object_name_type(cast.target_type);
    const BoundNameScope bound_name(
        context_, is_bound ? options_.bound_names : nullptr,
        is_bound ? get_last_identifier(literal.value.get_string()) : "");
    return cast.apply(literal.value, *context_.evaluation);
  } catch (SqlError& error) {
    set_error_position(error, literal.location);
    throw;
  }
}

ResolvedPtr Coercer::read_literal(const ResolvedPtr& literal, const Cast& cast) {
  const Type type = cast.target_type;
  if (literal->value.is_null()) {
    return make_resolved_constant({}, type);
  }
  if (const StoredTextRules* rules = options_.stored_text_rules;
      rules != nullptr && is_object_name_type(type)) {
    if (ResolvedPtr objects = rules->resolve_object_literal(literal->value.get_string(), type)) {
      return objects;
    }
  }
  if (options_.name_record != nullptr) {
    options_.name_record->literals.emplace(
        literal->location, is_input_context_dependent(type) || depends_on_catalog(type)
                               ? make_resolved_constant(parse_literal(*literal, cast), type)
                               : nullptr);
  }
  // Its fields may depend on the session, and their domains may call users' functions.
  const bool has_fields = is_composite_or_its_array(type);
  if (has_fields && options_.literal_context == nullptr) {
    // A malformed literal is an error even if no row evaluates it.
    if (context_.evaluation->find_service<SchemaSession>() != nullptr && !options_.is_stored()) {
      const IdentityScope unchecked(context_, {.checks_domains = false});
      std::ignore = parse_literal(*literal, cast);
    }
    return make_resolved(ResolvedKind::cast, type, {literal});
  }
  Value value = parse_literal(*literal, cast);
  if (is_object_name_type(type)) {
    if (literal->value.get_string().find('.') != std::string_view::npos) {
      record_used_schemas(value, type);
    }
  } else if (has_fields || depends_on_session(literal->value, cast, value, *context_.evaluation)) {
    if (options_.literal_context == nullptr) {
      result_.has_session_literals = true;
      return make_resolved(ResolvedKind::cast, type, {literal});
    }
    EvaluationContext context = *options_.literal_context;
    context.catalog = get_type_catalog();
    value = cast.apply(literal->value, context);
  }
  return make_resolved_constant(std::move(value), type);
}

void Coercer::record_used_schemas(const Value& objects, Type type) {
  const Catalog& catalog = *context_.catalog;
  for (const Value& element :
       is_array_type(type) ? objects.get_elements() : std::span(&objects, 1)) {
    const Oid oid = element.is_null() ? 0 : static_cast<Oid>(element.get_integer());
    if (get_scalar_type(type).is(types::regtype)) {
      if (const std::optional<CatalogName> name = catalog.find_type_name(oid)) {
        result_.used_schema_oids.insert(name->schema_oid);
      }
    } else if (get_scalar_type(type).is(types::regclass)) {
      const Relation* relation = catalog.find_relation(oid);
      relation = relation != nullptr ? relation : catalog.find_table_of_index(oid);
      if (relation != nullptr) {
        result_.used_schema_oids.insert(relation->schema_oid);
      }
    }
  }
}

ResolvedPtr Coercer::coerce_argument(const ResolvedPtr& expression, Type type,
                                     std::string_view construct) {
  if (ResolvedPtr result = try_coerce(expression, type, CastContext::assignment)) {
    return result;
  }
  throw_sql_error(SqlState::datatype_mismatch, "argument of {} must be type {}, not type {}",
                  construct, describe_type(type), describe_type(expression->type));
}

ResolvedPtr Coercer::coerce_to_column(const ResolvedPtr& expression, const Column& column) {
  if (ResolvedPtr result = try_coerce(expression, column.type, CastContext::assignment)) {
    return result;
  }
  throw SqlError(
      SqlState::datatype_mismatch,
      fmt::format("column \"{}\" is of type {} but expression is of type {}", column.name,
                  describe_type(column.type), describe_type(expression->type)))
      .with_hint("You will need to rewrite or cast the expression.");
}

ResolvedPtr Coercer::resolve_unknown_type(const ResolvedPtr& expression) {
  return expression->type.is(types::unknown) ? coerce(expression, types::text) : expression;
}

Type Coercer::coerce_to_common_type(ResolvedList& expressions, std::string_view construct) {
  Type type = select_common_type(get_types(expressions), construct, get_type_catalog());
  for (ResolvedPtr& expression : expressions) {
    expression = coerce(expression, type);
  }
  type.collation = merge_collations(expressions).collation;
  return type;
}

bool Coercer::is_subarray_type(Type type) const {
  return is_array_type(type) &&
         (!is_domain_type(type) || context_.routine_depth > 0 || options_.variables != nullptr);
}

Type Coercer::resolve_stacked_type(Type element_type) const {
  const bool stacks_base_type = is_domain_type(element_type) && is_subarray_type(element_type);
  return get_stacked_type(stacks_base_type ? element_type.get_base_type() : element_type);
}

std::optional<std::pair<Type, Type>> Coercer::find_dissimilar_fields(
    const ResolvedExpression& left, const ResolvedExpression& right) const {
  if (!is_row_type(left.type) || !is_row_type(right.type) ||
      options_.stored_text_rules != nullptr) {
    return std::nullopt;
  }
  const auto find_shape = [this](const ResolvedExpression& row) {
    return is_composite_type(row.type) ? get_type_catalog()->find_record_shape(row.type.oid)
                                       : row.record_shape;
  };
  const RecordShape left_shape = find_shape(left);
  const RecordShape right_shape = find_shape(right);
  if (left_shape == nullptr || right_shape == nullptr) {
    return std::nullopt;
  }
  for (std::size_t index = 0; index < std::min(left_shape->size(), right_shape->size()); ++index) {
    const std::pair field_types((*left_shape)[index].type, (*right_shape)[index].type);
    if (!are_field_types_similar(field_types.first, field_types.second)) {
      return field_types;
    }
  }
  return std::nullopt;
}

void Coercer::coerce_arguments(ResolvedList& arguments, const ResolvedFunction& function) {
  const bool accepts_date_types = function.definition->comparison && !options_.uses_version_3_types;
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    if (!accepts_date_types || !is_local_datetime_type(arguments[index]->type)) {
      arguments[index] = coerce(arguments[index], function.argument_types[index].drop_typmod());
    }
  }
}

ResolvedPtr Coercer::make_operator_call(ResolvedKind kind, ResolvedFunction function,
                                        ResolvedList arguments) {
  coerce_arguments(arguments, function);
  const bool has_dissimilar_rows = kind == ResolvedKind::operator_call &&
                                   function.definition->comparison &&
                                   find_dissimilar_fields(*arguments[0], *arguments[1]);
  return make_resolved_call(kind, {std::move(function)}, std::move(arguments),
                            has_dissimilar_rows ? dissimilar_rows_index : 0);
}

ResolvedFunction Coercer::resolve_call(std::string_view name, ResolvedList& arguments) {
  // Release 0.3 rounded this argument.
  if (options_.uses_version_3_types && name == "pg_size_pretty" && arguments.size() == 1 &&
      arguments[0]->type.is(types::numeric)) {
    arguments[0] = coerce(arguments[0], types::int8, CastContext::explicit_cast);
  }
  ResolvedFunction function =
      context_.functions->resolve_function(name, get_types(arguments), get_type_catalog());
  coerce_arguments(arguments, function);
  return function;
}

ResolvedPtr Coercer::make_operator(std::string_view name, ResolvedList arguments) {
  ResolvedFunction function =
      context_.functions->resolve_operator(name, get_types(arguments), get_type_catalog());
  return make_operator_call(ResolvedKind::operator_call, std::move(function), std::move(arguments));
}

ResolvedPtr Coercer::make_predicate(ResolvedKind kind, std::string_view name,
                                    ResolvedList arguments) {
  ResolvedFunction function = resolve_predicate(name, arguments[0]->type, arguments[1]->type);
  return make_operator_call(kind, std::move(function), std::move(arguments));
}

ResolvedFunction Coercer::resolve_predicate(std::string_view name, Type left, Type right) const {
  ResolvedFunction function =
      context_.functions->resolve_operator(name, std::array{left, right}, get_type_catalog());
  if (!function.result_type.is(types::boolean)) {
    throw_sql_error(SqlState::wrong_object_type, "operator {} must yield type boolean, not type {}",
                    name, describe_type(function.result_type));
  }
  return function;
}

void Coercer::require_comparable_type(Type type, std::string_view operator_kind) const {
  reject_collation_conflict(type);
  if (!is_comparable_type(type)) {
    throw_sql_error(SqlState::undefined_function, "could not identify an {} operator for type {}",
                    operator_kind, describe_type(type));
  }
}

std::string Coercer::describe_type(Type type) const {
  return format_type(type.drop_typmod(), get_type_catalog());
}

void Coercer::set_error_position(SqlError& error, int location) const {
  if (error.position == 0) {
    error.position = get_error_position(options_.source_text, location);
  }
}

}  // namespace quorate::sql
