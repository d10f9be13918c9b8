#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "bench/backend.h"

namespace quorate::bench {

std::int64_t parse_integer(std::string_view text) {
  std::int64_t value = 0;
  if (!absl::SimpleAtoi(absl::string_view(text.data(), text.size()), &value)) {
    throw std::runtime_error(fmt::format("expected an integer column, found \"{}\"", text));
  }
  return value;
}

std::vector<std::string> get_table_statements(std::string_view timestamp_type,
                                              std::string_view event_table_options) {
  return {
      "DROP TABLE IF EXISTS parcels, scan_events, reroutes, depots, markers, loads",
      ("CREATE TABLE parcels (id bigint PRIMARY KEY, status integer NOT NULL, "
       "depot_id integer NOT NULL, route_id integer NOT NULL, scan_count integer NOT NULL, "
       "reroute_count integer NOT NULL, details varchar(255) NOT NULL)"),
      "CREATE INDEX parcels_route_id ON parcels (route_id)",
      fmt::format("CREATE TABLE scan_events (parcel_id bigint, device_id integer, "
                  "device_sequence bigint, depot_id integer NOT NULL, status integer NOT NULL, "
                  "scanned_at {} NOT NULL, PRIMARY KEY (parcel_id, device_id, device_sequence)){}",
                  timestamp_type, event_table_options),
      fmt::format("CREATE TABLE reroutes (id bigint PRIMARY KEY, parcel_id bigint NOT NULL, "
                  "old_route_id integer NOT NULL, new_route_id integer NOT NULL, "
                  "created_at {} NOT NULL)",
                  timestamp_type),
      "CREATE TABLE depots (id integer PRIMARY KEY, n bigint NOT NULL)",
      "CREATE TABLE markers (id bigint PRIMARY KEY)",
      ("CREATE TABLE loads (load_time bigint PRIMARY KEY, events_per_parcel integer NOT NULL, "
       "retention bigint NOT NULL)"),
  };
}

}  // namespace quorate::bench
