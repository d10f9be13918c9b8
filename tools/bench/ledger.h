#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "bench/options.h"
#include "bench/transaction.h"

namespace quorate::bench {

// What one client added to a set of counters.
struct CounterIncrements {
  // An identifier appears once per acknowledged increment.
  std::vector<std::int64_t> acknowledged_ids;
  std::map<std::int64_t, std::int64_t> unknown_counts;

  void serialize(auto& archive) { archive(acknowledged_ids, unknown_counts); }
};

// The permitted values of a set of database counters. Thread-safe.
class CounterBounds {
 public:
  explicit CounterBounds(std::int64_t maximum_id) : minimums_(maximum_id + 1) {}

  void set_initial_value(std::int64_t id, std::int64_t value) {
    minimums_.at(id).store(value, std::memory_order_relaxed);
  }
  void add_increment(std::int64_t id, bool is_acknowledged);
  [[nodiscard]] std::int64_t get_minimum(std::int64_t id) const {
    return minimums_.at(id).load(std::memory_order_relaxed);
  }
  [[nodiscard]] bool permits_value(std::int64_t id, std::int64_t value) const;

  // Precondition: no initial value was set.
  [[nodiscard]] CounterIncrements list_increments() const;
  void add_increments(const CounterIncrements& increments);

 private:
  std::vector<std::atomic<std::int64_t>> minimums_;
  mutable std::mutex mutex_;
  absl::flat_hash_map<std::int64_t, std::int64_t> unknown_counts_;
};

// A row that a client inserted, or may have inserted.
struct InsertedRow {
  // The value by which the table is ordered: an event's parcel, or a reroute's or report's
  // identifier.
  std::int64_t range_key = 0;
  // An event's device sequence number, a reroute's parcel, or a report's count of parcels.
  std::int64_t detail = 0;
  WallTime timestamp;
  bool is_acknowledged = false;

  [[nodiscard]] auto get_identity() const { return std::pair(range_key, detail); }
  void serialize(auto& archive) { archive(range_key, detail, timestamp, is_acknowledged); }
};

// The contents of a Ledger, for another client's Ledger.
struct LedgerRecord {
  CounterIncrements scans;
  CounterIncrements reroutes;
  CounterIncrements depots;
  CounterIncrements trailers;
  std::vector<InsertedRow> event_rows;
  std::vector<InsertedRow> reroute_rows;
  std::vector<InsertedRow> report_rows;
  std::int64_t last_discarded_serial_number = 0;
  std::uint64_t violation_count = 0;
  std::vector<std::string> violations;

  void serialize(auto& archive) {
    archive(scans, reroutes, depots, trailers, event_rows, reroute_rows, report_rows,
            last_discarded_serial_number, violation_count, violations);
  }
};

// What the clients were told, for comparison with the database after the run.
class Ledger {
 public:
  explicit Ledger(const Options& options);

  // Records a write that was acknowledged or whose outcome stayed unknown. Concurrent calls must
  // have different values of `worker_index`.
  void record_write(std::size_t worker_index, const Transaction& transaction, bool is_acknowledged);
  // An attempt may have counted scans again because their events had expired. Thread-safe.
  void record_possible_repetition(const Backlog& backlog, bool includes_new_scans);
  // Thread-safe.
  void record_violation(std::string description);

  CounterBounds& get_scan_counts() { return scan_counts_; }
  CounterBounds& get_reroute_counts() { return reroute_counts_; }
  CounterBounds& get_depot_counts() { return depot_counts_; }
  CounterBounds& get_trailer_counts() { return trailer_counts_; }

  // These require that the workers have stopped. Rows are sorted by identity.
  std::vector<InsertedRow> take_events();
  std::vector<InsertedRow> take_reroutes();
  std::vector<InsertedRow> take_reports();
  LedgerRecord take_record();
  void merge_record(const LedgerRecord& record);
  // Expired events with serial numbers up to this one may be absent from take_events().
  [[nodiscard]] std::int64_t get_last_discarded_serial_number() const;
  [[nodiscard]] std::uint64_t get_violation_count() const { return violation_count_; }
  [[nodiscard]] const std::vector<std::string>& get_first_violations() const { return violations_; }

 private:
  struct alignas(64) WorkerRows {
    std::deque<InsertedRow> events;
    std::deque<InsertedRow> reroutes;
    std::deque<InsertedRow> reports;
    std::int64_t last_discarded_serial_number = 0;
  };
  void record_scan(WorkerRows& rows, const InsertedRow& event);
  std::vector<InsertedRow> take_sorted_rows(std::deque<InsertedRow> WorkerRows::* table);

  const Options& options_;
  CounterBounds scan_counts_;
  CounterBounds reroute_counts_;
  CounterBounds depot_counts_;
  CounterBounds trailer_counts_;
  std::vector<WorkerRows> worker_rows_;
  std::mutex violation_mutex_;
  std::uint64_t violation_count_ = 0;
  std::vector<std::string> violations_;
};

}  // namespace quorate::bench
