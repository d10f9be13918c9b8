#include "server/degradation_policy.h"

#include <algorithm>
#include <random>

#include <gtest/gtest.h>

namespace quorate {
namespace {

using namespace std::chrono_literals;
using enum ServicePhase;

constexpr ServiceSample healthy_sample = {.request_wait = 1ms,
                                          .timer_delay = 1ms,
                                          .utilization_percent = 40,
                                          .request_count = 10'000,
                                          .active_session_count = 2000,
                                          .free_session_count = 18'000};
constexpr ServiceSample idle_sample = {.timer_delay = 1ms, .free_session_count = 20'000};

ServiceSample make_slow_sample(ServiceSample sample = healthy_sample) {
  sample.request_wait = sample.request_count > 0 ? 100ms : 0ms;
  sample.timer_delay = 60ms;
  return sample;
}

class DegradationPolicyTest : public testing::Test {
 protected:
  ServicePhase run_intervals(int count) {
    for (int index = 0; index < count; ++index) {
      state_ = advance_degradation(state_, sample_);
    }
    return state_.phase;
  }

  // Returns 10,000 if the phase lasts.
  int count_intervals_in_phase() {
    const ServicePhase phase = state_.phase;
    int count = 1;
    while (run_intervals(1) == phase && count < 10'000) {
      ++count;
    }
    return count;
  }

  void expect_no_degradation() {
    ASSERT_EQ(state_.phase, serving);
    EXPECT_EQ(count_intervals_in_phase(), 10'000);
  }

  DegradationState state_;
  ClusterSample sample_{.local = make_slow_sample(),
                        .serving_peers = std::vector(4, healthy_sample),
                        .node_count = 5};
};

TEST_F(DegradationPolicyTest, SlowNodeDegradesAfterFourIntervals) {
  EXPECT_EQ(count_intervals_in_phase(), 4);
  EXPECT_EQ(state_.phase, degraded);
}

TEST_F(DegradationPolicyTest, ShortSlowPeriodsAreIgnored) {
  for (int index = 0; index < 100; ++index) {
    sample_.local = index % 6 < 3 ? make_slow_sample() : healthy_sample;
    ASSERT_EQ(run_intervals(1), serving);
  }
}

TEST_F(DegradationPolicyTest, ShortWaitsAreIgnoredWhateverTheirRatio) {
  sample_.local.request_wait = 24ms;
  expect_no_degradation();
}

TEST_F(DegradationPolicyTest, StarvedHostDegradesOnlyBesideABetterHostOfItsSite) {
  sample_.local.request_wait = 5ms;
  sample_.local.timer_delay = 4ms;
  expect_no_degradation();
  ServiceSample busy_peer = healthy_sample;
  busy_peer.utilization_percent = 75;
  sample_.serving_site_peers = {busy_peer};
  expect_no_degradation();
  sample_.serving_site_peers = {healthy_sample};
  sample_.local.timer_delay = 3ms;
  expect_no_degradation();
  sample_.local.timer_delay = 4ms;
  ASSERT_EQ(run_intervals(4), degraded);

  sample_.local = idle_sample;
  sample_.local.timer_delay = 4ms;
  EXPECT_EQ(count_intervals_in_phase(), 10'000);
  sample_.local = idle_sample;
  EXPECT_EQ(count_intervals_in_phase(), DegradationState::min_recovery_interval_count);
}

TEST_F(DegradationPolicyTest, StarvedHostWithoutANeighborRecovers) {
  ASSERT_EQ(run_intervals(4), degraded);
  sample_.local = idle_sample;
  sample_.local.timer_delay = 4ms;
  EXPECT_EQ(count_intervals_in_phase(), DegradationState::min_recovery_interval_count);
}

TEST_F(DegradationPolicyTest, SlowDiskDegradesOnlyUnderALoadThatPeersHaveToo) {
  sample_.local = healthy_sample;
  sample_.local.disk_read_wait = 25ms;
  sample_.local.disk_read_count = 1000;
  sample_.serving_peers[0].disk_read_count = 499;
  expect_no_degradation();
  sample_.serving_peers[0].disk_read_count = 500;
  sample_.serving_peers[0].disk_read_wait = sample_.serving_peers[1].disk_read_wait = 7ms;
  expect_no_degradation();
  sample_.serving_peers[1].disk_read_wait = 1ms;
  ASSERT_EQ(run_intervals(4), degraded);

  sample_.local = idle_sample;
  sample_.local.sync_duration = 20ms;
  EXPECT_EQ(count_intervals_in_phase(), 10'000);
  sample_.local = idle_sample;
  EXPECT_EQ(count_intervals_in_phase(), DegradationState::min_recovery_interval_count);
}

TEST_F(DegradationPolicyTest, SlowSyncsDoNotProlongADegradationOfAnotherCause) {
  ASSERT_EQ(run_intervals(4), degraded);
  sample_.local = idle_sample;
  sample_.local.sync_duration = 20ms;
  EXPECT_EQ(count_intervals_in_phase(), DegradationState::min_recovery_interval_count);
}

TEST_F(DegradationPolicyTest, SlowLinkDegradesOnlyIfItWasFasterAndItsSiteStillIs) {
  sample_.local = healthy_sample;
  sample_.serving_peers.assign(4, idle_sample);
  sample_.serving_site_peers = {idle_sample};
  Duration& local_round_trip = sample_.local.majority_round_trip;
  Duration& site_round_trip = sample_.serving_site_peers[0].majority_round_trip;
  local_round_trip = 100ms;
  site_round_trip = 12ms;
  expect_no_degradation();
  local_round_trip = 12ms;
  run_intervals(1);
  local_round_trip = site_round_trip = 100ms;
  expect_no_degradation();
  site_round_trip = 12ms;
  local_round_trip = 36ms;
  expect_no_degradation();
  local_round_trip = 37ms;
  ASSERT_EQ(run_intervals(4), degraded);

  EXPECT_EQ(count_intervals_in_phase(), 10'000);
  local_round_trip = 12ms;
  EXPECT_EQ(count_intervals_in_phase(), DegradationState::min_recovery_interval_count);
}

class RebalancingTest : public DegradationPolicyTest {
 protected:
  RebalancingTest() {
    sample_.serving_peers.resize(3);
    set_load(4000, 100ms);
  }

  void set_load(std::uint64_t session_count, Duration wait) {
    sample_.local = healthy_sample;
    sample_.local.active_session_count = session_count;
    sample_.local.request_count = 5 * session_count;
    sample_.local.request_wait = wait;
  }
};

TEST_F(RebalancingTest, NodeWithItsNeighborsClientsShedsOnlyUntilItIsFast) {
  sample_.local.utilization_percent = 100;
  ASSERT_EQ(count_intervals_in_phase(), 4);
  ASSERT_EQ(state_.phase, rebalancing);
  EXPECT_EQ(state_.excess_session_count, 1500);
  set_load(3500, 10ms);
  ASSERT_EQ(run_intervals(1), rebalancing);
  EXPECT_EQ(state_.excess_session_count, 1125);
  set_load(3100, 9ms);
  ASSERT_EQ(run_intervals(1), rebalancing);
  EXPECT_EQ(state_.excess_session_count, 0);
  ASSERT_EQ(run_intervals(1), serving);
  expect_no_degradation();
}

TEST_F(RebalancingTest, NodeThatIsStillSlowWithItsShareDegrades) {
  ASSERT_EQ(run_intervals(4), rebalancing);
  set_load(2500, 100ms);
  ASSERT_EQ(run_intervals(2), serving);
  EXPECT_EQ(run_intervals(4), degraded);
}

TEST_F(RebalancingTest, PausedHostDegradesWhateverItsShare) {
  sample_.local.timer_delay = 60ms;
  EXPECT_EQ(run_intervals(4), degraded);
}

TEST_F(RebalancingTest, OnlyLoadedNodeKeepsItsClients) {
  sample_.serving_peers.assign(3, idle_sample);
  expect_no_degradation();
}

TEST_F(RebalancingTest, HalfOfThePeersMustHaveRoom) {
  sample_.serving_peers[0].request_wait = 26ms;
  sample_.serving_peers[1].utilization_percent = 75;
  expect_no_degradation();
  sample_.serving_peers[1] = healthy_sample;
  EXPECT_EQ(run_intervals(4), rebalancing);
}

TEST_F(RebalancingTest, PeersThatStayReadyMustBeAMajority) {
  set_load(8000, 100ms);
  sample_.local.utilization_percent = 100;
  sample_.serving_peers = {healthy_sample, healthy_sample, sample_.local, sample_.local};
  expect_no_degradation();
  sample_.serving_peers = std::vector(3, healthy_sample);
  sample_.serving_peers[0].free_session_count = 0;
  expect_no_degradation();
  sample_.serving_peers[0] = healthy_sample;
  EXPECT_EQ(run_intervals(4), rebalancing);
}

TEST_F(RebalancingTest, ClientsThatDoNotMoveAreDisturbedEverLessOften) {
  ASSERT_EQ(run_intervals(4), rebalancing);
  for (const int holdoff_count : {15, 30, 60, 120, 240, 480, 480}) {
    EXPECT_EQ(count_intervals_in_phase(), DegradationState::max_rebalancing_interval_count);
    ASSERT_EQ(state_.phase, serving);
    EXPECT_EQ(count_intervals_in_phase(), holdoff_count + 1);
    ASSERT_EQ(state_.phase, rebalancing);
  }
}

TEST_F(DegradationPolicyTest, NodeWithFewActiveSessionsKeepsThem) {
  sample_.local.active_session_count = 19;
  expect_no_degradation();
}

TEST_F(DegradationPolicyTest, NodeThatIsBusyWithItsClientsWorkKeepsThem) {
  sample_.local.utilization_percent = 75;
  expect_no_degradation();
}

TEST_F(DegradationPolicyTest, LongComputationExplainsTheWaitUnlessTheTimerIsLate) {
  sample_.local.saturated_percent = 5;
  sample_.local.timer_delay = 3ms;
  expect_no_degradation();
  sample_.local.timer_delay = 4ms;
  EXPECT_EQ(run_intervals(4), degraded);
}

TEST_F(DegradationPolicyTest, DisabledNodeKeepsItsClients) {
  sample_.may_degrade = false;
  expect_no_degradation();
}

TEST_F(DegradationPolicyTest, IdlePeersCountOnlyIfTheirTimersAreFaster) {
  sample_.serving_peers.assign(4, idle_sample);
  sample_.local.timer_delay = 2ms;
  expect_no_degradation();
  sample_.local.timer_delay = 60ms;
  EXPECT_EQ(run_intervals(4), degraded);
}

TEST_F(DegradationPolicyTest, EquallyLoadedPeersCountWithoutTimerDelay) {
  sample_.local.timer_delay = 1ms;
  EXPECT_EQ(run_intervals(4), degraded);
}

TEST_F(DegradationPolicyTest, PeersWithRoomMustBeAMajority) {
  std::vector<ServiceSample> samples_without_room(4, healthy_sample);
  samples_without_room[0].request_wait = 26ms;
  samples_without_room[1].timer_delay = 26ms;
  samples_without_room[2].utilization_percent = 75;
  samples_without_room[3].free_session_count = 1999;
  for (const ServiceSample& peer : samples_without_room) {
    state_ = {};
    sample_.serving_peers = {healthy_sample, healthy_sample, peer, peer};
    expect_no_degradation();
    sample_.serving_peers[2] = healthy_sample;
    EXPECT_EQ(run_intervals(4), degraded);
  }
}

TEST_F(DegradationPolicyTest, NodeThatHearsOnlyAMinorityKeepsItsClients) {
  sample_.serving_peers.resize(2);
  expect_no_degradation();
}

TEST_F(DegradationPolicyTest, DegradationLastsWhileTheTimerIsLate) {
  run_intervals(4);
  sample_.local = make_slow_sample(idle_sample);
  EXPECT_EQ(count_intervals_in_phase(), 10'000);
}

TEST_F(DegradationPolicyTest, DegradationEndsWhenPeersFailOrBecomeAsSlow) {
  for (const auto& peers : {std::vector(2, healthy_sample), std::vector(4, make_slow_sample())}) {
    sample_.serving_peers.assign(4, healthy_sample);
    ASSERT_EQ(run_intervals(4), degraded);
    sample_.serving_peers = peers;
    EXPECT_EQ(count_intervals_in_phase(), 4);
    expect_no_degradation();
  }
}

TEST_F(DegradationPolicyTest, PeersThatCannotCarryTheLoadGetItEverLessOften) {
  ASSERT_EQ(run_intervals(4), degraded);
  for (const int holdoff_count : {15, 30, 60, 60}) {
    sample_.serving_peers.assign(4, make_slow_sample());
    ASSERT_EQ(run_intervals(4), serving);
    sample_.serving_peers.assign(4, healthy_sample);
    EXPECT_EQ(count_intervals_in_phase(), holdoff_count + 4);
  }
}

TEST_F(DegradationPolicyTest, LagNeitherStartsNorEndsADegradation) {
  sample_.is_synced = false;
  expect_no_degradation();
  sample_.is_synced = true;
  ASSERT_EQ(run_intervals(4), degraded);
  sample_.local = idle_sample;
  sample_.is_synced = false;
  EXPECT_EQ(count_intervals_in_phase(), 10'000);
}

TEST_F(DegradationPolicyTest, DisablingEndsDegradation) {
  run_intervals(4);
  sample_.may_degrade = false;
  EXPECT_EQ(run_intervals(4), serving);
}

TEST_F(DegradationPolicyTest, EachRelapseDoublesTheRecoveryTimeUntilServiceLasts) {
  for (const int expected_count : {15, 30, 60, 120, 240, 480, 480}) {
    sample_.local = make_slow_sample();
    ASSERT_EQ(run_intervals(4), degraded);
    sample_.local = idle_sample;
    EXPECT_EQ(count_intervals_in_phase(), expected_count);
    EXPECT_EQ(state_.phase, returning);
  }
  sample_.local = healthy_sample;
  EXPECT_EQ(count_intervals_in_phase(), 10);
  EXPECT_EQ(run_intervals(600), serving);
  sample_.local = make_slow_sample();
  ASSERT_EQ(run_intervals(4), degraded);
  sample_.local = idle_sample;
  EXPECT_EQ(count_intervals_in_phase(), 15);
}

// Each node decides on samples that are one interval old, and a report can be lost. The load of a
// degraded node slows a neighbor.
TEST(DegradationClusterTest, MajorityLacksServiceForAtMostFiveIntervals) {
  int degradation_count = 0;
  for (unsigned seed = 0; seed < 300; ++seed) {
    std::mt19937 random(seed);
    const std::size_t node_count = 1 + seed % 7;
    std::vector<DegradationState> states(node_count);
    std::vector samples(node_count, healthy_sample);
    std::vector<Duration> host_delays(node_count, 1ms);
    int shortage_duration = 0;
    for (int interval = 0; interval < 1000; ++interval) {
      const auto previous_states = states;
      const auto previous_samples = samples;
      if (random() % 4 == 0) {
        host_delays[random() % node_count] = 1ms * (random() % 3 == 0 ? 10 << random() % 7 : 1);
      }
      for (std::size_t index = 0; index < node_count; ++index) {
        const bool has_extra_load = previous_states[(index + 1) % node_count].phase != serving;
        samples[index] = previous_states[index].phase == degraded ? idle_sample : healthy_sample;
        samples[index].timer_delay = host_delays[index];
        if (samples[index].request_count > 0) {
          samples[index].request_wait = host_delays[index] * (has_extra_load ? 30 : 2);
        }
        ClusterSample sample{.local = samples[index], .node_count = node_count};
        for (std::size_t peer = 0; peer < node_count; ++peer) {
          if (peer != index && previous_states[peer].phase == serving && random() % 20 != 0) {
            sample.serving_peers.push_back(previous_samples[peer]);
          }
        }
        states[index] = advance_degradation(states[index], sample);
        degradation_count +=
            previous_states[index].phase == serving && states[index].phase == degraded ? 1 : 0;
      }
      const std::size_t serving_count =
          std::ranges::count(states, serving, &DegradationState::phase);
      shortage_duration = 2 * serving_count > node_count ? 0 : shortage_duration + 1;
      ASSERT_GT(serving_count, 0U) << "seed=" << seed;
      ASSERT_LE(shortage_duration, 5) << "seed=" << seed;
    }
  }
  EXPECT_GT(degradation_count, 1000);
}

TEST(EstimateTailTest, InterpolatesWithinTheBucketOfNewSamples) {
  StageHistogram previous;
  previous.add_samples(5s, 1000);
  StageHistogram current = previous;
  EXPECT_EQ(estimate_tail(current, previous), 0ms);
  current.add_samples(50us, 90);
  current.add_samples(60ms, 10);
  EXPECT_EQ(estimate_tail(current, previous), 75ms);
  EXPECT_EQ(estimate_tail(current, {}), 1s);
}

}  // namespace
}  // namespace quorate
