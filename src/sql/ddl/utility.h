#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "sql/catalog/descriptors.h"
#include "sql/context/statement_context.h"
#include "sql/parser/parser.h"
#include "sql/types/sql_error.h"
#include "sql/types/value.h"

struct PgQuery__VariableSetStmt;

namespace quorate::sql {

struct StatementVariables;

// The connection, as utility statements use it. Methods may suspend the fiber and throw.
class UtilityClient {
 public:
  virtual ~UtilityClient() = default;

  // The severity is WARNING for SQLSTATE class 01, otherwise NOTICE.
  virtual void send_notice(const SqlError& notice) = 0;

  // Sends CopyInResponse. The statement cannot be retried from here on.
  virtual void begin_copy_in(const Relation& table, std::span<const ColumnIndex> columns,
                             bool is_binary) = 0;
  // Returns the next CopyData payload, valid until the next call, or nullopt after CopyDone.
  // Throws 57014 after CopyFail.
  virtual std::optional<std::string_view> read_copy_data() = 0;

  virtual void begin_copy_out(std::size_t column_count, bool is_binary) = 0;
  // One CopyData message.
  virtual void write_copy_data(std::string_view line) = 0;
  virtual void finish_copy_out() = 0;

  // Returns the name of the session's temporary schema, which is in the search path from then on.
  [[nodiscard]] virtual std::string reserve_temporary_schema() {
    throw SqlError(SqlState::feature_not_supported, "temporary objects need a session");
  }

  // Whether a cursor or portal of the session reads the relation.
  [[nodiscard]] virtual bool is_relation_in_use(Oid /*relation_oid*/) { return false; }
  // Throws 55006 if so. `command_name` is that of a statement that would change its rows or layout.
  void require_unused_relation(const Relation& relation, std::string_view command_name) {
    if (relation.kind == RelationKind::table && is_relation_in_use(relation.oid)) {
      throw_sql_error(SqlState::object_in_use,
                      "cannot {} \"{}\" because it is being used by active queries in this session",
                      command_name, relation.name);
    }
  }

  // Counts the other sessions of a database, and asks them to end if `terminates_sessions`.
  [[nodiscard]] virtual std::size_t count_database_sessions(Oid /*database_oid*/,
                                                            bool /*terminates_sessions*/) {
    return 0;
  }

  // Validates `command` and applies it to a Role::settings.
  virtual void edit_role_settings(std::map<std::string, std::string>& /*settings*/,
                                  const PgQuery__VariableSetStmt& /*command*/) {
    throw_unsupported("ALTER ROLE ... SET without a session");
  }
};

struct UtilityOptions {
  // True outside a transaction block, if the query text has no other statement. An index build,
  // validation or rewrite on a large table then continues online, in
  // SchemaSession::finish_commit().
  bool is_only_statement = false;
  // No earlier statement of the transaction has used its snapshot.
  bool is_first_statement = false;
  // For the query of CREATE TABLE AS or SELECT INTO. Without values, the types are ignored.
  std::span<const Type> parameter_types;
  std::span<const Value> parameters;
  // Set within a routine.
  std::shared_ptr<const StatementVariables> variables;
};

// Runs DDL, TRUNCATE, COPY, GRANT, COMMENT, LOCK, VACUUM, ANALYZE, SET CONSTRAINTS, CREATE TABLE AS
// and SELECT INTO in context.transaction, and returns the command tag. Any other statement gets
// 0A000, so this can be the session's default case. Checks privileges and context.is_read_only.
// `context` has a SchemaSession.
[[nodiscard]] std::string execute_utility_statement(const ParsedStatement& statement,
                                                    StatementContext& context,
                                                    UtilityClient& client,
                                                    const UtilityOptions& options);

}  // namespace quorate::sql
