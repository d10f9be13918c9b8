#pragma once

// A node submits a LockCommand as a marker. The sequencer orders a LockReport in its place, which
// every node applies. See docs/formats/locks.md.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include <absl/functional/function_ref.h>

#include "locking/lock_request.h"

namespace quorate {

// Each includes its format version.
inline constexpr std::string_view lock_command_prefix = "lock-command/1/";
inline constexpr std::string_view lock_report_prefix = "lock-report/1/";
// The rows of granted advisory locks.
inline constexpr KeyRange stored_lock_range{"\x01l", "\x01m"};
// The conflicting key of a commit that names a lock which it does not hold.
inline constexpr std::string_view lost_lock_key = stored_lock_range.begin;

struct LockAcquisition {
  LockRequest request;
  LockWaitPolicy policy = LockWaitPolicy::wait;
  // For skip_locked, each group_size intervals are the keys of one candidate. The first
  // max_group_count candidates that are free, and unchanged since `snapshot`, are granted.
  std::uint32_t group_size = 1;
  std::uint32_t max_group_count = 0;
  SequenceNumber snapshot;
  // From cluster version 6: what the requesting statement has read, as in a WriteSet. Unless it is
  // empty, the sequencer may send a GrantNotice.
  std::string read_set;
  // From cluster version 6: it waits only for holders.
  bool passes_waiters = false;
  // From that version too. Unless it is zero, the request enters the table only once the same
  // client's request with this number is granted. The sequencer refuses it until then, and
  // LockClient submits it again.
  std::uint64_t preceding_number = 0;
  // Not encoded. Unless it is empty, the request accepts a TransferOffer of this row.
  std::string transfer_key;

  void serialize(auto& archive) {
    archive(request, policy, group_size, max_group_count, snapshot);
    serialize_trailing_tagged_fields(archive, tag_field<1>(read_set), tag_field<2>(passes_waiters),
                                     tag_field<3>(preceding_number));
  }
};

// Also withdraws waiting requests.
struct LockRelease {
  std::uint64_t client = 0;
  std::vector<std::uint64_t> numbers;
  // From cluster version 6: the client's undecided successors, which precede other waiters. A new
  // sequencer does not know them, and their predecessors may end without another commit.
  std::vector<std::uint64_t> successor_numbers;

  void serialize(auto& archive) {
    archive(client, numbers);
    serialize_trailing_tagged_fields(archive, tag_field<1>(successor_numbers));
  }
};

// Asks for a complete report.
struct LockListing {
  void serialize(auto& /*archive*/) {}
};

using LockCommand = std::variant<LockAcquisition, LockRelease, LockListing>;

struct LockReport {
  // The table holds no request other than those of `events`.
  bool is_complete = false;
  std::vector<LockEvent> events;
  // From cluster version 6: waiting requests that wait only for holders after `events`. Those of
  // earlier reports still do. encode_lock_report() encodes them.
  std::vector<LockId> front_ids;

  void serialize(auto& archive) { archive(is_complete, events); }
};

// From the sequencer to an origin, from cluster version 6: grants that EarlyGrantPolicy has
// admitted. Their reports are not stable yet, and a change of the sequencer can remove them.
struct GrantNotice {
  Epoch epoch;
  std::vector<LockId> ids;

  void serialize(auto& archive) { archive(epoch, ids); }
};

// Narrows the check of a staged commit, whose blocks span keys that it does not write. Any commit
// with too many references to list has one too.
struct StagedKeys {
  // Contains every written key, and those references. Empty for the spans of the blocks.
  KeyIntervalSet cover;
  // Ascending: the requests that conflict with none of the writes and references.
  std::vector<LockId> compatible_ids;

  void serialize(auto& archive) { archive(cover, compatible_ids); }
};

// A row that passes from a commit to a waiting request of the same node.
struct LockTransfer {
  // The waiting request's.
  std::uint64_t number = 0;
  // Names the submission whose value the successor has read. Zero names none.
  std::uint64_t token = 0;
  // Only in the successor's claim.
  std::string key;

  void serialize(auto& archive) { archive(number, token, key); }
};

// What a write-set says about its owner's requests.
struct LockClaim {
  LockId owner;
  // It commits only while these are granted.
  std::vector<std::uint64_t> required_numbers;
  // These end with the commit, so that the next grant is ordered directly after it.
  std::vector<std::uint64_t> released_numbers;
  // Both exist from cluster version 3. attach_lock_claim() encodes them.
  std::optional<StagedKeys> staged_keys;
  // Rows that are held against locks like a foreign key's references, but not certified.
  std::vector<std::string> referenced_rows;
  // From cluster version 6, and encoded likewise: for a prefix of required_numbers, the
  // LockRequest::epoch of the grant that the commit relies on. Zero accepts any grant.
  std::vector<Epoch> required_epochs;
  // Both are from that version too. These requests are granted next, whatever the verdict.
  std::vector<LockTransfer> offered_transfers;
  // It commits only if each of these requests was granted with the commit that offered its token.
  // Nobody can have written their keys since, so those are not certified.
  std::vector<LockTransfer> received_transfers;
  // From that version too: rows that its writes have left unchanged, in the modes of those writes.
  // They are held against explicit locks only. Just the intervals and their modes matter.
  std::optional<LockRequest> unchanged_rows;

  void require_grant(std::uint64_t number, Epoch epoch) {
    if (epoch) {
      required_epochs.resize(required_numbers.size());
      required_epochs.push_back(epoch);
    }
    required_numbers.push_back(number);
  }
  void serialize(auto& archive) { archive(owner, required_numbers, released_numbers); }
};

void attach_lock_claim(std::string& read_set, const LockClaim& claim);
// Removes the claim from `read_set`; without one, the result is empty. Throws DecodeError.
[[nodiscard]] LockClaim detach_lock_claim(std::string_view& read_set);

// The first selected key that a commit references, as FOR KEY SHARE would, apart from those in
// claim.staged_keys. `read_set` is without the claim. Throws DecodeError.
[[nodiscard]] std::optional<std::string_view> find_reference(
    const LockClaim& claim, std::string_view read_set,
    absl::FunctionRef<bool(std::string_view)> is_selected);

// Precondition: `payload` starts with lock_command_prefix. Throws DecodeError.
[[nodiscard]] LockCommand decode_lock_command(std::string_view payload);
// Whether a marker is a LockAcquisition with a read-set.
[[nodiscard]] bool accepts_early_grant(std::string_view payload);
// Returns a marker's payload.
[[nodiscard]] std::string encode_lock_report(const LockReport& report);
// Precondition: `payload` starts with lock_report_prefix. Throws DecodeError.
[[nodiscard]] LockReport decode_lock_report(std::string_view payload);

[[nodiscard]] std::string encode_stored_lock(const LockRequest& request);
// Throws DecodeError.
[[nodiscard]] LockRequest decode_stored_lock(std::string_view value);

}  // namespace quorate
