#include "transaction/workspace/write_arena.h"

#include <algorithm>

#include <absl/base/config.h>
#ifdef ABSL_HAVE_ADDRESS_SANITIZER
#include <sanitizer/asan_interface.h>
#endif

#include "runtime/fiber.h"
#include "transaction/errors.h"
#include "transaction/snapshot_reads.h"

namespace quorate {
namespace {

constexpr std::size_t region_size = std::size_t{4} << 20U;

}  // namespace

void throw_if_spill_failed(const absl::Status& status) {
  if (absl::IsResourceExhausted(status)) {
    throw DiskFullError(std::string(status.message()));
  }
  if (!status.ok()) {
    throw StorageReadError(std::string(status.message()));
  }
}

void throw_damaged_file_error() {
  throw StorageReadError("a temporary file with the transaction's writes is damaged");
}

void verify_spilled_bytes(const MemoryRegion& region, const void* address, std::size_t size) {
  if (!region.is_file_intact(static_cast<const char*>(address) - region.get_data(), size)) {
    throw_damaged_file_error();
  }
}

void verify_spilled_region(const MemoryRegion& region) {
  if (!region.is_file_intact()) {
    throw_damaged_file_error();
  }
  yield_if_time_slice_expired();
}

// Unmapping a gigabyte would hold up the thread's other fibers for a tenth of a second.
WriteArena::~WriteArena() {
#ifdef ABSL_HAVE_ADDRESS_SANITIZER
  // A B-tree poisons its unused slots, and is not destroyed before its arena.
  __asan_unpoison_memory_region(initial_block_.data(), initial_block_.size());
#endif
  if (!regions_.empty()) {
    post_to_reader_thread([regions = std::move(regions_)]() mutable { regions.clear(); });
  }
}

void* WriteArena::do_allocate(std::size_t size, std::size_t alignment) {
  requested_size_ += size;
  if (requested_size_ <= max_heap_size_) [[likely]] {
    return heap_.allocate(size, alignment);
  }
  std::size_t offset =
      regions_.empty() ? 0 : (regions_.back().used_size + alignment - 1) & ~(alignment - 1);
  if (regions_.empty() || offset + size > regions_.back().memory->get_size()) {
    regions_.push_back({std::make_unique<MemoryRegion>(
        std::max(size, region_size), /*uses_huge_pages=*/false, write_checksum_block_size)});
    offset = 0;
  }
  regions_.back().used_size = offset + size;
  return regions_.back().memory->get_data() + offset;
}

std::string_view WriteArena::copy_bytes(std::string_view bytes) {
  if (bytes.empty()) {
    return {};
  }
  auto* copy = static_cast<char*>(allocate(bytes.size(), 1));
  std::ranges::copy(bytes, copy);
  return {copy, bytes.size()};
}

void WriteArena::spill_next_region(const std::filesystem::path& directory) {
  Region& region = regions_[spilled_regions_.size()];
  throw_if_spill_failed(region.memory->spill_to_file(directory, region.used_size));
  spilled_regions_[region.memory->get_data() + region.used_size] = region.memory.get();
}

void WriteArena::spill_full_regions(const std::filesystem::path& directory) {
  while (has_full_region()) {
    spill_next_region(directory);
  }
}

void WriteArena::spill_all_regions(const std::filesystem::path& directory) {
  while (spilled_regions_.size() < regions_.size()) {
    spill_next_region(directory);
  }
}

void WriteArena::verify_files() const {
  for (std::size_t index = 0; index < spilled_regions_.size(); ++index) {
    verify_spilled_region(*regions_[index].memory);
  }
}

void WriteArena::verify_file_bytes(const void* address, std::size_t size) const {
  if (const auto region = spilled_regions_.upper_bound(address);
      region != spilled_regions_.end() && !std::less<>()(address, region->second->get_data())) {
    verify_spilled_bytes(*region->second, address, size);
  }
}

}  // namespace quorate
