#pragma once

#include <deque>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/functions/function.h"

namespace quorate::sql {

// Overloads by name, resolved by PostgreSQL's rules. Thread-safe once registration has ended.
//
// Another module contributes functions by adding them to the registry that it gives to analysis,
// and reaches its own state through EvaluationContext::get_service():
//
//   FunctionRegistry registry = make_builtin_registry();
//   registry.add_function("nextval", {types::regclass}, types::int8, get_next_value,
//                         volatile_options);
//
// COALESCE, NULLIF, GREATEST, LEAST, CASE, AND, OR, NOT, IS, IN, ANY, ALL, ARRAY[] and ROW() are
// syntax, which analysis builds from select_common_type(), compare_values() and these operators.
class FunctionRegistry {
 public:
  FunctionRegistry() = default;
  // NOLINTNEXTLINE(performance-noexcept-move-constructor): moving a std::deque allocates.
  FunctionRegistry(FunctionRegistry&&) = default;
  FunctionRegistry& operator=(FunctionRegistry&&) = default;

  // Each replaces an earlier definition with the same name and parameter types.
  FunctionDefinition& add_function(std::string name, std::vector<Type> parameter_types,
                                   Type result_type, ScalarFunction function,
                                   FunctionOptions options = {});
  // One parameter type for a prefix operator, two for an infix operator.
  FunctionDefinition& add_operator(std::string name, std::vector<Type> parameter_types,
                                   Type result_type, ScalarFunction function,
                                   FunctionOptions options = {});
  FunctionDefinition& add_aggregate(std::string name, std::vector<Type> parameter_types,
                                    Type result_type, AccumulatorFactory factory,
                                    FunctionOptions options = {});
  FunctionDefinition& add_set_returning_function(std::string name,
                                                 std::vector<Type> parameter_types,
                                                 std::vector<RecordField> output_columns,
                                                 GeneratorFactory factory,
                                                 FunctionOptions options = {});
  FunctionDefinition& add_window_function(std::string name, std::vector<Type> parameter_types,
                                          Type result_type);

  // Sets FunctionDefinition::min_cluster_version for all that `register_definitions` adds.
  void add_definitions_since(ClusterVersion version,
                             void (*register_definitions)(FunctionRegistry&));
  // Resolves names among the definitions of release 0.3 alone.
  [[nodiscard]] const FunctionRegistry& get_version_3_subset() const {
    return version_3_subset_ != nullptr ? *version_3_subset_ : *this;
  }

  // Resolves a function of any kind. `name` has no schema; count(*) is "count" with no arguments.
  // Throws 42883, 42725 or 42804, or 0A000 for a PostgreSQL function that is not implemented.
  // `catalog` only names enums in messages.
  [[nodiscard]] ResolvedFunction resolve_function(std::string_view name,
                                                  std::span<const Type> argument_types,
                                                  const TypeCatalog* catalog = nullptr) const;
  // LIKE is "~~", ILIKE is "~~*", and != is "<>", as the parser produces them.
  [[nodiscard]] ResolvedFunction resolve_operator(std::string_view name,
                                                  std::span<const Type> argument_types,
                                                  const TypeCatalog* catalog = nullptr) const;

  // The function or operator that was registered with exactly these parameters. Throws 42883.
  [[nodiscard]] const FunctionDefinition& resolve_signature(
      std::string_view name, std::span<const Type> parameter_types) const;

  // Empty if no function has this name.
  [[nodiscard]] std::span<const FunctionDefinition* const> get_overloads(
      std::string_view name) const;
  [[nodiscard]] std::span<const FunctionDefinition* const> get_operators(
      std::string_view name) const;
  [[nodiscard]] const std::deque<FunctionDefinition>& get_definitions() const {
    return definitions_;
  }

 private:
  using OverloadMap = std::map<std::string, std::vector<const FunctionDefinition*>, std::less<>>;

  FunctionDefinition& add_definition(OverloadMap FunctionRegistry::* overloads,
                                     FunctionDefinition definition);

  std::deque<FunctionDefinition> definitions_;
  OverloadMap functions_;
  OverloadMap operators_;
  ClusterVersion added_version_ = ClusterVersion::v1;
  // Its maps point into `definitions_` of this registry.
  std::unique_ptr<FunctionRegistry> version_3_subset_;
};

// Every function that needs nothing but an EvaluationContext. Window functions, and functions of
// the session or the catalog, are left to the modules that implement them.
[[nodiscard]] FunctionRegistry make_builtin_registry();

}  // namespace quorate::sql
