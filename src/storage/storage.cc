#include "storage/storage.h"

#include <algorithm>

namespace quorate {
namespace {

WallTime complement_time(WallTime time) {
  return WallTime(Duration(~time.time_since_epoch().count()));
}

}  // namespace

// A negative timestamp is the complement of the real one, and the lag then ends the metadata. With
// a further field, release 0.5.0 would take the manifest for damaged before it refuses its version.
void StorageState::transfer_fields(Encoder& encoder) const {
  if (expiry_lag == Duration::zero()) {
    encoder(position, timestamp, metadata);
    return;
  }
  std::string extended_metadata = metadata;
  Encoder(extended_metadata).write_fixed(std::int64_t{expiry_lag.count()});
  encoder(position, complement_time(timestamp), extended_metadata);
}

void StorageState::transfer_fields(Decoder& decoder) {
  decoder(position, timestamp, metadata);
  expiry_lag = Duration::zero();
  if (timestamp < WallTime()) {
    timestamp = complement_time(timestamp);
    const std::size_t size = metadata.size() - std::min(metadata.size(), sizeof(std::int64_t));
    expiry_lag =
        Duration(Decoder(std::string_view(metadata).substr(size)).read_fixed<std::int64_t>());
    metadata.resize(size);
  }
}

}  // namespace quorate
