#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include "common/batch.h"
#include "common/file_system.h"

namespace quorate {

// What the repair of a damaged log is about to destroy.
struct LogRepair {
  std::string damage;
  std::vector<std::string> removed_file_names;
  // Loses its end. May be empty.
  std::string shortened_file_name;
};

struct LogOptions {
  // A segment is closed once it holds this many bytes. Bounds the time that open() takes.
  std::uint64_t segment_size = std::uint64_t{64} << 20U;
  // An active segment that was not prepared in advance is kept this much longer than its contents.
  // A write that exceeds the file needs a second sync.
  std::uint64_t preallocation_size = std::uint64_t{256} << 10U;
  // Which side of a missing or truncated segment open() keeps: a node needs the newest entries, an
  // archive those that continue its checkpoint.
  bool keeps_entries_before_gap = false;
  // With read_only, open() repairs nothing on disk, and only the const methods may be called.
  AccessMode access_mode = AccessMode::read_write;
  // Only with read_only, for a damaged log. It then starts at this stable entry, and has the
  // readable ones that continue it, whatever the state of earlier ones. It has no metadata.
  std::optional<LogPosition> continued_position;
  // Optional. Invoked before a repair, to preserve the files. An error prevents the repair.
  std::function<absl::Status(const LogRepair&)> prepare_repair;
};

enum class LogCondition : std::uint8_t {
  empty,    // write_metadata() has never completed in this directory
  intact,   // everything synced is present; a torn tail has been removed
  damaged,  // synced entries or the metadata are lost; the log holds what remains contiguous
  copied,   // the files are not the ones that were written: a copy or a restored backup
};

struct LogRecovery {
  // Anything but `intact` is reported by every open() until write_metadata() completes, so a crash
  // cannot hide it before the caller has stored a new incarnation.
  LogCondition condition = LogCondition::empty;
  // For `damaged` and `copied`: the file and what is wrong with it.
  std::string description;
  // The last metadata that was written. With `damaged`, it may be an earlier one, or empty.
  std::string metadata;
  // The argument of some set_stable_position(), or zero. It is at least the last one before the
  // last write(), and after a crash of the process also the last one before the last evict().
  LogPosition stable_position;
};

struct LogState {
  // The position just before the first retained batch.
  LogPosition base_position;
  // Equals base_position if no batch is retained. Includes unsynced batches.
  LogPosition last_position;
  // The first retained entry of each epoch after base_position, ascending.
  std::vector<LogPosition> epoch_starts;
};

// Takes effect in the order of the fields.
struct LogChange {
  // At most Log::max_metadata_size bytes.
  std::optional<std::string> metadata;
  // Removes every later entry. It must be the base or the last entry of a retained batch.
  std::optional<SequenceNumber> truncation_sequence_number;
  // They must continue the log without a gap, and their epochs must not decrease.
  std::span<const Batch> batches;
};

// The write-ahead log and recent-change cache: batches in checksummed segment files, and one small
// metadata blob. Every call is synchronous. The format is in docs/formats/log.md.
//
// write, append, truncate_after, reset and write_metadata belong to one writer thread. After one of
// them fails, the disk's state is unknown, and all of them return that error until the log is
// reopened. A full disk is ResourceExhausted. Every other method is thread-safe.
class Log {
 public:
  static constexpr std::size_t max_metadata_size = std::size_t{1} << 20U;

  // Recovers the log in `file_system`, which must outlive it. Reads only the manifest
  // and the last segment. Everything that it finds is durable on return. Fails only for an I/O
  // error, an unsupported format version or a refused repair; damage is reported by get_recovery().
  static absl::StatusOr<std::unique_ptr<Log>> open(FileSystem& file_system,
                                                   const LogOptions& options = {});
  ~Log();

  // Makes `copy`, which has the files of `original`, open with the same condition, rather than as
  // `copied`. Neither is open. The caller must durably invalidate the original before it uses the
  // copy, and never use both.
  static absl::Status adopt_copy(FileSystem& original, FileSystem& copy);

  // What open() found.
  [[nodiscard]] const LogRecovery& get_recovery() const;
  [[nodiscard]] LogState get_state() const;
  [[nodiscard]] LogPosition get_base_position() const;
  // The bytes of retained segments.
  [[nodiscard]] std::uint64_t get_size() const;
  // The part of that which evict() would free with a retention of zero.
  [[nodiscard]] std::uint64_t get_evictable_size(
      SequenceNumber first_required_sequence_number) const;
  [[nodiscard]] absl::StatusOr<DiskSpace> get_disk_space() const;
  // Of segments and manifests. It shows the progress of a call that syncs several times.
  [[nodiscard]] std::uint64_t get_sync_count() const;

  // Durable on return. It takes one sync, unless it starts a segment or exceeds the file.
  absl::Status write(LogChange change);
  absl::Status append(std::span<const Batch> batches) { return write({.batches = batches}); }
  absl::Status truncate_after(SequenceNumber sequence_number) {
    return write({.truncation_sequence_number = sequence_number});
  }
  // Atomically and durably discards all batches. Keeps the metadata.
  absl::Status reset(LogPosition base_position);
  // Copies the entries after `sequence_number` to a file outside the log, before they are removed.
  // Returns its path. The file is synced by the next evict(), and before any segment is deleted.
  // Only the newest 16 such files are kept.
  absl::StatusOr<std::string> save_entries_after(SequenceNumber sequence_number);
  // For a full disk. Deletes the oldest such file of at least 1 MiB, and logs that.
  absl::Status evict_saved_entries();
  // Invokes LogOptions::prepare_repair. Call it before `damage` makes the writer remove the entries
  // after last_kept_sequence_number, or without that number all entries.
  absl::Status prepare_repair(std::string damage,
                              std::optional<SequenceNumber> last_kept_sequence_number) const;
  // Like write(), but it takes two syncs, and makes the condition `intact`.
  absl::Status write_metadata(std::string_view metadata);
  // The next evict() or reset() makes it durable. Does not block.
  void write_metadata_later(std::string metadata);
  // Does not block. The next write() and evict() store it.
  void set_stable_position(LogPosition position);
  // FailedPrecondition if the directory, a manifest or the active segment was deleted, moved or
  // replaced. DataLoss if a segment is missing among the next closed_segment_count, in rotation.
  absl::Status check_paths(std::size_t closed_segment_count = 0);
  // DataLoss if a segment with entries from first_sequence_number on is missing, which open() would
  // also report.
  absl::Status check_segments_exist(SequenceNumber first_sequence_number);

  // Returns whole, checksum-verified batches from first_sequence_number on: at least one, and
  // otherwise at most max_bytes. Stops before a corrupt batch. Errors:
  //   NotFound         evicted: first_sequence_number is at or before the base
  //   OutOfRange       first_sequence_number is after the last entry
  //   InvalidArgument  no batch starts at first_sequence_number
  //   Aborted          truncate_after() or reset() ran meanwhile
  //   DataLoss         corrupt; the message names the file and offset
  absl::StatusOr<SharedBytes> read(SequenceNumber first_sequence_number,
                                   std::size_t max_bytes) const;
  // The same from the batch that contains the entry, and at most to the end of its segment.
  absl::StatusOr<SharedBytes> read_from_entry(SequenceNumber sequence_number,
                                              std::size_t max_bytes) const;
  // The timestamp of the batch that contains the entry. Errors as for read().
  absl::StatusOr<WallTime> read_timestamp(SequenceNumber sequence_number) const;

  // Removes the oldest segments while the log exceeds retention_bytes, but no entry from
  // first_required_sequence_number on. Also prepares the next segment and drops old ones from
  // the page cache. Call it from one background thread, about 40 times a second: each call frees
  // and writes only a little, and the writer does not wait for this work.
  absl::Status evict(std::uint64_t retention_bytes, SequenceNumber first_required_sequence_number);

 private:
  class Implementation;
  explicit Log(std::unique_ptr<Implementation> implementation);

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace quorate
