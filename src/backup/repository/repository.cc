#include "backup/repository/repository.h"

#include <algorithm>

#include <absl/time/time.h>
#include <xxhash.h>

#include "server/errors.h"
#include "storage/tables/table_format.h"

namespace quorate {
namespace {

constexpr const char* header_name = "repository";
constexpr std::string_view plain_header = "quorate backup repository 1, plain\n";
constexpr std::string_view encrypted_header = "quorate backup repository 1, encrypted\n";
constexpr std::uint64_t max_piece_size = std::uint64_t{16} << 20U;

std::string get_group(Repository::BackupState state) {
  return state == Repository::BackupState::pending ? "pending" : "backups";
}

}  // namespace

std::string BackupRecord::get_name() const {
  return fmt::format("{}-{:08x}",
                     absl::FormatTime("%Y%m%dT%H%M%E3SZ", absl::FromChrono(get_state().timestamp),
                                      absl::UTCTimeZone()),
                     description.manifest.checkpoint_id >> 32U);
}

std::vector<FilePiece> BackupRecord::list_pieces(const CheckpointFile& file) const {
  // Only table files are immutable. Two versions of a manifest can have one size and time.
  const std::uint64_t checkpoint_id =
      tables::parse_table_name(file.name) ? 0 : description.manifest.checkpoint_id;
  const std::string identity =
      encode(description.cluster_id, node_name, file, file.modification_time, checkpoint_id);
  const XXH128_hash_t hash = XXH3_128bits(identity.data(), identity.size());
  std::vector<FilePiece> pieces;
  for (std::uint64_t offset = 0; offset < file.size; offset += max_piece_size) {
    pieces.push_back(
        {fmt::format("{:016x}{:016x}-{}", hash.high64, hash.low64, offset / max_piece_size), offset,
         std::min(max_piece_size, file.size - offset)});
  }
  return pieces;
}

std::vector<FilePiece> BackupRecord::list_pieces() const {
  std::vector<FilePiece> pieces;
  for (const CheckpointFile& file : description.manifest.files) {
    std::ranges::move(list_pieces(file), std::back_inserter(pieces));
  }
  return pieces;
}

Repository::Repository(const RepositoryConfiguration& configuration, OpenMode mode)
    : name_(configuration.name),
      cipher_(configuration.key_file),
      store_(configuration.s3_url.empty() ? open_directory_store(configuration.directory)
                                          : open_s3_store(configuration)) {
  if (mode == OpenMode::create_if_missing && !store_->read_object(header_name)) {
    // Pruning would remove what these hold.
    for (const char* group : {"backups", "files", "log"}) {
      if (const auto entries = store_->list_objects(group); !entries.empty()) {
        throw OperationError("--repository={} has no header, but is not empty: it holds {}/{}",
                             name_, group, entries.front().name);
      }
    }
    store_->write_object(header_name,
                         std::string(cipher_.has_key() ? encrypted_header : plain_header) +
                             cipher_.encode_object(header_name, {}));
  }
  check_header();
}

void Repository::check_header() const {
  const std::optional<std::string> header = store_->read_object(header_name);
  if (!header) {
    throw OperationError("--repository={} does not exist; `quorate backup` creates it", name_);
  }
  if (header->starts_with(cipher_.has_key() ? plain_header : encrypted_header)) {
    throw OperationError("--repository={} was created {} a key_file", name_,
                         cipher_.has_key() ? "without" : "with");
  }
  const std::string_view expected = cipher_.has_key() ? encrypted_header : plain_header;
  if (!header->starts_with(expected)) {
    throw OperationError("--repository={} has the header {:?}, expected {:?}", name_,
                         header->substr(0, expected.size()), expected);
  }
  if (!cipher_.decode_object(header_name, header->substr(expected.size()))) {
    throw OperationError("--repository={} was created with another key, or its header is damaged",
                         name_);
  }
}

void Repository::write_object(const std::string& name, std::string bytes) const {
  store_->write_object(name, cipher_.encode_object(name, std::move(bytes)));
}

std::optional<std::string> Repository::find_object(const std::string& name) const {
  std::optional<std::string> stored = store_->read_object(name);
  if (!stored) {
    return std::nullopt;
  }
  std::optional<std::string> bytes = cipher_.decode_object(name, *std::move(stored));
  if (!bytes) {
    throw OperationError("{} of repository {} is damaged", name, name_);
  }
  return bytes;
}

std::string Repository::read_object(const std::string& name) const {
  std::optional<std::string> bytes = find_object(name);
  if (!bytes) {
    throw OperationError("{} of repository {} is missing", name, name_);
  }
  return *std::move(bytes);
}

std::vector<BackupRecord> Repository::list_backups(BackupState state, bool skips_damage) const {
  std::vector<BackupRecord> backups;
  for (const DirectoryEntry& entry : store_->list_objects(get_group(state))) {
    try {
      backups.push_back(decode<BackupRecord>(read_object(get_group(state) + "/" + entry.name)));
    } catch (const OperationError& error) {
      if (!skips_damage) {
        throw;
      }
      fmt::print(stderr, "quorate: warning: {}\n", error.what());
    }
  }
  // The log's timestamp stands still while the clocks are behind it, so the names do not suffice.
  std::ranges::sort(backups, {}, [](const BackupRecord& backup) {
    return std::pair(backup.get_state().timestamp, backup.get_state().position.sequence_number);
  });
  return backups;
}

void Repository::write_backup(BackupState state, const BackupRecord& backup) const {
  write_object(get_group(state) + "/" + backup.get_name(), encode(backup));
}

void Repository::remove_backup(BackupState state, const BackupRecord& backup) const {
  store_->remove_object(get_group(state) + "/" + backup.get_name());
}

}  // namespace quorate
