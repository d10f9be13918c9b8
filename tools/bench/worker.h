#pragma once

#include <deque>
#include <mutex>
#include <optional>
#include <vector>

#include "bench/connection_pool.h"
#include "bench/generator.h"
#include "bench/ledger.h"
#include "bench/statistics.h"

namespace quorate::bench {

// An event loop that drives one share of the arrivals over one share of every node's connections.
class Worker {
 public:
  // `timelines` has one element per active node. The arguments must outlive the worker.
  Worker(const Options& options, std::size_t worker_index, std::deque<Connector>& connectors,
         Ledger& ledger, std::deque<CommitTimeline>& timelines);

  void open_connections() { pool_.open_all_connections(); }
  // Returns once every arrival has completed or failed.
  void run_schedule(const Schedule& schedule);

  // Adds what happened since the previous call. Thread-safe.
  void collect_interval(IntervalStatistics& totals);
  // Precondition: run_schedule() has returned.
  [[nodiscard]] const RunStatistics& get_statistics() const { return statistics_; }

 private:
  void enqueue_arrivals();
  void enqueue_transaction(const Transaction& transaction);
  void dispatch_transactions();
  void send_request(PooledConnection& connection, const Request& request);
  void handle_reply(PooledConnection& connection, const Reply& reply);
  // Returns true if the transaction continues on the same connection.
  bool advance_transaction(Transaction& transaction, const PooledConnection& connection,
                           const Reply& reply);
  void fail_transaction(const Transaction& transaction, const std::string& reason);
  void close_timed_out_connections();
  // Applies `update` to the statistics that cover `transaction`.
  void update_statistics(const Transaction& transaction, const auto& update);

  const Options& options_;
  std::size_t worker_index_;
  double home_share_;
  Ledger& ledger_;
  std::deque<CommitTimeline>& timelines_;
  ConnectionPool pool_;
  Schedule schedule_;
  std::optional<Generator> generator_;
  MonotonicTime current_time_;
  // Transactions that wait for a connection, by home node.
  std::vector<std::deque<Transaction>> queues_;
  std::size_t outstanding_count_ = 0;
  std::uint64_t scan_count_ = 0;
  RunStatistics statistics_;
  // Held while the loop is not waiting.
  std::mutex mutex_;
  TransactionStatistics interval_writes_;
};

}  // namespace quorate::bench
