#include "sql/functions/postgresql_functions.h"

#include <algorithm>

#include <absl/strings/str_split.h>

#include "sql/functions/builtins.h"
#include "sql/functions/overload_resolution.h"
#include "sql/types/collation.h"
#include "sql/types/comparison.h"
#include "sql/types/integer.h"
#include "sql/types/range.h"
#include "sql/types/value_formats.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

using Call = FunctionCall;
using postgresql::FunctionEntry;
using postgresql::OperatorEntry;
using postgresql::TypeEntry;

// A variadic parameter has the type of its elements, as in a FunctionDefinition.
std::vector<Type> list_parameter_types(const FunctionEntry& entry) {
  std::vector<Type> types;
  for (const Oid oid : entry.parameter_oids) {
    types.push_back({oid});
  }
  if (entry.variadic_oid != 0) {
    types.back() = {entry.variadic_oid};
  }
  return types;
}

std::vector<Type> list_parameter_types(const OperatorEntry& entry) {
  return entry.left_oid == 0 ? std::vector{Type{entry.right_oid}}
                             : std::vector{Type{entry.left_oid}, Type{entry.right_oid}};
}

const FunctionDefinition* select_implementation(
    std::span<const FunctionDefinition* const> overloads, const auto& entry) {
  if (overloads.empty() || find_builtin_type(entry.result_oid) == nullptr) {
    return nullptr;
  }
  const std::vector<Type> types = list_parameter_types(entry);
  if (std::ranges::any_of(types,
                          [](Type type) { return find_builtin_type(type.oid) == nullptr; })) {
    return nullptr;
  }
  const Overloads matches = select_overloads(overloads, types);
  return matches.size() == 1 ? matches[0] : nullptr;
}

bool accepts_arguments(const FunctionDefinition& definition, std::span<const Type> argument_types) {
  return !select_overloads(std::array{&definition}, argument_types).empty();
}

void add_entry(FunctionRegistry& registry, Oid oid, ScalarFunction function,
               Volatility volatility = Volatility::immutable) {
  if (const FunctionEntry* entry = postgresql::find_function(oid)) {
    registry.add_function(std::string(entry->name), list_parameter_types(*entry),
                          {entry->result_oid}, function, {volatility});
  }
}

// For a function with a parameter of type internal, of which no value exists.
Value refuse_call(const Call& call) {
  throw_unsupported(fmt::format("calling function {}", call.function.definition->name));
}

Value parse_argument(const Call& call) {
  const Type type = call.function.result_type;
  if (call.get_argument_count() == 3 && call.get_integer(2) >= 0) {
    throw_unsupported(fmt::format("a type modifier for {}", call.function.definition->name));
  }
  return parse_text_value(call.get_string(0), type, call.context);
}

Value print_argument(const Call& call) {
  return Value::from_string(format_argument(call, 0));
}

Value encode_argument(const Call& call) {
  std::string bytes;
  append_binary_value(bytes, call[0], call.function.argument_types[0], call.context);
  return Value::from_string(bytes);
}

void register_type_functions(FunctionRegistry& registry) {
  for (const TypeEntry& entry : postgresql::list_types()) {
    const Type type{entry.oid};
    if (find_builtin_type(entry.oid) == nullptr) {
      continue;
    }
    const Volatility volatility =
        get_type_category(type) == TypeCategory::pseudo
            ? Volatility::stable
            : resolve_cast(type, types::text, CastContext::explicit_cast).volatility;
    add_entry(registry, entry.text_input, parse_argument, volatility);
    const bool has_output = get_descriptor(type).text_format != &text_formats::unsupported ||
                            entry.name.ends_with("range") || type.is(types::anyarray) ||
                            type.is(types::anycompatiblearray) || type.is(types::anyenum);
    add_entry(registry, entry.text_output, has_output ? print_argument : refuse_call, volatility);
    add_entry(registry, entry.binary_input, refuse_call, volatility);
    add_entry(registry, entry.binary_output, encode_argument, volatility);
    add_entry(registry, entry.subscript_handler, refuse_call);
  }
  const auto get_oid = [](std::string_view name) {
    return postgresql::list_overloads(name)[0]->oid;
  };
  for (const char* name :
       {"array_in", "array_recv", "array_subscript_handler", "bthandler", "domain_in",
        "domain_recv", "enum_in", "enum_recv", "heap_tableam_handler"}) {
    add_entry(registry, get_oid(name), refuse_call, Volatility::stable);
  }
  for (const std::string prefix : {"array", "enum"}) {
    add_entry(registry, get_oid(prefix + "_out"), print_argument, Volatility::stable);
    add_entry(registry, get_oid(prefix + "_send"), encode_argument, Volatility::stable);
  }
}

void register_operator_functions(FunctionRegistry& registry) {
  for (const OperatorEntry& entry : postgresql::list_operators()) {
    const FunctionEntry* function = postgresql::find_function(entry.function_oid);
    const FunctionDefinition* definition = find_implementation(registry, entry);
    if (definition != nullptr && find_implementation(registry, *function) == nullptr) {
      registry
          .add_function(std::string(function->name), definition->parameter_types,
                        definition->result_type, definition->scalar_function, definition->options)
          .requires_comparable_elements = definition->requires_comparable_elements;
    }
  }
}

// Such as int4larger(), for each type that has min() and max().
void register_extremum_functions(FunctionRegistry& registry) {
  for (const FunctionEntry& entry : postgresql::list_functions()) {
    if ((entry.name.ends_with("larger") || entry.name.ends_with("smaller")) &&
        find_exact_overload(registry.get_overloads("max"), std::array{Type{entry.result_oid}}) !=
            nullptr) {
      add_entry(registry, entry.oid, [](const Call& call) {
        const int order = compare_collated(call[0], call[1], call.function.collation);
        return call[(call.function.definition->name.ends_with("larger") ? order > 0 : order < 0)
                        ? 0
                        : 1];
      });
    }
  }
}

// Analysis calls a type's name as a cast only if no function has that name.
void register_cast_functions(FunctionRegistry& registry) {
  for (const postgresql::CastEntry& entry : postgresql::list_casts()) {
    const FunctionEntry* function = postgresql::find_function(entry.function_oid);
    if (function == nullptr ||
        !std::ranges::equal(function->parameter_oids, std::array{entry.source_oid}) ||
        function->result_oid != entry.target_oid ||
        get_descriptor({entry.source_oid}).min_cluster_version < ClusterVersion::v4 ||
        registry.get_overloads(function->name).empty() || is_multirange_type({entry.target_oid})) {
      continue;
    }
    if (const std::optional<Cast> cast =
            find_cast({entry.source_oid}, {entry.target_oid}, CastContext::explicit_cast)) {
      add_entry(registry, entry.function_oid, cast_argument, cast->volatility);
    }
  }
}

}  // namespace

std::vector<std::string> list_default_values(const FunctionEntry& entry) {
  return absl::StrSplit(std::string(entry.default_values), ", ", absl::SkipEmpty());
}

const FunctionDefinition* find_implementation(const FunctionRegistry& registry,
                                              const FunctionEntry& entry) {
  return select_implementation(registry.get_overloads(entry.name), entry);
}

const FunctionDefinition* find_implementation(const FunctionRegistry& registry,
                                              const OperatorEntry& entry) {
  return select_implementation(registry.get_operators(entry.name), entry);
}

bool is_postgresql_function(std::string_view name, std::span<const Type> argument_types) {
  return std::ranges::any_of(postgresql::list_overloads(name), [&](const FunctionEntry* entry) {
    const auto optional_count = static_cast<std::uint8_t>(list_default_values(*entry).size());
    return accepts_arguments({.parameter_types = list_parameter_types(*entry),
                              .options = {.is_variadic = entry->variadic_oid != 0,
                                          .optional_parameter_count = optional_count}},
                             argument_types);
  });
}

bool is_postgresql_operator(std::string_view name, std::span<const Type> argument_types) {
  return std::ranges::any_of(postgresql::list_operators(), [&](const OperatorEntry& entry) {
    return entry.name == name &&
           accepts_arguments({.parameter_types = list_parameter_types(entry)}, argument_types);
  });
}

void assign_parameter_names(FunctionDefinition& definition) {
  for (const FunctionEntry* entry : postgresql::list_overloads(definition.name)) {
    if (entry->parameter_names.empty() ||
        list_parameter_types(*entry) != definition.parameter_types) {
      continue;
    }
    definition.parameter_names = absl::StrSplit(std::string(entry->parameter_names), ' ');
    for (const std::string& value : list_default_values(*entry)) {
      definition.default_literals.push_back(
          value.starts_with('\'') ? value.substr(1, value.rfind('\'') - 1) : value);
    }
  }
}

void register_support_functions(FunctionRegistry& registry) {
  register_type_functions(registry);
  register_operator_functions(registry);
  register_cast_functions(registry);
  register_extremum_functions(registry);
}

}  // namespace quorate::sql
