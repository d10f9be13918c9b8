#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include "common/codec.h"
#include "common/disk_reserve.h"
#include "common/identifiers.h"
#include "common/mutation.h"
#include "common/time.h"
#include "storage/committed_mutations.h"
#include "storage/snapshot.h"
#include "storage/staged_mutations.h"

namespace quorate {

// Stored atomically with the data that results from the log through `position`.
struct StorageState {
  LogPosition position;
  WallTime timestamp;
  // Opaque to storage and not part of the checksum.
  std::string metadata;
  // How far the expiry clock is behind `timestamp`. Zero below cluster version 6.
  Duration expiry_lag{0};

  // The time by which rows expire, unless expiry is paused. Never decreases along the log.
  [[nodiscard]] WallTime get_expiry_clock() const { return timestamp - expiry_lag; }

  friend bool operator==(const StorageState&, const StorageState&) = default;
  void serialize(auto& archive) { transfer_fields(archive); }

 private:
  void transfer_fields(Encoder& encoder) const;
  void transfer_fields(Decoder& decoder);
};

struct CheckpointFile {
  std::string name;
  std::uint64_t size = 0;
  // In nanoseconds. It tells a node's files of equal name and size apart. Not serialized.
  std::int64_t modification_time = 0;

  bool operator==(const CheckpointFile& other) const {
    return name == other.name && size == other.size;
  }
  void serialize(auto& archive) { archive(name, size); }
};

// A checkpoint is transferred as one byte stream: its files, concatenated in this order.
// Those that compaction is expected to replace soonest come first.
struct CheckpointManifest {
  // Distinguishes checkpoints whose bytes may differ.
  std::uint64_t checkpoint_id = 0;
  StorageState state;
  std::vector<CheckpointFile> files;

  [[nodiscard]] std::uint64_t get_total_size() const {
    std::uint64_t total_size = 0;
    for (const CheckpointFile& file : files) {
      total_size += file.size;
    }
    return total_size;
  }
  // Zero, unless the checkpoint is incremental. It then has only what a storage lacks that has
  // flushed this entry.
  [[nodiscard]] SequenceNumber get_base_sequence_number() const;
  friend bool operator==(const CheckpointManifest&, const CheckpointManifest&) = default;
  void serialize(auto& archive) { archive(checkpoint_id, state, files); }
};

// A copy of the storage. It retains the files that the storage replaces meanwhile, until they are
// released or it is destroyed. If they fill the disk, the storage releases all of them.
// Thread-safe.
class Checkpoint {
 public:
  virtual ~Checkpoint() = default;
  [[nodiscard]] virtual const CheckpointManifest& get_manifest() const = 0;
  // Returns 1 to max_size bytes of the stream. Precondition: offset < get_total_size().
  // NotFound: the bytes have been released.
  [[nodiscard]] virtual absl::StatusOr<std::string> read_chunk(std::uint64_t offset,
                                                               std::size_t max_size) const = 0;
  // Releases the files that lie entirely within the first `size` bytes of the stream.
  virtual void release_prefix(std::uint64_t size) = 0;
  [[nodiscard]] virtual std::uint64_t get_released_size() const = 0;
  // For an incremental checkpoint: the checksum of all the storage's rows at its position. Nullopt
  // while that is being computed. Cheap.
  [[nodiscard]] virtual absl::StatusOr<std::optional<DataChecksum>> get_checksum() const {
    return absl::NotFoundError("the checkpoint is not incremental");
  }
  // Makes the checkpoint outlive a crash. `recipient` is zero for a backup.
  virtual absl::Status store_lease(NodeId recipient) = 0;
  // After store_lease(), makes it outlive its destructor too.
  virtual void keep_for_restart() = 0;
};

struct LeasedCheckpoint {
  NodeId recipient;
  std::shared_ptr<Checkpoint> checkpoint;
};

struct StagedCheckpoint {
  NodeId donor;
  SequenceNumber sequence_number;
  // Of the bytes that have arrived.
  std::uint64_t size = 0;
};

struct StorageStatistics {
  std::uint64_t disk_byte_count = 0;
  std::uint64_t memory_byte_count = 0;
  std::uint64_t unflushed_byte_count = 0;
  std::uint64_t pending_compaction_byte_count = 0;
  // Each rises steadily from 0, while that work keeps up, to 1, where apply() must wait for it.
  // Every node slows its bulk writes from about 0.25 on.
  double compaction_debt = 0;
  double flush_debt = 0;
  // Of table files, since the database was opened or replaced.
  std::uint64_t read_count = 0;
  std::uint64_t written_byte_count = 0;
  // Total time that apply() waited for flushes or compactions.
  Duration stall_duration{0};
  // Opening has confirmed that a block is unreadable. Installing a checkpoint ends that.
  bool is_damaged = false;
};

// Called right before each file would be read.
using FileSelector = absl::FunctionRef<bool(std::uint64_t file_number, std::uint64_t file_size)>;

// The replicated key-value state. Every method is synchronous.
//
// The apply methods, install_staged_checkpoint() and discard_all() belong to one thread at a time,
// the applier. The staging methods also belong to one thread at a time, which may be another one,
// and do not overlap install_staged_checkpoint(). Everything else is thread-safe. After an error
// from an applier method, the node must stop.
class Storage {
 public:
  virtual ~Storage() = default;

  // Applies `commits`, which may be empty and ascend by sequence number, and publishes a snapshot
  // at state.position before it returns. Blocks while unflushed data exceeds its bound. Larger
  // spans cost less per commit.
  virtual absl::Status apply(std::span<const CommittedMutations> commits,
                             const StorageState& state) = 0;
  // As apply(), for one commit at state.position whose fragments have been applied. Its cost is
  // bounded, whatever their size.
  virtual absl::Status apply_staged_mutations(StagedMutations staged,
                                              const StorageState& state) = 0;

  // The latest published snapshot. Never null, and cheap.
  [[nodiscard]] virtual std::shared_ptr<const Snapshot> get_snapshot() const = 0;
  // All zero for an empty storage. Right after opening, it is the recovered state.
  [[nodiscard]] virtual StorageState get_applied_state() const = 0;
  // A restart recovers at least this position, so the log is needed only after it. Cheap.
  [[nodiscard]] virtual LogPosition get_flushed_position() const = 0;
  // Starts to flush what has been applied, and returns at once. Storage also flushes by itself.
  virtual void request_flush() = 0;
  // Blocks until what has been applied is flushed.
  virtual absl::Status flush() = 0;
  // A flush of later entries waits until the limit has reached them, so that the files never run
  // ahead of the synced log. There is none before the first call. Cheap.
  virtual void set_flush_limit(SequenceNumber /*sequence_number*/) {}
  // Scales the rates of the flushes and merges that are not urgent. 0 < factor <= 1. Cheap.
  virtual void set_background_rate_factor(double /*factor*/) {}
  // From now on, a flush that finds the disk full or exceeds the flush limit fails for good, and so
  // do the calls that wait for it. By default it is repeated until there is space.
  virtual void stop_waiting_for_disk_space() {}
  // Reads every byte of the selected files from the disk, and reports damage as any read does.
  virtual absl::Status verify_files(FileSelector /*is_selected*/) { return absl::OkStatus(); }
  // FailedPrecondition if the directory of the files was deleted, moved or replaced.
  virtual absl::Status check_path() const { return absl::OkStatus(); }
  // Absent if unknown.
  [[nodiscard]] virtual std::optional<DiskSpace> get_disk_space() const { return std::nullopt; }
  // Does not wait for the disk.
  [[nodiscard]] virtual StorageStatistics get_statistics() const = 0;

  // The checkpoint is at or after the position applied before the call. Blocks for a flush.
  virtual absl::StatusOr<std::shared_ptr<Checkpoint>> create_checkpoint() = 0;
  // The same, but incremental if that is considerably smaller. It outlives a restart only once its
  // checksum is known.
  virtual absl::StatusOr<std::shared_ptr<Checkpoint>> create_incremental_checkpoint(
      SequenceNumber /*base_sequence_number*/) {
    return create_checkpoint();
  }
  // Returns the checkpoints that the previous process has left, once.
  virtual std::vector<LeasedCheckpoint> take_leased_checkpoints() { return {}; }
  // Prepares to receive the stream of `manifest` and returns the offset to continue from: what was
  // already staged for an equal manifest, or else 0. After a restart, only complete files count.
  // Does not affect the current data. The staged bytes may be removed once the applied position has
  // reached the manifest's.
  virtual absl::StatusOr<std::uint64_t> begin_staging(const CheckpointManifest& manifest) = 0;
  // After begin_staging(), durably notes which node has the checkpoint.
  virtual absl::Status record_staging_donor(NodeId /*donor*/) { return absl::OkStatus(); }
  // Nullopt unless a donor is recorded.
  [[nodiscard]] virtual std::optional<StagedCheckpoint> read_staged_checkpoint() const {
    return std::nullopt;
  }
  // Appends to the staged stream, and syncs each file that this completes. Fails unless `offset`
  // equals the staged size. ResourceExhausted: the rest fits the disk only after discard_all().
  // Internal: the disk has failed a write or a sync, and the node must stop.
  virtual absl::Status stage_chunk(std::uint64_t offset, std::string_view chunk) = 0;
  // For a complete incremental checkpoint. The first call starts to combine it with the flushed
  // files, beside them, and to read the result. Returns true once that has expected_checksum, which
  // the installation requires. After an error, only a full checkpoint can succeed. Does not affect
  // the current data.
  virtual absl::StatusOr<bool> combine_staged_checkpoint(
      const std::optional<DataChecksum>& /*expected_checksum*/) {
    return absl::UnimplementedError("this storage takes only full checkpoints");
  }
  // Verifies the complete staged checkpoint and replaces all data with it, atomically and durably.
  // DataLoss means that verification failed: the staged bytes are gone, the current data is intact
  // and the node may continue. Earlier snapshots stay readable.
  virtual absl::Status install_staged_checkpoint() = 0;
  // Durably returns to the empty state. Staged bytes are kept; earlier snapshots stay readable.
  virtual absl::Status discard_all() = 0;
};

}  // namespace quorate
