#pragma once

#include <absl/container/flat_hash_set.h>

#include "sql/analysis/analysis.h"
#include "sql/catalog/descriptors.h"
#include "sql/parser/nodes.h"

namespace quorate::sql {

// Decides the types of one statement: inserts casts, reads literals, infers the types of parameters
// and chooses overloads.
class Coercer {
 public:
  Coercer(StatementContext& context, const AnalysisOptions& options);

  // Call it last. Throws 42P18 if the type of a parameter could not be inferred.
  [[nodiscard]] AnalyzedStatement finish_statement(QueryPtr query);

  ResolvedPtr make_parameter(const PgQuery__ParamRef& reference);
  // pgJDBC passes each output of a routine as a parameter that it declares as void.
  [[nodiscard]] bool is_output_placeholder(const Node& argument) const;
  // Lets the types of those parameters be inferred, as CALL takes an argument for each output.
  void untype_output_placeholders();
  Type resolve_type(const PgQuery__TypeName& type_name);
  void record_used_schema(Oid schema_oid) { result_.used_schema_oids.insert(schema_oid); }
  void record_relation_schema(Oid schema_oid) {
    record_used_schema(schema_oid);
    result_.relation_schema_oids.insert(schema_oid);
  }

  // Returns null if there is no such cast.
  ResolvedPtr try_coerce(const ResolvedPtr& expression, Type type, CastContext cast_context);
  ResolvedPtr coerce(const ResolvedPtr& expression, Type type,
                     CastContext cast_context = CastContext::implicit);
  // The result has exactly `type`, even if that only drops a modifier.
  ResolvedPtr coerce_exactly(const ResolvedPtr& expression, Type type);
  ResolvedPtr coerce_argument(const ResolvedPtr& expression, Type type, std::string_view construct);
  ResolvedPtr coerce_to_column(const ResolvedPtr& expression, const Column& column);
  ResolvedPtr resolve_unknown_type(const ResolvedPtr& expression);
  Type coerce_to_common_type(ResolvedList& expressions, std::string_view construct);

  // These convert `arguments` to the types of the overload.
  void coerce_arguments(ResolvedList& arguments, const ResolvedFunction& function);
  ResolvedFunction resolve_call(std::string_view name, ResolvedList& arguments);
  ResolvedPtr make_operator(std::string_view name, ResolvedList arguments);
  // Throws 42809 unless the operator yields a boolean.
  ResolvedPtr make_predicate(ResolvedKind kind, std::string_view name, ResolvedList arguments);
  [[nodiscard]] ResolvedFunction resolve_predicate(std::string_view name, Type left,
                                                   Type right) const;

  // Whether an array constructor gains a dimension from such a value. A domain over an array does
  // so only in routines, on whose results stored expressions may depend.
  [[nodiscard]] bool is_subarray_type(Type type) const;
  // As get_stacked_type(), but by the rule of is_subarray_type().
  [[nodiscard]] Type resolve_stacked_type(Type element_type) const;

  void require_comparable_type(Type type, std::string_view operator_kind) const;
  // For two rows, the types of the first fields that are known to be dissimilar.
  [[nodiscard]] std::optional<std::pair<Type, Type>> find_dissimilar_fields(
      const ResolvedExpression& left, const ResolvedExpression& right) const;
  [[nodiscard]] std::string describe_type(Type type) const;
  [[nodiscard]] const TypeCatalog* get_type_catalog() const { return context_.evaluation->catalog; }
  // Does nothing if the error has a position.
  void set_error_position(SqlError& error, int location) const;

 private:
  // Converts `arguments`.
  ResolvedPtr make_operator_call(ResolvedKind kind, ResolvedFunction function,
                                 ResolvedList arguments);
  ResolvedPtr infer_parameter_type(const ResolvedPtr& parameter, Type type);
  // Reads an untyped value with the modifier of the domain `type`, or of an array of one, and never
  // truncates it. Null if the usual conversion to the base type applies.
  ResolvedPtr try_read_domain_input(const ResolvedPtr& expression, Type type);
  ResolvedPtr coerce_fields(const ResolvedExpression& row, Type type, CastContext cast_context);
  ResolvedPtr read_literal(const ResolvedPtr& literal, const Cast& cast);
  Value parse_literal(const ResolvedExpression& literal, const Cast& cast);
  // For a regclass or regtype constant, or an array of them, which other roles get with the plan.
  void record_used_schemas(const Value& objects, Type type);

  StatementContext& context_;
  const AnalysisOptions& options_;
  AnalyzedStatement result_;
  // Occurrences of parameters that still have the type `unknown`.
  absl::flat_hash_set<ResolvedPtr> untyped_parameters_;
};

}  // namespace quorate::sql
