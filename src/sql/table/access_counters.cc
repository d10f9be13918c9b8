#include "sql/table/access_counters.h"

#include <algorithm>
#include <atomic>
#include <list>
#include <mutex>

#include <absl/container/flat_hash_map.h>

#include "sql/catalog/predefined_roles.h"
#include "sql/catalog/privileges.h"
#include "sql/types/evaluation_scope.h"

namespace quorate::sql {
namespace {

constexpr auto read_counter_count = static_cast<std::size_t>(AccessCounter::inserted_rows);

// It ignores privileges, because the role may reach the table through a view or a function.
bool is_subject_to_policies(const Catalog& catalog, Oid role_oid) {
  for (const auto& [oid, table] : catalog.get_relations()) {
    if (is_row_security_active(catalog, role_oid, *table)) {
      return true;
    }
  }
  return false;
}

constexpr std::size_t min_pruning_size = 1024;

// Only its thread writes `counts`, and holds `mutex` only to add or remove entries.
struct alignas(64) ThreadCounters {
  AccessCounts& add_entry(const Catalog* catalog, Oid oid) {
    const std::lock_guard lock(mutex);
    if (catalog != nullptr && counts.size() >= pruning_size) {
      const Catalog objects = Catalog(*catalog, nullptr).select_database(0);
      absl::erase_if(counts, [&](const auto& entry) {
        return entry.first < objects.get_header().next_oid &&
               objects.share_descriptor(entry.first) == nullptr &&
               objects.find_table_of_index(entry.first) == nullptr;
      });
      pruning_size = std::max(2 * counts.size(), min_pruning_size);
    }
    return counts[oid];
  }

  absl::flat_hash_map<Oid, AccessCounts> counts;
  std::size_t pruning_size = min_pruning_size;
  std::mutex mutex;
  // A later thread continues the counters of one that has exited.
  std::atomic<bool> has_thread = true;
};

struct Registry {
  std::mutex mutex;
  std::list<ThreadCounters> threads;
};

// Never destroyed, because threads may outlive the static objects.
Registry& get_registry() {
  static auto* const registry = new Registry();
  return *registry;
}

[[gnu::noinline]] ThreadCounters* acquire_thread_counters() {
  Registry& registry = get_registry();
  const std::lock_guard lock(registry.mutex);
  const auto unused = std::ranges::find_if(registry.threads, [](ThreadCounters& counters) {
    return !counters.has_thread.exchange(true);
  });
  const auto release_counters = [](ThreadCounters* counters) { counters->has_thread = false; };
  thread_local const std::unique_ptr<ThreadCounters, decltype(release_counters)> owner(
      unused != registry.threads.end() ? &*unused : &registry.threads.emplace_back());
  return owner.get();
}

void add_to_counter(const Catalog* catalog, Oid oid, AccessCounter counter, std::uint64_t count) {
  thread_local ThreadCounters* counters = nullptr;
  if (counters == nullptr) [[unlikely]] {
    counters = acquire_thread_counters();
  }
  const auto entry = counters->counts.find(oid);
  AccessCounts& counts =
      entry != counters->counts.end() ? entry->second : counters->add_entry(catalog, oid);
  const std::atomic_ref value(counts.values[static_cast<std::size_t>(counter)]);
  value.store(value.load(std::memory_order_relaxed) + count, std::memory_order_relaxed);
}

}  // namespace

AccessCounts& AccessCounts::operator+=(const AccessCounts& other) {
  std::ranges::transform(values, other.values, values.begin(), std::plus());
  return *this;
}

void count_access(const Catalog* catalog, Oid oid, AccessCounter counter, std::uint64_t count) {
  if (const EvaluationContext* context = EvaluationScope::find_context();
      context != nullptr && context->access_journal != nullptr) {
    context->access_journal->add_access(oid, counter, count);
  } else {
    add_to_counter(catalog, oid, counter, count);
  }
}

void AccessJournal::add_access(Oid oid, AccessCounter counter, std::uint64_t count) {
  for (Access& access : accesses_) {
    if (access.oid == oid && access.counter == counter) {
      access.count += count;
      return;
    }
  }
  accesses_.push_back({oid, counter, count});
}

void AccessJournal::count_accesses(const Catalog* catalog) const {
  for (const auto& [oid, counter, count] : accesses_) {
    add_to_counter(catalog, oid, counter, count);
  }
}

AccessCountMap collect_access_counts() {
  AccessCountMap totals;
  Registry& registry = get_registry();
  const std::lock_guard registry_lock(registry.mutex);
  for (ThreadCounters& counters : registry.threads) {
    const std::lock_guard lock(counters.mutex);
    for (auto& [oid, counts] : counters.counts) {
      AccessCounts copy;
      std::ranges::transform(counts.values, copy.values.begin(), [](std::uint64_t& value) {
        return std::atomic_ref(value).load(std::memory_order_relaxed);
      });
      totals[oid] += copy;
    }
  }
  return totals;
}

AccessCountMap select_visible_counts(AccessCountMap counts, const Catalog& catalog, Oid role_oid) {
  if (!has_privileges_of_role(catalog, role_oid, read_all_stats_role_oid) &&
      is_subject_to_policies(catalog.select_database(0), role_oid)) {
    for (auto& [oid, object_counts] : counts) {
      std::fill_n(object_counts.values.begin(), read_counter_count, 0);
    }
  }
  return counts;
}

AccessCounts sum_table_counts(const AccessCountMap& counts, const Relation& table) {
  AccessCounts sum = find_access_counts(counts, table.oid);
  for (const Index& index : table.indexes) {
    sum += find_access_counts(counts, index.oid);
  }
  return sum;
}

AccessCounts find_access_counts(const AccessCountMap& counts, Oid oid) {
  const auto entry = counts.find(oid);
  return oid != 0 && entry != counts.end() ? entry->second : AccessCounts{};
}

}  // namespace quorate::sql
