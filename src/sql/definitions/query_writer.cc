#include "sql/definitions/query_writer.h"

#include <algorithm>
#include <array>

#include "sql/analysis/statement_limits.h"
#include "sql/analysis/tree_equality.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

// Whether an input of a set operation needs parentheses to keep its clauses.
bool has_own_clauses(const ResolvedQuery& query) {
  return !query.common_tables.empty() || !query.order_by.empty() || query.is_limited() ||
         !query.locking_clauses.empty();
}

const SetOperation* find_plain_set_operation(const ResolvedQuery& query) {
  return query.set_operation && !has_own_clauses(query) ? &*query.set_operation : nullptr;
}

std::string_view get_lock_keywords(LockMode mode) {
  return mode == LockMode::row_share             ? "KEY SHARE"
         : mode == LockMode::share               ? "SHARE"
         : mode == LockMode::share_row_exclusive ? "NO KEY UPDATE"
                                                 : "UPDATE";
}

}  // namespace

std::string print_query(const ResolvedQuery& query, std::span<const Column> columns,
                        StatementContext& context, SqlStyle style) {
  QueryWriter writer(query, context, style);
  writer.write_query(query, {columns, true});
  return writer.take_output();
}

std::string print_policy_condition(const ResolvedQuery& query, StatementContext& context,
                                   SqlStyle style) {
  QueryWriter writer(query, context, style);
  writer.write_policy_condition(query);
  return writer.take_output();
}

void QueryWriter::write_policy_condition(const ResolvedQuery& query) {
  query_ = policy_query_ = &query;
  names_.open_level(query);
  write_expression(*query.where, Casts::hidden);
}

std::optional<std::string> QueryWriter::find_reference(const ResolvedExpression& expression) const {
  if (expression.kind == ResolvedKind::parameter) {
    return format_parameter(expression.index);
  }
  std::optional<std::string> text = names_.find_reference(expression);
  if (policy_query_ != nullptr && query_ == policy_query_ &&
      expression.kind == ResolvedKind::column) {
    text->erase(0, quote_identifier(names_.get_names(expression.range).alias).size() + 1);
  }
  return text;
}

void QueryWriter::start_clause(std::string_view keywords) {
  const auto first_word_size = static_cast<int>(std::min(keywords.find(' '), keywords.size()));
  start_line(-1 - first_word_size);
  write_text(keywords, " ");
}

void QueryWriter::write_query(const ResolvedQuery& query, ResultNames result_names) {
  check_stack_space();
  const std::span<const Column> columns = result_names.columns;
  if (!query.values.empty() && result_names.are_visible &&
      !std::ranges::equal(columns, query.get_columns().first(columns.size()), {}, &Column::name,
                          &NamedValue::name)) {
    return write_renamed_values(query, columns);
  }
  const ScopedAssignment current_query(query_, &query);
  const ScopedAssignment indent(indent_, indent_ + level_indent);
  const std::size_t outer_table_count = common_tables_.size();
  names_.open_level(query);
  write_with_clause(query);
  if (query.modification != nullptr) {
    write_modification(query, result_names);
  } else if (query.set_operation) {
    const ScopedAssignment outer_indent(indent_, indent_ - level_indent);
    write_set_operation(*query.set_operation, result_names);
  } else if (!query.values.empty() && query.column_count == 0) {
    // VALUES has no syntax for a row without columns.
    write_text(fmt::format(" SELECT FROM generate_series(1, {})", query.values.size()));
  } else if (!query.values.empty()) {
    write_text(" VALUES ");
    write_separated(query.values, [&](const ResolvedList& row) {
      write_text("(");
      write_separated(
          row, [&](const ResolvedPtr& value) { write_field(*value, Casts::hidden); }, ",");
      write_text(")");
    });
  } else {
    write_select(query, result_names);
  }
  write_final_clauses(query);
  names_.close_level();
  common_tables_.resize(outer_table_count);
}

void QueryWriter::write_renamed_values(const ResolvedQuery& query,
                                       std::span<const Column> columns) {
  const ScopedAssignment indent(indent_, indent_ + level_indent);
  write_text(" SELECT ");
  std::size_t number = 0;
  write_separated(columns, [&](const Column& column) {
    if (number++ > 0) {
      start_line(-level_indent / 2);
    }
    write_text(fmt::format(R"("*VALUES*".column{} AS {})", number, quote_identifier(column.name)));
  });
  start_clause("FROM");
  write_text("(");
  const std::size_t leading_space_offset = output_.size();
  write_query(query, {{}, true});
  output_.erase(leading_space_offset, 1);
  write_text(R"() "*VALUES*")");
}

void QueryWriter::write_with_clause(const ResolvedQuery& query) {
  constexpr std::array materializations = {"", "MATERIALIZED ", "NOT MATERIALIZED "};
  if (query.common_tables.empty()) {
    return;
  }
  for (const CommonTableDefinition& table : query.common_tables) {
    common_tables_.push_back(&table);
  }
  write_text(query.has_recursive_keyword ? " WITH RECURSIVE " : " WITH ");
  write_separated(query.common_tables, [&](const CommonTableDefinition& table) {
    write_text(quote_identifier(table.name), table.column_aliases.empty() ? "" : "(");
    write_separated(table.column_aliases,
                    [&](const std::string& name) { write_text(quote_identifier(name)); });
    write_text(table.column_aliases.empty() ? "" : ")", " AS ",
               materializations.at(static_cast<std::size_t>(table.materialization)), "(");
    start_line();
    write_query(*table.query, {{}, true});
    start_line();
    write_text(")");
  });
  start_line(-level_indent);
}

void QueryWriter::write_set_operation(const SetOperation& operation, ResultNames result_names) {
  const auto write_nested = [&](const ResolvedQuery& input, ResultNames names) {
    const ScopedAssignment indent(indent_, indent_ + level_indent);
    write_text("(");
    start_line();
    write_query(input, names);
    start_line(-level_indent);
    write_text(")");
  };
  if (const SetOperation* left = find_plain_set_operation(*operation.left);
      left != nullptr && (left->set_operator != operation.set_operator ||
                          left->keeps_duplicates != operation.keeps_duplicates)) {
    write_nested(*operation.left, result_names);
    write_text(" ");
  } else {
    write_set_input(*operation.left, result_names);
    start_line();
  }
  write_text(operation.get_keyword(), operation.keeps_duplicates ? " ALL " : " ");
  result_names.are_visible = false;
  if (find_plain_set_operation(*operation.right) != nullptr) {
    write_nested(*operation.right, result_names);
  } else {
    start_line();
    write_set_input(*operation.right, result_names);
  }
}

void QueryWriter::write_set_input(const ResolvedQuery& input, ResultNames result_names) {
  write_text(has_own_clauses(input) ? "(" : "");
  write_query(input, result_names);
  write_text(has_own_clauses(input) ? ")" : "");
}

void QueryWriter::write_select(const ResolvedQuery& query, ResultNames result_names) {
  // The aliases of joins decide how the select list names their columns.
  std::string from_clause;
  output_.swap(from_clause);
  write_from_clause(query);
  output_.swap(from_clause);

  write_text(" SELECT", query.distinctness != Distinctness::all ? " DISTINCT" : "");
  if (query.distinctness == Distinctness::distinct_on) {
    write_text(" ON (");
    write_separated(query.distinct_indexes, [&](std::size_t index) { write_target_key(index); });
    write_text(")");
  }
  write_targets(query, result_names);
  write_text(from_clause);
  if (query.where != nullptr) {
    start_clause("WHERE");
    write_expression(*query.where, Casts::hidden);
  }
  if (!query.group_by.empty()) {
    start_clause(query.is_group_distinct ? "GROUP BY DISTINCT" : "GROUP BY");
    write_separated(query.group_by, [&](const GroupingElement& element) {
      write_grouping_element(element, /*encloses_key=*/false);
    });
  }
  if (query.having != nullptr) {
    start_clause("HAVING");
    write_expression(*query.having, Casts::hidden);
  }
  // Named windows come first.
  const auto named_windows =
      std::span(query.windows.begin(),
                std::ranges::find(query.windows, std::string(), &WindowDefinition::name));
  if (!named_windows.empty()) {
    start_line(2 - level_indent);
    write_text("WINDOW ");
    write_separated(named_windows, [&](const WindowDefinition& window) {
      write_text(quote_identifier(window.name), " AS ");
      write_window(window);
    });
  }
}

void QueryWriter::write_targets(const ResolvedQuery& query, ResultNames result_names) {
  for (std::size_t index = 0; index < query.column_count; ++index) {
    const NamedValue& target = query.targets[index];
    std::string text;
    output_.swap(text);
    write_field(*target.value);
    output_.swap(text);
    write_text(index > 0 ? "," : "");
    if (!text.starts_with('\n')) {
      index > 0 ? start_line(-level_indent / 2) : write_text(" ");
    }
    const std::string& name =
        index < result_names.columns.size() ? result_names.columns[index].name : target.name;
    const std::string identifier = quote_identifier(name);
    const bool has_name =
        find_reference(*target.value) && target.value->kind != ResolvedKind::parameter
            ? target.value->kind != ResolvedKind::whole_row && text.ends_with("." + identifier)
            : !result_names.are_visible && name == "?column?";
    write_text(text, has_name ? "" : " AS " + identifier);
  }
}

void QueryWriter::write_target_key(std::size_t target_index) {
  const ResolvedExpression& key = *query_->targets[target_index].value;
  const bool is_repeated = std::ranges::any_of(
      std::span(query_->targets).first(target_index),
      [&](const NamedValue& target) { return are_equivalent(*target.value, key); });
  if (target_index < query_->column_count && (is_repeated || query_->set_operation)) {
    return write_text(std::to_string(target_index + 1));
  }
  write_key(key);
}

void QueryWriter::write_grouping_element(const GroupingElement& element, bool encloses_key) {
  constexpr std::array openings = {"(", "(", "ROLLUP(", "CUBE(", "GROUPING SETS ("};
  const bool is_key = element.kind == GroupingElement::Kind::key;
  const bool is_enclosed = !is_key || encloses_key;
  write_text(is_enclosed ? openings.at(static_cast<std::size_t>(element.kind)) : "");
  if (is_key) {
    write_target_key(element.target_index);
  }
  write_separated(element.elements, [&](const GroupingElement& part) {
    write_grouping_element(part, element.kind == GroupingElement::Kind::sets);
  });
  write_text(is_enclosed ? ")" : "");
}

void QueryWriter::write_window_reference(std::size_t window_index) {
  const WindowDefinition& window = query_->windows[window_index];
  window.name.empty() ? write_window(window) : write_text(quote_identifier(window.name));
}

void QueryWriter::write_window(const WindowDefinition& window) {
  constexpr std::array units = {"ROWS ", "RANGE ", "GROUPS "};
  constexpr std::array exclusions = {"", " EXCLUDE CURRENT ROW", " EXCLUDE GROUP", " EXCLUDE TIES"};
  write_text("(", window.base_name.empty() ? "" : quote_identifier(window.base_name));
  const auto start_part = [&] { write_text(output_.ends_with('(') ? "" : " "); };
  if (!window.partition_keys.empty() && window.base_name.empty()) {
    write_text("PARTITION BY ");
    write_separated(window.partition_keys, [&](const ResolvedPtr& key) { write_key(*key); });
  }
  if (!window.order_keys.empty() && !window.inherits_order) {
    start_part();
    write_sort_keys(window.order_keys);
  }
  if (window.has_frame_clause) {
    start_part();
    write_text(units.at(static_cast<std::size_t>(window.unit)),
               window.has_frame_end ? "BETWEEN " : "");
    write_frame_bound(window.start, "PRECEDING");
    if (window.has_frame_end) {
      write_text(" AND ");
      write_frame_bound(window.end, "FOLLOWING");
    }
  }
  write_text(exclusions.at(static_cast<std::size_t>(window.exclusion)), ")");
}

void QueryWriter::write_frame_bound(const ResolvedFrameBound& bound,
                                    std::string_view unbounded_direction) {
  if (bound.kind == FrameBoundKind::unbounded) {
    write_text("UNBOUNDED ", unbounded_direction);
  } else if (bound.kind == FrameBoundKind::current_row) {
    write_text("CURRENT ROW");
  } else {
    write_expression(*bound.offset, Casts::hidden);
    write_text(bound.kind == FrameBoundKind::preceding ? " PRECEDING" : " FOLLOWING");
  }
}

void QueryWriter::write_final_clauses(const ResolvedQuery& query) {
  if (!query.order_by.empty()) {
    start_clause("ORDER BY");
    write_separated(query.order_by, [&](const TargetOrder& key) {
      write_target_key(key.target_index);
      write_key_order(key.order);
    });
  }
  if (query.offset != nullptr) {
    start_clause("OFFSET");
    write_expression(*query.offset, Casts::hidden);
  }
  if (query.includes_ties) {
    start_line(1 - level_indent);
    write_text("FETCH FIRST (");
    write_expression(*query.limit, Casts::hidden);
    write_text(") ROWS WITH TIES");
  } else if (query.limit != nullptr) {
    start_line(1 - level_indent);
    write_text("LIMIT ");
    query.limit->is_constant() && query.limit->value.is_null()
        ? write_text("ALL")
        : write_expression(*query.limit, Casts::hidden);
  }
  for (const auto& [lock, ranges] : query.locking_clauses) {
    constexpr std::array policies = {"", " SKIP LOCKED", " NOWAIT"};
    start_line(1 - level_indent);
    write_text("FOR ", get_lock_keywords(lock.mode), ranges.empty() ? "" : " OF ");
    write_separated(ranges, [&](RangeId range) {
      write_text(quote_identifier(names_.get_names(range).alias));
    });
    write_text(policies.at(static_cast<std::size_t>(lock.policy)));
  }
}

}  // namespace quorate::sql
