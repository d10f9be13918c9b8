#pragma once

#include <optional>
#include <string_view>

#include "certification/key_interval_set.h"
#include "transaction/read_set.h"
#include "transaction/write_buffer.h"

namespace quorate {

// The keys whose change by another commit aborts a transaction. The transaction must not read or
// write while this exists.
class CertifiedKeys {
 public:
  CertifiedKeys(const ReadSet& reads, const WriteBuffer& writes);

  // Returns a key of the encoded `mutations` of one commit that conflicts. Throws DecodeError.
  [[nodiscard]] std::optional<std::string_view> find_conflict(std::string_view mutations) const;
  // False if no change within `interval` conflicts.
  [[nodiscard]] bool intersects(KeyInterval interval) const;

 private:
  const WriteBuffer& writes_;
  // Conflict with every write.
  KeyIntervalSet observed_;
  // Conflict with a removal.
  KeyIntervalSet referenced_;
};

}  // namespace quorate
