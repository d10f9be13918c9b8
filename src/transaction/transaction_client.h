#pragma once

#include <cstdint>

#include <absl/functional/function_ref.h>

#include "common/time.h"

namespace quorate {

// The connection that runs a transaction. Called only on the transaction's thread.
class TransactionClient {
 public:
  virtual ~TransactionClient() = default;

  // Whether the running statement is canceled or has timed out. Polled while a transaction waits.
  [[nodiscard]] virtual bool is_interrupted() const = 0;
  // Throws the client's own error. Called after is_interrupted() returned true, and only while the
  // transaction is known to have written nothing.
  [[noreturn]] virtual void throw_interruption() = 0;

  // Whether the connection is ending. That interrupts only waits for locks.
  [[nodiscard]] virtual bool is_abandoned() const { return false; }
  // Called before a read of more than 1 MiB fills its buffer. May throw.
  virtual void admit_wide_read() {}
  // Zero means none.
  [[nodiscard]] virtual Duration get_lock_timeout() const { return {}; }
  [[nodiscard]] virtual std::int32_t get_process_id() const { return 0; }
  // Another session may now be granted the lock. Called on any thread; must not block.
  virtual void handle_advisory_lock_loss() {}
  // A read has missed the caches. Calls `wait`, which performs it, and may prefetch other reads.
  virtual void wait_for_disk(absl::FunctionRef<void()> wait) { wait(); }
};

// `client` may be null. Precondition: no submission that could commit the transaction is undecided.
inline void throw_if_interrupted(TransactionClient* client) {
  if (client != nullptr && client->is_interrupted()) {
    client->throw_interruption();
  }
}

}  // namespace quorate
