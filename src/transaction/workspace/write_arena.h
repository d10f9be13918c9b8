#pragma once

#include <array>
#include <cstddef>
#include <filesystem>
#include <memory>
#include <memory_resource>
#include <string_view>
#include <vector>

#include <absl/container/btree_map.h>

#include "storage/memory_region.h"

namespace quorate {

// Every access to a spilled write verifies the blocks around it.
inline constexpr std::size_t write_checksum_block_size = 1024;

// Throws TransactionError.
void throw_if_spill_failed(const absl::Status& status);
// Reads the region's whole file, if it has one. Throws StorageReadError if that is damaged.
void verify_spilled_region(const MemoryRegion& region);
// The same for the `size` bytes at `address`, which lie in `region`.
void verify_spilled_bytes(const MemoryRegion& region, const void* address, std::size_t size);
[[noreturn]] void throw_damaged_file_error();

// Monotonic memory for one transaction. Beyond the first megabytes it consists of regions that can
// be moved to files, and that are released off the calling thread. Not thread-safe.
class WriteArena final : public std::pmr::memory_resource {
 public:
  explicit WriteArena(std::size_t max_heap_size = std::size_t{4} << 20U)
      : max_heap_size_(max_heap_size) {}
  ~WriteArena() override;
  WriteArena(const WriteArena&) = delete;
  WriteArena& operator=(const WriteArena&) = delete;

  [[nodiscard]] std::string_view copy_bytes(std::string_view bytes);
  [[nodiscard]] std::size_t get_requested_size() const { return requested_size_; }

  [[nodiscard]] bool has_full_region() const {
    return spilled_regions_.size() + 1 < regions_.size();
  }
  // Blocks. Makes the full regions read-only, and lets the kernel evict them. Throws
  // TransactionError if one cannot be written to `directory`.
  void spill_full_regions(const std::filesystem::path& directory);
  // The same for every region. Nothing may be allocated afterwards.
  void spill_all_regions(const std::filesystem::path& directory);
  // See verify_spilled_region().
  void verify_files() const;
  // Call it immediately before reading bytes of the arena. Throws StorageReadError if their file is
  // damaged. Thread-safe while the arena does not change.
  void verify_bytes(const void* address, std::size_t size) const {
    if (!spilled_regions_.empty()) [[unlikely]] {
      verify_file_bytes(address, size);
    }
  }
  void verify_bytes(std::string_view bytes) const { verify_bytes(bytes.data(), bytes.size()); }
  // Whether it has memory that is, or may later be, in a file.
  [[nodiscard]] bool has_regions() const { return !regions_.empty(); }

 private:
  struct Region {
    std::unique_ptr<MemoryRegion> memory;
    std::size_t used_size = 0;
  };

  void verify_file_bytes(const void* address, std::size_t size) const;
  void spill_next_region(const std::filesystem::path& directory);
  void* do_allocate(std::size_t size, std::size_t alignment) override;
  void do_deallocate(void*, std::size_t, std::size_t) override {}
  [[nodiscard]] bool do_is_equal(const memory_resource& other) const noexcept override {
    return this == &other;
  }

  // Most transactions need no other memory.
  alignas(std::max_align_t) std::array<std::byte, 896> initial_block_;
  std::pmr::monotonic_buffer_resource heap_{initial_block_.data(), initial_block_.size()};
  std::size_t max_heap_size_;
  std::size_t requested_size_ = 0;
  std::vector<Region> regions_;
  // The first of regions_, by their end address.
  absl::btree_map<const void*, const MemoryRegion*> spilled_regions_;
};

}  // namespace quorate
