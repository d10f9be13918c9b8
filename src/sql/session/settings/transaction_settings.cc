#include "sql/session/settings/transaction_settings.h"

#include <algorithm>
#include <utility>

#include "sql/session/settings/settings_memory.h"

namespace quorate::sql {

void TransactionSettings::change_settings(bool is_local,
                                          absl::FunctionRef<void(Settings&)> change) {
  const auto copy_and_change = [this, change](const Settings& settings) {
    auto copy = std::make_shared<Settings>(settings);
    change(*copy);
    copy->version = ++change_count_;
    return charge_settings(environment_.get_engine().memory, std::move(copy));
  };
  if (!initial_settings_) {
    initial_settings_ = post_commit_settings_ = environment_.share_settings();
  }
  std::shared_ptr<const Settings> settings = copy_and_change(environment_.get_settings());
  if (!is_local) {
    post_commit_settings_ = post_commit_settings_ == environment_.share_settings()
                                ? settings
                                : copy_and_change(*post_commit_settings_);
  }
  environment_.use_settings(std::move(settings));
}

void TransactionSettings::restore_checkpoint(const Checkpoint& checkpoint) {
  environment_.use_settings(checkpoint.current);
  initial_settings_ = checkpoint.initial;
  post_commit_settings_ = checkpoint.post_commit;
}

void TransactionSettings::roll_back_to(const Checkpoint& checkpoint) {
  const std::shared_ptr<const Settings> discarded = environment_.share_settings();
  restore_checkpoint(checkpoint);
  const auto is_new_custom_setting = [&](const auto& entry) {
    return !find_setting_value(*checkpoint.current, entry.first);
  };
  if (discarded != checkpoint.current &&
      std::ranges::any_of(discarded->values, is_new_custom_setting)) {
    auto settings = std::make_shared<Settings>(*checkpoint.current);
    inherit_custom_names(*settings, *discarded);
    environment_.use_settings(
        charge_settings(environment_.get_engine().memory, std::move(settings)));
  }
}

}  // namespace quorate::sql
