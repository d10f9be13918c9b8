#include "sql/planner/plan.h"

#include <absl/strings/ascii.h>

#include "sql/analysis/analysis.h"
#include "sql/analysis/replay_version.h"
#include "sql/analysis/statement_variables.h"
#include "sql/parser/nodes.h"
#include "sql/planner/optimizer.h"
#include "sql/planner/query_lowering.h"
#include "transaction/transaction.h"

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

void describe_procedure_call(Plan& plan, std::shared_ptr<const ProcedureCall> procedure) {
  Plan result{.returns_rows = true};
  for (const RecordField& column : procedure->function.output_columns) {
    result.columns.push_back({column.name, column.type});
  }
  plan.returns_rows = false;
  plan.procedure = std::move(procedure);
  plan.procedure_result =
      result.columns.empty() ? nullptr : std::make_shared<Plan>(std::move(result));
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

  AnalyzedStatement analyzed = analyze_statement(
      *query_node, context,
      {.parameter_type_hints = options.parameter_type_hints,
       .allows_parameters = options.allows_parameters,
       .source_text = options.source_text,
       .literal_context = options.literal_context,
       .variables = options.variables.get(),
       .bound_names =
           options.variables != nullptr ? options.variables->bound_names.get() : nullptr});
  plan->parameter_types = std::move(analyzed.parameter_types);
  plan->parameter_domains = std::move(analyzed.parameter_domains);
  plan->has_session_literals = analyzed.has_session_literals;
  plan->literal_input_types = std::move(analyzed.literal_input_types);
  body->used_schema_oids = std::move(analyzed.used_schema_oids);
  if (!body->explain && context.transaction != nullptr &&
      context.transaction->get_cluster_version() < latest_cluster_version) {
    body->min_replay_version = get_min_replay_version(*analyzed.query, *context.catalog);
  }

  QueryLowering lowering(context, *body, options.source_text);
  LoweredQuery query = lowering.lower_query(*analyzed.query);
  body->calls_routine |= !plan->parameter_domains.empty();
  body->root = std::move(query.root);
  body->outputs = std::move(query.columns);
  body->assumptions.is_writing = lowering.is_writing();
  const bool allows_variants = !options.statement_text.empty() &&
                               options.statement_text.size() <= PlanVariants::max_text_size;
  body->assumptions.are_checked = allows_variants || options.is_variant;
  if (!options.infers_only_types) {
    Optimizer(*body, context, options.parameter_values).optimize_body();
  }
  if (!body->assumptions.empty() && allows_variants) {
    body->variants = std::make_unique<PlanVariants>(options);
  }

  plan->role_oid = lowering.depends_on_role() ? std::optional(context.role_oid) : std::nullopt;
  plan->is_writing = lowering.is_writing() && (!body->explain || body->explain->is_analyzing);
  if (body->explain) {
    plan->columns.push_back({"QUERY PLAN", body->explain->is_json ? types::json : types::text});
  } else {
    for (const auto& [name, value, origin] : analyzed.query->get_columns()) {
      const int column_number = origin.relation_oid != 0 ? origin.column_index + 1 : 0;
      plan->columns.push_back(
          {name, value->type, origin.relation_oid, static_cast<std::int16_t>(column_number)});
    }
  }
  plan->returns_rows = plan->command == CommandKind::select || !plan->columns.empty();
  if (analyzed.procedure != nullptr) {
    describe_procedure_call(*plan, std::move(analyzed.procedure));
  }
  plan->body = std::move(body);
  return plan;
}

std::shared_ptr<const Plan> create_plan(const ResolvedQuery& query, StatementContext& context) {
  auto body = std::make_shared<PlanBody>();
  body->catalog = context.catalog->make_shared_copy();
  LoweredQuery lowered = QueryLowering(context, *body, {}).lower_query(query);
  body->root = std::move(lowered.root);
  body->outputs = std::move(lowered.columns);
  body->assumptions.are_checked = false;
  Optimizer(*body, context, {}).optimize_body();
  return std::make_shared<Plan>(Plan{.returns_rows = true, .body = std::move(body)});
}

std::shared_ptr<const Plan> select_plan_variant(std::shared_ptr<const Plan> plan,
                                                std::span<const Value> parameters,
                                                StatementContext& context) {
  const PlanBody& body = *plan->body;
  if (body.variants == nullptr || !plan->serves_role(context.role_oid) ||
      body.assumptions.are_satisfied(parameters, context)) {
    return plan;
  }
  return body.variants->find_or_create_plan(parameters, context);
}

std::vector<const Relation*> list_plan_relations(const Plan& plan) {
  std::vector<const Relation*> relations = plan.body->partitions;
  std::ranges::transform(plan.body->required_privileges, std::back_inserter(relations),
                         &RequiredPrivilege::relation);
  return relations;
}

}  // namespace quorate::sql
