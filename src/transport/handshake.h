#pragma once

// The frames that follow the TLS handshake on the peer port. See docs/formats/transport.md.

#include <cstdint>
#include <string>
#include <string_view>

#include <absl/status/statusor.h>

#include "common/identifiers.h"
#include "common/tagged_fields.h"

namespace quorate {

// Covers the transport's formats and every message that nodes exchange through it.
inline constexpr std::uint32_t peer_protocol_version = 1;
inline constexpr std::size_t max_hello_byte_count = 4096;

// Sent by the client, then by the server inside a result. The version comes first in every release.
struct Hello {
  std::uint32_t protocol_version = peer_protocol_version;
  BootId boot_id;  // Zero from an administrator.
  // The sender's own, as its file has them. Empty unless both ends are nodes.
  std::string peer_address;
  std::string site;
  // Not zero if the connection is one of a StreamSender's, which share
  // this identifier.
  std::uint64_t stream_group_id = 0;
  std::uint8_t stream_index = 0;
  // See Network::set_handshake_payload().
  std::string payload;

  void serialize(auto& archive) {
    archive(protocol_version, boot_id);
    if (archive.has_trailing_fields(!peer_address.empty())) {
      archive(peer_address, site);
      serialize_trailing_tagged_fields(archive, tag_field<1>(stream_group_id),
                                       tag_field<2>(stream_index), tag_field<3>(payload));
    }
  }
};

// Fails, naming both versions, unless the frame has peer_protocol_version.
absl::StatusOr<Hello> decode_hello(std::string_view frame);

std::string describe_outdated_release(std::string_view node_name);

// A result frame is a status code, followed by the value or the error message.
std::string encode_result(const absl::StatusOr<std::string>& result);
absl::StatusOr<std::string> decode_result(std::string_view frame);

}  // namespace quorate
