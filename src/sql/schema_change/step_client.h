#pragma once

#include <exception>
#include <functional>

#include "runtime/fiber.h"
#include "sql/types/sql_error.h"
#include "transaction/transaction_client.h"

namespace quorate::sql {

// Ends the lock waits of an online change's step. Its commit is not interrupted, because that would
// leave the outcome unknown.
class StepClient final : public TransactionClient {
 public:
  // Without `session`, it polls `check_interrupts`, which may be empty. That of a fiber may yield,
  // so it cannot be polled.
  StepClient(TransactionClient* session, const std::function<void()>& check_interrupts,
             Duration lock_timeout)
      : session_(session),
        check_interrupts_(get_current_fiber() == nullptr ? check_interrupts : nullptr),
        lock_timeout_(lock_timeout) {}

  [[nodiscard]] bool is_interrupted() const override { return false; }
  [[nodiscard]] bool is_abandoned() const override {
    if (session_ != nullptr) {
      return session_->is_interrupted();
    }
    try {
      if (check_interrupts_) {
        check_interrupts_();
      }
    } catch (...) {
      interruption_ = std::current_exception();
    }
    return interruption_ != nullptr;
  }
  [[noreturn]] void throw_interruption() override {
    if (session_ != nullptr) {
      session_->throw_interruption();
    }
    if (interruption_ == nullptr) {
      throw SqlError(SqlState::lock_not_available, "canceling statement due to lock timeout");
    }
    std::rethrow_exception(interruption_);
  }
  [[nodiscard]] Duration get_lock_timeout() const override { return lock_timeout_; }
  [[nodiscard]] std::int32_t get_process_id() const override {
    return session_ != nullptr ? session_->get_process_id() : 0;
  }

 private:
  TransactionClient* session_;
  std::function<void()> check_interrupts_;
  Duration lock_timeout_;
  mutable std::exception_ptr interruption_;
};

}  // namespace quorate::sql
