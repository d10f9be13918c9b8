#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "certification/commit_history.h"
#include "certification/key_interval_set.h"
#include "common/identifiers.h"
#include "common/time.h"

namespace quorate {

// The keys written by the commits after a horizon. The horizon advances to keep memory within the
// bound, in constant time. No verdict is wrong. Performs no I/O. Not thread-safe.
class ConflictIndex {
 public:
  // The caller records every commit after `horizon`, in order, before it certifies.
  ConflictIndex(SequenceNumber horizon, std::size_t memory_limit);
  ConflictIndex(ConflictIndex&&) noexcept;
  ConflictIndex& operator=(ConflictIndex&&) noexcept;
  ~ConflictIndex();

  // Decides on the two parts of a WriteSet that would be ordered next, in a batch stamped with
  // `expiry_clock`. Throws DecodeError on malformed input; after a `commit` verdict, record() and
  // storage accept `mutations`.
  [[nodiscard]] Verdict certify(std::string_view read_set, std::string_view mutations,
                                WallTime expiry_clock) const;
  // The ascending indexes of the reads for which certify() would refuse `read_set`. Nullopt if its
  // snapshot precedes the horizon. Throws DecodeError.
  [[nodiscard]] std::optional<std::vector<std::uint32_t>> find_stale_reads(
      std::string_view read_set) const;
  // Copies the keys. Precondition: sequence_number exceeds every earlier one and the horizon.
  void record(std::string_view mutations, SequenceNumber sequence_number);
  // As record(), for a commit of which only spans that contain its keys are
  // known. An earlier snapshot is too old for a write-set that reads or writes within them.
  void record_spans(KeyIntervalSet spans, SequenceNumber sequence_number);

  // Snapshots before this sequence number are too old.
  [[nodiscard]] SequenceNumber get_horizon() const;
  [[nodiscard]] std::size_t get_memory_usage() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace quorate
