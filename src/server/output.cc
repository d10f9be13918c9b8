#include "server/output.h"

#include <algorithm>

#include <absl/time/time.h>

#include "server/errors.h"

namespace quorate {

void print_table(const Table& rows) {
  std::vector<std::size_t> widths(rows.front().size());
  for (const auto& row : rows) {
    // A row's last cell is not padded, so it may be long.
    for (std::size_t index = 0; index + 1 < row.size(); ++index) {
      widths[index] = std::max(widths[index], row[index].size() + 2);
    }
  }
  for (const auto& row : rows) {
    for (std::size_t index = 0; index + 1 < row.size(); ++index) {
      fmt::print("{:<{}}", row[index], widths[index]);
    }
    fmt::print("{}\n", row.back());
  }
}

std::string format_time(WallTime time) {
  return absl::FormatTime("%FT%H:%M:%E6SZ", absl::FromChrono(time), absl::UTCTimeZone());
}

WallTime parse_time(std::string_view option_name, const std::string& text) {
  absl::Time time;
  if (!absl::ParseTime(absl::RFC3339_full, text, &time, nullptr) &&
      !absl::ParseTime("%Y-%m-%d %H:%M:%E*S%Ez", text, &time, nullptr)) {
    throw OperationError("{}={:?}: expected a time with a zone, such as 2027-01-07T18:30:00Z",
                         option_name, text);
  }
  return WallTime(Duration(absl::ToUnixMicros(time)));
}

}  // namespace quorate
