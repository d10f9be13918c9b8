#include "replication/message_codec.h"

#include <random>

#include <gtest/gtest.h>

#include "common/codec.h"

namespace quorate {
namespace {

// Each byte is drawn from the first `symbol_count` values.
SharedBytes make_reply(std::size_t size, unsigned symbol_count) {
  std::mt19937_64 random(size);
  std::string bytes(size, '\0');
  for (char& byte : bytes) {
    byte = static_cast<char>(random() % symbol_count);
  }
  return encode_message(BootId{5}, FetchReply{.batches = SharedBytes(std::move(bytes))});
}

TEST(MessageCodecTest, TextWithoutRepetitionsShrinksAndIsRestored) {
  const SharedBytes message = make_reply(10'000, 32);
  const SharedBytes compressed = compress_message(message);
  EXPECT_LT(compressed.size(), 6'500U);
  EXPECT_EQ(encode(decode_message(compressed)), message.get_view());
  EXPECT_EQ(decompress_message(compressed).get_view(), message.get_view());
  EXPECT_EQ(decompress_message(message).get_view(), message.get_view());
}

TEST(MessageCodecTest, IncompressibleAndOversizedMessagesStayUnchanged) {
  for (const SharedBytes& message :
       {make_reply(10'000, 256), make_reply(max_compressed_envelope_size, 1)}) {
    EXPECT_TRUE(compress_message(message).get_view() == message.get_view());
  }
}

TEST(MessageCodecTest, TruncatedMessageIsRejected) {
  const SharedBytes compressed = compress_message(make_reply(1000, 32));
  for (std::size_t size = 0; size < compressed.size(); ++size) {
    EXPECT_THROW(
        (void)decode_message(compressed.share_subview(compressed.get_view().substr(0, size))),
        DecodeError);
  }
}

TEST(MessageCodecTest, DeclaredSizeAboveTheLimitIsRejected) {
  std::string bytes = encode(compressed_message_version);
  Encoder encoder(bytes);
  // A Zstandard frame header: the magic number, a single segment with an 8-byte size, the size.
  encoder.write_fixed(std::uint32_t{0xFD2FB528});
  encoder.write_fixed(std::uint8_t{0xE0});
  encoder.write_fixed(std::uint64_t{1} << 40U);
  EXPECT_THROW((void)decode_message(decompress_message(SharedBytes(bytes))), DecodeError);
}

TEST(MessageCodecTest, LaterFormatVersionIsRejected) {
  EXPECT_THROW((void)decode_message(SharedBytes(encode(Envelope{.format_version = 3}))),
               DecodeError);
}

}  // namespace
}  // namespace quorate
