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

TEST(PeerTest, LagRestartsIfThePeerMayHaveBeenSynced) {
  using namespace std::chrono_literals;
  const BootId own_boot{1};
  Peer peer({});
  std::uint64_t counter = 0;
  const auto report_lag = [&](Duration send_time, std::uint64_t applied_count, bool is_lagging) {
    const MonotonicTime time(send_time);
    Heartbeat heartbeat{.counter = ++counter, .send_time = time};
    heartbeat.echo = {.boot = own_boot, .send_time = time};
    heartbeat.status.service = {.applied_sequence_number = SequenceNumber{applied_count},
                                .is_lagging = is_lagging};
    EXPECT_TRUE(peer.handle_heartbeat(BootId{2}, heartbeat, own_boot, time));
    peer.update_reachability(time - 500ms, time);
    return peer.get_lag_start_time();
  };
  EXPECT_EQ(report_lag(1000ms, 1, true), MonotonicTime(1000ms));
  EXPECT_EQ(report_lag(1100ms, 2, false), std::nullopt);
  EXPECT_EQ(report_lag(1200ms, 2, true), MonotonicTime(1200ms));
  EXPECT_EQ(report_lag(1300ms, 3, true), MonotonicTime(1200ms));
  EXPECT_EQ(report_lag(5s, 3, true), MonotonicTime(1200ms));
  EXPECT_EQ(report_lag(9s, 4, true), MonotonicTime(9s));
  peer.update_reachability(MonotonicTime(10s), MonotonicTime(11s));
  EXPECT_EQ(peer.get_lag_start_time(), std::nullopt);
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

TEST(PeerTest, QueuedHeartbeatNeitherDelaysTheWallTimeNorHelpsAFastClock) {
  using namespace std::chrono_literals;
  const BootId own_boot{1};
  Peer peer({});
  std::uint64_t counter = 0;
  const auto deliver_heartbeat = [&](WallTime send_time, Duration arrival, Duration round_trip) {
    Heartbeat heartbeat{.counter = ++counter, .wall_time = send_time};
    heartbeat.echo = {.boot = own_boot, .send_time = MonotonicTime(arrival - round_trip)};
    ASSERT_TRUE(peer.handle_heartbeat(BootId{2}, heartbeat, own_boot, MonotonicTime(arrival)));
  };
  // The peer's clock is 1000 s ahead of the monotonic time.
  deliver_heartbeat(WallTime(1005s - 15ms), 5s, 30ms);
  deliver_heartbeat(WallTime(1006s - 300ms), 6s, 700ms);
  EXPECT_EQ(peer.estimate_wall_time(WallTime(1006s), MonotonicTime(6s)), WallTime(1006s));
  EXPECT_EQ(peer.estimate_wall_time(WallTime(2000s), MonotonicTime(6s)), WallTime(1006s));

  // It is set back by 100 s.
  deliver_heartbeat(WallTime(907s - 15ms), 7s, 30ms);
  EXPECT_EQ(peer.estimate_wall_time(WallTime(2000s), MonotonicTime(7s)), WallTime(907s));
}

}  // namespace
}  // namespace quorate
