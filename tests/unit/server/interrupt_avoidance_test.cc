#include "server/interrupt_avoidance.h"

#include <sstream>

#include <gtest/gtest.h>

namespace quorate {
namespace {

using namespace std::chrono_literals;

TEST(InterruptCountsTest, OnlyDevicesAreCounted) {
  std::istringstream text(
      "           CPU0       CPU2\n"
      " 24:          1         20   IO-APIC   5-edge      ACPI:Ged\n"
      "136:        300       4000   PCI-MSIX-0000:00:02.0   1-edge      virtio1-req.0\n"
      "LOC:      50000      50000   Local timer interrupts\n"
      "ERR:          7\n");
  EXPECT_EQ(parse_device_interrupts(text), (InterruptCounts{{0, 301}, {2, 4020}}));
  std::istringstream masked_file;
  EXPECT_TRUE(parse_device_interrupts(masked_file).empty());
}

TEST(InterruptCountsTest, DiskCompletionsAreTheBlockRow) {
  std::istringstream text(
      "                    CPU0       CPU1\n"
      "      NET_RX:         50         60\n"
      "       BLOCK:          7       8000\n");
  EXPECT_EQ(parse_disk_completions(text), (InterruptCounts{{0, 7}, {1, 8000}}));
}

class ProcessorSelectorTest : public testing::Test {
 protected:
  ProcessorSelectorTest() { list_excluded_after_second({}); }

  // The other processors handle `other_count` interrupts each.
  ProcessorSet list_excluded_after_second(const InterruptCounts& increases,
                                          std::uint64_t other_count = 0) {
    ProcessorSet allowed;
    for (int processor = 0; processor < 32; ++processor) {
      counts_[processor] += increases.contains(processor) ? increases.at(processor) : other_count;
      if (processor < allowed_count_) {
        allowed.insert(processor);
      }
    }
    for (const int processor : selector_.select_processors(allowed, counts_, now_ += 1s)) {
      allowed.erase(processor);
    }
    return allowed;
  }

  int allowed_count_ = 16;
  ProcessorSelector selector_;
  InterruptCounts counts_{{5, 1'000'000'000}};
  MonotonicTime now_{1h};
};

TEST_F(ProcessorSelectorTest, BusyProcessorIsExcludedForOneMinute) {
  EXPECT_EQ(list_excluded_after_second({{3, 999}}), ProcessorSet());
  EXPECT_EQ(list_excluded_after_second({{3, 9000}}, 100), ProcessorSet{3});
  now_ += 58s;
  EXPECT_EQ(list_excluded_after_second({}), ProcessorSet{3});
  EXPECT_EQ(list_excluded_after_second({}), ProcessorSet());
}

TEST_F(ProcessorSelectorTest, InterruptsOfAMultiQueueDeviceExcludeNothing) {
  EXPECT_EQ(list_excluded_after_second({{3, 30'000}}, 10'000), ProcessorSet());
}

TEST_F(ProcessorSelectorTest, AtMostAnEighthOfTheAllowedProcessorsIsExcluded) {
  const InterruptCounts increases{{1, 9000}, {2, 8000}, {3, 9500}, {20, 90'000}};
  EXPECT_EQ(list_excluded_after_second(increases), (ProcessorSet{1, 3}));
  allowed_count_ = 8;
  EXPECT_EQ(list_excluded_after_second(increases), ProcessorSet{3});
  allowed_count_ = 7;
  EXPECT_EQ(list_excluded_after_second(increases), ProcessorSet());
}

}  // namespace
}  // namespace quorate
