#include "sql/session/routines/sessionless_host.h"

#include <algorithm>

#include <absl/cleanup/cleanup.h>

#include "sql/catalog/maintenance_scope.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/temporary_schema.h"
#include "sql/context/identity_scope.h"
#include "sql/routines/routine_runtime.h"
#include "sql/session/routines/local_cursors.h"
#include "sql/session/routines/settings_host.h"
#include "sql/types/scoped_assignment.h"

namespace quorate::sql {
namespace {

class SessionlessHost final : public SettingsHost {
 public:
  explicit SessionlessHost(StatementContext& context)
      : SettingsHost(context),
        scope_(context.evaluation->find_service<MaintenanceScope>()),
        image_(scope_ != nullptr ? scope_->get_session_image()
                                 : SchemaSession::from_context(context).inherited_session),
        default_settings_{.session_role_oid = context.role_oid},
        cursors_(context) {}

  void begin_outermost_call() override {
    if (scope_ != nullptr) {
      scope_->begin_routine_call();
    } else if (context_.subscription_oid == 0) {
      throw_unsupported_in_context("calling a routine in this context");
    }
    cursors_.close_cursors_from(0);
  }

  [[nodiscard]] SessionImage capture_session() const override { return image_; }

  [[nodiscard]] const Settings& get_settings() const override {
    return call_settings_ != nullptr ? *call_settings_
           : image_.has_client()     ? *image_.settings
                                     : default_settings_;
  }

  void run_with_settings(const Routine& routine, absl::FunctionRef<void()> run_body) override {
    EvaluationContext& evaluation = *context_.evaluation;
    // A table's owner chooses its functions, and must not get the privileges of a subscription's.
    const bool runs_as_owner =
        context_.subscription_oid != 0 && call_settings_ == nullptr && context_.routine_depth <= 1;
    const IdentityScope owner(context_, runs_as_owner
                                            ? IdentityChange{.role_oid = routine.access.owner}
                                            : IdentityChange{});
    Settings settings = get_settings();
    // A takeover has these settings of its statement, but no others.
    settings.value_settings = evaluation.settings;
    apply_routine_settings(settings, routine);
    const std::vector<std::string> schema_names = expand_search_path(settings, routine);
    const IdentityScope search_path(context_, {.search_path = schema_names});
    const ScopedAssignment call_settings(call_settings_, &std::as_const(settings));
    const ScopedAssignment value_settings(evaluation.settings, settings.value_settings);
    const bool keeps_settings = routine.settings.empty() && !has_fixed_search_path(routine);
    const ScopedAssignment override_defaults(evaluation.uses_default_settings,
                                             evaluation.uses_default_settings && keeps_settings);
    const ScopedAssignment leave_check(evaluation.is_in_check,
                                       evaluation.is_in_check && keeps_settings);
    if (scope_ == nullptr || !scope_->custom_settings || routine.settings.empty()) {
      return run_body();
    }
    // A SET clause hides the caller's assignment of its parameter.
    std::map<std::string, std::string> hidden_settings;
    for (const auto& [name, value] : routine.settings) {
      hidden_settings.insert(scope_->custom_settings->extract(convert_to_lower_case(name)));
    }
    const absl::Cleanup restore_settings = [&] {
      for (const auto& [name, value] : routine.settings) {
        scope_->custom_settings->erase(convert_to_lower_case(name));
      }
      scope_->custom_settings->merge(hidden_settings);
    };
    run_body();
  }

  // run_with_settings() follows each change of the role.
  void update_search_path() override {}

  void send_notice(NoticeLevel level, const SqlError& notice) override {
    if (scope_ != nullptr) {
      static_cast<RoutineRuntime&>(scope_->get_outer_runner()).host->send_notice(level, notice);
    }
  }

  [[nodiscard]] std::function<void()> create_savepoint() override {
    SchemaSession& schema = SchemaSession::from_context(context_);
    std::optional<Savepoint> savepoint;
    if (context_.permits_effect(Effect::write)) {
      savepoint = context_.transaction->create_savepoint();
    }
    return [this, &schema, savepoint, schema_state = schema.savepoint_state,
            cursor_count = cursors_.get_opened_count(), restore_settings = save_custom_settings()] {
      restore_settings();
      cursors_.close_cursors_from(cursor_count);
      if (savepoint) {
        schema.savepoint_state = schema_state;
        context_.transaction->roll_back_to(*savepoint);
        schema.finish_rollback_to(savepoint->writes);
      }
    };
  }

  std::uint64_t run_command(const Command& /*command*/,
                            const std::vector<Oid>& /*used_oids*/) override {
    context_.throw_forbidden_effect("a command");
  }

  std::string open_cursor(std::optional<std::string_view> name, const Command& query,
                          bool is_scrollable) override {
    context_.require_effect(Effect::session_object, "a cursor");
    return cursors_.open_cursor(name, query, is_scrollable);
  }

  std::shared_ptr<const Plan> fetch_rows(std::string_view name, FetchDirection direction,
                                         std::int64_t count, RowVisitor visit_row) override {
    return cursors_.fetch_rows(name, direction, count, visit_row);
  }

  void close_cursor(std::string_view name) override { cursors_.close_cursor(name); }

 private:
  // Returns the function that restores MaintenanceScope::custom_settings.
  [[nodiscard]] std::function<void()> save_custom_settings() const {
    if (scope_ == nullptr || !scope_->custom_settings) {
      return [] {};
    }
    return [this, settings = scope_->custom_settings] {
      scope_->custom_settings = settings;
      ++context_.evaluation->settings_version;
    };
  }

  // Without a session, no search path can be inherited.
  [[nodiscard]] bool has_fixed_search_path(const Routine& routine) const override {
    return SettingsHost::has_fixed_search_path(routine) ||
           (!image_.has_client() && call_settings_ == nullptr);
  }

  // As StatementEnvironment::update_search_path(). The temporary schema is that of the caller, or
  // else that of `routine`.
  [[nodiscard]] std::vector<std::string> expand_search_path(const Settings& settings,
                                                            const Routine& routine) const {
    const Catalog& catalog = *context_.catalog;
    std::vector<std::string> entries = settings.search_path;
    const auto inherited = std::ranges::find_if(context_.search_path, is_temporary_schema_name);
    const std::string& own_name = inherited != context_.search_path.end()
                                      ? *inherited
                                      : catalog.get_schema(routine.schema_oid).name;
    std::erase_if(entries, is_temporary_schema_name);
    if (is_temporary_schema_name(own_name)) {
      const auto alias = std::ranges::find(entries, temporary_schema_alias);
      entries.insert(alias != entries.end() ? alias : entries.begin(), own_name);
    }
    const Role* role = catalog.find_role(context_.role_oid);
    std::ranges::replace(entries, "$user", role != nullptr ? role->name : "");
    const std::size_t skipped_count = std::erase_if(entries, [&](const std::string& name) {
      const Schema* schema = is_temporary_schema_name(name) ? nullptr : catalog.find_schema(name);
      return schema != nullptr &&
             !has_privilege(catalog, context_.role_oid, schema->access, Privilege::usage);
    });
    if (skipped_count > 0 && scope_ != nullptr && scope_->requires_whole_search_path) {
      throw_sql_error(SqlState::insufficient_privilege,
                      "permission denied for a schema in the search path of function {}",
                      routine.name);
    }
    return entries;
  }

  // Null in a subscription, and where only the constraints of domains run.
  MaintenanceScope* scope_;
  const SessionImage& image_;
  const Settings default_settings_;
  // Those of the innermost call that has its own, or null.
  const Settings* call_settings_ = nullptr;
  LocalCursors cursors_;
};

}  // namespace

std::unique_ptr<RoutineHost> create_sessionless_host(StatementContext& context) {
  return std::make_unique<SessionlessHost>(context);
}

}  // namespace quorate::sql
