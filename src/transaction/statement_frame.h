#pragma once

#include <memory>

#include "common/effect_set.h"
#include "transaction/statement/retry_policy.h"
#include "transaction/transaction.h"

namespace quorate {

class ReadSet;

// The rows that one query sees for all its life: a snapshot, and the transaction's writes before a
// position. While it exists, it pins the transaction's snapshot, except at READ COMMITTED. It may
// outlive its transaction. Not thread-safe.
class ReadView {
 public:
  // With `is_for_cursor`, other statements may run while the view exists.
  ReadView(Transaction& transaction, WritePosition write_position, bool is_for_cursor);
  // Sees all writes so far.
  explicit ReadView(Transaction& transaction)
      : ReadView(transaction, transaction.get_write_position(), /*is_for_cursor=*/false) {}
  ReadView(const ReadView&) = delete;
  ReadView& operator=(const ReadView&) = delete;
  ~ReadView();

  // False once the transaction has been destroyed.
  [[nodiscard]] bool is_valid() const { return transaction_ != nullptr; }
  // See follows_lock_.
  [[nodiscard]] bool follows_lock() const { return follows_lock_; }

 private:
  friend class StatementFrame;
  friend struct Transaction::State;

  Transaction::State* transaction_;
  WritePosition write_position_;
  bool is_for_cursor_;
  // The snapshot may lack the commit of an earlier holder of a lock that preceded the view.
  bool lacks_grants_;
  // The same, or an earlier write has yet to request its locks, in a speculative run that has not
  // been validated.
  bool follows_lock_;
  // Both are null until the transaction leaves the view's snapshot.
  std::shared_ptr<const Snapshot> earlier_snapshot_;
  ReadSet* earlier_reads_ = nullptr;
};

// One run of a statement. While it exists, the transaction reads through its view and adds effects
// to it. Frames nest, and end in the reverse order. Not thread-safe.
class StatementFrame {
 public:
  // `view` is null for a utility statement, which follows the transaction's snapshot. A frame
  // without a `controller` is not retried, and a nested frame has none. All three must outlive the
  // frame.
  StatementFrame(Transaction& transaction, const ReadView* view,
                 const RetryController* controller = nullptr);
  StatementFrame(const StatementFrame&) = delete;
  StatementFrame& operator=(const StatementFrame&) = delete;
  ~StatementFrame();

  // Includes the effects of nested frames.
  [[nodiscard]] EffectSet get_effects() const { return effects_; }

 private:
  friend struct Transaction::State;

  // The frame of a transaction that runs no statement. It sees none of the transaction's writes.
  StatementFrame() = default;

  Transaction::State* transaction_ = nullptr;
  StatementFrame* parent_ = nullptr;
  StatementFrame* outermost_ = this;
  const ReadView* view_ = nullptr;
  const RetryController* controller_ = nullptr;
  // Visibility::statement_start sees the writes before it.
  WritePosition write_position_;
  EffectSet effects_;
  // This frame or an enclosing one runs a plan that writes or locks, or a routine's utility
  // statement.
  bool is_in_write_ = false;
};

// A frame with a new view, for a query that runs to its end at once.
class QueryFrame {
 public:
  explicit QueryFrame(Transaction& transaction) : view_(transaction), frame_(transaction, &view_) {}

 private:
  ReadView view_;
  StatementFrame frame_;
};

}  // namespace quorate
