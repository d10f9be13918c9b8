#include "sql/ddl/node_schema_service.h"

#include "sql/catalog/catalog_cache.h"
#include "sql/catalog/standalone_context.h"
#include "sql/ddl/change_supervisor.h"
#include "sql/statistics/statistics_service.h"
#include "sql/system/catalog_functions.h"
#include "sql/system/virtual_table.h"
#include "sql/table/index_check.h"
#include "sql/table/sequences.h"

namespace quorate::sql {

NodeSchemaService::NodeSchemaService(TransactionManager& transaction_manager,
                                     std::vector<Relation> virtual_tables, NodeMemory* memory)
    : transaction_manager_(transaction_manager),
      memory_(memory),
      catalog_cache_(
          std::make_unique<CatalogCache>(make_system_catalog(std::move(virtual_tables)))),
      sequence_allocator_(std::make_unique<SequenceAllocator>(transaction_manager)),
      statistics_service_(std::make_unique<StatisticsService>(*this)),
      change_supervisor_(std::make_unique<ChangeSupervisor>(*this)) {}

NodeSchemaService::~NodeSchemaService() {
  stop_change_supervisor();
}

std::shared_ptr<const Catalog> NodeSchemaService::get_catalog(Transaction& transaction) {
  return catalog_cache_->get_catalog(transaction);
}

void NodeSchemaService::stop_change_supervisor() {
  change_supervisor_->stop_threads();
}

std::vector<std::string> NodeSchemaService::check_all_indexes(
    std::function<void()> check_interrupts, std::size_t thread_count) {
  Transaction transaction = transaction_manager_.begin();
  StandaloneContext standalone(*this, std::move(check_interrupts));
  standalone.context.transaction = &transaction;
  standalone.session.refresh_catalog();
  std::vector<std::string> problems;
  for (const auto& [oid, relation] : standalone.context.catalog->get_relations()) {
    if (relation->kind == RelationKind::table) {
      std::ranges::move(check_indexes(*relation, standalone.context, thread_count),
                        std::back_inserter(problems));
    }
  }
  return problems;
}

const FunctionRegistry& NodeSchemaService::get_standalone_functions() const {
  static const FunctionRegistry functions = [] {
    FunctionRegistry registry = make_builtin_registry();
    register_catalog_functions(registry);
    return registry;
  }();
  return functions;
}

}  // namespace quorate::sql
