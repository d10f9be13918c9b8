// Runs the scripts in cases/ and plans/. A statement ends with a line that ends in a semicolon, and
// is followed by its expected result in lines that start with "--> ". Rows are sorted unless the
// statement has a top-level ORDER BY.
//
// The results in cases/ are PostgreSQL 15's. To record them, name a database whose schema `public`
// may be dropped; plans/ is recorded from Quorate itself in the same run:
//
//   QUORATE_RECORD_FROM='host=127.0.0.1 dbname=scratch' sql_query_test --gtest_filter='*Script*'

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <functional>

#include <gtest/gtest.h>
#include <libpq-fe.h>

#include "test_database.h"

namespace quorate::sql {
namespace {

constexpr std::string_view result_prefix = "--> ";

struct ScriptStep {
  // Includes the comments and blank lines before the statement.
  std::string statement;
  std::string expected_result;
  int line_number = 0;
};

std::vector<ScriptStep> read_script(const std::filesystem::path& path) {
  std::vector<ScriptStep> steps;
  std::ifstream input(path);
  bool is_statement_open = false;
  int line_number = 0;
  for (std::string line; std::getline(input, line);) {
    ++line_number;
    if (line.starts_with(result_prefix)) {
      steps.back().expected_result += line + "\n";
      continue;
    }
    if (!is_statement_open) {
      steps.emplace_back();
    }
    steps.back().statement += line + "\n";
    steps.back().line_number = line_number;
    is_statement_open = !line.ends_with(';');
  }
  return steps;
}

bool has_defined_order(std::string_view statement) {
  int depth = 0;
  for (; !statement.empty(); statement.remove_prefix(1)) {
    depth += static_cast<int>(statement[0] == '(') - static_cast<int>(statement[0] == ')');
    if (depth == 0 && (statement.starts_with("ORDER BY") || statement.starts_with("EXPLAIN"))) {
      return true;
    }
  }
  return false;
}

std::string format_result(QueryResult result, std::string_view statement) {
  if (!has_defined_order(statement)) {
    std::ranges::sort(result.rows);
  }
  std::string text;
  if (!result.header.empty() && !result.header.starts_with("QUERY PLAN")) {
    text += fmt::format("{}{}\n", result_prefix, result.header);
  }
  for (const std::string& row : result.rows) {
    text += fmt::format("{}{}\n", result_prefix, row);
  }
  if (result.header.empty() ||
      !(result.status.starts_with("SELECT") || result.status == "EXPLAIN")) {
    text += fmt::format("{}{}\n", result_prefix, result.status);
  }
  return text;
}

QueryResult run_on_postgresql(PGconn* connection, const std::string& statement) {
  const std::unique_ptr<PGresult, void (*)(PGresult*)> reply(PQexec(connection, statement.c_str()),
                                                             PQclear);
  if (const char* sqlstate = PQresultErrorField(reply.get(), PG_DIAG_SQLSTATE)) {
    return {.status = fmt::format("ERROR {}", sqlstate)};
  }
  QueryResult result{.status = PQcmdStatus(reply.get())};
  result.rows.resize(PQntuples(reply.get()));
  for (int column = 0; column < PQnfields(reply.get()); ++column) {
    result.header += fmt::format("{}{}:{}", column > 0 ? " " : "", PQfname(reply.get(), column),
                                 PQftype(reply.get(), column));
    for (int row = 0; row < PQntuples(reply.get()); ++row) {
      result.rows[row] += column > 0 ? "|" : "";
      result.rows[row] += PQgetisnull(reply.get(), row, column) != 0
                              ? "NULL"
                              : PQgetvalue(reply.get(), row, column);
    }
  }
  return result;
}

void record_script(const std::filesystem::path& path,
                   const std::function<QueryResult(const std::string&)>& run_statement) {
  const std::vector<ScriptStep> steps = read_script(path);
  std::ofstream output(path);
  for (const ScriptStep& step : steps) {
    output << step.statement << format_result(run_statement(step.statement), step.statement);
  }
}

std::vector<std::string> list_scripts() {
  std::vector<std::string> names;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(SCRIPT_DIRECTORY)) {
    if (entry.path().extension() == ".sql") {
      names.push_back(entry.path().lexically_relative(SCRIPT_DIRECTORY).replace_extension());
    }
  }
  std::ranges::sort(names);
  return names;
}

class ScriptTest : public testing::TestWithParam<std::string> {};

TEST_P(ScriptTest, ResultsMatch) {
  const std::filesystem::path path = fmt::format("{}/{}.sql", SCRIPT_DIRECTORY, GetParam());
  if (const char* connection_string = std::getenv("QUORATE_RECORD_FROM")) {
    if (GetParam().starts_with("cases/")) {
      const std::unique_ptr<PGconn, void (*)(PGconn*)> connection(PQconnectdb(connection_string),
                                                                  PQfinish);
      ASSERT_EQ(PQstatus(connection.get()), CONNECTION_OK) << PQerrorMessage(connection.get());
      run_on_postgresql(
          connection.get(),
          "SET client_min_messages = error; DROP SCHEMA public CASCADE; CREATE SCHEMA public");
      record_script(path, std::bind_front(run_on_postgresql, connection.get()));
    } else {
      TestDatabase database;
      TestClient client(database);
      record_script(path, std::bind_front(&TestClient::run_query, &client));
    }
  }
  TestDatabase database;
  TestClient client(database);
  for (const ScriptStep& step : read_script(path)) {
    const QueryResult result = client.run_query(step.statement);
    const std::string actual_result = format_result(result, step.statement);
    if (actual_result != step.expected_result) {
      ADD_FAILURE_AT(path.c_str(), step.line_number) << step.statement << "Expected:\n"
                                                     << step.expected_result << "Actual:\n"
                                                     << actual_result << result.error_message;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Scripts, ScriptTest, testing::ValuesIn(list_scripts()),
                         [](const testing::TestParamInfo<std::string>& parameter) {
                           std::string name = parameter.param;
                           std::ranges::replace(name, '/', '_');
                           return name;
                         });

}  // namespace
}  // namespace quorate::sql
