#pragma once

#include <cstdint>
#include <string_view>

#include "common/mutation.h"

namespace quorate {

// One uncommitted write. It and its bytes are immutable, and live as long as their WriteBuffer.
struct BufferedWrite {
  Mutation mutation;
  // See Transaction::put_increment(). Empty for other writes.
  std::string_view increment;
  // Positions are not reused after a rollback.
  std::uint32_t position = 0;
  const BufferedWrite* previous_version = nullptr;
  const BufferedWrite* previous_write = nullptr;
};

struct WriteIndexEntry {
  std::string_view key;
  // Null for a key whose writes were all rolled back.
  const BufferedWrite* latest_write = nullptr;
};

}  // namespace quorate
