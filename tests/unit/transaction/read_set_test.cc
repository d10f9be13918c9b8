#include "transaction/workspace/read_set.h"

#include <random>
#include <set>

#include <gtest/gtest.h>

namespace quorate {
namespace {

std::multiset<std::string> list_read_keys(const ReadSet& reads) {
  std::multiset<std::string> keys;
  reads.visit_recorded_reads([&](const CertifiedRead& read) { keys.emplace(read.key); });
  return keys;
}

TEST(ReadSetTest, RepeatedProbesOfFewKeysStayExact) {
  const WriteBuffer writes;
  ReadSet reads(writes);
  for (int probe_index = 0; probe_index < 30'000; ++probe_index) {
    reads.add({.key = fmt::format("depot-{}", probe_index % 100)});
  }
  // Keys with equal hashes displace each other, and are recorded again.
  EXPECT_LT(list_read_keys(reads).size(), 3000);
}

TEST(ReadSetTest, SkippingDuplicatesNeverLosesARead) {
  const WriteBuffer writes;
  ReadSet reads(writes);
  std::set<std::string> expected_keys;
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is deterministic.
  for (int step = 0; step < 20'000; ++step) {
    const std::string key = std::string(1 + random() % 20, 'k') + std::to_string(random() % 40);
    reads.add({.key = key});
    expected_keys.insert(key);
    if (random() % 3 == 0) {
      reads.drop_last_read(key);
      expected_keys.erase(key);
    } else if (random() % 200 == 0) {
      reads.remove_key(key);
      expected_keys.erase(key);
    }
    if (step % 100 == 0) {
      ASSERT_TRUE(std::ranges::includes(list_read_keys(reads), expected_keys)) << "step=" << step;
    }
  }
}

}  // namespace
}  // namespace quorate
