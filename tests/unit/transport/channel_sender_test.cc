#include "transport/channel_sender.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

TEST(ReliableSenderTest, QueueKeepsItsLimitAfterDiscardingMessages) {
  ReliableSender sender({.initial_byte_count = 1000});
  MessageQueue& queue = sender.get_queue();
  queue.set_byte_limit(10'000);
  const auto fill_queue = [&] {
    while (queue.push_message(SharedBytes(std::string(1000, 'x')), {})) {
    }
    return queue.get_byte_count();
  };
  const std::size_t full_byte_count = fill_queue();
  sender.discard_messages();
  EXPECT_EQ(queue.get_byte_count(), 0);
  EXPECT_EQ(fill_queue(), full_byte_count);
}

}  // namespace
}  // namespace quorate
