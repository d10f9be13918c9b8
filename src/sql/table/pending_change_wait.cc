#include "sql/table/pending_change_wait.h"

#include <algorithm>

#include "runtime/fiber.h"
#include "runtime/wait_event.h"
#include "sql/catalog/catalog_store.h"
#include "sql/catalog/schema_session.h"
#include "transaction/locks/transaction_locks.h"
#include "transaction/transaction_manager.h"

namespace quorate::sql {
namespace {

constexpr Duration poll_interval = std::chrono::milliseconds(20);

}  // namespace

void retry_after_pending_change(const StatementContext& context, const Relation& table,
                                Oid pending_oid) {
  const auto is_pending = [&](Transaction& latest) {
    const std::shared_ptr<const Catalog> catalog =
        SchemaSession::from_context(context).get_service().get_catalog(latest);
    const Relation* latest_table = catalog->find_relation(table.oid);
    return latest_table != nullptr &&
           std::ranges::count(latest_table->list_pending_oids(), pending_oid) != 0;
  };
  retry_after_background_work(context, table, is_pending,
                              "The result depends on an index or constraint that is being added.");
}

void retry_after_background_work(const StatementContext& context, const Relation& table,
                                 absl::FunctionRef<bool(Transaction&)> is_pending,
                                 std::string_view detail) {
  const auto is_pending_in_latest_snapshot = [&] {
    SchemaService& service = SchemaSession::from_context(context).get_service();
    Transaction latest = service.get_transaction_manager().begin({.starts_with_write = true});
    return is_pending(latest);
  };
  Transaction& transaction = *context.transaction;
  TransactionClient* client = transaction.get_client();
  const Duration timeout = client != nullptr ? client->get_lock_timeout() : Duration::zero();
  const MonotonicTime start_time = SystemClock().get_monotonic_time();
  const WaitScope wait(WaitEvent::lock);
  while (!transaction.is_replay() && is_pending_in_latest_snapshot()) {
    // The sequencer does not know of this wait, so it would not detect a deadlock.
    if (client == nullptr || transaction.get_locks().has_explicit_locks() ||
        (timeout > Duration::zero() &&
         SystemClock().get_monotonic_time() - start_time >= timeout)) {
      throw SqlError(SqlState::lock_not_available,
                     fmt::format("could not obtain lock on relation \"{}\"", table.name))
          .with_detail(std::string(detail));
    }
    sleep_for(poll_interval);
    if (client->is_interrupted() || client->is_abandoned()) {
      client->throw_interruption();
    }
    transaction.check_primary();
  }
  throw ConflictError(make_descriptor_key(table.oid), {},
                      transaction.get_snapshot_sequence_number());
}

}  // namespace quorate::sql
