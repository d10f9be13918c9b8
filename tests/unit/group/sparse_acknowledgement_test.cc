#include <gtest/gtest.h>

#include "group/peer.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;

// Counts those that a peer receives of one acknowledgement per millisecond, for 100 ms.
int count_acknowledgements(Duration round_trip_time, bool accepts_sparse_acknowledgements) {
  constexpr BootId own_boot{1};
  MonotonicTime current_time{1h};
  Peer peer({});
  EXPECT_TRUE(
      peer.handle_heartbeat(BootId{2},
                            {.counter = 1,
                             .echo = {own_boot, current_time - round_trip_time},
                             .accepts_sparse_acknowledgements = accepts_sparse_acknowledgements},
                            own_boot, current_time));
  int sent_count = 0;
  for (int index = 0; index < 100; ++index) {
    sent_count += peer.try_begin_acknowledgement(current_time += 1ms) ? 1 : 0;
  }
  return sent_count;
}

TEST(SparseAcknowledgementTest, OnlyADistantPeerThatAcceptsThemReceivesFewer) {
  EXPECT_EQ(count_acknowledgements(20ms, true), 20);
  EXPECT_EQ(count_acknowledgements(20ms, false), 100);
  EXPECT_EQ(count_acknowledgements(500us, true), 100);
}

TEST(SparseAcknowledgementTest, OneUsefulAcknowledgementEndsTheRedundancy) {
  Peer peer({});
  EXPECT_FALSE(peer.are_acknowledgements_redundant());
  for (int index = 0; index < 200; ++index) {
    peer.record_acknowledgement_use(/*is_redundant=*/true);
  }
  EXPECT_TRUE(peer.are_acknowledgements_redundant());
  peer.record_acknowledgement_use(/*is_redundant=*/false);
  EXPECT_FALSE(peer.are_acknowledgements_redundant());
}

}  // namespace
}  // namespace quorate
