#pragma once

// The bytes of a network message. See docs/formats/replication.md. These functions are thread-safe.

#include "replication/messages.h"

namespace quorate {

// The first message version whose heartbeats can have an extension.
inline constexpr std::uint32_t heartbeat_extension_message_version = 3;
// The first that has PayloadTransfer.
inline constexpr std::uint32_t payload_message_version = 4;

[[nodiscard]] SharedBytes encode_message(BootId sender_boot, PeerMessage message);
// Throws DecodeError.
[[nodiscard]] Envelope decode_message(const SharedBytes& bytes);

}  // namespace quorate
