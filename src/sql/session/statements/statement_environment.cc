#include "sql/session/statements/statement_environment.h"

#include <algorithm>
#include <utility>

#include "sql/analysis/analysis.h"
#include "sql/analysis/type_names.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/temporary_schema.h"
#include "sql/parser/nodes.h"
#include "sql/planner/plan_body.h"
#include "sql/routines/write_classification.h"
#include "sql/schema_change/change_supervisor.h"
#include "sql/session/compiled/compilable_plans.h"
#include "sql/types/evaluation_scope.h"
#include "sql/types/scoped_assignment.h"
#include "transaction/transaction.h"

namespace quorate::sql {
namespace {

// Returns the empty string if `catalog` has no enum with `oid`.
std::string format_enum_name(const Catalog& catalog, Oid oid) {
  const EnumDescriptor* enumeration = catalog.find_enum(oid);
  return enumeration == nullptr
             ? std::string()
             : fmt::format("{:?}.{:?}", catalog.get_schema(enumeration->schema_oid).name,
                           enumeration->name);
}

const Node& get_query_node(const Node& statement) {
  if (statement.node_case == PG_QUERY__NODE__NODE_CREATE_TABLE_AS_STMT) {
    return *statement.create_table_as_stmt->query;
  }
  return statement.node_case == PG_QUERY__NODE__NODE_DECLARE_CURSOR_STMT
             ? *statement.declare_cursor_stmt->query
             : statement;
}

[[noreturn]] void throw_outdated_plan(std::string message) {
  SqlError error(SqlState::feature_not_supported, std::move(message));
  // asyncpg and pgJDBC recognize the error by this field, and prepare the statement again.
  error.routine = "RevalidateCachedQuery";
  throw SqlError(std::move(error));
}

}  // namespace

bool have_same_result_types(const Plan& left, const Plan& right) {
  if (left.procedure != nullptr && right.procedure != nullptr) {
    return left.procedure->function.output_columns == right.procedure->function.output_columns;
  }
  return std::ranges::equal(left.columns, right.columns,
                            [](const ResultColumn& first, const ResultColumn& second) {
                              return first.name == second.name &&
                                     first.type.get_base_type() == second.type.get_base_type();
                            });
}

StatementEnvironment::StatementEnvironment(Engine::State& engine)
    : engine_(engine),
      shard_(engine.get_thread_shard()),
      context_{.functions = &engine.functions,
               .evaluation = &evaluation_,
               .memory_pool = &engine.memory.rows,
               .temporary_directory = engine.options.temporary_directory},
      schema_(engine.schema_service, context_) {
  evaluation_.set_service(this);
  use_settings(std::make_shared<Settings>());
}

void StatementEnvironment::use_settings(std::shared_ptr<const Settings> settings) {
  const std::shared_ptr<const Settings> previous = std::exchange(settings_, std::move(settings));
  evaluation_.settings = settings_->value_settings;
  evaluation_.settings_version = settings_->version;
  if (client_channel != nullptr) {
    client_channel->text_encoding = evaluation_.settings.client_encoding;
  }
  context_.is_replica = settings_->is_replica;
  context_.forces_external_values = settings_->forces_external_values;
  context_.allows_row_security = settings_->allows_row_security;
  if (!context_.has_replaced_role()) {
    context_.role_oid = settings_->get_current_role_oid();
  }
  context_.assuming_role_oid = settings_->role_oid != 0 ? settings_->session_role_oid : 0;
  context_.assumed_role_oid = settings_->role_oid;
  context_.memory_limit = settings_->statement_memory_limit;
  context_.max_worker_count = settings_->max_worker_count;
  if (!previous || previous->search_path != settings_->search_path ||
      previous->get_current_role_oid() != settings_->get_current_role_oid()) {
    update_search_path();
  }
}

void StatementEnvironment::attach_transaction(Transaction& transaction) {
  context_.transaction = &transaction;
  schema_.refresh_catalog();
  if (schema_.get_uncertified_catalog() != catalog_) [[unlikely]] {
    require_existing_database();
    catalog_ = schema_.get_uncertified_catalog();
    catalog_version_ = catalog_->get_version();
    update_search_path();
  }
  certify_skipped_schemas();
}

void StatementEnvironment::detach_transaction() {
  context_.transaction = nullptr;
  if (search_paths_.size() > 1) [[unlikely]] {
    context_.search_path = search_paths_.at(search_path_key_);
    std::erase_if(search_paths_,
                  [&](const auto& entry) { return entry.first != search_path_key_; });
  }
}

// DROP DATABASE can miss a session that logs in meanwhile, or whose node it cannot reach.
void StatementEnvironment::require_existing_database() {
  const Catalog& catalog = *schema_.get_uncertified_catalog();
  if (context_.database_oid != 0 && catalog.find_database(context_.database_oid) == nullptr) {
    if (const TransactionClient* client = context_.transaction->get_client()) {
      engine_.sessions.terminate_session(client->get_process_id());
    }
    std::ignore = catalog.get_database();
  }
}

std::string_view StatementEnvironment::get_role_name(Oid role_oid) const {
  const Role* role = catalog_ ? catalog_->find_role(role_oid) : nullptr;
  return role != nullptr ? std::string_view(role->name) : std::string_view();
}

void StatementEnvironment::update_search_path() {
  const Oid role_oid = context_.defining_role_oid != 0 ? context_.defining_role_oid
                                                       : settings_->get_current_role_oid();
  context_.resolution_epoch = 0;
  std::vector<std::string> schema_names;
  search_path_key_ = encode(context_.database_oid) + '\0';
  skipped_schema_oids_.clear();
  const auto add_schema = [&](std::string_view name) {
    search_path_key_.append(schema_names.emplace_back(name)).push_back('\0');
  };
  if (has_temporary_schema() &&
      std::ranges::count(settings_->search_path, temporary_schema_alias) == 0) {
    add_schema(*temporary_schema_name_);
  }
  for (const std::string& entry : settings_->search_path) {
    if (entry == temporary_schema_alias && has_temporary_schema()) {
      add_schema(*temporary_schema_name_);
    }
    const std::string_view name = entry == "$user" ? get_role_name(role_oid) : entry;
    const Schema* schema = catalog_ ? catalog_->find_schema(name) : nullptr;
    if (schema != nullptr && !has_privilege(*catalog_, role_oid, *schema, Privilege::usage)) {
      skipped_schema_oids_.push_back(schema->oid);
    } else if (!is_temporary_schema_name(name)) {
      add_schema(name);
    }
  }
  context_.search_path =
      search_paths_.try_emplace(search_path_key_, std::move(schema_names)).first->second;
  certify_skipped_schemas();
}

const std::string& StatementEnvironment::reserve_temporary_schema() {
  if (!has_temporary_schema()) {
    temporary_schema_name_ =
        engine_.schema_service.get_change_supervisor().temporary_schemas.reserve_name();
    update_search_path();
  }
  return *temporary_schema_name_;
}

void StatementEnvironment::release_temporary_schema() {
  if (std::exchange(temporary_schema_name_, nullptr) != nullptr) {
    update_search_path();
  }
}

void StatementEnvironment::certify_skipped_schemas() {
  for (const Oid oid : skipped_schema_oids_) {
    if (const Schema* schema =
            context_.transaction != nullptr ? context_.catalog->find_schema(oid) : nullptr) {
      std::ignore = has_privilege(*context_.catalog, settings_->get_current_role_oid(), *schema,
                                  Privilege::usage);
    }
  }
}

StatementPointer StatementEnvironment::find_cached_statement(std::string_view text,
                                                             std::span<const Type> type_hints) {
  return shard_.plan_cache.find_statement({text, type_hints, search_path_key_});
}

std::vector<ParsedStatement> StatementEnvironment::parse_text(std::string_view text) {
  const EvaluationScope scope(evaluation_);
  return parse_statements(text);
}

StatementPointer StatementEnvironment::parse_single_statement(std::string_view text,
                                                              std::span<const Type> type_hints) {
  std::vector<ParsedStatement> statements = parse_text(text);
  if (statements.size() > 1) {
    throw SqlError(SqlState::syntax_error,
                   "cannot insert multiple commands into a prepared statement");
  }
  StatementPointer statement = classify_statement(
      statements.empty() ? ParsedStatement() : std::move(statements.front()), text, type_hints);
  cache_command(statement);
  return statement;
}

void StatementEnvironment::cache_command(const StatementPointer& statement) {
  // DDL is rare and may hold a password.
  if (!statement->needs_plan() && statement->kind != StatementKind::utility &&
      statement->kind != StatementKind::do_block) {
    shard_.plan_cache.insert_statement({statement->text, statement->type_hints, search_path_key_},
                                       statement);
  }
}

void StatementEnvironment::plan_statement(StatementPointer& statement, bool allows_parameters) {
  if (!has_current_plan(*statement) ||
      (!allows_parameters && !statement->plan->parameter_types.empty())) {
    statement = find_or_create_plan(*statement, statement->type_hints, allows_parameters);
  }
}

std::shared_ptr<const Plan> StatementEnvironment::infer_types(const CompiledStatement& statement,
                                                              const Catalog& catalog) {
  const ParsedStatement parsed = parse_text(statement.text).at(0);
  const EvaluationScope scope(evaluation_);
  const ScopedAssignment replaced_catalog(context_.catalog, &catalog);
  return create_plan(get_query_node(*parsed.node), context_,
                     {.parameter_type_hints = statement.type_hints,
                      .source_text = parsed.source_text,
                      .infers_only_types = true});
}

void StatementEnvironment::plan_named_statement(StatementPointer& statement) {
  plan_statement(statement);
  if (statement->plan->has_session_literals) {
    auto context = std::make_shared<EvaluationContext>();
    context->settings = evaluation_.settings;
    context->transaction_time = evaluation_.transaction_time;
    context->statement_time = evaluation_.statement_time;
    CompiledStatement source = *statement;
    source.literal_context = std::move(context);
    statement = find_or_create_plan(source, source.type_hints, true);
  }
}

void StatementEnvironment::replan_with_fixed_types(StatementPointer& statement,
                                                   bool infers_parameter_types) {
  for (const UncommittedEnum& enumeration : statement->uncommitted_parameter_enums) {
    // A rollback frees the OID. The enum that gets it again is the same only if its name is.
    if (schema_.rolled_back_enum_ids.contains(enumeration.id) &&
        enumeration.qualified_name != format_enum_name(*context_.catalog, enumeration.oid)) {
      throw_outdated_plan("cached plan must not change parameter type");
    }
  }
  for (const Type type : statement->plan->parameter_types) {
    if (client_types.is_rolled_back(type, *context_.catalog, context_)) {
      throw_outdated_plan("cached plan must not change parameter type");
    }
  }
  StatementPointer replanned = find_or_create_plan(
      *statement,
      infers_parameter_types ? statement->type_hints : statement->list_client_parameter_types(),
      true);
  if (infers_parameter_types &&
      replanned->plan->parameter_types != statement->plan->parameter_types) {
    throw_outdated_plan("cached plan must not change parameter type");
  }
  if ((statement->kind == StatementKind::query || statement->kind == StatementKind::call) &&
      !have_same_result_types(*statement->plan, *replanned->plan)) {
    throw_outdated_plan("cached plan must not change result type");
  }
  statement = std::move(replanned);
}

StatementPointer StatementEnvironment::find_or_create_plan(const CompiledStatement& source,
                                                           std::span<const Type> type_hints,
                                                           bool allows_parameters) {
  const PlanCacheKey key(source.text, type_hints, search_path_key_);
  if (StatementPointer cached = shard_.plan_cache.find_statement(key);
      cached && !source.literal_context && has_current_plan(*cached) &&
      (allows_parameters || cached->plan->parameter_types.empty())) {
    return cached;
  }
  shard_.plan_cache_miss_count.fetch_add(1, std::memory_order_relaxed);
  const ParsedStatement parsed =
      source.parsed.node != nullptr ? source.parsed : parse_text(source.text).at(0);
  const EvaluationScope scope(evaluation_);
  const std::int64_t initial_size = get_fiber_allocated_size();
  auto statement = std::make_shared<CompiledStatement>();
  statement->plan = create_plan(
      get_query_node(*parsed.node), context_,
      {.parameter_type_hints = type_hints,
       .allows_parameters = allows_parameters,
       .source_text = parsed.source_text,
       .literal_context = source.literal_context.get(),
       .statement_text = source.kind == StatementKind::query ? source.text : std::string_view()});
  statement->text = source.text;
  statement->query_id = source.query_id;
  statement->has_nested_password = source.has_nested_password;
  statement->type_hints.assign(type_hints.begin(), type_hints.end());
  statement->kind = source.kind;
  statement->is_parameterized_utility = source.is_parameterized_utility;
  statement->is_writing = statement->plan->is_writing || source.is_parameterized_utility;
  statement->calls_writing_routine = statement->plan->body->calls_routine &&
                                     !statement->is_writing &&
                                     may_write_transitively(get_query_node(*parsed.node), context_);
  statement->is_compilable =
      source.kind == StatementKind::query && is_compilable_plan(*statement->plan);
  statement->catalog_version = catalog_version_;
  statement->search_path_key = search_path_key_;
  for (const Type type : statement->plan->parameter_types) {
    if (const auto entry = schema_.uncommitted_enum_ids.find(get_scalar_type(type).oid);
        entry != schema_.uncommitted_enum_ids.end()) {
      statement->uncommitted_parameter_enums.push_back(
          {entry->first, entry->second, format_enum_name(*context_.catalog, entry->first)});
    }
  }
  if (source.kind != StatementKind::query) {
    statement->parsed = parsed;
  }
  statement->literal_context = source.literal_context;
  // The first execution adds an operator tree, which is smaller than the plan.
  const std::int64_t plan_size = get_fiber_allocated_size() - initial_size;
  statement->memory_size =
      plan_size > 0 ? static_cast<std::size_t>(2 * plan_size) : estimate_compiled_size(source.text);
  if (!source.literal_context) {
    shard_.plan_cache.insert_statement(key, statement);
  }
  return statement;
}

}  // namespace quorate::sql
