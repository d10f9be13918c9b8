#pragma once

#include <cstdint>
#include <span>

namespace quorate {

// The arguments and the outcome of one pread().
struct FileRead {
  int descriptor = -1;
  std::uint64_t offset = 0;
  std::span<char> buffer;
  // The byte count, or the negated error number.
  std::int64_t result = 0;
};

// Performs the reads concurrently, and returns when all have a result. May suspend the fiber.
using FileReader = void (*)(std::span<FileRead> reads);

}  // namespace quorate
