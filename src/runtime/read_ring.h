#pragma once

#include <span>

#include "common/file_read.h"

namespace quorate {

// Suspends the current fiber until the reads have their results. The reads that the fibers of one
// EpollLoop start during one turn of the loop share one system call. Returns false, having done
// nothing, outside such a fiber or where the kernel refuses io_uring. `client` only identifies the
// session that waits, and is null for a prefetch.
[[nodiscard]] bool try_read_through_ring(std::span<FileRead> reads, const void* client);

}  // namespace quorate
