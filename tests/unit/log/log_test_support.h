#pragma once

#include <string>
#include <vector>

#include "common/assert.h"
#include "log/log.h"

namespace quorate::simulation {

inline Batch make_batch(std::uint64_t epoch, std::uint64_t first_sequence_number,
                        std::uint32_t entry_count, std::string_view payload,
                        BatchKind kind = BatchKind::data) {
  return {{kind, Epoch{epoch}, SequenceNumber{first_sequence_number}, entry_count}, payload};
}

// Returns every retained batch, read max_bytes at a time.
inline absl::StatusOr<std::vector<Batch>> read_all_batches(const Log& log, std::size_t max_bytes) {
  const LogState state = log.get_state();
  std::vector<Batch> batches;
  SequenceNumber next = state.base_position.sequence_number + 1;
  while (next <= state.last_position.sequence_number) {
    absl::StatusOr<SharedBytes> bytes = log.read(next, max_bytes);
    if (!bytes.ok()) {
      return bytes.status();
    }
    const std::size_t total_size = bytes->size();
    QUORATE_ASSERT(total_size > 0, "empty read at sequence_number={}", next);
    for (std::size_t batch_count = 1; !bytes->empty(); ++batch_count) {
      const std::optional<Batch> batch = Batch::parse_prefix(*bytes);
      QUORATE_ASSERT(batch && batch->get_header().first_sequence_number == next,
                     "invalid batch at sequence_number={}", next);
      QUORATE_ASSERT(batch_count == 1 || total_size <= max_bytes, "size={} max_bytes={}",
                     total_size, max_bytes);
      batches.push_back(*batch);
      next = batch->get_last_position().sequence_number + 1;
      *bytes = bytes->share_subview(bytes->get_view().substr(batch->get_bytes().size()));
    }
  }
  return batches;
}

}  // namespace quorate::simulation
