#include "sql/session/prepared/compiled_statement.h"

#include <algorithm>

#include <xxhash.h>

#include "sql/parser/nodes.h"
#include "sql/parser/redaction.h"
#include "sql/session/monitoring/statement_statistics.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

constexpr std::size_t max_display_character_count = 1024;

// Serves until the plan knows. Decides whether an error of planning is confirmed, and whether a
// node outside the primary component answers 25006 or 57P03.
bool is_writing_statement(const Node& node, StatementKind kind) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_INSERT_STMT:
    case PG_QUERY__NODE__NODE_UPDATE_STMT:
    case PG_QUERY__NODE__NODE_DELETE_STMT:
    case PG_QUERY__NODE__NODE_MERGE_STMT:
      return true;
    case PG_QUERY__NODE__NODE_SELECT_STMT: {
      const PgQuery__WithClause* with = node.select_stmt->with_clause;
      return node.select_stmt->n_locking_clause > 0 || kind == StatementKind::utility ||
             (with != nullptr &&
              std::ranges::any_of(QUORATE_NODES(*with, ctes), [kind](const Node* table) {
                return is_writing_statement(*table->common_table_expr->ctequery, kind);
              }));
    }
    case PG_QUERY__NODE__NODE_DECLARE_CURSOR_STMT:
      return is_writing_statement(*node.declare_cursor_stmt->query, kind);
    case PG_QUERY__NODE__NODE_COPY_STMT:
      return node.copy_stmt->is_from != 0;
    case PG_QUERY__NODE__NODE_LOCK_STMT:
    case PG_QUERY__NODE__NODE_CONSTRAINTS_SET_STMT:
      return false;
    default:
      return kind == StatementKind::utility;
  }
}

bool has_parameterized_query(const Node& utility) {
  const Node& query = utility.node_case == PG_QUERY__NODE__NODE_CREATE_TABLE_AS_STMT
                          ? *utility.create_table_as_stmt->query
                          : utility;
  bool has_parameter = false;
  if (query.node_case == PG_QUERY__NODE__NODE_SELECT_STMT) {
    visit_nodes(query, [&](const Node& node) {
      has_parameter |= node.node_case == PG_QUERY__NODE__NODE_PARAM_REF;
      return !has_parameter;
    });
  }
  return has_parameter;
}

}  // namespace

StatementKind get_statement_kind(const Node& node) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_TRANSACTION_STMT:
      return StatementKind::transaction_control;
    case PG_QUERY__NODE__NODE_VARIABLE_SET_STMT:
      return StatementKind::set;
    case PG_QUERY__NODE__NODE_VARIABLE_SHOW_STMT:
      return StatementKind::show;
    case PG_QUERY__NODE__NODE_PREPARE_STMT:
      return StatementKind::prepare;
    case PG_QUERY__NODE__NODE_EXECUTE_STMT:
      return StatementKind::execute;
    case PG_QUERY__NODE__NODE_DEALLOCATE_STMT:
      return StatementKind::deallocate;
    case PG_QUERY__NODE__NODE_DECLARE_CURSOR_STMT:
      return StatementKind::declare_cursor;
    case PG_QUERY__NODE__NODE_FETCH_STMT:
      return StatementKind::fetch;
    case PG_QUERY__NODE__NODE_CLOSE_PORTAL_STMT:
      return StatementKind::close_cursor;
    case PG_QUERY__NODE__NODE_DISCARD_STMT:
      return StatementKind::discard;
    case PG_QUERY__NODE__NODE_UNLISTEN_STMT:
    case PG_QUERY__NODE__NODE_LISTEN_STMT:
    case PG_QUERY__NODE__NODE_NOTIFY_STMT:
      return StatementKind::notification;
    case PG_QUERY__NODE__NODE_CALL_STMT:
      return StatementKind::call;
    case PG_QUERY__NODE__NODE_DO_STMT:
      return StatementKind::do_block;
    default:
      return is_plannable_statement(node) ? StatementKind::query : StatementKind::utility;
  }
}

SharedCharge::~SharedCharge() {
  if (QueryMemoryPool* pool = pool_) {
    pool->used_byte_count -= byte_count_;
  }
}

bool SharedCharge::try_charge(QueryMemoryPool& pool, std::size_t byte_count) {
  if (pool_ == nullptr && pool.used_byte_count + byte_count <= pool.capacity &&
      pool_.exchange(&pool) == nullptr) {
    byte_count_ = byte_count;
    pool.used_byte_count += byte_count;
  }
  return pool_ != nullptr;
}

std::vector<Type> CompiledStatement::list_client_parameter_types() const {
  if (!plan) {
    return type_hints;
  }
  std::vector<Type> types = plan->parameter_types;
  for (const auto& [index, domain] : plan->parameter_domains) {
    types[index] = domain;
  }
  return types;
}

bool CompiledStatement::can_run_after_failure() const {
  if (kind != StatementKind::transaction_control) {
    return kind == StatementKind::empty;
  }
  const auto command = parsed.node->transaction_stmt->kind;
  return command == PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_COMMIT ||
         command == PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK ||
         command == PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK_TO;
}

std::string_view CompiledStatement::get_redacted_text() const {
  if (kind == StatementKind::utility) {
    if (parsed.node->node_case == PG_QUERY__NODE__NODE_CREATE_ROLE_STMT) {
      return "CREATE ROLE <redacted>";
    }
    if (parsed.node->node_case == PG_QUERY__NODE__NODE_ALTER_ROLE_STMT ||
        parsed.node->node_case == PG_QUERY__NODE__NODE_ALTER_ROLE_SET_STMT) {
      return "ALTER ROLE <redacted>";
    }
    if (parsed.node->node_case == PG_QUERY__NODE__NODE_CREATE_SUBSCRIPTION_STMT) {
      return "CREATE SUBSCRIPTION <redacted>";
    }
    if (parsed.node->node_case == PG_QUERY__NODE__NODE_ALTER_SUBSCRIPTION_STMT) {
      return "ALTER SUBSCRIPTION <redacted>";
    }
  }
  return has_nested_password ? std::string_view("<redacted>") : text;
}

std::string_view CompiledStatement::get_display_text() const {
  const std::string_view redacted = get_redacted_text();
  return redacted.size() <= max_display_character_count
             ? redacted
             : redacted.substr(0, find_character_offset(redacted, max_display_character_count));
}

StatementPointer classify_statement(ParsedStatement parsed, std::string_view text,
                                    std::span<const Type> type_hints) {
  auto statement = std::make_shared<CompiledStatement>();
  statement->text = text;
  statement->memory_size = estimate_compiled_size(parsed.source_text);
  statement->type_hints.assign(type_hints.begin(), type_hints.end());
  if (parsed.node != nullptr) {
    statement->kind = get_statement_kind(*parsed.node);
    statement->is_writing = is_writing_statement(*parsed.node, statement->kind);
    statement->is_parameterized_utility =
        statement->kind == StatementKind::utility && has_parameterized_query(*parsed.node);
  }
  statement->has_nested_password = may_store_secret(statement->text);
  statement->parsed = std::move(parsed);
  const std::string query = normalize_query(statement->get_redacted_text());
  statement->query_id = XXH3_64bits(query.data(), query.size());
  return statement;
}

}  // namespace quorate::sql
