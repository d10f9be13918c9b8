#pragma once

// These functions are thread-safe. See docs/formats/transport.md.

#include <cstddef>

#include "common/shared_bytes.h"

namespace quorate {

// The first byte of a compressed message.
inline constexpr char compressed_message_tag = 2;
// A smaller message fits one packet anyway.
inline constexpr std::size_t min_compressed_message_size = 1280;
inline constexpr std::size_t max_compressed_message_size = std::size_t{4} << 20U;

// Returns `message` unchanged if it is outside those limits, is compressed or does not shrink.
[[nodiscard]] SharedBytes compress_message(SharedBytes message);
// The inverse of compress_message(). Throws DecodeError.
[[nodiscard]] SharedBytes decompress_message(SharedBytes message);

}  // namespace quorate
