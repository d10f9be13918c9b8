#pragma once

// A row's value in RocksDB: varint(sequence number * 2 + has deadline), the deadline as eight bytes
// if there is one, then the value.

#include <string>
#include <string_view>

#include "common/codec.h"
#include "storage/snapshot.h"

namespace quorate {

inline void encode_stored_value(std::string& stored_value, const StoredRow& row) {
  stored_value.clear();
  Encoder encoder(stored_value);
  const bool has_expiry = row.version.expiry != no_expiry;
  encoder.write_varint(row.version.sequence_number.value * 2 + (has_expiry ? 1 : 0));
  if (has_expiry) {
    encoder.write_fixed(row.version.expiry.time_since_epoch().count());
  }
  encoder.write_raw(row.value);
}

// Throws DecodeError, which RocksDB's block checksums rule out.
inline StoredRow decode_stored_value(std::string_view key, std::string_view stored_value) {
  Decoder decoder(stored_value);
  const std::uint64_t header = decoder.read_varint();
  StoredRow row{.key = key, .version = {SequenceNumber{header / 2}}};
  if (header % 2 == 1) {
    row.version.expiry = WallTime(Duration(decoder.read_fixed<Duration::rep>()));
  }
  row.value = decoder.get_remaining();
  return row;
}

}  // namespace quorate
