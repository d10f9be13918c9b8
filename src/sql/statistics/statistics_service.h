#pragma once

#include <atomic>
#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <thread>

#include "sql/statistics/table_statistics.h"

namespace quorate::sql {

class SchemaService;

enum class SampleQuality : std::uint8_t { none, quick, thorough };

struct CachedStatistics {
  TableStatistics table;
  SampleQuality quality = SampleQuality::none;
  // Storage's estimate when the sample was taken.
  std::uint64_t table_size = 0;
  WallTime collection_time;
  // When get_statistics() last returned this object.
  mutable std::atomic<WallTime> use_time;
};

// The statistics of the tables that this node's plans have asked about. They exist only in the
// node's memory, so collecting them writes nothing and conflicts with nobody. Thread-safe.
// See journal/planner-statistics.md.
class StatisticsService {
 public:
  explicit StatisticsService(SchemaService& schema_service);
  ~StatisticsService();

  [[nodiscard]] static StatisticsService& from_context(const StatementContext& context);

  // Never null. Outdated statistics are returned while a background thread replaces them. The
  // caller takes a quick sample itself if the table is tiny or, with `can_wait`, if the statistics
  // are missing or useless.
  [[nodiscard]] std::shared_ptr<const CachedStatistics> get_statistics(const Relation& table,
                                                                       StatementContext& context,
                                                                       bool can_wait);
  // Whether get_statistics() would still return `statistics`. Cheap enough for every execution.
  [[nodiscard]] bool is_current(const CachedStatistics& statistics, const Relation& table,
                                StatementContext& context, bool can_wait);
  void analyze_table(const Relation& table, StatementContext& context);
  // Null if there are none. Takes no sample.
  [[nodiscard]] std::shared_ptr<const CachedStatistics> find_statistics(const Relation& table);

 private:
  using StatisticsPointer = std::shared_ptr<const CachedStatistics>;

  StatisticsPointer replace_statistics(const Relation& table, StatementContext& context,
                                       SampleQuality quality);
  void request_refresh(Oid table_oid);
  void serve_requests();
  void refresh_table(Oid table_oid);

  SchemaService& schema_service_;
  std::mutex mutex_;
  std::condition_variable state_changed_;
  // By a hash of the table's definition.
  std::map<std::size_t, StatisticsPointer> statistics_;
  std::size_t memory_size_ = 0;
  std::set<Oid> requested_table_oids_;
  std::atomic<bool> is_stopping_ = false;
  // Starts with the first request.
  std::thread thread_;
};

}  // namespace quorate::sql
