#pragma once

// What --mixed adds to evening-sort, besides the clerks' reroutes.

#include <array>
#include <string>
#include <vector>

#include "bench/backend.h"

namespace quorate::bench {

inline constexpr double mixed_parcel_exponent = 0.8;
inline constexpr Duration backlog_interval = std::chrono::milliseconds(500);
inline constexpr std::size_t backlog_scan_count = 3000;
inline constexpr std::size_t backlog_resend_count = backlog_scan_count / 10;
inline constexpr Duration report_interval = std::chrono::seconds(10);

// The scans that a scanner uploads with one statement. Immutable.
struct Backlog {
  struct Scan {
    std::int64_t parcel_id = 0;
    std::int64_t serial_number = 0;
  };

  // The resent scans belong to an acknowledged backlog.
  Backlog(std::vector<Scan> resent, std::vector<Scan> unsent);

  std::vector<Scan> resent_scans;
  std::vector<Scan> new_scans;
  // Of new_scans.
  std::int64_t distinct_parcel_count = 0;
  // The parcels and the serial numbers of all scans, as array literals.
  std::array<std::string, 2> array_parameters;
};

// A report reads the parcels from 1 to this one.
[[nodiscard]] std::int64_t get_reported_parcel_count(const Options& options);

// Adds the triggers and the table of the reports to the loaded tables. Can be repeated.
void add_mixed_schema(BlockingConnection& connection);

}  // namespace quorate::bench
