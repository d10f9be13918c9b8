#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

#include "transaction/locks/held_locks.h"
#include "transaction/locks/lock_requester.h"

namespace quorate {

class Transaction;

// Runs a finished statement again in `replay`, and returns whether its reply is the same. Throws
// only the client's interruption.
using StatementRerun = absl::AnyInvocable<bool(Transaction& replay) const>;
// Its result may be null.
using RerunFactory = absl::FunctionRef<StatementRerun()>;

// A commit of a READ COMMITTED block transfers each updated row to a block of the same node that
// waits to update it. That successor continues before the commit is stable, with a pending update.
//
// The invariant: a pending update commits only directly after the submission whose value it has
// read, and no reply depends on that value. See journal/lock-transfers.md. Not thread-safe.
class LockTransfers {
 public:
  // All three must outlive it.
  LockTransfers(RunningTransaction& transaction, LockRequester& requester, HeldLocks& held_locks)
      : transaction_(transaction), requester_(requester), held_locks_(held_locks) {}

  // These are for a successor.

  // The running statement has only updated the row `key`, and waits with `request_number`. Repeats
  // it on the offered value. Returns false, without an effect, if its reply would differ.
  [[nodiscard]] bool try_accept_offer(std::uint64_t request_number, std::string_view key,
                                      TransferOffer offer, StatementRerun rerun);
  [[nodiscard]] bool has_pending_updates() const { return !updates_.empty(); }
  [[nodiscard]] bool is_pending_key(std::string_view key) const;
  // Zero without a pending update.
  [[nodiscard]] std::uint64_t get_last_request_number() const {
    return updates_.empty() ? 0 : updates_.back().request_number;
  }
  // Call between two runs. Waits for the grants, and moves to a snapshot that follows them. Repeats
  // each update whose row has another value there. Throws ConflictError if its reply would differ.
  void resolve_updates();
  // Their writes have been undone.
  void erase_updates_after(std::uint64_t position);

  // These are for a commit.

  // Call before its first submission, which must be neither staged nor replayed.
  void reserve_successors();
  void add_to_claim(LockClaim& claim) const;
  // Call after each submission, so that the successors' submissions follow it.
  void send_offers();

 private:
  struct PendingUpdate {
    std::uint64_t request_number = 0;
    std::string key;
    TransferOffer offer;
    // The statement's.
    std::shared_ptr<const Snapshot> snapshot;
    StatementRerun rerun;
  };
  struct Successor {
    std::uint64_t request_number = 0;
    // The token is zero once it has been sent.
    TransferOffer offer;
  };

  // Replaces the written value by the result of `update` on a row with `old_value`. `source` is the
  // snapshot that has that row, or null for an offer.
  [[nodiscard]] bool try_repeat_update(const PendingUpdate& update, std::string_view old_value,
                                       const Snapshot* source);
  void reserve_successor(const std::string& key, const LockTicket& ticket);

  RunningTransaction& transaction_;
  LockRequester& requester_;
  HeldLocks& held_locks_;
  // Ascending by request number.
  std::vector<PendingUpdate> updates_;
  std::vector<Successor> successors_;
};

}  // namespace quorate
