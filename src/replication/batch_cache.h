#pragma once

#include <deque>
#include <vector>

#include "group/durable_state.h"

namespace quorate {

// The end of the log, in memory, for the applier and for peers that repair a short gap.
class BatchCache {
 public:
  explicit BatchCache(std::size_t max_byte_count) : max_byte_count_(max_byte_count) {}

  // Mirrors a write of the log. Evicts only batches of earlier writes, which the log can supply.
  void record_write(const LogWrite& write);
  // Returns the batches from first_sequence_number through at most last_sequence_number: at least
  // one and otherwise at most max_byte_count bytes, or none if the first is not cached.
  [[nodiscard]] std::vector<Batch> read(SequenceNumber first_sequence_number,
                                        SequenceNumber last_sequence_number,
                                        std::size_t max_byte_count) const;

 private:
  std::size_t max_byte_count_;
  std::size_t byte_count_ = 0;
  std::deque<Batch> batches_;
};

}  // namespace quorate
