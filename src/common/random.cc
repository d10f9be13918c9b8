#include "common/random.h"

#include <cerrno>

#include <unistd.h>

#include "common/assert.h"

namespace quorate {

// Constructing a std::random_device takes tens of microseconds in a virtual machine.
std::uint64_t generate_random_id() {
  std::uint64_t value = 0;
  while (value == 0) {
    const int result = getentropy(&value, sizeof(value));
    QUORATE_ASSERT(result == 0, "getentropy() failed: errno={}", errno);
  }
  return value;
}

}  // namespace quorate
