#pragma once

#include "transaction/options.h"
#include "transaction/transaction_locks.h"

namespace quorate {

// Performs the actions of a CommitProtocol, suspending the fiber for each. See
// Transaction::commit().
CommitResult drive_commit(RunningTransaction& transaction, TransactionLocks& locks,
                          const CommitOptions& options);

}  // namespace quorate
