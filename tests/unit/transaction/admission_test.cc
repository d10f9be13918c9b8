#include <thread>
#include <utility>
#include <vector>

#include <gmock/gmock.h>

#include "storage/storage.h"
#include "support/local_database.h"
#include "support/wait_until.h"
#include "transaction/admission/admission_queue.h"
#include "transaction/limits.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t mebibyte = std::size_t{1} << 20U;
constexpr MonotonicTime start_time{1h};

// The mebibytes that are admitted in ten seconds if every outcome arrives at once.
int count_admissions(double pressure) {
  BulkPacer pacer;
  pacer.set_pressure(pressure, start_time);
  int admission_count = 0;
  for (MonotonicTime time = start_time; time < start_time + 10s; time += 100us) {
    if (pacer.try_admit(mebibyte, time)) {
      pacer.record_outcome(mebibyte, 1us, time);
      ++admission_count;
    }
  }
  return admission_count;
}

TEST(BulkPacerTest, TheRateFallsSmoothlyWithThePressure) {
  EXPECT_EQ(count_admissions(0), count_admissions(0.25));
  for (int percent = 30; percent < 90; percent += 5) {
    const int higher_count = count_admissions(percent / 100.0);
    const int lower_count = count_admissions((percent + 5) / 100.0);
    EXPECT_LT(lower_count, higher_count);
    EXPECT_GT(lower_count, higher_count / 2);
  }
  EXPECT_NEAR(count_admissions(0.9), 10, 1);
  EXPECT_EQ(count_admissions(1), 0);
}

TEST(BulkPacerTest, UndecidedWriteSetsFillTheWindowForALimitedTime) {
  BulkPacer pacer;
  ASSERT_TRUE(pacer.try_admit(16 * mebibyte, start_time));
  EXPECT_FALSE(pacer.try_admit(mebibyte, start_time + 100ms));
  pacer.record_outcome(16 * mebibyte, 1ms, start_time + 100ms);
  ASSERT_TRUE(pacer.try_admit(16 * mebibyte, start_time + 100ms));
  EXPECT_FALSE(pacer.try_admit(mebibyte, start_time + 200ms));
  EXPECT_TRUE(pacer.try_admit(mebibyte, start_time + 1s));
}

TEST(BulkWindowTest, FillsALinkAndKeepsItsQueueShort) {
  constexpr Duration round_trip_time = 20ms;
  constexpr std::size_t write_set_size = mebibyte / 4;
  BulkWindow window;
  for (const double bytes_per_second : {200e6, 50e6, 125e6}) {
    Duration latency{0};
    for (int index = 0; index < 1000; ++index) {
      const std::chrono::duration<double> transmission_time(static_cast<double>(window.get_size()) /
                                                            bytes_per_second);
      latency = std::max(round_trip_time, std::chrono::ceil<Duration>(transmission_time));
      window.record_outcome(write_set_size, window.get_size(), latency, start_time);
    }
    EXPECT_GT(latency, round_trip_time);
    EXPECT_LE(latency, round_trip_time + BulkWindow::target_queue_delay + 1ms);
  }
}

TEST(BulkWindowTest, OccasionalDelayShrinksItOnlyBesideSmallCommits) {
  for (const bool has_small_commits : {true, false}) {
    BulkWindow window;
    window.set_has_small_commits(has_small_commits);
    for (int index = 0; index < 1000; ++index) {
      window.record_outcome(mebibyte / 4, window.get_size(), index % 4 == 3 ? 45ms : 20ms,
                            start_time);
    }
    EXPECT_EQ(window.get_size(), has_small_commits ? BulkWindow::min_size : BulkWindow::max_size);
  }
}

// Returns the size after outcomes that each take `latency`.
std::size_t record_outcomes(BulkWindow& window, Duration latency, MonotonicTime time) {
  for (int index = 0; index < 200; ++index) {
    window.record_outcome(mebibyte / 4, window.get_size(), latency, time);
  }
  return window.get_size();
}

TEST(BulkWindowTest, NewViewIgnoresTheLatenciesOfEarlierAdmissions) {
  BulkWindow window;
  record_outcomes(window, 12ms, start_time);
  window.update_routes(1, 0ms, start_time + 1s);
  record_outcomes(window, 2ms, start_time + 1001ms);
  EXPECT_EQ(record_outcomes(window, 30ms, start_time + 2s), BulkWindow::max_size);
}

TEST(BulkWindowTest, HigherLatencyIsAQueueUnlessTheRoutesAreLonger) {
  BulkWindow window;
  window.update_routes(1, 32ms, start_time);
  record_outcomes(window, 12ms, start_time + 1s);
  ASSERT_EQ(record_outcomes(window, 30ms, start_time + 2s), BulkWindow::min_size);
  window.update_routes(1, 33ms, start_time + 3s);
  EXPECT_EQ(record_outcomes(window, 30ms, start_time + 4s), BulkWindow::min_size);
  window.update_routes(1, 50ms, start_time + 5s);
  EXPECT_EQ(record_outcomes(window, 30ms, start_time + 6s), BulkWindow::max_size);
}

TEST(BulkPacerTest, RefusalDoesNotCountAsTheBaseLatency) {
  BulkPacer pacer;
  ASSERT_TRUE(pacer.try_admit(mebibyte, start_time));
  pacer.record_outcome(mebibyte, std::nullopt, start_time);
  ASSERT_TRUE(pacer.try_admit(mebibyte, start_time + 1s));
  pacer.record_outcome(mebibyte, 30ms, start_time + 1030ms);
  EXPECT_GT(pacer.get_window_size(), BulkWindow::min_size);
}

class AdmissionTest : public testing::Test {
 protected:
  struct CanceledError {};
  struct CancelableClient final : TransactionClient {
    [[nodiscard]] bool is_interrupted() const override { return is_canceled; }
    [[noreturn]] void throw_interruption() override { throw CanceledError(); }

    std::atomic<bool> is_canceled = false;
  };

  SequenceNumber commit_row(std::string_view key, std::size_t value_size) {
    Transaction transaction = manager.begin({.client = &client});
    transaction.put(key, std::string(value_size, 'v'));
    return transaction.commit();
  }
  void wait_for_waiter_count(std::uint64_t expected_count) const {
    ASSERT_TRUE(
        wait_until([&] { return admission.get_statistics().waiter_count == expected_count; }));
  }
  void wait_until_staged() const {
    ASSERT_TRUE(wait_until(
        [&] { return admission.get_statistics().admitted_byte_count >= 2 * staging_threshold; }));
    wait_for_waiter_count(1);
  }
  std::vector<AdmissionPermit> acquire_all_staged_commit_permits() {
    std::vector<AdmissionPermit> permits(AdmissionQueue::max_staged_commit_count);
    std::ranges::generate(permits, [&] { return admission.acquire_staged_commit_permit(nullptr); });
    return permits;
  }

  LocalDatabase database;
  TransactionManager& manager = database.get_transaction_manager();
  AdmissionQueue& admission = manager.get_admission_queue();
  CancelableClient client;
};

TEST_F(AdmissionTest, SmallCommitPassesLargerOnesThatWait) {
  admission.set_cluster_load({.pressure = 1});
  SequenceNumber large_number;
  SequenceNumber medium_number;
  SequenceNumber small_number;
  {
    const std::jthread large([&] { large_number = commit_row("large", staging_threshold - 100); });
    wait_for_waiter_count(1);
    const std::jthread medium([&] { medium_number = commit_row("medium", 100'000); });
    wait_for_waiter_count(2);
    small_number = commit_row("small", 1000);
    EXPECT_EQ(admission.get_statistics().admitted_byte_count, 0U);
    admission.set_cluster_load({});
  }
  EXPECT_LT(small_number, std::min(medium_number, large_number));
}

// At these sizes, the rate allows no second admission for over half an hour.
TEST_F(AdmissionTest, SmallerWaiterIsAdmittedBeforeAnEarlierLargerOne) {
  constexpr std::size_t smaller_size = std::size_t{1} << 40U;
  admission.set_cluster_load({.pressure = 1});
  const auto request_permit = [&](std::size_t byte_count, bool& is_admitted) {
    try {
      is_admitted = admission.acquire_permit(byte_count, &client) != nullptr;
    } catch (const CanceledError&) {
      is_admitted = false;
    }
  };
  bool is_larger_admitted = false;
  bool is_smaller_admitted = false;
  {
    const std::jthread larger([&] { request_permit(2 * smaller_size, is_larger_admitted); });
    wait_for_waiter_count(1);
    const std::jthread smaller([&] { request_permit(smaller_size, is_smaller_admitted); });
    wait_for_waiter_count(2);
    admission.set_cluster_load({});
    wait_for_waiter_count(1);
    client.is_canceled = true;
  }
  EXPECT_TRUE(is_smaller_admitted);
  EXPECT_FALSE(is_larger_admitted);
}

TEST_F(AdmissionTest, StagedCommitThatIsCanceledBeforeItsLastEntryRemovesItsFragments) {
  const std::vector<AdmissionPermit> permits = acquire_all_staged_commit_permits();
  const auto has_fragments = [&] {
    const std::string prefix(1, fragment_key_prefix);
    const auto snapshot = database.get_storage().get_snapshot();
    return snapshot->scan({prefix, key_space_end}, ScanDirection::forward)->read_next() != nullptr;
  };
  const std::jthread canceler([&] {
    wait_until_staged();
    client.is_canceled = true;
  });
  EXPECT_THROW(commit_row("large", 2 * staging_threshold), CanceledError);
  EXPECT_TRUE(wait_until([&] { return !has_fragments(); }));
}

// The limits are those of docs/formats/storage.md.
TEST_F(AdmissionTest, AdmitsThreeStagedCommits25MillisecondsApartAndNoneAtFullPressure) {
  // Cancels its wait after the queue has refused it at a time when the interval had passed.
  struct ExpiringClient final : TransactionClient {
    [[nodiscard]] bool is_interrupted() const override {
      return std::exchange(has_expired, SystemClock().get_monotonic_time() > deadline);
    }
    [[noreturn]] void throw_interruption() override { throw CanceledError(); }

    MonotonicTime deadline = SystemClock().get_monotonic_time() + 50ms;
    mutable bool has_expired = false;
  };
  std::vector<AdmissionPermit> permits;
  const auto try_acquire_permit = [&] {
    ExpiringClient expiring_client;
    try {
      permits.push_back(admission.acquire_staged_commit_permit(&expiring_client));
      return true;
    } catch (const CanceledError&) {
      return false;
    }
  };
  const MonotonicTime first_request_time = SystemClock().get_monotonic_time();
  for (int index = 0; index < 3; ++index) {
    ASSERT_TRUE(try_acquire_permit());
    EXPECT_GE(SystemClock().get_monotonic_time() - first_request_time, index * 25ms);
  }
  EXPECT_FALSE(try_acquire_permit());
  permits.pop_back();
  EXPECT_TRUE(try_acquire_permit());
  EXPECT_FALSE(try_acquire_permit());
  permits.clear();
  admission.set_cluster_load({.pressure = 1});
  EXPECT_FALSE(try_acquire_permit());
}

TEST_F(AdmissionTest, StagedCommitWaitsForThePreviousOnesAndForThePressure) {
  std::vector<AdmissionPermit> previous_permits = acquire_all_staged_commit_permits();
  const std::jthread staged([&] { commit_row("large", 2 * staging_threshold); });
  wait_until_staged();
  admission.set_cluster_load({.pressure = 1});
  previous_permits.clear();
  commit_row("small", 1000);
  wait_for_waiter_count(1);
  EXPECT_FALSE(manager.begin().contains("large"));
  admission.set_cluster_load({});
}

TEST_F(AdmissionTest, ACommitThatIsCanceledWhileItWaitsWritesNothing) {
  admission.set_cluster_load({.pressure = 1});
  for (const std::size_t value_size : {mebibyte, 2 * staging_threshold}) {
    client.is_canceled = false;
    const std::jthread canceler([&] {
      wait_for_waiter_count(1);
      client.is_canceled = true;
    });
    EXPECT_THROW(commit_row("key", value_size), CanceledError);
  }
  EXPECT_EQ(admission.get_statistics().waiter_count, 0U);
  EXPECT_FALSE(manager.begin().contains("key"));
}

TEST_F(AdmissionTest, TheDiskReserveIsForRemovalsAndTheCatalog) {
  commit_row("key", 1);
  Transaction staged = manager.begin();
  staged.put("large", std::string(2 * staging_threshold, 'v'));
  admission.set_cluster_load(
      {.new_data_capacity = 0, .log_capacity = 100 * mebibyte, .fullest_node = "east-1"});
  EXPECT_THAT([&] { commit_row("key", 1); },
              testing::ThrowsMessage<DiskFullError>(testing::HasSubstr("disk of node east-1")));
  EXPECT_THROW(staged.commit(), DiskFullError);

  commit_row(std::string(2, catalog_key_prefix), 100);
  const auto remove_rows = [&] {
    Transaction transaction = manager.begin();
    transaction.remove("key");
    for (int index = 0; index < 1000; ++index) {
      transaction.remove(fmt::format("{:04000}", index));
    }
    transaction.commit();
  };
  remove_rows();
  EXPECT_FALSE(manager.begin().contains("key"));
  admission.set_cluster_load({.new_data_capacity = 0, .log_capacity = mebibyte});
  EXPECT_THROW(remove_rows(), DiskFullError);
}

}  // namespace
}  // namespace quorate
