#include "sql/ddl/temporary_objects.h"

#include <spdlog/spdlog.h>

#include "common/random.h"
#include "sql/catalog/job_attempts.h"
#include "sql/catalog/standalone_context.h"
#include "sql/catalog/temporary_schema.h"
#include "sql/ddl/catalog_edit_checks.h"
#include "sql/ddl/drop.h"
#include "sql/schema_change/step_client.h"
#include "sql/table/row_codec.h"
#include "sql/table/table_lock.h"
#include "sql/types/evaluation_scope.h"
#include "transaction/locks/transaction_locks.h"
#include "transaction/transaction_manager.h"

namespace quorate::sql {
namespace {

// A name ends with the node's owner ID and this many random digits.
constexpr std::size_t random_digit_count = 15;
constexpr Duration cleanup_lock_timeout = std::chrono::seconds(5);
constexpr Duration max_retry_delay = std::chrono::hours(1);

// For the removal of objects that no statement names.
class SilentClient final : public UtilityClient {
 public:
  void send_notice(const SqlError& /*notice*/) override {}
  void begin_copy_in(const Relation& /*table*/, std::span<const ColumnIndex> /*columns*/,
                     bool /*is_binary*/) override {}
  std::optional<std::string_view> read_copy_data() override { return std::nullopt; }
  void begin_copy_out(std::size_t /*column_count*/, bool /*is_binary*/) override {}
  void write_copy_data(std::string_view /*line*/) override {}
  void finish_copy_out() override {}
};

void drop_with_dependents(StatementContext& context, std::span<const Oid> schema_oids,
                          const std::set<Oid>& table_oids = {}) {
  SilentClient client;
  DdlContext ddl(context, client, {}, /*is_only_statement=*/false);
  ObjectDropper dropper(ddl, PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE);
  for (const Oid oid : schema_oids) {
    dropper.drop_schema(ddl.catalog.get_schema(oid));
  }
  dropper.drop_relations(table_oids);
  finish_catalog_edit(ddl, WriterExclusionMode::queued, /*conflicts_with_row_locks=*/true);
}

void commit_schema_removal(SchemaService& service, std::vector<Oid> oids, EffectLimit effect_limit,
                           const std::function<void()>& check_interrupts) {
  // Other nodes' schema changes could win every attempt that takes no lock.
  for (bool takes_lock = false;; takes_lock = true) {
    check_interrupts();
    StepClient client(nullptr, check_interrupts, cleanup_lock_timeout);
    Transaction transaction = service.get_transaction_manager().begin({.client = &client});
    try {
      if (takes_lock) {
        const std::string key = make_descriptor_key(catalog_header_oid);
        transaction.get_locks().lock_range({key, key + '\0'}, key, LockMode::share_row_exclusive,
                                           LockWaitPolicy::wait);
        std::ignore = transaction.refresh_snapshot();
      }
      StandaloneContext standalone(
          service, check_interrupts,
          {.role_oid = administrator_role_oid, .effect_limit = effect_limit});
      standalone.context.transaction = &transaction;
      standalone.session.refresh_catalog();
      std::erase_if(
          oids, [&](Oid oid) { return standalone.context.catalog->find_schema(oid) == nullptr; });
      drop_with_dependents(standalone.context, oids);
      transaction.commit();
      return;
    } catch (const ConflictError&) {
      if (takes_lock) {
        throw;
      }
    }
  }
}

std::string make_job_name(Oid schema_oid) {
  return fmt::format("drop-temporary-schema-{}", schema_oid);
}

// Returns the message of an error that the schemas, and not the state of the node, have caused.
std::optional<std::string> try_drop_schemas(SchemaService& service, const std::vector<Oid>& oids,
                                            const std::function<void()>& check_interrupts) {
  std::vector<std::string> job_names;
  std::ranges::transform(oids, std::back_inserter(job_names), make_job_name);
  try {
    service.get_job_attempts().run_attempt(job_names, [&] {
      commit_schema_removal(service, oids, oids.size() == 1 ? EffectLimit() : no_user_code,
                            check_interrupts);
    });
    return std::nullopt;
  } catch (const LockError& error) {
    return error.what();
  } catch (const TransactionLimitError& error) {
    return error.what();
  } catch (const StorageReadError& error) {
    return error.what();
  } catch (const TransactionError&) {
    throw;
  } catch (const std::exception& error) {
    return error.what();
  }
}

const Schema* find_own_schema(const Catalog& catalog, const StatementContext& context) {
  return catalog.find_schema(expand_schema_alias(temporary_schema_alias, context.search_path));
}

// Only the session itself creates them, so the list needs no certification.
std::set<Oid> list_own_tables(const StatementContext& context, CommitAction action) {
  const Catalog& catalog = *SchemaSession::from_context(context).get_uncertified_catalog();
  std::set<Oid> oids;
  if (const Schema* schema = find_own_schema(catalog, context)) {
    for (const auto& [oid, relation] : catalog.get_relations()) {
      if (relation->schema_oid == schema->oid && relation->commit_action == action) {
        oids.insert(oid);
      }
    }
  }
  return oids;
}

}  // namespace

void TemporarySchemaRegistry::set_owner_id_source(std::function<std::uint64_t()> get_owner_id) {
  const std::lock_guard lock(mutex_);
  get_owner_id_ = std::move(get_owner_id);
}

std::shared_ptr<const std::string> TemporarySchemaRegistry::reserve_name() {
  const std::lock_guard lock(mutex_);
  const std::string digits = fmt::format("{:020}", generate_random_id());
  auto name = std::make_shared<const std::string>(fmt::format(
      "pg_temp_{}{}", get_owner_id_(), digits.substr(digits.size() - random_digit_count)));
  names_[*name] = name;
  return name;
}

std::vector<Oid> TemporarySchemaRegistry::list_abandoned_schemas(const Catalog& catalog) {
  const std::lock_guard lock(mutex_);
  std::erase_if(names_, [](const auto& entry) { return entry.second.expired(); });
  std::vector<Oid> oids;
  for (const auto& [oid, schema] : catalog.get_schemas()) {
    const std::string& name = schema->name;
    if (get_owner_id_ && is_temporary_schema_name(name) && !names_.contains(name) &&
        name.substr(0, name.size() - random_digit_count) ==
            fmt::format("pg_temp_{}", get_owner_id_())) {
      oids.push_back(oid);
    }
  }
  return oids;
}

void TemporarySchemaRegistry::drop_abandoned_schemas(
    SchemaService& service, const std::function<void()>& check_interrupts) {
  std::vector<Oid> oids;
  {
    Transaction transaction = service.get_transaction_manager().begin();
    oids = list_abandoned_schemas(*service.get_catalog(transaction));
  }
  std::erase_if(retries_,
                [&](const auto& entry) { return std::ranges::count(oids, entry.first) == 0; });
  const JobAttempts& attempts = service.get_job_attempts();
  // One transaction drops the schemas that have caused no trouble.
  std::vector<Oid> batch;
  std::ranges::copy_if(oids, std::back_inserter(batch), [&](Oid oid) {
    return !retries_.contains(oid) && attempts.get_unfinished_count(make_job_name(oid)) == 0;
  });
  if (batch.size() > 1 && !try_drop_schemas(service, batch, check_interrupts)) {
    std::erase_if(oids, [&](Oid oid) { return std::ranges::count(batch, oid) != 0; });
  }
  for (const Oid oid : oids) {
    if (attempts.is_suspended(make_job_name(oid)) ||
        (retries_.contains(oid) && SystemClock().get_monotonic_time() < retries_[oid].time)) {
      continue;
    }
    if (const std::optional<std::string> error =
            try_drop_schemas(service, {oid}, check_interrupts)) {
      spdlog::warn("cannot drop an abandoned temporary schema: schema_oid={} error={:?}", oid,
                   *error);
      Retry& retry = retries_[oid];
      retry.delay = std::min(retry.delay * 4, max_retry_delay);
      retry.time = SystemClock().get_monotonic_time() + retry.delay;
    }
  }
}

bool targets_temporary_relations(const StatementContext& context, const Node& statement) {
  // For get_name().
  const EvaluationScope scope(*context.evaluation);
  const Catalog& catalog = *SchemaSession::from_context(context).get_uncertified_catalog();
  const auto is_created = [](const PgQuery__RangeVar& range) {
    return static_cast<Persistence>(*range.relpersistence) == Persistence::temporary ||
           range.schemaname == temporary_schema_alias;
  };
  const auto is_temporary = [&](QualifiedName name) {
    const Oid oid = catalog.find_class_oid(name, context.search_path);
    const Relation* table = catalog.find_table_of_index(oid);
    return oid == 0 || is_temporary_object(catalog, table != nullptr ? table->oid : oid);
  };
  switch (statement.node_case) {
    case PG_QUERY__NODE__NODE_CREATE_STMT:
      return is_created(*statement.create_stmt->relation);
    case PG_QUERY__NODE__NODE_CREATE_TABLE_AS_STMT:
      return is_created(*statement.create_table_as_stmt->into->rel);
    case PG_QUERY__NODE__NODE_SELECT_STMT:
      return statement.select_stmt->into_clause != nullptr &&
             is_created(*statement.select_stmt->into_clause->rel);
    case PG_QUERY__NODE__NODE_VIEW_STMT:
      return is_created(*statement.view_stmt->view);
    case PG_QUERY__NODE__NODE_CREATE_SEQ_STMT:
      return is_created(*statement.create_seq_stmt->sequence);
    case PG_QUERY__NODE__NODE_INDEX_STMT:
      return is_temporary(get_name(*statement.index_stmt->relation));
    case PG_QUERY__NODE__NODE_ALTER_TABLE_STMT:
      return is_temporary(get_name(*statement.alter_table_stmt->relation));
    case PG_QUERY__NODE__NODE_TRUNCATE_STMT:
      return std::ranges::all_of(
          QUORATE_NODES(*statement.truncate_stmt, relations),
          [&](const Node* node) { return is_temporary(get_name(*node->range_var)); });
    case PG_QUERY__NODE__NODE_DROP_STMT:
      return std::ranges::count(
                 std::array{PG_QUERY__OBJECT_TYPE__OBJECT_TABLE, PG_QUERY__OBJECT_TYPE__OBJECT_VIEW,
                            PG_QUERY__OBJECT_TYPE__OBJECT_INDEX,
                            PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE},
                 statement.drop_stmt->remove_type) != 0 &&
             std::ranges::all_of(
                 QUORATE_NODES(*statement.drop_stmt, objects),
                 [&](const Node* node) { return is_temporary(get_name(get_list_items(*node))); });
    default:
      return false;
  }
}

bool has_commit_actions(const StatementContext& context) {
  return !list_own_tables(context, CommitAction::delete_rows).empty() ||
         !list_own_tables(context, CommitAction::drop).empty();
}

void run_commit_actions(StatementContext& context) {
  Transaction& transaction = *context.transaction;
  // Unlike TRUNCATE, this is no schema change.
  for (const Oid oid : list_own_tables(context, CommitAction::delete_rows)) {
    for (const Index& index : context.catalog->get_relation(oid).indexes) {
      for (Cursor cursor = transaction.scan_prefix(make_storage_prefix(index.storage_id));
           cursor.next();) {
        context.check_interrupts();
        transaction.remove(std::string(cursor.get_key()));
      }
    }
  }
  if (const std::set<Oid> oids = list_own_tables(context, CommitAction::drop); !oids.empty()) {
    drop_with_dependents(context, {}, oids);
  }
}

void try_drop_temporary_schema(StatementContext& context) try {
  SchemaService& service = SchemaSession::from_context(context).get_service();
  const std::shared_ptr<const Catalog> catalog = get_committed_catalog(context);
  if (const Schema* schema = find_own_schema(*catalog, context)) {
    commit_schema_removal(service, {schema->oid}, no_user_code,
                          [&] { context.check_interrupts(); });
  }
} catch (const SqlError& error) {
  rethrow_if_interruption(error);
} catch (const std::exception&) {
  context.check_interrupts();
}

void drop_temporary_objects(StatementContext& context) {
  if (const Schema* schema = find_own_schema(*context.catalog, context)) {
    context.evaluation->record_effect(Effect::schema_change);
    drop_with_dependents(context, std::array{schema->oid});
  }
}

}  // namespace quorate::sql
