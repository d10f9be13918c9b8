#include "transport/delivery_queue.h"

#include <algorithm>
#include <iterator>

namespace quorate {
namespace {

// Approximates the memory that a waiting message takes beyond its bytes.
constexpr std::size_t message_overhead_byte_count = 128;

}  // namespace

bool DeliveryQueue::is_full(Channel channel) const {
  return byte_counts_[get_channel_index(channel)].load(std::memory_order_relaxed) >= byte_limit_;
}

void DeliveryQueue::push_message(NodeId sender, Channel channel, SharedBytes message) {
  byte_counts_[get_channel_index(channel)] += message.size() + message_overhead_byte_count;
  unflushed_.push_back({sender, channel, std::move(message)});
}

void DeliveryQueue::flush() {
  if (unflushed_.empty()) {
    return;
  }
  std::unique_lock lock(mutex_);
  const bool is_task_posted = !pending_.empty();
  std::ranges::move(unflushed_, std::back_inserter(pending_));
  lock.unlock();
  unflushed_.clear();
  if (!is_task_posted) {
    protocol_executor_.post([weak_self = weak_from_this()] {
      if (const auto self = weak_self.lock()) {
        self->deliver_messages();
      }
    });
  }
}

void DeliveryQueue::deliver_messages() {
  {
    const std::lock_guard lock(mutex_);
    delivering_.swap(pending_);
  }
  for (Delivery& delivery : delivering_) {
    byte_counts_[get_channel_index(delivery.channel)] -=
        delivery.message.size() + message_overhead_byte_count;
    if (receiver_) {
      receiver_(delivery.sender, std::move(delivery.message));
    }
  }
  delivering_.clear();
}

}  // namespace quorate
