#include "sql/executor/parallel_scan.h"
#include "sql/executor/plan_instance.h"
#include "sql/executor/row_hash_table.h"
#include "sql/planner/optimizer.h"

namespace quorate::sql {
namespace {

constexpr std::uint32_t no_row = RowHashTable::no_row;

class NestedLoopOperator final : public Operator {
 public:
  NestedLoopOperator(const PlanNode& node, PlanInstance& plan_instance)
      : Operator(plan_instance),
        join_(std::get<JoinNode>(node.details)),
        left_(plan_instance.create_operator(*node.children[0])),
        right_(plan_instance.create_operator(*node.children[1])) {}

  void open() override {
    left_.open();
    has_right_rows_ = false;
  }
  void expect_full_read() override {
    left_.expect_full_read();
    right_.expect_full_read();
  }

  bool next() override {
    if (has_right_rows_ && right_.next()) {
      return true;
    }
    while (left_.next()) {
      right_.open();
      has_right_rows_ = right_.next();
      if (has_right_rows_) {
        return true;
      }
      if (join_.kind == JoinKind::left) {
        assign_nulls(join_.right_slots);
        return true;
      }
    }
    return false;
  }

 private:
  const JoinNode& join_;
  Operator& left_;
  Operator& right_;
  bool has_right_rows_ = false;
};

// A hash table of an input's keys and saved slots, and a position among the matches of one probe.
class HashingOperator : public Operator {
 protected:
  HashingOperator(PlanInstance& plan_instance, const ExpressionList& build_keys,
                  const std::vector<Slot>& saved_slots, const SharedResult* shared = nullptr)
      : Operator(plan_instance),
        table(plan_instance, build_keys.size(), build_keys.size() + saved_slots.size()),
        probed_table_(shared != nullptr ? shared->rows : &table),
        build_keys_(build_keys),
        saved_slots_(saved_slots),
        row_(build_keys.size() + saved_slots.size()) {}

  void reset() override {
    table.clear();
    std::ranges::fill(row_, Value());
  }

  void insert_current_row(bool keeps_null_keys) {
    evaluate_expressions(build_keys_, frame, row_.data());
    if (keeps_null_keys || !contains_null(get_key())) {
      save_slots(saved_slots_, row_.data() + build_keys_.size());
      table.insert_row(row_);
    }
  }
  void start_probe(const ExpressionList& probe_keys) {
    next_match_ = no_row;
    if (probed_table_->get_row_count() > 0) {
      evaluate_expressions(probe_keys, frame, row_.data());
      next_match_ = contains_null(get_key()) ? no_row : probed_table_->find_row(row_);
    }
  }
  // Restores the next match that satisfies `conditions` and returns its index, or returns no_row.
  std::uint32_t find_next_match(const ExpressionList& conditions) {
    while (next_match_ != no_row) {
      instance.get_context().check_interrupts();
      const std::uint32_t index =
          std::exchange(next_match_, probed_table_->get_next_row(next_match_));
      restore_row(index);
      if (test_conditions(conditions, frame)) {
        return index;
      }
    }
    return no_row;
  }
  void restore_row(std::size_t index) {
    restore_slots(saved_slots_, probed_table_->get_row(index).data() + build_keys_.size());
  }

  RowHashTable table;

 private:
  [[nodiscard]] std::span<const Value> get_key() const {
    return std::span(row_).first(build_keys_.size());
  }

  // In a worker, it may be that of the session.
  RowHashTable* probed_table_;
  const ExpressionList& build_keys_;
  const std::vector<Slot>& saved_slots_;
  std::vector<Value> row_;
  std::uint32_t next_match_ = no_row;
};

// Finds the matches of ascending probes by stepping through a sorted input, in constant memory.
class MergeCursor {
 public:
  MergeCursor(const LookupNode& lookup, Operator& input, Frame& frame)
      : lookup_(lookup),
        input_(input),
        frame_(frame),
        probe_(lookup.sorted_key_count),
        previous_probe_(probe_.size()),
        row_(lookup.build_keys.size() + lookup.saved_slots.size()) {}

  void reset() {
    is_ascending_ = !probe_.empty();
    has_probe_ = is_open_ = has_row_ = has_matches_ = false;
    for (std::vector<Value>* values : {&probe_, &previous_probe_, &row_}) {
      std::ranges::fill(*values, Value());
    }
  }

  [[nodiscard]] bool is_ascending() const { return is_ascending_; }
  // Records the current probe. Returns false from the first probe that is out of order.
  bool add_probe() {
    if (is_ascending_) {
      for (std::size_t index = 0; index < probe_.size(); ++index) {
        probe_[index] = evaluate_expression(*lookup_.probe_keys[index], frame_);
      }
      has_null_probe_ = contains_null(probe_);
      if (!has_null_probe_) {
        const int order =
            std::exchange(has_probe_, true) ? compare_with_probe(previous_probe_) : -1;
        is_ascending_ = order <= 0;
        has_matches_ = has_matches_ && order == 0;
        previous_probe_ = probe_;
      }
    }
    return is_ascending_;
  }

  // Leaves the probe's matches in `table`. Returns false if reaching them would take the rows
  // skipped so far above what `direct_work` and the probes that were saved would have cost.
  bool find_matches(RowHashTable& table, std::uint64_t direct_work) {
    if (has_null_probe_ || has_matches_) {
      return true;
    }
    if (!std::exchange(is_open_, true)) {
      if (!input_.try_open_from(probe_)) {
        input_.open();
      }
      is_exhausted_ = false;
      skipped_row_count_ = saved_work_ = gap_row_count_ = 0;
    }
    table.clear();
    for (; has_row_ || read_row(); has_row_ = false) {
      const int order = compare_with_probe(row_);
      if (order > 0) {
        break;
      }
      if (order < 0 && skipped_row_count_ >= direct_work + saved_work_) {
        return false;
      }
      if (order < 0) {
        skip_row();
      } else if (is_row_accepted_) {
        table.insert_row(row_);
      }
    }
    saved_work_ += static_cast<std::uint64_t>(seek_cost);
    gap_row_count_ = 0;
    has_matches_ = true;
    return true;
  }

 private:
  void skip_row() {
    constexpr auto seek_work = static_cast<std::uint64_t>(range_seek_cost);
    ++skipped_row_count_;
    if (++gap_row_count_ % (2 * seek_work) == 0 && input_.try_open_from(probe_)) {
      skipped_row_count_ += seek_work;
    }
  }

  bool read_row() {
    is_exhausted_ = is_exhausted_ || !input_.next();
    has_row_ = !is_exhausted_;
    if (has_row_) {
      is_row_accepted_ = test_conditions(lookup_.build_conditions, frame_);
      evaluate_expressions(lookup_.build_keys, frame_, row_.data());
      std::ranges::transform(lookup_.saved_slots, row_.begin() + std::ssize(lookup_.build_keys),
                             [&](Slot slot) { return frame_.slots[slot]; });
    }
    return has_row_;
  }

  [[nodiscard]] int compare_with_probe(std::span<const Value> key) const {
    for (std::size_t index = 0; index < probe_.size(); ++index) {
      if (const int order = compare_values(key[index], probe_[index])) {
        return order;
      }
    }
    return 0;
  }

  const LookupNode& lookup_;
  Operator& input_;
  Frame& frame_;
  std::vector<Value> probe_;
  std::vector<Value> previous_probe_;
  bool is_ascending_ = false;
  bool has_probe_ = false;
  bool has_null_probe_ = false;
  // The table holds the matches of previous_probe_.
  bool has_matches_ = false;
  // The input's next row: its keys, then its saved slots.
  std::vector<Value> row_;
  bool is_open_ = false;
  bool is_exhausted_ = false;
  bool has_row_ = false;
  bool is_row_accepted_ = false;
  std::uint64_t skipped_row_count_ = 0;
  std::uint64_t saved_work_ = 0;
  // The rows skipped since the input last reached a probe.
  std::uint64_t gap_row_count_ = 0;
};

SlotSet collect_table_inputs(const PlanNode& lookup_node) {
  SlotSet slots = std::get<LookupNode>(lookup_node.details).rebuild_slots;
  slots.insert_all(lookup_node.children[0]->free_slots);
  return slots;
}

class LookupOperator final : public HashingOperator {
 public:
  LookupOperator(const PlanNode& node, const LookupNode& lookup, PlanInstance& plan_instance)
      : HashingOperator(plan_instance, lookup.build_keys, lookup.saved_slots,
                        plan_instance.find_shared_result(&node)),
        node_(node),
        lookup_(lookup),
        shared_(plan_instance.find_shared_result(&node)),
        input_(plan_instance.create_operator(*node.children[0])),
        direct_(node.children.size() > 1 ? &plan_instance.create_operator(*node.children[1])
                                         : nullptr),
        correlation_key_(collect_table_inputs(node)),
        merge_cursor_(lookup, input_, frame),
        estimated_build_work_(static_cast<std::uint64_t>(
            std::clamp<double>(node.children[0]->estimate.get_total_cost(),
                               min_expected_selective_work, min_selective_work))) {
    plan_instance.sharing_operators[&node] = this;
    if (direct_ == nullptr) {
      input_.expect_full_read();
    }
    if (auto* scan = dynamic_cast<ParallelScan*>(&input_)) {
      scan->set_reducer(
          [&](PlanInstance& worker, Operator& input, RangeRows& rows) {
            while (input.next()) {
              if (test_conditions(lookup.build_conditions, worker.frame)) {
                rows.append_slots(node.children[0]->output_slots, worker.frame);
              }
            }
          },
          FilterNode{lookup.build_conditions});
    }
  }

  std::optional<SharedResult> share_result(double remaining_ratio) override {
    if (!collect_table_inputs(node_).empty()) {
      return std::nullopt;
    }
    // The session inserts the rows alone, whereas the workers would share the direct probes.
    // The first keys may be far more frequent than the rest, so a small sample proves little.
    constexpr std::uint64_t min_sampled_probe_count = 4;
    const bool is_sample_sufficient = probe_count_ >= min_sampled_probe_count ||
                                      lookup_.expects_build || !lookup_.is_direct_selective;
    const double saved_work =
        is_sample_sufficient ? static_cast<double>(direct_work_) * remaining_ratio : 0;
    const double build_work = node_.children[0]->estimate.get_total_cost() +
                              2 * estimate_hash_cost(lookup_.build_row_count);
    if (state_ <= BuildState::paused && !merge_cursor_.is_ascending() &&
        saved_work >= std::max(static_cast<double>(get_min_direct_work()), build_work)) {
      input_.expect_full_read();
      continue_build(static_cast<std::uint64_t>(saved_work));
    }
    if (state_ == BuildState::complete && table.is_resident()) {
      return SharedResult{.rows = &table};
    }
    return lookup_.is_direct_selective ? std::nullopt : std::optional(SharedResult());
  }

  void open() override {
    if (shared_ != nullptr) {
      if (shared_->rows == nullptr) {
        throw WorkerRefusalError();
      }
      uses_table_ = true;
      start_probe(lookup_.probe_keys);
      return;
    }
    if (!correlation_key_.refresh(frame)) {
      restart_build();
    }
    if (merge_cursor_.add_probe()) {
      uses_table_ = should_build() && merge_cursor_.find_matches(table, direct_work_);
    } else {
      if (state_ != BuildState::complete && can_build_ && should_build() &&
          static_cast<double>(direct_work_) >= get_min_work_before_hashing()) {
        continue_build(direct_work_ * get_build_ratio());
      }
      uses_table_ = state_ == BuildState::complete;
    }
    if (uses_table_) {
      start_probe(lookup_.probe_keys);
      return;
    }
    const std::uint64_t initial_work = instance.storage_work;
    ++probe_count_;
    direct_->open();
    direct_work_ += instance.storage_work - initial_work;
  }

  bool next() override {
    if (uses_table_) {
      return find_next_match(lookup_.probe_conditions) != no_row;
    }
    const std::uint64_t initial_work = instance.storage_work;
    const bool has_row = direct_->next();
    direct_work_ += instance.storage_work - initial_work;
    return has_row;
  }

  void reset() override {
    HashingOperator::reset();
    correlation_key_.reset();
    restart_build();
  }

 private:
  enum class BuildState : std::uint8_t { not_started, paused, complete, abandoned };

  // The build reads rows that no probe asks for, which enlarges the read-set. Index probes are
  // therefore replaced only after thousands of them, or a hundred if the planner expects far
  // more or a small build, and never in a statement that writes.
  static constexpr std::uint64_t min_selective_work = 50'000;
  static constexpr std::uint64_t min_expected_selective_work = 1500;

  [[nodiscard]] bool expects_build() const {
    return lookup_.expects_build && instance.allows_extra_reads();
  }
  [[nodiscard]] std::uint64_t get_min_direct_work() const {
    return !instance.allows_extra_reads()                  ? min_selective_work
           : lookup_.expects_build || instance.is_worker() ? min_expected_selective_work
                                                           : estimated_build_work_;
  }
  // The work that the build may do for each unit that direct probes have done.
  [[nodiscard]] std::uint64_t get_build_ratio() const { return expects_build() ? 16 : 1; }

  // The start of a build that is unlikely to finish would only double the cost of the probes.
  [[nodiscard]] double get_min_work_before_hashing() const {
    const double input_cost = node_.children[0]->estimate.get_total_cost();
    return std::max(2 * lookup_.expected_direct_cost,
                    lookup_.is_direct_selective && !lookup_.expects_build ? input_cost / 4 : 0);
  }

  [[nodiscard]] bool should_build() const {
    if (direct_ == nullptr) {
      return true;
    }
    return state_ != BuildState::abandoned && direct_work_ * get_build_ratio() > 2 * build_work_ &&
           (!lookup_.is_direct_selective ||
            (direct_work_ >= get_min_direct_work() && !instance.is_writing()));
  }

  void restart_build() {
    table.clear();
    state_ = BuildState::not_started;
    probe_count_ = direct_work_ = build_work_ = 0;
    merge_cursor_.reset();
  }

  void continue_build(std::uint64_t max_work) {
    const std::uint64_t initial_work = instance.storage_work - build_work_;
    if (std::exchange(state_, BuildState::paused) == BuildState::not_started) {
      table.clear();
      input_.open();
    }
    while (input_.next()) {
      if (test_conditions(lookup_.build_conditions, frame)) {
        insert_current_row(/*keeps_null_keys=*/false);
      }
      build_work_ = instance.storage_work - initial_work;
      if (lookup_.is_direct_selective && instance.memory.is_scarce()) {
        table.clear();
        state_ = BuildState::abandoned;
        return;
      }
      if (direct_ != nullptr && build_work_ > max_work) {
        return;
      }
    }
    state_ = BuildState::complete;
  }

  const PlanNode& node_;
  const LookupNode& lookup_;
  const SharedResult* shared_;
  Operator& input_;
  Operator* direct_;
  CorrelationKey correlation_key_;
  MergeCursor merge_cursor_;
  std::uint64_t estimated_build_work_;
  // Each worker would repeat a large build, so it probes the direct input if there is one.
  bool can_build_ = direct_ == nullptr || !instance.is_worker() ||
                    node_.children[0]->estimate.get_total_cost() < min_selective_work;
  bool uses_table_ = false;
  BuildState state_ = BuildState::not_started;
  std::uint64_t direct_work_ = 0;
  std::uint64_t probe_count_ = 0;
  std::uint64_t build_work_ = 0;
};

class OuterHashJoinOperator final : public HashingOperator {
 public:
  OuterHashJoinOperator(const PlanNode& node, const JoinNode& join, PlanInstance& plan_instance)
      : HashingOperator(plan_instance, join.right_keys, join.right_slots),
        join_(join),
        left_(plan_instance.create_operator(*node.children[0])),
        right_(plan_instance.create_operator(*node.children[1])) {
    right_.expect_full_read();
  }

  void expect_full_read() override { left_.expect_full_read(); }
  void open() override {
    table.clear();
    for (right_.open(); right_.next();) {
      insert_current_row(/*keeps_null_keys=*/true);
    }
    is_matched_.clear();
    is_matched_.grow_to(table.get_row_count());
    left_.open();
    has_left_row_ = false;
    is_left_exhausted_ = join_.kind == JoinKind::right && table.get_row_count() == 0;
    next_unmatched_index_ = 0;
  }

  bool next() override {
    if (has_left_row_ && mark_next_match()) {
      return true;
    }
    while (!is_left_exhausted_ && left_.next()) {
      has_left_row_ = true;
      start_probe(join_.left_keys);
      if (mark_next_match()) {
        return true;
      }
      if (join_.kind == JoinKind::full) {
        assign_nulls(join_.right_slots);
        return true;
      }
    }
    has_left_row_ = false;
    is_left_exhausted_ = true;
    while (next_unmatched_index_ < is_matched_.get_size()) {
      instance.get_context().check_interrupts();
      if (!is_matched_[next_unmatched_index_++]) {
        assign_nulls(join_.left_slots);
        restore_row(next_unmatched_index_ - 1);
        return true;
      }
    }
    return false;
  }

  void reset() override {
    HashingOperator::reset();
    is_matched_.clear();
  }

 private:
  bool mark_next_match() {
    const std::uint32_t index = find_next_match(join_.conditions);
    if (index != no_row) {
      is_matched_.set_element(index, true);
    }
    return index != no_row;
  }

  const JoinNode& join_;
  Operator& left_;
  Operator& right_;
  SpillableArray<bool> is_matched_{instance};
  bool has_left_row_ = false;
  bool is_left_exhausted_ = false;
  std::size_t next_unmatched_index_ = 0;
};

}  // namespace

OperatorPtr make_join_operator(const PlanNode& node, PlanInstance& instance) {
  const auto& join = std::get<JoinNode>(node.details);
  if (join.kind == JoinKind::right || join.kind == JoinKind::full) {
    return std::make_unique<OuterHashJoinOperator>(node, join, instance);
  }
  return std::make_unique<NestedLoopOperator>(node, instance);
}

OperatorPtr make_lookup_operator(const PlanNode& node, PlanInstance& instance) {
  return std::make_unique<LookupOperator>(node, std::get<LookupNode>(node.details), instance);
}

}  // namespace quorate::sql
