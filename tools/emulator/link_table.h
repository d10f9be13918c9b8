#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>

#include "common/file_descriptor.h"

namespace quorate::emulator {

inline constexpr std::size_t max_site_count = 16;

// One direction between two sites. Commands write the conditions, the forwarder the counters.
struct Link {
  std::atomic<std::int64_t> delay_microseconds = 0;
  std::atomic<double> loss_probability = 0;
  std::atomic<double> rate_bits_per_second = 0;  // Zero means unlimited.
  std::atomic<bool> is_cut = false;

  // Counted in packets of at most the MTU.
  std::atomic<std::uint64_t> forwarded_packet_count = 0;
  std::atomic<std::uint64_t> dropped_packet_count = 0;
  std::atomic<std::uint64_t> forwarded_byte_count = 0;
};

// Indexed by source site, then destination site.
using Links = std::array<std::array<Link, max_site_count>, max_site_count>;

// The links of one emulator, in a file that the forwarder and the commands map into memory. The
// forwarder holds a lock on the file for as long as it runs. Methods throw std::runtime_error.
class LinkTable {
 public:
  // Fails if a forwarder already runs in `directory`.
  static LinkTable create(const std::filesystem::path& directory);
  // Empty unless a forwarder runs in `directory`.
  static std::optional<LinkTable> open(const std::filesystem::path& directory);

  [[nodiscard]] Links& get_links() const { return *links_; }
  void wait_for_forwarder_exit() const;

 private:
  struct Unmapper {
    void operator()(Links* links) const;
  };

  explicit LinkTable(FileDescriptor file);

  FileDescriptor file_;
  std::unique_ptr<Links, Unmapper> links_;
};

}  // namespace quorate::emulator
