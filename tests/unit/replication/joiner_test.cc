// A joiner that lacks 40 entries, and gets its donor's messages by hand.

#include "replication/transfer/joiner.h"

#include <gtest/gtest.h>

#include "log/log.h"
#include "manual_runtime.h"
#include "replication/barrier_tracker.h"
#include "replication/commit_tracer.h"
#include "replication/ordering/origin.h"
#include "simulated_file_system.h"
#include "support/memory_storage.h"
#include "unit/group/test_cluster.h"

namespace quorate::simulation {
namespace {

using Offsets = std::vector<std::uint64_t>;

// Entries are named by their offset from the first missing one.
class JoinerTest : public testing::Test {
 protected:
  JoinerTest() {
    cluster.initialize_cluster(0);
    cluster.withhold_batches(1);
    cluster.advance_time(std::chrono::seconds(2));
    first_sequence_number = group.get_log().get_last_position().sequence_number + 1;
  }

  Offsets take_requests() {
    constexpr Duration interval = std::chrono::milliseconds(300);
    cluster.advance_time(interval);
    thread.current_time += interval;
    joiner.send_due_requests();
    Offsets offsets;
    for (const PeerMessage& message : std::exchange(network.messages, {})) {
      const auto* bounded = std::get_if<BoundedFetchRequest>(&message);
      const FetchRequest& request =
          bounded != nullptr ? bounded->request : std::get<FetchRequest>(message);
      offsets.push_back(request.first_sequence_number - first_sequence_number);
    }
    return offsets;
  }
  [[nodiscard]] FetchRequest make_request(std::uint64_t offset) const {
    return {group.get_promised_epoch(), first_sequence_number + offset};
  }
  void send_notice(std::uint64_t first_offset, std::uint64_t last_offset) {
    joiner.handle_reply(
        donor, FetchNotice{make_request(first_offset), first_sequence_number + last_offset});
  }
  void send_reply(std::uint64_t first_offset, std::uint64_t last_offset) {
    std::string bytes;
    for (std::uint64_t offset = first_offset; offset <= last_offset; ++offset) {
      bytes += cluster.get_batch(donor, first_sequence_number + offset).get_bytes().get_view();
    }
    joiner.handle_reply(donor, FetchReply{.request = make_request(first_offset),
                                          .batches = SharedBytes(std::move(bytes))});
  }

  TestCluster cluster = make_three_site_cluster();
  // The only other node in the joiner's site.
  NodeId donor = cluster.get_member(0).get_identity().node;
  GroupMember& group = cluster.get_member(1);
  SequenceNumber first_sequence_number;
  RecordingNetwork network;
  MessageSender sender{network, {}};
  SimulatedFileSystem file_system{1};
  std::unique_ptr<Log> log = Log::open(file_system).value();
  std::unique_ptr<Storage> storage = make_memory_storage();
  ManualExecutor executor;
  ReplicaOptions options;
  ProtocolThread thread;
  BatchCache cache{0};
  LagMeter lag_meter{{}, options.max_lag};
  ReplicaCounters counters;
  BarrierTracker barriers{group};
  Origin origin{options, {}, barriers, {}};
  CommitTracer tracer{counters.stage_histograms};
  Applier applier{{options, thread, group, *log, *storage, executor, cache, lag_meter, counters},
                  origin,
                  tracer,
                  nullptr,
                  nullptr};
  TransferProgress progress{{options, thread, group}};
  Joiner joiner{{options, thread, group, sender, *storage, executor}, applier, progress, nullptr};
};

TEST_F(JoinerTest, RepliesToAbandonedFetchesRepeatNoOutstandingRange) {
  ASSERT_EQ(take_requests(), Offsets{0});
  send_notice(0, 9);
  ASSERT_EQ(take_requests(), Offsets{10});
  send_notice(10, 19);
  ASSERT_EQ(take_requests(), Offsets{20});
  send_notice(20, 29);

  send_reply(0, 4);
  EXPECT_EQ(take_requests(), Offsets{});
  send_reply(5, 11);
  EXPECT_EQ(take_requests(), Offsets{30});

  send_reply(0, 9);
  send_reply(10, 19);
  send_reply(20, 29);
  EXPECT_EQ(take_requests(), Offsets{});
  EXPECT_EQ(group.get_log().get_last_position().sequence_number, first_sequence_number + 29);
}

TEST_F(JoinerTest, AReplyThatOvertakesAnEarlierOneIsKept) {
  ASSERT_EQ(take_requests(), Offsets{0});
  send_notice(0, 9);
  ASSERT_EQ(take_requests(), Offsets{10});
  send_reply(10, 19);
  EXPECT_EQ(take_requests(), Offsets{});
  send_reply(0, 9);
  EXPECT_EQ(take_requests(), Offsets{20});
}

TEST_F(JoinerTest, ADegradedNeighborIsOnlyTheLastResort) {
  DonorSelector donors(group);
  const auto select_any = [](NodeId, const MemberStatus&) { return true; };
  for (const bool is_degraded : {false, true}) {
    for (const std::size_t index : {0, 2, 3, 4}) {
      cluster.get_member(index).set_service_status(
          {.is_synced = true, .is_degraded = is_degraded && index == 0});
    }
    cluster.advance_time(std::chrono::seconds(1));
    EXPECT_EQ(donors.select_donor(select_any) == donor, !is_degraded);
    EXPECT_EQ(donors.list_healthy_donors(select_any).size(), is_degraded ? 3U : 4U);
    EXPECT_EQ(donors.select_log_donor(donor), donor);
  }
}

}  // namespace
}  // namespace quorate::simulation
