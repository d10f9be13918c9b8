#include "sql/session/settings/settings.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdlib>

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "sql/types/postgresql_objects.h"
#include "sql/types/sql_error.h"

namespace quorate::sql {
namespace {

struct Unit {
  std::string_view name;
  double factor;
};

// Largest first.
constexpr std::array<Unit, 6> duration_units{
    {{"d", 86'400'000}, {"h", 3'600'000}, {"min", 60'000}, {"s", 1000}, {"ms", 1}, {"us", 0.001}}};
constexpr std::array<Unit, 5> memory_units{
    {{"TB", 1U << 30U}, {"GB", 1U << 20U}, {"MB", 1024}, {"kB", 1}, {"B", 1.0 / 1024}}};

std::span<const Unit> get_units(SettingType type) {
  if (type == SettingType::duration) {
    return duration_units;
  }
  return type == SettingType::memory ? memory_units : std::span<const Unit>();
}

std::optional<double> parse_quantity(SettingType type, std::string_view value,
                                     double default_factor = 1) {
  const std::string text(value);
  char* end = nullptr;
  const double number = std::strtod(text.c_str(), &end);
  if (end == text.c_str() || !std::isfinite(number)) {
    return std::nullopt;
  }
  std::string unit_name(end);
  absl::StripAsciiWhitespace(&unit_name);
  if (unit_name.empty()) {
    return type == SettingType::real ? number
                                     : std::rint(number) * (number > 0 ? default_factor : 1);
  }
  const std::span<const Unit> units = get_units(type);
  const auto unit = std::ranges::find(units, unit_name, &Unit::name);
  return unit == units.end() ? std::nullopt : std::optional(std::rint(number * unit->factor));
}

std::optional<std::string> normalize_number(const SettingDefinition& definition,
                                            std::string_view value) {
  const std::optional<double> number =
      parse_quantity(definition.type, value, static_cast<double>(get_unit_size(definition)));
  if (!number) {
    return std::nullopt;
  }
  if (*number < static_cast<double>(definition.minimum) ||
      *number > static_cast<double>(definition.maximum)) {
    throw_sql_error(SqlState::invalid_parameter_value,
                    "{} is outside the valid range for parameter \"{}\" ({} .. {})", value,
                    definition.name, definition.minimum, definition.maximum);
  }
  if (definition.type == SettingType::real) {
    return fmt::format("{:g}", *number);
  }
  for (const Unit& unit : get_units(definition.type)) {
    if (*number > 0 && std::fmod(*number, unit.factor) == 0) {
      return fmt::format("{}{}", static_cast<std::int64_t>(*number / unit.factor), unit.name);
    }
  }
  return std::to_string(static_cast<std::int64_t>(*number));
}

std::optional<std::string> normalize_boolean(std::string_view value) {
  const std::string text = convert_to_lower_case(value);
  const auto abbreviates = [&text](std::string_view word) {
    return !text.empty() && word.starts_with(text);
  };
  if (text == "on" || text == "1" || abbreviates("true") || abbreviates("yes")) {
    return "on";
  }
  if (text == "off" || text == "of" || text == "0" || abbreviates("false") || abbreviates("no")) {
    return "off";
  }
  return std::nullopt;
}

std::optional<std::string> normalize_choice(const SettingDefinition& definition,
                                            std::string_view value) {
  const std::vector<std::string> choices = absl::StrSplit(std::string(definition.choices), '|');
  for (const std::string& text :
       {convert_to_lower_case(value), normalize_boolean(value).value_or("")}) {
    if (std::ranges::find(choices, text) != choices.end()) {
      return text;
    }
  }
  return std::nullopt;
}

void validate_custom_name(std::string_view name) {
  if (name.find('.') == std::string_view::npos || name.starts_with("quorate.")) {
    throw_unknown_setting(name);
  }
  const std::vector<std::string> parts = absl::StrSplit(std::string(name), '.');
  const auto is_identifier_byte = [](unsigned char byte) {
    return absl::ascii_isalnum(byte) || byte == '_' || byte == '$' || !absl::ascii_isascii(byte);
  };
  for (const std::string& part : parts) {
    if (part.empty() || is_digit(part[0]) || part[0] == '$' ||
        !std::ranges::all_of(part, is_identifier_byte)) {
      throw SqlError(SqlState::invalid_name,
                     fmt::format("invalid configuration parameter name \"{}\"", name))
          .with_hint("Join two or more identifiers that need no quotes with dots.");
    }
  }
}

// These are stored like custom parameters, and only their defaults are implemented.
void validate_plpgsql_setting(std::string_view name, std::string_view value) {
  for (const auto& [key, default_value] : {std::pair("plpgsql.variable_conflict", "error"),
                                           {"plpgsql.extra_errors", "none"},
                                           {"plpgsql.extra_warnings", "none"}}) {
    if (name == key && !value.empty() && convert_to_lower_case(value) != default_value) {
      throw_unsupported(fmt::format("{} = \"{}\"", name, value));
    }
  }
  if (name == "plpgsql.print_strict_params" && normalize_boolean(value) == "on") {
    throw_unsupported("plpgsql.print_strict_params = on");
  }
}

}  // namespace

std::optional<std::string> normalize_value(const SettingDefinition& definition,
                                           std::string_view value) {
  switch (definition.type) {
    case SettingType::boolean:
      return normalize_boolean(value);
    case SettingType::enumeration:
      return normalize_choice(definition, value);
    case SettingType::text:
      return definition.normalize != nullptr ? definition.normalize(value) : std::string(value);
    default:
      return normalize_number(definition, value);
  }
}

const SettingDefinition* find_setting_definition(std::string_view name) {
  static const auto definitions_by_name = [] {
    std::map<std::string, const SettingDefinition*, std::less<>> result;
    for (const SettingDefinition& definition : get_setting_definitions()) {
      result[convert_to_lower_case(definition.name)] = &definition;
    }
    return result;
  }();
  const auto position = definitions_by_name.find(name);
  return position == definitions_by_name.end() ? nullptr : position->second;
}

std::string normalize_setting(std::string_view name, std::string_view value) {
  if (name.size() > max_setting_size || value.size() > max_setting_size) {
    throw_sql_error(SqlState::program_limit_exceeded,
                    "a parameter's name or value exceeds the limit of {} bytes", max_setting_size);
  }
  const SettingDefinition* definition = find_setting_definition(name);
  if (definition == nullptr) {
    validate_custom_name(name);
    validate_plpgsql_setting(name, value);
    return std::string(value);
  }
  if (definition->access == SettingAccess::read_only) {
    throw_sql_error(SqlState::cant_change_runtime_param, "parameter \"{}\" cannot be changed",
                    definition->name);
  }
  std::optional<std::string> canonical_value = normalize_value(*definition, value);
  if (!canonical_value) {
    if (definition->type == SettingType::boolean) {
      throw_sql_error(SqlState::invalid_parameter_value,
                      "parameter \"{}\" requires a Boolean value", definition->name);
    }
    std::string hint(definition->choices);
    std::ranges::replace(hint, '|', ',');
    throw SqlError(
        SqlState::invalid_parameter_value,
        fmt::format("invalid value for parameter \"{}\": \"{}\"", definition->name, value))
        .with_hint(hint.empty() ? hint : fmt::format("Available values: {}.", hint));
  }
  if (definition->access == SettingAccess::default_only &&
      *canonical_value != definition->default_value) {
    throw make_unsupported_error(fmt::format("{} = \"{}\"", definition->name, value))
        .with_hint(fmt::format("The supported value is \"{}\".", definition->default_value));
  }
  return std::move(*canonical_value);
}

void assign_setting(Settings& settings, std::string_view name, std::string_view value) {
  const SettingDefinition* definition = find_setting_definition(name);
  if (definition == nullptr && !settings.values.contains(name) &&
      settings.values.size() >= max_custom_setting_count + get_setting_definitions().size()) {
    throw_sql_error(SqlState::program_limit_exceeded,
                    "a session cannot have more than {} custom parameters",
                    max_custom_setting_count);
  }
  if (definition != nullptr && definition->apply != nullptr) {
    definition->apply(settings, value);
  }
  // Assigning a short value would keep the previous value's buffer.
  std::string(value).swap(settings.values[std::string(name)]);
}

void inherit_custom_names(Settings& settings, const Settings& source) {
  for (const auto& [name, value] : source.values) {
    if (find_setting_definition(name) == nullptr) {
      settings.values.try_emplace(name);
    }
  }
}

std::optional<std::string_view> find_setting_value(const Settings& settings,
                                                   std::string_view name) {
  if (settings.is_node_read_only && name == "transaction_read_only") {
    return "on";
  }
  if (const auto position = settings.values.find(name); position != settings.values.end()) {
    return position->second;
  }
  const SettingDefinition* definition = find_setting_definition(name);
  if (definition == nullptr) {
    return std::nullopt;
  }
  if (definition->access == SettingAccess::transaction) {
    return find_setting_value(settings, fmt::format("default_{}", name));
  }
  return definition->default_value;
}

std::int64_t parse_setting_number(SettingType type, std::string_view value) {
  return static_cast<std::int64_t>(parse_quantity(type, value).value_or(0));
}

std::int64_t get_unit_size(const SettingDefinition& definition) {
  const bool has_count = !definition.unit.empty() && is_digit(definition.unit[0]);
  return parse_setting_number(definition.type,
                              fmt::format("{}{}", has_count ? "" : "1", definition.unit));
}

void throw_unknown_setting(std::string_view name) {
  if (std::ranges::count(postgresql::list_settings(), convert_to_lower_case(name),
                         &postgresql::SettingEntry::name) > 0) {
    throw_unsupported(fmt::format("parameter \"{}\"", name));
  }
  if (name == "quorate.merge_increments") {
    throw SqlError(SqlState::undefined_object,
                   "parameter \"quorate.merge_increments\" has been replaced by "
                   "\"quorate.replay_transactions\"")
        .with_hint("Set quorate.replay_transactions to the same value instead.");
  }
  throw_sql_error(SqlState::undefined_object, "unrecognized configuration parameter \"{}\"", name);
}

}  // namespace quorate::sql
