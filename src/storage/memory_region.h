#pragma once

#include <atomic>
#include <cstddef>
#include <filesystem>
#include <mutex>

#include <absl/status/status.h>

#include "storage/block_checksums.h"
#include "storage/write_pacer.h"

namespace quorate {

// Contiguous zeroed address space. Only touched pages use memory.
class MemoryRegion {
 public:
  // Huge pages suit a region that fills from its start. Throws std::bad_alloc.
  MemoryRegion(std::size_t size, bool uses_huge_pages,
               std::size_t checksum_block_size = BlockChecksums::default_block_size);
  ~MemoryRegion();
  MemoryRegion(const MemoryRegion&) = delete;
  MemoryRegion& operator=(const MemoryRegion&) = delete;

  [[nodiscard]] char* get_data() const { return data_; }
  [[nodiscard]] std::size_t get_size() const { return size_; }

  // Takes the page faults of the first `size` bytes now, unless an earlier call has or the region
  // is spilled. Concurrent users are unaffected.
  void populate(std::size_t size);
  [[nodiscard]] std::size_t get_populated_size() {
    const std::scoped_lock lock(population_mutex_);
    return populated_size_;
  }
  // Frees the pages after the first used_size bytes, which nobody may use. They read as zero again.
  void release_unused_pages(std::size_t used_size);
  // Backs a range with huge pages, pages already touched included, where the kernel can. It ends
  // with the region at the latest. Concurrent users are unaffected.
  void collapse_to_huge_pages(std::size_t offset, std::size_t size);
  // Moves the first `used_size` bytes to an unnamed file in `directory`, mapped read-only at the
  // same address, so that the kernel can evict them. Concurrent readers are unaffected.
  absl::Status spill_to_file(const std::filesystem::path& directory, std::size_t used_size,
                             WritePacer* pacer = nullptr) {
    return map_copy(directory, {data_, used_size}, pacer);
  }
  // The same, but the region then starts with a copy of `bytes`.
  absl::Status map_copy(const std::filesystem::path& directory, std::string_view bytes,
                        WritePacer* pacer = nullptr);

  [[nodiscard]] bool is_spilled() const {
    return spilled_size_.load(std::memory_order_acquire) > 0;
  }
  // Whether the file returns the bytes that were written to [offset, offset + size), by default to
  // all of it. True without a file.
  [[nodiscard]] bool is_file_intact(std::size_t offset = 0,
                                    std::size_t size = max_checked_size) const;

 private:
  static constexpr std::size_t max_checked_size = SIZE_MAX / 2;

  char* data_;
  std::size_t size_;
  // Publishes checksums_.
  std::atomic<std::size_t> spilled_size_ = 0;
  BlockChecksums checksums_;
  std::mutex population_mutex_;
  std::size_t populated_size_ = 0;
};

}  // namespace quorate
