#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include <absl/functional/function_ref.h>

#include "transaction/locks/held_locks.h"
#include "transaction/locks/key_versions.h"
#include "transaction/running_transaction.h"

namespace quorate {

// Which written keys of an index need a lock.
enum class IndexLocking : std::uint8_t {
  all_keys,
  // New keys are generated, so no other transaction asks for them.
  existing_keys,
  // Each key names its row, whose lock covers it.
  no_keys,
};

// The size to which the keys of undeclared indexes are widened, for each mode. A range spans two
// indexes only if one range for each index exceeds it.
inline constexpr std::size_t undeclared_widened_size = std::size_t{16} << 10U;

// The existing rows whose BEFORE triggers are running, and the modes of their changes.
using ChangingRows = std::vector<std::pair<std::string, LockMode>>;

// What the writes of a READ COMMITTED block depend on: the written keys, the referenced parents and
// the searches for children. Each statement has read them in a snapshot of its own, from which the
// commit does not certify them. So they are locked, and validated wherever no lock has covered
// them. See journal/write-locks.md. Methods may read the storage. Not thread-safe.
class WriteDependencies {
 public:
  // Ignores the writes before `start`.
  WriteDependencies(RunningTransaction& transaction, HeldLocks& held_locks,
                    WritePosition start = {})
      : transaction_(transaction), held_locks_(held_locks), start_(start) {}

  // The running statement reports these. Its written keys come from the write buffer.

  // The keys of an index that is not declared are all locked.
  void declare_index(std::string_view prefix, IndexLocking locking);
  // The statement relies on the existence of `key`, whose index has `prefix`. A final run must
  // read it again once has_required_locks() is false.
  void add_reference(std::string_view prefix, std::string_view key);
  // The statement relies on the version of the existing `key`, without writing it.
  void add_unchanged_key(std::string_view key);
  // For a written key that needs a stronger mode than its mutation implies.
  void require_lock(std::string_view key, LockMode mode);
  // The same for a single key or a range.
  void require_interval_lock(const KeyInterval& keys, LockMode mode);
  // For a key that stands for a table. It is locked in mode row_exclusive beside the rows.
  void require_table_lock(std::string key) { scopes_.back().table_keys.insert(std::move(key)); }
  // The statement relies on no key being added to `range` once its locks are granted.
  void add_search(KeyInterval range) { searches_.add_interval(std::move(range)); }
  // The same where the lock is that of an absent key, which the statement removes and may leave
  // unlocked.
  void add_guarded_search(KeyInterval range) { guarded_searches_.add_interval(std::move(range)); }
  // Such a search that relies only on the last key of `range` being an old one.
  void add_predecessor_search(KeyInterval range);

  // Whether a call of those methods has named a key that the transaction does not hold.
  [[nodiscard]] bool has_required_locks() const { return !scopes_.back().required_locks.empty(); }

  // The rest is for TransactionLocks.

  // Whether the running statement has begun a write whose locks it has not requested.
  [[nodiscard]] bool has_unrequested_locks() const {
    const BufferedWrite* write = transaction_.writes.get_last_write();
    return !scopes_.back().table_keys.empty() || has_required_locks() ||
           (write != nullptr && write->position >= start_.write_count);
  }
  // Increases with every key that has_required_locks() counts.
  [[nodiscard]] std::uint32_t get_required_lock_count() const { return required_lock_count_; }

  // The part of a statement that has read one snapshot.
  struct Statement {
    SequenceNumber snapshot_sequence_number;
    // Its writes, from the last one back to the first at or after `start`.
    const BufferedWrite* last_write = nullptr;
    WritePosition start;
    // Of the keys that it has written first.
    KeyVersions written_versions;
    KeyIntervalSet existing_keys;
    KeyIntervalSet searches;
    KeyIntervalSet guarded_searches;
    std::vector<KeyInterval> predecessor_searches;
    // Set only if existing_keys were merged into ranges.
    std::shared_ptr<const Snapshot> snapshot;
    bool has_unlocked_keys = false;
    // Otherwise the locks on the parents keep children out of `searches`.
    bool has_unlocked_searches = false;
    // Its request includes a key that its snapshot has.
    bool locks_existing_keys = false;
    // Those need no lock, and do not count as unlocked.
    bool has_generated_keys = false;
    // A running plan of a final run has yet to request its locks.
    bool is_pending = false;

    [[nodiscard]] bool depends_only_on_keys() const {
      return !has_unlocked_keys && searches.is_empty() && guarded_searches.is_empty() &&
             predecessor_searches.empty();
    }
  };
  // Returns the dependencies since the last call, and assigns the keys that need a lock to
  // `request`, except those of add_table_keys().
  [[nodiscard]] Statement take_statement(LockRequest& request);
  // Appends the keys of require_table_lock() that the transaction does not hold.
  void add_table_keys(LockRequest& request) const;
  void clear_table_keys() { scopes_.back().table_keys.clear(); }
  // Assigns the keys that need a lock to `request`. Returns false if it has widened them.
  [[nodiscard]] bool make_request(LockRequest& request);
  // Requests those of `keys` that the transaction does not hold, widened beyond the limits.
  [[nodiscard]] LockRequest make_key_request(std::span<const std::string> keys, LockMode mode);
  // Whether the transaction may lock `key_count` more keys one by one.
  [[nodiscard]] bool has_room_for(std::size_t key_count) const {
    return key_count <= get_max_key_count();
  }
  // Call before the snapshot is replaced. The commit validates the writes since take_statement(),
  // unless `is_pending` and their plan locks them.
  void close_unlocked_statement(bool is_pending);

  // In a final run, each writing plan locks its own keys, so that no request happens under the
  // savepoint or the lock_timeout of a routine that it calls. Plans nest.
  void begin_plan();
  void end_plan() noexcept;
  // Assigns the keys of the innermost plan that need a lock, except those of add_table_keys().
  void make_plan_request(LockRequest& request);
  // Call when the snapshot follows their grant. Returns the first changed key, as
  // find_changed_key() does.
  [[nodiscard]] std::optional<std::string> finish_plan_request();
  // Call before each outermost statement.
  void begin_statement() { scopes_.back().statement_index = statements_.size(); }

  // take_statement() has returned the earlier writes.
  [[nodiscard]] WritePosition get_start() const { return start_; }
  // Nullopt if the statement would have had the same effect in `later`. The key is empty if it is
  // not known.
  [[nodiscard]] std::optional<std::string> find_changed_key(const Statement& statement,
                                                            const Snapshot& later,
                                                            bool includes_searches) const;
  void add_statement(Statement statement);
  // Call before the commit, which certifies the searches that no lock guards. Throws ConflictError
  // if an unlocked dependency of an added statement has changed in `later`.
  void validate_statements(const Snapshot& later) const;
  [[nodiscard]] std::size_t get_memory_size() const { return memory_size_; }

 private:
  // Collects intervals in any order, in bounded memory.
  class IntervalCollector {
   public:
    void add_interval(KeyInterval interval);
    [[nodiscard]] KeyIntervalSet take_intervals();

   private:
    std::vector<KeyInterval> intervals_;
    // Since the last merge.
    std::size_t added_size_ = 0;
  };
  using IndexMap = std::map<std::string, IndexLocking, std::less<>>;
  // By index prefix and mode.
  using LockGroups = std::map<std::pair<std::string_view, LockMode>, IntervalCollector>;
  // What one plan of a final run, or else the whole statement, has yet to request.
  struct Scope {
    LockGroups required_locks;
    std::set<std::string> table_keys;
    // Its pending elements of statements_ have at least this index.
    std::size_t statement_index = 0;
  };

  [[nodiscard]] const IndexMap::value_type& find_index(std::string_view key) const;
  // Omits the keys that need no lock.
  void visit_writes(const Statement& statement,
                    absl::FunctionRef<void(const BufferedWrite&, IndexLocking)> visit) const;
  // Returns false if the transaction has that lock.
  bool add_missing_lock(std::string_view key, LockMode mode);
  [[nodiscard]] std::size_t get_max_key_count() const;
  // Returns the dependencies since the last call, without written_versions.
  [[nodiscard]] Statement detach_statement();
  [[nodiscard]] std::vector<Statement*> list_pending_statements();
  // Also assigns their flags, and the written_versions of those that are not pending.
  void require_write_locks(std::span<Statement* const> statements);
  // Returns false if it has widened the keys.
  bool add_locks(LockGroups locks, LockRequest& request);
  [[nodiscard]] std::optional<std::string> find_removed_key(const Statement& statement,
                                                            const Snapshot& later) const;
  [[nodiscard]] std::optional<std::string> find_row(
      const Snapshot& snapshot, const KeyInterval& range,
      absl::FunctionRef<bool(const StoredRow&)> is_selected) const;

  RunningTransaction& transaction_;
  HeldLocks& held_locks_;
  // By prefix. The empty one stands for those that are not declared.
  IndexMap indexes_{{"", IndexLocking::all_keys}};
  std::deque<Statement> statements_;
  std::size_t memory_size_ = 0;
  std::size_t widened_request_count_ = 0;

  // Of the running statement.
  WritePosition start_;
  IntervalCollector existing_keys_;
  IntervalCollector searches_;
  IntervalCollector guarded_searches_;
  std::vector<KeyInterval> predecessor_searches_;
  bool locks_existing_keys_ = false;
  std::uint32_t required_lock_count_ = 0;
  // The last is the innermost.
  std::vector<Scope> scopes_ = std::vector<Scope>(1);
};

}  // namespace quorate
