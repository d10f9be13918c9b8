#include "transport/handshake.h"

#include "common/codec.h"

namespace quorate {

absl::StatusOr<Hello> decode_hello(std::string_view frame) {
  try {
    const std::uint64_t version = Decoder(frame).read_varint();
    if (version != peer_protocol_version) {
      return absl::FailedPreconditionError(
          fmt::format("peer protocol version {} is incompatible with version {}", version,
                      peer_protocol_version));
    }
    return decode<Hello>(frame);
  } catch (const DecodeError& error) {
    return absl::InvalidArgumentError(fmt::format("malformed hello frame: {}", error.what()));
  }
}

std::string describe_outdated_release(std::string_view node_name) {
  return fmt::format("node {:?} runs a release that is too old for the cluster version; upgrade it",
                     node_name);
}

std::string encode_result(const absl::StatusOr<std::string>& result) {
  std::string frame(1, static_cast<char>(result.status().code()));
  if (result.ok()) {
    frame += *result;
  } else {
    frame += std::string(result.status().message());
  }
  return frame;
}

absl::StatusOr<std::string> decode_result(std::string_view frame) {
  if (frame.empty()) {
    return absl::InvalidArgumentError("the result frame is empty");
  }
  const auto code = static_cast<absl::StatusCode>(static_cast<std::uint8_t>(frame.front()));
  std::string body(frame.substr(1));
  if (code != absl::StatusCode::kOk) {
    return absl::Status(code, body);
  }
  return body;
}

}  // namespace quorate
