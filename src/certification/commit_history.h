#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "certification/write_set.h"

namespace quorate {

enum class VerdictKind : std::uint8_t {
  commit,
  conflict,
  // The index cannot decide. The origin validates its reads at a newer snapshot and resubmits.
  snapshot_too_old,
  // From the lock table: another owner holds conflicting_key or, if that is empty, the write-set's
  // own request is still waiting.
  locked,
};

struct Verdict {
  VerdictKind kind = VerdictKind::commit;
  // For a conflict: the key, and the commit that wrote it. Both are empty if a row expired.
  std::string conflicting_key;
  SequenceNumber winning_sequence_number;

  void serialize(auto& archive) { archive(kind, conflicting_key, winning_sequence_number); }
};

// The commits that a transaction's snapshot lacks. Certification asks about each of its reads, and
// a written key counts as a read. Implementations differ in where they find the changes: the
// sequencer in its ConflictIndex, an origin by comparing two snapshots.
class CommitHistory {
 public:
  virtual ~CommitHistory() = default;

  // Nullopt if `read` conflicts with none of their mutations; see CertifiedRead::conflicts_with().
  [[nodiscard]] virtual std::optional<Verdict> find_conflict(const CertifiedRead& read) = 0;

  // `reads` is a read-set without its header. Throws DecodeError.
  [[nodiscard]] std::optional<Verdict> find_first_conflict(std::string_view reads) {
    for (Decoder decoder(reads); !decoder.is_at_end();) {
      if (std::optional<Verdict> verdict = find_conflict(decode_read(decoder))) {
        return verdict;
      }
    }
    return std::nullopt;
  }
};

}  // namespace quorate
