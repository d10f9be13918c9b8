#pragma once

#include <deque>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "group/durable_state.h"

namespace quorate {

// The end of the log, in memory, for the applier, for revalidation and for peers that repair a
// short gap. Thread-safe.
class BatchCache {
 public:
  explicit BatchCache(std::size_t max_byte_count) : max_byte_count_(max_byte_count) {}

  // Mirrors a write of the log. Evicts only batches of earlier writes, which the log can supply.
  void record_write(const LogWrite& write);
  // Adds the stable ones among the batches of the next write, which no truncation can remove.
  void record_queued_batches(std::span<const Batch> batches, SequenceNumber stable_sequence_number);
  // Returns the batches from first_sequence_number through at most last_sequence_number: at least
  // one and otherwise at most max_byte_count bytes, or none if the first is not cached.
  [[nodiscard]] std::vector<Batch> read(SequenceNumber first_sequence_number,
                                        SequenceNumber last_sequence_number,
                                        std::size_t max_byte_count) const;
  // Of the batch that contains the entry, if that is cached.
  [[nodiscard]] std::optional<WallTime> find_timestamp(SequenceNumber sequence_number) const;
  // The first entry of the batch that contains this one, or sequence_number if that is not cached.
  [[nodiscard]] SequenceNumber find_batch_start(SequenceNumber sequence_number) const;

 private:
  // These require mutex_.
  void append_batch(const Batch& batch);
  void truncate_after(SequenceNumber sequence_number);

  std::size_t max_byte_count_;
  mutable std::mutex mutex_;
  std::size_t byte_count_ = 0;
  std::deque<Batch> batches_;
};

}  // namespace quorate
