#include "group/log_index.h"

#include <algorithm>

#include "common/assert.h"

namespace quorate {

LogIndex::LogIndex(LogPosition base_position, std::vector<LogPosition> epoch_starts,
                   LogPosition last_position, std::deque<View> views, WallTime timestamp)
    : base_position_(base_position),
      epoch_starts_(std::move(epoch_starts)),
      last_position_(last_position),
      views_(std::move(views)),
      timestamp_(timestamp) {
  QUORATE_ASSERT(
      !views_.empty() && base_position_ <= last_position_ && std::ranges::is_sorted(epoch_starts_),
      "invalid log: view_count={} base_position={} epoch_starts=[{}] last_position={}",
      views_.size(), base_position_, fmt::join(epoch_starts_, ", "), last_position_);
}

void LogIndex::append(const Batch& batch) {
  const BatchHeader& header = batch.get_header();
  QUORATE_ASSERT(header.first_sequence_number == last_position_.sequence_number + 1 &&
                     header.epoch >= last_position_.epoch,
                 "batch ({}, {}) does not continue last_position={}", header.epoch,
                 header.first_sequence_number, last_position_);
  if (header.kind == BatchKind::view) {
    views_.push_back(decode_view_batch(batch));
  }
  if (header.epoch != last_position_.epoch) {
    epoch_starts_.push_back({header.epoch, header.first_sequence_number});
  }
  last_position_ = batch.get_last_position();
  timestamp_ = std::max(timestamp_, header.timestamp);
}

void LogIndex::truncate_after(SequenceNumber sequence_number) {
  last_position_ = {get_epoch_at(sequence_number), sequence_number};
  std::erase_if(epoch_starts_,
                [&](LogPosition start) { return start.sequence_number > sequence_number; });
  while (views_.size() > 1 && views_.back().sequence_number > sequence_number) {
    views_.pop_back();
  }
}

void LogIndex::reset(LogPosition base_position, View view) {
  base_position_ = last_position_ = base_position;
  epoch_starts_.clear();
  views_.clear();
  views_.push_back(std::move(view));
}

void LogIndex::advance_base(LogPosition base_position) {
  if (base_position > base_position_ && contains(base_position)) {
    base_position_ = base_position;
    std::erase_if(epoch_starts_, [&](LogPosition start) { return start <= base_position; });
  }
}

void LogIndex::mark_stable(SequenceNumber sequence_number) {
  while (views_.size() > 1 && views_[1].sequence_number <= sequence_number) {
    views_.pop_front();
  }
}

std::optional<LogPosition> LogIndex::find_epoch_end(Epoch epoch) const {
  if (epoch < base_position_.epoch) {
    return std::nullopt;
  }
  const auto next_start = std::ranges::upper_bound(epoch_starts_, epoch, {}, &LogPosition::epoch);
  if (next_start == epoch_starts_.end()) {
    return last_position_;
  }
  const SequenceNumber end = next_start->sequence_number - 1;
  return LogPosition{get_epoch_at(end), end};
}

bool LogIndex::contains(LogPosition position) const {
  return position.sequence_number >= base_position_.sequence_number &&
         position.sequence_number <= last_position_.sequence_number &&
         get_epoch_at(position.sequence_number) == position.epoch;
}

Epoch LogIndex::get_epoch_at(SequenceNumber sequence_number) const {
  QUORATE_ASSERT(sequence_number >= base_position_.sequence_number &&
                     sequence_number <= last_position_.sequence_number,
                 "sequence_number={} is outside base_position={} and last_position={}",
                 sequence_number, base_position_, last_position_);
  const auto next_start =
      std::ranges::upper_bound(epoch_starts_, sequence_number, {}, &LogPosition::sequence_number);
  return next_start == epoch_starts_.begin() ? base_position_.epoch : std::prev(next_start)->epoch;
}

}  // namespace quorate
