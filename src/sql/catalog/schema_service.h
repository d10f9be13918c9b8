#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <vector>

#include "sql/catalog/catalog.h"

namespace quorate {
class Transaction;
class TransactionManager;
}  // namespace quorate

namespace quorate::sql {

class CatalogCache;
class ChangeSupervisor;
class FunctionRegistry;
class JobAttempts;
class NodeMemory;
class RoutineRunner;
class SequenceAllocator;
class StatisticsService;

// The schema state that a node's sessions share. Thread-safe. NodeSchemaService implements it.
class SchemaService {
 public:
  virtual ~SchemaService() = default;

  // Returns the catalog that `transaction` sees, its own changes included. Takes no lock and reads
  // no storage unless the version differs from that of this thread's previous call.
  [[nodiscard]] virtual std::shared_ptr<const Catalog> get_catalog(Transaction& transaction) = 0;

  [[nodiscard]] virtual TransactionManager& get_transaction_manager() = 0;
  [[nodiscard]] virtual CatalogCache& get_catalog_cache() = 0;
  [[nodiscard]] virtual SequenceAllocator& get_sequence_allocator() = 0;
  [[nodiscard]] virtual ChangeSupervisor& get_change_supervisor() = 0;
  [[nodiscard]] virtual JobAttempts& get_job_attempts() = 0;
  [[nodiscard]] virtual NodeMemory* find_memory() = 0;
  [[nodiscard]] virtual StatisticsService& get_statistics_service() = 0;
  // Every function. Those that need a client's session throw 0A000 without one.
  [[nodiscard]] virtual const FunctionRegistry& get_standalone_functions() const = 0;
  [[nodiscard]] virtual std::unique_ptr<RoutineRunner> create_routine_runner(
      StatementContext& context) const = 0;

  // This node allocates no OID below `oid` any more, even if a rollback frees it.
  void reserve_oids_below(Oid oid) {
    for (Oid current = min_free_oid;
         current < oid && !min_free_oid.compare_exchange_weak(current, oid);) {
    }
  }
  std::atomic<Oid> min_free_oid = 0;
  // Changes whenever the cluster is restored, recovered or started from copies. Set before any use.
  std::function<std::uint64_t()> get_history_id = [] { return 0; };
};

}  // namespace quorate::sql
