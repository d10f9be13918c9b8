#include "sql/session/portals/cursor_commands.h"

#include <algorithm>
#include <utility>

#include <absl/cleanup/cleanup.h>

#include "sql/parser/nodes.h"
#include "sql/planner/plan_body.h"
#include "sql/session/prepared/statement_types.h"
#include "sql/session/statements/statement_runner.h"
#include "sql/session/transaction_commands.h"

namespace quorate::sql {
namespace {

// Bits of DeclareCursorStmt::options.
constexpr int binary_option = 0x01;
constexpr int scroll_option = 0x02;
constexpr int no_scroll_option = 0x04;
constexpr int hold_option = 0x20;

// Counts are clamped to this, so that arithmetic on positions cannot overflow.
constexpr std::int64_t max_distance = INT64_MAX / 4;

using RowVisitor = absl::FunctionRef<void(std::span<const Value>)>;

Portal& resolve_cursor(SessionState& session, std::string_view name) {
  Portal* cursor = session.portals.find_portal(name);
  if (cursor == nullptr) {
    throw_sql_error(SqlState::invalid_cursor_name, "cursor \"{}\" does not exist", name);
  }
  return *cursor;
}

bool has_data_modifying_with(const Plan& plan) {
  return std::ranges::any_of(plan.body->common_tables, &CommonTable::is_writing);
}

// For a query whose rows a later command may read. Needs the portal's frame.
void open_execution(SessionState& session, Portal& portal) {
  StatementContext& context = session.environment.get_context();
  revalidate_portal(session, portal);
  if (portal.is_named && portal.streams_table_rows()) {
    ImplicitLocks& locks = context.transaction->get_locks().get_implicit_locks();
    for (const std::string& prefix : portal.list_table_prefixes()) {
      locks.observe_cursor({prefix, get_prefix_end(prefix)});
    }
  }
  portal.execution.emplace(portal.statement->plan, portal.parameters, context);
}

WritePosition get_write_position(SessionState& session) {
  const Transaction* attempt = session.transaction.find_attempt();
  return attempt != nullptr ? attempt->get_write_position() : WritePosition();
}

// The plan, parse tree and parameters, which outlive the transaction and its memory account.
std::size_t estimate_retained_size(const Portal& cursor) {
  std::size_t size = cursor.statement->memory_size + estimate_compiled_size(cursor.statement->text);
  for (const Value& parameter : cursor.parameters) {
    size += parameter.get_heap_size();
  }
  return size;
}

void materialize_rows(Portal& cursor, const StatementContext& context) {
  if (!cursor.execution) {
    return;
  }
  if (!cursor.is_scrollable) {
    cursor.unstored_row_count = cursor.position;
  }
  while (cursor.execution->next()) {
    cursor.rows.append_row(cursor.execution->get_row(), context);
  }
  cursor.execution.reset();
}

void require_scrolling(const Portal& cursor) {
  if (!cursor.is_scrollable) {
    throw SqlError(SqlState::object_not_in_prerequisite_state, "cursor can only scan forward")
        .with_hint("Declare it with SCROLL option to enable backward scan.");
  }
}

// Moves to row `target`, or just outside the rows. Returns whether the row exists.
bool seek_row(StatementContext& context, Portal& cursor, std::int64_t target) {
  const auto position = static_cast<std::uint64_t>(std::max<std::int64_t>(target, 0));
  if (position <= cursor.position && cursor.position > 0) {
    require_scrolling(cursor);
  }
  if (cursor.is_scrollable) {
    cursor.position = std::min<std::uint64_t>(position, cursor.rows.get_row_count());
    cursor.is_past_end = false;
  }
  while (cursor.position < position && cursor.advance()) {
    context.check_interrupts();
  }
  return cursor.position > 0 && !cursor.is_past_end;
}

void visit_fetched_rows(StatementContext& context, Portal& cursor,
                        const PgQuery__FetchStmt& command, RowVisitor visit_row) {
  std::int64_t count = std::clamp<std::int64_t>(command.how_many, -max_distance, max_distance);
  const auto get_position = [&cursor] { return static_cast<std::int64_t>(cursor.position); };
  std::optional<std::int64_t> target;
  if (command.direction == PG_QUERY__FETCH_DIRECTION__FETCH_ABSOLUTE) {
    if (count < 0) {
      require_scrolling(cursor);
      materialize_rows(cursor, context);
      count += static_cast<std::int64_t>(cursor.rows.get_row_count()) + 1;
    }
    target = count;
  } else if (command.direction == PG_QUERY__FETCH_DIRECTION__FETCH_RELATIVE || count == 0) {
    target = get_position() + count;
  } else if (command.direction == PG_QUERY__FETCH_DIRECTION__FETCH_BACKWARD) {
    count = -count;
  }
  if (target) {
    if (seek_row(context, cursor, *target)) {
      visit_row(cursor.get_row());
    }
    return;
  }
  for (; count > 0 && cursor.advance(); --count, context.check_interrupts()) {
    visit_row(cursor.get_row());
  }
  for (; count < 0 && seek_row(context, cursor, get_position() - 1);
       ++count, context.check_interrupts()) {
    visit_row(cursor.get_row());
  }
}

}  // namespace

void open_bound_query(SessionState& session, Portal& portal) {
  const Plan& plan = *portal.statement->plan;
  if (plan.command != CommandKind::select || (plan.is_writing && has_data_modifying_with(plan))) {
    return;
  }
  portal.write_position = get_write_position(session);
  if (portal.streams_table_rows()) {
    // Before the portal takes its view, which must show the commits of other holders.
    if (Transaction* attempt = session.transaction.find_attempt()) {
      attempt->get_locks().throw_if_lock_lost();
    }
    open_in_portal(session, portal, [&] { open_execution(session, portal); });
  }
}

void prepare_cursor_execution(SessionState& session, Portal& cursor) {
  // A locking cursor reads at its first fetch, whose catalog may be later than that of its DECLARE.
  if (!cursor.execution || (cursor.statement->is_writing && !cursor.has_produced_rows())) {
    require_unchanged_types(session, cursor.statement);
    open_execution(session, cursor);
  }
}

std::shared_ptr<const Plan> find_cursor_plan(const Portal& portal) {
  const CompiledStatement& statement = *portal.statement;
  const bool is_query = statement.kind == StatementKind::query && statement.plan->returns_rows &&
                        !statement.is_writing;
  return portal.is_cursor || is_query ? statement.plan : nullptr;
}

void run_declare_command(SessionState& session, Portal& portal) {
  const StatementPointer statement = portal.statement;
  const PgQuery__DeclareCursorStmt& command = *statement->parsed.node->declare_cursor_stmt;
  const bool is_holdable = (command.options & hold_option) != 0;
  const bool is_scrollable = (command.options & scroll_option) != 0;
  if ((command.options & binary_option) != 0) {
    throw_unsupported("DECLARE BINARY CURSOR");
  }
  if (is_scrollable && (command.options & no_scroll_option) != 0) {
    throw SqlError(SqlState::invalid_cursor_definition, "cannot specify both SCROLL and NO SCROLL");
  }
  if (has_data_modifying_with(*statement->plan)) {
    throw SqlError(SqlState::feature_not_supported,
                   "DECLARE CURSOR must not contain data-modifying statements in WITH");
  }
  if ((is_holdable || is_scrollable) && command.query->select_stmt->n_locking_clause > 0) {
    throw_unsupported(is_holdable ? "a locking clause in DECLARE CURSOR WITH HOLD"
                                  : "a locking clause in DECLARE SCROLL CURSOR");
  }
  if (!is_holdable && !session.is_in_statement_group()) {
    require_block(session, "DECLARE CURSOR");
  }
  Portal& cursor = session.portals.create_portal(command.portalname, statement);
  cursor.parameters = std::move(portal.parameters);
  cursor.context = &session.environment.get_context();
  cursor.is_cursor = true;
  cursor.is_holdable = is_holdable;
  cursor.is_scrollable = is_scrollable;
  cursor.is_started = true;
  cursor.write_position = get_write_position(session);
  open_in_portal(session, cursor, [&] {
    session.transaction.mark_snapshot_used();
    open_execution(session, cursor);
  });
  session.send_command_complete("DECLARE CURSOR");
}

bool materialize_holdable_cursors(SessionState& session) {
  // A cursor's functions can close other cursors.
  std::vector<std::pair<std::uint64_t, std::string>> names;
  for (const auto& [name, cursor] : session.portals.get_named_portals()) {
    if (cursor.is_holdable && !cursor.is_materialized) {
      names.emplace_back(cursor.creation_index, name);
    }
  }
  std::ranges::sort(names);
  const StatementContext& context = session.environment.get_context();
  for (const auto& [creation_index, name] : names) {
    Portal* cursor = session.portals.find_portal(name);
    if (cursor == nullptr || cursor->creation_index != creation_index) {
      continue;
    }
    if (cursor->has_failed) {
      session.portals.close_portal(name);
      continue;
    }
    if (cursor->execution && !cursor->is_past_end) {
      run_in_portal(session, *cursor, [&] {
        prepare_cursor_execution(session, *cursor);
        materialize_rows(*cursor, context);
      });
    }
    cursor->execution.reset();
    cursor->view.reset();
    cursor->rows.charge_memory(estimate_retained_size(*cursor), context);
    cursor->is_materialized = true;
  }
  return !names.empty();
}

bool run_fetch_command(SessionState& session, Portal& portal, bool has_row_limit) {
  const PgQuery__FetchStmt& command = *portal.statement->parsed.node->fetch_stmt;
  Portal& cursor = resolve_cursor(session, command.portalname);
  if (cursor.has_failed) {
    throw_sql_error(SqlState::object_not_in_prerequisite_state, "portal \"{}\" cannot be run",
                    command.portalname);
  }
  if (!find_cursor_plan(cursor)) {
    throw_unsupported("FETCH from a portal that is not a read-only query");
  }
  StatementContext& context = session.environment.get_context();
  const std::shared_ptr<const Plan> plan = find_cursor_plan(cursor);
  const RowFormat format = make_row_format(*plan, portal.result_formats);
  const bool is_move = command.ismove != 0;
  std::uint64_t row_count = 0;
  const auto visit_row = [&](std::span<const Value> row) {
    ++row_count;
    if (is_move) {
      return;
    }
    if (has_row_limit) {
      portal.rows.append_row(row, context);
    } else {
      session.channel.send_row(row, format, *context.evaluation);
    }
  };
  if (const bool was_started = std::exchange(cursor.is_started, true);
      was_started && !cursor.execution) {
    visit_fetched_rows(context, cursor, command, visit_row);
  } else {
    run_in_portal(session, cursor, [&] {
      session.transaction.mark_snapshot_used();
      row_count = 0;
      portal.rows.clear();
      prepare_cursor_execution(session, cursor);
      visit_fetched_rows(context, cursor, command, visit_row);
      if (cursor.is_past_end) {
        cursor.execution.reset();
      }
    });
  }
  if (!is_move) {
    portal.rows_plan = plan;
  }
  if (!is_move && has_row_limit) {
    return true;
  }
  session.send_command_complete(fmt::format("{} {}", is_move ? "MOVE" : "FETCH", row_count));
  return false;
}

void open_nested_cursor(SessionState& session, Portal& cursor) {
  StatementContext& context = session.environment.get_context();
  Transaction& transaction = *context.transaction;
  const std::shared_ptr<const Plan>& plan = cursor.statement->plan;
  cursor.has_failed = true;
  cursor.context = &context;
  cursor.view_statement_count = session.statement_count;
  {
    absl::Cleanup rewind_cursor = [&cursor] { cursor.rewind(); };
    cursor.write_position = transaction.get_write_position();
    cursor.view.emplace(transaction, *cursor.write_position, /*is_for_cursor=*/false);
    const StatementFrame frame(transaction, &*cursor.view);
    cursor.execution.emplace(plan, cursor.parameters, context);
    if (plan->is_writing) {
      materialize_rows(cursor, context);
    }
    std::move(rewind_cursor).Cancel();
  }
  if (!cursor.execution) {
    cursor.view.reset();
  }
  cursor.has_failed = false;
}

Portal& resolve_nested_cursor(SessionState& session, std::string_view name) {
  Portal& cursor = resolve_cursor(session, name);
  if (cursor.has_failed || !cursor.is_cursor) {
    throw_sql_error(SqlState::object_not_in_prerequisite_state, "portal \"{}\" cannot be run",
                    name);
  }
  // A retry closes only the cursors that its own statement has opened.
  if (cursor.is_held || cursor.view_statement_count != session.statement_count) {
    if (cursor.execution && cursor.statement->calls_writing_routine) {
      session.environment.get_context().transaction->require_write_locks();
    }
    session.record_effect(Effect::session_object);
  }
  return cursor;
}

void fetch_nested_rows(SessionState& session, Portal& cursor, const PgQuery__FetchStmt& command,
                       RowVisitor visit_row) {
  StatementContext& context = session.environment.get_context();
  std::optional<ReadView> view;
  std::optional<StatementFrame> frame;
  if (cursor.execution) {
    frame.emplace(*context.transaction,
                  cursor.view ? &*cursor.view
                              : &view.emplace(*context.transaction, *cursor.write_position, false));
  }
  cursor.has_failed = true;
  if (cursor.execution) {
    prepare_cursor_execution(session, cursor);
  }
  const bool is_first_fetch = !cursor.has_produced_rows();
  visit_fetched_rows(context, cursor, command, visit_row);
  if (is_first_fetch) {
    cursor.record_locks(*context.transaction);
  }
  cursor.record_visible_types(context);
  cursor.has_failed = false;
}

std::string run_close_command(SessionState& session, const PgQuery__ClosePortalStmt& command) {
  const std::string_view name = command.portalname;
  if (name.empty()) {
    session.portals.close_portals_if([](const Portal&) { return true; });
    return "CLOSE CURSOR ALL";
  }
  resolve_cursor(session, name);
  session.portals.close_portal(name);
  return "CLOSE CURSOR";
}

}  // namespace quorate::sql
