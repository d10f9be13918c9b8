#include "transport/channel_receiver.h"

#include <algorithm>

namespace quorate {

void ControlReceiver::handle_shard(const ShardHeader& header, std::string_view shard,
                                   MessageHandler deliver_message) {
  Slot& slot = slots_[header.block_number % slots_.size()];
  if (header.block_number > slot.block_number) {
    slot = {.block_number = header.block_number};
  }
  if (header.block_number < slot.block_number || slot.assembler.is_complete()) {
    return;
  }
  slot.assembler.add_shard(header, shard);
  if (!slot.assembler.is_complete()) {
    return;
  }
  const SharedBytes block = slot.assembler.take_block();
  Decoder decoder(block);
  while (const std::optional<Fragment> fragment = read_fragment(decoder)) {
    if (fragment->bytes.size() != fragment->message_byte_count) {
      throw DecodeError(fmt::format("control fragment has {} of {} bytes", fragment->bytes.size(),
                                    fragment->message_byte_count));
    }
    deliver_message(block.share_subview(fragment->bytes));
  }
}

void ReliableReceiver::handle_shard(const ShardHeader& header, std::string_view shard,
                                    MessageHandler deliver_message) {
  if (header.block_number < next_block_number_) {
    return;
  }
  const std::uint64_t first_retained_number = header.block_number - header.retained_block_count;
  if (first_retained_number > next_block_number_) {
    const auto skipped_count = static_cast<std::ptrdiff_t>(
        std::min<std::uint64_t>(first_retained_number - next_block_number_, assemblers_.size()));
    assemblers_.erase(assemblers_.begin(), assemblers_.begin() + skipped_count);
    next_block_number_ = first_retained_number;
    partial_message_byte_count_ = 0;
    std::string().swap(partial_message_);
  }
  const std::size_t index = header.block_number - next_block_number_;
  assemblers_.resize(std::max(assemblers_.size(), index + 1));
  assemblers_[index].add_shard(header, shard);
  while (!assemblers_.empty() && assemblers_.front().is_complete()) {
    const SharedBytes block = assemblers_.front().take_block();
    assemblers_.pop_front();
    ++next_block_number_;
    deliver_block(block, deliver_message);
  }
}

BlockAcknowledgement ReliableReceiver::get_acknowledgement() const {
  BlockAcknowledgement acknowledgement{.next_block_number = next_block_number_};
  for (std::size_t index = 0; index < assemblers_.size(); ++index) {
    if (assemblers_[index].is_complete()) {
      acknowledgement.add_block(next_block_number_ + index);
    }
  }
  return acknowledgement;
}

void ReliableReceiver::deliver_block(const SharedBytes& block, MessageHandler deliver_message) {
  Decoder decoder(block);
  while (const std::optional<Fragment> fragment = read_fragment(decoder)) {
    if (fragment->bytes.size() == fragment->message_byte_count) {
      deliver_message(block.share_subview(fragment->bytes));
      continue;
    }
    if (fragment->offset == 0) {
      partial_message_byte_count_ = fragment->message_byte_count;
      partial_message_.clear();
      partial_message_.reserve(partial_message_byte_count_);
    }
    // Otherwise the message began in a block that was skipped.
    if (fragment->message_byte_count == partial_message_byte_count_ &&
        fragment->offset == partial_message_.size()) {
      partial_message_ += fragment->bytes;
      if (partial_message_.size() == partial_message_byte_count_) {
        partial_message_byte_count_ = 0;
        deliver_message(SharedBytes(std::exchange(partial_message_, {})));
      }
    }
  }
}

}  // namespace quorate
