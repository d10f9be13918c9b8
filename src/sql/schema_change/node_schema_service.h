#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "sql/catalog/job_attempts.h"
#include "sql/catalog/schema_service.h"
#include "sql/table/index_check.h"

namespace quorate::sql {

// What sql/session implements. It is the same for every statement and for work without a client.
struct SessionFeatures {
  const FunctionRegistry& functions;
  std::unique_ptr<RoutineRunner> (&create_routine_runner)(StatementContext&);
  // Such as pg_settings. They are added to those of pg_catalog and information_schema.
  std::vector<Relation> virtual_tables;
};

// Owns the parts of a node's SchemaService.
class NodeSchemaService final : public SchemaService {
 public:
  // `transaction_manager` and `memory`, which limits background work unless it is null, must
  // outlive the service.
  NodeSchemaService(TransactionManager& transaction_manager, SessionFeatures features,
                    NodeMemory* memory = nullptr, JobAttemptStore attempt_store = {});
  ~NodeSchemaService() override;

  // Compares every index with its table's rows on the latest snapshot. Blocks for as long as
  // reading them takes; `check_interrupts` may throw to stop it. If `is_periodic`, it skips the
  // tables whose checks are suspended.
  [[nodiscard]] IndexReport check_all_indexes(
      const std::function<void()>& check_interrupts = [] {}, std::size_t thread_count = 1,
      bool is_periodic = false);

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
  [[nodiscard]] JobAttempts& get_job_attempts() override { return job_attempts_; }
  [[nodiscard]] NodeMemory* find_memory() override { return memory_; }
  [[nodiscard]] StatisticsService& get_statistics_service() override {
    return *statistics_service_;
  }
  [[nodiscard]] const FunctionRegistry& get_standalone_functions() const override {
    return features_.functions;
  }
  [[nodiscard]] std::unique_ptr<RoutineRunner> create_routine_runner(
      StatementContext& context) const override;

 private:
  [[nodiscard]] bool is_table_dropped(Oid table_oid);

  TransactionManager& transaction_manager_;
  SessionFeatures features_;
  NodeMemory* memory_;
  JobAttempts job_attempts_;
  std::unique_ptr<CatalogCache> catalog_cache_;
  std::unique_ptr<SequenceAllocator> sequence_allocator_;
  std::unique_ptr<StatisticsService> statistics_service_;
  std::unique_ptr<ChangeSupervisor> change_supervisor_;
};

}  // namespace quorate::sql
