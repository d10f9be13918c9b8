#pragma once

#include <cstdint>
#include <string_view>

#include "common/mutation.h"

namespace quorate {

// One uncommitted write. It and its bytes are immutable, and live as long as their WriteBuffer.
struct BufferedWrite {
  Mutation mutation;
  // Positions are not reused after a rollback.
  std::uint32_t position = 0;
  const BufferedWrite* previous_version = nullptr;
  const BufferedWrite* previous_write = nullptr;
};

struct WriteIndexEntry {
  std::string_view key;
  // Null for a key whose writes were all rolled back.
  const BufferedWrite* latest_write = nullptr;
  // A sorted run's copy of a small mutation of latest_write, or empty. Writes lie in the order in
  // which they were made, so reading all of them by key would take one disk read each.
  std::string_view encoded_mutation;
  bool is_from_run = false;

  // Precondition: latest_write is not null. Valid as long as `key`.
  [[nodiscard]] Mutation get_mutation() const {
    return encoded_mutation.empty() ? latest_write->mutation
                                    : *MutationReader(encoded_mutation).begin();
  }
};

}  // namespace quorate
