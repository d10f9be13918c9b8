#include "transaction/statement_frame.h"

#include <algorithm>
#include <utility>

#include "common/assert.h"
#include "transaction/direct_workspace.h"
#include "transaction/transaction_state.h"

namespace quorate {

ReadView::ReadView(Transaction& transaction, WritePosition write_position, bool is_for_cursor)
    : transaction_(transaction.state_.get()),
      write_position_(write_position),
      is_for_cursor_(is_for_cursor),
      lacks_grants_(transaction_->lacks_grants),
      follows_lock_(transaction_->statement_run == StatementRun::speculative &&
                    (lacks_grants_ || transaction_->locks.has_unrequested_locks())) {
  transaction_->views.push_back(this);
  transaction_->has_view_after_grant |= lacks_grants_;
}

ReadView::~ReadView() {
  if (transaction_ != nullptr) {
    auto& views = transaction_->views;
    *std::find(views.rbegin(), views.rend(), this) = views.back();
    views.pop_back();
  }
}

StatementFrame::StatementFrame(Transaction& transaction, const ReadView* view,
                               const RetryController* controller)
    : transaction_(transaction.state_.get()),
      parent_(transaction_->frame),
      view_(view),
      controller_(controller),
      write_position_(transaction_->writes.get_position()) {
  QUORATE_ASSERT(view == nullptr || view->transaction_ == transaction_,
                 "the frame's view belongs to another transaction");
  if (transaction_->is_in_statement()) {
    outermost_ = parent_->outermost_;
    is_in_write_ = parent_->is_in_write_ || view == nullptr;
  } else {
    transaction_->begin_statement_reads();
  }
  transaction_->frame = this;
  if (view != nullptr && view->write_position_.write_count != write_position_.write_count) {
    write_position_ = view->write_position_;
    transaction_->record_effect(Effect::outdated_view);
  }
}

StatementFrame::~StatementFrame() {
  QUORATE_ASSERT(transaction_ == nullptr || transaction_->frame == this,
                 "a frame ends before its nested frame");
  if (transaction_ != nullptr) {
    transaction_->frame = parent_;
    if (outermost_ == this) {
      transaction_->statement_run = StatementRun::optimistic;
    }
  }
}

void Transaction::State::record_effect(Effect effect) {
  if (is_speculating() && is_irreversible(effect)) [[unlikely]] {
    request_retry(RetryReason::abandoned_speculation);
    QUORATE_ASSERT(!can_discard_statement(get_retry_state(RetryReason::abandoned_speculation)),
                   "a speculative run has an irreversible effect");
  }
  for (StatementFrame* affected = frame; affected != frame->outermost_->parent_;
       affected = affected->parent_) {
    affected->effects_ |= {effect};
  }
}

void Transaction::State::detach_views() {
  for (ReadView* view : views) {
    view->transaction_ = nullptr;
  }
}

bool Transaction::State::is_view_in_frame(const ReadView& view) const {
  for (const StatementFrame* active = frame; active != nullptr; active = active->parent_) {
    if (active->view_ == &view) {
      return true;
    }
  }
  return false;
}

RetryState Transaction::State::get_retry_state(RetryReason reason) const {
  const StatementFrame& outermost = *frame->outermost_;
  if (outermost.controller_ == nullptr) {
    return {};
  }
  RetryState state = outermost.controller_->get_retry_state(reason);
  state.statement_effects |= outermost.effects_;
  state.is_read_committed = is_read_committed();
  state.is_final_run &= is_locking_run();
  state.can_refresh_snapshot =
      is_read_committed() || std::ranges::all_of(views, [this](const ReadView* view) {
        return view->earlier_snapshot_ || is_view_in_frame(*view);
      });
  return state;
}

Recovery Transaction::State::request_retry(RetryReason reason) {
  const Recovery recovery = choose_recovery(reason, get_retry_state(reason));
  if (recovery == Recovery::retry_statement || recovery == Recovery::retry_transaction) {
    throw RetryRequest(reason, recovery);
  }
  return recovery;
}

void Transaction::record_effect(Effect effect) {
  state_->record_effect(effect);
}

EffectSet Transaction::get_statement_effects() const {
  return is_direct() ? state_.direct->get_statement_effects() : state_->get_statement_effects();
}

bool Transaction::is_in_statement() const {
  return state_->is_in_statement();
}

bool Transaction::is_in_query() const {
  return is_direct() || state_->get_view() != nullptr;
}

bool Transaction::may_view_precede_catalog() const {
  const State& state = *state_;
  return state.get_visible_snapshot(Visibility::statement_start)->get_catalog_version() !=
             state.snapshot->get_catalog_version() ||
         (state.writes.has_catalog_writes() &&
          state.get_visible_position(Visibility::statement_start).write_count !=
              state.writes.get_position().write_count);
}

void Transaction::request_retry(RetryReason reason) {
  if (state_->request_retry(reason) == Recovery::validate_reads) {
    validate_reads(ReadScope::all);
  }
}

void Transaction::State::require_retry(RetryReason reason) {
  request_retry(reason);
  try {
    // Finds the key, which the client's retry can then lock.
    compare_with_snapshot(*get_latest_snapshot());
  } catch (const ConflictError& conflict) {
    record_conflict(conflict);
    throw;
  }
  throw ConflictError({}, {}, snapshot->get_sequence_number());
}

void Transaction::require_retry(RetryReason reason) {
  state_->require_retry(reason);
}

}  // namespace quorate
