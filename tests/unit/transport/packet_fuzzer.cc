// Feeds the peer port's decoders what an authenticated peer could send after decryption.

#include <cstdint>

#include <fuzzer/FuzzedDataProvider.h>

#include "common/assert.h"
#include "transport/datagram_protocol.h"
#include "transport/handshake.h"

namespace quorate {
namespace {

class CheckedOutput final : public ProtocolOutput {
 public:
  void send_packet(NodeId /*next_hop*/, std::string_view header, std::string_view body) override {
    QUORATE_ASSERT(
        cipher_overhead_byte_count + header.size() + body.size() <= max_datagram_byte_count,
        "oversized packet: header_byte_count={} body_byte_count={}", header.size(), body.size());
  }
  bool can_accept_messages(Channel /*channel*/) override { return true; }
  void deliver_message(NodeId /*sender*/, Channel /*channel*/, SharedBytes message) override {
    last_message_ = message.get_view();  // The copy lets the sanitizer check the bounds.
  }

 private:
  std::string last_message_;
};

// Valid identifiers are too unlikely for the fuzzer to find, so most packets get a valid header.
std::string generate_packet(FuzzedDataProvider& input, MonotonicTime now) {
  std::string packet;
  if (input.ConsumeBool()) {
    Encoder encoder(packet);
    write_packet_header(encoder,
                        {.type = static_cast<PacketType>(input.ConsumeIntegralInRange(0, 2)),
                         .source = {input.ConsumeIntegralInRange(2U, 3U)},
                         .destination = {input.ConsumeIntegralInRange(1U, 3U)},
                         .session_id = {input.ConsumeIntegralInRange(1U, 2U)},
                         .send_time = now});
  }
  return packet + input.ConsumeRandomLengthString(max_datagram_byte_count -
                                                  cipher_overhead_byte_count - packet.size());
}

void run_packets(FuzzedDataProvider& input) {
  static const SharedBytes message(std::string(3000, 'x'));
  CheckedOutput output;
  MonotonicTime now;
  DatagramProtocol protocol({.id = {1}}, BootId{0}, output);
  protocol.set_peers({{.id = {2}}, {.id = {3}}}, now);
  while (input.remaining_bytes() > 0) {
    now += Duration(input.ConsumeIntegral<std::uint16_t>());
    try {
      protocol.handle_packet(NodeId{2}, generate_packet(input, now), now, now);
    } catch (const DecodeError&) {
      continue;
    }
    protocol.enqueue_message(NodeId{2}, Channel::stream, message, now);
    protocol.transmit_packets(now);
  }
}

}  // namespace
}  // namespace quorate

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t byte_count) {
  const std::string_view frame(reinterpret_cast<const char*>(data), byte_count);
  quorate::decode_hello(frame).IgnoreError();
  quorate::decode_result(frame).IgnoreError();
  FuzzedDataProvider input(data, byte_count);
  quorate::run_packets(input);
  return 0;
}
