#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <optional>

#include "replication/transfer/checkpoint_read.h"
#include "replication/transfer/transfer_budget.h"
#include "storage/storage.h"

namespace quorate {

// The checkpoints that this node holds for joiners and backups, each with the log after it. A lease
// outlives this process and its recipient's absence, for lease_timeout. It knows nothing of how the
// bytes reach the recipient.
class CheckpointLeases {
 public:
  struct Dependencies {
    const ReplicaOptions& options;
    const ProtocolThread& thread;
    const TransferContext& group;
    Storage& storage;
    Executor& background_executor;
    TransferBudget& budget;
  };
  struct Requirements {
    // The storage must have passed it.
    SequenceNumber after_sequence_number;
    // Unless it is zero, the checkpoint may be incremental, of this base or an earlier one.
    SequenceNumber base_sequence_number;
  };
  // The first entries that the recipients still need.
  struct LogPins {
    std::optional<SequenceNumber> of_nodes;
    // And of the nodes outside the view.
    std::optional<SequenceNumber> of_backups;

    // Zero stands for none.
    void add_pins(SequenceNumber of_node, SequenceNumber of_backup);
  };

  explicit CheckpointLeases(const Dependencies& dependencies);
  ~CheckpointLeases();

  // Offers a checkpoint. A node gets its earlier one if that is still usable; while its checkpoint
  // is being created, further requests get no answer.
  void open_lease(const CheckpointRecipient& recipient, Requirements requirements,
                  ManifestHandler handle_manifest);
  // A read without bytes only renews the lease. Others wait for the budget, and the handlers of one
  // recipient are invoked in order.
  void read_chunk(const CheckpointRecipient& recipient, const CheckpointRead& read,
                  ChunkHandler handle_chunk);
  // See Checkpoint::get_checksum(). Renews the lease.
  absl::StatusOr<std::optional<DataChecksum>> read_checksum(NodeId node,
                                                            std::uint64_t checkpoint_id);
  void cancel_lease(NodeId node, std::uint64_t checkpoint_id);
  // Renews a backup's lease, or with is_complete releases its checkpoint. The log then stays pinned
  // for transfer_timeout, so that the handler can take the pin over.
  void update_backup(std::uint64_t checkpoint_id, bool is_complete,
                     ManifestHandler handle_manifest);
  // Ends the leases that are complete, expired or useless.
  [[nodiscard]] LogPins update_leases();

 private:
  enum class Phase : std::uint8_t {
    creating,
    sending,
    // A read has failed, so the checkpoint is not offered again. The read may have been a late
    // duplicate, so the transfer can continue.
    sending_after_failure,
    // The recipient has the checkpoint, and may still need the log after it.
    installed,
  };
  struct Lease {
    CheckpointRecipient recipient;
    Phase phase = Phase::creating;
    std::shared_ptr<Checkpoint> checkpoint;
    std::uint64_t total_size = 0;
    SequenceNumber first_needed_sequence_number;
    MonotonicTime expiry_time;
  };

  void start_sending(Lease& lease, std::shared_ptr<Checkpoint> checkpoint) const;
  void renew_lease(Lease& lease) const;
  // Returns false if there are too many backups, and all are running.
  bool make_room_for_backup();
  [[nodiscard]] Lease* find_lease(NodeId node, std::uint64_t checkpoint_id);
  void record_failure(Lease& lease, const absl::Status& status) const;
  // Returns the size of the read.
  std::size_t start_read(NodeId node, const CheckpointRead& read, ChunkHandler handle_chunk);
  // Follows the node's heartbeats. Returns false once it has no more use for the lease.
  bool track_node(Lease& lease);
  std::list<Lease>::iterator end_lease(std::list<Lease>::iterator lease);
  [[nodiscard]] std::string get_recipient_name(NodeId node) const;

  Dependencies parts_;
  std::list<Lease> leases_;
};

// Lowers `pin` to `sequence_number`, or sets it.
inline void lower_pin(std::optional<SequenceNumber>& pin, SequenceNumber sequence_number) {
  pin = std::min(pin.value_or(sequence_number), sequence_number);
}

}  // namespace quorate
