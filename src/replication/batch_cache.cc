#include "replication/batch_cache.h"

#include <algorithm>

#include "common/assert.h"

namespace quorate {
namespace {

SequenceNumber get_first_sequence_number(const Batch& batch) {
  return batch.get_header().first_sequence_number;
}

SequenceNumber get_last_sequence_number(const Batch& batch) {
  return batch.get_last_position().sequence_number;
}

}  // namespace

void BatchCache::append_batch(const Batch& batch) {
  QUORATE_ASSERT(batches_.empty() || get_first_sequence_number(batch) ==
                                         get_last_sequence_number(batches_.back()) + 1,
                 "first_sequence_number={} does not continue the cached position {}",
                 get_first_sequence_number(batch), batches_.back().get_last_position());
  byte_count_ += batch.get_bytes().size();
  batches_.push_back(batch);
}

void BatchCache::truncate_after(SequenceNumber sequence_number) {
  while (!batches_.empty() && get_first_sequence_number(batches_.back()) > sequence_number) {
    byte_count_ -= batches_.back().get_bytes().size();
    batches_.pop_back();
  }
}

void BatchCache::record_write(const LogWrite& write) {
  const std::scoped_lock lock(mutex_);
  if (write.reset_position) {
    truncate_after({});
  } else if (write.truncation_sequence_number) {
    truncate_after(*write.truncation_sequence_number);
  } else if (!write.batches.empty()) {
    // Those that record_queued_batches() has added must not be evicted.
    truncate_after(get_first_sequence_number(write.batches.front()) - 1);
  }
  while (byte_count_ > max_byte_count_) {
    byte_count_ -= batches_.front().get_bytes().size();
    batches_.pop_front();
  }
  for (const Batch& batch : write.batches) {
    append_batch(batch);
  }
}

void BatchCache::record_queued_batches(std::span<const Batch> batches,
                                       SequenceNumber stable_sequence_number) {
  const std::scoped_lock lock(mutex_);
  const SequenceNumber last_cached =
      batches_.empty() ? SequenceNumber{} : get_last_sequence_number(batches_.back());
  for (auto batch = std::ranges::upper_bound(batches, last_cached, {}, get_first_sequence_number);
       batch != batches.end() && get_last_sequence_number(*batch) <= stable_sequence_number;
       ++batch) {
    append_batch(*batch);
  }
}

std::optional<WallTime> BatchCache::find_timestamp(SequenceNumber sequence_number) const {
  const std::scoped_lock lock(mutex_);
  const auto batch =
      std::ranges::lower_bound(batches_, sequence_number, {}, get_last_sequence_number);
  return batch != batches_.end() && get_first_sequence_number(*batch) <= sequence_number
             ? std::optional(batch->get_header().timestamp)
             : std::nullopt;
}

SequenceNumber BatchCache::find_batch_start(SequenceNumber sequence_number) const {
  const std::scoped_lock lock(mutex_);
  const auto batch =
      std::ranges::lower_bound(batches_, sequence_number, {}, get_last_sequence_number);
  return batch != batches_.end() ? std::min(sequence_number, get_first_sequence_number(*batch))
                                 : sequence_number;
}

std::vector<Batch> BatchCache::read(SequenceNumber first_sequence_number,
                                    SequenceNumber last_sequence_number,
                                    std::size_t max_byte_count) const {
  std::vector<Batch> result;
  const std::scoped_lock lock(mutex_);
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
