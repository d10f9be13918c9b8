#include "transport/compression.h"

#include <random>

#include <gtest/gtest.h>

#include "common/codec.h"

namespace quorate {
namespace {

// Each byte is drawn from the first `symbol_count` values.
SharedBytes make_message(std::size_t size, unsigned symbol_count) {
  std::mt19937_64 random(size);
  std::string bytes(size, '\0');
  for (char& byte : bytes) {
    byte = static_cast<char>(random() % symbol_count);
  }
  return SharedBytes("m" + bytes);
}

TEST(CompressionTest, TextWithoutRepetitionsShrinksAndIsRestored) {
  const SharedBytes message = make_message(10'000, 32);
  const SharedBytes compressed = compress_message(message);
  EXPECT_LT(compressed.size(), 6'500U);
  EXPECT_EQ(decompress_message(compressed).get_view(), message.get_view());
  EXPECT_EQ(decompress_message(message).get_view(), message.get_view());
}

TEST(CompressionTest, IncompressibleAndOversizedMessagesStayUnchanged) {
  for (const SharedBytes& message :
       {make_message(10'000, 256), make_message(max_compressed_message_size, 1)}) {
    EXPECT_TRUE(compress_message(message).get_view() == message.get_view());
  }
}

TEST(CompressionTest, TruncatedMessageIsRejected) {
  const SharedBytes compressed = compress_message(make_message(2000, 32));
  for (std::size_t size = 1; size < compressed.size(); ++size) {
    EXPECT_THROW(
        (void)decompress_message(compressed.share_subview(compressed.get_view().substr(0, size))),
        DecodeError);
  }
}

TEST(CompressionTest, DeclaredSizeAboveTheLimitIsRejected) {
  std::string bytes(1, compressed_message_tag);
  Encoder encoder(bytes);
  // A Zstandard frame header: the magic number, a single segment with an 8-byte size, the size.
  encoder.write_fixed(std::uint32_t{0xFD2FB528});
  encoder.write_fixed(std::uint8_t{0xE0});
  encoder.write_fixed(std::uint64_t{1} << 40U);
  EXPECT_THROW((void)decompress_message(SharedBytes(bytes)), DecodeError);
}

}  // namespace
}  // namespace quorate
