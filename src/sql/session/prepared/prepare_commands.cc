#include "sql/session/prepared/prepare_commands.h"

#include "sql/analysis/type_names.h"
#include "sql/expression/expression.h"
#include "sql/parser/nodes.h"
#include "sql/parser/tokens.h"
#include "sql/planner/standalone_expression.h"
#include "sql/routines/write_classification.h"
#include "sql/session/prepared/statement_types.h"
#include "sql/session/statements/statement_runner.h"

namespace quorate::sql {
namespace {

// Returns the text after the first AS keyword. The parse tree does not record where it starts.
std::string get_prepared_text(const std::string& command_text) {
  std::optional<std::string> text;
  bool follows_as = false;
  visit_tokens(command_text, [&](const Token& token) {
    if (follows_as && !text) {
      text = command_text.substr(token.text.data() - command_text.data());
    }
    follows_as |= token.kind == PG_QUERY__TOKEN__AS;
  });
  if (!text) {
    throw SqlError(SqlState::internal_error, "cannot find the query of PREPARE");
  }
  return *text;
}

}  // namespace

std::string run_prepare_command(SessionState& session, const ParsedStatement& parsed) {
  const PgQuery__PrepareStmt& command = *parsed.node->prepare_stmt;
  StatementEnvironment& environment = session.environment;
  session.prepared_statements.check_new_statement(command.name, parsed.text);
  ParsedStatement query = parsed;
  query.node = command.query;
  const std::string text = get_prepared_text(std::string(parsed.text));
  StatementPointer statement = classify_statement(query, text, {});
  if (statement->kind != StatementKind::query) {
    throw_unsupported("PREPARE of SELECT INTO");
  }
  const bool must_be_current = statement->is_writing || environment.get_settings().is_linearizable;
  infer_types(session, statement, must_be_current, [&] {
    std::vector<Type> type_hints;
    for (const Node* type_name : QUORATE_NODES(command, argtypes)) {
      require_type_usage(*type_name->type_name, environment.get_context());
      const Type type = resolve_type_name(*type_name->type_name, environment.get_context());
      type_hints.push_back(type.domain_oid != 0 ? type : type.drop_typmod());
    }
    statement = classify_statement(query, text, type_hints);
    environment.plan_named_statement(statement);
  });
  PreparedStatement prepared{
      .statement = std::move(statement),
      .is_used = true,
      .command_text = std::make_shared<const std::string>(
          session.has_multiple_statements ? parsed.text : parsed.source_text),
      .preparation_time = environment.get_evaluation().statement_time};
  refresh_query_parameters(session, prepared);
  session.prepared_statements.replace_statement(command.name, std::move(prepared));
  return "PREPARE";
}

std::string run_deallocate_command(SessionState& session, const PgQuery__DeallocateStmt& command) {
  const std::string_view name = command.name;
  if (name.empty()) {
    session.prepared_statements.remove_named_statements();
    return "DEALLOCATE ALL";
  }
  static_cast<void>(session.prepared_statements.resolve_statement(name));
  session.prepared_statements.replace_statement(name, std::nullopt);
  return "DEALLOCATE";
}

void bind_execute_command(SessionState& session, Portal& portal) {
  const StatementPointer execute_statement = portal.statement;
  const PgQuery__ExecuteStmt& command = *execute_statement->parsed.node->execute_stmt;
  StatementEnvironment& environment = session.environment;
  PreparedStatement& prepared = session.prepared_statements.resolve_statement(command.name);
  StatementPointer& target = prepared.statement;
  if (target->kind != StatementKind::query) {
    throw_unsupported("EXECUTE of a statement that is not a query");
  }
  if (command.n_params != target->get_parameter_types().size()) {
    throw SqlError(
        SqlState::syntax_error,
        fmt::format("wrong number of parameters for prepared statement \"{}\"", command.name))
        .with_detail(fmt::format("Expected {} parameters but got {}.",
                                 target->get_parameter_types().size(), command.n_params));
  }
  portal.has_failed = true;
  run_with_snapshot(session, target->is_writing, [&] {
    environment.revalidate_statement(target, prepared.may_have_outdated_types);
    // An argument may call set_config(), which must not replace the snapshot.
    session.transaction.mark_snapshot_used();
    portal.parameters.clear();
    for (std::size_t index = 0; index < command.n_params; ++index) {
      const StandaloneExpression argument =
          bind_standalone_expression(*command.params[index], environment.get_context(),
                                     {.target_type = target->plan->parameter_types[index],
                                      .clause_name = "EXECUTE parameters",
                                      .source_text = execute_statement->parsed.source_text});
      const auto evaluate_argument = [&] {
        portal.parameters.push_back(argument.evaluate({}, environment.get_evaluation()));
      };
      if (!argument.root->calls_routine) {
        evaluate_argument();
      } else if (target->is_writing) {
        // What the routine reads is part of the write.
        environment.get_context().transaction->record_effect(Effect::write);
        evaluate_argument();
      } else if (!session.transaction.is_read_only() &&
                 may_write_transitively(*execute_statement->parsed.node,
                                        environment.get_context())) {
        run_as_write(session, evaluate_argument);
      } else {
        evaluate_argument();
      }
    }
  });
  portal.statement = target;
}

}  // namespace quorate::sql
