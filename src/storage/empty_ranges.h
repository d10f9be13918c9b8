#pragma once

#include <cstdint>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include <absl/functional/function_ref.h>

#include "storage/committed_mutations.h"
#include "storage/snapshot.h"

namespace quorate {

// Remembers the key ranges in which scans have found only removed or expired rows, so that later
// scans seek past them. See journal/removed-rows.md. Thread-safe.
//
// A scan's snapshot may be older than the last commit, so its report only starts the tracking of a
// range. The range becomes usable when a snapshot that has the untracked commits reports it again.
class EmptyRanges {
 public:
  explicit EmptyRanges(SequenceNumber applied_sequence_number)
      : applied_sequence_number_(applied_sequence_number) {}

  // One of these two receives every commit before a snapshot has it.
  void exclude_written_keys(std::span<const CommittedMutations> commits);
  void exclude_written_ranges(SequenceNumber sequence_number,
                              absl::FunctionRef<bool(KeyRange)> is_written);

  void report_empty_range(KeyRange range, SequenceNumber snapshot);
  // If `snapshot` is known to have no row in a range around `key`, returns its end for a forward
  // scan and its beginning for a reverse one.
  [[nodiscard]] std::optional<std::string> find_boundary(std::string_view key,
                                                         ScanDirection direction,
                                                         SequenceNumber snapshot);
  // Each range costs the applier time. Forgets those that no scan has met during ten calls.
  void forget_unused_ranges();

 private:
  struct Range {
    std::string begin;
    std::string end;
    // No later commit has put a key into the range.
    SequenceNumber sequence_number;
    // A snapshot that has no row in the range, and is at least `sequence_number`.
    std::optional<SequenceNumber> empty_since;
    int idle_count = 0;

    [[nodiscard]] bool is_empty_at(SequenceNumber snapshot) const {
      return empty_since && *empty_since <= snapshot;
    }
  };

  // These require mutex_.
  // The index of the first range that ends after `key`.
  [[nodiscard]] std::size_t find_index(std::string_view key) const;
  void split_at(std::string_view key);
  void exclude_key(std::string_view key);
  void remove_one_range();

  std::mutex mutex_;
  SequenceNumber applied_sequence_number_;
  // Disjoint and ascending.
  std::vector<Range> ranges_;
};

}  // namespace quorate
