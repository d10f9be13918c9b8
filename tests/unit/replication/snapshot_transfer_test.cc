// A donor and a snapshot receiver, connected directly and driven by a manual clock.

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "log/log.h"
#include "manual_runtime.h"
#include "replication/barrier_tracker.h"
#include "replication/commit_tracer.h"
#include "replication/ordering/origin.h"
#include "replication/transfer/donor.h"
#include "replication/transfer/snapshot_receiver.h"
#include "simulated_file_system.h"
#include "storage/disk_storage.h"
#include "support/memory_storage.h"

namespace quorate::simulation {
namespace {

constexpr LogPosition checkpoint_position{{1}, {10}};
constexpr EpochOpening epoch_opening{{{1}, {1}}, BootId{7}};

// Its log has entries 1 to 20. Nothing runs apply_executor, so an installation never ends.
struct TestNode {
  TestNode(const std::string& name, const std::string& peer_name) : id(make_node_id(name)) {
    group.add_peer(peer_name);
  }

  NodeId id;
  SystemClock clock;
  RecordingNetwork network;
  SimulatedFileSystem file_system{1};
  std::unique_ptr<Log> log = Log::open(file_system).value();
  std::unique_ptr<Storage> storage = make_memory_storage();
  ManualExecutor executor;
  ManualExecutor apply_executor;
  ReplicaOptions options{.transfer_chunk_size = 2000};
  ProtocolThread thread{.post_event = [this](Task task) { executor.post(std::move(task)); }};
  GroupMember group{
      {.node = id},
      {},
      {.promised_epoch = {1}},
      LogIndex({}, {{{1}, {1}}}, {{1}, {20}}, {View{.epoch_history = {epoch_opening}}}, {}),
      {},
      {}};
  MessageSender sender{network, {}};
  BatchCache cache{0};
  LagMeter lag_meter{{}, options.max_lag};
  ReplicaCounters counters;
};

class SnapshotTransferTest : public testing::Test {
 protected:
  SnapshotTransferTest() {
    std::string mutations;
    append_mutation(mutations, {MutationKind::put, "key", std::string(200'000, 'v')});
    EXPECT_EQ(donor_node.storage->apply({{{checkpoint_position.sequence_number, mutations}}},
                                        {.position = checkpoint_position}),
              absl::OkStatus());
    restart_donor();
    restart_receiver();
  }

  void restart_receiver() {
    receiver = std::make_shared<SnapshotReceiver>(
        SnapshotReceiver::Dependencies{joiner_node.options, joiner_node.thread, joiner_node.group,
                                       joiner_node.sender, *joiner_node.storage,
                                       joiner_node.executor},
        applier, progress, donor_node.id, ManifestRequest{}, 0);
  }
  void restart_donor() {
    donor.reset();
    leases.reset();
    leases.emplace(CheckpointLeases::Dependencies{donor_node.options, donor_node.thread,
                                                  donor_node.group, *donor_node.storage,
                                                  donor_node.executor, budget});
    donor.emplace(Donor::Dependencies{donor_node.options, donor_node.thread, donor_node.group,
                                      donor_node.sender, donor_node.network, *donor_node.log,
                                      *donor_node.storage, donor_node.executor, donor_node.executor,
                                      donor_node.cache, budget, *leases, donor_node.counters});
  }
  // Each round is one exchange of messages, and takes 100 ms.
  void run_rounds(std::int64_t round_count) {
    for (; round_count > 0; --round_count) {
      joiner_node.thread.current_time = donor_node.thread.current_time += round_duration;
      receiver->send_due_requests();
      if (is_link_down) {
        joiner_node.network.messages.clear();
      }
      for (const PeerMessage& message : std::exchange(joiner_node.network.messages, {})) {
        if (const auto* request = std::get_if<ManifestRequest>(&message)) {
          donor->handle_request(joiner_node.id, *request, checkpoint_position.sequence_number);
        } else {
          donor->handle_request(joiner_node.id, std::get<ChunkRequest>(message));
        }
      }
      pinned_sequence_number = leases->update_leases().of_nodes;
      donor_node.executor.run_tasks();
      for (const PeerMessage& message : std::exchange(donor_node.network.messages, {})) {
        if (const auto* reply = std::get_if<ManifestReply>(&message)) {
          manifest = reply->manifest.value_or(CheckpointManifest{});
          receiver->handle_reply(*reply);
        } else {
          receiver->handle_reply(std::get<ChunkReply>(message));
        }
      }
      joiner_node.executor.run_tasks();
    }
  }
  std::uint64_t get_missing_size() {
    return manifest.get_total_size() - joiner_node.storage->begin_staging(manifest).value();
  }
  [[nodiscard]] absl::Status get_error() const {
    return receiver->get_result().value_or(absl::OkStatus());
  }

  static constexpr Duration round_duration = std::chrono::milliseconds(100);

  TestNode donor_node{"donor", "joiner"};
  TestNode joiner_node{"joiner", "donor"};
  bool is_link_down = false;
  TransferBudget budget{
      {donor_node.options, donor_node.thread, donor_node.group, donor_node.counters}};
  std::optional<CheckpointLeases> leases;
  std::optional<Donor> donor;
  BarrierTracker barriers{joiner_node.group};
  Origin origin{joiner_node.options, {}, barriers, {}};
  CommitTracer tracer{joiner_node.counters.stage_histograms};
  Applier applier{{joiner_node.options, joiner_node.thread, joiner_node.group, *joiner_node.log,
                   *joiner_node.storage, joiner_node.apply_executor, joiner_node.cache,
                   joiner_node.lag_meter, joiner_node.counters},
                  origin,
                  tracer,
                  nullptr,
                  nullptr};
  TransferProgress progress{{joiner_node.options, joiner_node.thread, joiner_node.group}};
  std::shared_ptr<SnapshotReceiver> receiver;
  CheckpointManifest manifest;
  std::optional<SequenceNumber> pinned_sequence_number;
};

TEST_F(SnapshotTransferTest, TheLogStaysPinnedDuringAnInstallationLongerThanTheLease) {
  run_rounds(3 * donor_node.options.lease_timeout / round_duration);
  EXPECT_EQ(get_missing_size(), 0U);
  EXPECT_EQ(pinned_sequence_number, checkpoint_position.sequence_number + 1);
}

TEST_F(SnapshotTransferTest, ChunksAreCompressedForAJoinerInAnotherSite) {
  run_rounds(8);
  donor_node.network.sent_byte_count = 0;
  const std::uint64_t missing_size = get_missing_size();
  run_rounds(30);
  EXPECT_EQ(get_missing_size(), 0U);
  EXPECT_LT(donor_node.network.sent_byte_count, missing_size / 10);
}

TEST_F(SnapshotTransferTest, ARestartedJoinerResumesAfterTheReleasedBytes) {
  run_rounds(8);
  const std::uint64_t missing_size = get_missing_size();
  EXPECT_GT(missing_size, 0U);
  const std::uint64_t donated_size = donor_node.counters.donated_byte_count;
  restart_receiver();
  run_rounds(30);
  EXPECT_EQ(get_missing_size(), 0U);
  EXPECT_EQ(donor_node.counters.donated_byte_count, donated_size + missing_size);
}

TEST_F(SnapshotTransferTest, ATransferResumesAfterTenMinutesAndARestartOfTheDonor) {
  run_rounds(8);
  ASSERT_GT(get_missing_size(), 0U);
  is_link_down = true;
  run_rounds(std::chrono::minutes(10) / round_duration);
  EXPECT_EQ(pinned_sequence_number, checkpoint_position.sequence_number + 1);
  restart_donor();
  is_link_down = false;
  run_rounds(50);
  EXPECT_EQ(get_missing_size(), 0U);
  // One probe.
  EXPECT_EQ(donor_node.counters.donated_byte_count, manifest.get_total_size() + 1);
}

TEST_F(SnapshotTransferTest, TheLeaseOfAnAbsentJoinerExpires) {
  run_rounds(8);
  is_link_down = true;
  run_rounds(donor_node.options.lease_timeout / round_duration + 1);
  EXPECT_EQ(pinned_sequence_number, std::nullopt);
  EXPECT_TRUE(absl::IsUnavailable(get_error()));
}

TEST_F(SnapshotTransferTest, OnlyABaseInTheDonorsHistoryGivesAnIncrementalCheckpoint) {
  const std::filesystem::path directory =
      std::filesystem::path(testing::TempDir()) / fmt::format("donor-{}", getpid());
  const absl::Cleanup remove_directory = [&] {
    donor.reset();
    leases.reset();
    donor_node.storage.reset();
    std::filesystem::remove_all(directory);
  };
  donor_node.storage =
      open_disk_storage({.directory = directory, .memory_budget = 8 << 20U}).value();
  std::string mutations;
  append_mutation(mutations, {MutationKind::put, "key", "value"});
  ASSERT_EQ(donor_node.storage->apply({{{{5}, mutations}}}, {.position = {{1}, {5}}}),
            absl::OkStatus());
  ASSERT_EQ(donor_node.storage->flush(), absl::OkStatus());
  ASSERT_EQ(donor_node.storage->apply({}, {.position = checkpoint_position}), absl::OkStatus());
  restart_donor();
  const auto request_base = [&](const SnapshotBase& base) {
    donor->handle_request(joiner_node.id, ManifestRequest{{9}, base},
                          checkpoint_position.sequence_number);
    donor_node.executor.run_tasks();
    return std::get<ManifestReply>(donor_node.network.messages.back())
        .manifest.value()
        .get_base_sequence_number();
  };

  EXPECT_EQ(request_base({{6}, epoch_opening}), SequenceNumber{6});
  EXPECT_EQ(request_base({{7}, epoch_opening}), SequenceNumber{6});
  EXPECT_EQ(request_base({{5}, epoch_opening}), SequenceNumber{5});
  EXPECT_EQ(request_base({{5}, {epoch_opening.position, BootId{8}}}), SequenceNumber{});
}

TEST(DonorTimeoutTest, EqualsTheTimeToReceiveTheStagedBytesAgain) {
  using namespace std::chrono_literals;
  const ReplicaOptions options;
  EXPECT_EQ(compute_donor_timeout(options, {3000, 1000, 20s}), 60s);
  EXPECT_EQ(compute_donor_timeout(options, {3000, 3000, 1s}), 10s);
  EXPECT_EQ(compute_donor_timeout(options, {3000, 3000, 3h}), options.lease_timeout);
}

TEST_F(SnapshotTransferTest, AJoinerThatLostReleasedBytesGetsANewCheckpoint) {
  run_rounds(8);
  ASSERT_EQ(joiner_node.storage->begin_staging({}).value(), 0U);
  restart_receiver();
  run_rounds(2);
  EXPECT_TRUE(absl::IsUnavailable(get_error()));
  restart_receiver();
  run_rounds(30);
  EXPECT_EQ(get_missing_size(), 0U);
}

TEST_F(SnapshotTransferTest, TheDonorEndsTheTransferOnceTheLogAfterTheCheckpointIsEvicted) {
  run_rounds(4);
  donor_node.group.handle_log_eviction(checkpoint_position);
  run_rounds(2);
  EXPECT_EQ(get_error(), absl::OkStatus());
  donor_node.group.handle_log_eviction({{1}, checkpoint_position.sequence_number + 1});
  run_rounds(2);
  EXPECT_TRUE(absl::IsUnavailable(get_error()));
  EXPECT_EQ(pinned_sequence_number, std::nullopt);
}

}  // namespace
}  // namespace quorate::simulation
