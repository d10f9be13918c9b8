#include "transaction/locks/lock_transfers.h"

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "transaction/errors.h"
#include "transaction/snapshot_reads.h"
#include "transaction/transaction.h"

namespace quorate {
namespace {

// While another node waits for a row, the blocks of one node pass it on for this long.
constexpr Duration max_turn_duration = std::chrono::milliseconds(10);
// A block with more locked keys looks for no successor.
constexpr std::size_t max_searched_key_count = 64;

// Has the schema of `base`, and one row. Other keys, such as those of that row's large values, come
// from `source`, the snapshot of the row. Without one, reading them throws std::runtime_error.
class SingleRowSnapshot final : public Snapshot {
 public:
  SingleRowSnapshot(const Snapshot& base, std::string_view key, std::string_view value,
                    const Snapshot* source)
      : base_(base), key_(key), value_(value), source_(source) {}

  [[nodiscard]] SequenceNumber get_sequence_number() const override {
    return base_.get_sequence_number();
  }
  [[nodiscard]] WallTime get_expiry_clock() const override { return base_.get_expiry_clock(); }
  [[nodiscard]] WallTime get_expiry_pause_time() const override {
    return base_.get_expiry_pause_time();
  }
  [[nodiscard]] std::optional<SequenceNumber> get_catalog_version() const override {
    return base_.get_catalog_version();
  }
  [[nodiscard]] absl::StatusOr<RowVersion> get(std::string_view key,
                                               std::string* value) const override {
    if (key != key_) {
      return select_snapshot(key).get(key, value);
    }
    if (value != nullptr) {
      value->assign(value_);
    }
    return RowVersion{get_sequence_number()};
  }
  [[nodiscard]] std::unique_ptr<RowIterator> scan(KeyRange range,
                                                  ScanDirection direction) const override {
    return select_snapshot(range.begin).scan(range, direction);
  }
  [[nodiscard]] std::uint64_t estimate_size(KeyRange range) const override {
    return base_.estimate_size(range);
  }

 private:
  [[nodiscard]] const Snapshot& select_snapshot(std::string_view key) const {
    if (!is_row_key(key)) {
      return base_;
    }
    if (source_ == nullptr) {
      throw std::runtime_error("a pending update cannot read another key than its row's");
    }
    return *source_;
  }

  const Snapshot& base_;
  std::string_view key_;
  std::string_view value_;
  const Snapshot* source_;
};

bool is_lasting_put(const Mutation& mutation) {
  return mutation.kind == MutationKind::put && mutation.expiry == no_expiry;
}

}  // namespace

bool LockTransfers::try_repeat_update(const PendingUpdate& update, std::string_view old_value,
                                      const Snapshot* source) {
  Transaction replay(
      transaction_.services,
      std::make_shared<SingleRowSnapshot>(*update.snapshot, update.key, old_value, source),
      {.is_replay = true});
  if (!update.rerun(replay)) {
    return false;
  }
  const std::string mutations = replay.make_write_set().mutations;
  WriteBuffer replayed_writes;
  for (const Mutation& mutation : MutationReader(mutations)) {
    if (mutation.key != update.key || !is_lasting_put(mutation)) {
      return false;
    }
    replayed_writes.add(mutation);
  }
  return !replayed_writes.is_empty() && transaction_.writes.replace_values(replayed_writes);
}

bool LockTransfers::try_accept_offer(std::uint64_t request_number, std::string_view key,
                                     TransferOffer offer, StatementRerun rerun) {
  PendingUpdate update{request_number, std::string(key), std::move(offer), transaction_.snapshot,
                       std::move(rerun)};
  if (!update.rerun || !try_repeat_update(update, update.offer.value, nullptr)) {
    return false;
  }
  ++transaction_.services.counters.lock_transfer_count;
  updates_.push_back(std::move(update));
  return true;
}

bool LockTransfers::is_pending_key(std::string_view key) const {
  return std::ranges::find(updates_, key, &PendingUpdate::key) != updates_.end();
}

void LockTransfers::resolve_updates() {
  if (updates_.empty()) {
    return;
  }
  for (const PendingUpdate& update : updates_) {
    throw_if_lock_failed(
        requester_.wait_for_decision(*held_locks_.get_locks().at(update.request_number).handle));
  }
  const std::shared_ptr<const Snapshot> latest = transaction_.get_latest_snapshot();
  for (PendingUpdate& update : updates_) {
    std::string value;
    const RowVersion version = read_row(*latest, update.key, &value);
    if (!version.is_present() || version.expiry != no_expiry ||
        (value != update.offer.value && !try_repeat_update(update, value, latest.get()))) {
      throw ConflictError(update.key, version.sequence_number,
                          update.snapshot->get_sequence_number());
    }
    // Its predecessor no longer matters, also if a later update fails.
    update.offer = {.value = std::move(value)};
  }
  updates_.clear();
  transaction_.lacks_grants = true;
  transaction_.pending_refresh = PendingRefresh::required;
  transaction_.refresh_snapshot();
}

void LockTransfers::erase_updates_after(std::uint64_t position) {
  std::erase_if(updates_, [position](const PendingUpdate& update) {
    return update.request_number > position;
  });
}

void LockTransfers::reserve_successors() {
  if (!successors_.empty() || transaction_.isolation_level != IsolationLevel::read_committed ||
      transaction_.writes.has_catalog_writes() ||
      held_locks_.get_interval_count() > max_searched_key_count) {
    return;
  }
  for (const auto& [position, lock] : held_locks_.get_locks()) {
    for (std::size_t index = 0; index < lock.request.intervals.size(); ++index) {
      if (const KeyInterval& keys = lock.request.intervals[index];
          keys.is_single_key() && lock.request.get_mode(index) >= LockMode::share_row_exclusive &&
          held_locks_.find_lock(keys, LockMode::share_row_exclusive).lock == &lock) {
        reserve_successor(keys.begin, lock.handle->get_ticket());
      }
    }
  }
}

void LockTransfers::reserve_successor(const std::string& key, const LockTicket& ticket) {
  const WriteBuffer& writes = transaction_.writes;
  const BufferedWrite* write = writes.find(key, writes.get_position());
  if (write == nullptr || !is_lasting_put(write->mutation)) {
    return;
  }
  const MonotonicTime current_time = SystemClock().get_monotonic_time();
  const MonotonicTime turn_start_time = std::min(ticket.turn_start_time.load(), current_time);
  LockClient& lock_client = transaction_.services.lock_client;
  if (const std::uint64_t number = lock_client.reserve_successor(
          key, turn_start_time,
          /*may_pass_others=*/current_time - turn_start_time < max_turn_duration)) {
    successors_.push_back(
        {number, {lock_client.reserve_number(), std::string(writes.read_value(*write))}});
  }
}

void LockTransfers::add_to_claim(LockClaim& claim) const {
  for (const PendingUpdate& update : updates_) {
    claim.received_transfers.push_back({update.request_number, update.offer.token, update.key});
  }
  for (const Successor& successor : successors_) {
    claim.offered_transfers.push_back({successor.request_number, successor.offer.token});
  }
}

// A later submission may have other values. It still lets the successors go first, because they may
// have taken further locks.
void LockTransfers::send_offers() {
  for (Successor& successor : successors_) {
    if (successor.offer.token != 0) {
      transaction_.services.lock_client.offer_transfer(successor.request_number,
                                                       std::exchange(successor.offer, {}));
    }
  }
}

}  // namespace quorate
