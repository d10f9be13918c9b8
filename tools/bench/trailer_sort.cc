#include "bench/trailer_sort.h"

#include <fmt/format.h>

namespace quorate::bench {
namespace {

constexpr std::string_view parcel_weight = "1.25";

}  // namespace

std::string format_trailer_update(std::string_view trailer) {
  return fmt::format(
      "UPDATE trailers SET parcel_count = parcel_count + 1, weight = weight + {0}, "
      "loaded_at = now() WHERE id = {1} AND weight + {0} <= capacity",
      parcel_weight, trailer);
}

void load_trailers(const Options& options, BlockingConnection& connection) {
  connection.execute_statement("DROP TABLE IF EXISTS trailers");
  connection.execute_statement(
      "CREATE TABLE trailers (id integer PRIMARY KEY, parcel_count bigint NOT NULL, "
      "weight numeric(14, 2) NOT NULL CHECK (weight >= 0), capacity numeric(14, 2) NOT NULL, "
      "loaded_at timestamp NOT NULL)");
  std::string rows;
  for (std::int64_t id = 1; id <= options.trailer_count; ++id) {
    rows += fmt::format("{}\t0\t0\t100000000000\t2020-01-01 00:00:00\n", id);
  }
  connection.load_rows("trailers", rows);
}

std::vector<std::string> check_trailers(const Options& options, const CounterBounds& parcel_counts,
                                        BlockingConnection& connection) {
  std::vector<std::string> violations;
  std::int64_t row_count = 0;
  connection.run_query(
      fmt::format("SELECT id, parcel_count, weight, round(100 * (weight - parcel_count * {})) "
                  "FROM trailers",
                  parcel_weight),
      [&](std::span<const std::string_view> columns) {
        ++row_count;
        const std::int64_t id = parse_integer(columns[0]);
        if (!parcel_counts.permits_value(id, parse_integer(columns[1])) ||
            parse_integer(columns[3]) != 0) {
          violations.push_back(
              fmt::format("trailer {} has parcel_count={} and weight={}, but {} were acknowledged",
                          id, columns[1], columns[2], parcel_counts.get_minimum(id)));
        }
      });
  if (row_count != options.trailer_count) {
    violations.push_back(fmt::format("trailers has {} rows", row_count));
  }
  return violations;
}

}  // namespace quorate::bench
