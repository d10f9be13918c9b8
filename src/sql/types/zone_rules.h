#pragma once

#include <string>
#include <string_view>

#include <absl/time/time.h>

namespace quorate::sql {

// The rules of one zone of the tz database. The functions below keep their results until the
// process ends, return null for a missing or malformed file, and are thread-safe.
struct ZoneRules {
  // The contents of its TZif file.
  std::string definition;
  absl::TimeZone zone;

  // Ignores abbreviations and the layout of the file.
  [[nodiscard]] bool has_same_offsets(const ZoneRules& other) const;
};

// `name` is a trusted path within the host's tz database.
[[nodiscard]] const ZoneRules* find_host_zone_rules(const std::string& name);
[[nodiscard]] const ZoneRules* parse_zone_rules(std::string_view definition);

}  // namespace quorate::sql
