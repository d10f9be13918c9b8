#include "storage/database_directory.h"

#include <algorithm>
#include <utility>
#include <vector>

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "common/status_macros.h"
#include "storage/damage_marker.h"

namespace quorate {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view database_prefix = "database-";
constexpr std::string_view temporary_prefix = "temporary-";

// Zero for any other name.
std::uint64_t parse_database_name(const std::string& name) {
  std::uint64_t number = 0;
  return name.starts_with(database_prefix) &&
                 absl::SimpleAtoi(name.substr(database_prefix.size()), &number)
             ? number
             : 0;
}

}  // namespace

fs::path find_current_database(const fs::path& directory) {
  std::uint64_t number = 0;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    number = std::max(number, parse_database_name(entry.path().filename()));
  }
  return directory / fmt::format("{}{}", database_prefix, number);
}

DatabaseDirectory::DatabaseDirectory(const DiskStorageOptions& options,
                                     std::shared_ptr<DatabaseEngine> engine,
                                     std::shared_ptr<BackgroundIo> io)
    : path_(options.directory),
      preserve_damaged_database_(options.preserve_damaged_database),
      checksum_thread_count_(std::max(options.background_thread_count / 2, 1)),
      engine_(std::move(engine)),
      io_(std::move(io)),
      staging_(path_ / "staging", *engine_, io_->remover) {}

fs::path DatabaseDirectory::get_database_path() const {
  return path_ / fmt::format("{}{}", database_prefix, database_number_);
}

absl::StatusOr<std::vector<fs::path>> DatabaseDirectory::list_databases() {
  std::vector<fs::path> paths;
  leased_paths_.clear();
  try {
    for (const fs::directory_entry& entry :
         fs::exists(path_) ? fs::directory_iterator(path_) : fs::directory_iterator()) {
      const std::string name = entry.path().filename();
      const std::uint64_t number = parse_database_name(name);
      if (name.starts_with(temporary_prefix) && DirectoryCheckpoint::has_lease(entry.path())) {
        leased_paths_.push_back(entry.path());
      } else if (name.starts_with(temporary_prefix) || number > 0) {
        database_number_ = std::max(database_number_, number);
        paths.push_back(entry.path());
      }
    }
  } catch (const fs::filesystem_error& error) {
    return absl::ErrnoToStatus(error.code().value(), "cannot open " + path_.string());
  }
  return paths;
}

absl::StatusOr<StorageState> DatabaseDirectory::read_current_state(const RetainedEntries& entries) {
  QUORATE_DECLARE_OR_RETURN(paths, list_databases());
  if (database_number_ == 0) {
    return StorageState{};
  }
  QUORATE_DECLARE_OR_RETURN(state, engine_->validate_database(get_database_path(), entries));
  // If the log does not continue the current database, it may continue one of the others.
  if (paths.size() > 1 && state.position.sequence_number < entries.after) {
    return absl::DataLossError(fmt::format("{} ends at position {}, but the log starts after {}",
                                           get_database_path().string(), state.position,
                                           entries.after));
  }
  return state;
}

absl::Status DatabaseDirectory::check_recorded_damage() {
  absl::Status status = check_damage_marker(get_database_path(), [this](const fs::path& path) {
    // The cache may still hold what the disk has lost.
    drop_from_page_cache(path).IgnoreError();
    return engine_->verify_file(path);
  });
  if (status.ok() || !preserve_damaged_database_) {
    return status;
  }
  spdlog::error("storage is damaged, and stays in use until a snapshot replaces it: error={:?}",
                std::string(status.message()));
  return absl::OkStatus();
}

absl::StatusOr<std::shared_ptr<Database>> DatabaseDirectory::open_current(
    const RetainedEntries& entries) {
  if (std::error_code error; !fs::create_directories(path_, error) && error) {
    return absl::ErrnoToStatus(error.value(), "cannot open " + path_.string());
  }
  // The previous process may have ended between a rename and its sync.
  QUORATE_RETURN_IF_ERROR(sync_path(path_));
  QUORATE_RETURN_IF_ERROR(sync_path(path_ / ".."));
  QUORATE_RETURN_IF_ERROR(read_current_state(entries).status());
  QUORATE_DECLARE_OR_RETURN(paths, list_databases());
  absl::Status status = check_recorded_damage();
  for (const fs::path& path : paths) {
    if (status.ok() && path != get_database_path()) {
      status = remove_tree(path);
    }
  }
  if (!status.ok()) {
    return status;
  }
  return database_number_ == 0 ? replace_with_empty() : engine_->open_database(get_database_path());
}

absl::StatusOr<std::shared_ptr<Database>> DatabaseDirectory::replace_with_empty() {
  const fs::path source = path_ / fmt::format("{}database", temporary_prefix);
  if (absl::Status status = engine_->create_database(source); !status.ok()) {
    return status;
  }
  return replace_with(source);
}

absl::Status DatabaseDirectory::verify_staged() {
  const absl::StatusOr<StorageState> expected_state = staging_.finish();
  if (!expected_state.ok()) {
    return expected_state.status();
  }
  const absl::StatusOr<StorageState> state = engine_->validate_database(staging_.get_path(), {});
  if (!state.ok()) {
    return state.status();
  }
  if (*state != *expected_state) {
    return absl::DataLossError(fmt::format("it holds position {}, expected {}", state->position,
                                           expected_state->position));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::shared_ptr<Database>> DatabaseDirectory::replace_with_staged() {
  if (const absl::Status status = verify_staged(); !status.ok()) {
    io_->remover.remove_directory(staging_.get_path());
    return absl::DataLossError("staged checkpoint is unusable: " + std::string(status.message()));
  }
  if (preserve_damaged_database_ && has_damage_marker(get_database_path())) {
    preserve_damaged_database_(get_database_path());
  }
  return replace_with(staging_.get_path());
}

absl::StatusOr<std::shared_ptr<Database>> DatabaseDirectory::replace_with(const fs::path& source) {
  ++database_number_;
  std::error_code error;
  fs::rename(source, get_database_path(), error);
  const absl::Status status =
      error ? absl::ErrnoToStatus(error.value(), "cannot rename " + source.string())
            : sync_path(path_);
  auto database = status.ok() ? engine_->open_database(get_database_path()) : status;
  if (!database.ok()) {
    // Not DataLoss, which would tell the caller that the previous database is still current.
    return absl::InternalError(database.status().message());
  }
  return database;
}

absl::StatusOr<std::shared_ptr<Checkpoint>> DatabaseDirectory::create_checkpoint(
    Database& database, SequenceNumber base_sequence_number) {
  fs::path path;
  for (std::error_code ignored; path.empty() || fs::exists(path, ignored);) {
    path = path_ / fmt::format("{}checkpoint-{}", temporary_prefix, ++checkpoint_count_);
  }
  const absl::StatusOr<std::vector<std::string>> names =
      database.write_checkpoint(path, base_sequence_number);
  if (!names.ok()) {
    return names.status();
  }
  QUORATE_DECLARE_OR_RETURN(
      checkpoint, DirectoryCheckpoint::open(std::move(path), database.get_state(), *names, io_,
                                            make_file_verifier(database)));
  if (checkpoint->get_manifest().get_base_sequence_number()) {
    checkpoint->start_checksum(database.take_snapshot({}), checksum_thread_count_);
  }
  register_checkpoint(checkpoint);
  return checkpoint;
}

std::vector<LeasedCheckpoint> DatabaseDirectory::take_leased_checkpoints(Database& database) {
  std::vector<LeasedCheckpoint> checkpoints;
  for (const fs::path& path : std::exchange(leased_paths_, {})) {
    if (auto [recipient, checkpoint] =
            DirectoryCheckpoint::reopen(path, io_, make_file_verifier(database));
        checkpoint) {
      register_checkpoint(checkpoint);
      checkpoints.push_back({recipient, std::move(checkpoint)});
    }
  }
  return checkpoints;
}

DirectoryCheckpoint::FileVerifier DatabaseDirectory::make_file_verifier(Database& database) const {
  return [engine = engine_, source = database.weak_from_this()](const fs::path& file_path) {
    absl::Status status = engine->verify_file(file_path);
    if (const std::shared_ptr<Database> owner = status.ok() ? nullptr : source.lock()) {
      owner->report_damage(status);
    }
    return status;
  };
}

void DatabaseDirectory::register_checkpoint(
    const std::shared_ptr<DirectoryCheckpoint>& checkpoint) {
  const std::scoped_lock lock(checkpoints_mutex_);
  std::erase_if(checkpoints_, [](const auto& entry) { return entry.expired(); });
  checkpoints_.push_back(checkpoint);
}

void DatabaseDirectory::release_outdated_checkpoints(const Database& database) {
  std::unique_lock lock(checkpoints_mutex_);
  const std::vector<std::weak_ptr<DirectoryCheckpoint>> checkpoints = checkpoints_;
  lock.unlock();
  for (const std::weak_ptr<DirectoryCheckpoint>& entry : checkpoints) {
    const std::shared_ptr<DirectoryCheckpoint> checkpoint = entry.lock();
    if (checkpoint == nullptr) {
      continue;
    }
    const absl::StatusOr<std::optional<DataChecksum>> checksum = checkpoint->get_checksum();
    if (const std::uint64_t size = checkpoint->measure_replaced_size(database.get_directory());
        size > 0 || (checksum.ok() && !*checksum)) {
      spdlog::warn("releasing a checkpoint because the disk is nearly full: retained_bytes={}",
                   size);
      checkpoint->release_prefix(checkpoint->get_manifest().get_total_size());
    }
  }
}

}  // namespace quorate
