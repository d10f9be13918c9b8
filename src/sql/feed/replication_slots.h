#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "sql/catalog/publication.h"
#include "sql/feed/cluster_lock.h"
#include "sql/feed/log_status.h"

namespace quorate::sql {

inline constexpr std::size_t max_replication_slot_count = 256;
// The other one is pgoutput.
inline constexpr std::string_view test_decoding_plugin = "test_decoding";

// No commit after the snapshot of `transaction` has a change in the returned entry or before it.
[[nodiscard]] SequenceNumber find_restart_entry(Transaction& transaction);

struct ReplicationSlot {
  std::string name;
  Oid database_oid = 0;
  // Random, so that a consumer that has lost its lock cannot advance a later slot of this name.
  std::uint64_t id = 0;
  std::uint64_t history_id = 0;
  // The consumer has the commits through this one.
  SequenceNumber confirmed_entry;
  // It then exists only while its lock is held.
  bool is_temporary = false;
  std::string plugin;
  // The commits after confirmed_entry have no change in this entry or before it. A staged commit
  // has its changes in earlier entries than its own.
  SequenceNumber restart_entry;

  void serialize(auto& archive) {
    archive(name, database_oid, id, history_id, confirmed_entry, is_temporary, plugin,
            restart_entry);
  }
};

// Includes temporary slots whose sessions have ended.
[[nodiscard]] std::vector<ReplicationSlot> read_slots(Transaction& transaction);
// One slot, as a certified read.
[[nodiscard]] std::optional<ReplicationSlot> read_slot(Transaction& transaction,
                                                       std::string_view name);
// By name, the process ID of each slot's user. Waits for a barrier.
[[nodiscard]] std::map<std::string, std::int32_t> list_slot_users(TransactionManager& manager,
                                                                  TransactionClient* client);
// The slot is lost without the entries after the returned one. Unlike restart_entry, that ignores
// the transactions that have not committed in the snapshot of `transaction`.
[[nodiscard]] SequenceNumber find_required_position(Transaction& transaction,
                                                    const ReplicationSlot& slot);
// The positions after which the slots of history_id may need the log. A slot has several, because
// one that exceeds the retention may belong to a staged commit whose node has failed. Blocks.
[[nodiscard]] std::vector<SequenceNumber> list_retention_positions(const Snapshot& snapshot,
                                                                   std::uint64_t history_id);

// A slot that no other session of the cluster can use. Its changes are transactions of their own.
// Methods wait, and throw SqlError. Not thread-safe.
class AcquiredSlot {
 public:
  // Throws 55006 if the name is in use. `client` may interrupt all but confirm_entry().
  AcquiredSlot(TransactionManager& manager, std::string_view name, TransactionClient& client);

  AcquiredSlot(const AcquiredSlot&) = delete;
  AcquiredSlot& operator=(const AcquiredSlot&) = delete;
  // Waits until every node finds the slot free.
  ~AcquiredSlot();

  // Call one of these two first.
  void create_slot(ReplicationSlot slot);
  void load_slot();
  void drop_slot();
  // Does nothing unless `entry` is after the confirmed one.
  void confirm_entry(SequenceNumber entry);
  // Throws unless the slot belongs to this history and database, and is still locked.
  void require_valid_slot(const LogStatus& log, Oid database_oid) const;
  [[noreturn]] void throw_missing_log(SequenceNumber entry) const;

  [[nodiscard]] const ReplicationSlot& get_slot() const { return slot_; }

 private:
  // Repeats `edit` after a conflict.
  void commit_edit(TransactionClient* client, absl::FunctionRef<void(Transaction&)> edit);
  void require_lock() const;

  TransactionManager& manager_;
  TransactionClient& client_;
  std::string key_;
  ReplicationSlot slot_;
  ClusterLock lock_;
};

}  // namespace quorate::sql
