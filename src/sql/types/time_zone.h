#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/time/time.h>

namespace quorate::sql {

struct ZoneRules;

// A zone of the tz database or a fixed offset. Timestamps are microseconds since 2000-01-01.
class TimeZone {
 public:
  TimeZone() = default;  // UTC

  // Accepts the values of SET TIME ZONE: a name in any letter case, a POSIX offset such as
  // "UTC+3" or "+02:00" (positive is west), or a number of hours (positive is east).
  [[nodiscard]] static std::optional<TimeZone> find_by_setting(std::string_view setting);
  // Accepts the zones of AT TIME ZONE and of timestamp input: abbreviations, names, POSIX offsets.
  [[nodiscard]] static std::optional<TimeZone> find_by_name(std::string_view name);
  // The zones of the tz database.
  [[nodiscard]] static std::vector<TimeZone> list_named_zones();
  // Positive is east of Greenwich.
  [[nodiscard]] static TimeZone from_offset(std::int32_t offset_seconds);

  // The canonical spelling, which SHOW TimeZone reports and find_by_setting() accepts.
  [[nodiscard]] const std::string& get_name() const { return name_; }
  // Null for a fixed offset.
  [[nodiscard]] const ZoneRules* find_rules() const { return rules_; }
  void set_rules(const ZoneRules& rules) { rules_ = &rules; }
  // Whether the offset has never changed.
  [[nodiscard]] bool has_fixed_offset() const;
  // Seconds east of Greenwich.
  [[nodiscard]] std::int32_t get_offset_at_utc(std::int64_t utc_timestamp) const;
  // A skipped local time takes the offset before the transition, a repeated one the offset after.
  [[nodiscard]] std::int32_t get_offset_at_local(std::int64_t local_timestamp) const;
  [[nodiscard]] std::string get_abbreviation(std::int64_t utc_timestamp) const;
  [[nodiscard]] bool is_daylight_saving_time(std::int64_t utc_timestamp) const;

 private:
  [[nodiscard]] static std::optional<TimeZone> find_in_database(std::string_view name);
  [[nodiscard]] static std::optional<TimeZone> parse_posix_offset(std::string_view name);

  std::string name_ = "UTC";
  // Null for a fixed offset.
  const ZoneRules* rules_ = nullptr;
  std::int32_t fixed_offset_seconds_ = 0;
};

struct ZoneAbbreviation {
  // In lower case.
  std::string_view name;
  int offset_minutes;
};

[[nodiscard]] std::span<const ZoneAbbreviation> list_zone_abbreviations();
// Whether `name`, in lower case, is a supported abbreviation of a summer time, such as "cest".
[[nodiscard]] bool is_daylight_saving_abbreviation(std::string_view name);

}  // namespace quorate::sql
