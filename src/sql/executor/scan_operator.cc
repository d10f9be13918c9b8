#include <bit>
#include <list>
#include <tuple>

#include "sql/catalog/catalog_keys.h"
#include "sql/executor/long_write.h"
#include "sql/executor/plan_instance.h"
#include "sql/executor/record_key_check.h"
#include "sql/executor/row_hash_table.h"
#include "sql/executor/sorter.h"
#include "sql/executor/subquery_runner.h"
#include "sql/executor/token_scan.h"
#include "sql/executor/view_indexes.h"
#include "sql/planner/optimizer.h"
#include "sql/table/access_counters.h"
#include "sql/table/index_cursor.h"
#include "sql/table/index_entry.h"
#include "sql/table/sequences.h"
#include "sql/types/scoped_assignment.h"

namespace quorate::sql {
namespace {

constexpr auto seek_work = static_cast<std::uint64_t>(seek_cost);
// For check_interrupts(), so that a query of point reads yields about as often as a scan.
constexpr std::uint32_t seek_step_count = 4;

// A set of rows, by the hashes of their clustered keys. It may report a row that it does not have.
class RowBitmap {
 public:
  void reset(double expected_row_count) {
    constexpr double bits_per_row = 32;
    bits_.assign(
        static_cast<std::size_t>(std::clamp(expected_row_count * bits_per_row, 65536.0, 2e6)),
        false);
  }
  void release_memory() { bits_ = std::vector<bool>(); }
  void insert_row(const TableReference& table, const Frame& frame) {
    bits_[locate_bit(table, frame)] = true;
  }
  [[nodiscard]] bool contains_row(const TableReference& table, const Frame& frame) const {
    return (*tested_bits_)[locate_bit(table, frame)];
  }
  [[nodiscard]] SharedResult share_bits() const { return {.row_bitmap = &bits_}; }
  void borrow_bits(const SharedResult& shared) { tested_bits_ = shared.row_bitmap; }

 private:
  [[nodiscard]] std::size_t locate_bit(const TableReference& table, const Frame& frame) const {
    std::uint64_t hash = 0;
    for (const ExpressionPtr& key : table.indexes[0].keys) {
      hash = hash_value(frame.slots[key->index], hash);
    }
    return (hash >> 32U) * tested_bits_->size() >> 32U;
  }

  std::vector<bool> bits_;
  const std::vector<bool>* tested_bits_ = &bits_;
};

// Yields the entries of several ranges in the order of their key suffixes.
class RangeMerger {
 public:
  explicit RangeMerger(bool is_backward) : is_backward_(is_backward) {}

  // `cursor` is at its first entry.
  void add_cursor(IndexCursor cursor) { push_cursor(&cursors_.emplace_back(std::move(cursor))); }
  // Returns the cursor of the next entry, whose columns it assigns to `row`, or null at the end.
  IndexCursor* read_next_entry(std::span<Value> row) {
    if (current_ != nullptr && current_->read_next_entry(row)) {
      push_cursor(current_);
    }
    if (heap_.empty()) {
      return current_ = nullptr;
    }
    std::ranges::pop_heap(heap_, std::bind_front(&RangeMerger::comes_later, this));
    current_ = heap_.back();
    heap_.pop_back();
    current_->decode_current_entry(row);
    return current_;
  }
  void clear() {
    cursors_.clear();
    heap_.clear();
    current_ = nullptr;
  }

 private:
  [[nodiscard]] bool comes_later(const IndexCursor* left, const IndexCursor* right) const {
    const int order = left->get_key_suffix().compare(right->get_key_suffix());
    return is_backward_ ? order < 0 : order > 0;
  }
  void push_cursor(IndexCursor* cursor) {
    heap_.push_back(cursor);
    std::ranges::push_heap(heap_, std::bind_front(&RangeMerger::comes_later, this));
  }

  bool is_backward_;
  std::list<IndexCursor> cursors_;
  std::vector<IndexCursor*> heap_;
  IndexCursor* current_ = nullptr;
};

// Throws if a routine reads through a view that precedes the index of `scan`.
void require_index_in_view(const ScanNode& scan, const StatementContext& context) {
  if (context.routine_depth == 0 || !context.transaction->may_view_precede_catalog()) [[likely]] {
    return;
  }
  Transaction& transaction = *context.transaction;
  const Relation& table = *scan.table->relation;
  if (std::ranges::count(list_indexes_after_view(transaction, table),
                         scan.index->index->storage_id) == 0) {
    return;
  }
  const std::string key = make_descriptor_key(table.oid);
  if (!transaction.has_written_key(key)) {
    throw ConflictError(key, {}, transaction.get_snapshot_sequence_number());
  }
  throw_sql_error(SqlState::object_in_use,
                  "cannot read \"{}\" for a query that began before this transaction changed it",
                  table.name);
}

ReadIntent get_read_intent(const ScanNode& scan, PlanInstance& instance) {
  const StatementContext& context = instance.get_context();
  if (std::ranges::count(instance.skip_locked_slots, scan.table->get_root_slot()) != 0 &&
      !context.certifies_skipping_search &&
      instance.skip_locked_intent == ReadIntent::skipping_search) {
    context.transaction->record_untraced_read();
    return ReadIntent::skipping_search;
  }
  if (context.is_retried_search && context.is_snapshot_current && context.routine_depth == 0) {
    const auto* modify = std::get_if<ModifyNode>(&instance.get_body().root->details);
    if (modify != nullptr && modify->old_row_slot == scan.table->get_root_slot()) {
      return ReadIntent::search;
    }
  }
  return instance.has_source_scope && instance.is_source_scan(scan) ? ReadIntent::source
                                                                    : ReadIntent::plain;
}

class IndexScanOperator final : public Operator {
 public:
  IndexScanOperator(const PlanNode& node, const ScanNode& scan, PlanInstance& plan_instance)
      : Operator(plan_instance),
        scan_(scan),
        control_(plan_instance.get_scan_control(node)),
        is_batch_input_(plan_instance.batch_plan && plan_instance.batch_plan->input == &node),
        row_(frame.slots + scan.table->first_slot, scan.table->relation->columns.size()),
        cursor_(*scan.layout),
        key_values_(scan.key_prefix.size()),
        key_sorter_(plan_instance),
        merger_(scan.is_backward) {
    if (!node.children.empty()) {
      filtering_scan_ = &plan_instance.create_operator(*node.children[0]);
      filtering_row_count_ = node.children[0]->estimate.row_count;
      plan_instance.sharing_operators[&node] = this;
      if (const SharedResult* shared = plan_instance.find_shared_result(&node)) {
        bitmap_.borrow_bits(*shared);
      }
    }
  }

  std::optional<SharedResult> share_result(double /*remaining_ratio*/) override {
    return bitmap_.share_bits();
  }

  void open() override {
    has_range_ = is_key_unmatched_ = false;
    returned_row_keys_.clear();
    require_index_in_view(scan_, instance.get_context());
    report_entry_count();
    // A worker continues the scan of another operator.
    count_access(instance.get_context().catalog, counted_oid_,
                 is_sequential_ ? AccessCounter::sequential_scans : AccessCounter::scans,
                 control_.resumes || control_.keys ? 0 : 1);
    if (control_.resumes) {
      return;
    }
    if (control_.keys) {
      cursor_.allow_neighbouring_rows(instance.allows_extra_reads());
      cursor_.seek_keys(*instance.get_context().transaction, *control_.keys,
                        get_scan_direction(scan_), *scan_.layout);
      has_range_ = true;
      return;
    }
    has_more_keys_ = false;
    entry_handler_ = find_batch_handler(BatchPlan::InputKind::entries);
    if (const BatchHandler* batch = entry_handler_ != nullptr
                                        ? entry_handler_
                                        : find_batch_handler(BatchPlan::InputKind::keys);
        batch != nullptr && batch->is_replay()) {
      return;
    }
    if (!evaluate_range()) {
      return;
    }
    if (filtering_scan_ != nullptr) {
      bitmap_.reset(filtering_row_count_);
      for (filtering_scan_->open(); filtering_scan_->next();) {
        bitmap_.insert_row(*scan_.table, frame);
      }
    }
    if (scan_.key_set == nullptr) {
      seek();
      return;
    }
    sort_key_set();
    has_more_keys_ = true;
    if (scan_.merges_ranges) {
      merger_.clear();
      while (read_next_entry()) {
        merger_.add_cursor(std::exchange(cursor_, IndexCursor(*scan_.layout)));
        has_range_ = false;
      }
    }
  }

  bool try_open_from(std::span<const Value> leading_keys) override {
    if (scan_.key_set != nullptr || filtering_scan_ != nullptr) {
      return false;
    }
    const ScopedAssignment scope(min_leading_keys_, leading_keys);
    open();
    return true;
  }

  bool next() override {
    do {
      instance.get_context().check_interrupts();
      if (instance.storage_work >= control_.handover_work &&
          control_.try_hand_over(cursor_, entry_count_)) [[unlikely]] {
        cursor_.close();
        return false;
      }
      if (instance.storage_work >= instance.long_write_work && instance.is_source_scan(scan_))
          [[unlikely]] {
        instance.long_write_work = UINT64_MAX;
        request_current_source(instance.get_context());
      }
      if (scan_.merges_ranges) {
        current_cursor_ = merger_.read_next_entry(row_);
      }
      if (scan_.merges_ranges ? current_cursor_ == nullptr : !read_next_entry()) {
        returned_row_keys_.clear();
        return false;
      }
      ++instance.storage_work;
      ++entry_count_;
    } while ((filtering_scan_ != nullptr && !bitmap_.contains_row(*scan_.table, frame)) ||
             !test_conditions(scan_.entry_conditions, frame) ||
             (checks_entries_ && !try_fetch_matching_row()));
    if (!scan_.layout->is_covering() && !is_fetch_deferred_ && !checks_entries_) {
      fetch_row();
    }
    return true;
  }

  void reset() override {
    report_entry_count();
    cursor_.close();
    if (replay_cursor_ != nullptr) {
      current_cursor_ = &cursor_;
      replay_cursor_.reset();
    }
    returned_row_keys_.clear();
    std::ranges::fill(key_values_, Value());
    lower_bound_ = upper_bound_ = Value();
    if (scan_.key_set != nullptr) {
      key_sorter_.clear();
      merger_.clear();
    }
    if (filtering_scan_ != nullptr) {
      bitmap_.release_memory();
    }
  }

  void defer_slots(const SlotSet& early_slots) override {
    const Relation& table = *scan_.table->relation;
    is_fetch_deferred_ = !scan_.layout->is_covering() && !checks_entries_ &&
                         std::ranges::all_of(scan_.needed_columns, [&](ColumnIndex column) {
                           return !early_slots.contains(scan_.table->first_slot + column) ||
                                  is_column_in_entries(table, *scan_.index->index, column);
                         });
    // A scan by equal keys is too short to repay a second layout.
    if (!scan_.key_prefix.empty() || scan_.index->index != &table.get_clustered_index()) {
      return;
    }
    std::vector<ColumnIndex> early_columns;
    std::vector<ColumnIndex> late_columns;
    for (const ColumnIndex column : scan_.needed_columns) {
      (early_slots.contains(scan_.table->first_slot + column) ? early_columns : late_columns)
          .push_back(column);
    }
    early_layout_ = std::make_unique<ScanLayout>(table, *scan_.index->index, early_columns, false,
                                                 scan_.unread_columns);
    late_decoder_ = late_columns.empty()
                        ? nullptr
                        : std::make_unique<RowDecoder>(table, late_columns, scan_.unread_columns);
    cursor_ = IndexCursor(*early_layout_);
  }

  void complete_row() override {
    if (late_decoder_ != nullptr && replay_cursor_ == nullptr) {
      cursor_.decode_current_row(*late_decoder_, row_);
    } else if (is_fetch_deferred_) {
      fetch_row();
    }
  }

 private:
  void report_entry_count() {
    if (entry_count_ > 0) {
      count_access(nullptr, counted_oid_,
                   is_sequential_ ? AccessCounter::sequential_rows : AccessCounter::scanned_rows,
                   std::exchange(entry_count_, 0));
    }
  }

  [[nodiscard]] bool is_target() const {
    return std::ranges::count(instance.target_slots, scan_.table->get_root_slot()) != 0;
  }

  bool read_next_entry() {
    return entry_handler_ == nullptr ? read_range_entry() : read_batch_entry();
  }

  [[gnu::noinline]] bool read_batch_entry() {
    const auto read_key = [this] {
      return read_range_entry() ? cursor_.get_entry_key() : std::string_view();
    };
    if (!entry_handler_->is_replay()) {
      return !entry_handler_->read_entry(read_key).empty();
    }
    if (replay_cursor_ == nullptr) {
      replay_cursor_ = std::make_unique<IndexCursor>(*scan_.layout);
      current_cursor_ = replay_cursor_.get();
    }
    do {
      const std::string_view key = entry_handler_->read_entry(read_key);
      if (key.empty()) {
        return false;
      }
      instance.get_context().check_interrupts(seek_step_count);
      replay_cursor_->seek_entry(*instance.get_context().transaction, key);
    } while (!replay_cursor_->read_next_entry(row_));
    return true;
  }

  // Reads the ranges one after the other.
  [[gnu::always_inline]] bool read_range_entry() {
    while (!has_range_ || !cursor_.read_next_entry(row_)) {
      if (entry_handler_ != nullptr && std::exchange(has_range_, false)) {
        entry_handler_->finish_range([this] { cursor_.close(); });
      }
      if (std::exchange(is_key_unmatched_, false) && is_target()) {
        instance.get_context().needs_read_validation = true;
      }
      if (!seek_next_key()) {
        return false;
      }
    }
    is_key_unmatched_ = false;
    return true;
  }

  [[nodiscard]] bool try_fetch_matching_row() {
    return try_fetch_entry_row() && (scan_.omitted_key_mask == 0 || try_record_returned_row());
  }

  // As try_fetch_matching_row(), but the scan can still return the row.
  [[nodiscard]] bool try_fetch_entry_row() {
    StatementContext& context = instance.get_context();
    if (entry_encoder_ == nullptr) {
      entry_encoder_ =
          std::make_unique<IndexEntryEncoder>(*scan_.table->relation, *scan_.index->index, context);
      entry_encoder_->omitted_key_mask = scan_.omitted_key_mask;
    }
    instance.storage_work += seek_work;
    return current_cursor_->try_fetch_matching_row(row_, *entry_encoder_, *context.evaluation);
  }

  // Returns false if a stale entry, or the current one, has already yielded the row. Those differ
  // only in omitted keys, so they are in one group unless ranges are merged.
  [[nodiscard]] bool try_record_returned_row() {
    const std::string_view group_keys =
        current_cursor_->get_leading_keys(std::countr_zero(scan_.omitted_key_mask));
    if (!scan_.merges_ranges && group_keys != group_keys_) {
      group_keys_ = group_keys;
      returned_row_keys_.clear();
    }
    const Value row_key = Value::from_string(current_cursor_->get_row_key());
    return returned_row_keys_.insert_unique_row({&row_key, 1}).second;
  }

  void fetch_row() {
    instance.get_context().check_interrupts(seek_step_count);
    instance.storage_work += current_cursor_->fetch_row(row_)
                                 ? seek_work
                                 : static_cast<std::uint64_t>(sequential_fetch_cost);
  }

  // Returns false if a NULL makes the range empty.
  bool evaluate_range() {
    for (std::size_t position = 0; position < key_values_.size(); ++position) {
      const KeyValue& key = scan_.key_prefix[position];
      if (key.expression != nullptr) {
        key_values_[position] = evaluate_expression(*key.expression, frame);
        if (key_values_[position].is_null() && !key.matches_null) {
          return false;
        }
      }
    }
    const auto evaluate_bound = [&](const KeyBound& bound, Value& value) {
      if (bound.expression == nullptr) {
        return true;
      }
      value = evaluate_expression(*bound.expression, frame);
      return !value.is_null();
    };
    return evaluate_bound(scan_.lower_bound, lower_bound_) &&
           evaluate_bound(scan_.upper_bound, upper_bound_);
  }

  void sort_key_set() {
    key_sorter_.clear();
    const auto add_key = [&](std::span<const Value> set_row) {
      encoded_key_.clear();
      for (std::size_t position = 0; position < key_values_.size(); ++position) {
        if (scan_.key_prefix[position].expression == nullptr) {
          const Value& value = set_row[scan_.key_prefix[position].set_column];
          if (value.is_null()) {
            return;
          }
          KeyOrder order = scan_.index->index->keys[position].order;
          order.is_descending = order.is_descending != scan_.is_backward;
          append_key(encoded_key_, value, order);
          key_values_[position] = value;
        }
      }
      key_sorter_.add_row(encoded_key_, key_values_);
    };
    if (scan_.key_set->subquery != nullptr && scan_.key_set->subquery->kind == SubqueryKind::any) {
      instance.get_subquery_runner(*scan_.key_set->subquery).visit_rows(add_key);
    } else if (const Value array = evaluate_expression(*scan_.key_set, frame); !array.is_null()) {
      for (const Value& element : array.get_elements()) {
        instance.get_context().check_interrupts();
        add_key({&element, 1});
      }
    }
    key_sorter_.sort();
    encoded_key_.clear();
  }

  // Null unless this scan is the input of a batch, of that kind.
  [[nodiscard]] BatchHandler* find_batch_handler(BatchPlan::InputKind kind) const {
    return is_batch_input_ && instance.batch_plan.value().input_kind == kind
               ? instance.batch_handler
               : nullptr;
  }

  bool seek_next_key() {
    BatchHandler* batch = find_batch_handler(BatchPlan::InputKind::keys);
    const bool has_key = batch != nullptr
                             ? batch->read_input(key_values_, [this] { return read_next_key(); })
                             : read_next_key();
    if (has_key) {
      seek();
    }
    return has_key;
  }

  bool read_next_key() {
    while (has_more_keys_ && key_sorter_.next()) {
      if (key_sorter_.get_key() != encoded_key_) {
        encoded_key_ = key_sorter_.get_key();
        key_sorter_.read_row(key_values_);
        return true;
      }
    }
    return false;
  }

  // An encoded key has no field types, so a seek cannot refuse a record with dissimilar fields. If
  // a comparison with any entry reaches such a field, then so does that with an adjacent entry.
  void compare_with_adjacent_entries(std::size_t position, const Value& value) {
    const ExpressionList& index_keys = scan_.index->keys;
    const Expression& key = position < index_keys.size()
                                ? *index_keys[position]
                                : *scan_.table->indexes[0].keys[position - index_keys.size()];
    StatementContext& context = instance.get_context();
    if (!is_composite_type(key.type) ||
        !has_dissimilar_field(value, key.type, *context.evaluation->catalog)) {
      return;
    }
    const bool is_descending =
        position < index_keys.size() && scan_.index->index->keys[position].order.is_descending;
    for (const bool is_lower : {true, false}) {
      IndexRange range{.equal_prefix = std::span(key_values_).first(position)};
      (is_lower ? range.lower : range.upper).value = &value;
      cursor_.seek(*context.transaction, range,
                   is_lower != is_descending ? ScanDirection::forward : ScanDirection::reverse);
      const ScopedAssignment current_cursor(current_cursor_, &cursor_);
      bool has_row = false;
      while (!has_row && cursor_.read_next_entry(row_)) {
        has_row = !checks_entries_ || try_fetch_entry_row();
      }
      if (has_row) {
        if (!scan_.layout->is_covering() && !checks_entries_) {
          fetch_row();
        }
        std::ignore = compare_values(evaluate_expression(key, frame), value);
      }
    }
  }

  void check_record_keys() {
    for (std::size_t position = 0; position < key_values_.size(); ++position) {
      compare_with_adjacent_entries(position, key_values_[position]);
    }
    if (scan_.lower_bound.expression != nullptr) {
      compare_with_adjacent_entries(key_values_.size(), lower_bound_);
    }
    if (scan_.upper_bound.expression != nullptr) {
      compare_with_adjacent_entries(key_values_.size(), upper_bound_);
    }
  }

  void seek() {
    instance.get_context().check_interrupts(seek_step_count);
    check_record_keys();
    const auto make_bound = [](const KeyBound& bound, const Value& value) {
      return RangeBound{bound.expression != nullptr ? &value : nullptr, bound.is_inclusive};
    };
    cursor_.allow_neighbouring_rows(instance.allows_extra_reads());
    cursor_.seek(*instance.get_context().transaction,
                 {.equal_prefix = key_values_,
                  .lower = make_bound(scan_.lower_bound, lower_bound_),
                  .upper = make_bound(scan_.upper_bound, upper_bound_),
                  .excludes_nulls = scan_.excludes_nulls,
                  .min_leading_keys = min_leading_keys_},
                 get_scan_direction(scan_), {.intent = get_read_intent(scan_, instance)});
    is_key_unmatched_ = !key_values_.empty();
    instance.storage_work +=
        scan_.has_unique_key() ? seek_work : static_cast<std::uint64_t>(range_seek_cost);
    has_range_ = true;
  }

  const ScanNode& scan_;
  const ScanControl& control_;
  const bool is_batch_input_;
  const bool is_sequential_ = scan_.index->index == &scan_.table->relation->get_clustered_index() &&
                              scan_.key_prefix.empty() && scan_.lower_bound.expression == nullptr &&
                              scan_.upper_bound.expression == nullptr;
  const Oid counted_oid_ = is_sequential_ ? scan_.table->relation->oid : scan_.index->index->oid;
  // Since open().
  std::uint64_t entry_count_ = 0;
  std::span<const Value> min_leading_keys_;
  std::span<Value> row_;
  // Set by defer_slots().
  std::unique_ptr<ScanLayout> early_layout_;
  std::unique_ptr<RowDecoder> late_decoder_;
  bool is_fetch_deferred_ = false;
  const bool checks_entries_ = scan_.layout->may_have_stale_entries();
  std::unique_ptr<IndexEntryEncoder> entry_encoder_;
  // If keys are omitted: the keys that precede those, and the rows that were returned for them.
  std::string group_keys_;
  RowHashTable returned_row_keys_{instance, 1, 1};
  IndexCursor cursor_;
  // Null unless the entries are the input of a batch.
  BatchHandler* entry_handler_ = nullptr;
  // Takes the place of cursor_ in a replay of those. It decodes every needed column at once.
  std::unique_ptr<IndexCursor> replay_cursor_;
  // That of the current entry.
  IndexCursor* current_cursor_ = &cursor_;
  std::vector<Value> key_values_;
  Value lower_bound_;
  Value upper_bound_;
  bool has_range_ = false;
  // The last seek was by key, and has yielded no row yet.
  bool is_key_unmatched_ = false;
  bool has_more_keys_ = false;
  Sorter key_sorter_;
  // While the set is read, the last key that was sought.
  std::string encoded_key_;
  RangeMerger merger_;
  Operator* filtering_scan_ = nullptr;
  double filtering_row_count_ = 0;
  RowBitmap bitmap_;
};

// Yields the candidates of a GIN index in the order of their clustered keys.
class TokenScanOperator final : public Operator {
 public:
  TokenScanOperator(const ScanNode& scan, PlanInstance& plan_instance)
      : Operator(plan_instance),
        scan_(scan),
        row_(frame.slots + scan.table->first_slot, scan.table->relation->columns.size()),
        decoder_(*scan.table->relation, scan.needed_columns, scan.unread_columns),
        row_prefix_(make_storage_prefix(scan.table->relation->get_clustered_index().storage_id)) {}

  void open() override {
    reset();
    require_index_in_view(scan_, instance.get_context());
    mode_ = {.intent = get_read_intent(scan_, instance)};
    next_key_.clear();
    candidates_ = open_token_stream(scan_, instance, mode_);
    if (candidates_ == nullptr) {
      all_rows_.emplace(instance.get_context().transaction->scan(
          {row_prefix_, row_prefix_ + value_key_marker}, ScanDirection::forward, mode_));
    }
  }

  bool next() override {
    StatementContext& context = instance.get_context();
    while (candidates_ != nullptr) {
      context.check_interrupts(seek_step_count);
      const std::string_view key = candidates_->seek_key(next_key_);
      if (key.empty()) {
        return false;
      }
      row_key_.assign(row_prefix_).append(key);
      next_key_.assign(key).push_back('\0');
      instance.storage_work += seek_work;
      if (decoder_.read_row(*context.transaction, row_key_, mode_, row_)) {
        return true;
      }
      if (!scan_.layout->may_have_stale_entries()) {
        throw_sql_error(SqlState::index_corrupted, "index \"{}\" has an entry without a row",
                        scan_.index->index->name);
      }
    }
    context.check_interrupts();
    if (!all_rows_ || !all_rows_->next()) {
      return false;
    }
    ++instance.storage_work;
    decoder_.decode_row(*all_rows_, row_);
    return true;
  }

  void reset() override {
    candidates_.reset();
    all_rows_.reset();
  }

 private:
  const ScanNode& scan_;
  std::span<Value> row_;
  const RowDecoder decoder_;
  const std::string row_prefix_;
  ReadMode mode_;
  // One of the two is set while the scan is open.
  std::unique_ptr<RowKeyStream> candidates_;
  std::optional<Cursor> all_rows_;
  std::string next_key_;
  std::string row_key_;
};

// Includes the copies that pg_catalog lists.
bool is_quorate_view(const Relation& relation) {
  return relation.schema_oid == quorate_schema_oid ||
         (relation.schema_oid == pg_catalog_schema_oid && relation.name.starts_with("quorate_"));
}

// Produces the table's rows once per execution.
class VirtualScanOperator final : public Operator {
 public:
  VirtualScanOperator(const ScanNode& scan, PlanInstance& plan_instance)
      : Operator(plan_instance), scan_(scan), rows_(plan_instance, scan.needed_columns.size()) {
    for (const ColumnIndex column : scan.needed_columns) {
      slots_.push_back(scan.table->first_slot + column);
    }
  }

  void open() override {
    next_row_index_ = 0;
    if (std::exchange(is_loaded_, true)) {
      return;
    }
    if (instance.get_context().transaction->is_replay() &&
        is_quorate_view(*scan_.table->relation)) {
      throw_unsupported("replaying a statement that reads a view of the client's node");
    }
    std::vector<Value> values(slots_.size());
    const Relation& relation = *scan_.table->relation;
    const VirtualRowProducer produce_rows =
        relation.sequence ? make_sequence_row_producer(*relation.sequence) : relation.row_producer;
    StatementContext& context = instance.get_context();
    context.transaction->record_untraced_read();
    // A cursor lists the schema as of its view.
    const Catalog* planned = instance.get_body().catalog.get();
    const ScopedAssignment view_catalog(
        context.catalog,
        context.catalog->get_version() == planned->get_version() ? context.catalog : planned);
    produce_rows(context, [&](std::span<const Value> row) {
      std::ranges::transform(scan_.needed_columns, values.begin(),
                             [&](ColumnIndex column) { return row[column]; });
      rows_.append_row(values);
    });
  }

  bool next() override {
    instance.get_context().check_interrupts();
    if (next_row_index_ == rows_.get_row_count()) {
      return false;
    }
    restore_slots(slots_, rows_.get_row(next_row_index_++).data());
    return true;
  }

  void reset() override {
    rows_.clear();
    is_loaded_ = false;
  }

 private:
  const ScanNode& scan_;
  std::vector<Slot> slots_;
  RowStore rows_;
  bool is_loaded_ = false;
  std::size_t next_row_index_ = 0;
};

}  // namespace

OperatorPtr make_scan_operator(const PlanNode& node, PlanInstance& instance) {
  const auto& scan = std::get<ScanNode>(node.details);
  if (scan.index == nullptr) {
    return std::make_unique<VirtualScanOperator>(scan, instance);
  }
  instance.table_scans.push_back(&scan);
  if (!scan.token_conditions.empty()) {
    return std::make_unique<TokenScanOperator>(scan, instance);
  }
  return std::make_unique<IndexScanOperator>(node, scan, instance);
}

}  // namespace quorate::sql
