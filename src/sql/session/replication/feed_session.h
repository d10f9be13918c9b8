#pragma once

#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "sql/feed/replication_slots.h"
#include "sql/session/session.h"
#include "transaction/statement_frame.h"

namespace quorate::sql {

// The exported snapshots of a node. Thread-safe.
class SnapshotRegistry {
 public:
  struct ExportedSnapshot {
    std::shared_ptr<const Snapshot> snapshot;
    Oid database_oid = 0;
  };

  // Returns its identifier.
  std::string add_snapshot(ExportedSnapshot exported);
  void remove_snapshot(const std::string& id);
  // The result's snapshot is null if there is none.
  [[nodiscard]] ExportedSnapshot find_snapshot(const std::string& id);

 private:
  std::mutex mutex_;
  std::map<std::string, ExportedSnapshot> snapshots_;
};

// A session's replication slots and shared snapshots. Not thread-safe.
struct FeedSession {
  explicit FeedSession(Session::State& owner) : session(owner) {}
  FeedSession(const FeedSession&) = delete;
  FeedSession& operator=(const FeedSession&) = delete;
  ~FeedSession() { release_slot_snapshot(); }

  // Creates it if necessary.
  [[nodiscard]] static FeedSession& from_session(Session::State& session);

  // Throws 42501 unless the current role has the attribute REPLICATION or SUPERUSER.
  void require_replication_role() const;
  // The slot receives the commits after the result of `take_snapshot`.
  void create_slot(const std::string& name, std::string_view plugin, bool is_temporary,
                   absl::FunctionRef<SequenceNumber()> take_snapshot);
  [[nodiscard]] std::shared_ptr<AcquiredSlot> acquire_slot(const std::string& name);
  // The slot need not exist.
  [[nodiscard]] std::shared_ptr<AcquiredSlot> lock_slot(const std::string& name);
  void drop_slot(const std::string& name);
  void require_valid_slot(const AcquiredSlot& slot) const;

  // The identifier is valid until the transaction ends.
  std::string export_snapshot();
  void import_snapshot(const std::string& id);
  // Takes the transaction's snapshot now, and keeps any refresh from moving it. Throws 25001, which
  // names `command_name`, unless this is the start of a block above READ COMMITTED.
  Transaction& fix_snapshot(std::string_view command_name,
                            const std::shared_ptr<const Snapshot>& imported);
  void finish_transaction();
  void release_slot_snapshot();

  Session::State& session;
  // The connection accepts replication commands.
  bool is_replication = false;
  std::map<std::string, std::shared_ptr<AcquiredSlot>> temporary_slots;
  // The test_decoding slots that the transaction has dropped. Their locks keep their publications
  // until it ends, because dropping those could conflict with it.
  std::map<std::string, std::shared_ptr<AcquiredSlot>> dropped_slots;
  // By sequence number.
  std::map<SequenceNumber, std::string> exported_ids;
  // That of CREATE_REPLICATION_SLOT, until the next command.
  std::string slot_snapshot_id;
  std::optional<ReadView> snapshot_pin;
};

}  // namespace quorate::sql
