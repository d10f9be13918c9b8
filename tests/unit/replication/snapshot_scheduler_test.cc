// How much of its log a node without storage gives up while it receives a snapshot.

#include "replication/transfer/snapshot_scheduler.h"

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

using namespace std::chrono_literals;

constexpr std::size_t donor_index = 2;

// Node 1 has lost its storage, and node 0 is the sequencer.
class SupersededLogTest : public testing::Test {
 protected:
  SupersededLogTest() {
    cluster.initialize_cluster(0);
    cluster.get_member(donor_index)
        .set_service_status({.applied_sequence_number = {2}, .is_synced = true});
    applier.get_replacement() = StorageReplacement::make_lost({1});
    advance_time();
  }

  // Every running node then holds later entries. Returns the previous last one.
  SequenceNumber advance_time() {
    const SequenceNumber last = group.get_log().get_last_position().sequence_number;
    cluster.advance_time(1s);
    return last;
  }
  void request_snapshot() {
    scheduler.replace_storage_if_needed();
    ASSERT_TRUE(scheduler.is_receiving());
  }
  // The checkpoint supersedes the whole log.
  SequenceNumber receive_manifest() {
    scheduler.handle_reply(
        cluster.get_member(donor_index).get_identity().node,
        ManifestReply{CheckpointManifest{.state = {.position = {{1}, {1'000'000}}}}});
    scheduler.advance_snapshot();
    return applier.get_replacement().get_checkpoint_floor().value_or(SequenceNumber{});
  }
  // Returns an upper bound of the entries that node 4 holds.
  SequenceNumber stop_last_node() {
    cluster.pause_node(4, 1h);
    const SequenceNumber last = advance_time();
    request_snapshot();
    return last;
  }

  TestCluster cluster = make_three_site_cluster();
  GroupMember& group = cluster.get_member(1);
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
  DonorSelector donors{group};
  SnapshotScheduler scheduler{
      {options, thread, group, sender, *storage, executor}, applier, progress, donors, nullptr};
};

TEST_F(SupersededLogTest, EntriesThatAQuorumRetainsAreGivenUp) {
  const SequenceNumber last_held_entry = stop_last_node();
  EXPECT_GT(receive_manifest(), last_held_entry);
}

TEST_F(SupersededLogTest, APeerWithoutStorageDoesNotCountForThatQuorum) {
  cluster.get_member(3).set_service_status({.is_replacing_storage = true});
  const SequenceNumber last_held_entry = stop_last_node();
  EXPECT_LE(receive_manifest(), last_held_entry);
}

TEST_F(SupersededLogTest, AnUnreachablePeerDoesNotCountForThatQuorum) {
  const SequenceNumber last_held_entry = stop_last_node();
  cluster.pause_node(3, 1h);
  advance_time();
  EXPECT_LE(receive_manifest(), last_held_entry);
}

TEST_F(SupersededLogTest, NothingIsGivenUpWhileTheDonorIsUnreachable) {
  request_snapshot();
  cluster.pause_node(donor_index, 1h);
  advance_time();
  EXPECT_EQ(receive_manifest(), SequenceNumber{1});
}

}  // namespace
}  // namespace quorate::simulation
