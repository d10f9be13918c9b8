#include "replication/message_codec.h"

#include "common/codec.h"

namespace quorate {

SharedBytes encode_message(BootId sender_boot, PeerMessage message) {
  return SharedBytes(encode(Envelope{.sender_boot = sender_boot, .message = std::move(message)}));
}

Envelope decode_message(const SharedBytes& bytes) {
  if (const std::uint64_t format_version = Decoder(bytes).read_varint();
      format_version != Envelope::current_format_version) {
    throw DecodeError(fmt::format("envelope format version is {}, expected {}", format_version,
                                  Envelope::current_format_version));
  }
  return decode<Envelope>(bytes);
}

}  // namespace quorate
