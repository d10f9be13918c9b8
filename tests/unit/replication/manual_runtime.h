#pragma once

// An executor and a network that a test drives by hand.

#include <deque>
#include <vector>

#include "common/executor.h"
#include "replication/messages.h"
#include "transport/compression.h"
#include "transport/network.h"

namespace quorate::simulation {

struct ManualExecutor final : Executor {
  void post(Task task) override { tasks.push_back(std::move(task)); }
  void post_after(Duration, Task task) override { post(std::move(task)); }
  void run_tasks() {
    for (; !tasks.empty(); tasks.pop_front()) {
      tasks.front()();
    }
  }

  std::deque<Task> tasks;
};

struct RecordingNetwork final : Network {
  void send(std::span<const NodeId>, Channel, SharedBytes message) override {
    sent_byte_count += message.size();
    messages.push_back(decode<Envelope>(decompress_message(message)).message);
  }
  void set_peers(std::vector<PeerAddress>) override {}
  void set_receiver(Receiver) override {}
  [[nodiscard]] bool is_peer_silent(NodeId) const override { return false; }

  std::size_t sent_byte_count = 0;
  std::vector<PeerMessage> messages;
};

}  // namespace quorate::simulation
