#include "sql/session/replication/feed_session.h"

#include "common/random.h"
#include "sql/catalog/privileges.h"
#include "sql/ddl/slot_publications.h"
#include "sql/session/session_state.h"

namespace quorate::sql {
namespace {

constexpr std::size_t max_exported_snapshot_count = 100;

}  // namespace

std::string SnapshotRegistry::add_snapshot(ExportedSnapshot exported) {
  const std::uint64_t bits = generate_random_id();
  std::string id = fmt::format("{:08X}-{:08X}-1", bits >> 32U, bits & UINT32_MAX);
  const std::scoped_lock lock(mutex_);
  snapshots_.emplace(id, std::move(exported));
  return id;
}

void SnapshotRegistry::remove_snapshot(const std::string& id) {
  const std::scoped_lock lock(mutex_);
  snapshots_.erase(id);
}

SnapshotRegistry::ExportedSnapshot SnapshotRegistry::find_snapshot(const std::string& id) {
  const std::scoped_lock lock(mutex_);
  const auto found = snapshots_.find(id);
  return found != snapshots_.end() ? found->second : ExportedSnapshot{};
}

FeedSession& FeedSession::from_session(SessionState& session) {
  if (!session.feed) {
    session.feed = std::make_shared<FeedSession>(session);
  }
  return *session.feed;
}

void FeedSession::require_replication_role() const {
  const Role* role =
      session.environment.get_catalog().find_role(session.environment.get_context().role_oid);
  if (role == nullptr || !(role->is_superuser || role->can_replicate)) {
    throw SqlError(SqlState::insufficient_privilege,
                   "must be superuser or replication role to use replication slots or connections");
  }
}

void FeedSession::create_slot(const std::string& name, std::string_view plugin, bool is_temporary,
                              absl::FunctionRef<SequenceNumber()> take_snapshot) {
  require_replication_role();
  if (plugin != "pgoutput" && plugin != test_decoding_plugin) {
    throw make_unsupported_error(fmt::format("output plugin \"{}\"", plugin))
        .with_hint("Use pgoutput or test_decoding.");
  }
  if (temporary_slots.contains(name)) {
    throw_sql_error(SqlState::duplicate_object, "replication slot \"{}\" already exists", name);
  }
  Engine::State& engine = session.environment.get_engine();
  std::shared_ptr<AcquiredSlot> slot = lock_slot(name);
  const Oid database_oid = session.environment.get_context().database_oid;
  if (plugin == test_decoding_plugin) {
    // The slot's publication would conflict with those writes, and wait for those locks. A write
    // without an effect conflicts too, because the commit certifies its table's descriptor.
    if (Transaction* attempt = session.transaction.find_attempt();
        attempt != nullptr && (attempt->has_writes() || attempt->requires_certification() ||
                               attempt->get_locks().has_table_or_row_locks())) {
      throw SqlError(SqlState::active_sql_transaction,
                     "cannot create logical replication slot in transaction that has performed "
                     "writes or locked a table or row");
    }
    create_slot_publication(engine.schema_service, database_oid, name, session.monitor);
    session.transaction.follow_separate_commit();
  }
  // It must not follow the slot's own snapshot.
  const SequenceNumber restart_entry = [&] {
    Transaction transaction = engine.transaction_manager.begin({.client = &session.monitor});
    return find_restart_entry(transaction);
  }();
  slot->create_slot({.database_oid = database_oid,
                     .history_id = engine.options.get_log_status().history_id,
                     .confirmed_entry = take_snapshot(),
                     .is_temporary = is_temporary,
                     .plugin = std::string(plugin),
                     .restart_entry = restart_entry});
  if (is_temporary) {
    temporary_slots.emplace(name, std::move(slot));
  }
}

std::shared_ptr<AcquiredSlot> FeedSession::acquire_slot(const std::string& name) {
  require_replication_role();
  if (const auto found = temporary_slots.find(name); found != temporary_slots.end()) {
    return found->second;
  }
  std::shared_ptr<AcquiredSlot> slot = lock_slot(name);
  slot->load_slot();
  return slot;
}

std::shared_ptr<AcquiredSlot> FeedSession::lock_slot(const std::string& name) {
  const auto found = dropped_slots.find(name);
  return found != dropped_slots.end()
             ? found->second
             : std::make_shared<AcquiredSlot>(session.environment.get_engine().transaction_manager,
                                              name, session.monitor);
}

void FeedSession::drop_slot(const std::string& name) {
  std::shared_ptr<AcquiredSlot> slot = acquire_slot(name);
  slot->drop_slot();
  temporary_slots.erase(name);
  if (slot->get_slot().plugin != test_decoding_plugin) {
    return;
  }
  dropped_slots[name] = std::move(slot);
  // SubscriptionSupervisor repeats it after a failure.
  session.environment.get_schema().add_cleanup_task([this] {
    dropped_slots.clear();
    drop_unused_slot_publications(session.environment.get_engine().schema_service,
                                  &session.monitor);
  });
}

void FeedSession::require_valid_slot(const AcquiredSlot& slot) const {
  slot.require_valid_slot(session.environment.get_engine().options.get_log_status(),
                          session.environment.get_context().database_oid);
}

std::string FeedSession::export_snapshot() {
  const StatementContext& context = session.environment.get_context();
  if (session.savepoints.find_innermost() != nullptr) {
    throw SqlError(SqlState::active_sql_transaction,
                   "cannot export a snapshot from a subtransaction");
  }
  if (exported_ids.size() >= max_exported_snapshot_count) {
    throw_sql_error(SqlState::program_limit_exceeded,
                    "a transaction cannot export more than {} snapshots",
                    max_exported_snapshot_count);
  }
  if (!context.transaction->is_read_committed()) {
    snapshot_pin.emplace(*context.transaction);
  }
  const std::shared_ptr<const Snapshot> snapshot = context.transaction->share_snapshot();
  std::string& id = exported_ids[snapshot->get_sequence_number()];
  if (id.empty()) {
    id = session.environment.get_engine().snapshots->add_snapshot({snapshot, context.database_oid});
  }
  return id;
}

void FeedSession::import_snapshot(const std::string& id) {
  const auto exported = session.environment.get_engine().snapshots->find_snapshot(id);
  if (!exported.snapshot) {
    throw SqlError(SqlState::invalid_parameter_value,
                   fmt::format("invalid snapshot identifier: \"{}\"", id))
        .with_hint(
            "A snapshot exists only on the node that exported it, until its transaction ends.");
  }
  if (exported.database_oid != session.environment.get_context().database_oid) {
    throw SqlError(SqlState::feature_not_supported,
                   "cannot import a snapshot from a different database");
  }
  fix_snapshot("SET TRANSACTION SNAPSHOT", exported.snapshot);
}

Transaction& FeedSession::fix_snapshot(std::string_view command_name,
                                       const std::shared_ptr<const Snapshot>& imported) {
  if (!session.is_in_statement_group() || session.transaction.has_used_snapshot ||
      session.savepoints.find_innermost() != nullptr) {
    throw_sql_error(SqlState::active_sql_transaction,
                    "{} must be called in a transaction block, before any query", command_name);
  }
  if (session.environment.get_settings().get_isolation_level() == IsolationLevel::read_committed) {
    throw_sql_error(SqlState::feature_not_supported,
                    "{} requires isolation level SERIALIZABLE or REPEATABLE READ", command_name);
  }
  // A rerun would take another snapshot.
  session.record_effect(Effect::external);
  session.transaction.replace_attempt(imported);
  session.transaction.mark_snapshot_used();
  Transaction& attempt = *session.transaction.find_attempt();
  snapshot_pin.emplace(attempt);
  return attempt;
}

void FeedSession::finish_transaction() {
  snapshot_pin.reset();
  for (const auto& entry : std::exchange(exported_ids, {})) {
    session.environment.get_engine().snapshots->remove_snapshot(entry.second);
  }
}

void FeedSession::release_slot_snapshot() {
  if (!slot_snapshot_id.empty()) {
    session.environment.get_engine().snapshots->remove_snapshot(
        std::exchange(slot_snapshot_id, {}));
  }
}

}  // namespace quorate::sql
