// FOR UPDATE and its relatives. Rows are read ahead and locked in batches, one request each.

#include <algorithm>
#include <numeric>

#include "sql/executor/plan_instance.h"
#include "sql/executor/row_recheck.h"
#include "sql/table/partitions.h"
#include "sql/table/row_codec.h"
#include "sql/table/table_keys.h"
#include "transaction/locks/transaction_locks.h"

namespace quorate::sql {
namespace {

// Without a known limit, the parent may stop after any row, so batches start at one row.
constexpr std::size_t batch_growth_factor = 8;
// Workers that start within one round trip see the same free rows, so each offers this many more.
constexpr std::size_t initial_spare_candidate_count = 32;

class LockOperator final : public Operator {
 public:
  LockOperator(const PlanNode& node, PlanInstance& plan_instance)
      : Operator(plan_instance),
        lock_(std::get<LockNode>(node.details)),
        input_(plan_instance.create_operator(*node.children[0])),
        slots_(node.produced_slots.begin(), node.produced_slots.end()),
        rows_(plan_instance, slots_.size()),
        keys_(lock_.tables.size()) {
    for (std::size_t index = 0; index < lock_.tables.size(); ++index) {
      const auto& [table, clause] = lock_.tables[index];
      instance.target_slots.push_back(table->first_slot);
      if (clause.policy == LockWaitPolicy::skip_locked) {
        instance.skip_locked_slots.push_back(table->first_slot);
        skipping_table_indexes_.push_back(index);
        skipping_mode_ = std::max(skipping_mode_, clause.mode);
      }
    }
  }

  void open() override {
    clear_input();
    returned_row_count_ = 0;
    unbounded_batch_size_ = 1;
    spare_candidate_count_ = initial_spare_candidate_count;
    is_input_exhausted_ = false;
    is_final_run_ = get_transaction().get_statement_run() == StatementRun::final;
    bound_.reset();
    if (lock_.bound_slot && !frame.slots[*lock_.bound_slot].is_null()) {
      bound_ = static_cast<std::size_t>(frame.slots[*lock_.bound_slot].get_integer());
      // A sort below must keep the rows that replace those which fail their recheck.
      if (is_final_run_) {
        frame.slots[*lock_.bound_slot] = Value();
      }
    }
    input_.open();
  }

  bool next() override {
    std::size_t row_index = 0;
    do {
      while (next_index_ == locked_indexes_.size()) {
        if (is_exhausted()) {
          report_end();
          return false;
        }
        if (!lock_next_batch()) {
          lock_remaining_rows();
          get_transaction().require_retry(RetryReason::changed_rows);
        }
      }
      row_index = locked_indexes_[next_index_++];
    } while (is_outdated_by_own_write(row_index) || !load_row(row_index));
    if (!first_output_position_) {
      first_output_position_ = get_transaction().get_write_position();
    }
    for (const std::vector<std::string>& keys : keys_) {
      // A read, unlike certify_key(), also records the row's expiry.
      std::ignore =
          get_transaction().contains(keys[row_index], {ReadIntent::certified, Visibility::latest});
    }
    ++returned_row_count_;
    return true;
  }

  void reset() override {
    clear_input();
    first_output_position_.reset();
    reloader_.reset();
  }

 private:
  void clear_input() {
    clear_batch();
    last_input_row_.clear();
  }

  [[nodiscard]] Transaction& get_transaction() const { return *instance.get_context().transaction; }

  [[nodiscard]] bool is_exhausted() const {
    return is_input_exhausted_ && undecided_index_ == rows_.get_row_count();
  }

  // As in PostgreSQL, the row is then skipped. For a cursor, that includes writes since DECLARE.
  // Writes after the first output do not count, so that streaming the rows into a write gives the
  // same result as computing them all first.
  [[nodiscard]] bool is_outdated_by_own_write(std::size_t row_index) const {
    return std::ranges::any_of(keys_, [&](const std::vector<std::string>& keys) {
      return get_transaction().is_written_by_current_statement(keys[row_index],
                                                               first_output_position_);
    });
  }

  // Assigns the slots. Returns false if a later version of the row no longer qualifies.
  [[nodiscard]] bool load_row(std::size_t row_index) {
    restore_slots(slots_, rows_.get_row(row_index).data());
    bool is_changed = false;
    bool is_present = true;
    for (std::size_t index = 0; is_final_run_ && index < keys_.size(); ++index) {
      const TableReference& table = *lock_.tables[index].table;
      const RowReloader::Result result =
          reloader_.reload_row(instance.get_context(), *table.relation, keys_[index][row_index],
                               {frame.slots + table.first_slot, count_row_slots(*table.relation)});
      is_changed |= result != RowReloader::Result::unchanged;
      is_present &=
          result == RowReloader::Result::unchanged || result == RowReloader::Result::changed;
    }
    if (!is_changed || (is_present && recheck_row(lock_.recheck, frame))) {
      return true;
    }
    reloader_.confirm_skipped_row(get_transaction());
    return false;
  }

  // Otherwise a query of many busy rows would restart once for each batch.
  void lock_remaining_rows() {
    if (!bound_ && unbounded_batch_size_ < max_lock_batch_size) {
      return;
    }
    returned_row_count_ += locked_indexes_.size();
    while (!is_exhausted() && returned_row_count_ < bound_.value_or(SIZE_MAX)) {
      std::ignore = lock_next_batch();
      returned_row_count_ += locked_indexes_.size();
    }
  }

  void clear_batch() {
    rows_.clear();
    for (std::vector<std::string>& keys : keys_) {
      keys.clear();
    }
    locked_indexes_.clear();
    next_index_ = undecided_index_ = 0;
  }

  void report_end() {
    if (returned_row_count_ > 0) {
      return;
    }
    if (skipping_table_indexes_.empty()) {
      instance.get_context().needs_read_validation = true;
    } else {
      // The search is not certified, so nothing else would show that it has missed a row.
      instance.require_current_snapshot();
    }
  }

  std::size_t choose_batch_size() {
    if (bound_) {
      return std::clamp<std::size_t>(*bound_ - std::min(*bound_, returned_row_count_), 1,
                                     max_lock_batch_size);
    }
    return std::exchange(
        unbounded_batch_size_,
        std::min(unbounded_batch_size_ * batch_growth_factor, max_lock_batch_size));
  }

  // Returns false if one of its rows has changed.
  [[nodiscard]] bool lock_next_batch() {
    const std::size_t batch_size = choose_batch_size();
    if (undecided_index_ == rows_.get_row_count()) {
      read_candidates(skipping_table_indexes_.empty() ? batch_size
                                                      : 2 * batch_size + spare_candidate_count_);
      spare_candidate_count_ = std::min(4 * spare_candidate_count_, max_lock_batch_size);
    }
    next_index_ = 0;
    if (rows_.get_row_count() > 0 && get_transaction().is_read_committed()) {
      delay_schema_changes();
    }
    if (skipping_table_indexes_.empty() || rows_.get_row_count() == 0) {
      undecided_index_ = rows_.get_row_count();
      locked_indexes_.resize(undecided_index_);
      std::iota(locked_indexes_.begin(), locked_indexes_.end(), 0);
    } else {
      select_free_rows(batch_size);
    }
    bool is_unchanged = true;
    for (std::size_t index = 0; index < keys_.size(); ++index) {
      if (lock_.tables[index].clause.policy != LockWaitPolicy::skip_locked) {
        is_unchanged &= lock_selected_rows(index);
      }
    }
    return is_unchanged;
  }

  void delay_schema_changes() {
    for (const auto& [table, clause] : lock_.tables) {
      if (!get_transaction().get_locks().announce_table_use(
              make_row_lock_table_key(table->relation->oid))) {
        get_transaction().require_retry(RetryReason::changed_dependency);
      }
    }
  }

  // Leaves out the rows to be skipped that this node knows to be locked.
  void read_candidates(std::size_t row_count) {
    clear_batch();
    if (!last_input_row_.empty()) {
      restore_slots(slots_, last_input_row_.data());
    }
    last_input_row_.resize(slots_.size());
    std::vector<std::string> row_keys(keys_.size());
    const auto is_locked = [&](std::size_t table_index) {
      return get_transaction().get_locks().is_locked_by_other(row_keys[table_index],
                                                              skipping_mode_);
    };
    for (std::size_t key_size = 0;
         rows_.get_row_count() < row_count && key_size < max_lock_batch_key_size;) {
      if (!input_.next()) {
        is_input_exhausted_ = true;
        return;
      }
      for (std::size_t index = 0; index < keys_.size(); ++index) {
        const TableReference& table = *lock_.tables[index].table;
        encode_scanned_row_key(row_keys[index], *instance.get_body().catalog, *table.relation,
                               {frame.slots + table.first_slot, count_row_slots(*table.relation)});
      }
      if (std::ranges::none_of(skipping_table_indexes_, is_locked)) {
        for (std::size_t index = 0; index < keys_.size(); ++index) {
          keys_[index].push_back(row_keys[index]);
          key_size += row_keys[index].size();
        }
        save_slots(slots_, last_input_row_.data());
        rows_.append_row(last_input_row_);
      }
    }
  }

  void select_free_rows(std::size_t max_row_count) {
    std::vector<std::string> keys;
    for (std::size_t row_index = undecided_index_; row_index < rows_.get_row_count(); ++row_index) {
      for (const std::size_t table_index : skipping_table_indexes_) {
        keys.push_back(keys_[table_index][row_index]);
      }
    }
    locked_indexes_ = get_transaction().get_locks().lock_free_rows(
        keys, skipping_table_indexes_.size(), max_row_count, skipping_mode_);
    for (std::size_t& row_index : locked_indexes_) {
      row_index += undecided_index_;
    }
    undecided_index_ = locked_indexes_.size() == max_row_count ? locked_indexes_.back() + 1
                                                               : rows_.get_row_count();
  }

  bool lock_selected_rows(std::size_t table_index) {
    const auto& [table, clause] = lock_.tables[table_index];
    std::vector<std::string> keys;
    keys.reserve(locked_indexes_.size());
    for (const std::size_t row_index : locked_indexes_) {
      keys.push_back(keys_[table_index][row_index]);
    }
    return get_transaction().get_locks().lock_rows(keys, clause.mode, clause.policy,
                                                   table->relation->name);
  }

  const LockNode& lock_;
  Operator& input_;
  std::vector<Slot> slots_;
  std::vector<std::size_t> skipping_table_indexes_;
  LockMode skipping_mode_ = LockMode::row_share;

  // The batch, and for each table the keys of its rows.
  RowStore rows_;
  std::vector<std::vector<std::string>> keys_;
  // The rows from this index on have been neither locked nor skipped.
  std::size_t undecided_index_ = 0;
  // The rows that the last request has locked, and how many of them have been returned.
  std::vector<std::size_t> locked_indexes_;
  std::size_t next_index_ = 0;

  std::vector<Value> last_input_row_;
  std::optional<WritePosition> first_output_position_;
  bool is_input_exhausted_ = false;
  bool is_final_run_ = false;
  RowReloader reloader_;
  // The rows that the parent takes at most, if that is known.
  std::optional<std::size_t> bound_;
  std::size_t returned_row_count_ = 0;
  std::size_t unbounded_batch_size_ = 1;
  std::size_t spare_candidate_count_ = 0;
};

}  // namespace

OperatorPtr make_lock_operator(const PlanNode& node, PlanInstance& instance) {
  return std::make_unique<LockOperator>(node, instance);
}

}  // namespace quorate::sql
