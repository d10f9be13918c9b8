// When a sequencer starts forwarded requests, and which batch their entries join.

#include "replication/ordering/sequencer.h"

#include <gtest/gtest.h>

#include "manual_runtime.h"
#include "replication/ordering/batch_pacing.h"
#include "support/memory_storage.h"
#include "unit/group/test_cluster.h"

namespace quorate::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration batch_interval = 10ms;

class SequencerTest : public testing::Test {
 protected:
  SequencerTest() {
    cluster.set_entry_interval(1h);
    cluster.initialize_cluster(2);
    applied_state.position = group.get_log().get_last_position();
    sequencer.emplace(Sequencer::Dependencies{options, thread, group, *storage, executor, lag_meter,
                                              absences, hooks},
                      handle_requests);
    advance_time(1ms);
    executor.run_tasks();
    advance_time(1ms);
    // An idle entry starts the first interval.
    advance_time(1s);
  }

  void advance_time(Duration duration) {
    cluster.advance_time(duration);
    thread.current_time += duration;
    std::ignore = sequencer->order_submissions(applied_state, batch_interval);
  }
  void submit_kinds(std::initializer_list<SubmissionKind> kinds) {
    SubmissionBatch batch{.epoch = sequencer->get_epoch(),
                          .lowest_pending_counter = 1,
                          .first_counter = next_counter};
    for (const SubmissionKind kind : kinds) {
      batch.submissions.push_back({kind, SharedBytes(make_read_set(no_expiry))});
      ++next_counter;
    }
    EXPECT_FALSE(sequencer->accept_batch(group.get_identity().node, BootId{1}, std::move(batch)));
    advance_time(1ms);
  }
  [[nodiscard]] std::string make_read_set(WallTime earliest_expiry) const {
    return begin_read_set({applied_state.position.sequence_number, earliest_expiry});
  }
  void order_request(WallTime earliest_expiry, WallTime retained_expiry) {
    ASSERT_EQ(requests.size(), 1);
    const std::optional<Verdict> verdict =
        service->try_order(std::exchange(requests, {}).front().id, {make_read_set(earliest_expiry)},
                           "", make_read_set(retained_expiry));
    ASSERT_TRUE(verdict && verdict->kind == VerdictKind::commit);
  }
  std::vector<BatchHeader> flush_batches() {
    advance_time(batch_interval);
    std::vector<BatchHeader> headers;
    const LogWrite write = group.take_effects().log_write.value_or(LogWrite());
    headers.reserve(write.batches.size());
    for (const Batch& batch : write.batches) {
      headers.push_back(batch.get_header());
    }
    return headers;
  }
  void expect_batches_around(WallTime expiry) {
    const std::vector<BatchHeader> headers = flush_batches();
    ASSERT_EQ(headers.size(), 2);
    EXPECT_LT(headers[0].timestamp, expiry);
    EXPECT_GE(headers[1].timestamp, expiry);
  }

  TestCluster cluster = make_three_site_cluster();
  GroupMember& group = cluster.get_member(2);
  ReplicaOptions options;
  ProtocolThread thread{.post_event = [](Task task) { task(); }};
  std::unique_ptr<Storage> storage = make_memory_storage();
  ManualExecutor executor;
  LagMeter lag_meter{MonotonicTime(1h), options.max_lag};
  AbsenceTracker absences{View(), MonotonicTime()};
  StorageState applied_state;
  std::uint64_t next_counter = 1;
  std::shared_ptr<OrderingService> service;
  std::vector<ForwardedRequest> requests;
  ForwardedRequestHandler handle_requests = [this](std::shared_ptr<OrderingService> new_service,
                                                   std::vector<ForwardedRequest> new_requests) {
    service = std::move(new_service);
    std::ranges::move(new_requests, std::back_inserter(requests));
  };
  ReplicaHooks hooks;
  std::optional<Sequencer> sequencer;
};

TEST_F(SequencerTest, RequestStartsOnArrivalAndSharesTheNextBatchWithWriteSets) {
  submit_kinds({SubmissionKind::write_set, SubmissionKind::forwarded_request});
  order_request(no_expiry, no_expiry);
  submit_kinds({SubmissionKind::write_set});
  const std::vector<BatchHeader> headers = flush_batches();
  ASSERT_EQ(headers.size(), 1);
  EXPECT_EQ(headers[0].entry_count, 3);
  EXPECT_EQ(headers[0].timestamp, group.estimate_cluster_time().earliest);
  EXPECT_TRUE(requests.empty());
}

TEST_F(SequencerTest, OnlyATinyBatchThatIsStableEndsTheInterval) {
  const auto order_write_sets = [this](std::size_t count, Duration delay) {
    const SequenceNumber previous_end = group.get_log().get_last_position().sequence_number;
    SubmissionBatch batch{.epoch = sequencer->get_epoch(),
                          .lowest_pending_counter = 1,
                          .first_counter = std::exchange(next_counter, next_counter + count)};
    batch.submissions.resize(count,
                             {SubmissionKind::write_set, SharedBytes(make_read_set(no_expiry))});
    cluster.advance_time(delay);
    thread.current_time += delay;
    EXPECT_FALSE(sequencer->accept_batch(group.get_identity().node, BootId{1}, std::move(batch)));
    std::ignore = sequencer->order_submissions(applied_state, /*batch_interval=*/1h);
    return group.get_log().get_last_position().sequence_number - previous_end;
  };
  EXPECT_EQ(order_write_sets(1, 100ms), 1);
  EXPECT_EQ(order_write_sets(max_unpaced_entry_count, 1ms), 0);
  EXPECT_EQ(order_write_sets(1, 100ms), max_unpaced_entry_count + 1);
  EXPECT_EQ(order_write_sets(1, 100ms), 0);
}

TEST_F(SequencerTest, RequestWaitsForAnEarlierMarker) {
  submit_kinds({SubmissionKind::marker, SubmissionKind::forwarded_request});
  EXPECT_TRUE(requests.empty());
  flush_batches();
  EXPECT_EQ(requests.size(), 1);
}

TEST_F(SequencerTest, BatchPrecedesTheExpiryOfARowThatItsRequestRead) {
  submit_kinds({SubmissionKind::write_set, SubmissionKind::forwarded_request});
  const WallTime expiry = group.estimate_cluster_time().earliest + 1ms;
  order_request(expiry, no_expiry);
  submit_kinds({SubmissionKind::forwarded_request});
  EXPECT_TRUE(requests.empty());
  expect_batches_around(expiry);
}

TEST_F(SequencerTest, BatchPrecedesTheExpiryOfARetainedRead) {
  submit_kinds({SubmissionKind::write_set, SubmissionKind::forwarded_request});
  const WallTime expiry = group.estimate_cluster_time().earliest + 1ms;
  order_request(no_expiry, expiry);
  expect_batches_around(expiry);
}

}  // namespace
}  // namespace quorate::simulation
