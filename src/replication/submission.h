#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <absl/functional/any_invocable.h>

#include "certification/conflict_index.h"
#include "certification/write_set.h"
#include "common/executor.h"
#include "common/identifiers.h"
#include "common/shared_bytes.h"
#include "locking/lock_request.h"
#include "storage/staged_mutations.h"

namespace quorate {

// Limit on a write-set, and on a forwarded request and its result. The protocol thread certifies
// and copies one in a single step, which must stay well below the suspicion timeout.
inline constexpr std::size_t max_submission_size = std::size_t{20} << 20U;

enum class OutcomeKind : std::uint8_t {
  // Stable, and visible in the origin's storage.
  committed,
  // Nothing was written. The winner is visible in the origin's storage.
  conflict,
  // Nothing was written. Validate the reads at the origin's latest snapshot and submit again.
  // Also the outcome of a write-set that its epoch ended without ordering.
  snapshot_too_old,
  // Nothing was written. See VerdictKind::locked: wait, then proceed as for snapshot_too_old.
  locked,
  // Nothing was written: the sequencer did not run the forwarded request.
  declined,
  // Nothing was written: the node is outside the primary component.
  not_primary,
  // Nothing was written: the node is not synced.
  not_synced,
  // The submission may or may not commit.
  unknown,
};

[[nodiscard]] constexpr OutcomeKind to_outcome_kind(VerdictKind kind) {
  return kind == VerdictKind::commit     ? OutcomeKind::committed
         : kind == VerdictKind::conflict ? OutcomeKind::conflict
         : kind == VerdictKind::locked   ? OutcomeKind::locked
                                         : OutcomeKind::snapshot_too_old;
}

struct Outcome {
  OutcomeKind kind = OutcomeKind::unknown;
  // The entry that decided the outcome, if any.
  SequenceNumber sequence_number;
  // For `conflict` and `locked`.
  Verdict verdict;
  // For a committed forwarded request: what its handler passed to try_order().
  std::string result;
};

// Invoked at most once, on the applier's or the protocol thread, and must not block. Every callback
// is invoked unless the replica is destroyed first.
using OutcomeCallback = absl::AnyInvocable<void(Outcome)>;

enum class BarrierScope : std::uint8_t {
  // The storage holds every commit that was acknowledged, on any node, before the barrier began.
  commits,
  // Its timestamp and expiry clock have also reached the cluster's time at that moment, or are as
  // close to it as a new entry would bring them.
  commits_and_time,
};

// A boot identifies the origin too.
struct SubmissionId {
  BootId boot;
  std::uint64_t counter = 0;
};

struct ForwardedRequest {
  SubmissionId id;
  SharedBytes payload;
};

struct OrderedCommit {
  SequenceNumber sequence_number;
  SharedBytes mutations;
  // That of its batch. Only from Replica::read_applied_commits().
  WallTime timestamp;
};

// Ordered state that the sequencer's storage may not hold yet.
struct OrderedTail {
  // The last ordered entry: the snapshot sequence number of storage plus `commits`.
  SequenceNumber last_sequence_number;
  // That of the next entry, unless it advances first.
  WallTime expiry_clock;
  std::vector<OrderedCommit> commits;
  // Only from Replica::read_applied_commits(). `commits` has their fragments, not their mutations.
  std::vector<StagedMutations> staged_commits;
  // The entry of each of those, without mutations.
  std::vector<OrderedCommit> staged_entries;
};

// The sequencer of one epoch, as a forwarded request's handler sees it. Thread-safe. Outlives its
// epoch harmlessly: every call then fails, and the origins submit their requests again.
class OrderingService {
 public:
  virtual ~OrderingService() = default;

  [[nodiscard]] virtual Epoch get_epoch() const = 0;
  // Returns the commits with mutations after `sequence_number`. Commits are dropped once the
  // sequencer's storage has applied them; the result is nullopt if some of the requested ones are
  // gone (take a newer storage snapshot and ask from there) or if !is_active().
  [[nodiscard]] virtual std::optional<OrderedTail> read_ordered_after(
      SequenceNumber sequence_number) const = 0;
  [[nodiscard]] virtual bool is_active() const = 0;
  // Certifies `write_set`, whose mutations may be empty. A `commit` verdict means that it is
  // ordered, with `result`, as the request's one entry; after any other, run the request again or
  // decline it. Returns nullopt if !is_active(), or if the entry would exceed max_submission_size.
  // Unless `retained_read_set` is empty, it is certified too, from its own snapshot.
  virtual std::optional<Verdict> try_order(SubmissionId id, const WriteSet& write_set,
                                           std::string_view result,
                                           std::string_view retained_read_set) = 0;
  // See ConflictIndex.
  [[nodiscard]] virtual std::optional<std::vector<std::uint32_t>> find_stale_reads(
      std::string_view read_set) const = 0;
  // Ends the request with the outcome of `verdict`, which is not `commit`.
  virtual void reject_request(SubmissionId id, const Verdict& verdict) = 0;
  // Ends the request with OutcomeKind::declined.
  virtual void decline(SubmissionId id) = 0;
  // See LockService. `begin_turn` may run on any thread or never, and must not call the service.
  [[nodiscard]] virtual LockId request_turn(LockRequest request, Task begin_turn) = 0;
  [[nodiscard]] virtual std::string find_turn_blocker(LockId id) const = 0;
  virtual void end_turn(LockId id) = 0;
};

// Invoked on the sequencer's protocol thread and must not block: it hands the requests to another
// thread. While the service is active, each request must end in exactly one successful try_order()
// or one call of reject_request() or decline().
using ForwardedRequestHandler =
    absl::AnyInvocable<void(std::shared_ptr<OrderingService>, std::vector<ForwardedRequest>)>;

}  // namespace quorate
