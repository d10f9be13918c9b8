#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>

#include <absl/functional/function_ref.h>

#include "transport/congestion_window.h"
#include "transport/packet.h"

namespace quorate {

struct OutboundBlock {
  std::uint64_t block_number = 0;
  std::uint16_t retained_block_count = 0;
  std::string_view bytes;
  std::size_t data_shard_count = 0;
  bool is_retransmission = false;
  bool has_parity = true;
};
using BlockTransmitter = absl::FunctionRef<void(const OutboundBlock&)>;

struct PackedBlock {
  std::string bytes;  // A whole number of shards.
  std::size_t data_shard_count = 0;
  MonotonicTime enqueue_time;  // Of its first message.
};

// Messages that wait to be packed into blocks.
class MessageQueue {
 public:
  // The queue holds this much in addition to its largest message.
  void set_byte_limit(std::size_t byte_count) { byte_limit_ = byte_count; }
  [[nodiscard]] std::size_t get_byte_limit() const { return byte_limit_; }

  // Returns false, dropping the message, if the queue is full.
  bool push_message(SharedBytes message, MonotonicTime now);
  void discard_messages();
  // Precondition: !is_empty(). Only with `may_split` does a message continue in the next block.
  PackedBlock take_block(std::size_t byte_limit, std::size_t datagram_byte_count, bool may_split);

  [[nodiscard]] bool is_empty() const { return messages_.empty(); }
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }
  [[nodiscard]] std::size_t get_message_count() const { return messages_.size(); }
  // Precondition: !is_empty().
  [[nodiscard]] MonotonicTime get_oldest_enqueue_time() const {
    return messages_.front().enqueue_time;
  }

 private:
  struct Message {
    SharedBytes bytes;
    MonotonicTime enqueue_time;
  };

  std::deque<Message> messages_;
  std::size_t byte_limit_ = max_queue_byte_count;
  std::size_t front_offset_ = 0;
  std::size_t byte_count_ = 0;
  std::size_t largest_message_byte_count_ = 0;  // Since the queue was last empty.
};

// The sending half of the control channel to one peer: each block is sent once, at once.
class ControlSender {
 public:
  MessageQueue& get_queue() { return queue_; }
  void transmit_blocks(std::size_t datagram_byte_count, BlockTransmitter transmit_block);

 private:
  MessageQueue queue_;
  std::uint64_t next_block_number_ = 0;
};

// The sending half of a reliable channel to one peer. Block numbers never restart. Its
// unacknowledged blocks take up to half of the queue's limit.
class ReliableSender {
 public:
  explicit ReliableSender(CongestionOptions options) : window_(options) {}

  MessageQueue& get_queue() { return queue_; }
  [[nodiscard]] const MessageQueue& get_queue() const { return queue_; }
  CongestionWindow& get_window() { return window_; }

  // Sends lost blocks, then new ones, as far as the window allows and up to a bound per call.
  void transmit_blocks(MonotonicTime now, std::size_t datagram_byte_count,
                       BlockTransmitter transmit_block);
  // Blocks that were sent before `loss_time` and are not acknowledged are lost.
  void handle_acknowledgement(const BlockAcknowledgement& acknowledgement, MonotonicTime loss_time);
  void handle_sample(const PathSample& sample, Duration round_trip_time, MonotonicTime now);
  void mark_in_flight_blocks_lost();
  // Drops everything queued or outstanding; the receiver skips it.
  void discard_messages();
  // A block cannot be divided again, so one that the path no longer carries is dropped, together
  // with the other outstanding blocks.
  void discard_oversized_blocks(std::size_t datagram_byte_count);
  // Call it when the route changes.
  void reset_loss_count() { oldest_block_loss_count_ = 0; }
  // True if the peer has kept reporting the oldest block as missing since before `time`.
  [[nodiscard]] bool is_stalled_since(MonotonicTime time) const;

  [[nodiscard]] bool has_outstanding_blocks() const { return !blocks_.empty(); }
  // Of the oldest unacknowledged message; `now` if there is none.
  [[nodiscard]] MonotonicTime get_oldest_enqueue_time(MonotonicTime now) const;
  // When transmit_blocks() can next send something without a further acknowledgement.
  [[nodiscard]] MonotonicTime get_deadline() const;

 private:
  // An acknowledged block is retained until all earlier ones are: a receiver may forget it.
  enum class BlockState : std::uint8_t { in_flight, lost, acknowledged };
  struct Block : PackedBlock {
    bool has_parity = true;
    MonotonicTime send_time;
    BlockState state = BlockState::acknowledged;
  };

  void discard_outstanding_blocks();
  void set_state(Block& block, BlockState state);
  [[nodiscard]] bool has_sendable_block() const;

  MessageQueue queue_;
  CongestionWindow window_;
  std::deque<Block> blocks_;
  std::uint64_t first_block_number_ = 0;
  std::size_t retained_byte_count_ = 0;
  std::size_t in_flight_byte_count_ = 0;
  std::size_t lost_block_count_ = 0;
  int oldest_block_loss_count_ = 0;
  MonotonicTime oldest_block_loss_time_;  // Of the first of those losses.
};

}  // namespace quorate
