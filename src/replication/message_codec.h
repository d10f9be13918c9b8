#pragma once

// The bytes of a network message. See docs/formats/replication.md. These functions are thread-safe.

#include "replication/messages.h"

namespace quorate {

// The first message version that has FetchNotice.
inline constexpr std::uint32_t fetch_notice_message_version = 2;
inline constexpr std::uint32_t bounded_fetch_message_version = 4;

[[nodiscard]] SharedBytes encode_message(BootId sender_boot, PeerMessage message);
// Throws DecodeError.
[[nodiscard]] Envelope decode_message(const SharedBytes& bytes);

}  // namespace quorate
