#include "transaction/locks/write_dependencies.h"

#include <algorithm>
#include <array>

#include <absl/cleanup/cleanup.h>

#include "locking/lock_service.h"
#include "runtime/fiber.h"
#include "transaction/interruptible_wait.h"
#include "transaction/snapshot_reads.h"
#include "transaction/transaction.h"

namespace quorate {
namespace {

// Beyond these sizes, neighbouring keys merge into ranges. The first is that of one collector.
constexpr std::size_t max_exact_size = std::size_t{256} << 10U;
// A request is one log entry.
constexpr std::size_t max_request_size = std::size_t{1} << 20U;
// The size to which the keys of one index and mode are then widened.
constexpr std::size_t widened_size = 1024;
// Later requests lock whole indexes, so that the number of a transaction's requests is bounded.
constexpr std::size_t max_widened_request_count = 8;
// Takes the place of max_locked_row_count while the cluster's lock table is half full.
constexpr std::size_t reduced_locked_row_count = 64;

KeyInterval make_interval(std::string_view key) {
  return KeyInterval::from_keys(key, key);
}

bool has_ranges(const KeyIntervalSet& keys) {
  return !std::ranges::all_of(keys.get_intervals(), &KeyInterval::is_single_key);
}

void check_interrupts(TransactionClient* client) {
  yield_if_time_slice_expired();
  throw_if_interrupted(client);
}

// Whether the statement has single puts or removals, and all of them are rolled back.
// WriteBuffer::find() knows no other writes.
bool is_undone(const WriteBuffer& writes, const WriteDependencies::Statement& statement) {
  bool has_undone_write = false;
  for (const BufferedWrite* write = writes.load_write(statement.last_write);
       write != nullptr && write->position >= statement.start.write_count;
       write = writes.load_write(write->previous_write)) {
    if (write->mutation.kind > MutationKind::remove || write->run_size != 0) {
      continue;
    }
    if (writes.find(write->mutation.key, {write->position + 1}) == write) {
      return false;
    }
    has_undone_write = true;
  }
  return has_undone_write;
}

}  // namespace

void WriteDependencies::IntervalCollector::add_interval(KeyInterval interval) {
  if (!intervals_.empty() && intervals_.back() == interval) {
    return;
  }
  added_size_ += sizeof(KeyInterval) + interval.begin.size() + interval.end.size();
  intervals_.push_back(std::move(interval));
  if (added_size_ > 8 * max_exact_size) {
    intervals_ = take_intervals().get_intervals();
  }
}

KeyIntervalSet WriteDependencies::IntervalCollector::take_intervals() {
  added_size_ = 0;
  return KeyIntervalSet(std::exchange(intervals_, {}), max_exact_size);
}

void WriteDependencies::declare_index(std::string_view prefix, IndexLocking locking) {
  indexes_.try_emplace(std::string(prefix), locking);
}

auto WriteDependencies::find_index(std::string_view key) const -> const IndexMap::value_type& {
  const auto& index = *std::prev(indexes_.upper_bound(key));
  return key.starts_with(index.first) ? index : *indexes_.begin();
}

void WriteDependencies::add_reference(std::string_view prefix, std::string_view key) {
  declare_index(prefix, IndexLocking::all_keys);
  if (transaction_.writes.find(key, transaction_.writes.get_position()) == nullptr) {
    if (!transaction_.is_locking_run()) {
      existing_keys_.add_interval(make_interval(key));
    }
    require_lock(key, LockMode::row_share);
  }
}

void WriteDependencies::add_unchanged_key(std::string_view key) {
  if (transaction_.writes.find(key, transaction_.writes.get_position()) == nullptr) {
    existing_keys_.add_interval(make_interval(key));
    add_search(make_interval(key));
    require_lock(key, LockMode::share_row_exclusive);
  }
}

void WriteDependencies::add_predecessor_search(KeyInterval range) {
  constexpr std::size_t max_exact_count = 1024;
  if (predecessor_searches_.size() < max_exact_count) {
    predecessor_searches_.push_back(std::move(range));
  } else {
    add_guarded_search(std::move(range));
  }
}

void WriteDependencies::require_lock(std::string_view key, LockMode mode) {
  if (add_missing_lock(key, mode)) {
    ++required_lock_count_;
    locks_existing_keys_ =
        locks_existing_keys_ || read_row(*transaction_.snapshot, key, nullptr).is_present();
  }
}

void WriteDependencies::require_interval_lock(const KeyInterval& keys, LockMode mode) {
  if (keys.is_single_key()) {
    require_lock(keys.begin, mode);
  } else {
    scopes_.back().required_locks[{find_index(keys.begin).first, mode}].add_interval(keys);
  }
}

bool WriteDependencies::add_missing_lock(std::string_view key, LockMode mode) {
  if (transaction_.uncommitted_keys.contains_key(key) || held_locks_.holds_key(key, mode)) {
    return false;
  }
  scopes_.back().required_locks[{find_index(key).first, mode}].add_interval(make_interval(key));
  return true;
}

void WriteDependencies::visit_writes(
    const Statement& statement,
    absl::FunctionRef<void(const BufferedWrite&, IndexLocking)> visit) const {
  const WriteBuffer& writes = transaction_.writes;
  for (const BufferedWrite* write = writes.load_write(statement.last_write);
       write != nullptr && write->position >= statement.start.write_count;
       write = writes.load_write(write->previous_write)) {
    const Mutation& mutation = write->mutation;
    if (const IndexLocking locking = find_index(mutation.key).second;
        locking != IndexLocking::no_keys && mutation.kind <= MutationKind::remove &&
        is_row_key(mutation.key)) {
      visit(*write, locking);
    }
    check_interrupts(transaction_.client);
  }
}

std::size_t WriteDependencies::get_max_key_count() const {
  const std::size_t limit =
      transaction_.services.lock_client.get_table_size() < max_lock_table_size / 2
          ? max_locked_row_count
          : reduced_locked_row_count;
  return limit - std::min(limit, held_locks_.get_interval_count());
}

void WriteDependencies::require_write_locks(std::span<Statement* const> statements) {
  std::size_t key_count = 0;
  std::size_t key_size = 0;
  for (const Statement* statement : statements) {
    visit_writes(*statement, [&](const BufferedWrite& write, IndexLocking) {
      ++key_count;
      key_size += write.mutation.key.size() + sizeof(std::uint32_t);
    });
  }
  // Ranges around new keys would block the writers of all rows between them.
  const bool locks_new_keys =
      key_count == 0 || (key_size <= max_exact_size && has_room_for(key_count));
  const WriteBuffer& writes = transaction_.writes;
  for (Statement* statement : statements) {
    statement->has_unlocked_keys = statement->has_unlocked_searches = false;
    visit_writes(*statement, [&](const BufferedWrite& write, IndexLocking locking) {
      const std::string_view key = write.mutation.key;
      const RowVersion version = read_row(*transaction_.snapshot, key, nullptr);
      if (write.previous_version == nullptr && !statement->is_pending) {
        statement->written_versions.add_version(version);
      }
      if (!version.is_present() && (!locks_new_keys || locking == IndexLocking::existing_keys)) {
        (locks_new_keys ? statement->has_generated_keys : statement->has_unlocked_keys) = true;
        return;
      }
      const BufferedWrite* last_write = write.mutation.kind == MutationKind::remove
                                            ? writes.find(key, writes.get_position())
                                            : nullptr;
      const bool is_removed =
          last_write != nullptr && last_write->mutation.kind == MutationKind::remove;
      if (add_missing_lock(key, is_removed ? LockMode::exclusive : LockMode::share_row_exclusive)) {
        statement->locks_existing_keys |= version.is_present();
      }
    });
  }
}

bool WriteDependencies::add_locks(LockGroups locks, LockRequest& request) {
  request = {.kind = LockKind::modification};
  if (locks.empty()) {
    return true;
  }
  std::map<std::pair<std::string_view, LockMode>, KeyIntervalSet> groups;
  std::size_t key_count = 0;
  std::size_t request_size = 0;
  bool is_widened = false;
  for (auto& [group, collector] : locks) {
    const KeyIntervalSet& keys = groups[group] = collector.take_intervals();
    key_count += keys.get_intervals().size();
    request_size += encode(keys).size();
    is_widened |= has_ranges(keys);
  }
  is_widened |= !has_room_for(key_count) || request_size > max_request_size;
  widened_request_count_ += is_widened ? 1 : 0;
  for (auto& [group, keys] : groups) {
    const auto [prefix, mode] = group;
    if (is_widened) {
      keys = widened_request_count_ > max_widened_request_count && !prefix.empty()
                 ? KeyIntervalSet({{std::string(prefix), get_prefix_end(prefix)}})
                 : KeyIntervalSet(keys.get_intervals(),
                                  prefix.empty() ? undeclared_widened_size : widened_size);
    }
    for (const KeyInterval& interval : keys.get_intervals()) {
      append_interval(request, interval, mode);
    }
  }
  return !is_widened;
}

void WriteDependencies::add_table_keys(LockRequest& request) const {
  for (const std::string& key : scopes_.back().table_keys) {
    if (!held_locks_.holds_key(key, LockMode::row_exclusive)) {
      append_interval(request, make_interval(key), LockMode::row_exclusive);
    }
  }
}

LockRequest WriteDependencies::make_key_request(std::span<const std::string> keys, LockMode mode) {
  LockGroups locks;
  for (const std::string& key : keys) {
    if (!transaction_.uncommitted_keys.contains_key(key) && !held_locks_.holds_key(key, mode)) {
      locks[{find_index(key).first, mode}].add_interval(make_interval(key));
    }
  }
  LockRequest request;
  add_locks(std::move(locks), request);
  return request;
}

WriteDependencies::Statement WriteDependencies::detach_statement() {
  const WriteBuffer& writes = transaction_.writes;
  Statement statement{.snapshot_sequence_number = transaction_.snapshot->get_sequence_number(),
                      .start = std::exchange(start_, writes.get_position()),
                      .existing_keys = existing_keys_.take_intervals(),
                      .searches = searches_.take_intervals(),
                      .guarded_searches = guarded_searches_.take_intervals(),
                      .predecessor_searches = std::exchange(predecessor_searches_, {}),
                      .locks_existing_keys = std::exchange(locks_existing_keys_, false)};
  if (const BufferedWrite* write = writes.get_last_write();
      write != nullptr && write->position >= statement.start.write_count) {
    statement.last_write = write;
  }
  if (has_ranges(statement.existing_keys)) {
    statement.snapshot = transaction_.snapshot;
  }
  return statement;
}

WriteDependencies::Statement WriteDependencies::take_statement(LockRequest& request) {
  Statement statement = detach_statement();
  require_write_locks(std::array{&statement});
  add_locks(std::exchange(scopes_.back().required_locks, {}), request);
  return statement;
}

bool WriteDependencies::make_request(LockRequest& request) {
  Statement statement = detach_statement();
  require_write_locks(std::array{&statement});
  return add_locks(std::exchange(scopes_.back().required_locks, {}), request);
}

void WriteDependencies::close_unlocked_statement(bool is_pending) {
  Statement statement = detach_statement();
  if (!is_pending) {
    scopes_.back() = {};
  }
  if (statement.last_write == nullptr) {
    return;
  }
  visit_writes(statement, [&](const BufferedWrite& write, IndexLocking) {
    if (write.previous_version == nullptr) {
      statement.written_versions.add_version(
          read_row(*transaction_.snapshot, write.mutation.key, nullptr));
    }
  });
  statement.has_unlocked_keys = statement.has_unlocked_searches = true;
  statement.is_pending = is_pending;
  add_statement(std::move(statement));
}

void WriteDependencies::begin_plan() {
  close_unlocked_statement(/*is_pending=*/true);
  scopes_.push_back({.statement_index = statements_.size()});
}

void WriteDependencies::end_plan() noexcept {
  // Only a plan that has failed, or has left READ COMMITTED, leaves anything.
  for (std::size_t index = scopes_.back().statement_index; index < statements_.size(); ++index) {
    statements_[index].is_pending = false;
  }
  scopes_.pop_back();
  existing_keys_ = searches_ = guarded_searches_ = {};
  predecessor_searches_.clear();
}

void WriteDependencies::make_plan_request(LockRequest& request) {
  close_unlocked_statement(/*is_pending=*/true);
  require_write_locks(list_pending_statements());
  add_locks(std::exchange(scopes_.back().required_locks, {}), request);
}

std::optional<std::string> WriteDependencies::finish_plan_request() {
  for (Statement* statement : list_pending_statements()) {
    // The searches for children have followed the locks of their parents.
    if (statement->snapshot_sequence_number != transaction_.snapshot->get_sequence_number()) {
      if (auto key = find_changed_key(*statement, *transaction_.snapshot, false)) {
        return key;
      }
    }
    statement->is_pending = false;
  }
  scopes_.back().statement_index = statements_.size();
  return std::nullopt;
}

std::vector<WriteDependencies::Statement*> WriteDependencies::list_pending_statements() {
  std::vector<Statement*> pending_statements;
  for (std::size_t index = scopes_.back().statement_index; index < statements_.size(); ++index) {
    if (statements_[index].is_pending) {
      pending_statements.push_back(&statements_[index]);
    }
  }
  return pending_statements;
}

std::optional<std::string> WriteDependencies::find_row(
    const Snapshot& snapshot, const KeyInterval& range,
    absl::FunctionRef<bool(const StoredRow&)> is_selected) const {
  const auto rows = snapshot.scan({range.begin, range.end}, ScanDirection::forward);
  while (const StoredRow* row = read_next_row(*rows)) {
    if (is_selected(*row)) {
      return std::string(row->key);
    }
    check_interrupts(transaction_.client);
  }
  return std::nullopt;
}

std::optional<std::string> WriteDependencies::find_removed_key(const Statement& statement,
                                                               const Snapshot& later) const {
  const auto is_removed = [&later](const StoredRow& row) {
    return !read_row(later, row.key, nullptr).is_present();
  };
  for (const KeyInterval& interval : statement.existing_keys.get_intervals()) {
    check_interrupts(transaction_.client);
    if (interval.is_single_key()) {
      if (is_removed({.key = interval.begin})) {
        return interval.begin;
      }
    } else if (auto key = find_row(*statement.snapshot, interval, is_removed)) {
      return key;
    }
  }
  return std::nullopt;
}

std::optional<std::string> WriteDependencies::find_changed_key(const Statement& statement,
                                                               const Snapshot& later,
                                                               bool includes_searches) const {
  const auto is_new = [&statement](const StoredRow& row) {
    return row.version.sequence_number > statement.snapshot_sequence_number;
  };
  KeyVersions versions;
  std::string changed_key;
  visit_writes(statement, [&](const BufferedWrite& write, IndexLocking) {
    if (write.previous_version == nullptr) {
      const RowVersion version = read_row(later, write.mutation.key, nullptr);
      versions.add_version(version);
      if (is_new({.version = version})) {
        changed_key = write.mutation.key;
      }
    }
  });
  if (versions != statement.written_versions) {
    return changed_key;
  }
  for (const KeyInterval& range : statement.searches.get_intervals()) {
    if (auto key = includes_searches ? find_row(later, range, is_new) : std::nullopt) {
      return key;
    }
  }
  for (const KeyInterval& range : statement.guarded_searches.get_intervals()) {
    if (auto key = find_row(later, range, is_new)) {
      return key;
    }
  }
  for (const KeyInterval& range : statement.predecessor_searches) {
    const auto rows = later.scan(range.get_range(), ScanDirection::reverse);
    if (const StoredRow* row = read_next_row(*rows); row != nullptr && is_new(*row)) {
      return std::string(row->key);
    }
  }
  return find_removed_key(statement, later);
}

void WriteDependencies::add_statement(Statement statement) {
  if (statement.last_write == nullptr && statement.existing_keys.is_empty() &&
      statement.searches.is_empty()) {
    return;
  }
  memory_size_ += sizeof(Statement);
  for (const std::span<const KeyInterval> intervals :
       {std::span<const KeyInterval>(statement.existing_keys.get_intervals()),
        std::span<const KeyInterval>(statement.searches.get_intervals()),
        std::span<const KeyInterval>(statement.guarded_searches.get_intervals()),
        std::span<const KeyInterval>(statement.predecessor_searches)}) {
    for (const KeyInterval& interval : intervals) {
      memory_size_ += sizeof(KeyInterval) + interval.begin.size() + interval.end.size();
    }
  }
  statements_.push_back(std::move(statement));
}

void WriteDependencies::validate_statements(const Snapshot& later) const {
  // The client has seen what an undone statement read, and no read-set has its written keys.
  const bool includes_undone = transaction_.writes.has_catalog_writes();
  for (const Statement& statement : statements_) {
    // A comparison of snapshots does not show the removal of an absent key by another writer.
    if (statement.has_unlocked_keys) {
      const auto certify_range = [this](const KeyInterval& range) {
        transaction_.reads.add({ReadKind::range, range.begin, range.end});
      };
      std::ranges::for_each(statement.guarded_searches.get_intervals(), certify_range);
      std::ranges::for_each(statement.predecessor_searches, certify_range);
    }
    const bool lacks_locks = statement.has_unlocked_keys || statement.has_generated_keys;
    if (!(includes_undone || lacks_locks) ||
        statement.snapshot_sequence_number == later.get_sequence_number()) {
      continue;
    }
    if (!(is_undone(transaction_.writes, statement) ? includes_undone : lacks_locks)) {
      continue;
    }
    if (auto key = find_changed_key(statement, later, statement.has_unlocked_searches)) {
      throw ConflictError(*std::move(key), {}, statement.snapshot_sequence_number);
    }
  }
}

}  // namespace quorate
