#include "sql/copy/load_storage.h"

#include <algorithm>
#include <utility>

#include <absl/hash/hash.h>

#include "common/random.h"
#include "runtime/thread_allocations.h"
#include "sql/ddl/catalog_editor.h"
#include "sql/table/index_zones.h"
#include "sql/table/table_lock.h"
#include "transaction/catalog_merge.h"
#include "transaction/limits.h"
#include "transaction/row_deadlines.h"

namespace quorate::sql {
namespace {

// Followed by the first storage identifier. The value is the number of identifiers.
constexpr std::string_view reservation_key_prefix = "\x01r";

std::string make_reservation_key(StorageId first_storage_id) {
  return std::string(reservation_key_prefix) + encode(first_storage_id);
}

// A lock on `key` itself would block the commit that writes it.
bool try_lock_reservation(Transaction& transaction, const std::string& key) {
  return transaction.get_locks().lock_advisory_key(
      key + 'l', LockMode::exclusive, AdvisoryScope::transaction, LockWaitPolicy::no_wait);
}

// The reservation is lost with its lock, such as while this node is cut off.
void require_reservation(Transaction& transaction, StorageId first_storage_id) {
  const std::string key = make_reservation_key(first_storage_id);
  if (!transaction.contains(key, {ReadIntent::certified, Visibility::latest})) {
    throw ConflictError(key, {}, transaction.get_snapshot_sequence_number());
  }
}

void require_condition(bool is_met, std::string_view reason) {
  if (!is_met) {
    throw SqlError(
        SqlState::program_limit_exceeded,
        fmt::format("transaction writes more than the limit of {} MiB", max_mutations_size >> 20U))
        .with_detail(fmt::format("COPY can write more only {}.", reason))
        .with_hint("Split the input, and commit after each part.");
  }
}

Cursor scan_own_rows(const StatementContext& context, std::string_view prefix) {
  return context.transaction->scan_prefix(prefix, ScanDirection::forward,
                                          {ReadIntent::uncertified, Visibility::latest});
}

void refresh_snapshot(Transaction& transaction) {
  require_condition(transaction.refresh_snapshot(), "in a transaction without open cursors");
}

}  // namespace

LoadStorage::BatchLane::~BatchLane() {
  is_cancelled = true;
}

LoadStorage::LoadStorage(const Relation& table, StatementContext& context)
    : table_(table),
      context_(context),
      transaction_manager_(
          SchemaSession::from_context(context).get_service().get_transaction_manager()) {
  Transaction& transaction = *context.transaction;
  SchemaSession& session = SchemaSession::from_context(context);
  require_condition(!session.has_deferred_checks(), "in a transaction without deferred checks");
  // As for any schema change.
  transaction.keep_snapshot();
  require_empty_table();
  lock_committed_table(context, table, LockMode::share_row_exclusive, LockWaitPolicy::wait);
  // A writer that has come first ends the load now, rather than at its commit.
  refresh_snapshot(transaction);
  for (const Index& index : table.indexes) {
    old_storage_ids_.push_back(index.storage_id);
  }
  std::ranges::sort(old_storage_ids_);
  transaction.record_effect(Effect::separate_commit);
  session.add_cleanup_task([&manager = transaction_manager_] { drop_abandoned_loads(manager); });
  reserve_storage();
  for (std::size_t offset = 0; const StorageId old_storage_id : old_storage_ids_) {
    insert_options_.prefix_replacements.emplace_back(
        make_storage_prefix(old_storage_id), make_storage_prefix(first_storage_id_ + offset++));
  }
  insert_options_.check_interrupts = [this] { lane_.tasks.check_cancellation(); };
  written_rows_hash_ = hash_written_rows();
  start_batch(sort_batch(read_written_rows()));
}

void LoadStorage::require_empty_table() const {
  const std::string prefix = make_storage_prefix(table_.get_clustered_index().storage_id);
  require_condition(!context_.transaction->fork_reader(nullptr).scan_prefix(prefix).next(),
                    "into an empty table");
  context_.transaction->certify_range({prefix, get_prefix_end(prefix)});
}

void LoadStorage::reserve_storage() {
  Transaction& transaction = *context_.transaction;
  const std::string header_key = make_descriptor_key(catalog_header_oid);
  // Its commit may then overwrite the header, and no rollback may restore one without the
  // reservation. A merge keeps the reservation either way.
  const bool has_used_header = !CatalogMerge(transaction).is_enabled() &&
                               transaction.has_used_range({header_key, header_key + '\0'});
  require_condition(!has_used_header || !context_.has_savepoints,
                    "in a transaction that has no savepoint or has run no schema change");
  while (true) {
    // An earlier load of the transaction has locked the header.
    Transaction separate =
        transaction_manager_.begin({.client = transaction.get_client(),
                                    .session_locks = &transaction.get_locks().get_session()});
    CatalogHeader header = read_catalog_header(separate).value();
    const SequenceNumber header_entry = separate.read_commit_sequence_number(header_key);
    if (has_used_header && header_entry != transaction.read_commit_sequence_number(header_key)) {
      throw ConflictError(header_key, header_entry, transaction.get_snapshot_sequence_number());
    }
    first_storage_id_ = std::max(header.next_storage_id, SchemaSession::from_context(context_)
                                                             .get_uncertified_catalog()
                                                             ->get_header()
                                                             .next_storage_id);
    // Another load may be reserving the same identifiers.
    while (!try_lock_reservation(transaction, make_reservation_key(first_storage_id_))) {
      first_storage_id_ = first_storage_id_ + 1;
    }
    header.next_storage_id = first_storage_id_ + old_storage_ids_.size();
    const std::uint64_t old_version = std::exchange(header.version, generate_random_id());
    write_catalog_header(separate, header);
    write_catalog_change(separate, {old_version, header.version});
    separate.put(make_reservation_key(first_storage_id_), encode(old_storage_ids_.size()));
    try {
      if (const SequenceNumber entry = separate.commit(); has_used_header) {
        transaction.ignore_own_commit(entry);
      }
      return;
    } catch (const ConflictError&) {
      continue;
    } catch (const CommitOutcomeUnknownError&) {
      // The client's transaction has not committed.
      throw NotPrimaryError();
    }
  }
}

std::vector<RowSegment> LoadStorage::read_written_rows() const {
  Transaction& transaction = *context_.transaction;
  RowSegmentBuilder builder;
  for (const StorageId storage_id : old_storage_ids_) {
    for (Cursor cursor = scan_own_rows(context_, make_storage_prefix(storage_id)); cursor.next();
         context_.check_interrupts()) {
      builder.add_put(cursor.get_key(), cursor.get_value(), cursor.get_expiry(), 0);
    }
  }
  std::vector<RowSegment> segments;
  const auto build_segment = [&](std::size_t, const BackgroundTasks&) {
    segments.push_back(
        std::move(builder).build_segment(BulkInserter(transaction).get_memory_pool()));
  };
  if (builder.get_encoded_size() > 0) {
    run_background_tasks(1, 1, build_segment, context_.evaluation->check_interrupts);
  }
  return segments;
}

std::size_t LoadStorage::hash_written_rows() const {
  std::size_t hash = 0;
  for (Cursor cursor =
           scan_own_rows(context_, make_storage_prefix(table_.get_clustered_index().storage_id));
       cursor.next(); context_.check_interrupts()) {
    hash = absl::HashOf(hash, cursor.get_key(), cursor.get_value());
  }
  return hash;
}

// The entries were computed with the rules of the old storage.
void LoadStorage::copy_zone_rules() const {
  std::vector<std::pair<std::string, std::string>> rules;
  for (std::size_t offset = 0; offset < old_storage_ids_.size(); ++offset) {
    const std::string prefix = make_index_zone_prefix(old_storage_ids_[offset]);
    for (Cursor cursor = scan_own_rows(context_, prefix); cursor.next();) {
      rules.emplace_back(make_index_zone_prefix(first_storage_id_ + offset)
                             .append(cursor.get_key().substr(prefix.size())),
                         cursor.get_value());
    }
  }
  for (const auto& [key, definition] : rules) {
    context_.transaction->put(key, definition);
  }
}

std::vector<RowSegment> LoadStorage::sort_batch(const std::vector<RowSegment>& segments) const {
  return BulkInserter(*context_.transaction)
      .sort_rows(segments,
                 {insert_options_.prefix_replacements, context_.evaluation->check_interrupts});
}

void LoadStorage::start_batch(std::vector<RowSegment> segments) {
  // Without the table's lock the load cannot commit, however many batches follow.
  context_.transaction->get_locks().throw_if_lock_lost();
  lane_.tasks.submit_task([this, segments = std::move(segments)](std::size_t) mutable {
    // Other threads free what a commit allocates, so it must not add up as the session's.
    const std::int64_t initial_size = get_fiber_allocated_size();
    commit_batch(std::move(segments));
    add_thread_allocated_size(initial_size - get_fiber_allocated_size());
  });
}

void LoadStorage::commit_batch(std::vector<RowSegment> segments) try {
  Transaction batch = transaction_manager_.begin({.starts_with_write = true, .client = &lane_});
  require_reservation(batch, first_storage_id_);
  for (const RowSegment& segment : segments) {
    for (std::size_t index = 0; table_.expiry && index < segment.get_count(); ++index) {
      if (const WallTime expiry = segment.get_put(index).expiry; expiry != expired_put_expiry) {
        earliest_deadline_ = std::min(earliest_deadline_, expiry);
      }
    }
  }
  duplicate_ = BulkInserter(batch).insert_sorted_rows(std::move(segments), insert_options_);
  if (!duplicate_) {
    batch.commit();
  }
} catch (const CommitOutcomeUnknownError&) {
  throw NotPrimaryError();
}

std::optional<DuplicateKey> LoadStorage::wait_for_batch() {
  if (lane_.tasks.get_pending_count() > 0) {
    lane_.tasks.wait_for_oldest_task(context_.evaluation->check_interrupts);
  }
  return duplicate_;
}

StorageId LoadStorage::get_new_storage_id(const Index& index) const {
  return first_storage_id_ +
         (std::ranges::find(old_storage_ids_, index.storage_id) - old_storage_ids_.begin());
}

void LoadStorage::attach_to_table() {
  Transaction& transaction = *context_.transaction;
  require_condition(hash_written_rows() == written_rows_hash_,
                    "if no function writes to the table meanwhile");
  copy_zone_rules();
  // Otherwise any schema change between this one and the commit would undo the whole load.
  const std::string header_key = make_descriptor_key(catalog_header_oid);
  transaction.get_locks().lock_range({header_key, header_key + '\0'}, header_key,
                                     LockMode::share_row_exclusive, LockWaitPolicy::wait);
  refresh_snapshot(transaction);
  require_reservation(transaction, first_storage_id_);
  transaction.remove(make_reservation_key(first_storage_id_));
  // A row whose ttl_column is overdue is legal input.
  transaction.get_deadlines().adopt_rows(
      make_storage_prefix(get_new_storage_id(table_.get_clustered_index())), earliest_deadline_,
      /*requires_live_rows=*/table_.expiry && !table_.expiry->column);
  SchemaSession::from_context(context_).refresh_catalog();
  transaction.record_effect(Effect::schema_change);
  CatalogEditor editor(context_, /*prefers_merge=*/CatalogMerge(transaction).is_enabled());
  // A header that this transaction wrote earlier lacks the reservation.
  editor.raise_allocators({.next_storage_id = first_storage_id_ + old_storage_ids_.size()});
  editor.edit_relation(table_.oid, [&](Relation& edited) {
    for (Index& index : edited.indexes) {
      index.storage_id = get_new_storage_id(index);
    }
  });
  editor.finish();
}

bool has_attached_load(Transaction& transaction) {
  return transaction.has_written_in(
      {reservation_key_prefix, get_prefix_end(reservation_key_prefix)});
}

void drop_abandoned_loads(TransactionManager& transaction_manager) {
  Transaction reader = transaction_manager.begin();
  for (Cursor cursor = reader.scan_prefix(reservation_key_prefix); cursor.next();) {
    const std::string key(cursor.get_key());
    Transaction transaction = transaction_manager.begin();
    std::string value;
    if (!try_lock_reservation(transaction, key) ||
        !transaction.get(key, value, {ReadIntent::certified, Visibility::latest})) {
      continue;
    }
    const auto first_storage_id =
        decode<StorageId>(std::string_view(key).substr(reservation_key_prefix.size()));
    transaction.remove(key);
    for (std::size_t offset = 0; offset < decode<std::size_t>(value); ++offset) {
      const std::string prefix = make_storage_prefix(first_storage_id + offset);
      transaction.discard_range({prefix, get_prefix_end(prefix)});
    }
    transaction.commit();
  }
}

}  // namespace quorate::sql
