#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include <sys/resource.h>

namespace quorate {

// The descriptors that clients' sockets and temporary files may not have: for the log, table files,
// peers and HTTP.
struct DescriptorReserve {
  DescriptorReserve() {
    rlimit open_file_limit{};
    getrlimit(RLIMIT_NOFILE, &open_file_limit);
    limit = std::min<std::size_t>(open_file_limit.rlim_cur, INT32_MAX);
    count = std::max(limit / 4, std::min<std::size_t>(limit / 4 * 3, 1024));
  }

  // The kernel returns the lowest free descriptor, so a high one means that most of the reserve is
  // taken.
  [[nodiscard]] bool is_nearly_exhausted(int new_descriptor) const {
    return static_cast<std::size_t>(new_descriptor) >= limit - count / 4;
  }

  std::size_t limit;
  std::size_t count;
};

}  // namespace quorate
