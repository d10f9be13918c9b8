#include "replication/batch_cache.h"

#include <algorithm>

#include "common/assert.h"

namespace quorate {
namespace {

SequenceNumber get_first_sequence_number(const Batch& batch) {
  return batch.get_header().first_sequence_number;
}

}  // namespace

void BatchCache::record_write(const LogWrite& write) {
  const std::optional<SequenceNumber> last_kept_sequence_number =
      write.reset_position ? SequenceNumber{} : write.truncation_sequence_number;
  while (last_kept_sequence_number && !batches_.empty() &&
         get_first_sequence_number(batches_.back()) > *last_kept_sequence_number) {
    byte_count_ -= batches_.back().get_bytes().size();
    batches_.pop_back();
  }
  while (byte_count_ > max_byte_count_) {
    byte_count_ -= batches_.front().get_bytes().size();
    batches_.pop_front();
  }
  for (const Batch& batch : write.batches) {
    QUORATE_ASSERT(batches_.empty() || get_first_sequence_number(batch) ==
                                           batches_.back().get_last_position().sequence_number + 1,
                   "first_sequence_number={} does not continue the cached position {}",
                   get_first_sequence_number(batch), batches_.back().get_last_position());
    byte_count_ += batch.get_bytes().size();
    batches_.push_back(batch);
  }
}

std::vector<Batch> BatchCache::read(SequenceNumber first_sequence_number,
                                    SequenceNumber last_sequence_number,
                                    std::size_t max_byte_count) const {
  std::vector<Batch> result;
  auto batch =
      std::ranges::lower_bound(batches_, first_sequence_number, {}, get_first_sequence_number);
  if (batch == batches_.end() || get_first_sequence_number(*batch) != first_sequence_number) {
    return result;
  }
  for (std::size_t byte_count = 0;
       batch != batches_.end() && get_first_sequence_number(*batch) <= last_sequence_number;
       ++batch) {
    byte_count += batch->get_bytes().size();
    if (byte_count > max_byte_count && !result.empty()) {
      break;
    }
    result.push_back(*batch);
  }
  return result;
}

}  // namespace quorate
