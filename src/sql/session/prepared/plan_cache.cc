#include "sql/session/prepared/plan_cache.h"

#include <algorithm>
#include <utility>

#include <xxhash.h>

namespace quorate::sql {

PlanCacheKey::PlanCacheKey(std::string_view statement_text,
                           std::span<const Type> statement_type_hints,
                           std::string_view statement_search_path_key)
    : text(statement_text),
      type_hints(statement_type_hints),
      search_path_key(statement_search_path_key),
      hash(XXH3_64bits(text.data(), text.size()) +
           3 * XXH3_64bits(type_hints.data(), type_hints.size_bytes()) +
           5 * XXH3_64bits(search_path_key.data(), search_path_key.size())) {}

StatementPointer PlanCache::find_statement(const PlanCacheKey& key) {
  const auto has_key = [&key](const Entry& entry) {
    return entry.statement->text == key.text && entry.search_path_key == key.search_path_key &&
           std::ranges::equal(entry.statement->type_hints, key.type_hints);
  };
  const std::lock_guard lock(mutex_);
  if (const auto position = recent_entries_.find(key.hash); position != recent_entries_.end()) {
    return has_key(position->second) ? position->second.statement : nullptr;
  }
  const auto position = old_entries_.find(key.hash);
  if (position == old_entries_.end() || !has_key(position->second)) {
    return nullptr;
  }
  StatementPointer statement = position->second.statement;
  add_to_recent_generation(key.hash, std::move(old_entries_.extract(position).mapped()));
  return statement;
}

void PlanCache::insert_statement(const PlanCacheKey& key, StatementPointer statement) {
  if (statement->memory_size > capacity_ / 4) {
    return;
  }
  const std::lock_guard lock(mutex_);
  const auto fingerprint = static_cast<std::uint32_t>(key.hash >> 32U);
  if (statement->get_parameter_types().empty() &&
      std::exchange(seen_hashes_[key.hash % seen_hashes_.size()], fingerprint) != fingerprint &&
      !recent_entries_.contains(key.hash)) {
    return;
  }
  add_to_recent_generation(key.hash, {std::move(statement), std::string(key.search_path_key)});
}

void PlanCache::add_to_recent_generation(std::uint64_t hash, Entry entry) {
  if (recent_size_ > capacity_ / 2) {
    old_entries_ = std::exchange(recent_entries_, {});
    recent_size_ = 0;
  }
  const std::size_t size = entry.statement->memory_size;
  if (recent_entries_.insert_or_assign(hash, std::move(entry)).second) {
    recent_size_ += size;
  }
}

}  // namespace quorate::sql
