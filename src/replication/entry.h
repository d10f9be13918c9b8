#pragma once

// The entries of a data batch. Every submission becomes exactly one entry, a rejected one too, so
// an origin learns each outcome by applying the log, once what caused it is stable.

#include <cstdint>
#include <string>
#include <string_view>

#include "common/codec.h"
#include "replication/submission.h"

namespace quorate {

enum class EntryKind : std::uint8_t {
  commit,     // `detail` is a forwarded request's result
  barrier,    // also ordered by an idle sequencer, without an origin
  marker,     // `detail` is its payload
  rejection,  // `detail` is the encoded Verdict
  declined,
  staged_commit,  // `detail` is the encoded StagedMutations
};

struct Entry {
  EntryKind kind = EntryKind::barrier;
  SubmissionId id;
  std::string_view mutations;
  std::string_view detail;
};

inline void append_entry(std::string& payload, const Entry& entry) {
  Encoder encoder(payload);
  encoder.write_fixed(entry.id.boot.value);
  encoder(entry.id.counter, entry.kind, entry.mutations, entry.detail);
}

// Throws DecodeError.
inline Entry read_entry(Decoder& decoder) {
  Entry entry;
  entry.id.boot.value = decoder.read_fixed<std::uint64_t>();
  decoder(entry.id.counter, entry.kind, entry.mutations, entry.detail);
  if (entry.kind > EntryKind::staged_commit) {
    throw DecodeError(fmt::format("unknown entry kind {}", static_cast<int>(entry.kind)));
  }
  return entry;
}

}  // namespace quorate
