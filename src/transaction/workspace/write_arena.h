#pragma once

#include <array>
#include <cstddef>
#include <filesystem>
#include <memory>
#include <memory_resource>
#include <string_view>
#include <vector>

#include "storage/memory_region.h"

namespace quorate {

// Throws TransactionError.
void throw_if_spill_failed(const absl::Status& status);
// Reads the region's whole file, if it has one. Throws StorageReadError if that is damaged.
void verify_spilled_region(const MemoryRegion& region);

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

  [[nodiscard]] bool has_full_region() const { return spilled_region_count_ + 1 < regions_.size(); }
  // Blocks. Makes the full regions read-only, and lets the kernel evict them. Throws
  // TransactionError if one cannot be written to `directory`.
  void spill_full_regions(const std::filesystem::path& directory);
  // The same for every region. Nothing may be allocated afterwards.
  void spill_all_regions(const std::filesystem::path& directory);
  // See verify_spilled_region().
  void verify_files() const;

 private:
  struct Region {
    std::unique_ptr<MemoryRegion> memory;
    std::size_t used_size = 0;
  };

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
  std::size_t spilled_region_count_ = 0;
};

}  // namespace quorate
