#include "certification/write_set.h"

namespace quorate {
namespace {

constexpr std::uint8_t read_set_format_version = 1;

}  // namespace

std::string begin_read_set(const ReadSetHeader& header) {
  std::optional<WallTime> earliest_expiry;
  if (header.earliest_expiry != no_expiry) {
    earliest_expiry = header.earliest_expiry;
  }
  return encode(read_set_format_version, header.snapshot_sequence_number, earliest_expiry);
}

// A statement calls it for each schema object and row.
[[gnu::flatten]] void append_read(std::string& read_set, const CertifiedRead& read) {
  Encoder encoder(read_set);
  encoder(read.kind, read.key);
  if (read.kind == ReadKind::range) {
    encoder(read.range_end);
  }
}

ReadSetHeader decode_read_set_header(Decoder& decoder) {
  std::uint8_t format_version = 0;
  decoder(format_version);
  if (format_version != read_set_format_version) {
    throw DecodeError(fmt::format("read-set has format version {}, expected {}", format_version,
                                  read_set_format_version));
  }
  ReadSetHeader header;
  std::optional<WallTime> earliest_expiry;
  decoder(header.snapshot_sequence_number, earliest_expiry);
  header.earliest_expiry = earliest_expiry.value_or(no_expiry);
  return header;
}

[[gnu::flatten]] CertifiedRead decode_read(Decoder& decoder) {
  // Nearly every read is of one key, whose kind and size take a byte each.
  if (const std::string_view bytes = decoder.get_remaining();
      bytes.size() >= 2 && static_cast<ReadKind>(bytes[0]) < ReadKind::range &&
      static_cast<std::uint8_t>(bytes[1]) < 0x80) {
    return {static_cast<ReadKind>(bytes[0]),
            decoder.read_raw(2 + static_cast<std::uint8_t>(bytes[1])).substr(2)};
  }
  CertifiedRead read;
  decoder(read.kind, read.key);
  if (read.kind > ReadKind::range) {
    throw DecodeError(fmt::format("unknown read kind {}", static_cast<int>(read.kind)));
  }
  if (read.kind == ReadKind::range) {
    decoder(read.range_end);
  }
  return read;
}

}  // namespace quorate
