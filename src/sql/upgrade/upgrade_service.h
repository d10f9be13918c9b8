#pragma once

#include <atomic>
#include <cstddef>
#include <stop_token>
#include <thread>

#include "sql/catalog/schema_service.h"

namespace quorate::sql {

class CommitHistory;

// Verifies the tables of earlier releases in the background, and converts their definitions. Every
// node has one, and any of them may commit the next step. See journal/inherited-tables.md.
// Thread-safe.
class UpgradeService {
 public:
  // `functions` are all those that a definition can call.
  UpgradeService(SchemaService& schema_service, const FunctionRegistry& functions);

  // Call before admitting a session; see preparation.h. Returns at once if the catalog does not
  // exist. Throws TransactionError if this node cannot commit.
  void prepare_inherited_tables();

 private:
  struct CatalogJob;

  void verify_inherited_tables(const std::stop_token& stop_token);
  // Returns false once nothing is left. Each failed step passes the turn to another table.
  [[nodiscard]] bool commit_verification_step(CommitHistory& history, std::size_t failure_count,
                                              const std::stop_token& stop_token);

  // Returns whether it has committed a step.
  [[nodiscard]] bool run_catalog_step(CatalogJob& job, const std::stop_token& stop_token);

  SchemaService& schema_service_;
  const FunctionRegistry& functions_;
  std::atomic<bool> is_prepared_ = false;
  // Concurrent steps would only conflict.
  std::atomic<bool> is_preparing_ = false;
  std::jthread thread_;
};

}  // namespace quorate::sql
