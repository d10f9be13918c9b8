#include "bench/loader.h"

#include <atomic>
#include <random>

#include <fmt/format.h>

#include "bench/bulk.h"
#include "bench/generator.h"
#include "bench/initial_events.h"
#include "bench/mixed_evening.h"
#include "bench/trailer_sort.h"

namespace quorate::bench {
namespace {

constexpr std::int64_t rows_per_job = 5'000;
// With the six integer columns, a row has about 200 bytes.
constexpr std::size_t details_size = 170;

// Random letters and digits: they compress less than real addresses would.
void append_details(std::mt19937_64& random, std::string& output) {
  constexpr std::string_view alphabet = "abcdefghijklmnopqrstuvwxyz01234 ";
  std::uint64_t bits = 0;
  for (std::size_t index = 0; index < details_size; ++index) {
    bits = index % 12 == 0 ? random() : bits >> 5U;
    output.push_back(alphabet[bits % alphabet.size()]);
  }
}

std::string generate_parcels(const Options& options, std::int64_t first_id, std::int64_t end_id) {
  std::mt19937_64 random(options.seed + first_id);
  std::string rows;
  for (std::int64_t id = first_id; id < end_id; ++id) {
    const std::uint64_t depot_id = 1 + random() % options.depot_count;
    fmt::format_to(std::back_inserter(rows), "{}\t0\t{}\t{}\t0\t0\t", id, depot_id,
                   1 + random() % route_count);
    append_details(random, rows);
    rows.push_back('\n');
  }
  return rows;
}

// A duplicate key means that an earlier attempt with an unknown outcome committed.
void load_rows_once(BlockingConnection& connection, std::string_view table_name,
                    std::string_view rows) {
  try {
    connection.load_rows(table_name, rows);
  } catch (const DatabaseError& error) {
    if (error.get_outcome() != Outcome::duplicate_key) {
      throw;
    }
  }
}

// `generate_rows` returns the rows that belong to parcels [first_id, end_id).
void load_table(
    const Options& options, const Backend& backend, std::string_view table_name,
    std::int64_t parcels_per_job,
    absl::FunctionRef<std::string(std::int64_t first_id, std::int64_t end_id)> generate_rows) {
  const auto start_time = std::chrono::steady_clock::now();
  const auto endpoints = std::span(options.endpoints).first(options.count_active_nodes());
  const std::size_t job_count = (options.parcel_count + parcels_per_job - 1) / parcels_per_job;
  // A connection mostly waits for round trips, so their number does not follow the processors.
  const std::size_t connection_count = 4 * endpoints.size();
  std::atomic<std::size_t> finished_count = 0;
  std::atomic<std::size_t> byte_count = 0;
  run_bulk_jobs(backend, endpoints, connection_count, job_count,
                [&](BlockingConnection& connection, std::size_t job_index) {
                  const auto first_id = static_cast<std::int64_t>(job_index) * parcels_per_job + 1;
                  const std::string rows = generate_rows(
                      first_id, std::min(first_id + parcels_per_job, options.parcel_count + 1));
                  load_rows_once(connection, table_name, rows);
                  byte_count += rows.size();
                  if (const std::size_t count = ++finished_count; count % 200 == 0) {
                    fmt::print(stderr, "Loading {}: {}%\n", table_name, 100 * count / job_count);
                  }
                });
  wait_for_replication(options, backend);
  const std::chrono::duration<double> duration = std::chrono::steady_clock::now() - start_time;
  fmt::print(stderr, "Loaded {} MB of text into {} in {:.1f} s\n", byte_count / 1'000'000,
             table_name, duration.count());
}

}  // namespace

void load_tables(const Options& options, const Backend& backend) {
  const InitialEvents events(options, SystemClock().get_wall_time());
  const auto endpoints = std::span(options.endpoints).first(options.count_active_nodes());
  run_bulk_jobs(backend, endpoints, 1, 1, [&](BlockingConnection& connection, auto) {
    for (const std::string& statement : backend.get_schema_statements()) {
      connection.execute_statement(statement);
    }
    if (options.has_external_details) {
      connection.execute_statement("ALTER TABLE parcels ALTER details SET STORAGE EXTERNAL");
    }
    std::string depots;
    for (std::int64_t id = 1; id <= options.depot_count; ++id) {
      depots += fmt::format("{}\t0\n", id);
    }
    connection.load_rows("depots", depots);
    if (options.workload == Workload::trailer_sort) {
      load_trailers(options, connection);
    }
    if (options.workload == Workload::function_sort) {
      connection.execute_statement(R"(
        CREATE OR REPLACE FUNCTION reroute_parcel(
          reroute bigint, parcel bigint, new_route integer, reroute_time timestamptz)
        RETURNS void LANGUAGE plpgsql AS $$
        DECLARE
          old record;
        BEGIN
          SELECT * INTO STRICT old FROM parcels WHERE id = parcel;
          PERFORM device_id, depot_id, status, scanned_at FROM scan_events
            WHERE parcel_id = parcel ORDER BY scanned_at DESC LIMIT 10;
          UPDATE parcels SET route_id = new_route, reroute_count = old.reroute_count + 1
            WHERE id = parcel;
          INSERT INTO reroutes VALUES (reroute, parcel, old.route_id, new_route, reroute_time);
        END $$)");
    }
    events.write_parameters(connection);
  });
  wait_for_replication(options, backend);

  load_table(options, backend, "parcels", rows_per_job, [&](auto first_id, auto end_id) {
    return generate_parcels(options, first_id, end_id);
  });
  if (options.events_per_parcel > 0) {
    // An event takes about a third of a parcel's bytes.
    load_table(options, backend, "scan_events", 3 * rows_per_job / options.events_per_parcel,
               [&](auto first_id, auto end_id) {
                 return events.format_rows(first_id, end_id, SystemClock().get_wall_time());
               });
  }
  if (options.is_mixed) {
    run_bulk_jobs(backend, endpoints, 1, 1,
                  [](BlockingConnection& connection, auto) { add_mixed_schema(connection); });
    wait_for_replication(options, backend);
  }
}

}  // namespace quorate::bench
