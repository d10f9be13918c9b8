#pragma once

// How a READ COMMITTED transaction continues after a CompatibleChange. See
// journal/bugs/online-changes-beside-long-blocks.md.

#include "transaction/transaction_state.h"

namespace quorate {

// Makes the keys that the transaction has certified so far renewable. Call it between statements,
// or once the running statement's writes are locked and its reads validated: a statement that has
// yet to lock its table must run again with the new definition instead.
void select_renewable_reads(Transaction::State& state);

// Whether a write plan of the transaction's snapshot lacks an index or constraint of `later`.
[[nodiscard]] bool has_outdated_write_plans(const Transaction::State& state, const Snapshot& later);

// Call before `later` replaces the snapshot, after the validation of the reads.
void adopt_compatible_changes(Transaction::State& state, const Snapshot& later);

}  // namespace quorate
