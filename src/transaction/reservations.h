#pragma once

// Keeps a transaction that its client retries from losing forever to nearer or shorter ones.
// Reservations travel as markers in the log. See docs/transactions.md.

#include <string>
#include <string_view>

#include "transaction/transaction_state.h"

namespace quorate {

// Before a submission. Waits for the end of at most one other client's reservation.
void wait_for_reserved_keys(Transaction::State& transaction);
// After a lost commit. If it reserves keys, it waits until the reservation is active.
void reserve_if_starving(Transaction::State& transaction, const std::string& conflicting_key);
// After a successful commit.
void end_reservation(Transaction::State& transaction);

// Returns false if `payload` is another module's.
bool apply_reservation_marker(TransactionManager::State& manager, std::string_view payload);

}  // namespace quorate
