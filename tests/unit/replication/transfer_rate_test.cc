#include "replication/transfer/transfer_rate.h"

#include <algorithm>
#include <functional>
#include <random>

#include <gtest/gtest.h>

namespace quorate {
namespace {

using namespace std::chrono_literals;

constexpr double mebibyte = 1 << 20U;

// A donor with 1,000 commits a second, whose latency depends on the rate that it donates.
class TransferRateTest : public testing::Test {
 protected:
  struct Result {
    double mean_mib_per_second = 0;
    double p99_ms = 0;
  };

  Result run_donor(Duration duration, bool is_donating) {
    std::vector<double> latencies;
    const std::uint64_t initial_byte_count = totals.donated_byte_count;
    for (const MonotonicTime end_time = now + duration; now < end_time; now += 1ms) {
      const double bytes_per_second = is_donating ? rate.get_bytes_per_second() : 0;
      totals.donated_byte_count += static_cast<std::uint64_t>(bytes_per_second / 1000);
      totals.appended_byte_count +=
          static_cast<std::uint64_t>(log_mib_per_second * mebibyte / 1000);
      latencies.push_back(compute_latency_ms(bytes_per_second / mebibyte) + noise_ms(random));
      rate.record_commit_latency(Duration(std::llround(1000 * latencies.back())));
      rate.update_rate(totals, now);
    }
    std::ranges::sort(latencies);
    return {static_cast<double>(totals.donated_byte_count - initial_byte_count) / mebibyte /
                to_seconds(duration),
            latencies[latencies.size() * 99 / 100]};
  }

  TransferRate rate{200U << 20U};
  TransferRate::Totals totals;
  MonotonicTime now;
  double log_mib_per_second = 5;
  std::function<double(double mib_per_second)> compute_latency_ms = [](double) { return 14; };
  std::mt19937_64 random{1};
  std::exponential_distribution<double> noise_ms{1};
};

TEST_F(TransferRateTest, HarmlessTransferRunsAtTheLimit) {
  run_donor(10s, false);
  EXPECT_GT(run_donor(60s, true).mean_mib_per_second, 195);
}

TEST_F(TransferRateTest, UsualFluctuationsDoNotSlowATransfer) {
  std::vector<double> latencies_ms(200);
  std::ranges::generate(latencies_ms, [&] { return 20 + 20 * noise_ms(random); });
  compute_latency_ms = [&](double) { return latencies_ms[now.time_since_epoch() / 500ms]; };
  run_donor(20s, false);
  EXPECT_GT(run_donor(60s, true).mean_mib_per_second, 160);
}

TEST_F(TransferRateTest, HarmfulTransferRaisesTheTailByAtMostAFifth) {
  compute_latency_ms = [](double mib_per_second) {
    return 14 + std::max(mib_per_second - 80, 0.0) / 8;
  };
  const double usual_p99_ms = run_donor(10s, false).p99_ms;
  const Result result = run_donor(300s, true);
  EXPECT_LT(result.p99_ms, 1.2 * usual_p99_ms);
  EXPECT_GT(result.mean_mib_per_second, 65);
}

TEST_F(TransferRateTest, LatencyWithAnotherCauseBecomesTheUsualOne) {
  run_donor(10s, false);
  compute_latency_ms = [](double) { return 40; };
  run_donor(30s, true);
  EXPECT_GT(run_donor(10s, true).mean_mib_per_second, 195);
}

TEST_F(TransferRateTest, CatchUpAlwaysGainsOnTheLog) {
  log_mib_per_second = 30;
  compute_latency_ms = [](double mib_per_second) { return 14 + mib_per_second; };
  run_donor(10s, false);
  EXPECT_GT(run_donor(60s, true).mean_mib_per_second, 2.9 * log_mib_per_second);
}

}  // namespace
}  // namespace quorate
