#include <gtest/gtest.h>

#include "group/group_member.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;

TEST(ElectionTest, RestoredNodesEndAnInterruptedConfigurationChange) {
  const NodeId node = make_node_id("kept");
  View view = make_seed_view(ClusterId{1}, {{.name = "kept"}, {.name = "removed"}});
  view.sequencer = node;
  for (ViewNode& voter : view.nodes) {
    voter.incarnation = Incarnation{1};
    voter.is_voter = true;
  }
  view.previous_nodes = view.nodes;
  view.nodes.pop_back();
  const LogPosition position{Epoch{1}, SequenceNumber{1}};
  GroupMember member({.node = node, .boot = BootId{1}}, {},
                     {.incarnation = {2}, .is_restored = true, .promised_epoch = position.epoch},
                     LogIndex(position, {}, position, {view}, {}), position.sequence_number, {});
  member.confirm_process("its incarnation is new");
  for (Duration time = 0s; time < 3s; time += 5ms) {
    member.advance_clock(MonotonicTime(time), {});
    member.handle_tick();
    if (member.take_effects().log_write) {
      member.confirm_log_write();
    }
  }
  EXPECT_TRUE(member.has_quorum());
}

}  // namespace
}  // namespace quorate
