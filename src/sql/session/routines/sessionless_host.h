#pragma once

#include "sql/session/routines/settings_host.h"

namespace quorate::sql {

// The base of the hosts that cannot reach a session. Their routines keep one snapshot, and have the
// settings of a SessionImage, or else the defaults.
class SessionlessHost : public SettingsHost {
 public:
  explicit SessionlessHost(StatementContext& context);

  [[nodiscard]] SessionImage capture_session() const final { return image_; }
  [[nodiscard]] const Settings& get_settings() const final;
  void run_with_settings(const Routine& routine, absl::FunctionRef<void()> run_body) final;
  // run_with_settings() follows each change of the role.
  void update_search_path() final {}

  bool refresh_snapshot(WaitBehavior /*behavior*/, bool /*is_wait_boundary*/) final {
    return false;
  }
  void retry_if_polling() final {}
  void run_write(absl::FunctionRef<void()> action) final { action(); }

 private:
  [[nodiscard]] bool has_fixed_search_path(const Routine& routine) const final;
  [[nodiscard]] std::vector<std::string> expand_search_path(const Settings& settings,
                                                            const Routine& routine) const;

  const SessionImage& image_;
  const Settings default_settings_;
  // Those of the innermost call that has its own, or null.
  const Settings* call_settings_ = nullptr;
};

}  // namespace quorate::sql
