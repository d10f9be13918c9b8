#include "bench/checker.h"

#include <algorithm>
#include <future>
#include <mutex>
#include <thread>

#include <fmt/format.h>
#include <xxhash.h>

#include "bench/bulk.h"
#include "bench/initial_events.h"
#include "bench/trailer_sort.h"

namespace quorate::bench {
namespace {

using Columns = std::span<const std::string_view>;

constexpr std::int64_t rows_per_job = 20'000;

// Keys in [first, end).
struct KeyRange {
  std::int64_t first;
  std::int64_t end;
};

std::vector<KeyRange> split_parcel_ids(const Options& options) {
  std::vector<KeyRange> ranges;
  for (std::int64_t first = 1; first <= options.parcel_count; first += rows_per_job) {
    ranges.push_back({first, std::min(first + rows_per_job, options.parcel_count + 1)});
  }
  return ranges;
}

// Covers all keys from `first_key`, with about rows_per_job of `rows` in each range.
std::vector<KeyRange> split_rows(const std::vector<InsertedRow>& rows, std::int64_t first_key) {
  std::vector<KeyRange> ranges;
  for (std::size_t index = rows_per_job; index < rows.size(); index += rows_per_job) {
    ranges.push_back({std::exchange(first_key, rows[index].range_key), rows[index].range_key});
  }
  ranges.push_back({first_key, std::numeric_limits<std::int64_t>::max()});
  return ranges;
}

// What one query found. It is merged only if the query succeeds, so a retry counts nothing twice.
struct Findings {
  NodeCheck totals;
  std::vector<std::string> violations;

  void add_row(Columns columns) {
    std::uint64_t hash = 0;
    for (const std::string_view column : columns) {
      hash = XXH3_64bits_withSeed(column.data(), column.size(), hash);
    }
    totals.checksum += hash;
    ++totals.row_count;
  }
};

InitialEvents read_initial_events(const Options& options, const Backend& backend) {
  InitialEvents events(options, {});
  run_bulk_jobs(backend, options.endpoints, 1, 1, [&](BlockingConnection& connection, auto) {
    events = InitialEvents::read_parameters(options, connection);
  });
  return events;
}

class Checker {
 public:
  Checker(const Options& options, const Backend& backend, const Schedule& schedule, Ledger& ledger)
      : options_(options),
        backend_(backend),
        schedule_(schedule),
        ledger_(ledger),
        initial_events_(options, {}),
        events_(ledger.take_events()),
        reroutes_(ledger.take_reroutes()),
        reports_(ledger.take_reports()) {
    if (options.events_per_parcel > 0) {
      initial_events_ = read_initial_events(options, backend);
    }
  }

  NodeCheck check_node(const Endpoint& endpoint) {
    NodeCheck totals;
    // Events come first, because they keep expiring.
    check_table(endpoint, split_rows(events_, 0), &Checker::check_events, totals);
    if (options_.events_per_parcel > 0) {
      check_table(endpoint, split_parcel_ids(options_), &Checker::check_initial_events, totals);
    }
    check_table(endpoint, split_rows(reroutes_, schedule_.get_first_serial_number()),
                &Checker::check_reroutes, totals);
    check_table(endpoint, {{1, options_.depot_count + 1}}, &Checker::check_depots, totals);
    check_table(endpoint, split_parcel_ids(options_), &Checker::check_parcels, totals);
    if (options_.workload == Workload::trailer_sort) {
      check_table(endpoint, {{1, options_.trailer_count + 1}}, &Checker::check_trailer_totals,
                  totals);
    }
    if (options_.is_mixed) {
      check_table(endpoint, split_rows(reports_, schedule_.get_first_serial_number()),
                  &Checker::check_reports, totals);
    }
    return totals;
  }

 private:
  void check_table(const Endpoint& endpoint, const std::vector<KeyRange>& ranges,
                   Findings (Checker::*check_range)(BlockingConnection&, KeyRange),
                   NodeCheck& totals) {
    const std::size_t connection_count = std::clamp<std::size_t>(
        std::thread::hardware_concurrency() / 2 / options_.endpoints.size(), 4, 8);
    std::mutex mutex;
    run_bulk_jobs(backend_, {&endpoint, 1}, connection_count, ranges.size(),
                  [&](BlockingConnection& connection, std::size_t index) {
                    const Findings findings = (this->*check_range)(connection, ranges[index]);
                    for (const std::string& violation : findings.violations) {
                      ledger_.record_violation(endpoint.name + ": " + violation);
                    }
                    const std::lock_guard lock(mutex);
                    totals.row_count += findings.totals.row_count;
                    totals.checksum += findings.totals.checksum;
                    totals.overdue_event_count += findings.totals.overdue_event_count;
                  });
  }

  static void check_counter(const CounterBounds& bounds, std::string_view column_name,
                            std::int64_t id, std::string_view value, Findings& findings) {
    if (!bounds.permits_value(id, parse_integer(value))) {
      findings.violations.push_back(fmt::format("{} is {} for id {}, but {} were acknowledged",
                                                column_name, value, id, bounds.get_minimum(id)));
    }
  }

  static void check_row_count(std::string_view table_name, KeyRange range, Findings& findings) {
    if (std::cmp_not_equal(findings.totals.row_count, range.end - range.first)) {
      findings.violations.push_back(fmt::format("{} has {} rows with id in [{}, {})", table_name,
                                                findings.totals.row_count, range.first, range.end));
    }
  }

  [[nodiscard]] std::string_view get_trigger_column() const {
    return options_.is_mixed ? ", updated_at" : "";
  }

  // With --mixed, the last column is updated_at. NULL is empty.
  void check_trigger(std::string_view table_name, Columns columns, bool is_updated,
                     Findings& findings) const {
    if (options_.is_mixed && columns.back().empty() == is_updated) {
      findings.violations.push_back(
          fmt::format("{}.updated_at is {:?} for id {}, which was {}updated", table_name,
                      columns.back(), columns[0], is_updated ? "" : "never "));
    }
  }

  Findings check_parcels(BlockingConnection& connection, KeyRange range) {
    Findings findings;
    connection.run_query(
        fmt::format("SELECT id, scan_count, reroute_count, status, depot_id, route_id, details{} "
                    "FROM parcels WHERE id >= {} AND id < {}",
                    get_trigger_column(), range.first, range.end),
        [&](Columns columns) {
          findings.add_row(columns);
          const std::int64_t id = parse_integer(columns[0]);
          check_counter(ledger_.get_scan_counts(), "parcels.scan_count", id, columns[1], findings);
          check_counter(ledger_.get_reroute_counts(), "parcels.reroute_count", id, columns[2],
                        findings);
          check_trigger("parcels", columns, columns[1] != "0" || columns[2] != "0", findings);
        });
    check_row_count("parcels", range, findings);
    return findings;
  }

  Findings check_depots(BlockingConnection& connection, KeyRange range) {
    Findings findings;
    connection.run_query(
        fmt::format("SELECT id, n{} FROM depots WHERE id < {}", get_trigger_column(), range.end),
        [&](Columns columns) {
          findings.add_row(columns);
          check_counter(ledger_.get_depot_counts(), "depots.n", parse_integer(columns[0]),
                        columns[1], findings);
          check_trigger("depots", columns, columns[1] != "0", findings);
        });
    check_row_count("depots", range, findings);
    return findings;
  }

  Findings check_trailer_totals(BlockingConnection& connection, KeyRange /*range*/) {
    return {.violations = check_trailers(options_, ledger_.get_trailer_counts(), connection)};
  }

  using Identity = std::pair<std::int64_t, std::int64_t>;

  // Requires that every stored row was sent, and that every acknowledged row with a timestamp
  // from `expiry_cutoff` is stored.
  static void compare_rows(std::string_view table_name, const std::vector<InsertedRow>& sent_rows,
                           std::vector<Identity> stored_rows, KeyRange range,
                           WallTime expiry_cutoff, Findings& findings) {
    std::ranges::sort(stored_rows);
    const std::span sent_in_range(
        std::ranges::lower_bound(sent_rows, range.first, {}, &InsertedRow::range_key),
        std::ranges::lower_bound(sent_rows, range.end, {}, &InsertedRow::range_key));
    for (const InsertedRow& row : sent_in_range) {
      if (row.is_acknowledged && row.timestamp >= expiry_cutoff &&
          !std::ranges::binary_search(stored_rows, row.get_identity())) {
        findings.violations.push_back(fmt::format("{} lacks the acknowledged row ({}, {})",
                                                  table_name, row.range_key, row.detail));
      }
    }
    for (const Identity& row : stored_rows) {
      if (!std::ranges::binary_search(sent_in_range, row, {}, &InsertedRow::get_identity)) {
        findings.violations.push_back(fmt::format("{} has the row ({}, {}), which never committed",
                                                  table_name, row.first, row.second));
      }
    }
  }

  [[nodiscard]] WallTime compute_expiry_cutoff() const {
    constexpr auto clock_margin = std::chrono::seconds(1);
    switch (options_.retention_mode) {
      case RetentionMode::batched_delete:
        return schedule_.to_wall_time(schedule_.end) - options_.retention;
      case RetentionMode::row_expiry:
        return SystemClock().get_wall_time() - options_.retention + clock_margin;
      default:
        return {};
    }
  }

  Findings check_initial_events(BlockingConnection& connection, KeyRange range) {
    // Events that may expire while the query runs are left out.
    for (Duration margin = std::chrono::seconds(1);; margin *= 2) {
      const WallTime cutoff = compute_expiry_cutoff() + margin;
      const auto difference =
          initial_events_.find_difference(connection, range.first, range.end, cutoff);
      if (compute_expiry_cutoff() <= cutoff) {
        return difference ? Findings{.violations = {*difference}} : Findings{};
      }
    }
  }

  Findings check_events(BlockingConnection& connection, KeyRange range) {
    Findings findings;
    std::vector<Identity> stored_rows;
    const std::int64_t last_discarded = ledger_.get_last_discarded_serial_number();
    connection.run_query(
        fmt::format("SELECT parcel_id, device_sequence, device_id, depot_id, status, scanned_at "
                    "FROM scan_events WHERE parcel_id >= {} AND parcel_id < {} "
                    "AND device_sequence >= {}",
                    range.first, range.end, initial_events_.get_end_serial_number()),
        [&](Columns columns) {
          findings.add_row(columns);
          const Identity row{parse_integer(columns[0]), parse_integer(columns[1])};
          if (row.second < schedule_.get_first_serial_number()) {
            return;
          }
          if (row.second <= last_discarded &&
              !std::ranges::binary_search(events_, row, {}, &InsertedRow::get_identity)) {
            ++findings.totals.overdue_event_count;
          } else {
            stored_rows.push_back(row);
          }
        });
    compare_rows("scan_events", events_, std::move(stored_rows), range, compute_expiry_cutoff(),
                 findings);
    if (options_.retention_mode == RetentionMode::row_expiry) {
      findings.totals.checksum = 0;
    }
    return findings;
  }

  Findings check_reroutes(BlockingConnection& connection, KeyRange range) {
    Findings findings;
    std::vector<Identity> stored_rows;
    connection.run_query(
        fmt::format("SELECT id, parcel_id, old_route_id, new_route_id, created_at FROM reroutes "
                    "WHERE id >= {} AND id < {}",
                    range.first, range.end),
        [&](Columns columns) {
          findings.add_row(columns);
          stored_rows.emplace_back(parse_integer(columns[0]), parse_integer(columns[1]));
        });
    compare_rows("reroutes", reroutes_, std::move(stored_rows), range, {}, findings);
    return findings;
  }

  // A report that has counted each parcel once has the identity of its row in the ledger.
  Findings check_reports(BlockingConnection& connection, KeyRange range) {
    Findings findings;
    std::vector<Identity> stored_rows;
    connection.run_query(
        fmt::format("SELECT id, sum(parcel_count), sum(scan_count) FROM status_reports "
                    "WHERE id >= {} AND id < {} GROUP BY id",
                    range.first, range.end),
        [&](Columns columns) {
          findings.add_row(columns);
          stored_rows.emplace_back(parse_integer(columns[0]), parse_integer(columns[1]));
        });
    compare_rows("status_reports", reports_, std::move(stored_rows), range, {}, findings);
    return findings;
  }

  const Options& options_;
  const Backend& backend_;
  const Schedule& schedule_;
  Ledger& ledger_;
  InitialEvents initial_events_;
  std::vector<InsertedRow> events_;
  std::vector<InsertedRow> reroutes_;
  std::vector<InsertedRow> reports_;
};

}  // namespace

void read_initial_counters(const Options& options, const Backend& backend, Ledger& ledger) {
  wait_for_replication(options, backend);
  if (options.events_per_parcel > 0) {
    // Reports options that disagree with the load before the run starts.
    read_initial_events(options, backend);
  }
  const std::vector<KeyRange> ranges = split_parcel_ids(options);
  run_bulk_jobs(
      backend, options.endpoints, std::min(std::thread::hardware_concurrency(), 16U), ranges.size(),
      [&](BlockingConnection& connection, std::size_t index) {
        std::int64_t row_count = 0;
        connection.run_query(
            fmt::format(
                "SELECT id, scan_count, reroute_count FROM parcels WHERE id >= {} AND id < {}",
                ranges[index].first, ranges[index].end),
            [&](Columns columns) {
              ++row_count;
              const std::int64_t id = parse_integer(columns[0]);
              ledger.get_scan_counts().set_initial_value(id, parse_integer(columns[1]));
              ledger.get_reroute_counts().set_initial_value(id, parse_integer(columns[2]));
            });
        if (row_count != ranges[index].end - ranges[index].first) {
          throw std::runtime_error(fmt::format(
              "--skip-load: table parcels has fewer rows than --parcels={}", options.parcel_count));
        }
      });
  run_bulk_jobs(backend, options.endpoints, 1, 1, [&](BlockingConnection& connection, auto) {
    const auto read_counters = [&](const std::string& query, CounterBounds& counters) {
      connection.run_query(query, [&](Columns columns) {
        counters.set_initial_value(parse_integer(columns[0]), parse_integer(columns[1]));
      });
    };
    read_counters(fmt::format("SELECT id, n FROM depots WHERE id <= {}", options.depot_count),
                  ledger.get_depot_counts());
    if (options.workload == Workload::trailer_sort) {
      read_counters(fmt::format("SELECT id, parcel_count FROM trailers WHERE id <= {}",
                                options.trailer_count),
                    ledger.get_trailer_counts());
    }
  });
}

std::vector<NodeCheck> check_nodes(const Options& options, const Backend& backend,
                                   const Schedule& schedule, Ledger& ledger) {
  fmt::print(stderr, "Checking the data on {} nodes\n", options.endpoints.size());
  Checker checker(options, backend, schedule, ledger);
  wait_for_replication(options, backend);
  std::vector<std::future<NodeCheck>> futures;
  futures.reserve(options.endpoints.size());
  for (const Endpoint& endpoint : options.endpoints) {
    futures.push_back(std::async(std::launch::async, [&] { return checker.check_node(endpoint); }));
  }
  std::vector<NodeCheck> checks;
  for (std::size_t index = 0; index < futures.size(); ++index) {
    checks.push_back(futures[index].get());
    if (checks[index].checksum != checks[0].checksum) {
      ledger.record_violation(fmt::format("{} has checksum {:016x}, but {} has {:016x}",
                                          options.endpoints[index].name, checks[index].checksum,
                                          options.endpoints[0].name, checks[0].checksum));
    }
  }
  return checks;
}

}  // namespace quorate::bench
