#include "sql/schema_change/node_schema_service.h"

#include "sql/catalog/catalog_cache.h"
#include "sql/catalog/standalone_context.h"
#include "sql/schema_change/change_supervisor.h"
#include "sql/statistics/statistics_service.h"
#include "sql/system/virtual_table.h"
#include "sql/table/index_check.h"
#include "sql/table/sequences.h"
#include "transaction/transaction_manager.h"

namespace quorate::sql {

NodeSchemaService::NodeSchemaService(TransactionManager& transaction_manager,
                                     SessionFeatures features, NodeMemory* memory,
                                     JobAttemptStore attempt_store)
    : transaction_manager_(transaction_manager),
      features_(std::move(features)),
      memory_(memory),
      job_attempts_(std::move(attempt_store)),
      catalog_cache_(
          std::make_unique<CatalogCache>(make_system_catalog(std::move(features_.virtual_tables)))),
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

bool NodeSchemaService::is_table_dropped(Oid table_oid) try {
  Transaction transaction = transaction_manager_.begin();
  return get_catalog(transaction)->find_relation(table_oid) == nullptr;
} catch (const TransactionError&) {
  return false;
}

IndexReport NodeSchemaService::check_all_indexes(const std::function<void()>& check_interrupts,
                                                 std::size_t thread_count, bool is_periodic) {
  struct TableDropped : std::exception {};
  constexpr std::chrono::seconds drop_check_interval{1};
  Oid table_oid = 0;
  MonotonicTime drop_check_time = SystemClock().get_monotonic_time();
  Transaction transaction = transaction_manager_.begin();
  StandaloneContext standalone(*this, [&] {
    check_interrupts();
    if (const MonotonicTime current_time = SystemClock().get_monotonic_time();
        table_oid != 0 && current_time - drop_check_time >= drop_check_interval) {
      drop_check_time = current_time;
      if (is_table_dropped(table_oid)) {
        throw TableDropped();
      }
    }
  });
  standalone.context.transaction = &transaction;
  standalone.session.refresh_catalog();
  IndexReport report;
  for (const auto& [oid, relation] : standalone.context.catalog->get_relations()) {
    if (relation->kind != RelationKind::table) {
      continue;
    }
    const Relation& table = *relation;
    table_oid = oid;
    const auto check_table = [&] {
      check_indexes(table, standalone.context, thread_count, report);
    };
    const std::string job_name = fmt::format("verify-table-{}", oid);
    try {
      if (std::ranges::none_of(table.indexes, &Index::has_expressions)) {
        check_table();
      } else if (is_periodic && job_attempts_.is_suspended(job_name)) {
        report.failures.push_back(
            fmt::format(R"(the indexes of table "{}" were not checked: job {} is suspended)",
                        table.name, job_name));
      } else {
        job_attempts_.run_attempt({&job_name, 1}, check_table);
      }
    } catch (const TableDropped&) {
      continue;
    }
  }
  return report;
}

std::unique_ptr<RoutineRunner> NodeSchemaService::create_routine_runner(
    StatementContext& context) const {
  return features_.create_routine_runner(context);
}

}  // namespace quorate::sql
