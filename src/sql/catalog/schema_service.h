#pragma once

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
class ChangeWorkers;
class FunctionRegistry;
class NodeMemory;
class SequenceAllocator;
class StatisticsService;

// Describes a virtual table for SchemaService. Everyone may read it.
[[nodiscard]] Relation make_virtual_table(Oid schema_oid, std::string name,
                                          const std::vector<RecordField>& columns,
                                          VirtualRowProducer row_producer);

// Adds nextval, format_type, pg_get_expr and the other functions that read the catalog. They need
// a SchemaSession.
void register_catalog_functions(FunctionRegistry& registry);

// The schema state that a node's sessions share. Thread-safe.
class SchemaService {
 public:
  // `transaction_manager` and `memory`, which limits background work unless it is null, must
  // outlive the service. `virtual_tables`, such as quorate.nodes, are added to those of pg_catalog
  // and information_schema.
  explicit SchemaService(TransactionManager& transaction_manager,
                         std::vector<Relation> virtual_tables = {}, NodeMemory* memory = nullptr);
  ~SchemaService();

  // Returns the catalog that `transaction` sees, its own changes included. Takes no lock and reads
  // no storage unless the version differs from that of this thread's previous call.
  [[nodiscard]] std::shared_ptr<const Catalog> get_catalog(Transaction& transaction);

  // Compares every index with its table's rows on the latest snapshot, and describes each one that
  // differs. Blocks for as long as reading them takes; `check_interrupts` may throw to stop it.
  [[nodiscard]] std::vector<std::string> check_all_indexes(
      std::function<void()> check_interrupts = {});

  // Pending changes then continue only through their sessions.
  void stop_change_supervisor();

  [[nodiscard]] TransactionManager& get_transaction_manager() { return transaction_manager_; }
  [[nodiscard]] CatalogCache& get_catalog_cache() { return *catalog_cache_; }
  [[nodiscard]] SequenceAllocator& get_sequence_allocator() { return *sequence_allocator_; }
  [[nodiscard]] ChangeWorkers& get_change_workers() { return *change_workers_; }
  [[nodiscard]] ChangeSupervisor& get_change_supervisor() { return *change_supervisor_; }
  [[nodiscard]] NodeMemory* find_memory() { return memory_; }
  [[nodiscard]] StatisticsService& get_statistics_service() { return *statistics_service_; }

 private:
  TransactionManager& transaction_manager_;
  NodeMemory* memory_;
  std::unique_ptr<CatalogCache> catalog_cache_;
  std::unique_ptr<SequenceAllocator> sequence_allocator_;
  std::unique_ptr<StatisticsService> statistics_service_;
  std::unique_ptr<ChangeWorkers> change_workers_;
  std::unique_ptr<ChangeSupervisor> change_supervisor_;
};

}  // namespace quorate::sql
