#include "sql/session/prepared/binary_copy_check.h"

#include <algorithm>
#include <utility>

#include "sql/session/prepared/statement_types.h"

namespace quorate::sql {
namespace {

// How a table description relates to the columns of a COPY.
struct DescriptionMatch {
  // Its query now selects exactly those columns.
  bool is_exact = false;
  // It gave one of them another binary format.
  bool is_outdated = false;
};

// Plans the text again, because its names may now resolve to another table or column.
DescriptionMatch match_description(SessionState& session, const StatementPointer& described,
                                   const Relation& table, std::span<const ColumnIndex> columns) {
  const StatementPointer current = try_plan_statement(session, described);
  if (!current) {
    return {};
  }
  const std::vector<ResultColumn>& old_columns = described->plan->columns;
  const std::vector<ResultColumn>& new_columns = current->plan->columns;
  DescriptionMatch match{.is_exact = new_columns.size() == columns.size()};
  for (std::size_t index = 0; index < new_columns.size(); ++index) {
    const ResultColumn& column = new_columns[index];
    if (column.table_oid != table.oid ||
        std::ranges::count(columns, static_cast<ColumnIndex>(column.column_number - 1)) == 0) {
      match.is_exact = false;
      continue;
    }
    const auto old_column = old_columns.size() == new_columns.size()
                                ? old_columns.begin() + static_cast<std::ptrdiff_t>(index)
                                : std::ranges::find(old_columns, column.name, &ResultColumn::name);
    match.is_outdated |=
        old_column != old_columns.end() && !have_same_binary_format(old_column->type, column.type);
  }
  // Data from a description with another column count is refused as malformed.
  match.is_exact &= old_columns.size() == new_columns.size();
  return match;
}

void check_described_catalog(SessionState& session, const Relation& table,
                             std::span<const ColumnIndex> columns) {
  StatementEnvironment& environment = session.environment;
  const Catalog& catalog = environment.get_catalog();
  const Relation* described = nullptr;
  if (session.described_catalog) {
    session.described_catalog->try_advance(*environment.get_context().transaction,
                                           environment.get_schema().get_uncertified_catalog());
    described = session.described_catalog->find_table(catalog, table);
  }
  if (described == nullptr && session.outdated_catalog) {
    described = session.outdated_catalog->find_table(catalog, table);
  }
  const auto has_described_format = [&](ColumnIndex column) {
    return column < described->columns.size() &&
           described->columns[column].name == table.columns[column].name &&
           have_same_binary_format(described->columns[column].type, table.columns[column].type);
  };
  if (described != nullptr && !std::ranges::all_of(columns, has_described_format)) {
    session.described_catalog = nullptr;
    session.outdated_catalog = nullptr;
    throw_description_conflict(session);
  }
}

void check_named_statements(SessionState& session, const Relation& table,
                            std::span<const ColumnIndex> columns) {
  std::vector<std::pair<std::string_view, DescriptionMatch>> matches;
  for (const auto& [name, prepared] : session.prepared_statements.get_statements()) {
    if (prepared.is_table_description) {
      matches.emplace_back(name, match_description(session, prepared.statement, table, columns));
    }
  }
  // A driver that has described exactly these columns uses no other description.
  const bool has_exact_match =
      std::ranges::any_of(matches, [](const auto& entry) { return entry.second.is_exact; });
  for (const auto& [name, match] : matches) {
    if (match.is_outdated && (match.is_exact || !has_exact_match)) {
      throw SqlError(SqlState::feature_not_supported,
                     fmt::format("the column types of \"{}\" have changed since prepared "
                                 "statement \"{}\" described them",
                                 table.name, name))
          .with_hint(
              "Binary COPY data may have the old types. Close that statement, or reconnect.");
    }
  }
}

}  // namespace

void check_table_descriptions(SessionState& session, const Relation& table,
                              std::span<const ColumnIndex> columns) {
  const bool is_outdated = session.environment.client_types.take_outdated_table(
      table, columns, session.environment.get_context());
  check_described_catalog(session, table, columns);
  check_named_statements(session, table, columns);
  if (is_outdated) {
    throw_description_conflict(session);
  }
}

}  // namespace quorate::sql
