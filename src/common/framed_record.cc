#include "common/framed_record.h"

#include <array>

#include <xxhash.h>

namespace quorate {
// Layout, little-endian: checksum:8 body_size:4 version:4 body. The checksum is XXH3 of the body,
// seeded with the version.
std::string make_record_prefix(std::string_view body, std::uint32_t format_version) {
  std::string prefix;
  Encoder encoder(prefix);
  encoder.write_fixed(XXH3_64bits_withSeed(body.data(), body.size(), format_version));
  encoder.write_fixed(static_cast<std::uint32_t>(body.size()));
  encoder.write_fixed(format_version);
  return prefix;
}

std::string frame_record(std::string_view body, std::uint32_t format_version) {
  return make_record_prefix(body, format_version).append(body);
}

absl::StatusOr<std::string> read_record_body(File& file, std::uint64_t offset,
                                             std::string_view path,
                                             std::uint32_t max_format_version) {
  const auto make_error = [&](std::string_view problem) {
    return absl::DataLossError(
        fmt::format("\"{}\" has a {} record at offset {}", path, problem, offset));
  };
  QUORATE_DECLARE_OR_RETURN(prefix, file.read(offset, record_prefix_size));
  if (prefix.size() < record_prefix_size) {
    return make_error("truncated");
  }
  Decoder decoder(prefix);
  const auto checksum = decoder.read_fixed<std::uint64_t>();
  const auto body_size = decoder.read_fixed<std::uint32_t>();
  const auto version = decoder.read_fixed<std::uint32_t>();
  QUORATE_DECLARE_OR_RETURN(file_size, file.get_size());
  if (offset + record_prefix_size + body_size > file_size) {
    return make_error("truncated");
  }
  QUORATE_DECLARE_OR_RETURN(body, file.read(offset + record_prefix_size, body_size));
  if (checksum != XXH3_64bits_withSeed(body.data(), body.size(), version)) {
    return make_error("corrupt");
  }
  if (version == 0 || version > max_format_version) {
    return absl::FailedPreconditionError(
        fmt::format("\"{}\" has format version {}; this release supports version {}", path, version,
                    max_format_version));
  }
  return std::move(body);
}

absl::Status overwrite_record(File& file, std::string_view prefix, std::string_view body) {
  const std::array parts{prefix, body};
  absl::Status status = file.write(0, parts);
  if (status.ok() || !absl::IsDataLoss(file.read(0, file.get_size().value_or(0)).status())) {
    return status;
  }
  QUORATE_RETURN_IF_ERROR(file.resize(0));
  return file.write(0, parts);
}

}  // namespace quorate
