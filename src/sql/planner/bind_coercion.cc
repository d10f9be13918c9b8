#include <algorithm>

#include "sql/expression/evaluator.h"
#include "sql/planner/binder.h"
#include "sql/planner/definition_text.h"
#include "sql/types/comparison.h"
#include "sql/types/text.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

// Larger results of functions are computed per execution, to keep cached plans small.
constexpr std::size_t max_folded_value_size = std::size_t{64} << 10U;

// An expression that fails is not folded: it raises its error only if execution reaches it.
std::optional<Value> try_fold(const Expression& expression, EvaluationContext& context) {
  if (expression.volatility != Volatility::immutable || !expression.is_invariant ||
      !std::ranges::all_of(expression.arguments, &Expression::is_constant)) {
    return std::nullopt;
  }
  try {
    Frame frame{.evaluation = &context};
    Value value = evaluate_expression(expression, frame);
    if (expression.kind == ExpressionKind::function &&
        value.get_heap_size() > max_folded_value_size) {
      return std::nullopt;
    }
    return value;
  } catch (const SqlError& error) {
    rethrow_if_interruption(error);
    return std::nullopt;
  }
}

// True if the literal would have another value in another time zone or at another time.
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
    return !are_values_identical(value, cast.apply(text, other_context));
  } catch (const SqlError&) {
    return true;
  }
}

// Earlier releases stored some regclass constants without their schema. The search path of the
// current session does not tell which relation their author meant. Returns nullopt unless `text` is
// the unqualified name of a relation outside pg_catalog.
std::optional<Oid> resolve_unqualified_relation(std::string_view text, const Catalog& catalog,
                                                std::span<const Relation* const> open_views) {
  if (text == "-" || std::ranges::all_of(text, is_digit)) {
    return std::nullopt;
  }
  const std::vector<std::string> parts = split_identifiers(text);
  if (parts.size() != 1 || catalog.find_class_oid(pg_catalog_schema_oid, parts[0]) != 0) {
    return std::nullopt;
  }
  std::vector<Oid> oids;
  for (const auto& [schema_oid, schema] : catalog.get_schemas()) {
    if (const Oid oid = catalog.find_class_oid(schema_oid, parts[0]); oid != 0) {
      oids.push_back(oid);
    }
  }
  if (oids.empty()) {
    return std::nullopt;
  }
  if (oids.size() > 1 && !open_views.empty()) {
    // A view depends on the relation that its constant named.
    std::erase_if(oids, [&](Oid oid) {
      return std::ranges::count(open_views.back()->view_dependencies, oid,
                                &ViewDependency::relation_oid) == 0;
    });
  }
  if (oids.size() != 1) {
    throw SqlError(SqlState::ambiguous_alias,
                   fmt::format("a definition of an earlier release names relation \"{}\", which "
                               "several schemas have",
                               parts[0]))
        .with_hint("Create the default, constraint or view again.");
  }
  return oids[0];
}

// PostgreSQL compares these with each other, and with timestamptz, without a cast.
bool is_local_datetime_type(Type type) {
  return type.is(types::date) || type.is(types::timestamp);
}

}  // namespace

Type get_scalar_type(Type type) {
  return is_array_type(type) ? get_element_type(type) : type;
}

bool is_object_name_type(Type type) {
  const Type scalar_type = get_scalar_type(type);
  return scalar_type.is(types::regclass) || scalar_type.is(types::regtype) ||
         scalar_type.is(types::regnamespace) || scalar_type.is(types::regrole);
}

ExpressionPtr Binder::finish_expression(Expression expression) {
  const std::shared_ptr<Expression> result = make_expression(std::move(expression));
  // Field selection needs a row constructor's arguments.
  if (result->kind != ExpressionKind::row_constructor) {
    if (std::optional<Value> value = try_fold(*result, *context_.evaluation)) {
      return make_constant(std::move(*value), result->type);
    }
  }
  const bool has_invariant_array =
      result->kind == ExpressionKind::any_element && result->arguments[1]->is_invariant;
  if (!is_standalone_ && (result->is_invariant || has_invariant_array)) {
    result->cache_index = body_.cache_count++;
  }
  return result;
}

ExpressionPtr Binder::finish_expression(ExpressionKind kind, Type type, ExpressionList arguments) {
  return finish_expression({.kind = kind, .type = type, .arguments = std::move(arguments)});
}

ExpressionPtr Binder::try_coerce(const ExpressionPtr& expression, Type type,
                                 CastContext cast_context) {
  if (expression->type.is(type) && (type.typmod < 0 || type.typmod == expression->type.typmod)) {
    return expression;
  }
  if (expression->type.is(types::unknown) && expression->kind == ExpressionKind::parameter) {
    untyped_parameters_.erase(expression);
    literal_input_types_.resize(parameter_types_.size(), types::unknown);
    literal_input_types_[expression->index] = get_literal_input_type(type);
    return try_coerce(infer_parameter_type(*expression, type.drop_typmod()), type, cast_context);
  }
  if (const auto tracked = tracked_expressions_.find(expression);
      tracked != tracked_expressions_.end() && !expression->type.is(type) &&
      (cast_context == CastContext::implicit || expression->type.is(types::unknown))) {
    bindings_->implicit_casts[tracked->second] = {expression->type, type};
  }
  const std::optional<Cast> cast = find_cast(expression->type, type, cast_context);
  if (!cast) {
    return nullptr;
  }
  if (expression->type.is(types::unknown) && expression->is_constant()) {
    return coerce_literal(expression, *cast);
  }
  if (cast->is_identity()) {
    return make_identity_cast(expression, type);
  }
  return finish_expression(
      {.kind = ExpressionKind::cast, .type = type, .arguments = {expression}, .cast = *cast});
}

ExpressionPtr Binder::coerce(const ExpressionPtr& expression, Type type, CastContext cast_context) {
  if (ExpressionPtr result = try_coerce(expression, type, cast_context)) {
    return result;
  }
  throw_sql_error(SqlState::cannot_coerce, "cannot cast type {} to {}",
                  describe_type(expression->type), describe_type(type));
}

ExpressionPtr Binder::make_identity_cast(ExpressionPtr operand, Type type) {
  if (scope_ == nullptr || !scope_->keeps_identity_casts || operand->is_constant() ||
      operand->type == type) {
    return relabel_expression(operand, type);
  }
  // PostgreSQL merges successive casts between text and varchar.
  if (operand->is_identity_cast() &&
      (operand->cast.source_type.is(types::text) || operand->cast.source_type.is(types::varchar))) {
    operand = operand->arguments[0];
  }
  return finish_expression({.kind = ExpressionKind::cast,
                            .type = type,
                            .arguments = {operand},
                            .cast = {.source_type = operand->type, .target_type = type}});
}

ExpressionPtr Binder::coerce_literal(const ExpressionPtr& literal, const Cast& cast) {
  const Type type = cast.target_type;
  // A value that is too long for its column is an error only if a row receives it.
  if (const Type input_type = get_literal_input_type(type); input_type != type) {
    return coerce(coerce(literal, input_type), type,
                  cast.is_explicit ? CastContext::explicit_cast : CastContext::assignment);
  }
  const bool is_stored = is_in_stored_definition();
  if (is_stored && type.is(types::regclass) && !literal->value.is_null()) {
    if (const std::optional<Oid> oid =
            resolve_unqualified_relation(literal->value.get_string(), catalog_, open_views_)) {
      return coerce_literal(make_constant(Value::from_string(std::to_string(*oid)), types::unknown,
                                          literal->location),
                            cast);
    }
  }
  const ScopedAssignment role(context_.role_oid, is_stored && is_object_name_type(type)
                                                     ? administrator_role_oid
                                                     : context_.role_oid);
  Value value;
  try {
    value = cast.apply(literal->value, *context_.evaluation);
  } catch (SqlError& error) {
    set_error_position(error, literal->location);
    throw;
  }
  if (value.is_null()) {
    return make_constant({}, type);
  }
  if (!is_stored &&
      (get_scalar_type(type).is(types::regclass) || get_scalar_type(type).is(types::regtype)) &&
      literal->value.get_string().find('.') != std::string_view::npos) {
    require_schema_usage(value, type);
  }
  // A regclass can also be an index, or any number.
  if (type.is(types::regclass) &&
      catalog_.find_relation(static_cast<Oid>(value.get_integer())) != nullptr) {
    record_dependency(static_cast<Oid>(value.get_integer()));
  }
  if (bindings_ != nullptr && (is_object_name_type(type) || is_enum_type(get_scalar_type(type)))) {
    bindings_->catalog_literals.emplace(literal->location, make_constant(value, type));
  }
  const bool is_new_definition = context_.resolved_literals != nullptr && !source_text_.empty();
  if (!(is_new_definition && is_object_name_type(type)) &&
      !depends_on_session(literal->value, cast, value, *context_.evaluation)) {
    return make_constant(std::move(value), type);
  }
  if (is_new_definition) {
    const ScopedAssignment qualified_names(context_.search_path, {});
    const std::string text = type.is(types::regclass)
                                 ? format_stored_regclass(static_cast<Oid>(value.get_integer()))
                                 : quote_literal(format_value(value, type, *context_.evaluation));
    const auto key = std::pair(literal->location, std::string(literal->value.get_string()));
    if (context_.resolved_literals->try_emplace(key, text).first->second != text) {
      throw_unsupported("reading one literal as two types in a definition");
    }
    return make_constant(std::move(value), type);
  }
  if (literal_context_ != nullptr) {
    EvaluationContext context = *literal_context_;
    context.catalog = context_.evaluation->catalog;
    return make_constant(cast.apply(literal->value, context), type);
  }
  has_session_literals_ = true;
  Cast stable_cast = cast;
  stable_cast.volatility = Volatility::stable;
  return finish_expression(
      {.kind = ExpressionKind::cast, .type = type, .arguments = {literal}, .cast = stable_cast});
}

bool Binder::is_in_stored_definition() const {
  // Stored definitions are bound without a source text.
  return is_in_stored_expression_ || !open_views_.empty() ||
         (is_standalone_ && source_text_.empty());
}

Type Binder::bind_type_name(const PgQuery__TypeName& type_name) {
  if (const std::optional<Oid> schema_oid = is_in_stored_definition() || bindings_ != nullptr
                                                ? std::nullopt
                                                : require_type_usage(type_name, context_)) {
    body_.used_schema_oids.insert(*schema_oid);
  }
  return resolve_type_name(type_name, context_);
}

void Binder::require_schema_usage(const Value& classes, Type type) {
  for (const Value& element :
       is_array_type(type) ? classes.get_elements() : std::span(&classes, 1)) {
    const Oid oid = element.is_null() ? 0 : static_cast<Oid>(element.get_integer());
    if (get_scalar_type(type).is(types::regtype)) {
      if (const EnumDescriptor* enumeration = catalog_.find_enum(get_scalar_type({oid}).oid)) {
        body_.used_schema_oids.insert(enumeration->schema_oid);
      }
      continue;
    }
    const Relation* relation = catalog_.find_relation(oid);
    relation = relation != nullptr ? relation : catalog_.find_table_of_index(oid);
    if (relation != nullptr) {
      body_.used_schema_oids.insert(relation->schema_oid);
    }
  }
}

ExpressionPtr Binder::infer_parameter_type(const Expression& parameter, Type type) {
  Type& inferred_type = parameter_types_[parameter.index];
  if (!inferred_type.is(types::unknown) && !inferred_type.is(type)) {
    throw SqlError(SqlState::ambiguous_parameter,
                   fmt::format("inconsistent types deduced for parameter ${}", parameter.index + 1))
        .with_detail(
            fmt::format("{} versus {}", describe_type(inferred_type), describe_type(type)));
  }
  inferred_type = type;
  return make_expression(
      {.kind = ExpressionKind::parameter, .type = type, .index = parameter.index});
}

ExpressionPtr Binder::coerce_argument(const ExpressionPtr& expression, Type type,
                                      std::string_view construct) {
  if (ExpressionPtr result = try_coerce(expression, type, CastContext::assignment)) {
    return result;
  }
  throw_sql_error(SqlState::datatype_mismatch, "argument of {} must be type {}, not type {}",
                  construct, describe_type(type), describe_type(expression->type));
}

ExpressionPtr Binder::coerce_to_column(const ExpressionPtr& expression, const Column& column) {
  if (ExpressionPtr result = try_coerce(expression, column.type, CastContext::assignment)) {
    return result;
  }
  throw SqlError(
      SqlState::datatype_mismatch,
      fmt::format("column \"{}\" is of type {} but expression is of type {}", column.name,
                  describe_type(column.type), describe_type(expression->type)))
      .with_hint("You will need to rewrite or cast the expression.");
}

ExpressionPtr Binder::resolve_unknown_type(const ExpressionPtr& expression) {
  return expression->type.is(types::unknown) ? coerce(expression, types::text) : expression;
}

Type Binder::coerce_to_common_type(ExpressionList& expressions, std::string_view construct) {
  const Type type = select_common_type(get_types(expressions), construct, get_type_catalog());
  for (ExpressionPtr& expression : expressions) {
    expression = coerce(expression, type);
  }
  return type;
}

void Binder::coerce_arguments(ExpressionList& arguments, const ResolvedFunction& function) {
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    const Type type = arguments[index]->type;
    arguments[index] = coerce(arguments[index], function.argument_types[index].drop_typmod());
    if (function.definition->comparison && scope_ != nullptr && scope_->keeps_identity_casts &&
        is_local_datetime_type(type) && !arguments[index]->type.is(type) &&
        !arguments[index]->is_constant()) {
      Expression conversion = *arguments[index];
      conversion.index = 1;
      arguments[index] = std::make_shared<Expression>(std::move(conversion));
    }
  }
}

void Binder::require_comparable_type(Type type, std::string_view operator_kind) const {
  if (!is_comparable_type(type)) {
    throw_sql_error(SqlState::undefined_function, "could not identify an {} operator for type {}",
                    operator_kind, describe_type(type));
  }
}

}  // namespace quorate::sql
