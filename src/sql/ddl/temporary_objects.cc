#include "sql/ddl/temporary_objects.h"

#include "common/random.h"
#include "sql/catalog/standalone_context.h"
#include "sql/catalog/temporary_schema.h"
#include "sql/ddl/drop.h"
#include "sql/table/row_codec.h"
#include "transaction/transaction_manager.h"

namespace quorate::sql {
namespace {

// A name ends with the node's index and this many random digits.
constexpr std::size_t random_digit_count = 15;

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
  context.transaction->keep_snapshot();
  SilentClient client;
  DdlContext ddl(context, client, {}, /*is_only_statement=*/false);
  ObjectDropper dropper(ddl, PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE);
  for (const Oid oid : schema_oids) {
    dropper.drop_schema(ddl.catalog.get_schema(oid));
  }
  dropper.drop_relations(table_oids);
  ddl.editor.finish();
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

void TemporarySchemaRegistry::set_node_index_source(std::function<std::int32_t()> get_node_index) {
  const std::lock_guard lock(mutex_);
  get_node_index_ = std::move(get_node_index);
}

std::shared_ptr<const std::string> TemporarySchemaRegistry::reserve_name() {
  const std::lock_guard lock(mutex_);
  const std::string digits = fmt::format("{:020}", generate_random_id());
  auto name = std::make_shared<const std::string>(fmt::format(
      "pg_temp_{}{}", get_node_index_(), digits.substr(digits.size() - random_digit_count)));
  names_[*name] = name;
  return name;
}

std::vector<Oid> TemporarySchemaRegistry::list_abandoned_schemas(const Catalog& catalog) {
  const std::lock_guard lock(mutex_);
  std::erase_if(names_, [](const auto& entry) { return entry.second.expired(); });
  std::vector<Oid> oids;
  for (const auto& [oid, schema] : catalog.get_schemas()) {
    const std::string& name = schema->name;
    if (get_node_index_ && is_temporary_schema_name(name) && !names_.contains(name) &&
        name.substr(0, name.size() - random_digit_count) ==
            fmt::format("pg_temp_{}", get_node_index_())) {
      oids.push_back(oid);
    }
  }
  return oids;
}

void TemporarySchemaRegistry::drop_abandoned_schemas(SchemaService& service) {
  Transaction transaction = service.get_transaction_manager().begin();
  const std::vector<Oid> oids = list_abandoned_schemas(*service.get_catalog(transaction));
  if (oids.empty()) {
    return;
  }
  StandaloneContext standalone(service, {});
  standalone.context.transaction = &transaction;
  standalone.context.role_oid = administrator_role_oid;
  standalone.session.refresh_catalog();
  drop_with_dependents(standalone.context, oids);
  transaction.commit();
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

void drop_temporary_objects(StatementContext& context) {
  if (const Schema* schema = find_own_schema(*context.catalog, context)) {
    context.evaluation->record_effect(Effect::schema_change);
    drop_with_dependents(context, std::array{schema->oid});
  }
}

}  // namespace quorate::sql
