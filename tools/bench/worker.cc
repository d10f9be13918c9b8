#include "bench/worker.h"

#include <sys/prctl.h>

#include "bench/verdict.h"

namespace quorate::bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration maintenance_interval = 10ms;
constexpr Duration timeout_check_interval = 500ms;

MonotonicTime read_clock() {
  return SystemClock().get_monotonic_time();
}

Reply make_lost_reply(const char* reason) {
  return {.outcome = Outcome::connection_lost, .error_message = reason};
}

}  // namespace

Worker::Worker(const Options& options, std::size_t worker_index, std::deque<Connector>& connectors,
               Ledger& ledger, std::deque<CommitTimeline>& timelines)
    : options_(options),
      worker_index_(worker_index),
      home_share_(options.compute_home_share()),
      ledger_(ledger),
      timelines_(timelines),
      pool_(options, connectors, worker_index),
      queues_(connectors.size()) {
  statistics_.by_node.resize(connectors.size());
}

void Worker::run_schedule(const Schedule& schedule) {
  prctl(PR_SET_TIMERSLACK, 1000UL);
  schedule_ = schedule;
  generator_.emplace(options_, schedule, worker_index_);
  MonotonicTime next_maintenance_time;
  MonotonicTime next_timeout_check_time;
  Duration wait_timeout{};
  do {
    const std::span<epoll_event> events = pool_.wait_for_input(wait_timeout);
    const MonotonicTime iteration_start = read_clock();
    std::unique_lock lock(mutex_);
    for (const epoll_event& event : events) {
      auto& connection = *static_cast<PooledConnection*>(event.data.ptr);
      if (const std::optional<Reply> reply = connection.connection->poll_reply()) {
        current_time_ = read_clock();
        handle_reply(connection, *reply);
      }
    }
    current_time_ = read_clock();
    if (current_time_ >= next_maintenance_time) {
      next_maintenance_time = current_time_ + maintenance_interval;
      pool_.maintain_connections(current_time_);
    }
    if (current_time_ >= next_timeout_check_time) {
      next_timeout_check_time = current_time_ + timeout_check_interval;
      close_timed_out_connections();
    }
    enqueue_arrivals();
    dispatch_transactions();
    lock.unlock();

    // Polling at intervals spares the servers one thread wake-up per reply. The delay that it
    // adds is included in every reported latency.
    std::this_thread::sleep_until(iteration_start + options_.poll_interval);
    wait_timeout = maintenance_interval;
    if (!options_.is_closed_loop && current_time_ < schedule_.end) {
      wait_timeout = std::min(wait_timeout, generator_->get_next_arrival_time() - read_clock());
    }
  } while (current_time_ < schedule_.end || outstanding_count_ > 0);
}

void Worker::enqueue_transaction(const Transaction& transaction) {
  ++outstanding_count_;
  scan_count_ += transaction.type <= TransactionType::block_scan ? 1 : 0;
  queues_[transaction.home_node_index].push_back(transaction);
}

void Worker::enqueue_arrivals() {
  if (!options_.is_closed_loop) {
    while (generator_->get_next_arrival_time() < std::min(current_time_, schedule_.end)) {
      enqueue_transaction(generator_->take_arrival());
    }
  }
  while (const auto transaction =
             generator_->take_mixed_transaction(std::min(current_time_, schedule_.end))) {
    enqueue_transaction(*transaction);
  }
  if (current_time_ >= schedule_.end) {
    return;
  }
  const double scans_per_second =
      static_cast<double>(scan_count_ * options_.thread_count) / home_share_ /
      std::chrono::duration<double>(current_time_ - schedule_.start + 1us).count();
  while (const auto batch = generator_->take_retention_batch(current_time_, scans_per_second)) {
    enqueue_transaction(*batch);
  }
  if (options_.is_closed_loop) {
    for (std::size_t node_index = 0; node_index < queues_.size(); ++node_index) {
      while (options_.endpoints[node_index].is_home &&
             queues_[node_index].size() < pool_.get_idle_count(node_index)) {
        enqueue_transaction(generator_->draw_transaction(node_index, current_time_));
      }
    }
  }
}

void Worker::dispatch_transactions() {
  for (std::size_t node_index = 0; node_index < queues_.size(); ++node_index) {
    std::deque<Transaction>& queue = queues_[node_index];
    while (!queue.empty()) {
      const Duration wait = current_time_ - queue.front().scheduled_time;
      const bool is_dropped = !queue.front().is_started && wait > options_.queue_timeout;
      if (is_dropped || wait > options_.transaction_timeout) {
        fail_transaction(queue.front(), is_dropped ? "no idle connection within --queue-timeout"
                                                   : "not committed within --transaction-timeout");
        queue.pop_front();
        continue;
      }
      PooledConnection* connection = pool_.acquire_connection(node_index, current_time_);
      if (connection == nullptr) {
        break;
      }
      Transaction& transaction = connection->transaction.emplace(queue.front());
      queue.pop_front();
      transaction.is_started = true;
      if (transaction.type == TransactionType::linearizable_tracking) {
        transaction.parcel.scan_count =
            ledger_.get_scan_counts().get_minimum(transaction.parcel_id);
      }
      send_request(*connection, build_request(transaction));
    }
  }
}

void Worker::send_request(PooledConnection& connection, const Request& request) {
  connection.request_time = current_time_;
  if (!connection.connection->send_request(request)) {
    handle_reply(connection, make_lost_reply("connection lost"));
  }
}

void Worker::handle_reply(PooledConnection& connection, const Reply& reply) {
  pool_.record_reply(connection.node_index, reply.outcome, current_time_);
  if (connection.transaction && advance_transaction(*connection.transaction, connection, reply)) {
    send_request(connection, build_request(*connection.transaction));
    return;
  }
  const bool was_rolling_back = !connection.transaction;
  const bool has_changed_session =
      connection.transaction && connection.transaction->type == TransactionType::report;
  connection.transaction.reset();
  if (reply.outcome == Outcome::connection_lost || (was_rolling_back && reply.is_in_transaction)) {
    ++statistics_.lost_connection_count;
    pool_.close_connection(connection);
  } else if (has_changed_session || reply.outcome == Outcome::node_is_slow) {
    pool_.close_connection(connection);
  } else if (reply.is_in_transaction) {
    send_request(connection, {Call{Statement::rollback}});
  } else {
    pool_.release_connection(connection);
  }
}

void Worker::update_statistics(const Transaction& transaction, const auto& update) {
  if (transaction.scheduled_time >= schedule_.measurement_start) {
    update(statistics_
               .by_node[transaction.home_node_index][static_cast<std::size_t>(transaction.type)]);
  }
  if (is_counted_write(transaction.type)) {
    update(interval_writes_);
  }
}

bool Worker::advance_transaction(Transaction& transaction, const PooledConnection& connection,
                                 const Reply& reply) {
  const bool may_have_expired =
      options_.retention_mode != RetentionMode::none &&
      schedule_.to_wall_time(current_time_) - transaction.timestamp >= options_.retention;
  // An event that an earlier attempt committed may be gone, and so cannot stop a repetition.
  if (may_have_expired && transaction.may_have_committed &&
      transaction.type <= TransactionType::resend) {
    ledger_.get_scan_counts().add_increment(transaction.parcel_id, false);
  }
  if (may_have_expired && transaction.backlog) {
    ledger_.record_possible_repetition(*transaction.backlog, transaction.may_have_committed);
  }
  Verdict verdict = interpret_reply(transaction, reply, may_have_expired);
  if (!verdict.violation.empty()) {
    ledger_.record_violation(options_.endpoints[connection.server_index].name + ": " +
                             verdict.violation);
  }
  if (reply.outcome != Outcome::success) {
    update_statistics(transaction, [&](TransactionStatistics& statistics) {
      statistics.abort_count += reply.outcome == Outcome::conflict ? 1 : 0;
      statistics.refusal_count +=
          reply.outcome == Outcome::unavailable || reply.outcome == Outcome::node_is_slow ? 1 : 0;
      statistics.unknown_count +=
          reply.outcome == Outcome::unknown || reply.outcome == Outcome::connection_lost ? 1 : 0;
    });
  }
  switch (verdict.action) {
    case NextAction::send_next_step:
      return true;
    case NextAction::retry:
      queues_[transaction.home_node_index].push_front(transaction);
      return false;
    case NextAction::fail:
      fail_transaction(transaction, verdict.violation.empty() ? reply.error_message : "violation");
      return false;
    case NextAction::complete_with_write:
      ledger_.record_write(worker_index_, transaction, true);
      if (reply.outcome == Outcome::success && is_counted_write(transaction.type)) {
        timelines_[connection.node_index].record_commit(current_time_ -
                                                        schedule_.measurement_start);
      }
      if (transaction.type == TransactionType::scan || transaction.backlog) {
        generator_->offer_for_resend(transaction);
      }
      break;
    case NextAction::complete_without_write:
      if (transaction.scheduled_time >= schedule_.measurement_start &&
          transaction.type == TransactionType::retention) {
        statistics_.deleted_event_count += reply.affected_row_count;
      }
      break;
  }
  --outstanding_count_;
  update_statistics(transaction, [&](TransactionStatistics& statistics) {
    statistics.latencies.record_latency(current_time_ - transaction.scheduled_time);
  });
  return false;
}

void Worker::fail_transaction(const Transaction& transaction, const std::string& reason) {
  constexpr std::size_t max_reason_count = 20;
  --outstanding_count_;
  if (transaction.may_have_committed) {
    ledger_.record_write(worker_index_, transaction, false);
  }
  update_statistics(transaction, [](TransactionStatistics& statistics) {
    statistics.latencies.record_infinite_latency();
  });
  auto& reasons = statistics_.failure_reasons;
  ++reasons[reasons.size() < max_reason_count || reasons.contains(reason) ? reason : "other"];
}

void Worker::close_timed_out_connections() {
  auto& connections = pool_.get_connections();
  for (auto iterator = connections.begin(); iterator != connections.end();) {
    PooledConnection& connection = *iterator++;
    if (!connection.is_idle &&
        current_time_ - connection.request_time > options_.transaction_timeout) {
      handle_reply(connection, make_lost_reply("no reply within --transaction-timeout"));
    }
  }
}

void Worker::collect_interval(IntervalStatistics& totals) {
  const std::lock_guard lock(mutex_);
  totals.writes.merge_from(std::exchange(interval_writes_, {}));
  totals.connection_count += pool_.get_connections().size();
  for (const auto& queue : queues_) {
    totals.queued_count += queue.size();
  }
}

}  // namespace quorate::bench
