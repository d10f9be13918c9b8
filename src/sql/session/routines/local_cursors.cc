#include "sql/session/routines/local_cursors.h"

#include <algorithm>

#include "sql/routines/prepared_fragment.h"
#include "sql/routines/value_conversion.h"

namespace quorate::sql {

std::string LocalCursors::open_cursor(std::optional<std::string_view> name,
                                      const RoutineHost::Command& query, bool is_scrollable) {
  const std::uint64_t creation_index = opened_count_++;
  std::string cursor_name =
      name ? std::string(*name) : fmt::format("<unnamed portal {}>", opened_count_);
  if (cursors_.contains(cursor_name)) {
    throw_sql_error(SqlState::duplicate_cursor, "cursor \"{}\" already exists", cursor_name);
  }
  const auto cursor = std::make_shared<Cursor>();
  cursor->creation_index = creation_index;
  cursor->plan = query.plan;
  cursor->is_scrollable = is_scrollable;
  {
    const StatementFrame frame(*context_.transaction, &cursor->view.emplace(*context_.transaction));
    cursor->execution.emplace(query.plan, query.parameters, context_);
  }
  while (is_scrollable && read_next_row(*cursor)) {
    cursor->rows.append_value(cursor->current_row, context_);
  }
  cursors_[cursor_name] = cursor;
  return cursor_name;
}

std::shared_ptr<const Plan> LocalCursors::fetch_rows(std::string_view name,
                                                     FetchDirection direction, std::int64_t count,
                                                     RoutineHost::RowVisitor visit_row) {
  const std::shared_ptr<Cursor> cursor = resolve_cursor(name)->second;
  if (!cursor->execution) {
    throw_sql_error(SqlState::object_not_in_prerequisite_state, "portal \"{}\" cannot be run",
                    name);
  }
  const auto visit_position = [&](std::int64_t target) {
    const bool has_row = seek_row(*cursor, target);
    if (has_row) {
      visit_row(RowView::from_record(cursor->current_row).values);
    }
    return has_row;
  };
  if (direction == FetchDirection::absolute) {
    const auto row_count = static_cast<std::int64_t>(cursor->rows.get_size());
    visit_position(count < 0 && cursor->is_scrollable ? count + row_count + 1 : count);
  } else if (direction == FetchDirection::relative || count == 0) {
    visit_position(cursor->position + count);
  } else {
    const std::int64_t step = (direction == FetchDirection::backward) != (count < 0) ? -1 : 1;
    for (count = std::abs(count); count > 0 && visit_position(cursor->position + step); --count) {
    }
  }
  return cursor->plan;
}

void LocalCursors::close_cursors_from(std::uint64_t opened_count) {
  std::erase_if(cursors_,
                [&](const auto& entry) { return entry.second->creation_index >= opened_count; });
}

LocalCursors::CursorMap::iterator LocalCursors::resolve_cursor(std::string_view name) {
  const auto entry = cursors_.find(name);
  if (entry == cursors_.end()) {
    throw_sql_error(SqlState::invalid_cursor_name, "cursor \"{}\" does not exist", name);
  }
  return entry;
}

bool LocalCursors::read_next_row(Cursor& cursor) {
  context_.check_interrupts();
  const StatementFrame frame(*context_.transaction, &cursor.view.value());
  Execution execution = std::exchange(cursor.execution, {}).value();
  const bool has_row = execution.next();
  if (has_row) {
    cursor.current_row =
        RowView{execution.get_row(), make_result_shape(*cursor.plan)}.make_record();
  }
  cursor.execution = std::move(execution);
  return has_row;
}

bool LocalCursors::seek_row(Cursor& cursor, std::int64_t target) {
  if (cursor.is_scrollable) {
    const auto row_count = static_cast<std::int64_t>(cursor.rows.get_size());
    cursor.position = std::clamp<std::int64_t>(target, 0, row_count + 1);
    const bool has_row = cursor.position > 0 && cursor.position <= row_count;
    if (has_row) {
      context_.check_interrupts();
      cursor.current_row = cursor.rows.read_value(cursor.position - 1);
    }
    return has_row;
  }
  if (target < 0 || (target <= cursor.position && cursor.position > 0)) {
    throw SqlError(SqlState::object_not_in_prerequisite_state, "cursor can only scan forward");
  }
  for (; cursor.position < target && !cursor.is_past_end; ++cursor.position) {
    cursor.is_past_end = !read_next_row(cursor);
  }
  return cursor.position > 0 && !cursor.is_past_end;
}

}  // namespace quorate::sql
