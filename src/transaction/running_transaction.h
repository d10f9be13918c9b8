#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "transaction/options.h"
#include "transaction/reading/workspace_reader.h"
#include "transaction/transaction_services.h"
#include "transaction/workspace/workspace.h"

namespace quorate {

// A running command keeps using the catalog with which it started.
enum class AdvancePoint : std::uint8_t { between_commands, within_command };

// A workspace on its node, without the locks. Only this class and its reader change the workspace.
// Not thread-safe.
class RunningTransaction {
 public:
  RunningTransaction(TransactionServices& services, std::shared_ptr<const Snapshot> snapshot,
                     const TransactionOptions& options);

  [[nodiscard]] TransactionServices& get_services() const { return services_; }
  // May be null.
  [[nodiscard]] TransactionClient* get_client() const { return client_; }
  [[nodiscard]] bool is_replay() const { return is_replay_; }
  [[nodiscard]] const Workspace& get_workspace() const { return workspace_; }
  [[nodiscard]] const Snapshot& get_snapshot() const { return *workspace_.snapshot; }
  [[nodiscard]] WorkspaceReader& get_reader() { return reader_; }
  [[nodiscard]] CommandTrace& get_trace() { return workspace_.trace; }

  void begin_command();
  // This and add_write() throw ConflictError if the command's catalog is outdated for them.
  void certify_read(const CertifiedRead& read);
  // Copies `mutation`, then waits if large transactions have used up the memory for writes.
  void add_write(const Mutation& mutation);
  void roll_back_to(WritePosition savepoint);
  // Undoes the writes of the current statement, and forgets the rows that it has read.
  void undo_statement();

  // Whether the commit is certified even if nothing is written.
  [[nodiscard]] bool requires_certification() const { return requires_certification_; }
  void set_requires_certification(bool is_required) { requires_certification_ = is_required; }

  // Waits until this node has applied every commit acknowledged so far. Returns the barrier's
  // entry.
  [[nodiscard]] SequenceNumber wait_for_barrier() const;
  // Moves to this node's latest snapshot, on which the transaction might as well have started.
  // Throws ConflictError if anything that it has read or written differs there, at every isolation
  // level. Returns false, without an effect, if a cursor is open, or within a command if much of
  // the catalog has changed. The writes of `ignored_entry` count as unchanged.
  [[nodiscard]] bool try_advance_snapshot(AdvancePoint point, SequenceNumber ignored_entry = {});
  // Whether one of the rows differs between the snapshot and this node's latest one.
  [[nodiscard]] bool has_any_row_changed(std::span<const std::string> keys) const;
  [[nodiscard]] bool has_row_changed(std::string_view key) const;

 private:
  // The keys of the catalog that differ in `latest`, or nullopt if there are too many.
  [[nodiscard]] std::optional<std::vector<std::string>> list_catalog_changes(
      const Snapshot& latest) const;
  [[noreturn]] void throw_outdated_catalog(const std::string& key) const;
  // Blocks, so it runs outside a fiber.
  void spill_writes(std::size_t max_tree_size);

  TransactionServices& services_;
  TransactionClient* client_;
  bool is_replay_;
  bool requires_certification_ = false;
  // Those that changed while the running command advanced the snapshot. It must not use them.
  std::vector<std::string> outdated_catalog_keys_;
  Workspace workspace_;
  WriteMemoryCharge write_memory_{services_.write_memory};
  WorkspaceReader reader_;
};

}  // namespace quorate
