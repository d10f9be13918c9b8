#include "cli/repository/repository.h"

#include <algorithm>

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>
#include <xxhash.h>

#include "server/errors.h"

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

std::vector<FilePiece> BackupRecord::list_pieces() const {
  std::vector<FilePiece> pieces;
  std::uint64_t file_offset = 0;
  for (const CheckpointFile& file : description.manifest.files) {
    const std::string identity =
        encode(description.cluster_id, node_name, file, file.modification_time);
    const XXH128_hash_t hash = XXH3_128bits(identity.data(), identity.size());
    for (std::uint64_t offset = 0; offset < file.size; offset += max_piece_size) {
      pieces.push_back(
          {fmt::format("{:016x}{:016x}-{}", hash.high64, hash.low64, offset / max_piece_size),
           file_offset + offset, std::min(max_piece_size, file.size - offset)});
    }
    file_offset += file.size;
  }
  return pieces;
}

std::string LogObject::get_name() const {
  return fmt::format("{}-{:020}-{}-{}-{}-{}", cluster_id.value,
                     previous_position.sequence_number.value, previous_position.epoch.value,
                     last_position.sequence_number.value, last_position.epoch.value,
                     last_time.time_since_epoch().count());
}

std::vector<LogObject> select_log_chain(const std::vector<LogObject>& log,
                                        const BackupRecord& backup) {
  std::vector<LogObject> chain;
  LogPosition end = backup.get_state().position;
  for (const LogObject& object : log) {
    const LogPosition& previous = object.previous_position;
    // After a rollback of all nodes, two histories have the same sequence numbers.
    const bool includes_end =
        previous == end || (previous.sequence_number < end.sequence_number &&
                            previous.epoch <= end.epoch && end.epoch <= object.last_position.epoch);
    if (object.cluster_id == backup.description.cluster_id && includes_end &&
        object.last_position.sequence_number > end.sequence_number) {
      chain.push_back(object);
      end = object.last_position;
    }
  }
  return chain;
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

std::string Repository::read_object(const std::string& name) const {
  std::optional<std::string> stored = store_->read_object(name);
  if (!stored) {
    throw OperationError("{} of repository {} is missing", name, name_);
  }
  std::optional<std::string> bytes = cipher_.decode_object(name, *std::move(stored));
  if (!bytes) {
    throw OperationError("{} of repository {} is damaged", name, name_);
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
  return backups;
}

void Repository::write_backup(BackupState state, const BackupRecord& backup) const {
  write_object(get_group(state) + "/" + backup.get_name(), encode(backup));
}

void Repository::remove_backup(BackupState state, const BackupRecord& backup) const {
  store_->remove_object(get_group(state) + "/" + backup.get_name());
}

std::vector<LogObject> Repository::list_log_objects() const {
  std::vector<LogObject> objects;
  for (const DirectoryEntry& entry : store_->list_objects("log")) {
    std::vector<std::uint64_t> numbers;
    for (const auto part : absl::StrSplit(entry.name, '-')) {
      std::ignore = absl::SimpleAtoi(part, &numbers.emplace_back());
    }
    numbers.resize(6);
    const LogObject object{{numbers[0]},
                           {{numbers[2]}, {numbers[1]}},
                           {{numbers[4]}, {numbers[3]}},
                           WallTime(Duration(numbers[5]))};
    if (object.get_name() == entry.name) {
      objects.push_back(object);
    }
  }
  return objects;
}

}  // namespace quorate
