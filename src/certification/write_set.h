#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/codec.h"
#include "common/identifiers.h"
#include "common/mutation.h"
#include "common/time.h"

namespace quorate {

// What a transaction submits for ordering.
struct WriteSet {
  // Sent to the sequencer only. Made by begin_read_set() and append_read().
  std::string read_set;
  // Kept in the log. Made by append_mutation(); may be empty. Every key written is certified too.
  std::string mutations;
  // `mutations` is an encoded StagedMutations, and the read-set covers the keys written.
  bool is_staged = false;

  void serialize(auto& archive) { archive(read_set, mutations, is_staged); }
};

struct ReadSetHeader {
  SequenceNumber snapshot_sequence_number;
  // The earliest deadline of a certified row: ordering the write-set at or after it is a conflict.
  WallTime earliest_expiry = no_expiry;
};

enum class ReadKind : std::uint8_t {
  key,        // conflicts with any write of `key`
  existence,  // conflicts only with a removal of `key`
  range,      // conflicts with any write in [key, range_end)
};

struct CertifiedRead {
  ReadKind kind = ReadKind::key;
  std::string_view key;
  std::string_view range_end;

  // The rule of certification: whether a concurrent `mutation` invalidates this read.
  [[nodiscard]] bool conflicts_with(const Mutation& mutation) const {
    if (mutation.kind == MutationKind::discard_range) {
      return false;
    }
    if (kind == ReadKind::range) {
      return KeyRange{key, range_end}.contains(mutation.key);
    }
    return mutation.key == key && (kind == ReadKind::key || mutation.kind == MutationKind::remove);
  }
  friend bool operator==(const CertifiedRead&, const CertifiedRead&) = default;
};

[[nodiscard]] std::string begin_read_set(const ReadSetHeader& header);
void append_read(std::string& read_set, const CertifiedRead& read);

// A read-set is a header followed by reads. Both functions throw DecodeError.
ReadSetHeader decode_read_set_header(Decoder& decoder);
CertifiedRead decode_read(Decoder& decoder);

}  // namespace quorate
