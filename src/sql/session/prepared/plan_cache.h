#pragma once

#include <array>
#include <cstdint>
#include <mutex>
#include <span>
#include <string_view>

#include <absl/container/flat_hash_map.h>

#include "sql/session/prepared/compiled_statement.h"

namespace quorate::sql {

struct PlanCacheKey {
  PlanCacheKey(std::string_view statement_text, std::span<const Type> statement_type_hints,
               std::string_view statement_search_path_key);

  std::string_view text;
  std::span<const Type> type_hints;
  std::string_view search_path_key;
  std::uint64_t hash;
};

// The latest compilation of each recently used statement. The caller checks its catalog version.
// Thread-safe, but meant for the sessions of one thread, so that neither its lock nor its plans'
// reference counts are contended.
class PlanCache {
 public:
  // `capacity` is in estimated bytes.
  explicit PlanCache(std::size_t capacity) : capacity_(capacity) {}

  // Null if absent.
  [[nodiscard]] StatementPointer find_statement(const PlanCacheKey& key);
  // A statement without parameters is admitted at its second insertion, so that texts with
  // changing literals evict nothing.
  void insert_statement(const PlanCacheKey& key, StatementPointer statement);

 private:
  struct Entry {
    StatementPointer statement;
    std::string search_path_key;
  };
  using Generation = absl::flat_hash_map<std::uint64_t, Entry>;

  void add_to_recent_generation(std::uint64_t hash, Entry entry);

  const std::size_t capacity_;
  std::mutex mutex_;
  // When the recent generation holds half of the capacity it replaces the old one.
  Generation recent_entries_;
  Generation old_entries_;
  std::size_t recent_size_ = 0;
  std::array<std::uint32_t, 4096> seen_hashes_{};
};

}  // namespace quorate::sql
