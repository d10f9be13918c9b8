#pragma once

// The entries of a data batch. Every submission becomes exactly one entry, a rejected one too, so
// an origin learns each outcome by applying the log, once what caused it is stable.

#include <cstdint>
#include <string>
#include <string_view>

#include "common/batch.h"
#include "common/codec.h"
#include "replication/submission.h"

namespace quorate {

// Beyond this difference, the log's timestamp and the clocks count as disagreeing.
inline constexpr Duration max_clock_disagreement = std::chrono::seconds(1);
// Beyond this one, the log records the later time too. Less is the noise of reading two clocks.
inline constexpr Duration max_unrecorded_clock_difference = std::chrono::milliseconds(1);
// Beyond this change of the sequencer's wall clock against its monotonic one, the log records a
// step.
inline constexpr Duration max_unrecorded_clock_step = std::chrono::milliseconds(100);

enum class EntryKind : std::uint8_t {
  commit,     // `detail` is a forwarded request's result
  barrier,    // also ordered by the sequencer, without an origin; see read_latest_time()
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

// The latest time at which `batch` may have been ordered. While the clocks disagree, or the
// timestamp is ahead of them, a batch starts with a barrier whose `detail` is that time. Throws
// DecodeError.
inline WallTime read_latest_time(const Batch& batch) {
  if (batch.get_header().kind == BatchKind::data) {
    Decoder decoder(batch.get_payload());
    if (const Entry entry = read_entry(decoder);
        entry.kind == EntryKind::barrier && !entry.detail.empty()) {
      return decode<WallTime>(entry.detail);
    }
  }
  return batch.get_header().timestamp;
}

// By how much the clocks have stepped ahead just before `batch`, or back if negative. That is the
// `detail` of a second barrier, after the one with the latest time. Throws DecodeError.
inline Duration read_clock_step(const Batch& batch) {
  if (batch.get_header().kind == BatchKind::data && batch.get_header().entry_count > 1) {
    Decoder decoder(batch.get_payload());
    read_entry(decoder);
    if (const Entry entry = read_entry(decoder);
        entry.kind == EntryKind::barrier && !entry.detail.empty()) {
      return decode<Duration>(entry.detail);
    }
  }
  return Duration::zero();
}

}  // namespace quorate
