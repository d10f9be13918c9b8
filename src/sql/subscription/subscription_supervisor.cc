#include "sql/subscription/subscription_supervisor.h"

#include <spdlog/spdlog.h>

#include "locking/lock_queues.h"
#include "replication/status.h"
#include "runtime/thread_name.h"
#include "sql/ddl/slot_publications.h"
#include "sql/feed/cluster_lock.h"
#include "sql/subscription/change_applier.h"
#include "sql/subscription/table_copy.h"
#include "sql/types/logged_error.h"

namespace quorate::sql {
namespace {

using std::chrono::milliseconds;

constexpr Duration inspection_interval = milliseconds(250);
constexpr Duration min_retry_delay = milliseconds(50);
constexpr Duration max_retry_delay = std::chrono::seconds(5);

struct WorkerStop : std::exception {};

bool needs_copy(const Subscription& subscription) {
  return std::ranges::any_of(subscription.tables, [](const auto& table) { return !table.second; });
}

Subscription read_enabled_subscription(SchemaService& service, Oid database_oid,
                                       Oid subscription_oid) {
  Transaction transaction = service.get_transaction_manager().begin();
  const std::shared_ptr<const Catalog> catalog = service.get_catalog(transaction);
  const Database* database = catalog->find_database(database_oid);
  const Subscription* subscription =
      database != nullptr ? find_by_oid(database->subscriptions, subscription_oid) : nullptr;
  return subscription != nullptr && subscription->is_enabled ? *subscription : throw WorkerStop();
}

// Nullopt for an exception after which the worker only starts again.
std::optional<SqlError> convert_worker_exception() {
  try {
    throw;
  } catch (const WorkerStop&) {
    throw;
  } catch (const WorkerRestart&) {
    return std::nullopt;
  } catch (const SqlError& error) {
    return error;
  } catch (const TransactionError& error) {
    const SqlState sqlstate{pack_sqlstate(error.get_sqlstate())};
    const bool is_transient = sqlstate == SqlState::serialization_failure ||
                              sqlstate == SqlState::cannot_connect_now ||
                              sqlstate == SqlState::read_only_sql_transaction ||
                              sqlstate == SqlState::transaction_resolution_unknown;
    return is_transient ? std::nullopt : std::optional(SqlError(sqlstate, error.what()));
  } catch (const std::exception& error) {
    return SqlError(SqlState::protocol_violation, error.what());
  }
}

void disable_subscription(WorkerSession& session) {
  CatalogEditor editor(session.get_context());
  session.edit_subscription(editor,
                            [](Subscription& subscription) { subscription.is_enabled = false; });
  editor.finish();
}

// A restored cluster may run beside its original, whose slot it must not consume unasked.
void disable_if_restored(const WorkerSetup& setup) {
  if (setup.subscription.history_id == setup.service.get_history_id()) {
    return;
  }
  WorkerSession session(setup);
  session.begin_transaction();
  SubscriptionState state = session.read_state();
  state.error =
      SqlError(SqlState::object_not_in_prerequisite_state,
               "the subscription was disabled because the cluster was restored or recovered")
          .with_detail("Use ALTER SUBSCRIPTION ... ENABLE if no other cluster uses its slot.");
  state.error_lsn = 0;
  disable_subscription(session);
  session.write_state(state);
  session.commit_transaction();
  throw WorkerStop();
}

void record_error(const WorkerSetup& setup, const SqlError& error, Lsn lsn) try {
  spdlog::warn("a subscription has failed: name={:?} sqlstate={} lsn={} error={:?}",
               setup.subscription.name, format_sqlstate(error.sqlstate), format_lsn(lsn),
               format_logged_error(error));
  WorkerSession session(setup);
  session.begin_transaction();
  SubscriptionState state = session.read_state();
  state.error = error;
  state.error_lsn = lsn;
  ++(needs_copy(setup.subscription) ? state.copy_error_count : state.apply_error_count);
  session.write_state(state);
  if (setup.subscription.disables_on_error) {
    disable_subscription(session);
  }
  session.commit_transaction();
} catch (const std::exception& failure) {
  spdlog::debug("cannot record the error of a subscription: error={:?}",
                std::string_view(failure.what()));
}

}  // namespace

struct SubscriptionSupervisor::Worker {
  Worker(Oid worker_database_oid, Oid worker_subscription_oid)
      : database_oid(worker_database_oid), subscription_oid(worker_subscription_oid) {}
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;
  ~Worker() { is_stopping = true; }

  void throw_if_stopping() const {
    if (is_stopping || lock.is_lost()) {
      throw WorkerStop();
    }
  }

  Oid database_oid;
  Oid subscription_oid;
  ClusterLock lock{0};
  std::atomic<bool> is_stopping = false;
  // Its destructor joins the thread.
  std::future<void> completion;
};

SubscriptionSupervisor::SubscriptionSupervisor(SchemaService& service)
    : service_(service), thread_([this] { supervise_subscriptions(); }) {}

SubscriptionSupervisor::~SubscriptionSupervisor() {
  stop_event_.signal();
  thread_.join();
}

void SubscriptionSupervisor::supervise_subscriptions() {
  set_thread_name("subscriptions");
  while (service_.get_transaction_manager().get_node_kind() == NodeKind::voter &&
         !stop_event_.wait_for(inspection_interval)) {
    std::erase_if(workers_, [](const auto& entry) {
      return entry.second->completion.wait_for(Duration::zero()) == std::future_status::ready;
    });
    try {
      inspect_subscriptions();
      drop_unused_slot_publications(service_, nullptr);
    } catch (const std::exception& error) {
      spdlog::trace("cannot inspect the subscriptions: error={:?}", std::string_view(error.what()));
    }
  }
  workers_.clear();
}

void SubscriptionSupervisor::inspect_subscriptions() {
  TransactionManager& manager = service_.get_transaction_manager();
  Transaction transaction = manager.begin();
  const std::shared_ptr<const Catalog> catalog = service_.get_catalog(transaction);
  std::optional<std::vector<QueuedLock>> locks;
  std::set<Oid> continuing_oids;
  for (const auto& [database_oid, database] : catalog->get_databases()) {
    for (const Subscription& subscription : database->subscriptions) {
      if (!subscription.is_enabled) {
        continue;
      }
      if (!locks) {
        locks = manager.list_applied_locks();
      }
      const std::string key = make_subscription_lock_key(subscription.oid);
      const auto request_count = std::ranges::count_if(*locks, [&](const QueuedLock& lock) {
        return lock.request.intervals.front().begin == key;
      });
      if (auto worker = std::make_unique<Worker>(database_oid, subscription.oid);
          request_count == 0 && !workers_.contains(subscription.oid) &&
          worker->lock.try_acquire_lock(manager, key)) {
        worker->completion =
            std::async(std::launch::async, [this, &started = *worker] { run_worker(started); });
        workers_.emplace(subscription.oid, std::move(worker));
      }
      // A second request is that of a statement which needs the worker to end.
      if (request_count <= 1) {
        continuing_oids.insert(subscription.oid);
      }
    }
  }
  for (const auto& [oid, worker] : workers_) {
    worker->is_stopping = worker->is_stopping || !continuing_oids.contains(oid);
  }
}

void SubscriptionSupervisor::run_worker(Worker& worker) const try {
  set_thread_name("subscription");
  WorkerSetup setup{service_, [&worker] { worker.throw_if_stopping(); }, worker.database_oid};
  Lsn current_lsn = 0;
  std::chrono::seconds source_timeout = min_source_timeout;
  for (Duration retry_delay = min_retry_delay;;) {
    const MonotonicTime start_time = SystemClock().get_monotonic_time();
    try {
      setup.subscription =
          read_enabled_subscription(service_, worker.database_oid, worker.subscription_oid);
      disable_if_restored(setup);
      if (needs_copy(setup.subscription)) {
        copy_tables(setup);
      }
      apply_changes(setup, current_lsn, source_timeout);
    } catch (...) {
      const std::optional<SqlError> error = convert_worker_exception();
      if (error) {
        record_error(setup, *error, current_lsn);
      }
      retry_delay = error && SystemClock().get_monotonic_time() < start_time + max_retry_delay
                        ? std::min(2 * retry_delay, max_retry_delay)
                        : min_retry_delay;
    }
    for (Duration delay{}; delay < retry_delay; delay += min_retry_delay) {
      sleep_for(min_retry_delay);
      worker.throw_if_stopping();
    }
  }
} catch (const WorkerStop&) {
  return;
}

}  // namespace quorate::sql
