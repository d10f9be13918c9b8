#include "sql/statistics/statistics_service.h"

#include <algorithm>

#include <absl/hash/hash.h>
#include <spdlog/spdlog.h>

#include "runtime/thread_name.h"
#include "sql/catalog/standalone_context.h"
#include "sql/types/logged_error.h"
#include "transaction/transaction_manager.h"

namespace quorate::sql {
namespace {

constexpr SamplingEffort quick_effort{
    .row_count = 1024, .stratum_count = 4, .counted_rows_per_stratum = 4096, .rows_per_seek = 8};
constexpr SamplingEffort thorough_effort{.row_count = 12'000,
                                         .stratum_count = 32,
                                         .counted_rows_per_stratum = 8192,
                                         .rows_per_seek = 4,
                                         .uses_workers = true};
// A thorough sample of such a table takes about a millisecond.
constexpr std::uint64_t max_tiny_table_size = 32U << 10U;
constexpr std::size_t max_memory_size = 32U << 20U;
constexpr auto size_check_interval = std::chrono::milliseconds(100);
// Updates and expiry can change the distribution of a table whose size stays about the same.
constexpr auto max_statistics_age = std::chrono::minutes(10);
// The background thread pauses this many times as long as it has worked.
constexpr int pause_factor = 9;

// A rolled-back schema change may reuse identifiers, so the types take part.
std::size_t hash_definition(const Relation& table) {
  std::size_t hash = absl::HashOf(table.oid, table.get_clustered_index().storage_id.value);
  for (const Column& column : table.columns) {
    hash = absl::HashOf(hash, column.type.oid);
  }
  for (const Index& index : table.indexes) {
    for (const IndexKey& key : index.keys) {
      hash = key.column ? hash : absl::HashOf(hash, key.expression.bytes, key.type.oid);
    }
  }
  return hash;
}

std::uint64_t estimate_table_size(const Relation& table, const StatementContext& context) {
  const std::string prefix = make_storage_prefix(table.get_clustered_index().storage_id);
  return context.transaction->estimate_range_size({prefix, get_prefix_end(prefix)});
}

bool is_outdated(const CachedStatistics* statistics, std::uint64_t table_size,
                 WallTime current_time) {
  if (statistics == nullptr || statistics->quality != SampleQuality::thorough) {
    return true;
  }
  const auto [lesser_size, greater_size] = std::minmax(table_size, statistics->table_size);
  return greater_size - lesser_size >
         (current_time - statistics->collection_time < max_statistics_age ? lesser_size / 5 : 0);
}

}  // namespace

StatisticsService::StatisticsService(SchemaService& schema_service)
    : schema_service_(schema_service) {}

StatisticsService::~StatisticsService() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  state_changed_.notify_one();
  if (thread_.joinable()) {
    thread_.join();
  }
}

StatisticsService& StatisticsService::from_context(const StatementContext& context) {
  return SchemaSession::from_context(context).get_service().get_statistics_service();
}

std::shared_ptr<const CachedStatistics> StatisticsService::get_statistics(const Relation& table,
                                                                          StatementContext& context,
                                                                          bool can_wait) {
  const WallTime current_time = context.evaluation->statement_time;
  const std::uint64_t table_size = estimate_table_size(table, context);
  StatisticsPointer statistics = find_statistics(table);
  if (is_outdated(statistics.get(), table_size, current_time)) {
    context.transaction->reject_direct_mode();
    // A transaction's own writes distort its sizes, and a forwarded one delays others.
    const bool can_sample = !context.transaction->has_writes() && !context.transaction->is_replay();
    if (can_sample && table_size <= max_tiny_table_size) {
      return replace_statistics(table, context, SampleQuality::thorough);
    }
    const bool is_useless = statistics == nullptr || table_size / 4 > statistics->table_size;
    if (statistics == nullptr || (is_useless && can_sample)) {
      // Concurrent callers find this entry, and do not sample too.
      statistics = replace_statistics(table, context, SampleQuality::none);
      if (can_sample && can_wait) {
        statistics = replace_statistics(table, context, SampleQuality::quick);
      }
    }
    request_refresh(table.oid);
  }
  statistics->use_time.store(current_time, std::memory_order_relaxed);
  return statistics;
}

bool StatisticsService::is_current(const CachedStatistics& statistics, const Relation& table,
                                   StatementContext& context, bool can_wait) {
  return std::chrono::abs(context.evaluation->statement_time -
                          statistics.use_time.load(std::memory_order_relaxed)) <
             size_check_interval ||
         get_statistics(table, context, can_wait).get() == &statistics;
}

void StatisticsService::analyze_table(const Relation& table, StatementContext& context) {
  replace_statistics(table, context, SampleQuality::thorough);
}

StatisticsService::StatisticsPointer StatisticsService::find_statistics(const Relation& table) {
  const std::size_t key = hash_definition(table);
  const std::lock_guard lock(mutex_);
  const auto entry = statistics_.find(key);
  return entry != statistics_.end() ? entry->second : nullptr;
}

StatisticsService::StatisticsPointer StatisticsService::replace_statistics(
    const Relation& table, StatementContext& context, SampleQuality quality) {
  auto statistics = std::make_shared<CachedStatistics>();
  statistics->quality = quality;
  statistics->table_size = estimate_table_size(table, context);
  statistics->use_time = statistics->collection_time = context.evaluation->statement_time;
  if (quality != SampleQuality::none) {
    statistics->table = collect_statistics(
        table, quality == SampleQuality::quick ? quick_effort : thorough_effort, context);
  }
  const std::lock_guard lock(mutex_);
  const auto erase_entry = [&](auto entry) {
    memory_size_ -= entry->second->table.memory_size;
    statistics_.erase(entry);
  };
  const std::size_t key = hash_definition(table);
  if (const auto previous = statistics_.find(key); previous != statistics_.end()) {
    erase_entry(previous);
  }
  memory_size_ += statistics->table.memory_size;
  while (memory_size_ > max_memory_size && !statistics_.empty()) {
    erase_entry(std::ranges::min_element(
        statistics_, {}, [](const auto& entry) { return entry.second->use_time.load(); }));
  }
  return statistics_[key] = std::move(statistics);
}

void StatisticsService::request_refresh(Oid table_oid) {
  const std::lock_guard lock(mutex_);
  if (!thread_.joinable()) {
    thread_ = std::thread([this] { serve_requests(); });
  }
  if (requested_table_oids_.insert(table_oid).second) {
    state_changed_.notify_one();
  }
}

void StatisticsService::serve_requests() {
  set_thread_name("statistics");
  std::unique_lock lock(mutex_);
  Oid table_oid = 0;
  while (true) {
    state_changed_.wait(lock, [&] { return is_stopping_ || !requested_table_oids_.empty(); });
    if (is_stopping_) {
      return;
    }
    // Round robin, so that a table which changes all the time starves no other.
    const auto next = requested_table_oids_.upper_bound(table_oid);
    table_oid =
        requested_table_oids_
            .extract(next != requested_table_oids_.end() ? next : requested_table_oids_.begin())
            .value();
    lock.unlock();
    const MonotonicTime start_time = SystemClock().get_monotonic_time();
    try {
      refresh_table(table_oid);
    } catch (const std::exception& error) {
      // The next plan that needs the table asks again.
      spdlog::debug("sampling failed: table_oid={} error={}", table_oid,
                    format_logged_error(error));
    }
    lock.lock();
    state_changed_.wait_for(lock, pause_factor * (SystemClock().get_monotonic_time() - start_time),
                            [&] { return is_stopping_.load(); });
  }
}

void StatisticsService::refresh_table(Oid table_oid) {
  Transaction transaction = schema_service_.get_transaction_manager().begin();
  StandaloneContext standalone(schema_service_, [&] {
    if (is_stopping_) {
      throw NotSyncedError();
    }
  });
  StatementContext& context = standalone.context;
  context.transaction = &transaction;
  standalone.session.refresh_catalog();
  const Relation* table = context.catalog->find_relation(table_oid);
  if (table == nullptr || table->kind != RelationKind::table) {
    return;
  }
  const StatisticsPointer statistics = find_statistics(*table);
  if (statistics != nullptr && statistics->quality == SampleQuality::none) {
    replace_statistics(*table, context, SampleQuality::quick);
  } else if (is_outdated(statistics.get(), estimate_table_size(*table, context),
                         standalone.evaluation.statement_time)) {
    analyze_table(*table, context);
  }
}

}  // namespace quorate::sql
