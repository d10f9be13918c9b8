#include "backup/backup_directory.h"

#include <absl/cleanup/cleanup.h>
#include <sys/file.h>

#include "backup/backup_format.h"
#include "server/errors.h"

namespace quorate {
namespace {

using backup_format::checkpoint_name;
using backup_format::manifest_name;

constexpr std::size_t archive_read_size = std::size_t{16} << 20U;
constexpr std::size_t segment_count_per_check = 16;

std::unique_ptr<FileSystem> open_directory(const std::filesystem::path& path,
                                           AccessMode access_mode) {
  return require_value(access_mode == AccessMode::read_only ? open_unlocked_file_system(path)
                                                            : open_posix_file_system(path));
}

std::unique_ptr<FileSystem> open_complete_backup(const std::filesystem::path& path,
                                                 AccessMode access_mode) {
  if (!std::filesystem::exists(path / manifest_name) || !std::filesystem::exists(path / "log")) {
    throw OperationError("--directory={} holds no complete backup", path.string());
  }
  return open_directory(path, access_mode);
}

// Keeps a reader from opening the log during a write, which would look like damage.
auto lock_log_end(const File& manifest_file, AccessMode access_mode) {
  const int descriptor = manifest_file.get_descriptor();
  if (flock(descriptor, access_mode == AccessMode::read_only ? LOCK_SH : LOCK_EX) != 0) {
    require_ok(absl::ErrnoToStatus(errno, "cannot lock the backup's manifest"));
  }
  return absl::MakeCleanup([descriptor] { flock(descriptor, LOCK_UN); });
}

}  // namespace

BackupDirectory::BackupDirectory(const std::filesystem::path& path, AccessMode access_mode)
    : files_(open_complete_backup(path, access_mode)),
      manifest_file_(require_value(files_->open_file(manifest_name, OpenMode::existing))),
      checkpoint_file_(require_value(files_->open_file(checkpoint_name, OpenMode::existing))) {
  backup_format::Record record = backup_format::read_record(*files_, manifest_name);
  description_ = std::move(record.description);
  checkpoint_checksum_ = record.checksum;
  log_files_ = open_directory(path / "log", access_mode);
  const auto lock = lock_log_end(*manifest_file_, access_mode);
  // The entries after a gap may be the last copy, and the missing file may still turn up.
  const auto refuse_repair = [](const std::string& damage) {
    return absl::DataLossError(
        fmt::format("the archived log is damaged, and no segment has been deleted: {}. Put back "
                    "the original files, or take a new backup",
                    damage));
  };
  log_ = require_value(Log::open(*log_files_, {.preallocation_size = 0,
                                               .keeps_entries_before_gap = true,
                                               .access_mode = access_mode,
                                               .prepare_repair = [=](const LogRepair& repair) {
                                                 return refuse_repair(repair.damage);
                                               }}));
  if (const auto damage = find_log_damage(); damage && access_mode == AccessMode::read_write) {
    require_ok(refuse_repair(*damage));
  }
}

std::optional<std::string> BackupDirectory::find_log_damage() const {
  if (const LogRecovery& recovery = log_->get_recovery();
      recovery.condition == LogCondition::damaged) {
    return recovery.description;
  }
  if (const LogPosition expected = description_.manifest.state.position;
      log_->get_base_position() != expected) {
    return fmt::format("{} starts after position {}, expected {}", files_->get_path("log"),
                       log_->get_base_position(), expected);
  }
  return std::nullopt;
}

bool BackupDirectory::needs_catch_up() const {
  return std::filesystem::exists(files_->get_path(backup_format::catch_up_name));
}

void BackupDirectory::finish_catch_up() {
  require_ok(files_->remove_file(backup_format::catch_up_name));
  require_ok(files_->sync_directory());
}

SequenceNumber BackupDirectory::get_last_sequence_number() const {
  const LogPosition base = description_.manifest.state.position;
  return (log_->get_base_position() == base ? get_last_position() : base).sequence_number;
}

WallTime BackupDirectory::read_last_time() const {
  const StorageState& base = description_.manifest.state;
  const SequenceNumber last = get_last_sequence_number();
  return last == base.position.sequence_number ? base.timestamp
                                               : require_value(log_->read_timestamp(last));
}

void BackupDirectory::append_batches(std::span<const Batch> batches) {
  const auto lock = lock_log_end(*manifest_file_, AccessMode::read_write);
  require_ok(log_->append(batches));
}

void BackupDirectory::check_paths() {
  require_ok(manifest_file_->check_path());
  require_ok(checkpoint_file_->check_path());
  require_ok(log_->check_paths(segment_count_per_check));
}

void BackupDirectory::read_archive(SequenceNumber last, BatchHandler handle_batches) const {
  SequenceNumber position = description_.manifest.state.position.sequence_number;
  for (bool continues = true; continues && position < last;) {
    absl::StatusOr<SharedBytes> bytes = log_->read(position + 1, archive_read_size);
    if (absl::IsDataLoss(bytes.status())) {
      throw OperationError(
          "the archived log is damaged ({}); a restore can reach --sequence-number={}",
          get_message(bytes.status()), position);
    }
    std::vector<Batch> batches = parse_batches(require_value(std::move(bytes)));
    position = batches.back().get_last_position().sequence_number;
    continues = handle_batches(batches);
  }
}

void BackupDirectory::read_checkpoint(ChunkHandler handle_chunk) const {
  const std::uint64_t total_size = description_.manifest.get_total_size();
  if (const std::uint64_t size = require_value(checkpoint_file_->get_size()); size != total_size) {
    throw OperationError("{} has {} bytes, expected {}", files_->get_path(checkpoint_name), size,
                         total_size);
  }
  if (backup_format::read_prefix(*checkpoint_file_, total_size, handle_chunk).get_value() !=
      checkpoint_checksum_) {
    throw OperationError("{} is damaged: checksum mismatch", files_->get_path(checkpoint_name));
  }
}

}  // namespace quorate
