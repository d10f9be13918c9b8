#include "group/peer.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

TEST(PeerTest, RecordOfOneIncarnationSurvivesARestartThatForgetsStability) {
  const BootId own_boot{1};
  Peer peer({.incarnation = Incarnation{7}, .held_sequence_number = SequenceNumber{24}});
  const auto record_status = [&](std::uint64_t counter, Incarnation incarnation) {
    ASSERT_TRUE(peer.handle_heartbeat(BootId{2},
                                      {.counter = counter,
                                       .echo = {.boot = own_boot},
                                       .status = {.incarnation = incarnation,
                                                  .durable_sequence_number = SequenceNumber{26},
                                                  .stable_sequence_number = SequenceNumber{16}}},
                                      own_boot, {}));
    peer.update_record(incarnation);
  };
  record_status(1, Incarnation{7});
  EXPECT_EQ(peer.get_record().held_sequence_number, SequenceNumber{24});
  record_status(2, Incarnation{8});
  EXPECT_EQ(peer.get_record().held_sequence_number, SequenceNumber{16});
}

TEST(PeerTest, WallTimeIncludesTheTransitThatTheOwnClockConfirms) {
  using namespace std::chrono_literals;
  const BootId own_boot{1};
  const WallTime send_time(1000s);
  const MonotonicTime arrival_time(5s);
  Peer peer({});
  Heartbeat heartbeat{.counter = 1, .echo = {.boot = own_boot, .send_time = arrival_time - 30ms}};
  heartbeat.wall_time = send_time;
  ASSERT_TRUE(peer.handle_heartbeat(BootId{2}, heartbeat, own_boot, arrival_time));

  EXPECT_EQ(peer.estimate_wall_time(send_time + 15ms, arrival_time), send_time + 15ms);
  // On an asymmetric link, the estimate does not pass a correct own clock.
  EXPECT_EQ(peer.estimate_wall_time(send_time + 5ms, arrival_time), send_time + 5ms);
  EXPECT_EQ(peer.estimate_wall_time(send_time + 1h, arrival_time), send_time + 15ms);
  EXPECT_EQ(peer.estimate_wall_time(send_time - 1h, arrival_time), send_time);
}

}  // namespace
}  // namespace quorate
