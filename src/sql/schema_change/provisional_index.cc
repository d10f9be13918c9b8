#include "sql/schema_change/provisional_index.h"

#include <algorithm>
#include <utility>

#include <absl/strings/str_replace.h>

#include "common/assert.h"
#include "sql/catalog/standalone_context.h"
#include "sql/copy/load_storage.h"
#include "sql/ddl/drop.h"
#include "sql/schema_change/existing_rows.h"
#include "sql/schema_change/online_change.h"
#include "transaction/catalog_merge.h"
#include "transaction/locks/transaction_locks.h"
#include "transaction/row_deadlines.h"
#include "transaction/transaction_client.h"
#include "transaction/transaction_manager.h"

namespace quorate::sql {
namespace {

// A smaller table is indexed in less time than the commits of an online build take.
constexpr std::size_t min_table_size = std::size_t{256} << 10U;

bool try_lock_index(Transaction& transaction, Oid index_oid) {
  return transaction.get_locks().lock_advisory_key(make_progress_key(index_oid),
                                                   LockMode::exclusive, AdvisoryScope::transaction,
                                                   LockWaitPolicy::no_wait);
}

// A transaction beside the client's, with the committed catalog.
struct SeparateTransaction : StandaloneContext {
  SeparateTransaction(SchemaService& service, const TransactionOptions& options)
      : StandaloneContext(service, {}),
        transaction(service.get_transaction_manager().begin(options)) {
    context.transaction = &transaction;
    session.refresh_catalog();
  }

  Transaction transaction;
};

// Nothing cancels a removal, and no deadlock detection sees it. The supervisor repeats one that has
// timed out.
struct RemovalClient final : TransactionClient {
  [[nodiscard]] bool is_interrupted() const override { return false; }
  [[noreturn]] void throw_interruption() override {
    QUORATE_UNREACHABLE("a removal has no interrupts");
  }
  [[nodiscard]] Duration get_lock_timeout() const override {
    return std::chrono::milliseconds(500);
  }
};

// Returns the entry of the commit, or zero if `table` differs from its committed form in a way that
// matters to an index.
SequenceNumber commit_provisional_index(DdlContext& ddl, const Relation& table, Index index) {
  SeparateTransaction separate(
      SchemaSession::from_context(ddl.context).get_service(),
      {.client = ddl.context.transaction->get_client(),
       .session_locks = &ddl.context.transaction->get_locks().get_session()});
  const Relation* committed = separate.context.catalog->find_relation(table.oid);
  // The block's commit will overwrite this key, and with a merge no other.
  const bool is_merging = CatalogMerge(*ddl.context.transaction).is_enabled();
  const std::string key = make_descriptor_key(is_merging ? table.oid : catalog_header_oid);
  const auto encode_row_format = [](const Relation& relation) {
    return encode(relation.columns, relation.expiry, relation.get_clustered_index());
  };
  if (committed == nullptr || encode_row_format(*committed) != encode_row_format(table) ||
      separate.transaction.read_commit_sequence_number(key) !=
          ddl.context.transaction->read_commit_sequence_number(key) ||
      !try_lock_index(*ddl.context.transaction, index.oid)) {
    return {};
  }
  CatalogEditor editor(separate.context, is_merging);
  // The block's identifiers stay reserved even if it rolls back.
  editor.raise_allocators({.next_oid = index.oid + 2, .next_storage_id = index.storage_id + 1});
  index.name = Index::make_provisional_name(index.oid);
  index.is_ready = false;
  editor.edit_relation(table.oid, [&](Relation& edited) { edited.indexes.push_back(index); });
  editor.finish();
  return separate.transaction.commit();
}

bool can_build_online(DdlContext& ddl, const Relation& table, const Index& index) {
  Transaction& transaction = *ddl.context.transaction;
  const auto has_used_index = [&](const Index& existing) {
    const std::string prefix = make_storage_prefix(existing.storage_id);
    const std::string end = get_prefix_end(prefix);
    return transaction.has_used_range({prefix, end}) || transaction.has_earlier_read({prefix, end});
  };
  // An expression could name a type that only this block has.
  // A rollback to a savepoint would restore a catalog that lacks the provisional index.
  // After a load, the committed catalog is one that only this block may change.
  // A pinned snapshot would never show the index's entries.
  return ddl.context.is_in_block && !ddl.context.has_savepoints &&
         !transaction.is_snapshot_pinned() && !has_attached_load(transaction) &&
         (!index.has_expressions() || transaction.get_catalog_version()) &&
         table.list_pending_oids().empty() && std::ranges::none_of(table.indexes, has_used_index) &&
         measure_table(ddl.context, table, min_table_size) > min_table_size;
}

}  // namespace

bool try_build_provisional_index(DdlContext& ddl, const Relation& table, const Index& index) try {
  if (!can_build_online(ddl, table, index)) {
    return false;
  }
  // The separate commit changes the descriptor, and would hide a change since an earlier query.
  ddl.context.transaction->renew_earlier_read(make_descriptor_key(table.oid));
  SchemaSession& session = SchemaSession::from_context(ddl.context);
  SchemaService& service = session.get_service();
  session.add_cleanup_task([&service, table_oid = table.oid, index_oid = index.oid] {
    drop_abandoned_index(service, table_oid, index_oid);
  });
  const SequenceNumber entry = commit_provisional_index(ddl, table, index);
  if (!entry) {
    return false;
  }
  ddl.context.transaction->record_effect(Effect::separate_commit);
  // The build reads later snapshots than that entry, so its errors need no confirmation.
  ddl.context.is_snapshot_current = true;
  StandaloneContext builder(service, ddl.context.evaluation->check_interrupts,
                            WorkerOrigin(ddl.context));
  run_online_change(builder.context, table.oid, index.oid, builder.memory.get(),
                    ddl.context.transaction->get_client(),
                    &ddl.context.transaction->get_locks().get_session());
  // The block overwrites that entry's descriptors.
  ddl.context.transaction->ignore_own_commit(entry);
  if (!ddl.context.transaction->refresh_snapshot()) {
    throw_sql_error(SqlState::serialization_failure,
                    "the snapshot precedes the build of index \"{}\"", index.name);
  }
  // The build has copied the committed deadlines.
  ddl.context.transaction->get_deadlines().repeat_ttl_changes(
      make_storage_prefix(table.get_clustered_index().storage_id),
      make_storage_prefix(index.storage_id));
  const std::string progress_prefix = make_progress_key(index.oid);
  ddl.context.transaction->discard_range({progress_prefix, get_prefix_end(progress_prefix)});
  return true;
} catch (SqlError& error) {
  for (std::string* text : {&error.message, &error.constraint_name}) {
    absl::StrReplaceAll({{Index::make_provisional_name(index.oid), index.name}}, text);
  }
  throw;
} catch (const CommitOutcomeUnknownError&) {
  // The block itself has not committed.
  throw NotPrimaryError();
}

void drop_abandoned_index(SchemaService& service, Oid table_oid, Oid index_oid) {
  RemovalClient client;
  while (true) {
    SeparateTransaction separate(service, {.client = &client});
    const Relation* table = separate.context.catalog->find_relation(table_oid);
    if (table == nullptr || !table->has_provisional_index(index_oid) ||
        !try_lock_index(separate.transaction, index_oid)) {
      return;
    }
    CatalogEditor editor(separate.context, /*prefers_merge=*/true);
    editor.edit_relation(table_oid, [&](Relation& edited) { erase_index(edited, index_oid); });
    editor.finish();
    try {
      separate.transaction.commit();
      return;
    } catch (const ConflictError&) {
      continue;
    }
  }
}

}  // namespace quorate::sql
