// What a release has stored must stay readable. See docs/formats/definitions.md.

#include <fstream>
#include <set>
#include <sstream>

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include "sql/analysis/tree_codec.h"
#include "sql/catalog/schema_session.h"
#include "sql/definitions/sql_printer.h"
#include "sql/functions/registry.h"
#include "sql/session/engine/engine_state.h"
#include "test_database.h"

namespace quorate::sql {
namespace {

std::string get_path(std::string_view file_name) {
  return fmt::format("{}/definition_format/{}", SCRIPT_DIRECTORY, file_name);
}

std::string read_recorded_file(std::string_view file_name) {
  std::ostringstream contents;
  contents << std::ifstream(get_path(file_name)).rdbuf();
  return contents.str();
}

// Parameter lists, as type OIDs in parentheses, by function name.
using Signatures = std::map<std::string, std::set<std::string>>;

std::string format_parameters(const FunctionDefinition& function) {
  std::vector<Oid> oids;
  std::ranges::transform(function.parameter_types, std::back_inserter(oids), &Type::oid);
  return fmt::format("({})", absl::StrJoin(oids, ","));
}

Signatures list_signatures(const FunctionRegistry& registry) {
  Signatures signatures;
  for (const FunctionDefinition& function : registry.get_definitions()) {
    signatures[function.name].insert(format_parameters(function));
  }
  return signatures;
}

// Those of the previous release.
Signatures read_recorded_signatures() {
  Signatures signatures;
  for (const std::string& line : std::vector<std::string>(
           absl::StrSplit(read_recorded_file("signatures.txt"), '\n', absl::SkipEmpty()))) {
    const std::vector<std::string> words = absl::StrSplit(line, ' ');
    signatures[words[0]].insert(words.begin() + 1, words.end());
  }
  return signatures;
}

TEST(DefinitionFormatTest, RecordedSignaturesExist) {
  TestDatabase database;
  Signatures signatures = list_signatures(database.get_engine().get_state().functions);
  const Signatures recorded = read_recorded_signatures();
  ASSERT_FALSE(recorded.empty());
  for (const auto& [name, parameter_lists] : recorded) {
    for (const std::string& parameters : parameter_lists) {
      ASSERT_TRUE(signatures[name].contains(parameters)) << name << parameters;
    }
  }
  if (std::getenv("QUORATE_RECORD_SIGNATURES") != nullptr) {
    std::ofstream output(get_path("signatures.txt"));
    for (const auto& [name, parameter_lists] : signatures) {
      output << name << ' ' << absl::StrJoin(parameter_lists, " ") << '\n';
    }
  }
}

TEST(DefinitionFormatTest, UnreleasedFunctionsNeedLatestClusterVersion) {
  TestDatabase database;
  Signatures recorded = read_recorded_signatures();
  for (const FunctionDefinition& function :
       database.get_engine().get_state().functions.get_definitions()) {
    const std::string parameters = format_parameters(function);
    EXPECT_TRUE(recorded[function.name].contains(parameters) ||
                function.min_cluster_version == latest_cluster_version)
        << "register " << function.name << parameters << " with add_definitions_since()";
  }
}

// The query has every kind of expression and FROM item that a view can have.
TEST(DefinitionFormatTest, TreeOfFormat1KeepsItsMeaning) {
  TestDatabase database;
  Engine::State& engine = database.get_engine().get_state();
  Transaction transaction = database.get_transaction_manager().begin();
  EvaluationContext evaluation;
  StatementContext context{.functions = &engine.functions, .evaluation = &evaluation};
  context.transaction = &transaction;
  SchemaSession schema_session(engine.schema_service, context);
  schema_session.refresh_catalog();

  std::string bytes;
  ASSERT_TRUE(absl::Base64Unescape(read_recorded_file("query.base64"), &bytes));
  const QueryPtr query = decode_query_tree(bytes, context);
  EXPECT_EQ(print_query(*query, {}, context, SqlStyle::portable) + "\n",
            read_recorded_file("query.txt"));
}

}  // namespace
}  // namespace quorate::sql
