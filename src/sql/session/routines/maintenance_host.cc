#include "sql/session/routines/maintenance_host.h"

#include "sql/catalog/maintenance_scope.h"
#include "sql/routines/routine_runtime.h"
#include "sql/session/routines/local_cursors.h"
#include "sql/session/routines/sessionless_host.h"

namespace quorate::sql {
namespace {

class MaintenanceHost final : public SessionlessHost {
 public:
  explicit MaintenanceHost(StatementContext& context)
      : SessionlessHost(context),
        scope_(context.evaluation->find_service<MaintenanceScope>()),
        cursors_(context) {}

  void begin_outermost_call() override {
    if (scope_ == nullptr) {
      throw_unsupported_in_context("calling a routine in this context");
    }
    scope_->begin_routine_call();
    cursors_.close_cursors_from(0);
  }

  void send_notice(NoticeLevel level, const SqlError& notice) override {
    if (scope_ != nullptr) {
      static_cast<RoutineRuntime&>(scope_->get_outer_runner()).host->send_notice(level, notice);
    }
  }

  [[nodiscard]] std::function<void()> create_savepoint() override {
    return [this, count = cursors_.get_opened_count()] { cursors_.close_cursors_from(count); };
  }

  std::uint64_t run_command(const Command& /*command*/,
                            const std::vector<Oid>& /*used_oids*/) override {
    throw_unsupported_in_context("a command in a function that maintenance calls");
  }

  std::string open_cursor(std::optional<std::string_view> name, const Command& query,
                          bool is_scrollable) override {
    return cursors_.open_cursor(name, query, is_scrollable);
  }

  std::shared_ptr<const Plan> fetch_rows(std::string_view name, FetchDirection direction,
                                         std::int64_t count, RowVisitor visit_row) override {
    return cursors_.fetch_rows(name, direction, count, visit_row);
  }

  void close_cursor(std::string_view name) override { cursors_.close_cursor(name); }

 private:
  MaintenanceScope* scope_;
  LocalCursors cursors_;
};

}  // namespace

std::unique_ptr<RoutineHost> create_maintenance_host(StatementContext& context) {
  return std::make_unique<MaintenanceHost>(context);
}

}  // namespace quorate::sql
