#pragma once

// The bytes of a network message: an Envelope, compressed or not. See docs/formats/replication.md.
// These functions are thread-safe.

#include <cstddef>

#include "replication/messages.h"

namespace quorate {

// The first message version that has compressed messages.
inline constexpr std::uint32_t compressed_message_version = 2;
// The first whose heartbeats can have an extension.
inline constexpr std::uint32_t heartbeat_extension_message_version = 3;
// Limit on the size of an envelope that is sent compressed.
inline constexpr std::size_t max_compressed_envelope_size = std::size_t{4} << 20U;

[[nodiscard]] SharedBytes encode_message(BootId sender_boot, PeerMessage message);
// Returns a result of encode_message() in compressed form, or unchanged if that is no smaller or
// exceeds max_compressed_envelope_size.
[[nodiscard]] SharedBytes compress_message(SharedBytes bytes);
// The inverse of compress_message(). Returns a malformed message unchanged, for decode_message() to
// report.
[[nodiscard]] SharedBytes decompress_message(SharedBytes bytes);
// Takes either form. Throws DecodeError.
[[nodiscard]] Envelope decode_message(const SharedBytes& bytes);

}  // namespace quorate
