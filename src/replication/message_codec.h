#pragma once

// The bytes of a network message. See docs/formats/replication.md. These functions are thread-safe.

#include "replication/messages.h"

namespace quorate {

[[nodiscard]] SharedBytes encode_message(BootId sender_boot, PeerMessage message);
// Throws DecodeError.
[[nodiscard]] Envelope decode_message(const SharedBytes& bytes);

}  // namespace quorate
