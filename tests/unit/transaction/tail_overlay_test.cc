#include "transaction/replay/tail_overlay.h"

#include <gtest/gtest.h>

#include "support/memory_storage.h"

namespace quorate {
namespace {

// A sequencer whose storage lags behind its order.
class TailOverlayTest : public testing::Test, public OrderingService {
 protected:
  [[nodiscard]] Epoch get_epoch() const override { return epoch; }
  [[nodiscard]] bool is_active() const override { return true; }
  [[nodiscard]] std::optional<OrderedTail> read_ordered_after(
      SequenceNumber sequence_number) const override {
    return OrderedTail{SequenceNumber{log.size()},
                       {},
                       {log.begin() + static_cast<int>(sequence_number.value), log.end()}};
  }
  std::optional<Verdict> try_order(SubmissionId, const WriteSet&, std::string_view,
                                   std::string_view) override {
    return std::nullopt;
  }
  void reject_request(SubmissionId, const Verdict&) override {}
  void decline(SubmissionId) override {}
  [[nodiscard]] std::optional<std::vector<std::uint32_t>> find_stale_reads(
      std::string_view) const override {
    return std::nullopt;
  }
  LockId request_turn(LockRequest, Task) override { return {}; }
  [[nodiscard]] std::string find_turn_blocker(LockId) const override { return {}; }
  void end_turn(LockId) override {}

  void order_put(std::string_view key, std::string_view value) {
    std::string mutations;
    append_mutation(mutations, {MutationKind::put, key, value});
    log.push_back({SequenceNumber{log.size() + 1}, SharedBytes(std::move(mutations))});
  }
  void apply_log() {
    for (auto index = storage->get_snapshot()->get_sequence_number().value; index < log.size();
         ++index) {
      const CommittedMutations commit{log[index].sequence_number, log[index].mutations.get_view()};
      ASSERT_TRUE(storage->apply({&commit, 1}, {{epoch, commit.sequence_number}}).ok());
    }
  }
  std::string read_value(std::string_view key) {
    std::string value;
    return overlay.get_snapshot(*this)->get(key, &value)->is_present() ? value : "absent";
  }

  Epoch epoch{1};
  std::vector<OrderedCommit> log;
  std::unique_ptr<Storage> storage = make_memory_storage();
  TailOverlay overlay{*storage};
};

TEST_F(TailOverlayTest, CommitsThatItSkippedAreNotHiddenByOlderOnes) {
  order_put("a", "1");
  EXPECT_EQ(read_value("a"), "1");
  order_put("a", "2");
  apply_log();
  order_put("b", "3");
  EXPECT_EQ(read_value("a"), "2");
  EXPECT_EQ(read_value("b"), "3");
}

TEST_F(TailOverlayTest, UnappliedCommitsSurviveRebuilds) {
  const std::string padding(20'000, 'v');
  for (int index = 1; index <= 1000; ++index) {
    order_put(std::to_string(index), padding + std::to_string(index));
    const std::string earlier_key = std::to_string(std::max(index - 7, 1));
    ASSERT_EQ(read_value(earlier_key), padding + earlier_key);
    if (index % 37 == 0) {
      apply_log();
    }
  }
}

TEST_F(TailOverlayTest, TailOfAnEarlierEpochIsForgotten) {
  order_put("a", "1");
  EXPECT_EQ(read_value("a"), "1");
  log.clear();
  epoch = {2};
  order_put("b", "2");
  EXPECT_EQ(read_value("a"), "absent");
  EXPECT_EQ(read_value("b"), "2");
}

TEST_F(TailOverlayTest, UnappliedCatalogChangeIsNotCacheable) {
  order_put(std::string(1, catalog_key_prefix), "1");
  EXPECT_EQ(overlay.get_snapshot(*this)->get_catalog_version(), std::nullopt);
  apply_log();
  EXPECT_EQ(overlay.get_snapshot(*this)->get_catalog_version(), SequenceNumber{1});
}

}  // namespace
}  // namespace quorate
