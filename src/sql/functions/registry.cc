#include "sql/functions/registry.h"

#include <algorithm>
#include <utility>

#include <fmt/format.h>

#include "sql/functions/builtins.h"
#include "sql/functions/overload_resolution.h"
#include "sql/functions/postgresql_functions.h"
#include "sql/functions/text_search/registration.h"
#include "sql/types/row_locator.h"
#include "sql/types/scoped_assignment.h"
#include "sql/types/sql_error.h"

namespace quorate::sql {
namespace {

std::string describe_function(std::string_view name, std::span<const Type> argument_types,
                              const TypeCatalog* catalog) {
  std::vector<std::string> type_names;
  for (const Type type : argument_types) {
    type_names.push_back(format_type(type.drop_typmod(), catalog));
  }
  return fmt::format("{}({})", name, fmt::join(type_names, ", "));
}

std::string describe_operator(std::string_view name, std::span<const Type> argument_types,
                              const TypeCatalog* catalog) {
  const std::string suffix =
      fmt::format("{} {}", name, format_type(argument_types.back().drop_typmod(), catalog));
  return argument_types.size() == 1
             ? suffix
             : fmt::format("{} {}", format_type(argument_types[0].drop_typmod(), catalog), suffix);
}

void register_row_locator_functions(FunctionRegistry& registry) {
  add_comparison_operators(registry, types::tid);
  add_extremum_aggregates(registry, types::tid);
}

}  // namespace

FunctionDefinition& FunctionRegistry::add_definition(OverloadMap FunctionRegistry::* overloads,
                                                     FunctionDefinition definition) {
  FunctionDefinition& stored = definitions_.emplace_back(std::move(definition));
  assign_parameter_names(stored);
  stored.min_cluster_version = added_version_;
  for (const Type type : stored.parameter_types) {
    stored.min_cluster_version =
        std::max(stored.min_cluster_version, get_descriptor(type).min_cluster_version);
  }
  const auto add_overload = [&](FunctionRegistry& registry) {
    Overloads& same_name_overloads = (registry.*overloads)[stored.name];
    std::erase_if(same_name_overloads, [&stored](const FunctionDefinition* other) {
      return other->parameter_types == stored.parameter_types;
    });
    same_name_overloads.push_back(&stored);
  };
  add_overload(*this);
  if (stored.min_cluster_version < ClusterVersion::v4) {
    if (version_3_subset_ == nullptr) {
      version_3_subset_ = std::make_unique<FunctionRegistry>();
    }
    add_overload(*version_3_subset_);
  }
  stored.min_cluster_version =
      std::max(stored.min_cluster_version, get_descriptor(stored.result_type).min_cluster_version);
  return stored;
}

FunctionDefinition& FunctionRegistry::add_function(std::string name,
                                                   std::vector<Type> parameter_types,
                                                   Type result_type, ScalarFunction function,
                                                   FunctionOptions options) {
  return add_definition(&FunctionRegistry::functions_,
                        {std::move(name), FunctionKind::scalar, std::move(parameter_types),
                         result_type, options, function});
}

FunctionDefinition& FunctionRegistry::add_operator(std::string name,
                                                   std::vector<Type> parameter_types,
                                                   Type result_type, ScalarFunction function,
                                                   FunctionOptions options) {
  return add_definition(&FunctionRegistry::operators_,
                        {std::move(name), FunctionKind::scalar, std::move(parameter_types),
                         result_type, options, function});
}

FunctionDefinition& FunctionRegistry::add_aggregate(std::string name,
                                                    std::vector<Type> parameter_types,
                                                    Type result_type, AccumulatorFactory factory,
                                                    FunctionOptions options) {
  return add_definition(&FunctionRegistry::functions_,
                        {std::move(name), FunctionKind::aggregate, std::move(parameter_types),
                         result_type, options, nullptr, factory});
}

FunctionDefinition& FunctionRegistry::add_set_returning_function(
    std::string name, std::vector<Type> parameter_types, std::vector<RecordField> output_columns,
    GeneratorFactory factory, FunctionOptions options) {
  const Type result_type = output_columns.size() == 1 ? output_columns[0].type : types::record;
  return add_definition(
      &FunctionRegistry::functions_,
      {std::move(name), FunctionKind::set_returning, std::move(parameter_types), result_type,
       options, nullptr, nullptr, factory, std::move(output_columns)});
}

FunctionDefinition& FunctionRegistry::add_window_function(std::string name,
                                                          std::vector<Type> parameter_types,
                                                          Type result_type) {
  return add_definition(&FunctionRegistry::functions_, {std::move(name),
                                                        FunctionKind::window,
                                                        std::move(parameter_types),
                                                        result_type,
                                                        {.is_strict = false}});
}

std::span<const FunctionDefinition* const> FunctionRegistry::get_overloads(
    std::string_view name) const {
  const auto entry = functions_.find(name);
  return entry == functions_.end() ? std::span<const FunctionDefinition* const>() : entry->second;
}

std::span<const FunctionDefinition* const> FunctionRegistry::get_operators(
    std::string_view name) const {
  const auto entry = operators_.find(name);
  return entry == operators_.end() ? std::span<const FunctionDefinition* const>() : entry->second;
}

void FunctionRegistry::add_definitions_since(ClusterVersion version,
                                             void (*register_definitions)(FunctionRegistry&)) {
  const ScopedAssignment added_version(added_version_, version);
  register_definitions(*this);
}

const FunctionDefinition& FunctionRegistry::resolve_signature(
    std::string_view name, std::span<const Type> parameter_types) const {
  for (const OverloadMap* overloads : {&operators_, &functions_}) {
    if (const auto entry = overloads->find(name); entry != overloads->end()) {
      for (const FunctionDefinition* definition : entry->second) {
        if (std::ranges::equal(definition->parameter_types, parameter_types)) {
          return *definition;
        }
      }
    }
  }
  throw_sql_error(SqlState::undefined_function, "function {} does not exist",
                  describe_function(name, parameter_types, nullptr));
}

ResolvedFunction FunctionRegistry::resolve_function(std::string_view name,
                                                    std::span<const Type> argument_types,
                                                    const TypeCatalog* catalog) const {
  const std::span<const FunctionDefinition* const> overloads = get_overloads(name);
  const Overloads matches = select_overloads(overloads, argument_types);
  if (matches.size() == 1) {
    return instantiate_function(*matches[0], argument_types);
  }
  if (matches.empty() && name == "timezone" && argument_types.size() == 2 &&
      argument_types[1].is(types::time)) {
    throw_unsupported("AT TIME ZONE on a time, whose result is a time with time zone,");
  }
  const std::string description = describe_function(name, argument_types, catalog);
  if (matches.empty() && is_postgresql_function(name, argument_types)) {
    throw_unsupported(fmt::format("function {}", overloads.empty() ? name : description));
  }
  if (matches.empty()) {
    throw SqlError(SqlState::undefined_function,
                   fmt::format("function {} does not exist", description))
        .with_hint(
            "No function matches the given name and argument types. You might need to add "
            "explicit type casts.");
  }
  throw SqlError(SqlState::ambiguous_function,
                 fmt::format("function {} is not unique", description))
      .with_hint(
          "Could not choose a best candidate function. You might need to add explicit type casts.");
}

ResolvedFunction FunctionRegistry::resolve_operator(std::string_view name,
                                                    std::span<const Type> argument_types,
                                                    const TypeCatalog* catalog) const {
  Overloads matches;
  if (const auto entry = operators_.find(name); entry != operators_.end()) {
    // An exact match may assume that an unknown operand has the type of the other operand.
    if (argument_types.size() == 2 &&
        argument_types[0].is(types::unknown) != argument_types[1].is(types::unknown)) {
      const Type known_type = argument_types[argument_types[0].is(types::unknown) ? 1 : 0];
      const Type assumed_types[] = {known_type, known_type};
      if (const FunctionDefinition* match = find_exact_overload(entry->second, assumed_types)) {
        return instantiate_function(*match, argument_types);
      }
    }
    matches = select_overloads(entry->second, argument_types);
  }
  if (matches.size() == 1) {
    return instantiate_function(*matches[0], argument_types);
  }
  const std::string description = describe_operator(name, argument_types, catalog);
  if (matches.empty() && is_postgresql_operator(name, argument_types)) {
    throw_unsupported(fmt::format("operator {}", description));
  }
  if (matches.empty()) {
    throw SqlError(SqlState::undefined_function,
                   fmt::format("operator does not exist: {}", description))
        .with_hint(
            "No operator matches the given name and argument types. You might need to add "
            "explicit type casts.");
  }
  throw SqlError(SqlState::ambiguous_function,
                 fmt::format("operator is not unique: {}", description))
      .with_hint(
          "Could not choose a best candidate operator. You might need to add explicit type casts.");
}

FunctionRegistry make_builtin_registry() {
  FunctionRegistry registry;
  register_comparison_operators(registry);
  register_arithmetic_operators(registry);
  register_aggregates(registry);
  register_array_functions(registry);
  register_binary_functions(registry);
  register_uuid_functions(registry);
  register_datetime_fields(registry);
  register_datetime_formatting(registry);
  register_datetime_parsing(registry);
  register_datetime_functions(registry);
  register_json_construction(registry);
  register_json_functions(registry);
  register_json_modification(registry);
  register_math_functions(registry);
  register_miscellaneous_functions(registry);
  register_number_formatting(registry);
  register_numeric_functions(registry);
  register_pattern_matching(registry);
  register_statistical_aggregates(registry);
  register_string_functions(registry);
  for (const auto register_definitions :
       {register_array_stacking, register_bit_functions, register_citext_functions,
        register_json_path_functions, register_json_record_functions,
        register_log_position_functions, register_network_functions, register_point_functions,
        register_range_functions, register_routine_lookups, register_support_functions}) {
    registry.add_definitions_since(ClusterVersion::v4, register_definitions);
  }
  registry.add_definitions_since(ClusterVersion::v6, register_text_search_functions);
  registry.add_definitions_since(ClusterVersion::v6, register_row_locator_functions);
  return registry;
}

}  // namespace quorate::sql
