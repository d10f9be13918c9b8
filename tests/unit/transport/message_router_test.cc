#include "transport/message_router.h"

#include <set>

#include <gmock/gmock.h>

#include "simulated_links.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr std::size_t node_count = 5;
// At one message per millisecond, these are below and above the rate that starts forwarding.
constexpr std::size_t small_message_size = 14'000;
constexpr std::size_t large_message_size = 30'000;

// Node 0 sends one message per millisecond to all the others.
class Broadcast : public SimulatedLinks {
 public:
  explicit Broadcast(const std::vector<std::string>& sites = {"central", "central", "east", "east",
                                                              "west"})
      : SimulatedLinks(sites, 1) {
    for (std::size_t source = 0; source < node_count; ++source) {
      routers_.emplace_back(get_protocol(source));
      destinations_.push_back(get_id(source));
      for (std::size_t target = 0; target < node_count; ++target) {
        get_link(source, target).delay = sites[source] == sites[target]                       ? 0ms
                                         : sites[source] == "west" || sites[target] == "west" ? 10ms
                                                                                              : 6ms;
      }
    }
    advance_time(MessageRouter::min_route_age + 200ms);
  }

  void run_stream(Duration duration, std::size_t message_size) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 1ms) {
      std::string message = std::to_string(sent_count_++);
      message.resize(message_size, ' ');
      routers_[0].send_message(destinations_, Channel::stream, SharedBytes(std::move(message)),
                               get_time());
      run_millisecond();
    }
  }
  void cut_link(std::size_t first, std::size_t second) {
    get_link(first, second).loss_probability = get_link(second, first).loss_probability = 1;
  }
  // For nodes 1 to 4, the node that passed them their latest message.
  [[nodiscard]] const auto& get_previous_hops() const { return previous_hops_; }
  bool has_received_all(std::size_t index) {
    for (int count = 0; count < 200; ++count) {
      run_millisecond();
    }
    return received_numbers_[index].size() == sent_count_;
  }

 private:
  void run_millisecond() {
    for (std::size_t index = 0; index < node_count; ++index) {
      for (const Delivery& delivery : std::exchange(get_deliveries(index, Channel::stream), {})) {
        const auto message =
            routers_[index].unwrap_message(delivery.sender, Channel::stream, delivery.message);
        EXPECT_EQ(message.sender, get_id(0));
        received_numbers_[index].insert(
            std::stoi(std::string(message.bytes.get_view().substr(0, 9))));
        previous_hops_[index - 1] = delivery.sender.value - 1;
      }
      routers_[index].forward_messages(get_time());
    }
    advance_time(1ms);
  }

  std::vector<MessageRouter> routers_;
  std::vector<NodeId> destinations_;
  std::size_t sent_count_ = 0;
  std::array<std::set<int>, node_count> received_numbers_;
  std::array<std::size_t, node_count - 1> previous_hops_{};
};

TEST(MessageRouterTest, OnlyAHighRateIsForwarded) {
  Broadcast broadcast;
  broadcast.run_stream(600ms, small_message_size);
  EXPECT_THAT(broadcast.get_previous_hops(), ElementsAre(0, 0, 0, 0));
  broadcast.run_stream(600ms, large_message_size);
  EXPECT_THAT(broadcast.get_previous_hops(), ElementsAre(0, 3, 0, 1));
  broadcast.run_stream(600ms, small_message_size);
  EXPECT_THAT(broadcast.get_previous_hops(), ElementsAre(0, 0, 0, 0));
  for (std::size_t index = 1; index < node_count; ++index) {
    EXPECT_TRUE(broadcast.has_received_all(index));
  }
}

TEST(MessageRouterTest, BurstOfLossHalvesTheRateThatIsForwarded) {
  Broadcast broadcast;
  broadcast.run_stream(300ms, small_message_size);
  broadcast.get_link(0, 4).loss_probability = 0.7;
  broadcast.run_stream(500ms, small_message_size);
  broadcast.get_link(0, 4).loss_probability = 0;
  broadcast.run_stream(600ms, small_message_size);
  EXPECT_THAT(broadcast.get_previous_hops(), ElementsAre(0, 3, 0, 1));
  broadcast.run_stream(600ms, small_message_size / 3);
  EXPECT_THAT(broadcast.get_previous_hops(), ElementsAre(0, 0, 0, 0));
}

TEST(MessageRouterTest, FailedForwarderIsBypassedWithoutLosingMessages) {
  Broadcast broadcast;
  broadcast.run_stream(600ms, large_message_size);
  for (std::size_t index = 0; index < node_count; ++index) {
    broadcast.cut_link(3, index);
  }
  broadcast.run_stream(100ms, large_message_size);
  EXPECT_EQ(broadcast.get_previous_hops()[1], 0U);
  EXPECT_TRUE(broadcast.has_received_all(2));
}

TEST(MessageRouterTest, ForwarderThatCannotReachItsTargetIsBypassedWithoutLosingMessages) {
  Broadcast broadcast;
  broadcast.run_stream(600ms, large_message_size);
  broadcast.cut_link(1, 4);
  broadcast.run_stream(150ms, large_message_size);
  EXPECT_THAT(broadcast.get_previous_hops(), ElementsAre(0, 3, 0, 0));
  EXPECT_TRUE(broadcast.has_received_all(4));
}

TEST(MessageRouterTest, SlowForwarderIsBypassedWithoutLosingMessages) {
  Broadcast broadcast;
  broadcast.run_stream(600ms, large_message_size);
  for (std::size_t index = 0; index < node_count; ++index) {
    broadcast.get_link(3, index).delay += 30ms;
  }
  broadcast.run_stream(800ms, large_message_size);
  EXPECT_EQ(broadcast.get_previous_hops()[1], 0U);
  EXPECT_TRUE(broadcast.has_received_all(2));
}

TEST(MessageRouterTest, ForwarderIsReplacedAfterItsSecondPause) {
  Broadcast broadcast;
  broadcast.run_stream(600ms, large_message_size);
  broadcast.pause_node(3, 50ms);
  broadcast.run_stream(1s, large_message_size);
  EXPECT_THAT(broadcast.get_previous_hops(), ElementsAre(0, 3, 0, 1));
  broadcast.pause_node(3, 50ms);
  broadcast.run_stream(1s, large_message_size);
  EXPECT_THAT(broadcast.get_previous_hops(), ElementsAre(0, 0, 2, 1));
  EXPECT_TRUE(broadcast.has_received_all(2));
}

TEST(MessageRouterTest, PausesOfAllHostsDoNotEndForwarding) {
  Broadcast broadcast;
  for (int pause_index = 0; pause_index < 3; ++pause_index) {
    broadcast.run_stream(700ms, large_message_size);
    for (std::size_t index = 1; index < node_count; ++index) {
      broadcast.pause_node(index, 40ms);
    }
  }
  broadcast.run_stream(MessageRouter::min_route_age + 200ms, large_message_size);
  EXPECT_THAT(broadcast.get_previous_hops(), ElementsAre(0, 3, 0, 1));
}

TEST(MessageRouterTest, PausingRelayIsReplaced) {
  Broadcast broadcast;
  broadcast.cut_link(0, 2);
  broadcast.advance_time(2s);
  const auto get_relay = [&] {
    return broadcast.get_protocol(0).get_routes().get_next_hop(Broadcast::get_id(2));
  };
  const NodeId relay = get_relay();
  for (int pause_index = 0; pause_index < 4; ++pause_index) {
    broadcast.pause_node(relay.value - 1, 40ms);
    broadcast.advance_time(1s);
  }
  EXPECT_NE(get_relay(), relay);
  EXPECT_TRUE(get_relay());
}

TEST(MessageRouterTest, StarvedReceiverIsNoQueue) {
  Broadcast broadcast;
  for (int pause_index = 0; pause_index < 30; ++pause_index) {
    broadcast.pause_node(2, 50ms);
    broadcast.run_stream(60ms, 1000);
    ASSERT_EQ(broadcast.get_protocol(0).get_session(Broadcast::get_id(2)).get_queue_delay(), 0ms);
  }
}

TEST(MessageRouterTest, ForwarderWithAQueueToItsTargetIsNotSelectedAgain) {
  Broadcast broadcast;
  broadcast.run_stream(600ms, large_message_size);
  ASSERT_EQ(broadcast.get_previous_hops()[1], 3U);
  broadcast.get_link(3, 2).bytes_per_second = 100'000;
  broadcast.get_link(3, 2).max_queue_delay = 5ms;
  broadcast.run_stream(1s, large_message_size);
  for (int count = 0; count < 30; ++count) {
    broadcast.run_stream(100ms, large_message_size);
    ASSERT_EQ(broadcast.get_previous_hops()[1], 0U);
  }
}

TEST(MessageRouterTest, OneCopyTakesTheRelayedRouteToASite) {
  Broadcast broadcast;
  for (const std::size_t index : {0, 1, 2, 3}) {
    broadcast.cut_link(index / 2, 2 + index % 2);
  }
  broadcast.run_stream(600ms, small_message_size / 3);
  EXPECT_THAT(broadcast.get_previous_hops(), ElementsAre(0, 3, 0, 0));
  EXPECT_TRUE(broadcast.has_received_all(2));
}

TEST(MessageRouterTest, OneCopyReachesASiteOfThreeNodes) {
  Broadcast broadcast({"central", "central", "east", "east", "east"});
  broadcast.run_stream(600ms, large_message_size);
  EXPECT_THAT(broadcast.get_previous_hops(), ElementsAre(0, 3, 0, 3));
}

}  // namespace
}  // namespace quorate
