#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <thread>

#include <absl/functional/function_ref.h>

#include "storage/database.h"
#include "storage/layer_stack.h"
#include "storage/row_cache_loader.h"

namespace quorate {

// Writes sealed tables to the database and through the row cache, on a thread of its own. Between
// flushes it loads the cache and frees retired tables. Thread-safe.
class Flusher {
 public:
  // The references must outlive the flusher.
  Flusher(LayerStack& layers, RetiredTables& retired, WritePacer& pacer, std::size_t cache_size,
          const DiskStorageOptions& options)
      : layers_(layers),
        retired_(retired),
        pacer_(pacer),
        cache_size_(cache_size),
        handle_stored_state_(options.handle_stored_state) {}
  ~Flusher();

  // Makes `database` the whole state, and the previous one obsolete. The first call starts the
  // thread. One thread at a time.
  absl::Status switch_database(std::shared_ptr<Database> database);
  [[nodiscard]] std::shared_ptr<Database> get_database() const;
  // No flush overlaps the call of `action`.
  void run_between_flushes(absl::FunctionRef<void(Database&)> action);
  // See Storage.
  void stop_waiting_for_disk_space() { waits_for_disk_space_ = false; }

 private:
  void run_thread(const std::stop_token& stop_token);
  absl::Status flush_oldest_table();
  bool continue_loading_cache();

  LayerStack& layers_;
  RetiredTables& retired_;
  WritePacer& pacer_;
  const std::size_t cache_size_;
  const std::function<void(const StorageState&)> handle_stored_state_;
  std::atomic<bool> waits_for_disk_space_ = true;

  // Held while the database's contents change or must not. Guards the members below.
  std::mutex ingestion_mutex_;
  std::shared_ptr<RowCache> cache_;
  RowCacheLoader cache_loader_;
  // Since the last flush that succeeded.
  bool was_disk_full_ = false;
  std::shared_ptr<const Snapshot> flushed_snapshot_;
  // Either mutex suffices to read it.
  std::shared_ptr<Database> database_;
  mutable std::mutex database_mutex_;
  std::jthread thread_;
};

}  // namespace quorate
