#include "sql/salvage/table_script.h"

#include <fmt/ranges.h>

#include "sql/catalog/database.h"
#include "sql/context/identity_scope.h"
#include "sql/ddl/utility.h"
#include "sql/parser/nodes.h"
#include "sql/salvage/offline_database.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

class ScriptClient final : public UtilityClient {
 public:
  explicit ScriptClient(std::FILE* output) : output_(output) {}

  void send_notice(const SqlError& /*notice*/) override {}
  void begin_copy_in(const Relation& /*table*/, std::span<const ColumnIndex> /*columns*/,
                     bool /*is_binary*/) override {}
  std::optional<std::string_view> read_copy_data() override { return std::nullopt; }
  void begin_copy_out(std::size_t /*column_count*/, bool /*is_binary*/) override {}
  void write_copy_data(std::string_view line) override {
    fmt::print(output_, "{}", line);
    ++row_count;
  }
  void finish_copy_out() override {}

  std::uint64_t row_count = 0;

 private:
  std::FILE* output_;
};

struct TableName {
  explicit TableName(const std::string& text) {
    const std::vector<ParsedStatement> statements =
        parse_statements("CREATE TABLE " + text + " ()");
    const PgQuery__CreateStmt* statement = statements[0].node->create_stmt;
    if (statements.size() > 1 ||
        statements[0].node->node_case != PG_QUERY__NODE__NODE_CREATE_STMT ||
        *statement->relation->catalogname != '\0') {
      throw_sql_error(SqlState::syntax_error, "expected the name of a table, found \"{}\"", text);
    }
    schema = statement->relation->schemaname;
    name = statement->relation->relname;
  }

  [[nodiscard]] std::string format_sql() const {
    return (schema.empty() ? "" : quote_identifier(schema) + ".") + quote_identifier(name);
  }

  std::string schema;
  std::string name;
};

}  // namespace

absl::StatusOr<std::uint64_t> write_table_script(Storage& storage,
                                                 const TableScriptOptions& options,
                                                 std::FILE* output) try {
  OfflineDatabase database(storage);
  StatementContext& context = database.get_context();
  SchemaSession& session = SchemaSession::from_context(context);
  session.select_database(context.catalog->resolve_database(options.database_name).oid);
  session.refresh_catalog();
  // Without a search path, types are printed with their schemas.
  const IdentityScope administrator(
      context, {.role_oid = administrator_role_oid, .search_path = SearchPath()});
  TableName source(options.table_name);
  source.schema = source.schema.empty() ? "public" : source.schema;
  std::vector<std::string> columns;
  for (const Column& column :
       context.catalog->resolve_relation({source.schema, source.name}, {}).columns) {
    if (column.is_visible()) {
      columns.push_back(quote_identifier(column.name) + " " + format_type(column.type, &session));
    }
  }
  fmt::print(output,
             "\\set ON_ERROR_STOP on\nSET client_encoding = 'UTF8';\nBEGIN;\nCREATE TABLE {0} "
             "({1});\nCOPY {0} FROM STDIN;\n",
             TableName(options.new_table_name).format_sql(), fmt::join(columns, ", "));
  ScriptClient client(output);
  const std::string copy = fmt::format("COPY (TABLE {}) TO STDOUT", source.format_sql());
  std::ignore = execute_utility_statement(parse_statements(copy)[0], context, client, {});
  fmt::print(output, "\\.\nCOMMIT;\n");
  if (std::fflush(output) != 0) {
    return absl::ErrnoToStatus(errno, "cannot write the script");
  }
  return client.row_count;
} catch (const SqlError& error) {
  return absl::FailedPreconditionError(error.message);
}

}  // namespace quorate::sql
