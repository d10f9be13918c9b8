#include "transport/datagram_protocol.h"

#include <algorithm>
#include <numeric>
#include <random>
#include <set>

#include <gmock/gmock.h>

#include "simulated_links.h"
#include "test_environment.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr std::size_t megabyte = 1'000'000;

// A message holds its number, its send time, and bytes that its number determines.
struct TestMessage {
  std::uint64_t number = 0;
  MonotonicTime send_time;
  std::string_view payload;

  void serialize(auto& archive) { archive(number, send_time, payload); }
};

std::string_view get_payload(std::uint64_t number, std::size_t byte_count) {
  static const std::string bytes = generate_bytes(2 * megabyte, 1);
  return std::string_view(bytes).substr(number % 1000, byte_count);
}

// Traffic from node 0 to node 1.
class Scenario : public SimulatedLinks {
 public:
  explicit Scenario(const std::vector<std::string>& sites = {"east", "west"},
                    std::uint64_t seed = 1)
      : SimulatedLinks(sites, seed) {
    advance_time(200ms);
  }

  void send_numbered(Channel channel, std::size_t byte_count) {
    const std::uint64_t number = sent_counts_[get_channel_index(channel)]++;
    send_message(
        0, 1, channel,
        SharedBytes(encode(TestMessage{number, get_time(), get_payload(number, byte_count)})));
  }
  // Sends one message per millisecond, and optionally keeps the transfer channel's queue filled.
  void run_stream(Duration duration, std::size_t bytes_per_second, bool has_transfer = false) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 1ms) {
      if (bytes_per_second > 0) {
        send_numbered(Channel::stream, bytes_per_second / 1000);
      }
      if (has_transfer && get_sender().get_queued_byte_count(Channel::transfer) < megabyte) {
        send_numbered(Channel::transfer, megabyte);
      }
      advance_time(1ms);
    }
  }

  const PeerSession& get_sender() { return get_protocol(0).get_session(get_id(1)); }
  std::size_t get_sent_count(Channel channel) { return sent_counts_[get_channel_index(channel)]; }

  // Also checks each message's contents.
  std::vector<std::uint64_t> get_delivered_numbers(Channel channel) {
    std::vector<std::uint64_t> numbers;
    for (const Delivery& delivery : get_deliveries(1, channel)) {
      const auto message = decode<TestMessage>(delivery.message);
      EXPECT_EQ(delivery.sender, get_id(0));
      EXPECT_TRUE(message.payload == get_payload(message.number, message.payload.size()));
      numbers.push_back(message.number);
    }
    return numbers;
  }
  bool is_delivered_exactly_once_in_order(Channel channel) {
    std::vector<std::uint64_t> expected_numbers(get_sent_count(channel));
    std::iota(expected_numbers.begin(), expected_numbers.end(), 0);
    return get_delivered_numbers(channel) == expected_numbers;
  }
  // Of the stream messages sent since `start_time`.
  Duration get_latency_quantile(double quantile, MonotonicTime start_time = {}) {
    std::vector<Duration> latencies;
    for (const Delivery& delivery : get_deliveries(1, Channel::stream)) {
      if (const auto message = decode<TestMessage>(delivery.message);
          message.send_time >= start_time) {
        latencies.push_back(delivery.time - message.send_time);
      }
    }
    std::ranges::sort(latencies);
    return latencies.at(
        static_cast<std::size_t>(quantile * static_cast<double>(latencies.size() - 1)));
  }
  // Returns the megabytes transferred in `duration`.
  std::size_t measure_transfer(Duration duration, std::size_t stream_bytes_per_second) {
    get_deliveries(1, Channel::transfer).clear();
    run_stream(duration, stream_bytes_per_second, /*has_transfer=*/true);
    return get_deliveries(1, Channel::transfer).size();
  }

 private:
  std::array<std::size_t, channel_count> sent_counts_{};
};

TEST(DatagramProtocolTest, ReliableChannelsSurviveLossDuplicationAndReordering) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    Scenario scenario({"east", "west", "central"}, seed);
    std::mt19937_64 generator(seed);
    for (const auto& [source, destination] : {std::pair(0, 1), {1, 0}, {0, 2}, {2, 1}}) {
      scenario.get_link(source, destination) = {
          .max_jitter = Duration(generator() % 20'000),
          .loss_probability = static_cast<double>(generator() % 40) / 100,
          .duplication_probability = 0.05};
    }
    for (int index = 0; index < 300; ++index) {
      scenario.send_numbered(static_cast<Channel>(1 + index % 2),
                             generator() % (index % 10 == 0 ? 200'000 : 3000));
      scenario.send_numbered(Channel::control, generator() % 5000);
      scenario.advance_time(Duration(generator() % 2000));
    }
    scenario.advance_time(10s);
    EXPECT_TRUE(scenario.is_delivered_exactly_once_in_order(Channel::stream));
    EXPECT_TRUE(scenario.is_delivered_exactly_once_in_order(Channel::transfer));
    const auto numbers = scenario.get_delivered_numbers(Channel::control);
    EXPECT_EQ(std::set(numbers.begin(), numbers.end()).size(), numbers.size());
    EXPECT_GT(numbers.size(), 100U);
  }
}

TEST(DatagramProtocolTest, ParityHidesRandomLoss) {
  for (const double loss_probability : {0.001, 0.01}) {
    Scenario scenario;
    scenario.get_link(0, 1).loss_probability = loss_probability;
    scenario.get_link(1, 0).loss_probability = loss_probability;
    scenario.run_stream(1s, 30 * megabyte);
    const MonotonicTime start_time = scenario.get_time();
    scenario.run_stream(4s, 30 * megabyte);
    EXPECT_EQ(scenario.get_latency_quantile(0.99, start_time), 10ms);
    EXPECT_LT(scenario.get_sender().get_counters().sent_byte_count, 150 * megabyte * 13 / 10);
  }
}

TEST(DatagramProtocolTest, LostLastBlockIsResentWithoutFurtherMessages) {
  Scenario scenario;
  scenario.get_link(0, 1).loss_probability = 1;
  scenario.send_numbered(Channel::stream, 100);
  scenario.advance_time(1ms);
  scenario.get_link(0, 1).loss_probability = 0;
  scenario.advance_time(50ms);
  EXPECT_TRUE(scenario.is_delivered_exactly_once_in_order(Channel::stream));
}

TEST(DatagramProtocolTest, ControlMessagesPassAStalledStream) {
  Scenario scenario;
  for (int index = 0; index < 50; ++index) {
    scenario.send_numbered(Channel::stream, megabyte);
  }
  scenario.advance_time(5ms);
  scenario.send_numbered(Channel::control, 50);
  scenario.advance_time(11ms);
  EXPECT_TRUE(scenario.is_delivered_exactly_once_in_order(Channel::control));
  EXPECT_GT(scenario.get_sender().get_queued_byte_count(Channel::stream), 40 * megabyte);
}

TEST(DatagramProtocolTest, OnlyInfrequentControlBlocksCarryParity) {
  const auto count_bytes_per_message = [](Duration interval) {
    Scenario scenario;
    const std::uint64_t initial_byte_count = scenario.get_sender().get_counters().sent_byte_count;
    for (int index = 0; index < 100; ++index) {
      scenario.send_numbered(Channel::control, 1000);
      scenario.advance_time(interval);
    }
    return (scenario.get_sender().get_counters().sent_byte_count - initial_byte_count) / 100;
  };
  EXPECT_LT(count_bytes_per_message(1ms), 1500U);
  EXPECT_GT(count_bytes_per_message(10ms), 2000U);
}

TEST(DatagramProtocolTest, RelaysThroughTheThirdSiteWithoutLosingMessages) {
  for (const auto& [is_forward_cut, is_reverse_cut] :
       {std::pair(true, true), {true, false}, {false, true}}) {
    Scenario scenario({"east", "west", "east", "central"});
    const auto set_site_link = [&](bool is_forward_down, bool is_reverse_down) {
      for (const std::size_t east_index : {0, 2}) {
        scenario.get_link(east_index, 1).loss_probability = is_forward_down ? 1 : 0;
        scenario.get_link(1, east_index).loss_probability = is_reverse_down ? 1 : 0;
      }
    };
    const auto get_next_hop = [&](std::size_t source, std::size_t destination) {
      return scenario.get_protocol(source).get_routes().get_next_hop(Scenario::get_id(destination));
    };
    scenario.run_stream(500ms, 30 * megabyte);
    set_site_link(is_forward_cut, is_reverse_cut);
    scenario.run_stream(2s, 30 * megabyte);
    EXPECT_EQ(get_next_hop(0, 1), Scenario::get_id(is_forward_cut ? 3 : 1));
    EXPECT_EQ(get_next_hop(1, 0), Scenario::get_id(is_reverse_cut ? 3 : 0));
    set_site_link(false, false);
    scenario.run_stream(1s, 30 * megabyte);
    EXPECT_EQ(get_next_hop(0, 1), Scenario::get_id(1));
    scenario.advance_time(100ms);
    EXPECT_TRUE(scenario.is_delivered_exactly_once_in_order(Channel::stream));
    EXPECT_LE(scenario.get_latency_quantile(1), 120ms);
  }
}

TEST(DatagramProtocolTest, ShortOutageLosesNothing) {
  Scenario scenario;
  scenario.run_stream(300ms, 10 * megabyte);
  scenario.get_link(0, 1).loss_probability = scenario.get_link(1, 0).loss_probability = 1;
  scenario.run_stream(800ms, 10 * megabyte);
  scenario.get_link(0, 1).loss_probability = scenario.get_link(1, 0).loss_probability = 0;
  scenario.advance_time(200ms);
  EXPECT_TRUE(scenario.is_delivered_exactly_once_in_order(Channel::stream));
}

TEST(DatagramProtocolTest, LongOutageDropsWholeMessagesAndResumesAtOnce) {
  Scenario scenario;
  // Larger than the window, so the outage begins in the middle of this message.
  scenario.send_message(0, 1, Channel::stream, SharedBytes(generate_bytes(8 * megabyte, 1)));
  scenario.advance_time(250us);
  scenario.get_link(0, 1).loss_probability = scenario.get_link(1, 0).loss_probability = 1;
  scenario.run_stream(3s, 10 * megabyte);
  EXPECT_EQ(scenario.get_sender().get_queued_byte_count(Channel::stream), 0U);
  EXPECT_GT(scenario.get_sender().get_counters().dropped_message_count, 2800U);

  scenario.get_link(0, 1).loss_probability = scenario.get_link(1, 0).loss_probability = 0;
  scenario.advance_time(31ms);
  scenario.send_numbered(Channel::stream, 100'000);
  scenario.advance_time(40ms);
  EXPECT_EQ(scenario.get_delivered_numbers(Channel::stream),
            std::vector<std::uint64_t>{scenario.get_sent_count(Channel::stream) - 1});
}

TEST(DatagramProtocolTest, StreamResumesAfterEitherEndForgetsItsState) {
  for (const std::size_t index : {0, 1}) {
    for (const bool is_restart : {true, false}) {
      Scenario scenario;
      scenario.get_link(0, 1) = {.max_jitter = 5ms, .loss_probability = 0.05};
      scenario.run_stream(300ms, 70 * megabyte);
      if (is_restart) {
        scenario.restart_node(index);
      } else {
        scenario.get_protocol(index).set_peers({}, scenario.get_time());
        scenario.restore_peers(index);
      }
      scenario.run_stream(300ms, megabyte);
      scenario.advance_time(3s);
      const auto numbers = scenario.get_delivered_numbers(Channel::stream);
      ASSERT_GE(numbers.size(), 300U);
      EXPECT_EQ(numbers[numbers.size() - 300], 300U);
      EXPECT_EQ(numbers.back(), 599U);
    }
  }
}

TEST(DatagramProtocolTest, StalledReceiverFillsABoundedQueue) {
  Scenario scenario;
  scenario.set_accepting(1, false);
  for (int index = 0; index < 200; ++index) {
    scenario.send_numbered(Channel::stream, megabyte);
    scenario.advance_time(2ms);
  }
  EXPECT_LE(scenario.get_sender().get_queued_byte_count(Channel::stream),
            max_queue_byte_count + 2 * megabyte);
  scenario.set_accepting(1, true);
  scenario.advance_time(3s);
  const auto numbers = scenario.get_delivered_numbers(Channel::stream);
  EXPECT_TRUE(std::ranges::is_sorted(numbers));
  EXPECT_EQ(numbers.size() + scenario.get_sender().get_counters().dropped_message_count, 200U);
}

TEST(DatagramProtocolTest, StalledReceiversShareTheQueueLimit) {
  constexpr std::size_t node_count = 9;
  SimulatedLinks links(std::vector<std::string>(node_count, "east"), 1, 4 * megabyte);
  links.advance_time(200ms);
  const SharedBytes message{std::string(get_payload(0, megabyte / 10))};
  for (int count = 0; count < 100; ++count) {
    for (std::size_t index = 1; index < node_count; ++index) {
      links.set_accepting(index, false);
      links.send_message(0, index, Channel::stream, message);
    }
    links.advance_time(1ms);
  }
  for (std::size_t index = 1; index < node_count; ++index) {
    links.set_accepting(index, true);
  }
  links.advance_time(2s);
  // A queue of 2 MB, 1 MB of unacknowledged blocks, and one message beyond each.
  for (std::size_t index = 1; index < node_count; ++index) {
    EXPECT_GE(links.get_deliveries(index, Channel::stream).size(), 29U);
    EXPECT_LE(links.get_deliveries(index, Channel::stream).size(), 32U);
  }
}

TEST(DatagramProtocolTest, LargestMessageLeavesRoomForLaterOnes) {
  Scenario scenario;
  const SharedBytes oversized_message(generate_bytes(max_message_byte_count + 1, 2));
  const SharedBytes message =
      oversized_message.share_subview(oversized_message.get_view().substr(1));
  scenario.send_message(0, 1, Channel::stream, oversized_message);
  scenario.send_message(0, 1, Channel::stream, message);
  scenario.send_message(0, 1, Channel::stream, SharedBytes("next"));
  scenario.advance_time(3s);
  const auto& deliveries = scenario.get_deliveries(1, Channel::stream);
  ASSERT_EQ(deliveries.size(), 2U);
  EXPECT_TRUE(deliveries[0].message.get_view() == message.get_view());
  EXPECT_EQ(deliveries[1].message.get_view(), "next");
}

// How long node 0 takes to report node 1 as silent, after their link is cut for `duration`.
std::optional<Duration> measure_detection(Scenario& scenario, Duration duration) {
  std::optional<Duration> detection_delay;
  scenario.get_link(1, 0).loss_probability = 1;
  for (Duration elapsed{}; elapsed < duration; elapsed += 1ms) {
    scenario.advance_time(1ms);
    if (!detection_delay && scenario.get_sender().get_silence_detector().is_silent()) {
      detection_delay = elapsed;
    }
  }
  scenario.get_link(1, 0).loss_probability = 0;
  scenario.advance_time(500ms);
  return detection_delay;
}

TEST(SilenceTest, FalseAlarmLengthensTheTimeoutForAWhileAndAnOutageDoesNot) {
  Scenario scenario;
  scenario.advance_time(30s);
  EXPECT_LE(measure_detection(scenario, 3s).value(), 75ms);
  EXPECT_LE(measure_detection(scenario, 150ms).value(), 75ms);
  EXPECT_EQ(measure_detection(scenario, 250ms), std::nullopt);
  scenario.advance_time(30s);
  EXPECT_LE(measure_detection(scenario, 150ms).value(), 75ms);
}

TEST(SilenceTest, NewProcessOnPunctualHostsHasTheShortestTimeoutAfterOneSecond) {
  EXPECT_EQ(measure_detection(*std::make_unique<Scenario>(), 400ms), std::nullopt);
  Scenario scenario;
  scenario.advance_time(1s);
  EXPECT_LE(measure_detection(scenario, 3s).value(), 75ms);
}

TEST(SilenceTest, NewProcessOnLateHostsToleratesItsFirstLongPause) {
  Scenario scenario;
  scenario.set_max_wake_interval(45ms);
  scenario.advance_time(3s);
  EXPECT_EQ(measure_detection(scenario, 250ms), std::nullopt);
}

TEST(SilenceTest, QuickRestartOfThePeerIsNoPause) {
  MonotonicTime time;
  SilenceDetector detector(time);
  for (int start_count = 0; start_count < 2; ++start_count) {
    for (int step_index = 0; step_index < 100; ++step_index) {
      constexpr int first_packet_index = 20;
      time += 20ms;
      if (step_index >= first_packet_index) {
        detector.record_packet(time, /*is_new_session=*/step_index == first_packet_index);
      }
      detector.update(time);
    }
    EXPECT_EQ(detector.get_timeout(time), SilenceDetector::min_timeout);
  }
}

TEST(SilenceTest, LateThreadsRaiseNoAlarm) {
  for (const Duration max_wake_interval : {10ms, 40ms, 100ms, 300ms}) {
    Scenario scenario;
    scenario.set_max_wake_interval(max_wake_interval);
    for (Duration elapsed{}; elapsed < 60s; elapsed += 1ms) {
      scenario.advance_time(1ms);
      ASSERT_FALSE(scenario.get_sender().get_silence_detector().is_silent());
    }
  }
}

// Every link has a delay of 10 ms, so the relay in central adds as much.
class RouteTest : public testing::Test, public Scenario {
 public:
  RouteTest() : Scenario({"east", "west", "central", "east"}) {
    get_link(0, 3).delay = get_link(3, 0).delay = 0ms;
  }

  // The indexes of node 0's successive next hops to node 1, without the periods in which it has
  // none.
  std::vector<std::size_t> record_next_hops(Duration duration, std::size_t bytes_per_second) {
    std::vector<std::size_t> indexes;
    for (Duration elapsed{}; elapsed < duration; elapsed += 10ms) {
      const NodeId next_hop = get_protocol(0).get_routes().get_next_hop(get_id(1));
      if (next_hop && (indexes.empty() || get_id(indexes.back()) != next_hop)) {
        indexes.push_back(next_hop.value - 1);
      }
      run_stream(10ms, bytes_per_second);
    }
    return indexes;
  }
};

TEST_F(RouteTest, DelayedLinkIsBypassedUntilItRecovers) {
  for (const Duration delay : {40ms, 150ms, 400ms, 2000ms}) {
    SCOPED_TRACE(delay.count());
    get_link(0, 1).delay = get_link(1, 0).delay = get_link(3, 1).delay = delay;
    EXPECT_THAT(record_next_hops(6s, 100'000), ElementsAre(1, 2));
    get_link(0, 1).delay = get_link(1, 0).delay = get_link(3, 1).delay = 10ms;
    // Only the smallest delay leaves the link up, and so may have been a queue.
    EXPECT_THAT(record_next_hops(delay == 40ms ? 30s : 3s, 100'000), ElementsAre(2, 1));
  }
  advance_time(100ms);
  EXPECT_TRUE(is_delivered_exactly_once_in_order(Channel::stream));
}

TEST_F(RouteTest, LimitedLinkIsBypassedAndRetriedAtGrowingIntervals) {
  get_link(0, 1).bytes_per_second = 100'000;
  get_link(0, 1).max_queue_delay = 10ms;
  EXPECT_THAT(record_next_hops(3s, 200'000), ElementsAre(1, 2));
  const MonotonicTime start_time = get_time();
  EXPECT_THAT(record_next_hops(25s, 200'000), ElementsAre(2));
  EXPECT_LT(get_latency_quantile(1, start_time), 25ms);
  EXPECT_THAT(record_next_hops(8s, 200'000), ElementsAre(2, 1, 2));
  get_link(0, 1).bytes_per_second = 0;
  EXPECT_THAT(record_next_hops(50s, 0), ElementsAre(2));
  EXPECT_THAT(record_next_hops(15s, 0), ElementsAre(2, 1));
}

TEST_F(RouteTest, LinkThatKeepsFailingAtOnceCountsAsCongested) {
  for (int round = 0; round < 3; ++round) {
    run_stream(round == 0 ? 1s : 600ms, 0);
    get_link(0, 1).loss_probability = 1;
    EXPECT_THAT(record_next_hops(200ms, 0), ElementsAre(1, 2));
    get_link(0, 1).loss_probability = 0;
  }
  EXPECT_THAT(record_next_hops(28s, 0), ElementsAre(2));
  EXPECT_THAT(record_next_hops(4s, 0), ElementsAre(2, 1));
}

TEST_F(RouteTest, RepeatedSilenceOfAPeerLeavesTheRouteDirect) {
  for (Duration duration = 100ms; duration < 300ms; duration += 20ms) {
    for (const double probability : {1, 0}) {
      for (const std::size_t index : {0, 2, 3}) {
        get_link(1, index).loss_probability = probability;
      }
      run_stream(duration, 0);
    }
  }
  run_stream(500ms, 0);
  EXPECT_THAT(record_next_hops(3s, 0), ElementsAre(1));
}

TEST_F(RouteTest, LossLateThreadsAndBulkMessagesChangeNoRoute) {
  get_link(0, 1).loss_probability = 0.001;
  get_link(0, 1).bytes_per_second = 10 * megabyte;
  get_link(0, 1).max_queue_delay = 15ms;
  set_max_wake_interval(30ms);
  EXPECT_THAT(record_next_hops(10s, megabyte), ElementsAre(1));
  set_max_wake_interval(0ms);
  for (int count = 0; count < 30; ++count) {
    send_numbered(Channel::stream, megabyte);
  }
  EXPECT_THAT(record_next_hops(8s, 100'000), ElementsAre(1));
}

TEST(PathMtuTest, DatagramSizeFollowsThePathInBothDirections) {
  Scenario scenario;
  for (const auto& [limit, expected_byte_count] :
       {std::pair(1252, 1232), {1000, 976}, {1350, 1312}, {1472, 1372}}) {
    scenario.get_link(0, 1).datagram_byte_limit = limit;
    scenario.run_stream(700ms, 10 * megabyte);
    EXPECT_EQ(scenario.get_sender().get_datagram_byte_count(), expected_byte_count);
    scenario.run_stream(300ms, 10 * megabyte);
    scenario.advance_time(1s);
    const auto numbers = scenario.get_delivered_numbers(Channel::stream);
    ASSERT_GE(numbers.size(), 300U);
    EXPECT_TRUE(std::ranges::is_sorted(numbers));
    EXPECT_EQ(numbers[numbers.size() - 300], scenario.get_sent_count(Channel::stream) - 300);
  }
}

TEST(PathMtuTest, LinkThatCarriesNoBlocksIsBypassed) {
  Scenario scenario({"east", "west", "central"});
  scenario.get_link(0, 1).datagram_byte_limit = 500;
  scenario.advance_time(1s);
  scenario.run_stream(1500ms, megabyte);
  scenario.advance_time(500ms);
  EXPECT_EQ(scenario.get_protocol(0).get_routes().get_next_hop(Scenario::get_id(1)),
            Scenario::get_id(2));
  EXPECT_TRUE(scenario.is_delivered_exactly_once_in_order(Channel::stream));
}

TEST(PathMtuTest, PeerThatNoBlockReachesGetsNoControlMessagesEither) {
  Scenario scenario({"east", "west", "central"});
  const auto set_limit = [&](std::size_t limit) {
    scenario.get_link(0, 1).datagram_byte_limit = scenario.get_link(2, 1).datagram_byte_limit =
        limit;
  };
  set_limit(500);
  scenario.run_stream(3s, megabyte);
  scenario.send_numbered(Channel::control, 10);
  set_limit(max_datagram_byte_count);
  scenario.advance_time(RouteTable::stalled_route_hold_down_time);
  scenario.send_numbered(Channel::control, 10);
  scenario.advance_time(50ms);
  EXPECT_EQ(scenario.get_delivered_numbers(Channel::control), std::vector<std::uint64_t>{1});
}

TEST(CongestionTest, TransferFillsTheBottleneckAndYieldsToTheStream) {
  for (const double loss_probability : {0.0, 0.01}) {
    Scenario scenario;
    scenario.get_link(0, 1) = {.loss_probability = loss_probability,
                               .bytes_per_second = 100 * megabyte};
    scenario.measure_transfer(1s, 0);
    EXPECT_GE(scenario.measure_transfer(2s, 0), 160U);
    scenario.measure_transfer(1s, 30 * megabyte);
    const MonotonicTime start_time = scenario.get_time();
    EXPECT_GE(scenario.measure_transfer(3s, 30 * megabyte), 140U);
    EXPECT_LE(scenario.get_latency_quantile(0.99, start_time), 20ms);
  }
}

TEST(CongestionTest, OverloadKeepsTheBottleneckQueueShort) {
  Scenario scenario;
  scenario.get_link(0, 1).bytes_per_second = 10 * megabyte;
  scenario.run_stream(3s, 30 * megabyte);
  scenario.get_deliveries(1, Channel::stream).clear();
  // Longer than the period after which the base delay is measured again.
  for (int index = 0; index < 450; ++index) {
    scenario.run_stream(100ms, 30 * megabyte);
    ASSERT_LE(scenario.get_queue_delay(0, 1), 100ms) << index;
  }
  EXPECT_GE(scenario.get_deliveries(1, Channel::stream).size() * 30'000, 45 * 8 * megabyte);
}

TEST(CongestionTest, ShallowBufferDoesNotCollapseGoodput) {
  Scenario scenario;
  scenario.get_link(0, 1) = {.bytes_per_second = 50 * megabyte, .max_queue_delay = 2ms};
  scenario.measure_transfer(2s, 0);
  const std::uint64_t initial_byte_count = scenario.get_sender().get_counters().sent_byte_count;
  const std::size_t megabyte_count = scenario.measure_transfer(4s, 0);
  EXPECT_GE(megabyte_count, 120U);
  EXPECT_LE(scenario.get_sender().get_counters().sent_byte_count - initial_byte_count,
            megabyte_count * megabyte * 3 / 2);
}

TEST(CongestionTest, TransferPassesABufferSmallerThanItsWindow) {
  for (const Duration max_queue_delay : {20ms, 50ms, 1000ms}) {
    for (const double bytes_per_second : {250'000, 625'000, 2'500'000}) {
      Scenario scenario;
      scenario.get_link(0, 1) = {.bytes_per_second = bytes_per_second,
                                 .max_queue_delay = max_queue_delay};
      const std::chrono::seconds duration(std::lround(20 * megabyte / bytes_per_second));
      EXPECT_GE(scenario.measure_transfer(duration, 0), 16U)
          << "bytes_per_second=" << bytes_per_second << " max_queue_delay=" << max_queue_delay;
    }
  }
}

TEST(CongestionTest, TransferFillsASlowLinkAndKeepsItsQueueShort) {
  for (const double loss_probability : {0.001, 0.05}) {
    for (const double bytes_per_second : {625'000, 2'500'000, 12'500'000}) {
      SCOPED_TRACE(fmt::format("loss={} rate={}", loss_probability, bytes_per_second));
      Scenario scenario;
      scenario.get_link(0, 1) = {.loss_probability = loss_probability,
                                 .bytes_per_second = bytes_per_second};
      const std::chrono::seconds duration(std::lround(100 * megabyte / bytes_per_second));
      EXPECT_GE(scenario.measure_transfer(duration, 0), 83U);
      const MonotonicTime start_time = scenario.get_time();
      scenario.measure_transfer(10s, 10'000);
      EXPECT_LE(scenario.get_latency_quantile(0.9, start_time), 35ms);
    }
  }
}

TEST(CongestionTest, TransferRegainsItsRateOnALossyLinkAfterASlowPeriod) {
  for (const double loss_probability : {0.0, 0.01, 0.03}) {
    Scenario scenario;
    scenario.get_link(0, 1) = {
        .loss_probability = loss_probability, .bytes_per_second = 250'000, .max_queue_delay = 50ms};
    scenario.measure_transfer(5s, 0);
    scenario.get_link(0, 1).bytes_per_second = 20 * megabyte;
    scenario.measure_transfer(5s, 0);
    EXPECT_GE(scenario.measure_transfer(2s, 0), 24U) << "loss_probability=" << loss_probability;
  }
}

TEST(CongestionTest, VaryingDelayIsNotMistakenForASlowLink) {
  Scenario scenario;
  std::minstd_rand random(1);
  scenario.get_link(0, 1).loss_probability = 0.15;
  for (int index = 0; index < 130; ++index) {
    scenario.get_link(0, 1).delay = scenario.get_link(1, 0).delay = 15ms + random() % 30 * 1ms;
    scenario.run_stream(150ms, megabyte);
  }
  scenario.advance_time(1s);
  EXPECT_TRUE(scenario.is_delivered_exactly_once_in_order(Channel::stream));
  EXPECT_LE(scenario.get_latency_quantile(1), 1s);
}

TEST(CongestionTest, LateThreadsDoNotThrottleTheStream) {
  for (const Duration max_wake_interval : {10ms, 40ms, 100ms}) {
    Scenario scenario({"east", "west", "central"});
    scenario.get_link(0, 1).loss_probability = 0.001;
    scenario.set_max_wake_interval(max_wake_interval);
    scenario.run_stream(5s, 30 * megabyte);
    scenario.advance_time(1s);
    EXPECT_TRUE(scenario.is_delivered_exactly_once_in_order(Channel::stream));
    EXPECT_LE(scenario.get_latency_quantile(0.99), 10ms + 4 * max_wake_interval);
  }
}

TEST(CongestionTest, ShortBurstsOfLossOnALongRouteLeaveNoBacklog) {
  Scenario scenario;
  scenario.get_link(0, 1).delay = scenario.get_link(1, 0).delay = 25ms;
  // Until the base delay of the shorter route is forgotten.
  scenario.advance_time(21s);
  scenario.run_stream(1s, 12 * megabyte);
  for (int index = 0; index < 12; ++index) {
    scenario.get_link(0, 1).loss_probability = 1;
    scenario.run_stream(5ms, 12 * megabyte);
    scenario.get_link(0, 1).loss_probability = 0;
    scenario.run_stream(150ms, 12 * megabyte);
  }
  scenario.run_stream(1s, 12 * megabyte);
  EXPECT_LE(scenario.get_latency_quantile(1), 100ms);
}

TEST(CongestionTest, LongerPathIsNotMistakenForAQueue) {
  Scenario scenario;
  scenario.run_stream(1s, 30 * megabyte);
  scenario.get_link(0, 1).delay = 45ms;
  scenario.run_stream(3s, 30 * megabyte);
  const MonotonicTime start_time = scenario.get_time();
  scenario.run_stream(1s, 30 * megabyte);
  EXPECT_EQ(scenario.get_latency_quantile(1, start_time), 45ms);
}

}  // namespace
}  // namespace quorate
