#include "sql/session/routines/session_host.h"

#include <algorithm>
#include <charconv>

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "sql/catalog/catalog_store.h"
#include "sql/ddl/utility.h"
#include "sql/parser/nodes.h"
#include "sql/planner/plan_body.h"
#include "sql/routines/replay_eligibility.h"
#include "sql/routines/routine_runtime.h"
#include "sql/routines/write_classification.h"
#include "sql/session/notifications/notification_commands.h"
#include "sql/session/portals/cursor_commands.h"
#include "sql/session/routines/replay_host.h"
#include "sql/session/routines/sessionless_host.h"
#include "sql/session/routines/settings_host.h"
#include "sql/session/session_state.h"
#include "sql/session/settings/setting_commands.h"
#include "sql/session/statements/statement_runner.h"
#include "sql/types/scoped_assignment.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

class SessionHost final : public SettingsHost {
 public:
  explicit SessionHost(SessionState& session)
      : SettingsHost(session.environment.get_context()), session_(session) {}

  [[nodiscard]] SessionImage capture_session() const override {
    return {session_.environment.share_settings(),
            {context_.search_path.begin(), context_.search_path.end()}};
  }

  [[nodiscard]] const Settings& get_settings() const override {
    return session_.environment.get_settings();
  }

  void run_with_settings(const Routine& routine, absl::FunctionRef<void()> run_body) override {
    if (routine.settings.empty() && !has_fixed_search_path(routine)) {
      return run_body();
    }
    TransactionSettings& settings = session_.transaction.get_settings();
    const TransactionSettings::Checkpoint before = settings.create_checkpoint();
    absl::Cleanup restore_settings = [&] { settings.restore_checkpoint(before); };
    settings.change_settings(/*is_local=*/true,
                             [&](Settings& changed) { apply_routine_settings(changed, routine); });
    const ScopedAssignment override_defaults(context_.evaluation->uses_default_settings, false);
    const ScopedAssignment leave_check(context_.evaluation->is_in_check, false);
    const TransactionSettings::Checkpoint applied = settings.create_checkpoint();
    const ScopedAssignment is_read_only(
        context_.is_read_only, context_.is_read_only || session_.transaction.is_read_only());
    const std::uint64_t write_count = context_.transaction->get_write_position().write_count;
    run_body();
    if (applied.current->lock_timeout != before.current->lock_timeout) {
      record_lock_timeout(write_count);
    }
    const TransactionSettings::Checkpoint after = settings.create_checkpoint();
    if (after.current == applied.current) {
      return;
    }
    // What the body has set without LOCAL outlasts the call.
    settings.change_settings(/*is_local=*/true, [&](Settings& changed) {
      for (const auto& entry : routine.settings) {
        const std::string name = convert_to_lower_case(entry.first);
        const auto lasting_value = find_setting_value(*after.post_commit, name);
        const bool is_lasting = lasting_value != find_setting_value(*applied.post_commit, name);
        assign_setting(
            changed, name,
            (is_lasting ? lasting_value : find_setting_value(*before.current, name)).value_or(""));
      }
    });
    std::move(restore_settings).Cancel();
  }

  void update_search_path() override { session_.environment.update_search_path(); }

  void send_notice(NoticeLevel level, const SqlError& notice) override {
    require_origin(context_, "a notice");
    constexpr std::array severities = {"DEBUG", "LOG", "INFO", "NOTICE", "WARNING"};
    const Settings& settings = session_.environment.get_settings();
    const std::string_view lowest_level = *find_setting_value(settings, "client_min_messages");
    if (level == NoticeLevel::log) {
      spdlog::info("a routine raised a log message: message={:?}", notice.message);
    }
    if (level == NoticeLevel::info || lowest_level.starts_with("debug") ||
        (level == NoticeLevel::log && lowest_level == "log") ||
        (level == NoticeLevel::notice && settings.sends_notices) ||
        (level == NoticeLevel::warning && settings.sends_warnings)) {
      session_.channel.send_notice(severities.at(static_cast<std::size_t>(level)), notice);
      session_.channel.flush_notices();
    }
  }

  void refresh_snapshot(bool has_looped) override {
    session_.routine_snapshots.refresh_snapshot(has_looped);
  }

  [[nodiscard]] std::function<void()> create_savepoint() override {
    return [this, subtransaction = Subtransaction(session_)] {
      subtransaction.roll_back(session_);
      context_.is_read_only = session_.transaction.is_read_only();
    };
  }

  std::uint64_t run_command(const Command& command, const std::vector<Oid>& used_oids) override {
    require_origin(context_, "a command");
    const Node& node = *command.parsed.node;
    const ScopedAssignment is_grouped(session_.has_multiple_statements, true);
    switch (get_statement_kind(node)) {
      case StatementKind::utility:
        return run_utility(command, used_oids);
      case StatementKind::notification:
        run_notification_command(session_, node);
        return 0;
      case StatementKind::set:
        std::ignore = run_set_command(session_, *node.variable_set_stmt);
        context_.is_read_only = session_.transaction.is_read_only();
        return 0;
      default:
        throw_unsupported(
            fmt::format("{:?} within a routine", trim_whitespace(command.parsed.text)));
    }
  }

  std::string open_cursor(std::optional<std::string_view> name, const Command& query,
                          bool is_scrollable) override {
    require_origin(context_, "a cursor");
    const std::string cursor_name =
        name ? std::string(*name) : fmt::format("<unnamed portal {}>", ++unnamed_cursor_count_);
    if (cursor_name.empty()) {
      throw SqlError(SqlState::invalid_cursor_name, "invalid cursor name: must not be empty");
    }
    const auto statement = std::make_shared<CompiledStatement>(CompiledStatement{
        .text = std::string(query.parsed.text), .kind = StatementKind::query, .plan = query.plan});
    statement->calls_writing_routine =
        (is_scrollable || context_.transaction->is_read_committed()) &&
        query.plan->body->calls_routine && may_write_transitively(*query.parsed.node, context_);
    Portal& cursor = session_.portals.create_portal(cursor_name, statement);
    cursor.is_cursor = cursor.is_started = true;
    cursor.is_scrollable = is_scrollable;
    cursor.parameters.assign(query.parameters.begin(), query.parameters.end());
    open_nested_cursor(session_, cursor);
    return cursor_name;
  }

  std::shared_ptr<const Plan> fetch_rows(std::string_view name, FetchDirection direction,
                                         std::int64_t count, RowVisitor visit_row) override {
    require_origin(context_, "a cursor");
    constexpr std::array directions = {
        PG_QUERY__FETCH_DIRECTION__FETCH_FORWARD, PG_QUERY__FETCH_DIRECTION__FETCH_BACKWARD,
        PG_QUERY__FETCH_DIRECTION__FETCH_ABSOLUTE, PG_QUERY__FETCH_DIRECTION__FETCH_RELATIVE};
    PgQuery__FetchStmt command{};
    command.direction = directions.at(static_cast<std::size_t>(direction));
    command.how_many = count;
    Portal& cursor = resolve_nested_cursor(session_, name);
    fetch_nested_rows(session_, cursor, command, visit_row);
    return cursor.statement->plan;
  }

  void close_cursor(std::string_view name) override {
    require_origin(context_, "a cursor");
    std::ignore = resolve_nested_cursor(session_, name);
    session_.portals.close_portal(name);
  }

 private:
  // The running routine has made the writes since `start_count`, which may wait at the commit.
  void record_lock_timeout(std::uint64_t start_count) {
    const Duration timeout = get_settings().lock_timeout;
    auto& earlier = session_.write_lock_timeout;
    if (start_count == 0 ||
        (earlier && earlier->timeout == timeout && earlier->write_count == start_count)) {
      earlier = {timeout, context_.transaction->get_write_position().write_count};
    }
  }

  std::uint64_t run_utility(const Command& command, std::vector<Oid> used_oids) {
    if (command.parsed.node->node_case == PG_QUERY__NODE__NODE_COPY_STMT) {
      throw_unsupported("COPY within a routine");
    }
    Transaction& transaction = *context_.transaction;
    const std::shared_ptr<const Catalog> old_catalog =
        session_.environment.get_schema().get_uncertified_catalog();
    const std::string tag = run_nested_utility(session_, command.parsed,
                                               {.parameter_types = command.parameter_types,
                                                .parameters = command.parameters,
                                                .variables = command.variables});
    session_.environment.attach_transaction(transaction);
    require_unchanged_relations(*old_catalog, std::move(used_oids));
    std::uint64_t row_count = 0;
    std::from_chars(tag.data() + (tag.rfind(' ') + 1), tag.data() + tag.size(), row_count);
    return row_count;
  }

  // A running statement goes on with the indexes, constraints and triggers of its plan.
  void require_unchanged_relations(const Catalog& old_catalog, std::vector<Oid> used_oids) const {
    session_.portals.visit_portals([&](const Portal& portal) {
      if (portal.has_failed && portal.execution) {
        append_used_relations(used_oids, *portal.statement->plan);
      }
    });
    const Catalog& catalog = session_.environment.get_catalog();
    for (const Oid oid : used_oids) {
      if (const Relation* relation = old_catalog.find_relation(oid);
          relation != nullptr && relation != catalog.find_relation(oid) &&
          encode_descriptor(old_catalog, oid) != encode_descriptor(catalog, oid)) {
        throw_sql_error(
            SqlState::object_in_use,
            "cannot change \"{}\" because it is being used by active queries in this session",
            relation->name);
      }
    }
  }

  SessionState& session_;
  std::uint64_t unnamed_cursor_count_ = 0;
};

std::unique_ptr<RoutineHost> create_routine_host(StatementContext& context) {
  if (auto* session = context.evaluation->find_service<SessionState>()) {
    return std::make_unique<SessionHost>(*session);
  }
  // Only a replay has an environment without a session.
  if (auto* environment = context.evaluation->find_service<StatementEnvironment>()) {
    return create_replay_host(*environment);
  }
  return create_sessionless_host(context);
}

}  // namespace

std::unique_ptr<RoutineRunner> create_routine_runner(StatementContext& context) {
  return std::make_unique<RoutineRuntime>(context, create_routine_host(context));
}

}  // namespace quorate::sql
