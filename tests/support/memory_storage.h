#pragma once

#include <memory>

#include "storage/storage.h"

namespace quorate {

// A deterministic Storage without files or threads, for simulations and tests. It keeps every row
// version, and flushes only when told to.
class MemoryStorage : public Storage {
 public:
  // Makes a pending request_flush() take effect. Returns false if none is within the flush limit.
  virtual bool complete_requested_flush() = 0;
  // While it is true, flush() only requests a flush, instead of waiting for the limit.
  [[nodiscard]] virtual bool exceeds_flush_limit() const = 0;
  // Returns to the flushed state, as a restart does.
  virtual void drop_unflushed_state() = 0;
  // An independent storage with the flushed state, as a copy of the disk would be.
  [[nodiscard]] virtual std::unique_ptr<MemoryStorage> copy_flushed_state() const = 0;
};

std::unique_ptr<MemoryStorage> make_memory_storage();

}  // namespace quorate
