#pragma once

#include <memory>

#include <absl/functional/function_ref.h>

#include "sql/session/statements/statement_environment.h"

namespace quorate::sql {

// Makes changes of a session's settings transactional. Not thread-safe.
class TransactionSettings {
 public:
  struct Checkpoint {
    std::shared_ptr<const Settings> current;
    std::shared_ptr<const Settings> initial;
    std::shared_ptr<const Settings> post_commit;
  };

  explicit TransactionSettings(StatementEnvironment& environment) : environment_(environment) {}

  // Applies `change` until the transaction ends or, unless `is_local`, beyond its commit.
  void change_settings(bool is_local, absl::FunctionRef<void(Settings&)> change);
  [[nodiscard]] Checkpoint create_checkpoint() const {
    return {environment_.share_settings(), initial_settings_, post_commit_settings_};
  }
  void restore_checkpoint(const Checkpoint& checkpoint);
  // The same, but the custom settings that were added since stay defined.
  void roll_back_to(const Checkpoint& checkpoint);
  void finish_transaction(bool is_committed) {
    if (initial_settings_) {
      roll_back_to({.current = is_committed ? post_commit_settings_ : initial_settings_});
    }
  }

 private:
  StatementEnvironment& environment_;
  std::uint64_t change_count_ = 0;
  // Both are null until the transaction changes a setting.
  std::shared_ptr<const Settings> initial_settings_;
  std::shared_ptr<const Settings> post_commit_settings_;
};

}  // namespace quorate::sql
