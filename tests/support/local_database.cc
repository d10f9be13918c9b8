#include "support/local_database.h"

#include <map>
#include <mutex>
#include <utility>

#include "common/assert.h"
#include "support/memory_storage.h"
#include "transaction/commit_channel.h"

namespace quorate {
namespace {

// Orders, applies and answers each submission within one call.
class LocalSequencer final : public OrderingService {
 public:
  LocalSequencer(Storage& storage, std::size_t conflict_index_size)
      : storage_(storage),
        conflict_index_size_(conflict_index_size),
        index_({}, conflict_index_size) {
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
  void reject_request(SubmissionId id, const Verdict& verdict) override {
    take_callback(id)({to_outcome_kind(verdict.kind), advance_clock({}), verdict});
  }
  void decline(SubmissionId id) override {
    take_callback(id)({OutcomeKind::declined, advance_clock({})});
  }

  Outcome order_write_set(const WriteSet& write_set, std::string_view retained_read_set = {}) {
    const std::scoped_lock lock(mutex_);
    update_timestamp();
    const Verdict verdict =
        write_set.is_staged ? index_.certify(write_set.read_set, {}, state_.timestamp)
                            : index_.certify_replay(write_set, retained_read_set, state_.timestamp);
    if (verdict.kind == VerdictKind::commit) {
      return {OutcomeKind::committed, write_set.is_staged ? append_staged_entry(write_set.mutations)
                                                          : append_entry(write_set.mutations)};
    }
    return {to_outcome_kind(verdict.kind), append_entry({}), verdict};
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

 private:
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
  const std::size_t conflict_index_size_;
  mutable std::mutex mutex_;
  ConflictIndex index_;
  StorageState state_;
  Duration clock_offset_{0};
  std::uint64_t submission_count_ = 0;
  std::map<std::uint64_t, OutcomeCallback> callbacks_;
};

class LocalChannel final : public CommitChannel {
 public:
  // `manager` is used only after its construction.
  LocalChannel(std::shared_ptr<LocalSequencer> sequencer, TransactionManager* manager)
      : sequencer_(std::move(sequencer)), manager_(manager) {}

  [[nodiscard]] NodeState get_state() const override { return NodeState::synced; }
  [[nodiscard]] bool can_serve_stale_reads() const override { return false; }
  void submit_write_set(WriteSet write_set, OutcomeCallback callback) override {
    callback(sequencer_->order_write_set(write_set));
  }
  void submit_forwarded_request(std::string request, OutcomeCallback callback) override {
    handler_(sequencer_, {{sequencer_->register_callback(std::move(callback)),
                           SharedBytes(std::move(request))}});
  }
  void submit_marker(std::string payload, OutcomeCallback callback) override {
    manager_->handle_marker(payload);
    submit_barrier(std::move(callback));
  }
  void submit_barrier(OutcomeCallback callback) override {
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
  TransactionManager* manager_;
  ForwardedRequestHandler handler_;
};

}  // namespace

struct LocalDatabase::State {
  explicit State(std::size_t conflict_index_size)
      : sequencer(std::make_shared<LocalSequencer>(*storage, conflict_index_size)),
        manager(std::make_unique<LocalChannel>(sequencer, &manager), *storage) {}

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

void LocalDatabase::advance_clock(Duration duration) {
  state_->sequencer->advance_clock(duration);
}

}  // namespace quorate
