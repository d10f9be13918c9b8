#include <numeric>

#include <gtest/gtest.h>

#include "bench/generator.h"
#include "bench/ledger.h"
#include "bench/statistics.h"
#include "bench/verdict.h"

namespace quorate::bench {
namespace {

using namespace std::chrono_literals;

Options make_options() {
  return {.endpoints = std::vector<Endpoint>(5),
          .writes_per_second = 60'000,
          .thread_count = 1,
          .parcel_count = 100'000,
          .seed = 1};
}

TEST(ZipfTest, FrequenciesMatchTheDefinition) {
  constexpr int rank_count = 300;
  constexpr int draw_count = 1'000'000;
  for (const double exponent : {0.6, 1.1}) {
    ZipfDistribution distribution(rank_count, exponent);
    std::mt19937_64 random(1);
    std::vector<int> counts(rank_count + 1);
    for (int index = 0; index < draw_count; ++index) {
      ++counts.at(distribution.draw_rank(random));
    }
    double total_weight = 0;
    for (int rank = 1; rank <= rank_count; ++rank) {
      total_weight += std::pow(rank, -exponent);
    }
    for (int rank = 1; rank <= rank_count; ++rank) {
      const double expected_count = draw_count * std::pow(rank, -exponent) / total_weight;
      EXPECT_NEAR(counts[rank], expected_count, 5 * std::sqrt(expected_count)) << rank;
    }
  }
}

void expect_specified_rates(bool is_mixed) {
  Options options = make_options();
  options.is_mixed = is_mixed;
  Generator generator(options, {}, 0);
  std::array<double, transaction_type_names.size()> rates{};
  double busiest_depot_rate = 0;
  while (generator.get_next_arrival_time() < MonotonicTime(10s)) {
    const Transaction transaction = generator.take_arrival();
    rates[static_cast<std::size_t>(transaction.type)] += 0.1;
    if (transaction.type == TransactionType::scan) {
      generator.offer_for_resend(transaction);
    } else if (transaction.type == TransactionType::depot_counter && transaction.depot_id == 1) {
      busiest_depot_rate += 0.1;
    }
  }
  const double locked_rate = is_mixed ? 1'500 : 0;
  const decltype(rates) expected_rates = {55'242,      0,     558,   3'000 - locked_rate,
                                          locked_rate, 1'200, 5'400, 600};
  for (std::size_t index = 0; index < rates.size(); ++index) {
    EXPECT_NEAR(rates[index], expected_rates[index], 0.05 * expected_rates[index]) << index;
  }
  EXPECT_NEAR(busiest_depot_rate, 240, 20);
}

TEST(GeneratorTest, ArrivalsHaveTheSpecifiedRateAndMix) {
  expect_specified_rates(/*is_mixed=*/false);
}

TEST(GeneratorTest, HalfOfTheMixedReroutesLock) {
  expect_specified_rates(/*is_mixed=*/true);
}

TEST(GeneratorTest, RetentionSweepsEveryParcelOncePerPeriod) {
  Options options = make_options();
  options.thread_count = 3;
  std::vector<int> visit_counts(options.parcel_count + 1);
  for (std::size_t worker_index = 0; worker_index < options.thread_count; ++worker_index) {
    Generator generator(options, {}, worker_index);
    EXPECT_FALSE(generator.take_retention_batch(MonotonicTime(options.retention), 1000));
    while (const auto batch =
               generator.take_retention_batch(MonotonicTime(3 * options.retention), 1000)) {
      for (std::int64_t id = batch->parcel_id; id < batch->end_parcel_id; ++id) {
        ++visit_counts.at(id);
      }
    }
  }
  EXPECT_EQ(std::ranges::count(visit_counts, 2), options.parcel_count);
}

TEST(HistogramTest, QuantilesRoundUpByLessThanOnePercent) {
  for (std::int64_t microseconds = 1; microseconds < 100'000'000;
       microseconds += 1 + microseconds / 9) {
    LatencyHistogram histogram;
    histogram.record_latency(Duration(microseconds));
    const std::int64_t reported = histogram.compute_quantile(0.5)->count();
    EXPECT_GE(reported, microseconds);
    EXPECT_LE(reported, microseconds + microseconds / 100);
  }
}

TEST(HistogramTest, FailuresAreInfiniteWaits) {
  LatencyHistogram histogram;
  for (int index = 0; index < 98; ++index) {
    histogram.record_latency(100us);
  }
  histogram.record_infinite_latency();
  histogram.record_infinite_latency();
  EXPECT_EQ(histogram.compute_quantile(0.5), 100us);
  EXPECT_EQ(histogram.compute_quantile(0.99), std::nullopt);
}

TEST(StatisticsTest, GapAtTheEndOfTheRunCounts) {
  EXPECT_EQ(find_longest_gap({0, 3, 0, 0, 1, 0, 0, 0}), 3ms);
}

TEST(VerdictTest, OnlyAnUnknownOutcomeExplainsADuplicateKey) {
  Transaction scan;
  interpret_reply(scan, {.outcome = Outcome::conflict}, false);
  EXPECT_NE(interpret_reply(scan, {.outcome = Outcome::duplicate_key}, false).violation, "");
  EXPECT_EQ(interpret_reply(scan, {.outcome = Outcome::unknown}, false).action, NextAction::retry);
  const Verdict verdict = interpret_reply(scan, {.outcome = Outcome::duplicate_key}, false);
  EXPECT_EQ(verdict.action, NextAction::complete_with_write);
  EXPECT_EQ(verdict.violation, "");
}

TEST(VerdictTest, IncrementWithUnknownOutcomeIsNotRepeated) {
  Transaction increment{.type = TransactionType::depot_counter};
  EXPECT_EQ(interpret_reply(increment, {.outcome = Outcome::connection_lost}, false).action,
            NextAction::fail);
  EXPECT_TRUE(increment.may_have_committed);
}

TEST(VerdictTest, StaleLinearizableReadAndEffectiveResendAreViolations) {
  Transaction read{.type = TransactionType::linearizable_tracking, .parcel = {.scan_count = 2}};
  EXPECT_NE(interpret_reply(read, {.parcel = ParcelRow{.scan_count = 1}}, false).violation, "");
  EXPECT_EQ(interpret_reply(read, {.parcel = ParcelRow{.scan_count = 3}}, false).violation, "");
  Transaction resend{.type = TransactionType::resend};
  EXPECT_NE(interpret_reply(resend, {.affected_row_count = 2}, false).violation, "");
}

TEST(LedgerTest, UnknownOutcomesWidenTheBoundsUpward) {
  CounterBounds bounds(1);
  bounds.add_increment(1, true);
  bounds.add_increment(1, false);
  for (const int value : {0, 1, 2, 3}) {
    EXPECT_EQ(bounds.permits_value(1, value), value == 1 || value == 2);
  }
}

}  // namespace
}  // namespace quorate::bench
