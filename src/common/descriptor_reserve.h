#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <string>

#include <fmt/format.h>
#include <sys/resource.h>

namespace quorate {

// Each instance stands for one open table file of the process. Thread-safe.
class TableFileCounter {
 public:
  TableFileCounter() { ++count; }
  TableFileCounter(const TableFileCounter&) = delete;
  TableFileCounter& operator=(const TableFileCounter&) = delete;
  ~TableFileCounter() { --count; }

  [[nodiscard]] static std::size_t get_count() { return count; }

 private:
  static inline std::atomic<std::size_t> count = 0;
};

// The descriptors that clients' sockets and temporary files may not have: for the log, table files,
// peers and HTTP. It grows with the table files, so do not keep an instance.
struct DescriptorReserve {
  explicit DescriptorReserve(std::size_t file_count = TableFileCounter::get_count())
      : table_file_count(file_count) {
    rlimit open_file_limit{};
    getrlimit(RLIMIT_NOFILE, &open_file_limit);
    limit = std::min<std::size_t>(open_file_limit.rlim_cur, INT32_MAX);
    count = std::max(limit / 4, std::min<std::size_t>(limit / 4 * 3, 1024));
  }

  [[nodiscard]] std::size_t count_client_descriptors() const {
    return limit - std::min(limit, std::max(count, count / 2 + table_file_count));
  }
  // The kernel returns the lowest free descriptor, so a high one means that most of the reserve is
  // taken.
  [[nodiscard]] bool is_nearly_exhausted(int new_descriptor) const {
    return static_cast<std::size_t>(new_descriptor) >= limit - count / 4;
  }
  [[nodiscard]] std::string describe_shortage() const {
    return fmt::format(
        "open_file_limit={} leaves {} descriptors for clients beside table_file_count={}; raise "
        "the hard limit (ulimit -Hn, or LimitNOFILE in systemd)",
        limit, count_client_descriptors(), table_file_count);
  }

  std::size_t limit;
  std::size_t table_file_count;
  // The least that is reserved. Half of it remains for other uses than the present table files.
  std::size_t count;
};

}  // namespace quorate
