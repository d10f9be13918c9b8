#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "sql/catalog/schema_service.h"

namespace quorate::sql {

// Owns the parts of a node's SchemaService.
class NodeSchemaService final : public SchemaService {
 public:
  // `transaction_manager` and `memory`, which limits background work unless it is null, must
  // outlive the service. `virtual_tables`, such as quorate.nodes, are added to those of pg_catalog
  // and information_schema.
  explicit NodeSchemaService(TransactionManager& transaction_manager,
                             std::vector<Relation> virtual_tables = {},
                             NodeMemory* memory = nullptr);
  ~NodeSchemaService() override;

  // Compares every index with its table's rows on the latest snapshot, and describes each one that
  // differs. Blocks for as long as reading them takes; `check_interrupts` may throw to stop it.
  [[nodiscard]] std::vector<std::string> check_all_indexes(
      std::function<void()> check_interrupts = {}, std::size_t thread_count = 1);

  // Pending changes then continue only through their sessions.
  void stop_change_supervisor();

  [[nodiscard]] std::shared_ptr<const Catalog> get_catalog(Transaction& transaction) override;
  [[nodiscard]] TransactionManager& get_transaction_manager() override {
    return transaction_manager_;
  }
  [[nodiscard]] CatalogCache& get_catalog_cache() override { return *catalog_cache_; }
  [[nodiscard]] SequenceAllocator& get_sequence_allocator() override {
    return *sequence_allocator_;
  }
  [[nodiscard]] ChangeSupervisor& get_change_supervisor() override { return *change_supervisor_; }
  [[nodiscard]] NodeMemory* find_memory() override { return memory_; }
  [[nodiscard]] StatisticsService& get_statistics_service() override {
    return *statistics_service_;
  }
  [[nodiscard]] const FunctionRegistry& get_standalone_functions() const override;

 private:
  TransactionManager& transaction_manager_;
  NodeMemory* memory_;
  std::unique_ptr<CatalogCache> catalog_cache_;
  std::unique_ptr<SequenceAllocator> sequence_allocator_;
  std::unique_ptr<StatisticsService> statistics_service_;
  std::unique_ptr<ChangeSupervisor> change_supervisor_;
};

}  // namespace quorate::sql
