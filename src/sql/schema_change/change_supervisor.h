#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <future>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <thread>

#include "sql/catalog/descriptors.h"
#include "sql/ddl/temporary_objects.h"

namespace quorate {
class Snapshot;
class Transaction;
}  // namespace quorate

namespace quorate::sql {

class SchemaService;
struct ValueSettings;

// A node that takes the change over evaluates its CHECK constraints under `settings`.
void store_change_settings(Transaction& transaction, Oid pending_oid,
                           const ValueSettings& settings);

// Continues the online changes whose node has failed. Every node runs one. It stores a heartbeat
// for each slow change that runs on its own node, and takes over a change whose stored progress and
// heartbeat have not moved for a few seconds. Thread-safe.
class ChangeSupervisor {
 public:
  // `service` must outlive the supervisor.
  explicit ChangeSupervisor(SchemaService& service);
  ~ChangeSupervisor() { stop_threads(); }

  // Enclose the time in which this node runs a change.
  void add_local_change(Oid pending_oid);
  void remove_local_change(Oid pending_oid);
  // The changes that it has taken over stay pending.
  void stop_threads();

  // The supervisor also drops the abandoned ones.
  TemporarySchemaRegistry temporary_schemas;
  // A session that ends meanwhile leaves its change pending instead of removing it.
  std::atomic<bool> is_node_draining = false;

 private:
  struct Observation {
    // The change's rows under make_progress_key().
    std::string stored_state;
    // Since when they have been the same.
    std::optional<MonotonicTime> time;
  };

  // Returns false if the supervisor is stopping.
  [[nodiscard]] bool wait_unless_stopping(Duration duration);
  void throw_if_stopping() const;
  void supervise_changes();
  void drop_temporary_schemas();
  void inspect_changes();
  // Updates `observation`, which is that of the previous call.
  void inspect_change(Oid table_oid, Oid pending_oid, Observation& observation);
  [[nodiscard]] bool is_local_change(Oid pending_oid);
  void run_takeover(Oid table_oid, Oid pending_oid, Oid role_oid, bool is_cancelled);

  SchemaService& service_;
  std::mutex mutex_;
  std::condition_variable stop_requested_;
  std::atomic<bool> is_stopping_ = false;
  // Guarded by mutex_.
  std::multiset<Oid> local_oids_;
  // Only thread_ uses these two. Each takeover has a thread, so that a slow one delays no other.
  std::map<Oid, Observation> observations_;
  std::list<std::future<void>> takeovers_;
  std::thread thread_;
  // It may wait for locks and run routines, which must not delay the heartbeats.
  std::thread cleanup_thread_;
};

// Appends the mutations that make supervisors remove, instead of continue, the changes that are
// pending in `snapshot`.
void append_change_cancellations(std::string& mutations, const Snapshot& snapshot);

}  // namespace quorate::sql
