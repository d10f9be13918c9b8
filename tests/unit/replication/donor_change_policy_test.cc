#include "replication/transfer/donor_change_policy.h"

#include <gmock/gmock.h>

namespace quorate {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr std::uint64_t megabyte = 1'000'000;

// In megabytes per second, for a donor at a second of the transfer.
using RateFunction = std::uint64_t (*)(std::uint64_t donor, int second);

struct TransferResult {
  std::vector<std::uint64_t> donors{1};
  int seconds = 0;
};

// Donors 1 to 4 send a snapshot, within the default limit of 210 MB/s.
TransferResult run_snapshot(std::uint64_t megabyte_count, RateFunction get_rate,
                            bool is_waiting = true) {
  DonorChangePolicy policy{ReplicaOptions{}};
  const std::vector<NodeId> candidates{{1}, {2}, {3}, {4}};
  const std::uint64_t total_size = megabyte_count * megabyte;
  TransferResult result;
  for (std::uint64_t staged_size = 0; staged_size < total_size && result.seconds < 100'000;
       ++result.seconds) {
    const TransferSample sample{
        {result.donors.back()}, staged_size, total_size - staged_size, is_waiting};
    if (policy.record_sample(sample, MonotonicTime(1s * result.seconds))) {
      if (const std::optional<NodeId> donor = policy.choose_faster_donor(sample, candidates)) {
        result.donors.push_back(donor->value);
        staged_size = 0;
        continue;
      }
    }
    const std::uint64_t size = get_rate(sample.donor.value, result.seconds) * megabyte;
    policy.record_received(size);
    staged_size += size;
  }
  return result;
}

TEST(DonorChangePolicyTest, ASlowDonorIsReplacedAfterOnePeriod) {
  const TransferResult result = run_snapshot(
      17'000, [](std::uint64_t donor, int) -> std::uint64_t { return donor == 1 ? 4 : 170; });
  EXPECT_THAT(result.donors, ElementsAre(1, 2));
  EXPECT_LE(result.seconds, 112);
}

TEST(DonorChangePolicyTest, ASlowLinkCostsOnePeriodPerDonor) {
  const TransferResult result = run_snapshot(
      17'000, [](std::uint64_t, int second) -> std::uint64_t { return 9 + second % 3; });
  EXPECT_THAT(result.donors, ElementsAre(1, 2, 3, 4));
  EXPECT_LE(result.seconds, 1'700 + 35);
}

TEST(DonorChangePolicyTest, TheFastestDonorIsChosenAgainAfterSlowerOnes) {
  EXPECT_THAT(
      run_snapshot(170'000,
                   [](std::uint64_t donor, int) -> std::uint64_t { return donor == 1 ? 80 : 20; })
          .donors,
      ElementsAre(1, 2, 1, 3, 1, 4, 1));
}

TEST(DonorChangePolicyTest, AShortSlowdownDiscardsNoLargeSnapshot) {
  EXPECT_THAT(run_snapshot(200'000,
                           [](std::uint64_t, int second) -> std::uint64_t {
                             return second >= 300 && second < 500 ? 2 : 200;
                           })
                  .donors,
              ElementsAre(1));
}

TEST(DonorChangePolicyTest, ALastingSlowdownCostsTwiceTheStagedBytes) {
  const TransferResult result =
      run_snapshot(200'000, [](std::uint64_t donor, int second) -> std::uint64_t {
        return donor == 1 && second >= 300 ? 2 : 200;
      });
  EXPECT_THAT(result.donors, ElementsAre(1, 2));
  EXPECT_LE(result.seconds, 1'000 + 2 * 300 + 20);
}

TEST(DonorChangePolicyTest, TheDonorOfAShortSnapshotOrOfASlowJoinerStays) {
  const RateFunction get_rate = [](std::uint64_t, int) -> std::uint64_t { return 4; };
  EXPECT_THAT(run_snapshot(150, get_rate).donors, ElementsAre(1));
  EXPECT_THAT(run_snapshot(17'000, get_rate, /*is_waiting=*/false).donors, ElementsAre(1));
}

}  // namespace
}  // namespace quorate
