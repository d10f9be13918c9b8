#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "transaction/transaction.h"
#include "transaction/transaction_client.h"

namespace quorate {

class AdmissionQueue;
class CommitChannel;
class Replica;
class Storage;

struct TransactionOptions {
  IsolationLevel isolation_level = IsolationLevel::serializable;
  // The snapshot includes every commit acknowledged, on any node, before begin() was called.
  bool is_linearizable = false;
  // If not zero, an applied entry that serves as the barrier of a linearizable transaction, in
  // place of a new one. The snapshot includes every commit acknowledged before its submission.
  SequenceNumber barrier_sequence_number;
  // Permits reading the last consistent prefix outside the primary component.
  bool allows_stale_reads = false;
  // Outside the primary component, begin() then throws NotPrimaryError instead of NotSyncedError.
  bool starts_with_write = false;
  // A snapshot that is too old for the conflict index is normally validated against the stored
  // rows, in which the removal of an absent key leaves no trace. A transaction that must lose to
  // such a removal clears this, and then gets ConflictError instead.
  bool allows_revalidation = true;
  // Ends the waits of begin() and of the transaction if it is interrupted. May be null; otherwise
  // it must outlive them.
  TransactionClient* client = nullptr;
  // After a ConflictError, the transaction is run again on this node. If it keeps losing, commit()
  // reserves the contended keys before it throws, and other commits of those keys wait briefly.
  bool is_retried_by_client = false;
};

// Executes forwarded implicit transactions on the sequencer.
class ForwardedRequestExecutor {
 public:
  virtual ~ForwardedRequestExecutor() = default;
  // Runs `request` in the serializable `transaction` and returns the bytes for the origin. The
  // caller commits; to report an SQL error, call roll_back_to({}) and encode the error. Nullopt or
  // an exception declines the request. Called on one thread without a fiber, possibly several
  // times for one request. The transaction throws after 20,000 row operations. Must not wait, so a
  // request that needs another commit is declined.
  virtual std::optional<std::string> execute(Transaction& transaction,
                                             std::string_view request) = 0;
  // Applies an `increment` of Transaction::put_increment() to a row's value. False makes the
  // transaction's increments ordinary writes.
  virtual bool apply_increment(std::string& value, std::string_view increment) = 0;
};

// Inclusive. One more bucket holds the longer waits.
inline constexpr std::array commit_wait_bucket_milliseconds = {
    1, 2, 5, 10, 15, 20, 25, 30, 40, 50, 75, 100, 250, 500, 1000, 2500};
inline constexpr std::size_t commit_wait_bucket_count = commit_wait_bucket_milliseconds.size() + 1;

struct TransactionStatistics {
  std::uint64_t commit_count = 0;
  std::uint64_t conflict_count = 0;
  std::uint64_t revalidation_count = 0;
  std::uint64_t forwarded_count = 0;
  // Forwarded requests that this node executed as the sequencer.
  std::uint64_t rerun_count = 0;
  std::uint64_t reservation_count = 0;
  // From submission to outcome, for committed transactions. Not cumulative.
  std::array<std::uint64_t, commit_wait_bucket_count> commit_wait_counts{};
  Duration commit_wait_sum{0};
};

struct KeyConflictCount {
  std::string key;
  std::uint64_t conflict_count = 0;
};

// One per node. Thread-safe. Must outlive its transactions.
class TransactionManager {
 public:
  struct State;

  // Both must outlive the manager. Construct it before Replica::start().
  TransactionManager(Replica& replica, Storage& storage);
  TransactionManager(std::unique_ptr<CommitChannel> channel, Storage& storage);
  ~TransactionManager();

  // Takes the snapshot, so call it at the first statement rather than at BEGIN. Waits if
  // linearizable. Throws NotSyncedError.
  [[nodiscard]] Transaction begin(const TransactionOptions& options = {});

  // Waits. Has the sequencer's executor execute `request`, and returns its result once the entry is
  // stable and visible on this node. Nullopt: the request was declined and had no effect, so run it
  // locally again. Throws like Transaction::commit(), but never ConflictError.
  [[nodiscard]] std::optional<std::string> forward_to_sequencer(
      std::string request, const TransactionClient* client = nullptr);
  // Without an executor, every request is declined. Passing null waits for a running execute().
  void set_forwarded_request_executor(ForwardedRequestExecutor* executor);

  // See WriteMemoryPool. Unlimited by default. Call it before the first transaction.
  void set_write_memory_limit(std::size_t byte_count, std::filesystem::path spill_directory = {});
  // Call from ReplicaHooks::handle_marker. Returns false if the marker is another module's.
  bool handle_marker(std::string_view payload);

  [[nodiscard]] AdmissionQueue& get_admission_queue() const;
  [[nodiscard]] TransactionStatistics get_statistics() const;
  // Approximate counts of the conflicts that this node's transactions lost, highest first.
  [[nodiscard]] std::vector<KeyConflictCount> get_most_conflicting_keys() const;

 private:
  std::unique_ptr<State> state_;
};

}  // namespace quorate
