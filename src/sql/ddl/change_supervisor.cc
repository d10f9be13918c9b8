#include "sql/ddl/change_supervisor.h"

#include <spdlog/spdlog.h>

#include "common/random.h"
#include "sql/catalog/standalone_context.h"
#include "sql/ddl/online_change.h"
#include "sql/ddl/provisional_index.h"
#include "transaction/transaction_manager.h"

namespace quorate::sql {
namespace {

// Nodes draw different intervals, so one of them usually takes over alone.
constexpr std::uint64_t min_interval_milliseconds = 2000;
constexpr std::uint64_t interval_spread_milliseconds = 3000;

}  // namespace

ChangeSupervisor::ChangeSupervisor(SchemaService& service)
    : service_(service), thread_([this] { supervise_changes(); }) {}

ChangeSupervisor::~ChangeSupervisor() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  stop_requested_.notify_one();
  thread_.join();
}

void ChangeSupervisor::supervise_changes() {
  std::map<Oid, std::string> positions;
  while (true) {
    const std::chrono::milliseconds interval(min_interval_milliseconds +
                                             generate_random_id() % interval_spread_milliseconds);
    if (std::unique_lock lock(mutex_);
        stop_requested_.wait_for(lock, interval, [&] { return is_stopping_.load(); })) {
      return;
    }
    try {
      resume_stalled_changes(positions);
    } catch (const TransactionError&) {
      positions.clear();  // The node cannot commit now; the change stays pending.
    } catch (const std::exception& error) {
      spdlog::warn("online schema change failed error={}", error.what());
    }
  }
}

void ChangeSupervisor::resume_stalled_changes(std::map<Oid, std::string>& positions) {
  std::map<Oid, Oid> table_oids_by_stalled_oid;
  {
    const std::map<Oid, std::string> previous_positions = std::exchange(positions, {});
    Transaction transaction = service_.get_transaction_manager().begin();
    const std::shared_ptr<const Catalog> catalog = service_.get_catalog(transaction);
    for (const auto& [table_oid, table] : catalog->get_relations()) {
      for (const Oid oid : table->list_pending_oids()) {
        if (table->has_provisional_index(oid)) {
          drop_abandoned_index(service_, table_oid, oid);
          continue;
        }
        std::string& position = positions[oid];
        for (Cursor cursor = transaction.scan_prefix(make_progress_key(oid)); cursor.next();) {
          position += cursor.get_value();
        }
        if (previous_positions.contains(oid) && previous_positions.at(oid) == position) {
          table_oids_by_stalled_oid[oid] = table_oid;
        }
      }
    }
  }
  for (const auto& [oid, table_oid] : table_oids_by_stalled_oid) {
    spdlog::info("resuming online schema change table_oid={} oid={}", table_oid, oid);
    StandaloneContext standalone(service_, [&] {
      if (is_stopping_) {
        throw NotSyncedError();
      }
    });
    run_online_change(standalone.context, table_oid, oid);
  }
}

}  // namespace quorate::sql
