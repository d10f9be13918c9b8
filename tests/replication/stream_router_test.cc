#include "replication/stream_router.h"

#include <set>

#include <gmock/gmock.h>

namespace quorate {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr NodeId central{1};
constexpr NodeId east_1{2};
constexpr NodeId east_2{3};
constexpr NodeId west{4};
constexpr std::size_t light_batch_size = 14'000;
constexpr std::size_t heavy_batch_size = 30'000;

// A sequencer in central orders one batch per millisecond, and each is stable at once.
class StreamRouterTest : public testing::Test {
 protected:
  void run_stream(Duration duration, std::size_t batch_size) {
    const SharedBytes message(std::string(batch_size, 'x'));
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      position_.sequence_number = position_.sequence_number + 1;
      routes_ = router_.route_batch("central", destinations_, position_, message, now_);
      for (StreamRouter::Destination& destination : destinations_) {
        if (!silent_nodes_.contains(destination.node)) {
          router_.record_message(destination.node, now_);
        }
        if (!stalled_nodes_.contains(destination.node)) {
          destination.acknowledged_position = position_;
        }
      }
      for (const auto& retransmission : router_.check_relays(destinations_, position_, now_)) {
        ++retransmission_counts_[retransmission.node];
      }
    }
  }

  ReplicaOptions options_;
  StreamRouter router_{options_};
  std::vector<StreamRouter::Destination> destinations_{{central, "central", true, 1ms},
                                                       {east_1, "east", true, 12ms},
                                                       {east_2, "east", true, 12ms},
                                                       {west, "west", true, 20ms}};
  std::set<NodeId> silent_nodes_;
  std::set<NodeId> stalled_nodes_;
  MonotonicTime now_{1h};
  LogPosition position_{Epoch{1}, SequenceNumber{}};
  StreamRouter::Routes routes_;
  std::map<NodeId, int> retransmission_counts_;
};

TEST_F(StreamRouterTest, OnlyAHeavyStreamIsRelayed) {
  run_stream(1s, light_batch_size);
  EXPECT_THAT(routes_.direct_nodes, ElementsAre(central, east_1, east_2, west));
  run_stream(1s, heavy_batch_size);
  EXPECT_THAT(routes_.direct_nodes, IsEmpty());
  EXPECT_THAT(routes_.nodes_by_relay,
              ElementsAre(Pair(central, ElementsAre(west)), Pair(east_2, ElementsAre(east_1))));
  run_stream(1s, light_batch_size);
  EXPECT_THAT(routes_.direct_nodes, ElementsAre(central, east_1, east_2, west));
  EXPECT_THAT(retransmission_counts_, IsEmpty());
  EXPECT_FALSE(router_.has_relayed_batches());
}

TEST_F(StreamRouterTest, BurstOfLossMakesALighterStreamRelayedForAWhile) {
  run_stream(1s, light_batch_size);
  router_.record_retransmissions(20);
  run_stream(1s, light_batch_size);
  EXPECT_THAT(routes_.nodes_by_relay, IsEmpty());
  router_.record_retransmissions(500);
  run_stream(1s, light_batch_size);
  EXPECT_THAT(routes_.direct_nodes, IsEmpty());
  run_stream(1s, light_batch_size / 3);
  EXPECT_THAT(routes_.nodes_by_relay, IsEmpty());
  run_stream(StreamRouter::loss_memory_duration, light_batch_size);
  EXPECT_THAT(routes_.nodes_by_relay, IsEmpty());
}

TEST_F(StreamRouterTest, SilentRelayIsBypassedAndWhatItLostIsSentAgain) {
  run_stream(1s, heavy_batch_size);
  silent_nodes_ = {east_2};
  stalled_nodes_ = {east_1, east_2};
  run_stream(options_.relay_timeout, heavy_batch_size);
  EXPECT_THAT(retransmission_counts_, ElementsAre(Pair(east_1, options_.relay_timeout / 1ms)));
  stalled_nodes_ = {east_2};
  run_stream(StreamRouter::hold_down_duration / 2, heavy_batch_size);
  EXPECT_THAT(routes_.direct_nodes, ElementsAre(east_1, east_2));
  run_stream(3s, heavy_batch_size);
  EXPECT_THAT(routes_.direct_nodes, testing::Not(testing::Contains(west)));
  EXPECT_FALSE(routes_.nodes_by_relay.contains(east_2));
}

TEST_F(StreamRouterTest, RelayThatPassesNothingOnIsBypassed) {
  run_stream(1s, heavy_batch_size);
  stalled_nodes_ = {west};
  run_stream(200ms, heavy_batch_size);
  EXPECT_THAT(routes_.direct_nodes, ElementsAre(central, west));
  EXPECT_THAT(retransmission_counts_, ElementsAre(Pair(west, 152)));
  stalled_nodes_.clear();
  run_stream(StreamRouter::hold_down_duration, heavy_batch_size);
  EXPECT_THAT(routes_.direct_nodes, IsEmpty());
}

TEST_F(StreamRouterTest, IneligibleNodeNeitherRelaysNorIsRelayedTo) {
  destinations_[0].is_eligible = destinations_[1].is_eligible = false;
  run_stream(1s, heavy_batch_size);
  EXPECT_THAT(routes_.direct_nodes, ElementsAre(central, east_1, east_2, west));
}

TEST_F(StreamRouterTest, OneCopyReachesASiteOfThreeNodes) {
  destinations_[3].site = "east";
  run_stream(1s, heavy_batch_size);
  EXPECT_THAT(routes_.direct_nodes, ElementsAre(central));
  EXPECT_THAT(routes_.nodes_by_relay, ElementsAre(Pair(east_2, ElementsAre(east_1, west))));
}

}  // namespace
}  // namespace quorate
