#include "sql/planner/plan.h"

#include <absl/strings/ascii.h>

#include "sql/planner/binder.h"
#include "sql/planner/optimizer.h"

namespace quorate::sql {
namespace {

CommandKind get_command_kind(const Node& statement) {
  switch (statement.node_case) {
    case PG_QUERY__NODE__NODE_INSERT_STMT:
      return CommandKind::insert;
    case PG_QUERY__NODE__NODE_UPDATE_STMT:
      return CommandKind::update;
    case PG_QUERY__NODE__NODE_DELETE_STMT:
      return CommandKind::remove;
    case PG_QUERY__NODE__NODE_MERGE_STMT:
      return CommandKind::merge;
    case PG_QUERY__NODE__NODE_EXPLAIN_STMT:
      return CommandKind::explain;
    default:
      return CommandKind::select;
  }
}

std::string get_option_value(const PgQuery__DefElem& option) {
  if (option.arg == nullptr) {
    return "true";
  }
  return option.arg->node_case == PG_QUERY__NODE__NODE_INTEGER
             ? std::to_string(option.arg->integer->ival)
             : absl::AsciiStrToLower(std::string(get_string(*option.arg)));
}

bool get_boolean_option(const PgQuery__DefElem& option) {
  const std::string value = get_option_value(option);
  if (value != "true" && value != "on" && value != "1" && value != "false" && value != "off" &&
      value != "0") {
    throw_sql_error(SqlState::syntax_error, "{} requires a Boolean value", option.defname);
  }
  return value == "true" || value == "on" || value == "1";
}

ExplainOptions parse_explain_options(const PgQuery__ExplainStmt& statement) {
  ExplainOptions options;
  std::optional<bool> shows_summary;
  for (const Node* node : QUORATE_NODES(statement, options)) {
    const PgQuery__DefElem& option = *node->def_elem;
    const std::string_view name = option.defname;
    if (name == "analyze") {
      options.is_analyzing = get_boolean_option(option);
    } else if (name == "costs") {
      options.shows_costs = get_boolean_option(option);
    } else if (name == "timing") {
      options.shows_timing = get_boolean_option(option);
    } else if (name == "summary") {
      shows_summary = get_boolean_option(option);
    } else if (name == "verbose") {
      options.is_verbose = get_boolean_option(option);
    } else if (name == "format") {
      const std::string format = get_option_value(option);
      if (format != "text" && format != "json") {
        throw_unsupported(fmt::format("EXPLAIN format \"{}\"", format));
      }
      options.is_json = format == "json";
    } else if (name != "buffers" && name != "wal" && name != "settings") {
      throw_sql_error(SqlState::syntax_error, "unrecognized EXPLAIN option \"{}\"", name);
    } else if (get_boolean_option(option)) {
      throw_unsupported(fmt::format("EXPLAIN option \"{}\"", name));
    }
  }
  options.shows_summary = shows_summary.value_or(options.is_analyzing);
  return options;
}

}  // namespace

bool is_plannable_statement(const Node& statement) {
  if (statement.node_case != PG_QUERY__NODE__NODE_SELECT_STMT) {
    return get_command_kind(statement) != CommandKind::select;
  }
  const PgQuery__SelectStmt* select = statement.select_stmt;
  while (select->larg != nullptr) {
    select = select->larg;
  }
  return select->into_clause == nullptr;
}

std::shared_ptr<const Plan> create_plan(const Node& statement, StatementContext& context,
                                        const PlanOptions& options) {
  auto plan = std::make_shared<Plan>();
  auto body = std::make_shared<PlanBody>();
  body->catalog = context.catalog->make_shared_copy();
  CatalogReadRecorder recorder(context, body->catalog_reads);
  plan->command = get_command_kind(statement);
  const Node* query_node = &statement;
  if (plan->command == CommandKind::explain) {
    body->explain = parse_explain_options(*statement.explain_stmt);
    query_node = statement.explain_stmt->query;
    if (!is_plannable_statement(*query_node)) {
      throw_unsupported(
          "EXPLAIN of a statement other than SELECT, INSERT, UPDATE, DELETE or MERGE");
    }
  }
  body->command = get_command_kind(*query_node);

  Binder binder(context, options, *body);
  const BoundQuery query = binder.bind_statement(*query_node);
  plan->parameter_types = binder.take_parameter_types();
  plan->has_session_literals = binder.has_session_literals();
  plan->literal_input_types = binder.take_literal_input_types();
  body->root = query.root;
  body->outputs = query.get_expressions();
  body->assumptions.is_writing = binder.is_writing();
  const bool allows_variants = !options.statement_text.empty() &&
                               options.statement_text.size() <= PlanVariants::max_text_size;
  body->assumptions.are_checked = allows_variants || options.is_variant;
  if (!options.infers_only_types) {
    Optimizer(*body, context, options.parameter_values).optimize_body();
  }
  if (!body->assumptions.empty() && allows_variants) {
    body->variants = std::make_unique<PlanVariants>(options);
  }

  plan->is_writing = binder.is_writing() && (!body->explain || body->explain->is_analyzing);
  if (body->explain) {
    plan->columns.push_back({"QUERY PLAN", body->explain->is_json ? types::json : types::text});
  } else {
    for (const ScopeColumn& column : query.columns) {
      ResultColumn& result =
          plan->columns.emplace_back(ResultColumn{column.name, column.expression->type});
      if (column.relation != nullptr) {
        result.table_oid = column.relation->oid;
        result.column_number = static_cast<std::int16_t>(column.column_index + 1);
      }
    }
  }
  plan->returns_rows = plan->command == CommandKind::select || !plan->columns.empty();
  plan->body = std::move(body);
  return plan;
}

std::shared_ptr<const Plan> select_plan_variant(std::shared_ptr<const Plan> plan,
                                                std::span<const Value> parameters,
                                                StatementContext& context) {
  const PlanBody& body = *plan->body;
  if (body.variants == nullptr || body.assumptions.are_satisfied(parameters, context)) {
    return plan;
  }
  return body.variants->find_or_create_plan(parameters, context);
}

std::span<const RelationDependency> get_plan_dependencies(const Plan& plan) {
  return plan.body->dependencies;
}

}  // namespace quorate::sql
