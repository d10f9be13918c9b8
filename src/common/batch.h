#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "common/identifiers.h"
#include "common/shared_bytes.h"
#include "common/time.h"

namespace quorate {

enum class BatchKind : std::uint8_t {
  data,  // entry_count entries, opaque below `replication`
  view,  // one view entry
};

struct BatchHeader {
  BatchKind kind = BatchKind::data;
  Epoch epoch;
  SequenceNumber first_sequence_number;
  std::uint32_t entry_count = 1;
  // The cluster's clock. The time of an entry is the maximum over the log up to it.
  WallTime timestamp;
  // How far the expiry clock is behind `timestamp`. Zero below cluster version 6, and for a view.
  Duration expiry_lag{0};
};

// Consecutive entries of one epoch: the unit that is ordered, sent, logged, acknowledged, truncated
// and applied. The sequencer encodes a batch once; the same checksummed bytes are on every wire
// and in every log, so batch boundaries are identical on all nodes. Copies share the buffer.
class Batch {
 public:
  // Without an expiry lag.
  static constexpr std::size_t header_size = 42;
  static constexpr std::size_t max_size = std::size_t{1} << 28U;

  Batch() = default;
  Batch(const BatchHeader& header, std::string_view payload);

  // Returns the batch at the start of `bytes`, sharing the buffer, or nullopt if `bytes` is
  // truncated or fails the checksum.
  static std::optional<Batch> parse_prefix(const SharedBytes& bytes);
  // Returns the unverified total size that a header declares.
  // Precondition: bytes.size() >= header_size.
  static std::size_t read_declared_size(std::string_view bytes);

  [[nodiscard]] const BatchHeader& get_header() const { return header_; }
  [[nodiscard]] const SharedBytes& get_bytes() const { return bytes_; }
  [[nodiscard]] std::string_view get_payload() const {
    return bytes_.get_view().substr(get_header_size());
  }
  [[nodiscard]] LogPosition get_last_position() const {
    return {header_.epoch, header_.first_sequence_number + (header_.entry_count - 1)};
  }

 private:
  [[nodiscard]] bool has_expiry_lag() const { return header_.expiry_lag != Duration::zero(); }
  [[nodiscard]] std::size_t get_header_size() const {
    return header_size + (has_expiry_lag() ? sizeof(Duration) : 0);
  }

  BatchHeader header_;
  SharedBytes bytes_;
};

// Both take concatenated batches, as Log::read() returns them, keep those through
// last_sequence_number, and share the buffer. They throw DecodeError.
std::vector<Batch> parse_batches(SharedBytes bytes,
                                 SequenceNumber last_sequence_number = {~std::uint64_t{0}});
SharedBytes truncate_batches(const SharedBytes& bytes, SequenceNumber last_sequence_number);

}  // namespace quorate
