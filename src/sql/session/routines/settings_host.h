#pragma once

#include "sql/routines/routine_host.h"
#include "sql/session/settings/settings.h"

namespace quorate::sql {

// The rules for the settings of a call. Every host shares them, so that a function gives the same
// result for a writer and for maintenance.
class SettingsHost : public RoutineHost {
 public:
  using RoutineHost::RoutineHost;

  [[nodiscard]] bool has_own_settings(const Routine& routine) const final;
  [[nodiscard]] bool is_setting_off(std::string_view name) const final;

 protected:
  // What an index stores must not depend on the writer.
  [[nodiscard]] virtual bool has_fixed_search_path(const Routine& routine) const;
  // Turns the caller's `settings` into those of `routine`.
  void apply_routine_settings(Settings& settings, const Routine& routine) const;
};

}  // namespace quorate::sql
