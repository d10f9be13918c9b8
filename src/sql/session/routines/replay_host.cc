#include "sql/session/routines/replay_host.h"

#include <absl/cleanup/cleanup.h>

#include "sql/catalog/routine.h"
#include "sql/routines/replay_eligibility.h"
#include "sql/session/routines/settings_host.h"
#include "sql/types/scoped_assignment.h"

namespace quorate::sql {
namespace {

// A replay has no memory account, and a loop can double a value within its processor time.
constexpr std::size_t max_value_size = std::size_t{4} << 20U;

class ReplayHost final : public SettingsHost {
 public:
  explicit ReplayHost(StatementEnvironment& environment)
      : SettingsHost(environment.get_context()), environment_(environment) {}

  void begin_outermost_call() override {
    EvaluationContext& evaluation = *context_.evaluation;
    if (!evaluation.check_memory) {
      evaluation.check_memory = [&evaluation](std::size_t upcoming_size) {
        if (upcoming_size > max_value_size) {
          decline_replay("a large value");
        }
        evaluation.check_interrupts();
      };
    }
  }

  [[nodiscard]] SessionImage capture_session() const override {
    return {environment_.share_settings(),
            {context_.search_path.begin(), context_.search_path.end()}};
  }

  [[nodiscard]] const Settings& get_settings() const override {
    return environment_.get_settings();
  }

  void run_with_settings(const Routine& routine, absl::FunctionRef<void()> run_body) override {
    if (routine.settings.empty() && !has_fixed_search_path(routine)) {
      return run_body();
    }
    auto settings = std::make_shared<Settings>(get_settings());
    apply_routine_settings(*settings, routine);
    settings->version = ++change_count_;
    const absl::Cleanup restore_settings = [this, previous = environment_.share_settings()] {
      environment_.use_settings(previous);
    };
    environment_.use_settings(std::move(settings));
    const ScopedAssignment override_defaults(context_.evaluation->uses_default_settings, false);
    const ScopedAssignment leave_check(context_.evaluation->is_in_check, false);
    run_body();
  }

  void update_search_path() override { environment_.update_search_path(); }

  void send_notice(NoticeLevel /*level*/, const SqlError& /*notice*/) override {
    decline_replay("a notice");
  }

  [[nodiscard]] std::function<void()> create_savepoint() override {
    return [] { decline_replay("a handled error"); };
  }

  std::uint64_t run_command(const Command& /*command*/,
                            const std::vector<Oid>& /*used_oids*/) override {
    decline_replay("a command");
  }

  std::string open_cursor(std::optional<std::string_view> /*name*/, const Command& /*query*/,
                          bool /*is_scrollable*/) override {
    decline_replay("a cursor");
  }

  std::shared_ptr<const Plan> fetch_rows(std::string_view /*name*/, FetchDirection /*direction*/,
                                         std::int64_t /*count*/,
                                         RowVisitor /*visit_row*/) override {
    decline_replay("a cursor");
  }

  void close_cursor(std::string_view /*name*/) override { decline_replay("a cursor"); }

 private:
  StatementEnvironment& environment_;
  std::uint64_t change_count_ = 0;
};

}  // namespace

std::unique_ptr<RoutineHost> create_replay_host(StatementEnvironment& environment) {
  return std::make_unique<ReplayHost>(environment);
}

}  // namespace quorate::sql
