#include "replication/lag_meter.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

using namespace std::chrono_literals;

constexpr MonotonicTime start_time{100s};

// One entry becomes stable every 10 ms. This node applies none after `applied_sequence_number`.
LagMeter record_steady_load(Duration duration, SequenceNumber applied_sequence_number) {
  LagMeter meter(start_time, 4s);
  SequenceNumber stable_sequence_number;
  for (Duration elapsed = 10ms; elapsed <= duration; elapsed += 10ms) {
    stable_sequence_number = stable_sequence_number + 1;
    meter.record_progress(stable_sequence_number, start_time + elapsed,
                          std::min(applied_sequence_number, stable_sequence_number));
  }
  return meter;
}

TEST(LagMeterTest, MeasuresTheAgeOfTheOldestUnappliedEntry) {
  const LagMeter meter = record_steady_load(10s, {100});
  EXPECT_EQ(meter.compute_lag({100}, start_time + 10s), 9s);
  EXPECT_EQ(meter.compute_lag({700}, start_time + 10s), 3s);
  EXPECT_EQ(meter.compute_lag({1000}, start_time + 11s), 0s);
}

TEST(LagMeterTest, IdleTimeIsNoLag) {
  LagMeter meter = record_steady_load(1s, {100});
  meter.record_progress({100}, start_time + 60s, {100});
  meter.record_progress({101}, start_time + 60s + 5ms, {100});
  EXPECT_EQ(meter.compute_lag({100}, start_time + 60s + 5ms), 5ms);
}

TEST(LagMeterTest, TimeWithoutAQuorumCountsOnceEntriesAreMissing) {
  LagMeter meter = record_steady_load(1s, {100});
  EXPECT_EQ(meter.find_up_to_date_time({100}), start_time + 1s);
  meter.record_progress({300}, start_time + 3s, {100});
  EXPECT_EQ(meter.compute_lag({299}, start_time + 3s), 2s);
}

TEST(LagMeterTest, TruncatedEntriesAreNoLag) {
  LagMeter meter = record_steady_load(3s, {100});
  meter.record_progress({100}, start_time + 3010ms, {100});
  meter.record_progress({101}, start_time + 3020ms, {100});
  EXPECT_EQ(meter.compute_lag({100}, start_time + 3020ms), 10ms);
}

TEST(LagMeterTest, MeasuresAnotherNodeUpToTheHistoryDuration) {
  const LagMeter meter = record_steady_load(10s, {1000});
  EXPECT_EQ(meter.compute_lag({700}, start_time + 10s), 3s);
  EXPECT_EQ(meter.compute_lag({}, start_time + 10s), 4010ms);
}

TEST(LagMeterTest, SparseSamplesOfALongLagNeverUnderstateIt) {
  const Duration lag = record_steady_load(1h, {}).compute_lag({180'000}, start_time + 1h);
  EXPECT_GE(lag, 30min);
  EXPECT_LE(lag, 30min + 2s);
}

}  // namespace
}  // namespace quorate
