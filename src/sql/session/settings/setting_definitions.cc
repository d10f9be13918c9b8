#include <algorithm>
#include <charconv>
#include <deque>

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "sql/session/client_positions.h"
#include "sql/session/settings/settings.h"
#include "sql/types/postgresql_objects.h"
#include "sql/types/sql_error.h"
#include "sql/types/text.h"
#include "sql/types/text_encoding.h"
#include "sql/types/text_search/types.h"

namespace quorate::sql {
namespace {

using enum SettingAccess;
using enum SettingType;

constexpr std::string_view isolation_levels =
    "serializable|repeatable read|read committed|read uncommitted";
// In the order of ForcedRetry.
constexpr std::string_view forced_retries =
    "off|validation|refresh|statement|transaction|replay|final_run|rows|rounds";
constexpr std::string_view no_effect = "Accepted for compatibility; has no effect.";

template <auto field>
void apply_boolean(Settings& settings, std::string_view value) {
  settings.*field = value == "on";
}

template <auto field>
void apply_isolation_level(Settings& settings, std::string_view value) {
  settings.*field = value == "serializable"      ? IsolationLevel::serializable
                    : value == "repeatable read" ? IsolationLevel::snapshot
                                                 : IsolationLevel::read_committed;
}

template <Duration Settings::* field>
void apply_duration(Settings& settings, std::string_view value) {
  settings.*field = std::chrono::milliseconds(parse_setting_number(duration, value));
}

void apply_forced_retry(Settings& settings, std::string_view value) {
  settings.forced_retry = static_cast<ForcedRetry>(
      std::ranges::count(forced_retries.substr(0, forced_retries.find(value)), '|'));
}

void apply_request_compilation(Settings& settings, std::string_view value) {
  settings.request_compilation = value == "off"  ? RequestCompilation::off
                                 : value == "on" ? RequestCompilation::on
                                                 : RequestCompilation::force;
}

void apply_message_level(Settings& settings, std::string_view value) {
  settings.sends_warnings = value != "error";
  settings.sends_notices = value != "error" && value != "warning";
}

std::vector<std::string> split_search_path(std::string_view value) {
  // SET search_path = '' gives a quoted empty name.
  const bool is_empty = value.find_first_not_of(' ') == std::string_view::npos || value == "\"\"";
  return is_empty ? std::vector<std::string>() : split_identifiers(value, ',');
}

std::optional<std::string> normalize_search_path(std::string_view value) {
  try {
    split_search_path(value);
  } catch (const SqlError&) {
    return std::nullopt;
  }
  return std::string(value);
}

std::optional<std::string> normalize_application_name(std::string_view value) {
  std::string name(value.substr(0, 63));
  std::ranges::replace_if(name, [](char byte) { return byte < ' ' || byte > '~'; }, '?');
  return name;
}

std::optional<std::string> normalize_encoding(std::string_view value) {
  std::ignore = resolve_conversion(value);
  return std::string(find_encoding(value)->name);
}

std::optional<std::string> normalize_date_style(std::string_view value) {
  return complete_date_style(value, "ISO, MDY");
}

void apply_date_style(Settings& settings, std::string_view value) {
  settings.value_settings.date_order = value.ends_with("DMY")   ? DateOrder::day_first
                                       : value.ends_with("YMD") ? DateOrder::year_first
                                                                : DateOrder::month_first;
}

template <std::size_t index>
SettingDefinition define_similarity_threshold(std::string_view name,
                                              std::string_view default_value) {
  return {.name = name,
          .default_value = default_value,
          .type = real,
          .description = "The least similarity that its operator accepts.",
          .apply =
              [](Settings& settings, std::string_view value) {
                std::from_chars(value.begin(), value.end(),
                                settings.value_settings.similarity_thresholds[index]);
              },
          .maximum = 1};
}

std::optional<std::string> normalize_interval_style(std::string_view value) {
  const std::string name = convert_to_lower_case(value);
  if (name == "postgres_verbose" || name == "sql_standard") {
    throw make_unsupported_error(fmt::format("IntervalStyle = \"{}\"", name))
        .with_hint("The supported values are postgres and iso_8601.");
  }
  return name == "postgres" || name == "iso_8601" ? std::optional(name) : std::nullopt;
}

std::optional<std::string> normalize_time_zone(std::string_view value) {
  const std::optional<TimeZone> zone = TimeZone::find_by_setting(value);
  return zone ? std::optional(zone->get_name()) : std::nullopt;
}

std::optional<std::string> normalize_search_configuration(std::string_view value) {
  try {
    return "pg_catalog." + resolve_search_language(types::regconfig, value).name;
  } catch (const SqlError&) {
    return std::nullopt;
  }
}

void apply_search_configuration(Settings& settings, std::string_view value) {
  const SearchLanguage& language = resolve_search_language(types::regconfig, value);
  settings.value_settings.search_configuration_oid =
      language.name == "english" ? 0 : language.configuration_oid;
}

std::optional<std::string> normalize_locale(std::string_view value) {
  return std::string(value == "POSIX" || value.empty() ? "C" : value);
}

// The other numeric settings pass through a double, which would round a position.
std::optional<std::string> normalize_position(std::string_view value) {
  std::int64_t position = 0;
  return absl::SimpleAtoi(std::string(value), &position) && position >= 0
             ? std::optional(std::to_string(position))
             : std::nullopt;
}

SettingDefinition mark_reported(SettingDefinition definition) {
  definition.is_reported = true;
  return definition;
}

SettingDefinition set_choices(std::string_view choices, SettingDefinition definition) {
  definition.choices = choices;
  return definition;
}

SettingDefinition set_range(std::int64_t minimum, std::int64_t maximum,
                            SettingDefinition definition) {
  definition.minimum = minimum;
  definition.maximum = maximum;
  return definition;
}

SettingDefinition set_normalizer(std::optional<std::string> (*normalize)(std::string_view),
                                 SettingDefinition definition) {
  definition.normalize = normalize;
  return definition;
}

SettingDefinition set_min_cluster_version(ClusterVersion version, SettingDefinition definition) {
  definition.min_cluster_version = version;
  return definition;
}

std::vector<SettingDefinition> list_effective_settings() {
  return {
      set_choices("prefix|linearizable",
                  {"quorate.read_consistency", "prefix", enumeration, user,
                   "Whether a transaction sees every commit acknowledged before it began.",
                   [](Settings& settings, std::string_view value) {
                     settings.is_linearizable = value == "linearizable";
                   }}),
      set_normalizer(normalize_position, {min_position_setting, "0", text, user,
                                          "A position that the session's later snapshots include.",
                                          [](Settings& settings, std::string_view value) {
                                            std::from_chars(value.begin(), value.end(),
                                                            settings.min_position);
                                          }}),
      {last_position_setting, "0", text, read_only,
       "The position of the session's last commit or snapshot."},
      {"quorate.retry_implicit_transactions", "on", boolean, user,
       "Runs a conflicting implicit transaction again instead of returning 40001.",
       apply_boolean<&Settings::retries_implicit_transactions>},
      {"quorate.allow_stale_reads", "off", boolean, user,
       "Permits reading the last consistent prefix outside the primary component.",
       apply_boolean<&Settings::allows_stale_reads>},
      set_choices(forced_retries, {"quorate.force_retry", "off", enumeration, superuser,
                                   "For tests: repeats or validates all work that permits it.",
                                   apply_forced_retry}),
      set_min_cluster_version(
          ClusterVersion::v6,
          set_choices("off|on|force",
                      {"quorate.request_compilation", "on", enumeration, user,
                       "For tests: selects the fast path of short implicit transactions.",
                       apply_request_compilation})),
      {"quorate.force_external_values", "off", boolean, user,
       "For tests: new columns store values of every size and type under their own keys.",
       apply_boolean<&Settings::forces_external_values>},
      {"quorate.replay_transactions", "off", boolean, user,
       "Runs a conflicting block again, and commits it if the client's results are unchanged.",
       apply_boolean<&Settings::replays_transactions>},
      set_range(1024, INT32_MAX,
                {"quorate.statement_memory_limit", "256MB", memory, user,
                 "The memory that one statement or cursor may use for materialized rows.",
                 [](Settings& settings, std::string_view value) {
                   settings.statement_memory_limit = 1024 * parse_setting_number(memory, value);
                 }}),
      set_range(0, 1024,
                {"max_parallel_workers_per_gather", "1024", integer, user,
                 "The most background threads that one scan uses.",
                 [](Settings& settings, std::string_view value) {
                   settings.max_worker_count =
                       static_cast<std::uint32_t>(parse_setting_number(integer, value));
                 }}),
      set_normalizer(normalize_application_name,
                     mark_reported({"application_name", "", text, user,
                                    "The client's name in views and logs."})),
      set_normalizer(normalize_encoding,
                     mark_reported({"client_encoding", "UTF8", text, user,
                                    "The encoding of the client's text.",
                                    [](Settings& settings, std::string_view value) {
                                      settings.value_settings.client_encoding =
                                          resolve_conversion(value);
                                    }})),
      set_normalizer(
          normalize_date_style,
          mark_reported({"DateStyle", "ISO, MDY", text, user,
                         "The order of day, month and year in input.", apply_date_style})),
      define_similarity_threshold<0>("pg_trgm.similarity_threshold", "0.3"),
      define_similarity_threshold<1>("pg_trgm.word_similarity_threshold", "0.6"),
      define_similarity_threshold<2>("pg_trgm.strict_word_similarity_threshold", "0.5"),
      set_choices("debug5|debug4|debug3|debug2|debug1|debug|log|info|notice|warning|error",
                  {"client_min_messages", "notice", enumeration, user,
                   "The lowest severity that is sent to the client.", apply_message_level}),
      set_choices(isolation_levels, {"default_transaction_isolation", "serializable", enumeration,
                                     user, "The isolation level of new transactions.",
                                     apply_isolation_level<&Settings::default_isolation_level>}),
      mark_reported({"default_transaction_read_only", "off", boolean, user,
                     "Whether new transactions are read-only.",
                     apply_boolean<&Settings::is_read_only_by_default>}),
      {"default_transaction_deferrable", "off", boolean, user, no_effect},
      set_choices(isolation_levels, {"transaction_isolation", "serializable", enumeration,
                                     transaction, "The current transaction's isolation level.",
                                     apply_isolation_level<&Settings::isolation_level>}),
      {"transaction_read_only", "off", boolean, transaction,
       "Whether the current transaction is read-only.", apply_boolean<&Settings::is_read_only>},
      {"transaction_deferrable", "off", boolean, transaction, no_effect},
      set_range(-15, 3,
                {"extra_float_digits", "1", integer, user,
                 "Digits printed for floating-point values; above 0, the shortest exact form.",
                 [](Settings& settings, std::string_view value) {
                   settings.value_settings.extra_float_digits =
                       static_cast<int>(parse_setting_number(integer, value));
                 }}),
      set_normalizer(normalize_interval_style,
                     mark_reported({"IntervalStyle", "postgres", text, user,
                                    "The format for printing intervals.",
                                    [](Settings& settings, std::string_view value) {
                                      settings.value_settings.prints_iso_intervals =
                                          value == "iso_8601";
                                    }})),
      set_min_cluster_version(
          ClusterVersion::v6,
          set_normalizer(
              normalize_search_configuration,
              {"default_text_search_config", "pg_catalog.english", text, user,
               "The language of a text search that names none.", apply_search_configuration})),
      {"statement_timeout", "0", duration, user, "Cancels a statement that runs longer.",
       apply_duration<&Settings::statement_timeout>},
      {"lock_timeout", "0", duration, user, "Cancels a statement that waits longer for a lock.",
       apply_duration<&Settings::lock_timeout>},
      {"idle_in_transaction_session_timeout", "0", duration, user,
       "Ends a connection that stays idle this long inside a transaction.",
       apply_duration<&Settings::idle_in_transaction_timeout>},
      {"idle_session_timeout", "0", duration, user,
       "Ends a connection that stays idle this long outside a transaction.",
       apply_duration<&Settings::idle_session_timeout>},
      {"wal_sender_timeout", "1min", duration, user,
       "Ends a replication stream whose consumer sends no status this long."},
      set_range(-1, INT32_MAX,
                {"log_min_duration_statement", "-1", duration, superuser,
                 "Logs requests that take at least this long; -1 logs none.",
                 apply_duration<&Settings::slow_query_threshold>}),
      {"role", "none", text, user, "The role whose privileges apply."},
      mark_reported({"session_authorization", "", text, user, "The session's role."}),
      set_normalizer(normalize_search_path,
                     {"search_path", "\"$user\", public", text, user,
                      "The schemas in which unqualified names are looked up.",
                      [](Settings& settings, std::string_view value) {
                        settings.search_path = split_search_path(value);
                      }}),
      set_normalizer(normalize_time_zone,
                     mark_reported({"TimeZone", "UTC", text, user,
                                    "The time zone for reading and printing timestamps.",
                                    [](Settings& settings, std::string_view value) {
                                      settings.value_settings.time_zone =
                                          TimeZone::find_by_setting(value).value_or(TimeZone());
                                    }})),
  };
}

std::vector<SettingDefinition> list_constant_settings() {
  constexpr std::string_view single_value = "Only the default value is supported.";
  constexpr std::string_view property = "A property of the server.";
  return {
      mark_reported({"standard_conforming_strings", "on", boolean, default_only, single_value}),
      set_choices("hex|escape", {"bytea_output", "hex", enumeration, default_only, single_value}),
      {"row_security", "on", boolean, user,
       "If off, a statement fails instead of applying a row security policy.",
       [](Settings& settings, std::string_view value) {
         settings.allows_row_security = value == "on";
       }},
      set_choices("origin|replica|local",
                  {"session_replication_role", "origin", enumeration, superuser,
                   "Selects the triggers that fire. replica also disables foreign keys.",
                   [](Settings& settings, std::string_view value) {
                     settings.is_replica = value == "replica";
                   }}),
      set_choices("safe_encoding|on|off",
                  {"backslash_quote", "safe_encoding", enumeration, default_only, single_value}),
      set_choices("scram-sha-256|md5", {"password_encryption", "scram-sha-256", enumeration,
                                        default_only, single_value}),
      set_normalizer(normalize_locale, {"lc_monetary", "C", text, default_only, single_value}),
      set_normalizer(normalize_locale, {"lc_numeric", "C", text, default_only, single_value}),
      set_normalizer(normalize_locale, {"lc_time", "C", text, default_only, single_value}),
      {"array_nulls", "on", boolean, default_only, single_value},
      {"default_table_access_method", "heap", text, default_only, single_value},
      {"default_tablespace", "", text, default_only, single_value},
      {"default_with_oids", "off", boolean, default_only, single_value},
      {"quote_all_identifiers", "off", boolean, default_only, single_value},
      // Of PostgreSQL 17, whose dumps set it.
      {"transaction_timeout", "0", duration, default_only, single_value},
      {"transform_null_equals", "off", boolean, default_only, single_value},
      mark_reported({"in_hot_standby", "off", boolean, read_only,
                     "Whether the node refuses writes.",
                     apply_boolean<&Settings::is_node_read_only>}),
      mark_reported({"integer_datetimes", "on", boolean, read_only, property}),
      mark_reported(
          {"is_superuser", "off", boolean, read_only, "Whether the role is a superuser."}),
      mark_reported({"server_encoding", "UTF8", text, read_only, property}),
      mark_reported({"server_version", "15.1 (Quorate " QUORATE_VERSION ")", text, read_only,
                     "The PostgreSQL release whose SQL the server accepts."}),
      {"server_version_num", "150001", integer, read_only, property},
      {"lc_collate", "C", text, read_only, property},
      {"lc_ctype", "C", text, read_only, property},
      {"data_checksums", "on", boolean, read_only, property},
      {"fsync", "on", boolean, read_only, property},
      {"max_connections", "0", integer, read_only, "The most sessions of this node."},
      {"max_function_args", "100", integer, read_only, property},
      {"max_identifier_length", "63", integer, read_only, property},
      {"max_index_keys", "32", integer, read_only, property},
      {"max_prepared_transactions", "0", integer, read_only, property},
      {"max_replication_slots", "256", integer, read_only, property},
      {"data_directory_mode", "0700", text, read_only, property},
      {"wal_level", "logical", text, read_only, property},
  };
}

// None of these can change a result here: deadlocks are found at once, there are no row policies,
// stored functions or XML, and every commit is synchronous.
std::vector<SettingDefinition> list_ignored_settings() {
  std::vector<SettingDefinition> definitions{
      set_choices("local|remote_write|remote_apply|on|off",
                  {"synchronous_commit", "on", enumeration, user, no_effect}),
      set_choices("content|document", {"xmloption", "content", enumeration, user, no_effect}),
      set_choices("auto|force_generic_plan|force_custom_plan",
                  {"plan_cache_mode", "auto", enumeration, user, no_effect}),
      {"lc_messages", "C", text, user, no_effect},
      {"deadlock_timeout", "1s", duration, user, no_effect},
      {"work_mem", "4MB", memory, user, no_effect},
      {"maintenance_work_mem", "64MB", memory, user, no_effect},
      {"enable_partitionwise_aggregate", "off", boolean, user, no_effect},
      {"enable_partitionwise_join", "off", boolean, user, no_effect},
      {"jit", "off", boolean, user, no_effect},
  };
  for (const std::string_view name :
       {"check_function_bodies",    "enable_async_append",    "enable_bitmapscan",
        "enable_gathermerge",       "enable_hashagg",         "enable_hashjoin",
        "enable_incremental_sort",  "enable_indexonlyscan",   "enable_indexscan",
        "enable_material",          "enable_memoize",         "enable_mergejoin",
        "enable_nestloop",          "enable_parallel_append", "enable_parallel_hash",
        "enable_partition_pruning", "enable_seqscan",         "enable_sort",
        "enable_tidscan",           "escape_string_warning",  "synchronize_seqscans"}) {
    definitions.push_back({name, "on", boolean, user, no_effect});
  }
  return definitions;
}

// PostgreSQL's settings that start with one of these only tune its planner, memory, storage,
// statistics or sockets, or choose what its own log omits.
constexpr std::string_view tuning_prefixes[] = {"backend_flush",
                                                "client_connection",
                                                "commit_",
                                                "compute_query_id",
                                                "constraint_exclusion",
                                                "cpu_",
                                                "cursor_tuple",
                                                "default_statistics",
                                                "default_toast",
                                                "effective_",
                                                "enable_",
                                                "force_parallel",
                                                "from_collapse",
                                                "geqo",
                                                "gin_pending",
                                                "hash_mem",
                                                "jit",
                                                "join_collapse",
                                                "log_error_verbosity",
                                                "log_min_error",
                                                "log_min_messages",
                                                "log_parameter",
                                                "logical_decoding",
                                                "maintenance_",
                                                "max_parallel",
                                                "max_stack",
                                                "min_parallel",
                                                "parallel_",
                                                "random_page",
                                                "recursive_",
                                                "seq_page",
                                                "stats_fetch",
                                                "tcp_",
                                                "temp_buffers",
                                                "track_",
                                                "update_process",
                                                "vacuum_",
                                                "wal_"};

SettingDefinition make_tuning_setting(const postgresql::SettingEntry& entry) {
  const SettingType type = entry.type == "bool"         ? boolean
                           : entry.type == "enum"       ? enumeration
                           : entry.unit.ends_with("kB") ? memory
                           : entry.unit.ends_with('s')  ? duration
                           : entry.type == "real"       ? real
                                                        : integer;
  SettingDefinition definition{.name = entry.name,
                               .type = type,
                               .access = entry.context == "user" ? user : superuser,
                               .description = no_effect,
                               .choices = entry.choices,
                               .unit = type == memory || type == duration ? entry.unit : ""};
  const auto parse_bound = [&](std::string_view bound) {
    const auto number = static_cast<std::int64_t>(std::min(std::stod(std::string(bound)), 1e15));
    return number > 0 ? number * get_unit_size(definition) : number;
  };
  if (!entry.minimum.empty()) {
    definition = set_range(parse_bound(entry.minimum), parse_bound(entry.maximum), definition);
  }
  static std::deque<std::string> default_values;
  definition.default_value =
      default_values.emplace_back(normalize_value(definition, entry.default_value).value());
  return definition;
}

void add_tuning_settings(std::vector<SettingDefinition>& definitions) {
  for (const postgresql::SettingEntry& entry : postgresql::list_settings()) {
    if ((entry.context == "user" || entry.context == "superuser") && entry.type != "string" &&
        std::ranges::any_of(
            tuning_prefixes,
            [&](std::string_view prefix) { return entry.name.starts_with(prefix); }) &&
        std::ranges::count(definitions, entry.name, &SettingDefinition::name) == 0) {
      definitions.push_back(make_tuning_setting(entry));
    }
  }
}

}  // namespace

std::optional<std::string> complete_date_style(std::string_view value,
                                               std::string_view current_style) {
  std::optional<std::string> style;
  for (const std::string& word : std::vector<std::string>(absl::StrSplit(
           convert_to_lower_case(value), absl::ByAnyChar(", "), absl::SkipEmpty()))) {
    if (word == "sql" || word == "german" || word.starts_with("postgres")) {
      throw make_unsupported_error(fmt::format("DateStyle = \"{}\"", value))
          .with_hint("The output style is ISO, with MDY, DMY or YMD for input.");
    }
    if (word == "iso" || word == "default") {
      current_style = word == "iso" ? current_style : "ISO, MDY";
      continue;
    }
    const std::string word_style = word == "ymd"                               ? "ISO, YMD"
                                   : word == "dmy" || word.starts_with("euro") ? "ISO, DMY"
                                   : word == "mdy" || word == "us" || word.starts_with("noneuro")
                                       ? "ISO, MDY"
                                       : "";
    if (word_style.empty() || std::exchange(style, word_style).value_or(word_style) != word_style) {
      return std::nullopt;
    }
  }
  return style.value_or(std::string(current_style));
}

std::span<const SettingDefinition> get_setting_definitions() {
  static const std::vector<SettingDefinition> definitions = [] {
    std::vector<SettingDefinition> result;
    for (const auto& group :
         {list_effective_settings(), list_constant_settings(), list_ignored_settings()}) {
      result.insert(result.end(), group.begin(), group.end());
    }
    add_tuning_settings(result);
    std::ranges::sort(result, {}, [](const SettingDefinition& definition) {
      return convert_to_lower_case(definition.name);
    });
    return result;
  }();
  return definitions;
}

}  // namespace quorate::sql
