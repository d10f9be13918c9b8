#include "replication/payload_cache.h"

#include <gmock/gmock.h>

#include "common/batch.h"
#include "replication/entry.h"
#include "replication/message_codec.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr BootId boot{7};
constexpr NodeId origin{1};
constexpr NodeId sequencer{2};
constexpr NodeId follower{3};
constexpr NodeId lagging_follower{4};

class PayloadCacheTest : public testing::Test {
 protected:
  PayloadCacheTest() {
    for (PayloadCache* cache : {&origin_cache, &sequencer_cache, &follower_cache}) {
      cache->add_payload({boot, 0}, payload, {});
    }
    origin_cache.set_holders({boot, 0}, {origin, sequencer, follower});
  }

  [[nodiscard]] SharedBytes encode_submissions() const {
    return encode_message(
        boot, SubmissionBatch{.submissions = {{.body = other_mutations}, {.body = payload}, {}}});
  }
  [[nodiscard]] SharedBytes encode_batch() const {
    std::string entries;
    for (const SharedBytes& mutations : {other_mutations, payload, other_mutations}) {
      append_entry(entries, {.kind = EntryKind::commit, .mutations = mutations.get_view()});
    }
    return encode_message(boot,
                          GroupMessage(LiveBatch{Batch({.entry_count = 3}, entries).get_bytes()}));
  }
  DeduplicatedMessage deduplicate_submissions() {
    return origin_cache.deduplicate_message(encode_submissions(), {{sequencer}}).value().message;
  }

  const ReplicaOptions options{.min_payload_size = 100, .payload_cache_byte_count = 1500};
  const SharedBytes payload{std::string(1000, 'p')};
  // Differs only in its last byte.
  const SharedBytes other_mutations{std::string(999, 'p') + 'q'};
  PayloadCache origin_cache{options};
  PayloadCache sequencer_cache{options};
  PayloadCache follower_cache{options};
};

TEST_F(PayloadCacheTest, SubmissionAndBatchOmitThePayloadForItsHolders) {
  const DeduplicatedMessage submissions = deduplicate_submissions();
  EXPECT_EQ(submissions.literal_bytes.size(), encode_submissions().size() - payload.size());
  EXPECT_EQ(sequencer_cache.restore_message(submissions).value().get_view(),
            encode_submissions().get_view());

  const PayloadCache::Deduplication batch =
      sequencer_cache.deduplicate_message(encode_batch(), {{origin, follower, lagging_follower}})
          .value();
  EXPECT_THAT(batch.destinations, ElementsAre(origin, follower));
  EXPECT_EQ(batch.message.literal_bytes.size(), encode_batch().size() - payload.size());
  EXPECT_EQ(follower_cache.restore_message(batch.message).value().get_view(),
            encode_batch().get_view());

  // The batch was the last use.
  EXPECT_FALSE(follower_cache.restore_message(batch.message));
  EXPECT_FALSE(sequencer_cache.is_distributed(payload.get_view()));
}

TEST_F(PayloadCacheTest, EvictedOrExpiredPayloadLosesTheMessage) {
  sequencer_cache.add_payload({boot, 1}, other_mutations, {});
  EXPECT_FALSE(sequencer_cache.restore_message(deduplicate_submissions()));
  follower_cache.remove_expired_payloads(MonotonicTime(1s));
  EXPECT_TRUE(follower_cache.restore_message(deduplicate_submissions()));
  follower_cache.remove_expired_payloads(MonotonicTime(1min));
  EXPECT_FALSE(follower_cache.restore_message(deduplicate_submissions()));

  origin_cache.forget_holders();
  EXPECT_FALSE(origin_cache.deduplicate_message(encode_submissions(), {{sequencer}}));
}

TEST_F(PayloadCacheTest, OffsetOutsideTheMessageIsMalformed) {
  DeduplicatedMessage message = deduplicate_submissions();
  message.references.at(0).offset = message.literal_bytes.size() + 1;
  EXPECT_THROW((void)sequencer_cache.restore_message(message), DecodeError);
}

}  // namespace
}  // namespace quorate
