#include "sql/executor/row_recheck.h"

#include <algorithm>

#include "sql/executor/plan_instance.h"
#include "sql/table/partitions.h"
#include "sql/table/row_codec.h"
#include "sql/table/row_locks.h"
#include "transaction/locks/transaction_locks.h"

namespace quorate::sql {
namespace {

// The input may lock, or read what the earlier rows' changes have written.
bool depends_on_row_order(const PlanNode& input, const PlanBody& body) {
  return input.is_volatile && (body.calls_routine || body.has_advisory_lock_call);
}

// A deletion of MERGE strengthens its lock at the end of the plan, as the change of a key does.
LockMode choose_lock_mode(const ModifyNode& modify) {
  return modify.command == CommandKind::remove ? LockMode::exclusive
                                               : LockMode::share_row_exclusive;
}

bool has_target_row(const Relation& table, std::span<const Value> row) {
  return !row[table.partitioning ? table.columns.size() + PartitionFields::table_oid
                                 : *table.get_clustered_index().keys[0].column]
              .is_null();
}

}  // namespace

RowReloader::Result RowReloader::reload_row(StatementContext& context, const Relation& table,
                                            std::string_view key, std::span<Value> row) {
  Transaction& transaction = *context.transaction;
  const ConcurrentChange change = transaction.find_concurrent_change(key);
  if (change == ConcurrentChange::none) {
    return Result::unchanged;
  }
  // No other row can receive another key.
  if (table.partitioning || table.find_primary_key() != nullptr) {
    if (moved_rows_.has_moved(transaction, key)) {
      transaction.require_retry(RetryReason::changed_dependency);
    }
    may_have_unlogged_move_ = !MovedRows::are_moves_logged(transaction);
  }
  // The statement may have given the key to another row since.
  if (change == ConcurrentChange::deletion) {
    return Result::deleted;
  }
  if (transaction.has_written_key(key)) {
    return Result::overwritten;
  }
  return read_latest_row(context, table, key, row) ? Result::changed : Result::deleted;
}

void RowReloader::confirm_skipped_row(Transaction& transaction) const {
  if (may_have_unlogged_move_) {
    transaction.request_retry(RetryReason::changed_dependency);
  }
}

bool recheck_row(std::span<const RecheckStep> steps, Frame& frame) {
  for (const RecheckStep& step : steps) {
    for (const Assignment& assignment : step.assignments) {
      frame.slots[assignment.slot] = evaluate_expression(*assignment.expression, frame);
    }
    if (test_conditions(step.conditions, frame)) {
      continue;
    }
    if (step.nullable_slots.empty()) {
      return false;
    }
    for (const Slot slot : step.nullable_slots) {
      frame.slots[slot] = Value();
    }
  }
  return true;
}

RowReserver::RowReserver(const ModifyNode& modify, const PlanNode& input_node, Operator& input,
                         PlanInstance& plan_instance)
    : Operator(plan_instance),
      modify_(modify),
      input_(input),
      slots_(input_node.produced_slots.begin(), input_node.produced_slots.end()),
      mode_(choose_lock_mode(modify)),
      max_batch_size_(
          depends_on_row_order(input_node, plan_instance.get_body()) ? 1 : max_lock_batch_size),
      rows_(plan_instance, slots_.size()) {}

void RowReserver::open() {
  reset();
  input_.open();
}

void RowReserver::reset() {
  rows_.clear();
  keys_.clear();
  last_input_row_.clear();
  next_index_ = 0;
  is_input_exhausted_ = false;
}

bool RowReserver::next() {
  if (next_index_ == keys_.size()) {
    read_batch();
    if (keys_.empty()) {
      return false;
    }
  }
  // A wait has released the reserved rows, or has kept the request from reaching this one.
  if (TransactionLocks& locks = instance.get_context().transaction->get_locks();
      !keys_[next_index_].empty() && locks.needs_row_lock(keys_[next_index_], mode_) &&
      !locks.is_row_available(keys_[next_index_], mode_)) {
    locks.reserve_written_rows(std::span(keys_).subspan(next_index_), mode_);
  }
  restore_slots(slots_, rows_.get_row(next_index_++).data());
  return true;
}

void RowReserver::read_batch() {
  rows_.clear();
  keys_.clear();
  next_index_ = 0;
  if (!last_input_row_.empty()) {
    restore_slots(slots_, last_input_row_.data());
  }
  last_input_row_.resize(slots_.size());
  const Relation& table = *modify_.table;
  const std::span<const Value> row(frame.slots + modify_.old_row_slot, count_row_slots(table));
  for (std::size_t key_size = 0; !is_input_exhausted_ && keys_.size() < max_batch_size_ &&
                                 key_size < max_lock_batch_key_size;) {
    is_input_exhausted_ = !input_.next();
    if (is_input_exhausted_) {
      break;
    }
    std::string& key = keys_.emplace_back();
    if (has_target_row(table, row)) {
      encode_scanned_row_key(key, *instance.get_body().catalog, table, row);
    }
    key_size += key.size();
    save_slots(slots_, last_input_row_.data());
    rows_.append_row(last_input_row_);
  }
}

}  // namespace quorate::sql
