#pragma once

#include <atomic>
#include <condition_variable>
#include <cstddef>
#include <mutex>
#include <stop_token>
#include <thread>

#include "sql/catalog/schema_service.h"

namespace quorate::sql {

class CommitHistory;

// Prepares the catalog of an earlier release for sessions, and then verifies its tables in the
// background. Every node has one, and any of them may commit the next step. See
// journal/inherited-tables.md and journal/oldest-rolling-upgrade.md. Thread-safe.
class UpgradeService {
 public:
  // `functions` are all those that a definition can call.
  UpgradeService(SchemaService& schema_service, const FunctionRegistry& functions);

  // Call before admitting a session. Waits for the steps of preparation.h, the conversion of all
  // definitions and the rules of version 5. Returns at once if the catalog does not exist. Throws
  // TransactionError if this node cannot commit, and 57P03 if the last step has failed.
  void wait_until_prepared();

 private:
  struct CatalogJob;

  void run_jobs(const std::stop_token& stop_token);
  // Returns false if the thread must stop. A session that waits for the preparation ends the sleep.
  [[nodiscard]] bool sleep_between_steps(Duration duration, const std::stop_token& stop_token);
  // Returns whether it has committed a step.
  [[nodiscard]] bool run_preparation_step();
  // Returns false once nothing is left. Each failed step passes the turn to another table.
  [[nodiscard]] bool commit_verification_step(CommitHistory& history, std::size_t failure_count,
                                              const std::stop_token& stop_token);

  // Returns whether it has committed a step.
  [[nodiscard]] bool run_catalog_step(CatalogJob& job, const std::stop_token& stop_token);

  SchemaService& schema_service_;
  const FunctionRegistry& functions_;
  std::atomic<bool> is_prepared_ = false;
  std::atomic<bool> has_failed_step_ = false;
  std::mutex mutex_;
  std::condition_variable_any step_requested_;
  // Guarded by mutex_.
  bool is_step_requested_ = false;
  std::jthread thread_;
};

}  // namespace quorate::sql
