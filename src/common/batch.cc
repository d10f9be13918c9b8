#include "common/batch.h"

#include <xxhash.h>

#include "common/assert.h"
#include "common/codec.h"

namespace quorate {
namespace {

// Layout, little-endian: checksum:8 size:4 version:1 kind:1 epoch:8 first_sequence_number:8
// entry_count:4 timestamp:8 payload. The checksum is XXH3 of everything after it.
// A negative timestamp is the complement of the real one, and precedes expiry_lag:8. With another
// version, release 0.5.0 would take the log for damaged before it refuses its cluster version.
constexpr std::uint8_t format_version = 1;
constexpr std::size_t checksum_size = sizeof(std::uint64_t);

std::uint64_t compute_checksum(std::string_view batch_bytes) {
  return XXH3_64bits(batch_bytes.data() + checksum_size, batch_bytes.size() - checksum_size);
}

}  // namespace

Batch::Batch(const BatchHeader& header, std::string_view payload) : header_(header) {
  const std::size_t size = get_header_size() + payload.size();
  QUORATE_ASSERT(size <= max_size && header.entry_count > 0, "size={} entry_count={}", size,
                 header.entry_count);
  std::string bytes;
  bytes.reserve(size);
  bytes.resize(checksum_size);
  Encoder encoder(bytes);
  encoder.write_fixed(static_cast<std::uint32_t>(size));
  encoder.write_fixed(format_version);
  encoder.write_fixed(static_cast<std::uint8_t>(header.kind));
  encoder.write_fixed(header.epoch.value);
  encoder.write_fixed(header.first_sequence_number.value);
  encoder.write_fixed(header.entry_count);
  const std::int64_t timestamp = header.timestamp.time_since_epoch().count();
  encoder.write_fixed(has_expiry_lag() ? ~timestamp : timestamp);
  if (has_expiry_lag()) {
    encoder.write_fixed(std::int64_t{header.expiry_lag.count()});
  }
  encoder.write_raw(payload);
  const std::uint64_t checksum = compute_checksum(bytes);
  std::memcpy(bytes.data(), &checksum, checksum_size);
  bytes_ = SharedBytes(std::move(bytes));
}

std::size_t Batch::read_declared_size(std::string_view bytes) {
  return Decoder(bytes.substr(checksum_size)).read_fixed<std::uint32_t>();
}

std::optional<Batch> Batch::parse_prefix(const SharedBytes& bytes) {
  if (bytes.size() < header_size) {
    return std::nullopt;
  }
  Decoder decoder(bytes);
  const auto checksum = decoder.read_fixed<std::uint64_t>();
  const auto size = decoder.read_fixed<std::uint32_t>();
  if (size < header_size || size > bytes.size()) {
    return std::nullopt;
  }
  Batch batch;
  batch.bytes_ = bytes.share_subview(bytes.get_view().substr(0, size));
  if (checksum != compute_checksum(batch.bytes_.get_view()) ||
      decoder.read_fixed<std::uint8_t>() != format_version) {
    return std::nullopt;
  }
  BatchHeader& header = batch.header_;
  header.kind = static_cast<BatchKind>(decoder.read_fixed<std::uint8_t>());
  header.epoch.value = decoder.read_fixed<std::uint64_t>();
  header.first_sequence_number.value = decoder.read_fixed<std::uint64_t>();
  header.entry_count = decoder.read_fixed<std::uint32_t>();
  const auto timestamp = decoder.read_fixed<std::int64_t>();
  const bool has_lag = timestamp < 0;
  header.timestamp = WallTime(Duration(has_lag ? ~timestamp : timestamp));
  if (has_lag && size >= header_size + sizeof(Duration)) {
    header.expiry_lag = Duration(decoder.read_fixed<std::int64_t>());
  }
  if (header.kind > BatchKind::view || header.entry_count == 0 ||
      (has_lag && header.expiry_lag <= Duration::zero())) {
    return std::nullopt;
  }
  return batch;
}

std::vector<Batch> parse_batches(SharedBytes bytes, SequenceNumber last_sequence_number) {
  std::vector<Batch> batches;
  while (!bytes.empty()) {
    std::optional<Batch> batch = Batch::parse_prefix(bytes);
    if (!batch) {
      throw DecodeError("a batch is truncated or fails its checksum");
    }
    if (batch->get_header().first_sequence_number > last_sequence_number) {
      break;
    }
    bytes = bytes.share_subview(bytes.get_view().substr(batch->get_bytes().size()));
    batches.push_back(*std::move(batch));
  }
  return batches;
}

SharedBytes truncate_batches(const SharedBytes& bytes, SequenceNumber last_sequence_number) {
  std::size_t byte_count = 0;
  for (const Batch& batch : parse_batches(bytes, last_sequence_number)) {
    byte_count += batch.get_bytes().size();
  }
  return bytes.share_subview(bytes.get_view().substr(0, byte_count));
}

}  // namespace quorate
