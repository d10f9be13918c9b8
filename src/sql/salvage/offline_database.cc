#include "sql/salvage/offline_database.h"

#include <stdexcept>

#include "transaction/commit_channel.h"

namespace quorate::sql {
namespace {

constexpr std::size_t max_buffered_size = std::size_t{1} << 20U;

// Lets transactions read, and refuses whatever they submit.
class ReadOnlyChannel final : public CommitChannel {
 public:
  [[nodiscard]] NodeState get_state() const override { return NodeState::synced; }
  [[nodiscard]] bool can_serve_stale_reads() const override { return false; }
  void submit_write_set(WriteSet /*write_set*/, OutcomeCallback callback) override {
    refuse_submission(callback);
  }
  void submit_forwarded_request(std::string /*request*/, OutcomeCallback callback) override {
    refuse_submission(callback);
  }
  void submit_marker(std::string /*payload*/, OutcomeCallback callback) override {
    refuse_submission(callback);
  }
  void submit_barrier(BarrierScope /*scope*/, OutcomeCallback callback) override {
    refuse_submission(callback);
  }
  [[nodiscard]] std::optional<OrderedTail> read_applied_commits(
      SequenceNumber /*after*/, SequenceNumber /*through*/) const override {
    return std::nullopt;
  }
  void set_forwarded_request_handler(ForwardedRequestHandler /*handler*/) override {}

 private:
  static void refuse_submission(OutcomeCallback& callback) {
    callback({.kind = OutcomeKind::not_primary});
  }
};

}  // namespace

OfflineDatabase::OfflineDatabase(Storage& storage)
    : storage_(storage), transaction_manager_(std::make_unique<ReadOnlyChannel>(), storage) {
  schema_service_.stop_change_supervisor();
  standalone_.context.transaction = &transaction_;
  standalone_.session.refresh_catalog();
}

std::shared_ptr<const Snapshot> OfflineDatabase::take_snapshot() {
  apply_writes();
  return storage_.get_snapshot();
}

void OfflineDatabase::write_key(std::string_view key, std::optional<std::string_view> value,
                                WallTime expiry) {
  std::string mutation;
  append_mutation(mutation, {value ? MutationKind::put : MutationKind::remove, key,
                             value.value_or(""), expiry});
  buffered_size_ += mutation.size();
  mutations_by_key_[std::string(key)] = std::move(mutation);
  if (buffered_size_ >= max_buffered_size) {
    apply_writes();
  }
}

void OfflineDatabase::discard_range(KeyRange range) {
  std::string mutation;
  append_mutation(mutation, {MutationKind::discard_range, range.begin, range.end});
  apply_writes(mutation);
}

void OfflineDatabase::apply_writes(std::string_view final_mutation) {
  std::string mutations;
  for (const auto& [key, mutation] : std::exchange(mutations_by_key_, {})) {
    mutations += mutation;
  }
  mutations += final_mutation;
  buffered_size_ = 0;
  if (mutations.empty()) {
    return;
  }
  StorageState state = storage_.get_applied_state();
  state.position = {epoch_, state.position.sequence_number + 1};
  if (const absl::Status status = storage_.apply(
          {{{state.position.sequence_number, mutations, state.get_expiry_clock()}}}, state);
      !status.ok()) {
    throw std::runtime_error(status.ToString());
  }
}

}  // namespace quorate::sql
