#include "replication/message_codec.h"

#include <memory>

#include <zstd.h>

#include "common/assert.h"
#include "common/codec.h"

namespace quorate {
namespace {

// The fastest level with entropy coding, which is most of the gain on rows of text.
constexpr int compression_level = 1;

SharedBytes decompress_envelope(std::string_view frame) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  // The values for an unknown size and for a malformed header exceed the limit too.
  const std::uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > max_compressed_envelope_size) {
    throw DecodeError(fmt::format("a compressed message declares no size of at most {} bytes",
                                  max_compressed_envelope_size));
  }
  std::string bytes(size, '\0');
  const std::size_t result =
      ZSTD_decompressDCtx(context.get(), bytes.data(), bytes.size(), frame.data(), frame.size());
  if (ZSTD_isError(result) != 0) {
    throw DecodeError(fmt::format("cannot decompress a message: {}", ZSTD_getErrorName(result)));
  }
  return SharedBytes(std::move(bytes));
}

Envelope decode_envelope(const SharedBytes& bytes) {
  if (const std::uint64_t format_version = Decoder(bytes).read_varint();
      format_version != Envelope::current_format_version) {
    throw DecodeError(fmt::format("envelope format version is {}, expected {}", format_version,
                                  Envelope::current_format_version));
  }
  return decode<Envelope>(bytes);
}

}  // namespace

SharedBytes encode_message(BootId sender_boot, PeerMessage message) {
  return SharedBytes(encode(Envelope{.sender_boot = sender_boot, .message = std::move(message)}));
}

SharedBytes compress_message(SharedBytes bytes) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  if (bytes.size() > max_compressed_envelope_size) {
    return bytes;
  }
  std::string output = encode(compressed_message_version);
  const std::size_t header_size = output.size();
  output.resize(header_size + ZSTD_compressBound(bytes.size()));
  const std::size_t result =
      ZSTD_compressCCtx(context.get(), &output[header_size], output.size() - header_size,
                        bytes.get_view().data(), bytes.size(), compression_level);
  QUORATE_ASSERT(ZSTD_isError(result) == 0, "cannot compress {} bytes: {}", bytes.size(),
                 ZSTD_getErrorName(result));
  output.resize(header_size + result);
  return output.size() < bytes.size() ? SharedBytes(std::move(output)) : std::move(bytes);
}

SharedBytes decompress_message(SharedBytes bytes) {
  try {
    Decoder decoder(bytes);
    return decoder.read_varint() == compressed_message_version
               ? decompress_envelope(decoder.get_remaining())
               : bytes;
  } catch (const DecodeError&) {
    return bytes;
  }
}

Envelope decode_message(const SharedBytes& bytes) {
  Decoder decoder(bytes);
  return decoder.read_varint() == compressed_message_version
             ? decode_envelope(decompress_envelope(decoder.get_remaining()))
             : decode_envelope(bytes);
}

}  // namespace quorate
