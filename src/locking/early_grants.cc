#include "locking/early_grants.h"

#include <algorithm>
#include <string>

#include "certification/write_set.h"

namespace quorate {
namespace {

// Since the last request that conflicts with references.
constexpr Duration reference_recording_duration = std::chrono::minutes(10);

bool is_eligible(const LockAcquisition& acquisition) {
  const LockRequest& request = acquisition.request;
  // An insertion waits for the removal of its key only if its node's copy of the table shows that.
  const bool is_eligible_kind =
      request.kind == LockKind::statement ||
      (request.kind == LockKind::modification && request.mode < LockMode::exclusive);
  return is_eligible_kind && request.mode <= LockMode::exclusive &&
         acquisition.policy != LockWaitPolicy::skip_locked &&
         std::ranges::all_of(request.intervals, &KeyInterval::is_single_key);
}

}  // namespace

void EarlyGrantPolicy::begin_entry(SequenceNumber sequence_number, WallTime expiry_clock) {
  releases_.set_position(sequence_number.value);
  expiry_clock_ = expiry_clock;
}

void EarlyGrantPolicy::record_commit(const LockClaim& claim, std::string_view read_set) {
  if (claim.unchanged_rows) [[unlikely]] {
    releases_.record_release(*claim.unchanged_rows);
  }
  if (current_time_ >= reference_deadline_ || claim.staged_keys) {
    unrecorded_position_ = releases_.get_position();
    return;
  }
  std::ignore = find_reference(claim, read_set, [this](std::string_view key) {
    releases_.record_release(key, LockMode::row_share);
    return false;
  });
}

bool EarlyGrantPolicy::admit_request(const LockAcquisition& acquisition,
                                     const ConflictIndex& conflict_index) {
  if (acquisition.read_set.empty() || !is_eligible(acquisition)) {
    return false;
  }
  const LockRequest& request = acquisition.request;
  Decoder decoder{std::string_view(acquisition.read_set)};
  const std::uint64_t position = decode_read_set_header(decoder).snapshot_sequence_number.value;
  if (do_modes_conflict(request.mode, LockMode::row_share)) {
    reference_deadline_ = current_time_ + reference_recording_duration;
    if (unrecorded_position_ > position) {
      return false;
    }
  }
  std::string read_set = acquisition.read_set;
  for (std::size_t index = 0; index < request.intervals.size(); ++index) {
    const bool permits_updates =
        !do_modes_conflict(request.get_mode(index), get_write_lock_mode(MutationKind::put));
    append_read(read_set, {permits_updates ? ReadKind::existence : ReadKind::key,
                           request.intervals[index].begin});
  }
  return !releases_.has_conflict_after(request, position) &&
         conflict_index.certify(read_set, {}, expiry_clock_).kind == VerdictKind::commit;
}

}  // namespace quorate
