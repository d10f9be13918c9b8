#include "common/codec.h"

#include <limits>

#include <gtest/gtest.h>

#include "common/batch.h"
#include "common/tagged_fields.h"

namespace quorate {
namespace {

struct Record {
  std::int64_t number = 0;
  BatchKind kind = BatchKind::data;
  std::optional<std::string> text;
  std::vector<LogPosition> positions;
  std::map<NodeId, WallTime> times;
  std::variant<bool, std::string> choice;

  bool operator==(const Record&) const = default;
  void serialize(auto& archive) { archive(number, kind, text, positions, times, choice); }
};

Record make_record() {
  return {.number = std::numeric_limits<std::int64_t>::min(),
          .kind = BatchKind::view,
          .text = "text",
          .positions = {{Epoch{3}, SequenceNumber{~0ULL}}},
          .times = {{NodeId{7}, WallTime(Duration(-5))}},
          .choice = std::string("choice")};
}

TEST(Codec, RoundTripsEveryFieldType) {
  EXPECT_EQ(decode<Record>(encode(make_record())), make_record());
}

TEST(Codec, RejectsEveryTruncationAndTrailingBytes) {
  const std::string bytes = encode(make_record());
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THROW((void)decode<Record>(bytes.substr(0, size)), DecodeError) << size;
  }
  EXPECT_THROW((void)decode<Record>(bytes + "x"), DecodeError);
}

TEST(Codec, RejectsOutOfRangeIntegers) {
  EXPECT_THROW((void)decode<std::uint8_t>(encode(256U)), DecodeError);
  EXPECT_THROW((void)decode<bool>(encode(2U)), DecodeError);
}

struct OlderMessage {
  std::uint32_t count = 0;
  std::string name;

  void serialize(auto& archive) {
    archive(count);
    serialize_trailing_tagged_fields(archive, tag_field<2>(name));
  }
};

struct NewerMessage {
  std::uint32_t count = 0;
  std::optional<bool> flag;
  std::string name;

  void serialize(auto& archive) {
    archive(count);
    serialize_trailing_tagged_fields(archive, tag_field<1>(flag), tag_field<2>(name));
  }
};

TEST(TaggedFields, OmittedFieldsLeaveTheEncodingUnchanged) {
  EXPECT_EQ(encode(NewerMessage{.count = 7}), encode(7U));
  EXPECT_EQ(decode<NewerMessage>(encode(7U)).count, 7U);
}

TEST(TaggedFields, SkipsUnknownTagsAndInitializesAbsentFields) {
  const std::string bytes = encode(NewerMessage{7, false, "east"});
  EXPECT_EQ(decode<NewerMessage>(bytes).flag, false);
  EXPECT_EQ(decode<OlderMessage>(bytes).name, "east");
  EXPECT_EQ(decode<NewerMessage>(encode(OlderMessage{7, "east"})).flag, std::nullopt);
}

TEST(TaggedFields, RejectsTruncatedLists) {
  const std::string bytes = encode(NewerMessage{7, true, "east"});
  for (std::size_t size = 2; size < bytes.size(); ++size) {
    EXPECT_THROW((void)decode<NewerMessage>(bytes.substr(0, size)), DecodeError) << size;
  }
}

TEST(Batch, GrowsOnlyForAnExpiryLag) {
  for (const Duration lag : {Duration(0), Duration(5)}) {
    const Batch batch({.timestamp = WallTime(Duration(9)), .expiry_lag = lag}, "payload");
    EXPECT_EQ(batch.get_bytes().size(), lag == Duration(0) ? 49 : 57);
    const Batch parsed = Batch::parse_prefix(batch.get_bytes()).value();
    EXPECT_EQ(parsed.get_header().timestamp, WallTime(Duration(9)));
    EXPECT_EQ(parsed.get_header().expiry_lag, lag);
    EXPECT_EQ(parsed.get_payload(), "payload");
  }
}

TEST(Batch, DetectsEveryCorruptedByte) {
  const Batch batch({.epoch = {2}, .first_sequence_number = {10}, .entry_count = 3}, "payload");
  const std::optional<Batch> parsed = Batch::parse_prefix(batch.get_bytes());
  ASSERT_TRUE(parsed);
  EXPECT_EQ(parsed->get_payload(), "payload");
  EXPECT_EQ(parsed->get_last_position(), (LogPosition{{2}, {12}}));
  for (std::size_t index = 0; index < batch.get_bytes().size(); ++index) {
    std::string corrupted(batch.get_bytes().get_view());
    corrupted[index] ^= 1;
    EXPECT_FALSE(Batch::parse_prefix(SharedBytes(corrupted))) << index;
  }
}

}  // namespace
}  // namespace quorate
