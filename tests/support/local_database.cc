#include "support/local_database.h"

#include <atomic>
#include <map>
#include <mutex>
#include <utility>

#include "common/assert.h"
#include "locking/lock_service.h"
#include "replication/ordering/entry_orderer.h"
#include "runtime/worker_thread.h"
#include "support/memory_storage.h"
#include "transaction/commit_channel.h"

namespace quorate {
namespace {

// Orders, applies and answers each submission within one call.
class LocalSequencer final : public OrderingService {
 public:
  // `manager` is used only after its construction.
  LocalSequencer(Storage& storage, TransactionManager* manager, std::size_t conflict_index_size)
      : storage_(storage),
        manager_(manager),
        conflict_index_size_(conflict_index_size),
        index_({}, conflict_index_size) {
    locks_.set_members({{local_boot, "local"}});
    advance_clock({});
  }

  [[nodiscard]] Epoch get_epoch() const override { return {1}; }
  [[nodiscard]] bool is_active() const override { return true; }
  [[nodiscard]] std::optional<OrderedTail> read_ordered_after(
      SequenceNumber sequence_number) const override {
    const std::scoped_lock lock(mutex_);
    if (sequence_number < state_.position.sequence_number) {
      return std::nullopt;
    }
    return OrderedTail{state_.position.sequence_number, state_.timestamp, {}};
  }
  std::optional<Verdict> try_order(SubmissionId id, const WriteSet& write_set,
                                   std::string_view result,
                                   std::string_view retained_read_set) override {
    Outcome outcome = order_write_set(write_set, retained_read_set);
    Verdict verdict = outcome.verdict;
    if (outcome.kind == OutcomeKind::committed) {
      outcome.result = result;
      take_callback(id)(std::move(outcome));
    }
    return verdict;
  }
  [[nodiscard]] std::optional<std::vector<std::uint32_t>> find_stale_reads(
      std::string_view read_set) const override {
    const std::scoped_lock lock(mutex_);
    return index_.find_stale_reads(read_set);
  }
  void reject_request(SubmissionId id, const Verdict& verdict) override {
    take_callback(id)({to_outcome_kind(verdict.kind), advance_clock({}), verdict});
  }
  void decline(SubmissionId id) override {
    take_callback(id)({OutcomeKind::declined, advance_clock({})});
  }

  [[nodiscard]] LockId request_turn(LockRequest request, Task begin_turn) override {
    const std::scoped_lock lock(mutex_);
    const LockId id = locks_.request_turn(std::move(request), std::move(begin_turn));
    apply_lock_effects();
    return id;
  }
  [[nodiscard]] std::string find_turn_blocker(LockId id) const override {
    const std::scoped_lock lock(mutex_);
    return locks_.find_turn_blocker(id);
  }
  void end_turn(LockId id) override {
    const std::scoped_lock lock(mutex_);
    locks_.end_turn(id);
    apply_lock_effects();
  }

  Outcome order_write_set(const WriteSet& write_set, std::string_view retained_read_set = {}) {
    const std::scoped_lock lock(mutex_);
    update_timestamp();
    const std::string_view mutations = write_set.mutations;
    Verdict verdict = retained_read_set.empty()
                          ? Verdict{}
                          : index_.certify(retained_read_set, {}, state_.timestamp);
    if (verdict.kind == VerdictKind::commit) {
      verdict = locks_.decide_commit(
          index_, write_set.read_set, write_set.is_staged ? "" : mutations,
          write_set.is_staged ? decode_staged_spans(mutations) : KeyIntervalSet(),
          state_.timestamp);
    }
    if (verdict.kind == VerdictKind::commit) {
      const SequenceNumber entry =
          write_set.is_staged ? append_staged_entry(mutations) : append_entry(mutations);
      apply_lock_effects();
      return {OutcomeKind::committed, entry};
    }
    return {to_outcome_kind(verdict.kind), append_entry({}), verdict};
  }
  void order_lock_command(std::string_view payload) {
    const std::scoped_lock lock(mutex_);
    if (!timer_thread_) {
      timer_thread_.emplace("lock-timer");
      expire_locks();
    }
    locks_.execute_command(payload, local_boot, index_);
    apply_lock_effects();
  }
  void stop_timer() {
    if (timer_thread_) {
      timer_thread_->stop();
    }
  }
  SequenceNumber advance_clock(Duration duration) {
    const std::scoped_lock lock(mutex_);
    clock_offset_ += duration;
    update_timestamp();
    return append_entry({});
  }
  SubmissionId register_callback(OutcomeCallback callback) {
    const std::scoped_lock lock(mutex_);
    callbacks_.emplace(++submission_count_, std::move(callback));
    return {.counter = submission_count_};
  }

  std::atomic<ClusterVersion> cluster_version = latest_cluster_version;

 private:
  static constexpr BootId local_boot{1};

  // There is no later epoch, so no lock is stored.
  void apply_lock_effects() {
    if (locks_.has_effects()) {
      manager_->handle_marker(locks_.take_effects().report);
    }
  }
  void expire_locks() {
    const std::scoped_lock lock(mutex_);
    locks_.advance_clock(SystemClock().get_monotonic_time());
    apply_lock_effects();
    timer_thread_.value().post_after(std::chrono::milliseconds(10), [this] { expire_locks(); });
  }
  void update_timestamp() {
    state_.timestamp = std::max(state_.timestamp, SystemClock().get_wall_time() + clock_offset_);
  }
  SequenceNumber append_entry(std::string_view mutations) {
    state_.position = {get_epoch(), state_.position.sequence_number + 1};
    const CommittedMutations commit{state_.position.sequence_number, mutations, state_.timestamp};
    index_.record(mutations, commit.sequence_number);
    const absl::Status status = storage_.apply({&commit, 1}, state_);
    QUORATE_ASSERT(status.ok(), "apply failed: {}", status.ToString());
    return commit.sequence_number;
  }
  SequenceNumber append_staged_entry(std::string_view staged) {
    state_.position = {get_epoch(), state_.position.sequence_number + 1};
    index_ = ConflictIndex(state_.position.sequence_number, conflict_index_size_);
    const absl::Status status =
        storage_.apply_staged_mutations(decode<StagedMutations>(staged), state_);
    QUORATE_ASSERT(status.ok(), "apply failed: {}", status.ToString());
    return state_.position.sequence_number;
  }
  OutcomeCallback take_callback(SubmissionId id) {
    const std::scoped_lock lock(mutex_);
    return std::move(callbacks_.extract(id.counter).mapped());
  }

  Storage& storage_;
  TransactionManager* manager_;
  const std::size_t conflict_index_size_;
  // The handler of a marker may submit.
  mutable std::recursive_mutex mutex_;
  ConflictIndex index_;
  LockService locks_{{}};
  StorageState state_;
  Duration clock_offset_{0};
  std::uint64_t submission_count_ = 0;
  std::map<std::uint64_t, OutcomeCallback> callbacks_;
  std::optional<WorkerThread> timer_thread_;
};

class LocalChannel final : public CommitChannel {
 public:
  explicit LocalChannel(std::shared_ptr<LocalSequencer> sequencer)
      : sequencer_(std::move(sequencer)) {}

  [[nodiscard]] NodeState get_state() const override { return NodeState::synced; }
  [[nodiscard]] ClusterVersion get_cluster_version() const override {
    return sequencer_->cluster_version;
  }
  [[nodiscard]] bool can_serve_stale_reads() const override { return false; }
  void submit_write_set(WriteSet write_set, OutcomeCallback callback) override {
    callback(sequencer_->order_write_set(write_set));
  }
  void submit_forwarded_request(std::string request, OutcomeCallback callback) override {
    handler_(sequencer_, {{sequencer_->register_callback(std::move(callback)),
                           SharedBytes(std::move(request))}});
  }
  void submit_marker(std::string payload, OutcomeCallback callback) override {
    sequencer_->order_lock_command(payload);
    submit_barrier({}, std::move(callback));
  }
  void submit_barrier(BarrierScope, OutcomeCallback callback) override {
    callback({OutcomeKind::committed, sequencer_->advance_clock({})});
  }
  [[nodiscard]] std::optional<OrderedTail> read_applied_commits(SequenceNumber,
                                                                SequenceNumber) const override {
    return std::nullopt;
  }
  void set_forwarded_request_handler(ForwardedRequestHandler handler) override {
    handler_ = std::move(handler);
  }

 private:
  std::shared_ptr<LocalSequencer> sequencer_;
  ForwardedRequestHandler handler_;
};

}  // namespace

struct LocalDatabase::State {
  explicit State(std::size_t conflict_index_size)
      : sequencer(std::make_shared<LocalSequencer>(*storage, &manager, conflict_index_size)),
        manager(std::make_unique<LocalChannel>(sequencer), *storage) {}
  ~State() { sequencer->stop_timer(); }

  std::unique_ptr<Storage> storage = make_memory_storage();
  std::shared_ptr<LocalSequencer> sequencer;
  TransactionManager manager;
};

LocalDatabase::LocalDatabase(std::size_t conflict_index_size)
    : state_(std::make_unique<State>(conflict_index_size)) {}

LocalDatabase::~LocalDatabase() = default;

TransactionManager& LocalDatabase::get_transaction_manager() {
  return state_->manager;
}

void LocalDatabase::set_cluster_version(ClusterVersion version) {
  state_->sequencer->cluster_version = version;
}

const Storage& LocalDatabase::get_storage() const {
  return *state_->storage;
}

void LocalDatabase::advance_clock(Duration duration) {
  state_->sequencer->advance_clock(duration);
}

}  // namespace quorate
