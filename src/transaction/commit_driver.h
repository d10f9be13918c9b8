#pragma once

#include "transaction/locks/transaction_locks.h"
#include "transaction/options.h"

namespace quorate {

// Performs the actions of a CommitProtocol, suspending the fiber for each. See
// Transaction::commit().
CommitResult drive_commit(RunningTransaction& transaction, TransactionLocks& locks,
                          const CommitOptions& options);

}  // namespace quorate
