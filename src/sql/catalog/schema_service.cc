#include "sql/catalog/schema_service.h"

#include "sql/catalog/catalog_cache.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/standalone_context.h"
#include "sql/catalog/system/system_tables.h"
#include "sql/ddl/change_supervisor.h"
#include "sql/ddl/change_workers.h"
#include "sql/statistics/statistics_service.h"
#include "sql/table/index_check.h"
#include "sql/table/sequences.h"

namespace quorate::sql {
namespace {

constexpr Oid first_virtual_table_oid = 12000;

AccessControl grant_to_public(Privilege privilege) {
  return {.grants = {{public_role_oid, combine_privileges(privilege)}}};
}

std::shared_ptr<const Catalog> make_system_catalog(std::vector<Relation> tables) {
  auto catalog = std::make_shared<Catalog>();
  for (const auto& [oid, name] : {std::pair(pg_catalog_schema_oid, "pg_catalog"),
                                  std::pair(information_schema_oid, "information_schema"),
                                  std::pair(quorate_schema_oid, "quorate")}) {
    catalog->put_descriptor(
        std::make_shared<const Schema>(Schema{oid, name, grant_to_public(Privilege::usage)}));
  }
  add_system_tables(tables);
  Oid next_oid = first_virtual_table_oid;
  for (Relation& table : tables) {
    if (table.oid == 0) {
      table.oid = next_oid++;
    }
    catalog->put_descriptor(std::make_shared<const Relation>(std::move(table)));
  }
  return catalog;
}

}  // namespace

Relation make_virtual_table(Oid schema_oid, std::string name,
                            const std::vector<RecordField>& columns,
                            VirtualRowProducer row_producer) {
  Relation table{.schema_oid = schema_oid,
                 .name = std::move(name),
                 .kind = RelationKind::virtual_table,
                 .access = grant_to_public(Privilege::select),
                 .row_producer = std::move(row_producer)};
  for (const RecordField& column : columns) {
    table.columns.push_back({.name = column.name, .type = column.type});
  }
  return table;
}

SchemaService::SchemaService(TransactionManager& transaction_manager,
                             std::vector<Relation> virtual_tables, NodeMemory* memory)
    : transaction_manager_(transaction_manager),
      memory_(memory),
      catalog_cache_(
          std::make_unique<CatalogCache>(make_system_catalog(std::move(virtual_tables)))),
      sequence_allocator_(std::make_unique<SequenceAllocator>(transaction_manager)),
      statistics_service_(std::make_unique<StatisticsService>(*this)),
      change_workers_(std::make_unique<ChangeWorkers>()),
      change_supervisor_(std::make_unique<ChangeSupervisor>(*this)) {}

SchemaService::~SchemaService() {
  stop_change_supervisor();
}

std::shared_ptr<const Catalog> SchemaService::get_catalog(Transaction& transaction) {
  return catalog_cache_->get_catalog(transaction);
}

void SchemaService::stop_change_supervisor() {
  change_supervisor_->stop_threads();
}

std::vector<std::string> SchemaService::check_all_indexes(std::function<void()> check_interrupts) {
  Transaction transaction = transaction_manager_.begin();
  StandaloneContext standalone(*this, std::move(check_interrupts));
  standalone.context.transaction = &transaction;
  standalone.session.refresh_catalog();
  std::vector<std::string> problems;
  for (const auto& [oid, relation] : standalone.context.catalog->get_relations()) {
    if (relation->kind == RelationKind::table) {
      std::ranges::move(check_indexes(*relation, standalone.context), std::back_inserter(problems));
    }
  }
  return problems;
}

}  // namespace quorate::sql
