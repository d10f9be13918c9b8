#include "bench/ledger.h"

#include <algorithm>

namespace quorate::bench {

void CounterBounds::add_increment(std::int64_t id, bool is_acknowledged) {
  if (is_acknowledged) {
    minimums_.at(id).fetch_add(1, std::memory_order_relaxed);
  } else {
    const std::lock_guard lock(mutex_);
    ++unknown_counts_[id];
  }
}

bool CounterBounds::permits_value(std::int64_t id, std::int64_t value) const {
  const std::int64_t excess = value - get_minimum(id);
  if (excess <= 0) {
    return excess == 0;
  }
  const std::lock_guard lock(mutex_);
  const auto iterator = unknown_counts_.find(id);
  return iterator != unknown_counts_.end() && excess <= iterator->second;
}

CounterIncrements CounterBounds::list_increments() const {
  CounterIncrements increments;
  for (std::int64_t id = 0; id < std::ssize(minimums_); ++id) {
    increments.acknowledged_ids.insert(increments.acknowledged_ids.end(), get_minimum(id), id);
  }
  const std::lock_guard lock(mutex_);
  increments.unknown_counts = {unknown_counts_.begin(), unknown_counts_.end()};
  return increments;
}

void CounterBounds::add_increments(const CounterIncrements& increments) {
  for (const std::int64_t id : increments.acknowledged_ids) {
    add_increment(id, true);
  }
  const std::lock_guard lock(mutex_);
  for (const auto& [id, count] : increments.unknown_counts) {
    unknown_counts_[id] += count;
  }
}

Ledger::Ledger(const Options& options)
    : options_(options),
      scan_counts_(options.parcel_count),
      reroute_counts_(options.parcel_count),
      depot_counts_(options.depot_count),
      trailer_counts_(options.trailer_count),
      worker_rows_(options.thread_count) {}

void Ledger::record_scan(WorkerRows& rows, const InsertedRow& event) {
  scan_counts_.add_increment(event.range_key, event.is_acknowledged);
  rows.events.push_back(event);
  // Bounds memory on long runs. The sweep removes an event within two retention periods.
  while (options_.retention_mode != RetentionMode::none &&
         event.timestamp - rows.events.front().timestamp > 3 * options_.retention) {
    rows.last_discarded_serial_number =
        std::max(rows.last_discarded_serial_number, rows.events.front().detail);
    rows.events.pop_front();
  }
}

void Ledger::record_possible_repetition(const Backlog& backlog, bool includes_new_scans) {
  for (const Backlog::Scan& scan : backlog.resent_scans) {
    scan_counts_.add_increment(scan.parcel_id, false);
  }
  if (includes_new_scans) {
    for (const Backlog::Scan& scan : backlog.new_scans) {
      scan_counts_.add_increment(scan.parcel_id, false);
    }
  }
}

void Ledger::record_write(std::size_t worker_index, const Transaction& transaction,
                          bool is_acknowledged) {
  WorkerRows& rows = worker_rows_[worker_index];
  switch (transaction.type) {
    case TransactionType::block_scan:
      trailer_counts_.add_increment(transaction.trailer_id, is_acknowledged);
      depot_counts_.add_increment(transaction.depot_id, is_acknowledged);
      [[fallthrough]];
    case TransactionType::scan:
      record_scan(rows, {transaction.parcel_id, transaction.serial_number, transaction.timestamp,
                         is_acknowledged});
      break;
    case TransactionType::backlog:
      for (const Backlog::Scan& scan : transaction.backlog->new_scans) {
        record_scan(rows,
                    {scan.parcel_id, scan.serial_number, transaction.timestamp, is_acknowledged});
      }
      break;
    case TransactionType::report:
      rows.reports.push_back({transaction.serial_number,
                              transaction.end_parcel_id - transaction.parcel_id,
                              transaction.timestamp, is_acknowledged});
      break;
    case TransactionType::resend:
      scan_counts_.add_increment(transaction.parcel_id, is_acknowledged);
      break;
    case TransactionType::reroute:
    case TransactionType::locked_reroute:
      reroute_counts_.add_increment(transaction.parcel_id, is_acknowledged);
      rows.reroutes.push_back({transaction.serial_number, transaction.parcel_id,
                               transaction.timestamp, is_acknowledged});
      break;
    case TransactionType::depot_counter:
      depot_counts_.add_increment(transaction.depot_id, is_acknowledged);
      break;
    default:
      break;
  }
}

void Ledger::record_violation(std::string description) {
  constexpr std::size_t max_description_count = 20;
  const std::lock_guard lock(violation_mutex_);
  if (++violation_count_ <= max_description_count) {
    violations_.push_back(std::move(description));
  }
}

std::vector<InsertedRow> Ledger::take_sorted_rows(std::deque<InsertedRow> WorkerRows::* table) {
  std::vector<InsertedRow> rows;
  for (WorkerRows& worker_rows : worker_rows_) {
    rows.insert(rows.end(), (worker_rows.*table).begin(), (worker_rows.*table).end());
    worker_rows.*table = {};
  }
  std::ranges::sort(rows, {}, &InsertedRow::get_identity);
  return rows;
}

std::vector<InsertedRow> Ledger::take_events() {
  return take_sorted_rows(&WorkerRows::events);
}

std::vector<InsertedRow> Ledger::take_reroutes() {
  return take_sorted_rows(&WorkerRows::reroutes);
}

std::vector<InsertedRow> Ledger::take_reports() {
  return take_sorted_rows(&WorkerRows::reports);
}

LedgerRecord Ledger::take_record() {
  return {scan_counts_.list_increments(),
          reroute_counts_.list_increments(),
          depot_counts_.list_increments(),
          trailer_counts_.list_increments(),
          take_events(),
          take_reroutes(),
          take_reports(),
          get_last_discarded_serial_number(),
          violation_count_,
          violations_};
}

void Ledger::merge_record(const LedgerRecord& record) {
  scan_counts_.add_increments(record.scans);
  reroute_counts_.add_increments(record.reroutes);
  depot_counts_.add_increments(record.depots);
  trailer_counts_.add_increments(record.trailers);
  worker_rows_.push_back({{record.event_rows.begin(), record.event_rows.end()},
                          {record.reroute_rows.begin(), record.reroute_rows.end()},
                          {record.report_rows.begin(), record.report_rows.end()},
                          record.last_discarded_serial_number});
  for (const std::string& violation : record.violations) {
    record_violation(violation);
  }
  violation_count_ += record.violation_count - record.violations.size();
}

std::int64_t Ledger::get_last_discarded_serial_number() const {
  return std::ranges::max_element(worker_rows_, {}, &WorkerRows::last_discarded_serial_number)
      ->last_discarded_serial_number;
}

}  // namespace quorate::bench
