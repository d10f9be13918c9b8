#include "sql/executor/parallel_scan.h"

#include <algorithm>
#include <deque>

#include "runtime/background_tasks.h"
#include "sql/executor/worker_setup.h"
#include "sql/table/index_cursor.h"
#include "sql/table/table_parts.h"
#include "storage/range_splitter.h"

namespace quorate::sql {
namespace {

// Work is measured as PlanInstance::storage_work; a unit takes about 30 ns.
// The session does this much first. A parent that may stop early mostly does so within the second.
constexpr std::uint64_t first_session_work = 1024;
constexpr std::uint64_t first_partial_read_work = 65536;
// Starting and joining the workers takes about a fifth of this.
constexpr double min_parallel_work = 32768;
constexpr double min_range_work = 16384;
constexpr double max_range_work = 262144;
constexpr double bytes_per_work_unit = 256;
// Storage estimates sizes by the block.
constexpr std::uint64_t min_estimated_size = std::uint64_t{16} << 10U;
constexpr std::uint64_t assumed_block_remainder = std::uint64_t{2} << 10U;
constexpr std::size_t min_lane_memory = std::size_t{2} << 20U;
constexpr std::size_t max_lane_memory = std::size_t{8} << 20U;

// The memory of one run's lanes and their results: at most half of what other runs have left.
class LaneReservation {
 public:
  explicit LaneReservation(const StatementContext& context)
      : pool_(context.memory_pool), thread_count_(count_usable_threads(context)) {
    const std::size_t max_byte_count =
        std::min(context.memory_limit / 2, thread_count_ * lanes_per_thread * max_lane_memory);
    byte_count_ = max_byte_count;
    if (pool_ != nullptr) {
      std::size_t reserved = pool_->worker_byte_count;
      do {
        byte_count_ = std::min(max_byte_count, (pool_->capacity - reserved) / 2);
      } while (!pool_->worker_byte_count.compare_exchange_weak(reserved, reserved + byte_count_));
    }
  }
  LaneReservation(LaneReservation&& other) noexcept
      : pool_(std::exchange(other.pool_, nullptr)),
        thread_count_(other.thread_count_),
        byte_count_(other.byte_count_) {}
  ~LaneReservation() {
    if (pool_ != nullptr) {
      pool_->worker_byte_count -= byte_count_;
    }
  }

  [[nodiscard]] std::size_t get_lane_count() const {
    // Room for more groups gains more than a thread's second lane.
    const std::size_t max_count = byte_count_ / min_lane_memory;
    return std::clamp(max_count / 2, std::min(thread_count_, max_count),
                      thread_count_ * lanes_per_thread);
  }
  [[nodiscard]] std::size_t get_thread_count() const {
    return std::min(thread_count_, get_lane_count());
  }
  [[nodiscard]] std::size_t get_lane_memory() const { return byte_count_ / get_lane_count(); }

 private:
  QueryMemoryPool* pool_;
  std::size_t thread_count_;
  std::size_t byte_count_ = 0;
};

// For EXPLAIN ANALYZE, which shows the nodes from `root` to the driving scan as started only once.
void uncount_starts(PlanStatistics& statistics, const PlanNode& root) {
  for (const PlanNode* node = &root; node != nullptr && !statistics.empty();
       node = is_row_by_row(*node) ? node->children[0].get() : nullptr) {
    statistics[node].start_count -= std::min<std::uint64_t>(statistics[node].start_count, 1);
  }
}

}  // namespace

// Keeps the workers a bounded number of ranges ahead, and returns their rows in key order.
class ParallelScan::WorkerRun {
 public:
  WorkerRun(ParallelScan& scan, std::unique_ptr<WorkerSetup> setup, LaneReservation reservation,
            KeyRange keys, double first_range_size)
      : instance_(scan.instance),
        is_read_in_full_(scan.is_read_in_full()),
        setup_(std::move(setup)),
        reservation_(std::move(reservation)),
        direction_(get_scan_direction(std::get<ScanNode>(setup_->driving_scan->details))),
        fields_(std::get<ScanNode>(setup_->driving_scan->details).layout->get_needed_fields()),
        splitter_(make_range_splitter(instance_.get_context(), keys, direction_, fields_)),
        range_size_(first_range_size),
        progress_(describe_operation(
            instance_.get_context(), "SELECT", "scanning table",
            *std::get<ScanNode>(setup_->driving_scan->details).table->relation, keys, fields_)),
        workers_(reservation_.get_lane_count()),
        tasks_(workers_.size(), reservation_.get_thread_count()) {}

  // Nullopt at the end, and before get_session_part().
  std::optional<std::span<Value>> read_row() {
    while (next_row_index_ == current_.row_count) {
      if (!take_next_result()) {
        return std::nullopt;
      }
    }
    return std::span(current_.values).subspan(next_row_index_++ * width_, width_);
  }
  // The range with which the session must continue, if any.
  [[nodiscard]] const std::optional<RangeSplitter::Part>& get_session_part() const {
    return session_part_;
  }
  [[nodiscard]] bool is_short() const { return taken_count_ < 2 * workers_.size(); }

 private:
  struct PendingRange {
    RangeSplitter::Part part;
    RangeResult result;
    bool has_failed = false;
  };

  RangeSplitter::Part take_next_part() {
    const auto size = static_cast<std::uint64_t>(range_size_);
    if (size >= min_estimated_size) {
      return splitter_.take_part(size);
    }
    // Each entry causes so much work that reading it twice does not matter.
    const KeyRange keys = splitter_.get_remaining_keys();
    Cursor cursor = entry_reader_.scan(keys, direction_, {ReadIntent::uncertified});
    const auto& scan = std::get<ScanNode>(setup_->driving_scan->details);
    const bool has_rows = scan.index->index == &scan.table->relation->get_clustered_index();
    std::uint64_t entries_size = 0;
    while (cursor.next() && entries_size <= size) {
      entries_size += cursor.get_key().size() + cursor.get_value().size();
      if (!has_rows) {
        continue;
      }
      for (const ValueReference reference : list_value_references(cursor.get_value())) {
        entries_size += fields_.contains(reference.field) ? reference.size : 0;
      }
    }
    const bool is_forward = direction_ == ScanDirection::forward;
    std::string boundary(cursor.has_row() ? cursor.get_key() : is_forward ? keys.end : keys.begin);
    boundary.append(cursor.has_row() && !is_forward ? 1 : 0, '\0');
    RangeSplitter::Part part = splitter_.take_part_until(boundary);
    part.estimated_size = entries_size;
    return part;
  }

  void submit_ranges() {
    const std::size_t max_pending_count =
        std::min(workers_.size() * 3 / 2 + 1, is_read_in_full_ ? SIZE_MAX : 2 + 2 * taken_count_);
    while (pending_ranges_.size() < max_pending_count && !splitter_.is_finished() &&
           !session_part_) {
      RangeSplitter::Part part = take_next_part();
      if (instance_.get_context().transaction->has_written_in(part.get_range())) {
        session_part_ = std::move(part);
        return;
      }
      PendingRange& range = pending_ranges_.emplace_back(PendingRange{std::move(part)});
      tasks_.submit_task([this, &range](std::size_t lane_index) { scan_range(lane_index, range); });
    }
  }

  // Runs on a background thread.
  void scan_range(std::size_t lane_index, PendingRange& range) {
    std::unique_ptr<ScanWorker>& worker = workers_[lane_index];
    try {
      if (worker == nullptr) {
        worker = std::make_unique<ScanWorker>(*setup_, tasks_);
      }
      worker->scan_range(range.part.get_range(), range.result);
    } catch (...) {
      range.has_failed = true;
      range.result = {};
      worker.reset();
    }
  }

  bool take_next_result() {
    submit_ranges();
    if (pending_ranges_.empty()) {
      return false;
    }
    const StatementContext& context = instance_.get_context();
    tasks_.wait_for_oldest_task(context.evaluation->check_interrupts);
    PendingRange range = std::move(pending_ranges_.front());
    pending_ranges_.pop_front();
    if (range.has_failed) {
      session_part_ = std::move(range.part);
      return false;
    }
    current_ = std::move(range.result);
    width_ = current_.values.size() / std::max<std::size_t>(current_.row_count, 1);
    next_row_index_ = 0;
    ++taken_count_;
    progress_.add_bytes(range.part.estimated_size);
    adapt_range_size(static_cast<double>(range.part.estimated_size));
    submit_ranges();
    context.transaction->add_reads(current_.reads, ReadIntent::plain);
    instance_.storage_work += current_.storage_work;
    add_statistics();
    return true;
  }

  // `size` is the estimated size of the range of current_.
  void adapt_range_size(double size) {
    constexpr double max_growth_factor = 8;
    const auto lane_count = static_cast<double>(workers_.size());
    const double size_per_work = size / static_cast<double>(current_.storage_work + 1);
    // Groups take up to twice as much again while they are built, but may stop growing with the
    // range.
    const double result_share = setup_->aggregation ? 1.0 / 4 : 1.0 / 16;
    // Small ranges toward the end let the lanes finish together.
    const double balanced_size = static_cast<double>(splitter_.get_remaining_size()) / lane_count;
    range_size_ = std::min(
        {std::clamp(balanced_size, min_range_work * size_per_work, max_range_work * size_per_work),
         size * (is_read_in_full_ ? max_growth_factor : 2),
         size * static_cast<double>(reservation_.get_lane_memory()) * result_share /
             static_cast<double>(current_.memory_size + 1)});
  }

  // For EXPLAIN ANALYZE.
  void add_statistics() {
    if (current_.statistics.empty()) {
      return;
    }
    uncount_starts(current_.statistics, *setup_->root);
    for (const auto& [node, statistics] : current_.statistics) {
      NodeStatistics& total = instance_.statistics[node];
      total.start_count += statistics.start_count;
      total.row_count += statistics.row_count;
      total.elapsed_time += statistics.elapsed_time;
    }
    NodeStatistics& scan = instance_.statistics[setup_->driving_scan];
    scan.worker_count = reservation_.get_thread_count();
    ++scan.worker_range_count;
  }

  PlanInstance& instance_;
  bool is_read_in_full_;
  std::unique_ptr<const WorkerSetup> setup_;
  Transaction entry_reader_ = setup_->reader.fork_reader(nullptr);
  LaneReservation reservation_;
  ScanDirection direction_;
  FieldSet fields_;
  RangeSplitter splitter_;
  double range_size_;
  std::optional<RangeSplitter::Part> session_part_;
  std::size_t taken_count_ = 0;
  RangeResult current_;
  std::size_t width_ = 0;
  std::size_t next_row_index_ = 0;
  Progress progress_;
  // By lane. Null before its first range.
  std::vector<std::unique_ptr<ScanWorker>> workers_;
  std::deque<PendingRange> pending_ranges_;
  // Last, because its tasks use the other members.
  BackgroundTasks tasks_;
};

const PlanNode* find_driving_scan(const PlanNode& node) {
  // A search by equal keys is mostly short, and should not pay for another operator.
  constexpr double min_searched_row_count = 1000;
  for (const PlanNode* current = &node;; current = current->children[0].get()) {
    if (const auto* scan = current->find_details<ScanNode>()) {
      const bool is_divisible =
          scan->index != nullptr && !scan->merges_ranges && scan->token_conditions.empty();
      return is_divisible && (scan->key_prefix.empty() ||
                              current->estimate.row_count >= min_searched_row_count ||
                              node.estimate.cost >= min_parallel_work)
                 ? current
                 : nullptr;
    }
    if (!is_row_by_row(*current)) {
      return nullptr;
    }
  }
}

ParallelScan::ParallelScan(const PlanNode& node, const PlanNode& driving_scan,
                           PlanInstance& plan_instance)
    : Operator(plan_instance),
      node_(node),
      control_{.node = &driving_scan,
               .try_hand_over = std::bind_front(&ParallelScan::try_start_workers, this)},
      input_(plan_instance.create_controlled_operator(node, control_)),
      reducer_(std::bind_front(copy_all_rows, std::cref(node))) {}

ParallelScan::~ParallelScan() = default;

void ParallelScan::set_reducer(RangeReducer reducer, NodeDetails details) {
  reducer_ = std::move(reducer);
  parent_details_.push_back(std::move(details));
}

void ParallelScan::push_aggregation(const PartialAggregation& aggregation) {
  aggregation_ = aggregation;
  parent_details_ = {*aggregation.aggregate, ProjectNode{aggregation.assignments}};
}

void ParallelScan::open() {
  reset();
  open_input();
}

bool ParallelScan::try_open_from(std::span<const Value> leading_keys) {
  reset();
  return input_.try_open_from(leading_keys);
}

void ParallelScan::reset() {
  stop_workers();
  short_run_count_ = 0;
  session_keys_.end.clear();
  control_.resumes = false;
  control_.keys.reset();
  control_.handover_work = ScanControl::never;
}

void ParallelScan::defer_slots(const SlotSet& early_slots) {
  early_slots_ = early_slots;
  input_.defer_slots(early_slots);
}

void ParallelScan::complete_row() {
  if (run_ == nullptr) {
    input_.complete_row();
  }
}

void ParallelScan::open_input() {
  constexpr unsigned max_doubling_count = 32;
  input_.open();
  initial_work_ = instance.storage_work;
  // A range is certified as a whole, even if the parent stops within it.
  if (instance.get_context().max_worker_count > 0 &&
      (is_read_in_full() || instance.allows_extra_reads())) {
    control_.handover_work =
        initial_work_ + ((is_read_in_full() ? first_session_work : first_partial_read_work)
                         << std::min(short_run_count_, max_doubling_count));
  }
}

bool ParallelScan::try_start_workers(const IndexCursor& cursor, std::uint64_t entry_count) {
  std::optional<KeyInterval> keys = cursor.get_remaining_keys();
  const std::uint64_t session_work = instance.storage_work - initial_work_;
  if (!keys || (keys->begin < session_keys_.end && session_keys_.begin < keys->end)) {
    control_.handover_work = instance.storage_work + first_session_work;
    return false;
  }
  // Memory may become free, and later entries may cause more work.
  control_.handover_work = instance.storage_work + 3 * session_work;
  const StatementContext& context = instance.get_context();
  // The estimate omits the rest of the current block.
  const auto remaining_size = static_cast<double>(
      context.transaction->estimate_range_size({keys->begin, keys->end}) + assumed_block_remainder);
  const double remaining_ratio =
      remaining_size / static_cast<double>(entry_count * cursor.get_entry_size());
  const FieldSet fields = std::get<ScanNode>(control_.node->details).layout->get_needed_fields();
  const auto total_size =
      static_cast<double>(estimate_stored_size(*context.transaction, keys->get_range(), fields) +
                          assumed_block_remainder);
  const double remaining_work =
      remaining_ratio * static_cast<double>(session_work) + total_size / bytes_per_work_unit;
  if (remaining_work < min_parallel_work || LaneReservation(context).get_lane_count() == 0) {
    return false;
  }
  control_.handover_work = ScanControl::never;
  // The hash tables that this builds have workers of their own, so the memory is reserved later.
  std::unique_ptr<WorkerSetup> setup =
      prepare_workers(instance, node_, *control_.node, parent_details_,
                      is_read_in_full() ? remaining_ratio : std::min(remaining_ratio, 1.0),
                      !is_read_in_full() && instance.may_be_suspended());
  LaneReservation reservation(context);
  if (setup == nullptr || reservation.get_lane_count() == 0) {
    return false;
  }
  setup->context.memory_limit = reservation.get_lane_memory();
  setup->reduce_rows = reducer_;
  setup->aggregation = aggregation_;
  setup->early_slots = early_slots_;
  remaining_keys_ = *std::move(keys);
  // The size of a result is still unknown, and may have ended the last run.
  const double first_range_work = min_range_work / (4U << std::min(short_run_count_, 4U));
  run_ = std::make_unique<WorkerRun>(*this, std::move(setup), std::move(reservation),
                                     KeyRange{remaining_keys_.begin, remaining_keys_.end},
                                     total_size * first_range_work / remaining_work);
  return true;
}

bool ParallelScan::next() {
  for (;; continue_in_session()) {
    if (run_ == nullptr && input_.next()) {
      return true;
    }
    if (run_ == nullptr || read_worker_row()) {
      return run_ != nullptr;
    }
  }
}

bool ParallelScan::read_worker_row() {
  instance.get_context().check_interrupts();
  const std::optional<std::span<Value>> row = run_->read_row();
  if (row && aggregation_) {
    *aggregation_->current_row = *row;
  } else if (row) {
    for (std::size_t index = 0; index < row->size(); ++index) {
      frame.slots[node_.output_slots[index]] = std::move((*row)[index]);
    }
  }
  return row.has_value();
}

void ParallelScan::stop_workers() {
  run_.reset();
  if (aggregation_) {
    *aggregation_->current_row = {};
  }
}

void ParallelScan::continue_in_session() {
  const std::optional<RangeSplitter::Part> part = run_->get_session_part();
  short_run_count_ = part && run_->is_short() ? short_run_count_ + 1 : 0;
  stop_workers();
  control_.resumes = !part;
  if (part) {
    session_keys_ = {part->begin, part->end};
    if (std::get<ScanNode>(control_.node->details).is_backward) {
      remaining_keys_.end = part->end;
    } else {
      remaining_keys_.begin = part->begin;
    }
    control_.keys = {remaining_keys_.begin, remaining_keys_.end};
  }
  open_input();
  uncount_starts(instance.statistics, node_);
}

}  // namespace quorate::sql
