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

}  // namespace
}  // namespace quorate
