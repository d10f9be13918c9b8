#include "cli/backup_directory.h"

#include <algorithm>

#include <absl/cleanup/cleanup.h>
#include <xxhash.h>

#include "server/errors.h"
#include "server/small_files.h"
#include "storage/tables/migration.h"
#include "storage/tables/table_engine.h"

namespace quorate {
namespace {

constexpr std::uint64_t backup_format_version = 1;
constexpr const char* manifest_name = "manifest";
constexpr const char* checkpoint_name = "checkpoint";
constexpr std::size_t chunk_size = std::size_t{4} << 20U;
constexpr std::size_t archive_read_size = std::size_t{16} << 20U;
constexpr std::size_t max_manifest_size = std::size_t{64} << 20U;
constexpr std::size_t segment_count_per_check = 16;

class StreamChecksum {
 public:
  StreamChecksum() { XXH3_64bits_reset(state_.get()); }
  void add_bytes(std::string_view bytes) {
    XXH3_64bits_update(state_.get(), bytes.data(), bytes.size());
  }
  [[nodiscard]] std::uint64_t get_value() const { return XXH3_64bits_digest(state_.get()); }

 private:
  std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state_{XXH3_createState(),
                                                                  XXH3_freeState};
};

std::uint64_t hash_bytes(std::string_view bytes) {
  return XXH3_64bits(bytes.data(), bytes.size());
}

std::unique_ptr<FileSystem> open_complete_backup(const std::filesystem::path& path,
                                                 AccessMode access_mode) {
  if (!std::filesystem::exists(path / manifest_name) || !std::filesystem::exists(path / "log")) {
    throw OperationError("--directory={} holds no complete backup", path.string());
  }
  return require_value(open_posix_file_system(path, access_mode));
}

// Extracts the files to `directory`. A node of an earlier release sends them unverified.
void verify_checkpoint(File& checkpoint, const CheckpointManifest& manifest,
                       const std::filesystem::path& directory) {
  const absl::Cleanup remove_directory = [&] {
    std::error_code ignored;
    std::filesystem::remove_all(directory, ignored);
  };
  const auto require_intact = [](const absl::Status& status) {
    if (!status.ok()) {
      throw OperationError("the node's files fail their verification; back up another node: {}",
                           get_message(status));
    }
  };
  // RocksDB reads its MANIFEST only together with all other files.
  const bool is_rocksdb = std::ranges::count(manifest.files, "CURRENT", &CheckpointFile::name) > 0;
  std::uint64_t start_offset = 0;
  for (const CheckpointFile& entry : manifest.files) {
    const std::filesystem::path name = std::filesystem::path(entry.name).filename();
    // The temporary FileSystem unlocks the directory, which the verification opens again.
    const auto file = require_value(require_value(open_posix_file_system(directory))
                                        ->open_file(name.native(), OpenMode::create_if_missing));
    for (std::uint64_t offset = 0; offset < entry.size; offset += chunk_size) {
      const std::size_t size = std::min<std::uint64_t>(chunk_size, entry.size - offset);
      require_ok(
          file->write_bytes(offset, require_value(checkpoint.read(start_offset + offset, size))));
    }
    require_intact(verify_checkpoint_file(directory / name));
    if (!is_rocksdb) {
      std::filesystem::remove(directory / name);
    }
    start_offset += entry.size;
  }
  if (is_rocksdb) {
    require_intact(tables::validate_rocksdb_directory(directory, {}).status());
  }
}

}  // namespace

void BackupDirectory::create_backup(
    const std::filesystem::path& path, const BackupDescription& description,
    bool is_verified_by_source, absl::FunctionRef<std::string(std::uint64_t offset)> read_chunk) {
  const auto files = require_value(open_posix_file_system(path));
  std::filesystem::permissions(path, std::filesystem::perms::owner_all);
  const auto file = require_value(files->open_file(checkpoint_name, OpenMode::create_if_missing));
  StreamChecksum checksum;
  const std::uint64_t total_size = description.manifest.get_total_size();
  for (std::uint64_t offset = 0; offset < total_size;) {
    const std::string chunk = read_chunk(offset);
    require_ok(file->write_bytes(offset, chunk));
    checksum.add_bytes(chunk);
    offset += chunk.size();
  }
  require_ok(file->sync());
  if (!is_verified_by_source) {
    verify_checkpoint(*file, description.manifest, path / "verification");
  }

  const auto log_files = require_value(open_posix_file_system(path / "log"));
  const auto log = require_value(Log::open(*log_files, {.preallocation_size = 0}));
  require_ok(log->write_metadata(encode(description.cluster_id)));
  require_ok(log->reset(description.manifest.state.position));

  const std::string body = encode(description, checksum.get_value());
  write_file_atomically(*files, manifest_name,
                        encode(backup_format_version, hash_bytes(body)) + body);
  require_ok(file->check_path());
  require_ok(log->check_paths());
}

BackupDirectory::BackupDirectory(const std::filesystem::path& path, AccessMode access_mode)
    : files_(open_complete_backup(path, access_mode)),
      manifest_file_(require_value(files_->open_file(manifest_name, OpenMode::existing))),
      checkpoint_file_(require_value(files_->open_file(checkpoint_name, OpenMode::existing))) {
  const std::string manifest = require_value(manifest_file_->read(0, max_manifest_size));
  try {
    Decoder decoder(manifest);
    if (const std::uint64_t version = decoder.read_varint(); version != backup_format_version) {
      throw DecodeError(
          fmt::format("format version {}, expected {}", version, backup_format_version));
    }
    if (const std::uint64_t hash = decoder.read_varint();
        hash != hash_bytes(decoder.get_remaining())) {
      throw DecodeError("checksum mismatch");
    }
    decoder(description_, checkpoint_checksum_);
  } catch (const DecodeError& error) {
    throw OperationError("cannot read {}: {}", files_->get_path(manifest_name), error.what());
  }
  log_files_ = require_value(open_posix_file_system(path / "log", access_mode));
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

void BackupDirectory::check_paths() {
  require_ok(manifest_file_->check_path());
  require_ok(checkpoint_file_->check_path());
  require_ok(log_->check_paths(segment_count_per_check));
}

void BackupDirectory::read_archive(
    SequenceNumber last, absl::FunctionRef<bool(std::vector<Batch>&)> handle_batches) const {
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

void BackupDirectory::read_checkpoint(
    absl::FunctionRef<void(std::uint64_t offset, std::string_view chunk)> handle_chunk) const {
  const std::uint64_t total_size = description_.manifest.get_total_size();
  if (const std::uint64_t size = require_value(checkpoint_file_->get_size()); size != total_size) {
    throw OperationError("{} has {} bytes, expected {}", files_->get_path(checkpoint_name), size,
                         total_size);
  }
  StreamChecksum checksum;
  for (std::uint64_t offset = 0; offset < total_size; offset += chunk_size) {
    const std::string chunk = require_value(checkpoint_file_->read(offset, chunk_size));
    checksum.add_bytes(chunk);
    handle_chunk(offset, chunk);
  }
  if (checksum.get_value() != checkpoint_checksum_) {
    throw OperationError("{} is damaged: checksum mismatch", files_->get_path(checkpoint_name));
  }
}

}  // namespace quorate
