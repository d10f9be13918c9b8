#include "replication/message_codec.h"

#include <gtest/gtest.h>

#include "common/codec.h"

namespace quorate {
namespace {

TEST(MessageCodecTest, LaterFormatVersionIsRejected) {
  EXPECT_THROW((void)decode_message(SharedBytes(encode(Envelope{.format_version = 3}))),
               DecodeError);
}

}  // namespace
}  // namespace quorate
