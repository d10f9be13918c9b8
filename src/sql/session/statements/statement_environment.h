#pragma once

#include <map>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/schema_session.h"
#include "sql/session/client_channel.h"
#include "sql/session/engine/engine_state.h"
#include "sql/session/prepared/client_types.h"
#include "sql/session/prepared/compiled_statement.h"
#include "sql/session/settings/settings.h"

namespace quorate::sql {

// The settings, catalog and contexts in which statements are planned and run: those of a session,
// or their copy on the sequencer. It is a service of its EvaluationContext. Not thread-safe.
class StatementEnvironment {
 public:
  explicit StatementEnvironment(Engine::State& engine);
  StatementEnvironment(const StatementEnvironment&) = delete;
  StatementEnvironment& operator=(const StatementEnvironment&) = delete;

  void use_settings(std::shared_ptr<const Settings> settings);
  // Call it after a change of StatementContext::defining_role_oid.
  void update_search_path();
  // Makes statements run in `transaction`, and loads its catalog. Call it before each statement.
  void attach_transaction(Transaction& transaction);
  void detach_transaction();

  // Returns its name. The node drops the schema after its release, or the end of the session.
  const std::string& reserve_temporary_schema();
  void release_temporary_schema();
  [[nodiscard]] bool has_temporary_schema() const { return temporary_schema_name_ != nullptr; }

  // Returns the cached statement, whose plan may be outdated, or null.
  [[nodiscard]] StatementPointer find_cached_statement(std::string_view text,
                                                       std::span<const Type> type_hints);
  // As parse_statements(), within the limits of this environment.
  [[nodiscard]] std::vector<ParsedStatement> parse_text(std::string_view text);
  // Parses `text`, which may have at most one statement, without planning it.
  [[nodiscard]] StatementPointer parse_single_statement(std::string_view text,
                                                        std::span<const Type> type_hints);
  // Offers a statement that needs no plan to the cache.
  void cache_command(const StatementPointer& statement);

  // The following need an attached transaction and a statement that needs a plan.

  [[nodiscard]] bool has_current_plan(const CompiledStatement& statement) const {
    return statement.plan && statement.catalog_version == catalog_version_ &&
           statement.search_path_key == search_path_key_ &&
           statement.plan->serves_role(context_.role_oid);
  }
  // Gives `statement` a current plan, inferring its parameter and result types anew.
  void plan_statement(StatementPointer& statement, bool allows_parameters = true);
  // Returns the types that `statement` has in another catalog, as a plan that cannot be executed.
  [[nodiscard]] std::shared_ptr<const Plan> infer_types(const CompiledStatement& statement,
                                                        const Catalog& catalog);
  // As plan_statement(), but literals such as 'now' keep their present values in every execution.
  void plan_named_statement(StatementPointer& statement);
  // As plan_statement(), but the client relies on the current types: keeps those of the parameters,
  // and throws 0A000 if those of the result would change.
  // With `infers_parameter_types`, it infers those anew and also throws if they would change.
  void revalidate_statement(StatementPointer& statement, bool infers_parameter_types = false) {
    if (!has_current_plan(*statement)) [[unlikely]] {
      replan_with_fixed_types(statement, infers_parameter_types);
    }
  }

  [[nodiscard]] const Settings& get_settings() const { return *settings_; }
  [[nodiscard]] const std::shared_ptr<const Settings>& share_settings() const { return settings_; }
  // The catalog of the latest attach_transaction().
  [[nodiscard]] const Catalog& get_catalog() const { return *catalog_; }
  [[nodiscard]] std::string_view get_role_name(Oid role_oid) const;
  [[nodiscard]] StatementContext& get_context() { return context_; }
  [[nodiscard]] EvaluationContext& get_evaluation() { return evaluation_; }
  [[nodiscard]] SchemaSession& get_schema() { return schema_; }
  [[nodiscard]] Engine::State& get_engine() { return engine_; }
  [[nodiscard]] EngineShard& get_shard() { return shard_; }

  ClientTypes client_types;
  // Receives the client_encoding of the settings. Null in a replay.
  ClientChannel* client_channel = nullptr;

 private:
  // Makes the transaction depend on the privileges whose absence shortened the search path.
  void certify_skipped_schemas();
  // Ends the session and throws 57P04 otherwise.
  void require_existing_database();
  void replan_with_fixed_types(StatementPointer& statement, bool infers_parameter_types);
  StatementPointer find_or_create_plan(const CompiledStatement& source,
                                       std::span<const Type> type_hints, bool allows_parameters);

  Engine::State& engine_;
  EngineShard& shard_;
  std::shared_ptr<const Settings> settings_;
  std::uint64_t catalog_version_ = 0;
  std::shared_ptr<const std::string> temporary_schema_name_;
  // The database and the names of the search path, each followed by a zero byte.
  std::string search_path_key_;
  // The schemas of the setting on which the current role lacks USAGE.
  std::vector<Oid> skipped_schema_oids_;
  EvaluationContext evaluation_;
  StatementContext context_;
  SchemaSession schema_;
  std::shared_ptr<const Catalog> catalog_;
  // By search_path_key_, every path since the last transaction. A caller may still refer to one
  // that a routine has replaced.
  std::map<std::string, std::vector<std::string>> search_paths_;
};

[[nodiscard]] bool have_same_result_types(const Plan& left, const Plan& right);

}  // namespace quorate::sql
