#pragma once

#include <functional>

#include "sql/catalog/database.h"
#include "sql/catalog/standalone_context.h"
#include "sql/ddl/catalog_editor.h"
#include "sql/feed/subscription_state.h"
#include "transaction/statement_frame.h"

namespace quorate::sql {

// The subscription was altered, or another worker has run. The worker starts again.
struct WorkerRestart : std::exception {};

// What all parts of one run of a worker share. Immutable.
struct WorkerSetup {
  SchemaService& service;
  // Thread-safe. Throws if the worker must end.
  std::function<void()> check_interrupts;
  Oid database_oid = 0;
  Subscription subscription;
};

// Runs transactions as the subscription's owner, one at a time. Not thread-safe.
class WorkerSession {
 public:
  explicit WorkerSession(const WorkerSetup& setup);

  // Rolls back the previous one. Throws WorkerRestart unless the subscription equals that of the
  // setup, which the commit certifies. With `snapshot`, the transaction is a replay on it.
  void begin_transaction(const std::shared_ptr<const Snapshot>* snapshot = nullptr);
  void commit_transaction();
  // Leaves the commit to the caller. Precondition: the transaction has not changed the catalog.
  [[nodiscard]] Transaction release_transaction();

  [[nodiscard]] StatementContext& get_context() { return standalone_.context; }
  [[nodiscard]] SubscriptionState read_state();
  void write_state(const SubscriptionState& state);
  void edit_subscription(CatalogEditor& editor, absl::FunctionRef<void(Subscription&)> edit) const;

 private:
  const WorkerSetup& setup_;
  // Last compared with that of the setup.
  std::uint64_t catalog_version_ = 0;
  std::optional<Transaction> transaction_;
  StandaloneContext standalone_;
  std::optional<StatementFrame> frame_;
};

}  // namespace quorate::sql
