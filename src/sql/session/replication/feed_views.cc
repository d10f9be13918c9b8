#include "sql/session/replication/feed_views.h"

#include "sql/catalog/database.h"
#include "sql/catalog/predefined_roles.h"
#include "sql/feed/replication_slots.h"
#include "sql/feed/subscription_state.h"
#include "sql/feed/wire_fields.h"
#include "sql/session/monitoring/activity_views.h"
#include "sql/session/replication/peer_log.h"
#include "sql/session/statements/statement_environment.h"
#include "sql/system/system_tables.h"
#include "sql/system/virtual_table.h"
#include "sql/types/log_position.h"
#include "transaction/snapshot_reads.h"

namespace quorate::sql {
namespace {

using RowConsumer = absl::FunctionRef<void(std::span<const Value>)>;

void emit_cells(RowConsumer emit_row, std::initializer_list<Cell> cells) {
  std::vector<Value> row;
  std::ranges::transform(cells, std::back_inserter(row), &Cell::value);
  emit_row(row);
}

LogStatusRequest list_required_positions(Transaction& transaction,
                                         std::span<const ReplicationSlot> slots) {
  LogStatusRequest request;
  for (const ReplicationSlot& slot : slots) {
    request.positions.push_back(find_required_position(transaction, slot));
  }
  return request;
}

// The bytes by which the node's log can grow before it evicts what the slot needs. Nullopt if it
// lacks that. `index` is that of the slot's position in the request.
std::optional<std::uint64_t> get_safe_size(const PeerLogStatus& node, const ReplicationSlot& slot,
                                           std::size_t index) {
  const std::optional<std::uint64_t> size = node.required_sizes.at(index);
  return size && slot.history_id == node.log.history_id
             ? std::optional(node.log.retention_size - std::min(*size, node.log.retention_size))
             : std::nullopt;
}

void list_slots(StatementContext& context, RowConsumer emit_row) {
  Engine::State& engine = context.evaluation->get_service<StatementEnvironment>().get_engine();
  TransactionManager& manager = engine.transaction_manager;
  const auto users = list_slot_users(manager, context.transaction->get_client());
  Transaction latest = manager.begin();
  const std::vector<ReplicationSlot> slots = read_slots(latest);
  const LogStatusRequest request = list_required_positions(latest, slots);
  const PeerLogStatus own_status = get_own_log_status(engine, request);
  std::optional<std::vector<PeerLogStatus>> peers;
  for (std::size_t index = 0; index < slots.size(); ++index) {
    const ReplicationSlot& slot = slots[index];
    const bool is_active = users.contains(slot.name);
    if (slot.is_temporary && !is_active) {
      continue;
    }
    const Database* database = context.catalog->find_database(slot.database_oid);
    std::optional<std::uint64_t> safe_size = get_safe_size(own_status, slot, index);
    if (!safe_size) {
      if (!peers) {
        peers = fetch_peer_log_statuses(engine, request);
      }
      for (const PeerLogStatus& peer : *peers) {
        safe_size = std::max(safe_size, get_safe_size(peer, slot, index));
      }
    }
    emit_cells(emit_row,
               {slot.name, slot.plugin, "logical", slot.database_oid,
                make_nullable_text(database != nullptr ? database->name : ""), slot.is_temporary,
                is_active, is_active ? std::optional(users.at(slot.name)) : std::nullopt,
                make_log_position(get_end_lsn(slot.restart_entry)),
                make_log_position(get_end_lsn(slot.confirmed_entry)),
                safe_size ? "reserved" : "lost", safe_size, false});
  }
}

// The age of the first entry after `lsn`. NULL if the consumer has reported none or all.
Value compute_lag(const TransactionManager& manager, Lsn lsn, Lsn sent_lsn) {
  std::optional<WallTime> time;
  if (lsn != 0 && lsn < sent_lsn) {
    run_on_reader_thread([&] { time = manager.read_entry_timestamp(get_last_entry(lsn) + 1); });
  }
  return time ? Value::from_interval(
                    {std::max(SystemClock().get_wall_time() - *time, Duration::zero()).count()})
              : Value();
}

void list_senders(StatementContext& context, RowConsumer emit_row) {
  Engine::State& engine = context.evaluation->get_service<StatementEnvironment>().get_engine();
  for (const auto& record : engine.sessions.list_sessions()) {
    std::unique_lock lock(record->mutex);
    if (!record->replication ||
        !can_monitor_role(*context.catalog, context.role_oid, record->role_oid)) {
      continue;
    }
    const ReplicationProgress progress = *record->replication;
    const std::string application_name = record->activity.application_name;
    lock.unlock();
    const auto make_lsn = [&](std::size_t index) {
      return progress.reported_lsns[index] != 0 ? make_log_position(progress.reported_lsns[index])
                                                : Value();
    };
    const auto make_lag = [&](std::size_t index) {
      return compute_lag(engine.transaction_manager, progress.reported_lsns[index],
                         progress.sent_lsn);
    };
    emit_cells(
        emit_row,
        {record->key.process_id, record->role_oid, record->user_name, application_name,
         make_client_address(record->client_address), record->client_port,
         Value::from_integer(convert_to_timestamp(record->start_time)),
         progress.has_caught_up ? "streaming" : "catchup", make_log_position(progress.sent_lsn),
         make_lsn(0), make_lsn(1), make_lsn(2), make_lag(0), make_lag(1), make_lag(2), 0, "async",
         progress.reply_time != 0 ? Value::from_integer(progress.reply_time) : Value()});
  }
}

void list_subscriptions(StatementContext& context, RowConsumer emit_row) {
  // An error may quote a row.
  const bool shows_errors = is_superuser(*context.catalog, context.role_oid);
  for (const auto& [database_oid, database] : context.catalog->get_databases()) {
    for (const Subscription& subscription : database->subscriptions) {
      const SubscriptionState state =
          read_subscription_state(*context.transaction, subscription.oid);
      const bool is_copying =
          std::ranges::any_of(subscription.tables, [](const auto& table) { return !table.second; });
      const auto make_time = [](std::int64_t time) {
        return time != 0 ? Value::from_integer(time) : Value();
      };
      emit_cells(emit_row,
                 {database->name, subscription.name,
                  !subscription.is_enabled ? "disabled"
                  : state.error            ? "failed"
                  : is_copying             ? "copying"
                                           : "streaming",
                  make_log_position(state.applied_lsn), make_time(state.source_time),
                  make_time(state.apply_time),
                  make_nullable_text(state.error ? format_sqlstate(state.error->sqlstate) : ""),
                  make_nullable_text(state.error && shows_errors ? state.error->message : ""),
                  make_nullable_text(state.error && shows_errors ? state.error->detail : ""),
                  state.error_lsn != 0 ? make_log_position(state.error_lsn) : Value()});
    }
  }
}

}  // namespace

void add_feed_views(std::vector<Relation>& tables) {
  using namespace types;
  tables.push_back(make_virtual_table(pg_catalog_schema_oid, "pg_replication_slots",
                                      {{"slot_name", name},
                                       {"plugin", name},
                                       {"slot_type", text},
                                       {"datoid", oid},
                                       {"database", name},
                                       {"temporary", boolean},
                                       {"active", boolean},
                                       {"active_pid", int4},
                                       {"restart_lsn", pg_lsn},
                                       {"confirmed_flush_lsn", pg_lsn},
                                       {"wal_status", text},
                                       {"safe_wal_size", int8},
                                       {"two_phase", boolean}},
                                      list_slots));
  tables.push_back(make_virtual_table(pg_catalog_schema_oid, "pg_stat_replication",
                                      {{"pid", int4},
                                       {"usesysid", oid},
                                       {"usename", name},
                                       {"application_name", text},
                                       {"client_addr", inet},
                                       {"client_port", int4},
                                       {"backend_start", timestamptz},
                                       {"state", text},
                                       {"sent_lsn", pg_lsn},
                                       {"write_lsn", pg_lsn},
                                       {"flush_lsn", pg_lsn},
                                       {"replay_lsn", pg_lsn},
                                       {"write_lag", interval},
                                       {"flush_lag", interval},
                                       {"replay_lag", interval},
                                       {"sync_priority", int4},
                                       {"sync_state", text},
                                       {"reply_time", timestamptz}},
                                      list_senders));
  tables.push_back(make_virtual_table(quorate_schema_oid, "subscriptions",
                                      {{"database_name", name},
                                       {"name", name},
                                       {"state", text},
                                       {"applied_lsn", pg_lsn},
                                       {"source_time", timestamptz},
                                       {"apply_time", timestamptz},
                                       {"error_code", text},
                                       {"error_message", text},
                                       {"error_detail", text},
                                       {"error_lsn", pg_lsn}},
                                      list_subscriptions));
}

void collect_feed_statistics(Engine::State& engine, EngineStatistics& statistics) try {
  Transaction transaction = engine.transaction_manager.begin();
  std::vector<ReplicationSlot> slots = read_slots(transaction);
  std::erase_if(slots, [](const ReplicationSlot& slot) { return slot.is_temporary; });
  const PeerLogStatus status =
      get_own_log_status(engine, list_required_positions(transaction, slots));
  for (std::size_t index = 0; index < slots.size(); ++index) {
    const std::uint64_t safe_size = get_safe_size(status, slots[index], index).value_or(0);
    statistics.slot_retention_ratio = std::max(
        statistics.slot_retention_ratio,
        safe_size > 0
            ? 1 - static_cast<double>(safe_size) / static_cast<double>(status.log.retention_size)
            : 1);
  }
  statistics.failed_subscription_count = count_failed_subscriptions(transaction);
} catch (const TransactionError&) {
  return;
}

}  // namespace quorate::sql
