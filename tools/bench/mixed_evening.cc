#include "bench/mixed_evening.h"

#include <algorithm>

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

namespace quorate::bench {

Backlog::Backlog(std::vector<Scan> resent, std::vector<Scan> unsent)
    : resent_scans(std::move(resent)), new_scans(std::move(unsent)) {
  absl::flat_hash_set<std::int64_t> parcel_ids;
  for (const Scan& scan : new_scans) {
    parcel_ids.insert(scan.parcel_id);
  }
  distinct_parcel_count = std::ssize(parcel_ids);
  auto& [parcels, serial_numbers] = array_parameters;
  for (const std::vector<Scan>* scans : {&resent_scans, &new_scans}) {
    for (const Scan& scan : *scans) {
      const char separator = parcels.empty() ? '{' : ',';
      fmt::format_to(std::back_inserter(parcels), "{}{}", separator, scan.parcel_id);
      fmt::format_to(std::back_inserter(serial_numbers), "{}{}", separator, scan.serial_number);
    }
  }
  parcels.push_back('}');
  serial_numbers.push_back('}');
}

std::int64_t get_reported_parcel_count(const Options& options) {
  return std::min<std::int64_t>(options.parcel_count, 1'000'000);
}

void add_mixed_schema(BlockingConnection& connection) {
  connection.execute_statement("DROP TABLE IF EXISTS status_reports");
  connection.execute_statement(
      "CREATE TABLE status_reports (id bigint, status integer, parcel_count bigint NOT NULL, "
      "scan_count bigint NOT NULL, PRIMARY KEY (id, status))");
  connection.execute_statement(
      "CREATE OR REPLACE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql AS "
      "$$ BEGIN NEW.updated_at = now(); RETURN NEW; END $$");
  for (const char* table_name : {"depots", "parcels"}) {
    connection.execute_statement(
        fmt::format("ALTER TABLE {} ADD IF NOT EXISTS updated_at timestamptz", table_name));
    connection.execute_statement(
        fmt::format("CREATE OR REPLACE TRIGGER set_updated_at BEFORE UPDATE ON {} FOR EACH ROW "
                    "EXECUTE FUNCTION set_updated_at()",
                    table_name));
  }
}

}  // namespace quorate::bench
