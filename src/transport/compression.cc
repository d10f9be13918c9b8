#include "transport/compression.h"

#include <memory>

#include <zstd.h>

#include "common/assert.h"
#include "common/codec.h"

namespace quorate {
namespace {

// The fastest level with entropy coding, which is most of the gain on rows of text.
constexpr int compression_level = 1;

}  // namespace

SharedBytes compress_message(SharedBytes message) {
  if (message.size() < min_compressed_message_size ||
      message.size() > max_compressed_message_size ||
      message.get_view().starts_with(compressed_message_tag)) {
    return message;
  }
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  std::string output(1 + ZSTD_compressBound(message.size()), compressed_message_tag);
  const std::size_t result =
      ZSTD_compressCCtx(context.get(), &output[1], output.size() - 1, message.get_view().data(),
                        message.size(), compression_level);
  QUORATE_ASSERT(ZSTD_isError(result) == 0, "cannot compress {} bytes: {}", message.size(),
                 ZSTD_getErrorName(result));
  output.resize(1 + result);
  return output.size() < message.size() ? SharedBytes(std::move(output)) : std::move(message);
}

SharedBytes decompress_message(SharedBytes message) {
  if (!message.get_view().starts_with(compressed_message_tag)) {
    return message;
  }
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  const std::string_view frame = message.get_view().substr(1);
  // The values for an unknown size and for a malformed header exceed the limit too.
  const std::uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > max_compressed_message_size) {
    throw DecodeError(fmt::format("a compressed message declares no size of at most {} bytes",
                                  max_compressed_message_size));
  }
  std::string bytes(size, '\0');
  const std::size_t result =
      ZSTD_decompressDCtx(context.get(), bytes.data(), bytes.size(), frame.data(), frame.size());
  if (ZSTD_isError(result) != 0) {
    throw DecodeError(fmt::format("cannot decompress a message: {}", ZSTD_getErrorName(result)));
  }
  return SharedBytes(std::move(bytes));
}

}  // namespace quorate
