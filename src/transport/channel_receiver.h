#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <string>

#include <absl/functional/function_ref.h>

#include "transport/erasure_code.h"
#include "transport/packet.h"

namespace quorate {

using MessageHandler = absl::FunctionRef<void(SharedBytes message)>;

// The receiving half of the control channel from one session of one peer. Delivers each block once,
// as soon as it is complete.
class ControlReceiver {
 public:
  // Throws DecodeError.
  void handle_shard(const ShardHeader& header, std::string_view shard,
                    MessageHandler deliver_message);

 private:
  struct Slot {
    std::uint64_t block_number = 0;
    BlockAssembler assembler;
  };

  std::array<Slot, 64> slots_;  // Indexed by block number modulo size.
};

// The receiving half of a reliable channel from one session of one peer. Delivers messages in
// order, and skips those that the sender has discarded.
class ReliableReceiver {
 public:
  // Throws DecodeError.
  void handle_shard(const ShardHeader& header, std::string_view shard,
                    MessageHandler deliver_message);
  [[nodiscard]] BlockAcknowledgement get_acknowledgement() const;

 private:
  void deliver_block(const SharedBytes& block, MessageHandler deliver_message);

  std::uint64_t next_block_number_ = 0;
  std::deque<BlockAssembler> assemblers_;  // Starts at next_block_number_.
  std::string partial_message_;
  std::size_t partial_message_byte_count_ = 0;  // Its final size; zero if there is none.
};

}  // namespace quorate
