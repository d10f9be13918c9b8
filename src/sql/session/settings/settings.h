#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/time.h"
#include "sql/types/evaluation_context.h"
#include "sql/types/text.h"
#include "sql/types/type.h"
#include "transaction/options.h"

namespace quorate::sql {

inline constexpr std::size_t max_setting_size = 8192;
inline constexpr std::size_t max_custom_setting_count = 1000;

// What quorate.force_retry makes a session do wherever the retry policy permits it.
enum class ForcedRetry : std::uint8_t {
  off,
  validation,
  refresh,
  statement,
  transaction,
  replay,
  final_run,
  rows,
  rounds
};

// quorate.request_compilation. With `force`, earlier abandoned attempts do not matter.
enum class RequestCompilation : std::uint8_t { off, on, force };

// One session's configuration. Sessions share it as const, and copy it to change it.
struct Settings {
  // Canonical text by lower-case name, for the settings that were assigned. The other fields,
  // except the roles, are derived from it.
  std::map<std::string, std::string, std::less<>> values;

  // Identifies the latest change among those of the session.
  std::uint64_t version = 0;
  Oid session_role_oid = 0;
  // Zero means the session role.
  Oid role_oid = 0;
  std::vector<std::string> search_path{"$user", "public"};
  ValueSettings value_settings;
  std::size_t statement_memory_limit = std::size_t{256} << 20U;
  std::uint32_t max_worker_count = 1024;
  // Zero disables a timeout.
  Duration statement_timeout{};
  Duration lock_timeout{};
  Duration idle_in_transaction_timeout{};
  Duration idle_session_timeout{};
  // Negative disables the slow-query log.
  Duration slow_query_threshold{-1};
  IsolationLevel default_isolation_level = IsolationLevel::serializable;
  bool is_read_only_by_default = false;
  // in_hot_standby. No other setting makes a transaction writable then.
  bool is_node_read_only = false;
  // Set only until the transaction ends.
  std::optional<IsolationLevel> isolation_level;
  std::optional<bool> is_read_only;
  // quorate.min_sequence_number, a ClientPosition.
  std::uint64_t min_position = 0;
  bool is_linearizable = false;
  bool retries_implicit_transactions = true;
  bool allows_stale_reads = false;
  // Lets blocks update one hot row thousands of times a second instead of once per round trip. Off
  // by default, because two blocks that wrote the row concurrently then both commit. Turn it on for
  // counters and totals. See journal/replay.md.
  bool replays_transactions = false;
  // For tests, which compare a session's results with and without it. It only costs time. See
  // journal/statement-frames.md.
  ForcedRetry forced_retry = ForcedRetry::off;
  // For tests and measurements. See journal/compiled-requests.md.
  RequestCompilation request_compilation = RequestCompilation::on;
  // session_replication_role.
  bool is_replica = false;
  bool forces_external_values = false;
  bool allows_row_security = true;
  bool sends_notices = true;
  bool sends_warnings = true;

  [[nodiscard]] IsolationLevel get_isolation_level() const {
    return isolation_level.value_or(default_isolation_level);
  }
  [[nodiscard]] Oid get_current_role_oid() const {
    return role_oid != 0 ? role_oid : session_role_oid;
  }
};

enum class SettingType : std::uint8_t {
  boolean,
  integer,
  duration,
  memory,
  enumeration,
  text,
  real
};

enum class SettingAccess : std::uint8_t {
  user,
  superuser,
  // Lasts until the end of the transaction; "default_" followed by the name is its default.
  transaction,
  // Another value would change results in a way that is not implemented: 0A000.
  default_only,
  read_only,
};

struct SettingDefinition {
  // The spelling that SHOW and ParameterStatus use.
  std::string_view name;
  std::string_view default_value;
  SettingType type = SettingType::text;
  SettingAccess access = SettingAccess::user;
  std::string_view description;
  // Updates the derived field from canonical text. Null if the setting has no effect.
  void (*apply)(Settings& settings, std::string_view value) = nullptr;
  // Sent in ParameterStatus.
  bool is_reported = false;
  // The values of an enumeration, separated by '|'.
  std::string_view choices;
  // In milliseconds for a duration, and in KiB for memory.
  std::int64_t minimum = 0;
  std::int64_t maximum = INT32_MAX;
  // Returns the canonical form of a text value, or nullopt if it is invalid.
  std::optional<std::string> (*normalize)(std::string_view value) = nullptr;
  // That of a number without one, such as "8kB". Empty for milliseconds or KiB.
  std::string_view unit;
  // Earlier releases lack the setting, so no role or routine may store it below this version.
  ClusterVersion min_cluster_version = ClusterVersion::v1;
};

// Sorted by lower-case name.
[[nodiscard]] std::span<const SettingDefinition> get_setting_definitions();
// `name` is in lower case, here and below. Null for a custom or unknown setting.
[[nodiscard]] const SettingDefinition* find_setting_definition(std::string_view name);

// The canonical text, or nullopt if `value` is malformed. Throws 22023 if it is out of range.
[[nodiscard]] std::optional<std::string> normalize_value(const SettingDefinition& definition,
                                                         std::string_view value);
// Validates a client's `value` and returns its canonical text. A name with a dot, outside the
// namespace quorate, is a custom setting. Throws 42704, 22023, 55P02 or 0A000.
[[nodiscard]] std::string normalize_setting(std::string_view name, std::string_view value);
// The canonical DateStyle, or nullopt. Without an order, `value` keeps that of `current_style`.
[[nodiscard]] std::optional<std::string> complete_date_style(std::string_view value,
                                                             std::string_view current_style);
// `value` is canonical.
void assign_setting(Settings& settings, std::string_view name, std::string_view value);
// Gives the empty value to the custom settings that only `source` has. As in PostgreSQL, one that
// has been assigned exists until the session ends.
void inherit_custom_names(Settings& settings, const Settings& source);
// Nullopt if there is no such setting.
[[nodiscard]] std::optional<std::string_view> find_setting_value(const Settings& settings,
                                                                 std::string_view name);
// Converts the canonical text of a numeric setting to its base unit.
[[nodiscard]] std::int64_t parse_setting_number(SettingType type, std::string_view value);
// SettingDefinition::unit in the base unit.
[[nodiscard]] std::int64_t get_unit_size(const SettingDefinition& definition);
// Throws 0A000 if PostgreSQL has the setting, and otherwise 42704.
[[noreturn]] void throw_unknown_setting(std::string_view name);

}  // namespace quorate::sql
