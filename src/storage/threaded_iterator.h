#pragma once

#include <memory>

#include "storage/snapshot.h"

namespace quorate {

// Reads `source` on a thread of its own, at most about 2 MiB ahead of the caller. The thread
// inherits the caller's priority. Wide rows are not copied.
[[nodiscard]] std::unique_ptr<RowIterator> make_threaded_iterator(
    std::unique_ptr<RowIterator> source, const char* thread_name);

}  // namespace quorate
