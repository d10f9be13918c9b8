#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "common/executor.h"
#include "transport/network.h"

namespace quorate {

// Hands received messages from the network thread to the protocol thread, a batch per task.
// Must be owned by a shared_ptr.
class DeliveryQueue : public std::enable_shared_from_this<DeliveryQueue> {
 public:
  // The queue is full once one channel has `byte_limit` bytes waiting.
  DeliveryQueue(Executor& protocol_executor, std::size_t byte_limit)
      : protocol_executor_(protocol_executor), byte_limit_(byte_limit) {}

  // On the protocol thread. Without a receiver, messages are dropped.
  void set_receiver(Network::Receiver receiver) { receiver_ = std::move(receiver); }

  // By one thread at a time. Pushed messages are delivered after the next flush().
  [[nodiscard]] bool is_full(Channel channel) const;
  void push_message(NodeId sender, Channel channel, SharedBytes message);
  void flush();

 private:
  struct Delivery {
    NodeId sender;
    Channel channel;
    SharedBytes message;
  };

  void deliver_messages();

  Executor& protocol_executor_;
  const std::size_t byte_limit_;
  std::array<std::atomic<std::size_t>, channel_count> byte_counts_{};
  std::vector<Delivery> unflushed_;
  std::mutex mutex_;
  std::vector<Delivery> pending_;  // Guarded by mutex_. A task is posted whenever it is not empty.
  std::vector<Delivery> delivering_;  // Protocol thread.
  Network::Receiver receiver_;        // Protocol thread.
};

}  // namespace quorate
