#pragma once

// Keeps a transaction from losing forever to nearer or shorter ones. Reservations travel as markers
// in the log. See docs/transactions.md.

#include <string>
#include <string_view>

#include "transaction/transaction_services.h"
#include "transaction/workspace.h"

namespace quorate {

// The reservations that concern one call of commit(). Destruction ends the transaction's own one,
// unless record_loss() has passed it on to the retry.
class CommitReservation {
 public:
  // Takes over the history and the reservation of the attempt that `transaction` retries.
  CommitReservation(TransactionServices& services, const Workspace& workspace,
                    TransactionClient* client, std::optional<MonotonicTime> start_time,
                    MonotonicTime commit_time);
  ~CommitReservation();
  CommitReservation(const CommitReservation&) = delete;
  CommitReservation& operator=(const CommitReservation&) = delete;

  // Before the first submission. Waits for the end of at most one other reservation.
  void wait_for_reserved_keys();
  // Reserves keys for this attempt only, and waits until that is active. Assigns the id.
  void reserve_keys(Reservation reservation);
  // Whether the transaction has a reservation that has not timed out.
  [[nodiscard]] bool is_held() const;
  // After a lost commit. Reserves keys for the retry if the transaction is starving.
  void record_loss(std::string_view conflicting_key);

 private:
  void release_keys();
  void replace_reservation(Reservation reservation);
  void reserve_for_retry();

  TransactionServices& services_;
  const Workspace& workspace_;
  TransactionClient* client_;
  bool is_retried_by_client_;
  LossHistory history_;
  bool is_reservation_for_one_attempt_ = false;
};

// Returns false if `payload` is another module's.
bool apply_reservation_marker(TransactionServices& manager, std::string_view payload);

}  // namespace quorate
