#include "transport/channel_sender.h"

#include <algorithm>

namespace quorate {
namespace {

// Bounds the time for which one channel keeps the thread from other peers and from receiving.
constexpr std::size_t max_byte_count_per_call = std::size_t{512} << 10U;
// The receiver keeps the shards of every attempt, so random loss rarely defeats this many.
constexpr int persistent_loss_count = 8;

static_assert(max_control_message_byte_count + max_fragment_header_byte_count <=
              max_data_shard_count * (min_datagram_byte_count - shard_overhead_byte_count));

std::size_t divide_rounding_up(std::size_t dividend, std::size_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

}  // namespace

bool MessageQueue::push_message(SharedBytes message, MonotonicTime now) {
  const std::size_t largest_byte_count =
      std::max(messages_.empty() ? 0 : largest_message_byte_count_, message.size());
  if (byte_count_ + message.size() + messages_.size() * sizeof(Message) >
      byte_limit_ + largest_byte_count) {
    return false;
  }
  largest_message_byte_count_ = largest_byte_count;
  byte_count_ += message.size();
  messages_.push_back({std::move(message), now});
  return true;
}

void MessageQueue::discard_messages() {
  messages_.clear();
  front_offset_ = 0;
  byte_count_ = 0;
}

PackedBlock MessageQueue::take_block(std::size_t byte_limit, std::size_t datagram_byte_count,
                                     bool may_split) {
  const std::size_t shard_byte_limit = datagram_byte_count - shard_overhead_byte_count;
  byte_limit = std::min(byte_limit, max_data_shard_count * shard_byte_limit);
  std::string block;
  block.reserve(std::min(
      byte_limit,
      byte_count_ + messages_.size() * max_fragment_header_byte_count + max_data_shard_count));
  Encoder encoder(block);
  const MonotonicTime enqueue_time = get_oldest_enqueue_time();
  while (!messages_.empty() && block.size() + max_fragment_header_byte_count < byte_limit) {
    const std::string_view message = messages_.front().bytes.get_view();
    const std::string_view bytes =
        message.substr(front_offset_, byte_limit - max_fragment_header_byte_count - block.size());
    const bool is_last_fragment = front_offset_ + bytes.size() == message.size();
    if (!is_last_fragment && !may_split) {
      break;
    }
    write_fragment(encoder, {message.size(), front_offset_, bytes});
    byte_count_ -= bytes.size();
    front_offset_ = is_last_fragment ? 0 : front_offset_ + bytes.size();
    if (is_last_fragment) {
      messages_.pop_front();
    }
  }
  const std::size_t shard_count = divide_rounding_up(block.size(), shard_byte_limit);
  block.resize(shard_count * divide_rounding_up(block.size(), shard_count));
  return {std::move(block), shard_count, enqueue_time};
}

void ControlSender::transmit_blocks(std::size_t datagram_byte_count,
                                    BlockTransmitter transmit_block) {
  while (!queue_.is_empty()) {
    const PackedBlock block = queue_.take_block(SIZE_MAX, datagram_byte_count, /*may_split=*/false);
    transmit_block({.block_number = next_block_number_++,
                    .bytes = block.bytes,
                    .data_shard_count = block.data_shard_count});
  }
}

void ReliableSender::transmit_blocks(MonotonicTime now, std::size_t datagram_byte_count,
                                     BlockTransmitter transmit_block) {
  std::size_t lost_index = 0;
  for (std::size_t byte_count = 0; byte_count < max_byte_count_per_call && now >= get_deadline();) {
    const bool is_retransmission = lost_block_count_ > 0;
    if (is_retransmission) {
      while (blocks_[lost_index].state != BlockState::lost) {
        ++lost_index;
      }
    } else {
      blocks_.push_back({queue_.take_block(window_.get_max_block_byte_count(), datagram_byte_count,
                                           /*may_split=*/true),
                         !window_.sends_single_packets()});
      retained_byte_count_ += blocks_.back().bytes.size();
    }
    const std::size_t index = is_retransmission ? lost_index : blocks_.size() - 1;
    Block& block = blocks_[index];
    block.send_time = now;
    byte_count += block.bytes.size();
    set_state(block, BlockState::in_flight);
    window_.record_block(block.bytes.size(), in_flight_byte_count_, now);
    transmit_block({.block_number = first_block_number_ + index,
                    .retained_block_count = static_cast<std::uint16_t>(index),
                    .bytes = block.bytes,
                    .data_shard_count = block.data_shard_count,
                    .is_retransmission = is_retransmission,
                    .has_parity = block.has_parity});
  }
}

void ReliableSender::handle_acknowledgement(const BlockAcknowledgement& acknowledgement,
                                            MonotonicTime loss_time) {
  for (; !blocks_.empty() && first_block_number_ < acknowledgement.next_block_number;
       ++first_block_number_) {
    set_state(blocks_.front(), BlockState::acknowledged);
    retained_byte_count_ -= blocks_.front().bytes.size();
    blocks_.pop_front();
    reset_loss_count();
  }
  std::uint64_t block_number = first_block_number_;
  for (Block& block : blocks_) {
    if (acknowledgement.contains_block(block_number++)) {
      set_state(block, BlockState::acknowledged);
    } else if (block.send_time < loss_time && block.state != BlockState::lost) {
      if (block.has_parity) {
        window_.record_lost_block(block.send_time);
      }
      if (&block == &blocks_.front() && oldest_block_loss_count_++ == 0) {
        oldest_block_loss_time_ = loss_time;
      }
      set_state(block, BlockState::lost);
    }
  }
}

void ReliableSender::handle_sample(const PathSample& sample, Duration round_trip_time,
                                   MonotonicTime now) {
  window_.handle_sample(sample, round_trip_time, in_flight_byte_count_, now);
}

void ReliableSender::mark_in_flight_blocks_lost() {
  for (Block& block : blocks_) {
    if (block.state == BlockState::in_flight) {
      set_state(block, BlockState::lost);
    }
  }
}

void ReliableSender::discard_messages() {
  queue_.discard_messages();
  discard_outstanding_blocks();
}

void ReliableSender::discard_oversized_blocks(std::size_t datagram_byte_count) {
  if (oldest_block_loss_count_ < persistent_loss_count) {
    return;
  }
  const Block& block = blocks_.front();
  if (block.bytes.size() / block.data_shard_count + shard_overhead_byte_count >
      datagram_byte_count) {
    discard_outstanding_blocks();
  }
}

bool ReliableSender::is_stalled_since(MonotonicTime time) const {
  return oldest_block_loss_count_ >= persistent_loss_count && oldest_block_loss_time_ < time;
}

void ReliableSender::discard_outstanding_blocks() {
  handle_acknowledgement({.next_block_number = first_block_number_ + blocks_.size()}, {});
}

MonotonicTime ReliableSender::get_oldest_enqueue_time(MonotonicTime now) const {
  if (!blocks_.empty()) {
    return blocks_.front().enqueue_time;
  }
  return queue_.is_empty() ? now : queue_.get_oldest_enqueue_time();
}

MonotonicTime ReliableSender::get_deadline() const {
  return has_sendable_block() && in_flight_byte_count_ < window_.get_byte_count()
             ? window_.get_release_time()
             : MonotonicTime::max();
}

void ReliableSender::set_state(Block& block, BlockState state) {
  in_flight_byte_count_ -= block.state == BlockState::in_flight ? block.bytes.size() : 0;
  lost_block_count_ -= block.state == BlockState::lost ? 1 : 0;
  block.state = state;
  in_flight_byte_count_ += state == BlockState::in_flight ? block.bytes.size() : 0;
  lost_block_count_ += state == BlockState::lost ? 1 : 0;
}

bool ReliableSender::has_sendable_block() const {
  return lost_block_count_ > 0 ||
         (!queue_.is_empty() && blocks_.size() < max_outstanding_block_count &&
          retained_byte_count_ < queue_.get_byte_limit() / 2);
}

}  // namespace quorate
