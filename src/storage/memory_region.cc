#include "storage/memory_region.h"

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <new>

#include <absl/base/dynamic_annotations.h>
#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include "common/assert.h"
#include "common/disk_reserve.h"
#include "common/page_population.h"

namespace quorate {
namespace {

// A region that stays below this size is not worth a huge page.
constexpr std::size_t small_page_prefix_size = std::size_t{1} << 20U;

}  // namespace

MemoryRegion::MemoryRegion(std::size_t size, bool uses_huge_pages, std::size_t checksum_block_size)
    : data_(static_cast<char*>(mmap(nullptr, size, PROT_READ | PROT_WRITE,
                                    MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0))),
      size_(size),
      checksums_(0, checksum_block_size) {
  if (data_ == MAP_FAILED) {
    throw std::bad_alloc();
  }
  if (uses_huge_pages && size > small_page_prefix_size) {
    madvise(data_ + small_page_prefix_size, size - small_page_prefix_size, MADV_HUGEPAGE);
  }
}

MemoryRegion::~MemoryRegion() {
  munmap(data_, size_);
}

void MemoryRegion::populate(std::size_t size) {
  const std::scoped_lock lock(population_mutex_);
  if (size = std::min(size, size_); size > populated_size_) {
    populate_pages({data_ + populated_size_, data_ + size});
    populated_size_ = size;
  }
}

void MemoryRegion::release_unused_pages(std::size_t used_size) {
  const auto page_size = static_cast<std::size_t>(getpagesize());
  const std::size_t kept_size =
      std::min(size_, (used_size + page_size - 1) / page_size * page_size);
  const std::scoped_lock lock(population_mutex_);
  madvise(data_ + kept_size, size_ - kept_size, MADV_DONTNEED);
  populated_size_ = std::min(populated_size_, kept_size);
}

void MemoryRegion::collapse_to_huge_pages(std::size_t offset, std::size_t size) {
  // MADV_COLLAPSE of Linux 6.1, which glibc 2.36 does not define.
  constexpr int collapse_advice = 25;
  // The kernel skips partly covered huge pages, and data_ need not start at one.
  constexpr std::size_t huge_page_size = std::size_t{2} << 20U;
  const std::size_t begin = offset - std::min(offset, huge_page_size);
  const std::size_t end = std::min(size_, offset + size);
  madvise(data_ + begin, end - begin, MADV_HUGEPAGE);
  madvise(data_ + begin, end - begin, collapse_advice);
}

absl::Status MemoryRegion::map_copy(const std::filesystem::path& directory, std::string_view bytes,
                                    WritePacer* pacer) {
  const std::size_t used_size = bytes.size();
  const auto make_error = [&] {
    return absl::ErrnoToStatus(errno, fmt::format("cannot spill to {}", directory.string()));
  };
  const int descriptor = open(directory.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600);
  if (descriptor < 0) {
    return make_error();
  }
  const absl::Cleanup close_descriptor = [descriptor] { close(descriptor); };
  if (!has_room_for_temporary_data(descriptor, used_size)) {
    return absl::ResourceExhaustedError(
        fmt::format("the disk of {} has no room for {} bytes beyond its reserve",
                    directory.string(), used_size));
  }
  for (std::size_t offset = 0; offset < used_size;) {
    const std::size_t size = std::min(used_size - offset, WritePacer::piece_size);
    if (pacer != nullptr) {
      pacer->wait_before_write(size);
    }
    const ssize_t written_size = write(descriptor, &bytes[offset], size);
    if (written_size < 0 && errno != EINTR) {
      return make_error();
    }
    // Starts the write-back, whose errors the final sync reports.
    sync_file_range(descriptor, static_cast<off_t>(offset), static_cast<off_t>(size),
                    SYNC_FILE_RANGE_WRITE);
    offset += std::max<ssize_t>(written_size, 0);
  }
  // A failed write-back must surface while the memory still holds the bytes.
  if (fdatasync(descriptor) != 0) {
    return make_error();
  }
  checksums_.record_blocks(0, bytes);
  spilled_size_.store(used_size, std::memory_order_release);
  const std::scoped_lock lock(population_mutex_);
  populated_size_ = size_;
  // ThreadSanitizer counts a mapping as a write, but concurrent readers see the same bytes.
  ABSL_ANNOTATE_IGNORE_WRITES_BEGIN();
  // A failed MAP_FIXED may have removed the old mapping, so it cannot be reported and survived.
  const void* mapping = mmap(data_, used_size, PROT_READ, MAP_SHARED | MAP_FIXED, descriptor, 0);
  ABSL_ANNOTATE_IGNORE_WRITES_END();
  QUORATE_ASSERT(mapping == data_, "cannot map used_size={} bytes: {}", used_size,
                 std::strerror(errno));
  return absl::OkStatus();
}

bool MemoryRegion::is_file_intact(std::size_t offset, std::size_t size) const {
  const std::string_view file(data_, spilled_size_.load(std::memory_order_acquire));
  return file.empty() || (offset < file.size() && checksums_.is_range_intact(file, offset, size));
}

}  // namespace quorate
