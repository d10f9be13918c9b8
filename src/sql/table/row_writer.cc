#include "sql/table/row_writer.h"

#include <algorithm>
#include <atomic>
#include <chrono>
#include <tuple>

#include "common/assert.h"
#include "common/random.h"
#include "sql/catalog/catalog_store.h"
#include "sql/catalog/schema_session.h"
#include "sql/table/change_capture.h"
#include "sql/table/external_value_writer.h"
#include "sql/table/inherited_index.h"
#include "sql/table/pending_change_wait.h"
#include "sql/table/row_expiry.h"
#include "sql/table/table_keys.h"
#include "sql/table/violations.h"
#include "sql/table/write_plan.h"
#include "transaction/locks/transaction_locks.h"
#include "transaction/moved_rows.h"

namespace quorate::sql {

namespace {

constexpr std::size_t min_bulk_insert_count = 256;

bool can_be_referenced(const Index& index) {
  return index.is_unique && index.predicate.empty() &&
         std::ranges::all_of(index.keys,
                             [](const IndexKey& key) { return key.column.has_value(); });
}

// False for a conflict, a cancellation and a failure of the node, which end the statement.
bool is_function_error(const SqlError& error) {
  const std::string sqlstate(format_sqlstate(error.sqlstate));
  return std::ranges::none_of(std::array{"08", "40", "53", "57", "58", "XX"},
                              [&](const char* prefix) { return sqlstate.starts_with(prefix); });
}

// Calls `encode`. Returns false if a function of `index` can no longer compute the old row's keys.
bool try_encode_old_entries(const IndexEntryEncoder& index, StatementContext& context,
                            const auto& encode) {
  // A build needs the key itself, to conflict with the step that adds the entry.
  if (!index.calls_routine() || !index.get_index().is_ready ||
      context.catalog->is_index_unverified(index.get_index().oid)) [[likely]] {
    encode();
    return true;
  }
  return SchemaSession::from_context(context).get_routine_runner().try_run_action(
      encode, is_function_error);
}

bool is_arbiter(const Index& index, std::span<const Index* const> arbiters) {
  return index.is_unique &&
         (arbiters.empty() || std::ranges::find(arbiters, &index) != arbiters.end());
}

}  // namespace

std::int64_t reserve_row_ids(WallTime current_time, std::size_t count) {
  static const auto process_offset = static_cast<std::int64_t>(generate_random_id() % row_id_step);
  static std::atomic<std::int64_t> next_row_id = 0;
  const std::int64_t lower_bound =
      convert_to_timestamp(current_time) * row_id_step + process_offset;
  std::int64_t previous = next_row_id.load(std::memory_order_relaxed);
  std::int64_t row_id = 0;
  do {
    row_id = std::max(previous, lower_bound);
  } while (!next_row_id.compare_exchange_weak(
      previous, row_id + static_cast<std::int64_t>(count) * row_id_step,
      std::memory_order_relaxed));
  return row_id;
}

void throw_duplicate_key(const Relation& table, const Index& index, std::span<const Value> row,
                         StatementContext& context) {
  throw_violation(
      context, table,
      {.sqlstate = SqlState::unique_violation,
       .message = fmt::format("duplicate key value violates unique constraint \"{}\"", index.name),
       .detail = fmt::format(
           "Key {} already exists.",
           IndexEntryEncoder(table, index, context).describe_key(row, *context.evaluation)),
       .constraint_name = index.name});
}

RowWriter::RowWriter(const WritePlan& plan, StatementContext& context)
    : plan_(&plan),
      context_(&context),
      dependencies_(context.transaction->is_direct()
                        ? nullptr
                        : context.transaction->get_locks().find_write_dependencies()) {
  if (dependencies_ != nullptr) {
    declare_indexes();
  }
}

void RowWriter::declare_indexes() const {
  const Relation& table = *plan_->table;
  dependencies_->require_table_lock(make_table_key(table.oid));
  for (const Index& index : table.indexes) {
    // The steps of an online build write entries without writing their rows.
    const IndexLocking locking =
        index.is_ready && !index.is_unique && index.exclusion_elements.empty()
            ? IndexLocking::no_keys
        : plan_->row_id_column && &index == &table.get_clustered_index()
            ? IndexLocking::existing_keys
            : IndexLocking::all_keys;
    dependencies_->declare_index(make_storage_prefix(index.storage_id), locking);
    if (index.next_storage_id.value != 0) {
      dependencies_->declare_index(make_storage_prefix(index.next_storage_id),
                                   IndexLocking::all_keys);
    }
  }
}

inline void RowWriter::capture_change(std::span<const Value> old_row,
                                      std::span<const Value> new_row) {
  if (plan_->capture != nullptr) {
    if (!has_described_table_) {
      plan_->capture->record_description(*context_);
      has_described_table_ = true;
    }
    plan_->capture->record_change(old_row, new_row, *context_);
  }
}

void RowWriter::insert_row(std::span<Value> row, std::optional<WallTime> kept_deadline) {
  prepare_insert(row);
  if (!plan_->row_id_column) {
    require_unused_row_key(row);
  }
  write_new_row(row, {}, false, kept_deadline);
}

bool RowWriter::try_insert_row(std::span<Value> row, std::span<const Index* const> arbiters,
                               std::span<Value> existing_row) {
  prepare_insert(row);
  TransactionLocks* locks =
      dependencies_ != nullptr ? &context_->transaction->get_locks() : nullptr;
  if (locks != nullptr && locks->is_locking_run()) [[unlikely]] {
    if (lock_conflict(row, arbiters, existing_row)) {
      return false;
    }
    // Each key is checked in the snapshot in which it is written.
    if (!plan_->row_id_column) {
      require_unused_row_key(row);
    }
    write_new_row(row, {}, false);
    return true;
  }
  if (const std::string* key = find_conflict(row, arbiters, existing_row)) {
    std::ignore = locks != nullptr && locks->wait_for_key_removal(*key);
    return false;
  }
  if (!plan_->row_id_column && !is_arbiter(plan_->table->get_clustered_index(), arbiters)) {
    require_unused_row_key(row);
  }
  write_new_row(row, arbiters, arbiters.empty());
  return true;
}

bool RowWriter::lock_conflict(std::span<const Value> row, std::span<const Index* const> arbiters,
                              std::span<Value> existing_row) {
  TransactionLocks& locks = context_->transaction->get_locks();
  constexpr LockMode mode = LockMode::share_row_exclusive;
  const std::uint64_t lock_position = locks.get_position();
  // A lock moves the snapshot, in which the conflict may be another one.
  while (true) {
    const std::string* conflicting_key = find_conflict(row, arbiters, existing_row);
    const bool has_conflict = conflicting_key != nullptr;
    if (has_conflict && existing_row.empty()) {
      locks.release_locks_after(lock_position);
      if (locks.wait_for_key_removal(*conflicting_key)) {
        continue;
      }
      return true;
    }
    std::vector<std::string> keys;
    if (has_conflict) {
      encode_row_key(keys.emplace_back(), *plan_->table, existing_row);
    } else {
      keys = list_unique_keys(row);
    }
    if (std::ranges::all_of(keys, [&](const auto& key) { return locks.holds_lock(key, mode); })) {
      return has_conflict;
    }
    locks.release_locks_after(lock_position);
    if (!(has_conflict ? locks.lock_written_row(keys[0], mode) : locks.lock_new_keys(keys, mode))) {
      return has_conflict;
    }
  }
}

std::vector<std::string> RowWriter::list_unique_keys(std::span<const Value> row) {
  std::vector<std::string> keys;
  if (!plan_->row_id_column) {
    keys.push_back(row_key_);
  }
  for (const IndexEntryEncoder& index : plan_->secondary_indexes) {
    if (index.get_index().is_unique &&
        index.encode_key(entry_key_, row, {}, *context_->evaluation) == EntryKind::unique) {
      keys.push_back(entry_key_);
    }
  }
  return keys;
}

const std::string* RowWriter::find_conflict(std::span<const Value> row,
                                            std::span<const Index* const> arbiters,
                                            std::span<Value> existing_row) {
  Transaction& transaction = *context_->transaction;
  const Index& clustered_index = plan_->table->get_clustered_index();
  const auto read_existing_row = [&](const std::string& key) {
    return existing_row.empty()
               ? transaction.contains(key, constraint_read_mode)
               : plan_->decoder.read_row(transaction, key, constraint_read_mode, existing_row);
  };

  if (!plan_->row_id_column && is_arbiter(clustered_index, arbiters) &&
      read_existing_row(row_key_)) {
    return &row_key_;
  }
  // Of an index that is being built, and has the key.
  Oid pending_oid = 0;
  for (const IndexEntryEncoder& index : plan_->secondary_indexes) {
    if (!is_arbiter(index.get_index(), arbiters) ||
        index.encode_key(entry_key_, row, {}, *context_->evaluation) != EntryKind::unique) {
      continue;
    }
    if (const std::optional<std::string> clustered_key = find_duplicate_row(index, {})) {
      if (!index.get_index().is_ready) {
        pending_oid = index.get_index().oid;
        continue;
      }
      if (!existing_row.empty() &&
          !read_existing_row(make_storage_prefix(clustered_index.storage_id) + *clustered_key)) {
        throw_sql_error(SqlState::index_corrupted, "index \"{}\" has an entry without a row",
                        index.get_index().name);
      }
      return &entry_key_;
    }
  }
  // The scan for a pending primary key fills the mirror instead of the key's index.
  if (arbiters.empty() && plan_->mirror != nullptr &&
      plan_->mirror->contains_duplicate(row, transaction)) {
    if (!plan_->table->has_pending_primary_key()) {
      return &row_key_;
    }
    pending_oid = plan_->table->find_primary_key()->index_oid;
  }
  if (pending_oid != 0) {
    retry_after_pending_change(*context_, *plan_->table, pending_oid);
  }
  return nullptr;
}

void RowWriter::update_row(std::span<const Value> old_row, std::span<const Value> new_row) {
  const Relation& table = *plan_->table;
  encode_old_row_key(old_row);
  encode_row_key(row_key_, table, new_row);
  const bool is_moved = old_row_key_ != row_key_;
  key_change_ = KeyChange::none;
  if (is_moved) {
    key_change_ = context_->transaction->has_written_key(old_row_key_)
                      ? KeyChange::moved_own_row
                      : KeyChange::moved_committed_row;
    require_unused_row_key(new_row);
    record_move();
    record_reused_row_key();
  }
  const WallTime expiry = compute_row_deadline(table.expiry, new_row, *context_);
  ExternalValueWriter values(plan_->encoder, *context_->transaction);
  if (plan_->encoder.may_have_references(old_row)) [[unlikely]] {
    values.read_old_row(old_row_key_);
    put_row(values.retain_values(old_row, new_row, row_key_, expiry), expiry, values);
    values.remove_old_values();
  } else {
    put_row(new_row, expiry, values);
  }
  if (is_moved) {
    context_->transaction->remove(old_row_key_);
  }
  for (const IndexEntryEncoder& index : plan_->secondary_indexes) {
    if (index.has_tokens() && !is_moved && !table.expiry) [[unlikely]] {
      update_token_entries(index, old_row, new_row, expiry);
      continue;
    }
    // An entry must expire with its row.
    if (is_moved || table.expiry || index.is_affected(old_row, new_row)) {
      remove_index_entry(index, old_row);
      put_index_entry(index, new_row, expiry, false);
    }
  }
  // As in PostgreSQL, the change of a key that could be referenced conflicts with FOR KEY SHARE.
  const auto has_changed_key = [&](const IndexEntryEncoder& index) {
    return can_be_referenced(index.get_index()) && index.is_affected(old_row, new_row);
  };
  const bool is_rekeyed =
      !is_moved && std::ranges::any_of(plan_->secondary_indexes, has_changed_key);
  if (is_rekeyed) {
    record_rekeyed_row();
  }
  if (dependencies_ != nullptr && (is_moved || is_rekeyed)) {
    dependencies_->require_lock(old_row_key_, LockMode::exclusive);
  }
  if (plan_->mirror != nullptr) [[unlikely]] {
    plan_->mirror->remove_row(old_row, *context_);
    put_mirrored_row(new_row, expiry);
  }
  capture_change(old_row, new_row);
}

void RowWriter::delete_row(std::span<const Value> old_row) {
  encode_old_row_key(old_row);
  if (plan_->encoder.may_have_references(old_row)) [[unlikely]] {
    ExternalValueWriter values(plan_->encoder, *context_->transaction);
    values.read_old_row(old_row_key_);
    values.remove_old_values();
  }
  context_->transaction->remove(old_row_key_);
  // If the statement gives this primary key to another row, the write buffer shows only an update.
  if (dependencies_ != nullptr && !plan_->row_id_column) {
    dependencies_->require_lock(old_row_key_, LockMode::exclusive);
  }
  for (const IndexEntryEncoder& index : plan_->secondary_indexes) {
    remove_index_entry(index, old_row);
  }
  if (plan_->mirror != nullptr) [[unlikely]] {
    plan_->mirror->remove_row(old_row, *context_);
  }
  capture_change(old_row, {});
}

void RowWriter::record_move() {
  MovedRows::record_move(*context_->transaction,
                         make_storage_prefix(plan_->table->get_clustered_index().storage_id),
                         old_row_key_, moved_row_count_++);
}

void RowWriter::retain_row(std::span<const Value> row, MutationKind kind,
                           std::span<const ColumnIndex> assigned_columns) {
  const auto is_assigned = [&](const IndexKey& key) {
    return std::ranges::count(assigned_columns, *key.column) != 0;
  };
  if (std::ranges::any_of(plan_->table->indexes, [&](const Index& index) {
        return can_be_referenced(index) && std::ranges::any_of(index.keys, is_assigned);
      })) {
    kind = MutationKind::remove;
  }
  encode_row_key(row_key_, *plan_->table, row);
  // A read, unlike certify_key(), also records the row's expiry.
  std::ignore = context_->transaction->contains(row_key_, constraint_read_mode);
  if (dependencies_ != nullptr) {
    dependencies_->add_unchanged_key(row_key_);
    if (kind == MutationKind::remove) {
      dependencies_->require_lock(row_key_, LockMode::exclusive);
    }
  }
  // A direct transaction has no claim, so this ends its direct mode.
  context_->transaction->get_locks().record_unchanged_row(row_key_, kind);
}

bool RowWriter::is_modified_by_statement(std::span<const Value> row) {
  encode_row_key(row_key_, *plan_->table, row);
  return context_->transaction->is_written_by_current_statement(row_key_);
}

// A bulk load usually fills an empty index or appends to one. Knowing where the stored keys end
// saves a storage read for each check of uniqueness.
void RowWriter::find_unused_key_ranges() {
  const auto probe_index = [&](const Index& index, std::string_view start_key) {
    const std::string prefix = make_storage_prefix(index.storage_id);
    context_->transaction->find_empty_range({prefix, get_prefix_end(prefix)}, start_key);
  };
  probe_index(plan_->table->get_clustered_index(), row_key_);
  for (const IndexEntryEncoder& index : plan_->secondary_indexes) {
    if (index.get_index().is_unique) {
      probe_index(index.get_index(), {});
    }
  }
}

// Assigns row_key_. With a row identifier, that key is unused.
void RowWriter::prepare_insert(std::span<Value> row) {
  if (++insert_count_ == min_bulk_insert_count) [[unlikely]] {
    find_unused_key_ranges();
  }
  if (!plan_->row_id_column) {
    encode_row_key(row_key_, *plan_->table, row);
    return;
  }
  // Another process's load may have used billions of consecutive identifiers.
  std::size_t skipped_count = 1;
  do {
    row[*plan_->row_id_column] = Value::from_integer(reserve_row_ids(
        context_->evaluation->statement_time, std::exchange(skipped_count, 2 * skipped_count)));
    encode_row_key(row_key_, *plan_->table, row);
  } while (context_->transaction->contains(row_key_, constraint_read_mode));
}

void RowWriter::write_new_row(std::span<const Value> row,
                              std::span<const Index* const> checked_indexes,
                              bool are_all_indexes_checked, std::optional<WallTime> kept_deadline) {
  const WallTime expiry =
      kept_deadline ? *kept_deadline : compute_row_deadline(plan_->table->expiry, row, *context_);
  record_reused_row_key();
  ExternalValueWriter values(plan_->encoder, *context_->transaction);
  put_row(row, expiry, values);
  for (const IndexEntryEncoder& index : plan_->secondary_indexes) {
    put_index_entry(
        index, row, expiry,
        are_all_indexes_checked || std::ranges::count(checked_indexes, &index.get_index()) != 0);
  }
  if (plan_->mirror != nullptr) [[unlikely]] {
    put_mirrored_row(row, expiry);
  }
  capture_change({}, row);
}

// The write-set shows only an update of row_key_, which FOR KEY SHARE would permit.
void RowWriter::record_rekeyed_row() {
  context_->transaction->get_locks().get_implicit_locks().get_rekeyed_rows().add_row(
      row_key_, row_key_.size() - strip_storage_prefix(row_key_).size(), /*is_certified=*/false);
}

void RowWriter::record_reused_row_key() {
  if (context_->transaction->has_removed_key(row_key_)) {
    record_rekeyed_row();
  }
}

void RowWriter::encode_old_row_key(std::span<const Value> old_row) {
  encode_row_key(old_row_key_, *plan_->table, old_row);
  if (dependencies_ != nullptr) {
    const TransactionLocks& locks = context_->transaction->get_locks();
    QUORATE_ASSERT(!locks.needs_row_lock(old_row_key_, LockMode::share_row_exclusive),
                   "a final run changes a row that it has not locked");
  }
  // Expiry conflicts with a write at every isolation level, and only a certified read records the
  // row's deadline.
  if (plan_->table->expiry) {
    (void)context_->transaction->contains(old_row_key_, constraint_read_mode);
  }
}

void RowWriter::require_unused_row_key(std::span<const Value> row) {
  while (context_->transaction->contains(row_key_, constraint_read_mode)) [[unlikely]] {
    if (!context_->transaction->get_locks().wait_for_key_removal(row_key_)) {
      throw_duplicate_key(*plan_->table, plan_->table->get_clustered_index(), row, *context_);
    }
  }
}

void RowWriter::put_row(std::span<const Value> row, WallTime expiry, ExternalValueWriter& values) {
  ValueBuffer buffer;
  std::string& value = buffer.bytes;
  plan_->encoder.encode_value(value, row);
  if (plan_->encoder.may_separate_values(value)) [[unlikely]] {
    values.put_values(row_key_, value, expiry);
  }
  context_->transaction->put(row_key_, value, expiry);
}

void RowWriter::put_mirrored_row(std::span<const Value> row, WallTime expiry) {
  bool is_unique = false;
  try {
    is_unique = plan_->mirror->put_row(row, expiry, *context_);
  } catch (const SqlError& error) {
    rethrow_conversion_error(*context_, *plan_->table, error);
  }
  if (!is_unique) {
    const Relation& table = *plan_->table;
    throw_duplicate_key(table, *table.find_index(table.find_primary_key()->index_oid), row,
                        *context_);
  }
}

void RowWriter::remove_index_entry(const IndexEntryEncoder& index, std::span<const Value> row) {
  const std::string_view clustered_key = strip_storage_prefix(old_row_key_);
  if (index.has_tokens()) [[unlikely]] {
    return remove_entries(list_old_token_keys(index, row));
  }
  EntryKind kind = EntryKind::absent;
  if (!try_encode_old_entries(index, *context_, [&] {
        kind = index.encode_existing_key(entry_key_, row, clustered_key, *context_->evaluation);
      })) [[unlikely]] {
    return remove_entries(search_old_entries(index.get_index()));
  }
  if (kind == EntryKind::absent) {
    return;
  }
  // During a build or in an inherited index, the entry may belong to a duplicate of this row. An
  // absent entry is removed nonetheless, so that this transaction conflicts with a concurrent step
  // that adds it.
  if (kind == EntryKind::unique &&
      (!index.get_index().is_ready || index.may_have_wrong_entries())) {
    std::string owner_key;
    if (context_->transaction->get(entry_key_, owner_key, constraint_read_mode) &&
        owner_key != clustered_key) {
      if (dependencies_ != nullptr) {
        dependencies_->add_unchanged_key(entry_key_);
      }
      return;
    }
  }
  context_->transaction->remove(entry_key_);
}

void RowWriter::remove_entries(std::span<const std::string> keys) {
  for (const std::string& key : keys) {
    context_->transaction->remove(key);
  }
}

std::vector<std::string> RowWriter::search_old_entries(const Index& index) {
  IndexEntrySearch& search = entry_searches_.try_emplace(index.oid, index).first->second;
  return search.find_entry_keys(strip_storage_prefix(old_row_key_), *context_);
}

std::vector<std::string> RowWriter::list_old_token_keys(const IndexEntryEncoder& index,
                                                        std::span<const Value> old_row) {
  std::vector<std::string> keys;
  if (!try_encode_old_entries(index, *context_, [&] {
        keys = index.list_existing_token_keys(old_row, strip_storage_prefix(old_row_key_),
                                              *context_->evaluation);
      })) {
    keys = search_old_entries(index.get_index());
    std::ranges::sort(keys);
  }
  return keys;
}

std::optional<std::string> RowWriter::find_duplicate_row(const IndexEntryEncoder& index,
                                                         std::string_view own_clustered_key) {
  if (index.may_have_wrong_entries() && index.get_index().is_ready) [[unlikely]] {
    return InheritedIndex(*plan_->table, index, *context_)
        .find_row(entry_key_, own_clustered_key, scanned_row_count_);
  }
  if (std::string clustered_key;
      context_->transaction->get(entry_key_, clustered_key, constraint_read_mode)) {
    return clustered_key;
  }
  return std::nullopt;
}

void RowWriter::put_index_entry(const IndexEntryEncoder& index, std::span<const Value> row,
                                WallTime expiry, bool is_known_unique) {
  const std::string_view clustered_key = strip_storage_prefix(row_key_);
  index.visit_entries(entry_key_, row, clustered_key, *context_->evaluation, [&](EntryKind kind) {
    while (kind == EntryKind::unique && !is_known_unique &&
           find_duplicate_row(index, clustered_key)) {
      if (!context_->transaction->get_locks().wait_for_key_removal(entry_key_)) {
        throw_duplicate_key(*plan_->table, index.get_index(), row, *context_);
      }
    }
    context_->transaction->put(entry_key_, get_entry_value(kind, clustered_key), expiry);
  });
}

void RowWriter::update_token_entries(const IndexEntryEncoder& index, std::span<const Value> old_row,
                                     std::span<const Value> new_row, WallTime expiry) {
  if (!index.is_affected(old_row, new_row)) {
    return;
  }
  const std::string_view clustered_key = strip_storage_prefix(row_key_);
  const std::vector<std::string> old_keys = list_old_token_keys(index, old_row);
  const std::vector<std::string> new_keys =
      index.list_token_keys(new_row, clustered_key, *context_->evaluation);
  for (const std::string& key : old_keys) {
    if (!std::ranges::binary_search(new_keys, key)) {
      context_->transaction->remove(key);
    }
  }
  for (const std::string& key : new_keys) {
    // A build may not have reached the row.
    if (!index.get_index().is_ready || !std::ranges::binary_search(old_keys, key)) {
      context_->transaction->put(key, {}, expiry);
    }
  }
}

}  // namespace quorate::sql
