#pragma once

#include "transaction/options.h"
#include "transaction/transaction_client.h"
#include "transaction/transaction_services.h"
#include "transaction/workspace.h"

namespace quorate {

struct CommitRequest {
  TransactionServices& services;
  Workspace& workspace;
  // May be null.
  TransactionClient* client = nullptr;
  // When the transaction began. Set only if TransactionOptions::is_retried_by_client.
  std::optional<MonotonicTime> start_time;
};

// Performs the actions of a CommitProtocol, suspending the fiber for each. See
// Transaction::commit().
CommitResult drive_commit(const CommitRequest& request, const CommitOptions& options);

}  // namespace quorate
