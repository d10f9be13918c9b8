#include "sql/functions/overload_resolution.h"

#include <algorithm>
#include <optional>

#include "sql/types/range.h"
#include "sql/types/sql_error.h"

namespace quorate::sql {
namespace {

// Only users' routines have parameters of these types.
constexpr Type anycompatiblerange{5080};
constexpr Type anycompatiblemultirange{4538};

bool accepts_argument_count(const FunctionDefinition& definition, std::size_t argument_count) {
  const std::size_t parameter_count = definition.parameter_types.size();
  return argument_count + definition.options.optional_parameter_count >= parameter_count &&
         (argument_count <= parameter_count || definition.options.is_variadic);
}

Type get_parameter_type(const FunctionDefinition& definition, std::size_t index) {
  return definition.parameter_types[std::min(index, definition.parameter_types.size() - 1)];
}

// What the polymorphic parameters of one call stand for.
struct PolymorphicBinding {
  // For anyelement and its relatives. Unset if every such argument is unknown.
  std::optional<Type> element_type;
  std::optional<Type> array_type;
  const RangeFamily* range_family = nullptr;
  // For anycompatible and anycompatiblearray.
  Type compatible_type = types::text;
  const RangeFamily* compatible_range_family = nullptr;
};

// A domain stays bound only while every type is that domain.
bool unify_type(std::optional<Type>& bound_type, Type type) {
  if (!bound_type) {
    bound_type = type;
  }
  if (type.domain_oid == 0 || type.domain_oid != bound_type->domain_oid) {
    bound_type = bound_type->drop_typmod();
  }
  return bound_type->is(type);
}

// A built-in function works on base types, because it checks no domain constraint. But the array
// type of a domain over an array is not that of its base type.
Type reduce_domain(Type type, const FunctionDefinition& definition) {
  const bool returns_array = definition.result_type.is(types::anyarray) ||
                             definition.result_type.is(types::anycompatiblearray);
  const bool keeps_domain = definition.routine_oid != 0 || (returns_array && is_array_type(type));
  return type.domain_oid != 0 && keeps_domain ? type : type.drop_typmod();
}

// Returns nothing if an argument cannot be converted implicitly to its parameter.
std::optional<PolymorphicBinding> bind_arguments(const FunctionDefinition& definition,
                                                 std::span<const Type> argument_types) {
  PolymorphicBinding binding;
  std::vector<Type> compatible_types;
  bool requires_enum = false;
  bool requires_non_array = false;
  bool requires_compatible_non_array = false;
  for (std::size_t index = 0; index < argument_types.size(); ++index) {
    const Type argument_type = argument_types[index];
    const Type parameter_type = get_parameter_type(definition, index);
    requires_enum |= parameter_type.is(types::anyenum);
    requires_non_array |= parameter_type.is(types::anynonarray);
    requires_compatible_non_array |= parameter_type.is(types::anycompatiblenonarray);
    if (argument_type.is(types::unknown)) {
      continue;
    }
    bool is_accepted = true;
    switch (parameter_type.oid) {
      case types::any.oid:
        break;
      case types::anyelement.oid:
      case types::anynonarray.oid:
      case types::anyenum.oid:
        is_accepted = unify_type(binding.element_type, argument_type);
        break;
      case types::anyarray.oid:
        is_accepted = is_array_type(argument_type) &&
                      unify_type(binding.array_type, argument_type) &&
                      unify_type(binding.element_type, get_element_type(argument_type));
        break;
      case types::anyrange.oid:
      case types::anymultirange.oid:
        binding.range_family = find_range_family(argument_type);
        is_accepted =
            binding.range_family != nullptr &&
            is_multirange_type(argument_type) == parameter_type.is(types::anymultirange) &&
            unify_type(binding.element_type, binding.range_family->subtype);
        break;
      case anycompatiblerange.oid:
      case anycompatiblemultirange.oid: {
        const RangeFamily* family = find_range_family(argument_type);
        const RangeFamily* earlier = std::exchange(binding.compatible_range_family, family);
        is_accepted =
            family != nullptr && (earlier == nullptr || earlier == family) &&
            is_multirange_type(argument_type) == parameter_type.is(anycompatiblemultirange);
        if (is_accepted) {
          compatible_types.push_back(family->subtype);
        }
        break;
      }
      case types::anycompatiblenonarray.oid:
      case types::anycompatible.oid:
        compatible_types.push_back(argument_type);
        break;
      case types::anycompatiblearray.oid:
        is_accepted = is_array_type(argument_type);
        if (is_accepted) {
          compatible_types.push_back(get_element_type(argument_type));
        }
        break;
      default:
        is_accepted = find_cast(argument_type, parameter_type, CastContext::implicit).has_value();
    }
    if (!is_accepted) {
      return std::nullopt;
    }
  }
  const std::optional<Type>& element_type = binding.element_type;
  if ((requires_enum && !(element_type && is_enum_type(*element_type))) ||
      (requires_non_array && element_type && is_array_type(*element_type))) {
    return std::nullopt;
  }
  if (!compatible_types.empty()) {
    const std::optional<Type> common_type = find_common_type(compatible_types);
    if (!common_type || (requires_compatible_non_array && is_array_type(*common_type)) ||
        (binding.compatible_range_family != nullptr &&
         !common_type->is(binding.compatible_range_family->subtype))) {
      return std::nullopt;
    }
    binding.compatible_type = reduce_domain(*common_type, definition);
  }
  if (element_type) {
    binding.element_type = reduce_domain(*element_type, definition);
  }
  if (binding.array_type && !(element_type && is_domain_type(*element_type))) {
    binding.array_type = binding.array_type->drop_typmod();
  }
  return binding;
}

[[noreturn]] void throw_undetermined_type() {
  throw_sql_error(SqlState::datatype_mismatch,
                  "could not determine polymorphic type because input has type unknown");
}

Type substitute_type(Type type, const PolymorphicBinding& binding) {
  switch (type.oid) {
    case anycompatiblerange.oid:
    case anycompatiblemultirange.oid:
      return substitute_type(type.is(anycompatiblerange) ? types::anyrange : types::anymultirange,
                             {.range_family = binding.compatible_range_family});
    case types::anycompatiblenonarray.oid:
    case types::anycompatible.oid:
      return binding.compatible_type;
    case types::anycompatiblearray.oid:
      return get_array_type(binding.compatible_type);
    case types::anyrange.oid:
    case types::anymultirange.oid:
      if (binding.range_family == nullptr) {
        throw_undetermined_type();
      }
      return type.is(types::anyrange) ? binding.range_family->range_type
                                      : binding.range_family->multirange_type;
    case types::anyelement.oid:
    case types::anynonarray.oid:
    case types::anyenum.oid:
    case types::anyarray.oid:
      if (!binding.element_type) {
        throw_undetermined_type();
      }
      if (!type.is(types::anyarray)) {
        return *binding.element_type;
      }
      return binding.array_type ? *binding.array_type : get_array_type(*binding.element_type);
    default:
      return type;
  }
}

// Keeps the candidates for which `is_match(argument, parameter)` holds at the most known arguments.
void keep_most_matches(Overloads& candidates, std::span<const Type> argument_types,
                       bool (*is_match)(Type, Type)) {
  const auto count_matches = [&](const FunctionDefinition* candidate) {
    int match_count = 0;
    for (std::size_t index = 0; index < argument_types.size(); ++index) {
      match_count += !argument_types[index].is(types::unknown) &&
                     is_match(argument_types[index], get_parameter_type(*candidate, index));
    }
    return match_count;
  };
  const int best_count = count_matches(std::ranges::max(candidates, {}, count_matches));
  std::erase_if(candidates, [&](auto* candidate) { return count_matches(candidate) < best_count; });
}

// Chooses a category for each unknown argument, favoring strings and preferred types.
void filter_by_unknown_categories(Overloads& candidates, std::span<const Type> argument_types) {
  Overloads remaining = candidates;
  for (std::size_t index = 0; index < argument_types.size(); ++index) {
    if (!argument_types[index].is(types::unknown)) {
      continue;
    }
    const auto get_category = [index](const FunctionDefinition* candidate) {
      return get_type_category(get_parameter_type(*candidate, index));
    };
    TypeCategory category = TypeCategory::string;
    if (std::ranges::count(candidates, category, get_category) == 0) {
      category = get_category(candidates[0]);
      if (std::ranges::count(candidates, category, get_category) != std::ssize(candidates)) {
        return;
      }
    }
    const auto is_preferred = [&](const FunctionDefinition* candidate) {
      return get_category(candidate) == category &&
             is_preferred_type(get_parameter_type(*candidate, index));
    };
    const bool has_preferred = std::ranges::any_of(candidates, is_preferred);
    std::erase_if(remaining, [&](const FunctionDefinition* candidate) {
      return get_category(candidate) != category || (has_preferred && !is_preferred(candidate));
    });
  }
  if (!remaining.empty()) {
    candidates = std::move(remaining);
  }
}

// If all known arguments have one type, assumes that the unknown ones have it too.
void filter_by_known_type(Overloads& candidates, std::span<const Type> argument_types) {
  std::optional<Type> known_type;
  for (const Type type : argument_types) {
    if (!type.is(types::unknown) && !unify_type(known_type, type)) {
      return;
    }
  }
  if (known_type) {
    const std::vector<Type> assumed_types(argument_types.size(), *known_type);
    Overloads remaining = candidates;
    std::erase_if(remaining,
                  [&](auto* candidate) { return !bind_arguments(*candidate, assumed_types); });
    if (remaining.size() == 1) {
      candidates = std::move(remaining);
    }
  }
}

[[noreturn]] void throw_incomparable_elements(Type array_type) {
  throw_sql_error(SqlState::undefined_function,
                  "could not identify a comparison function for type {}",
                  format_type(get_element_type(array_type)));
}

const FunctionDefinition& get_incomparable_function() {
  static const FunctionDefinition definition{
      .name = "compare_elements", .scalar_function = [](const FunctionCall& call) -> Value {
        throw_incomparable_elements(
            *std::ranges::find_if(call.function.argument_types, is_array_type));
      }};
  return definition;
}

}  // namespace

const FunctionDefinition* find_exact_overload(std::span<const FunctionDefinition* const> overloads,
                                              std::span<const Type> argument_types) {
  for (const FunctionDefinition* definition : overloads) {
    bool is_exact = accepts_argument_count(*definition, argument_types.size());
    for (std::size_t index = 0; is_exact && index < argument_types.size(); ++index) {
      is_exact = argument_types[index].is(get_parameter_type(*definition, index));
    }
    if (is_exact) {
      return definition;
    }
  }
  return nullptr;
}

Overloads select_overloads(std::span<const FunctionDefinition* const> overloads,
                           std::span<const Type> argument_types) {
  if (const FunctionDefinition* exact_match = find_exact_overload(overloads, argument_types)) {
    return {exact_match};
  }
  Overloads candidates;
  for (const FunctionDefinition* definition : overloads) {
    if (accepts_argument_count(*definition, argument_types.size()) &&
        bind_arguments(*definition, argument_types)) {
      candidates.push_back(definition);
    }
  }
  if (candidates.size() <= 1) {
    return candidates;
  }
  keep_most_matches(candidates, argument_types,
                    [](Type argument, Type parameter) { return argument.is(parameter); });
  keep_most_matches(candidates, argument_types, [](Type argument, Type parameter) {
    return argument.is(parameter) || (is_preferred_type(parameter) &&
                                      get_type_category(argument) == get_type_category(parameter));
  });
  if (candidates.size() > 1) {
    filter_by_unknown_categories(candidates, argument_types);
  }
  if (candidates.size() > 1) {
    filter_by_known_type(candidates, argument_types);
  }
  return candidates;
}

ResolvedFunction instantiate_function(const FunctionDefinition& definition,
                                      std::span<const Type> argument_types) {
  // An argument of a pseudo-type matches its parameter exactly, but binds no type.
  const PolymorphicBinding binding =
      bind_arguments(definition, argument_types).value_or(PolymorphicBinding());
  ResolvedFunction function{.definition = &definition,
                            .output_columns = definition.output_columns,
                            .overload = &definition};
  function.argument_types.reserve(argument_types.size());
  for (std::size_t index = 0; index < argument_types.size(); ++index) {
    const Type parameter_type = get_parameter_type(definition, index);
    // json_populate_record() checks the constraints of its first argument's domain.
    const bool keeps_domain = parameter_type.is(types::anyelement) && definition.routine_oid == 0 &&
                              is_composite_type(argument_types[index]) &&
                              is_domain_type(argument_types[index]);
    const Type type = parameter_type.is(types::any) || keeps_domain
                          ? argument_types[index]
                          : substitute_type(parameter_type, binding);
    if (definition.requires_comparable_elements && parameter_type != type && is_array_type(type) &&
        !is_comparable_type(type)) {
      // PostgreSQL finds out at the call, after any error in the arguments.
      if (definition.kind != FunctionKind::scalar || definition.comparison ||
          !definition.options.is_strict) {
        throw_incomparable_elements(type);
      }
      function.definition = &get_incomparable_function();
    }
    function.argument_types.push_back(type);
  }
  function.result_type = substitute_type(definition.result_type, binding);
  for (RecordField& column : function.output_columns) {
    column.type = substitute_type(column.type, binding);
  }
  return function;
}

}  // namespace quorate::sql
