#include "server/data_directory.h"

#include <future>
#include <thread>

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "common/read_error.h"
#include "replication/ordering/batch_replay.h"
#include "server/allocator.h"
#include "server/errors.h"
#include "server/shell_quoting.h"
#include "server/small_files.h"
#include "server/staged_commit_repair.h"
#include "sql/table/row_codec.h"
#include "storage/checkpoint_files.h"
#include "storage/database_directory.h"
#include "storage/disk_storage.h"
#include "storage/tables/salvage.h"

namespace quorate {
namespace {

constexpr const char* identity_file_name = "identity";
constexpr const char* temporary_directory_name = "temporary";
constexpr const char* recovery_hint = ", or run `quorate recover` to keep what is readable";
constexpr int directory_format = 4;
// Replaces it in the data directory at cluster version 6.
constexpr int version_6_directory_format = 6;
constexpr Duration final_flush_timeout = std::chrono::seconds(60);

const char* get_flag_file_name(DirectoryFlag flag) {
  constexpr const char* names[] = {"recovery-incomplete", "diverged", "discarded",
                                   "restore-incomplete"};
  return names[static_cast<std::size_t>(flag)];
}

constexpr const char* salvage_directory_name = "salvaged-storage";
constexpr std::string_view salvage_hint =
    ". `quorate recover --salvage` continues without the unreadable rows";

absl::Status make_refusal(std::string_view damage, std::string_view alternative = {}) {
  return absl::DataLossError(fmt::format(
      "the data is damaged, and no file has been deleted: {}. Put back the original files, or move "
      "the data directory away and run `quorate restore`{}",
      damage, alternative));
}

// The other files of a log's directory hold neither an entry nor the node's vote.
bool has_manifest_or_segment(const std::filesystem::path& log_path) {
  const auto is_manifest_or_segment = [](const std::filesystem::directory_entry& entry) {
    return entry.path().filename().string().starts_with("manifest-") ||
           entry.path().extension() == ".segment";
  };
  return std::filesystem::exists(log_path) &&
         std::ranges::any_of(std::filesystem::directory_iterator(log_path), is_manifest_or_segment);
}

std::string find_program_path() {
  std::error_code error;
  const std::filesystem::path path = std::filesystem::read_symlink("/proc/self/exe", error);
  return error ? "quorate" : path.string();
}

bool has_reached_version_4(const StorageState& state) {
  return decode_applied_view(state).cluster_version >= ClusterVersion::v4;
}

// Beside `path`, so that renames and hard links stay within one file system.
std::filesystem::path make_quarantine_path(const std::filesystem::path& path) {
  return path.parent_path() / fmt::format("quarantine-{}-{}",
                                          SystemClock().get_wall_time().time_since_epoch().count(),
                                          path.filename().string());
}

KeyPrefixRule make_key_prefix_rule() {
  return {sql::first_column_rule_name, sql::get_first_column_prefix_size,
          sql::get_table_prefix_size};
}

}  // namespace

DataDirectory::DataDirectory(const Configuration& configuration, const NodeConfiguration& node,
                             MisplacedLogPolicy misplaced_log_policy)
    : path_(node.data_directory),
      owner_(fmt::format("cluster_name={} node={}", configuration.cluster_name, node.name)),
      root_files_(require_value(open_posix_file_system(path_))),
      log_location_(node, *root_files_) {
  if (!std::filesystem::exists(path_ / identity_file_name)) {
    // Every start empties it.
    if (!has_stores() && std::filesystem::exists(path_ / temporary_directory_name) &&
        !std::filesystem::is_empty(path_ / temporary_directory_name)) {
      throw OperationError("{} belongs to another program; check data_directory",
                           root_files_->get_path(temporary_directory_name));
    }
  }
  check_identity(*root_files_);
  if (!node.log_directory.empty()) {
    log_root_files_ = require_value(open_posix_file_system(node.log_directory));
    // The pairing proves the owner too, so damage to the identity need not stop the node.
    if (log_location_.is_paired() &&
        read_line(*log_root_files_, identity_file_name) != format_identity(directory_format)) {
      write_identity(*log_root_files_);
    }
    check_identity(*log_root_files_);
  }
  if (misplaced_log_policy == MisplacedLogPolicy::move) {
    log_location_.move_log();
  }
  log_location_.check_pairing(fmt::format(
      "{} node move-log --config {} --node {}", quote_for_shell(find_program_path()),
      quote_for_shell(std::filesystem::absolute(configuration.path)), quote_for_shell(node.name)));
}

void DataDirectory::check_identity(FileSystem& files) const {
  if (!std::filesystem::exists(files.get_path(identity_file_name))) {
    write_identity(files);
  }
  const std::string identity = read_line(files, identity_file_name);
  for (int format = 1; format <= version_6_directory_format; ++format) {
    if (identity == format_identity(format)) {
      return;
    }
  }
  throw OperationError("{} holds {:.160?}, expected {:?}; check {}",
                       files.get_path(identity_file_name), identity,
                       format_identity(directory_format),
                       &files == root_files_.get() ? "data_directory" : "log_directory");
}

std::string DataDirectory::format_identity(int format) const {
  return fmt::format("format={} {}", format, owner_);
}

void DataDirectory::write_identity(FileSystem& files) const {
  write_file_atomically(files, identity_file_name, format_identity(directory_format) + "\n");
}

void DataDirectory::exclude_earlier_releases(const StorageState& state) const try {
  const std::string identity = format_identity(version_6_directory_format);
  if (decode_applied_view(state).cluster_version >= ClusterVersion::v6 &&
      read_line(*root_files_, identity_file_name) != identity) {
    write_file_atomically(*root_files_, identity_file_name, identity + "\n");
  }
} catch (const std::exception& error) {
  // The flush may be what frees a full disk, and the next one tries again.
  spdlog::warn("cannot update the identity file: error={:?}", std::string_view(error.what()));
}

void DataDirectory::open_stores(const NodeResources& resources, DamagePolicy policy,
                                std::function<void()> handle_damage) {
  if (policy == DamagePolicy::refuse && !has_manifest_or_segment(log_location_.get_path()) &&
      std::filesystem::exists(path_ / "storage")) {
    require_ok(make_refusal(
        fmt::format("{} is missing or empty", log_location_.get_path().string()), recovery_hint));
  }
  // A salvage that was not confirmed leaves its copy.
  require_ok(remove_tree(path_ / salvage_directory_name));
  const auto prepare_repair = [this, policy](const LogRepair& repair) {
    return policy == DamagePolicy::refuse ? make_refusal(repair.damage, recovery_hint)
                                          : quarantine_log_files(repair);
  };
  open_log({.prepare_repair = prepare_repair});
  DiskStorageOptions options = make_storage_options(resources);
  options.handle_damage = std::move(handle_damage);
  open_storage(std::move(options), policy);
}

RecoverableState DataDirectory::inspect_stores(const NodeResources& resources) {
  open_log({.access_mode = AccessMode::read_only});
  const bool is_log_damaged = log_->get_recovery().condition == LogCondition::damaged;
  DiskStorageOptions options = make_storage_options(resources);
  absl::StatusOr<StorageState> applied = read_disk_storage_state(options);
  if (absl::IsDataLoss(applied.status()) && has_unrecoverable_flush(options)) {
    options.retained_entries = {};
    applied = read_disk_storage_state(options);
  }
  require_ok(absl::IsDataLoss(applied.status())
                 ? make_refusal(get_message(applied.status()), salvage_hint)
                 : applied.status());
  // The storage may need the entries before a missing segment, rather than those after it.
  if (is_log_damaged &&
      applied->position.sequence_number < log_->get_base_position().sequence_number) {
    open_log({.keeps_entries_before_gap = true, .access_mode = AccessMode::read_only});
  }
  absl::StatusOr<RecoverableState> state = find_recoverable_state(*log_, *applied);
  // The damage may affect only entries that the storage has.
  if (is_log_damaged || (state.ok() && !state->damage.empty())) {
    std::unique_ptr<Log> continuation =
        require_value(Log::open(*log_files_, {.access_mode = AccessMode::read_only,
                                              .continued_position = applied->position}));
    if (RecoverableState later = require_value(find_recoverable_state(*continuation, *applied));
        later.position > (state.ok() ? state->position : applied->position)) {
      later.damage = state.ok() ? state->damage : log_->get_recovery().description;
      state = std::move(later);
      log_ = std::move(continuation);
    }
  }
  if (absl::IsNotFound(state.status())) {
    require_ok(make_refusal(fmt::format("the storage ends at position {}, before the log's base {}",
                                        applied->position, log_->get_base_position())));
  }
  return require_value(state);
}

RecoverableState DataDirectory::add_recovery_log(const std::filesystem::path& path,
                                                 const RecoverableState& state) {
  recovery_log_files_ = require_value(open_posix_file_system(path, AccessMode::read_only));
  recovery_log_ =
      require_value(Log::open(*recovery_log_files_, {.access_mode = AccessMode::read_only}));
  const absl::StatusOr<RecoverableState> extended =
      extend_recoverable_state(*log_, *recovery_log_, state);
  if (!extended.ok()) {
    throw OperationError("--log={}: {}", path.string(), get_message(extended.status()));
  }
  return *extended;
}

std::vector<std::filesystem::path> DataDirectory::list_quarantined_logs() const {
  std::vector<std::filesystem::path> paths;
  for (const auto& entry :
       std::filesystem::directory_iterator(log_location_.get_path().parent_path())) {
    if (const std::string name = entry.path().filename();
        name.starts_with("quarantine-") && name.ends_with("-log")) {
      paths.push_back(entry);
    }
  }
  return paths;
}

void DataDirectory::replay_stores(const NodeResources& resources, const RecoverableState& state) {
  open_storage(make_storage_options(resources), DamagePolicy::recover);
  storage_->stop_waiting_for_disk_space();
  set_flag(DirectoryFlag::recovery_incomplete);
  replay_logs_through(state.position);
  open_recovered_log(state);
}

std::vector<LostRange> DataDirectory::begin_salvage() {
  const std::filesystem::path database = find_current_database(storage_path_);
  storage_path_ = path_ / salvage_directory_name;
  require_ok(remove_tree(storage_path_));
  return require_value(tables::copy_readable_rows(database, storage_path_ / database.filename(),
                                                  make_key_prefix_rule()));
}

Storage& DataDirectory::replay_salvaged_storage(const NodeResources& resources,
                                                const RecoverableState& state,
                                                std::vector<LostRange>& lost_ranges) {
  DiskStorageOptions options = make_storage_options(resources);
  options.repair_staged_commit = [this, &lost_ranges](StagedMutations& staged,
                                                      SequenceNumber sequence_number) {
    return repair_staged_commit(staged, sequence_number, *storage_->get_snapshot(),
                                {log_.get(), recovery_log_.get()}, lost_ranges);
  };
  open_storage(std::move(options), DamagePolicy::refuse);
  storage_->stop_waiting_for_disk_space();
  replay_logs_through(state.position);
  return *storage_;
}

void DataDirectory::finish_salvage(const NodeResources& resources, const RecoverableState& state) {
  require_ok(storage_->flush());
  storage_.reset();
  const std::filesystem::path copy_path = std::exchange(storage_path_, path_ / "storage");
  quarantine_database_files(find_current_database(storage_path_));
  if (renameat2(AT_FDCWD, copy_path.c_str(), AT_FDCWD, storage_path_.c_str(), RENAME_EXCHANGE) !=
      0) {
    require_ok(make_file_error(errno, "replace", storage_path_));
  }
  require_ok(sync_path(path_));
  require_ok(remove_tree(copy_path));
  open_storage(make_storage_options(resources), DamagePolicy::refuse);
  storage_->stop_waiting_for_disk_space();
  open_recovered_log(state);
}

void DataDirectory::replay_logs_through(LogPosition position) {
  require_ok(recovery_log_ ? replay_logs(*log_, *recovery_log_, *storage_)
                           : replay_log(*log_, *storage_));
  if (const LogPosition reached = storage_->get_applied_state().position; reached != position) {
    throw OperationError("the log was readable through position {}, but now through {}", position,
                         reached);
  }
  require_ok(storage_->flush());
}

void DataDirectory::open_recovered_log(const RecoverableState& state) {
  if (!state.damage.empty()) {
    quarantine_directory(log_location_.get_path());
  }
  open_log(
      {.prepare_repair = [this](const LogRepair& repair) { return quarantine_log_files(repair); }});
  forget_previous_log();
}

void DataDirectory::open_log(const LogOptions& options) {
  log_.reset();
  log_files_.reset();
  if (options.access_mode == AccessMode::read_write) {
    log_location_.record_pairing();
  }
  log_files_ = require_value(open_posix_file_system(log_location_.get_path()));
  log_ = require_value(Log::open(*log_files_, options));
}

DiskStorageOptions DataDirectory::make_storage_options(const NodeResources& resources) const {
  const LogState log_state = log_->get_state();
  const RetainedEntries retained_entries{log_state.base_position.sequence_number,
                                         log_state.last_position.sequence_number};
  return {
      .directory = storage_path_,
      .memory_budget = resources.get_storage_memory(),
      .page_cache_size = resources.page_cache_size,
      .background_thread_count = static_cast<int>(resources.storage_thread_count),
      .reserved_disk_size =
          DiskReserve(require_value(root_files_->get_disk_space()).total_bytes).transfer_limit,
      .key_prefix_rule = make_key_prefix_rule(),
      .allows_format_v2 = has_reached_version_4,
      .handle_stored_state = [this](const StorageState& state) { exclude_earlier_releases(state); },
      .measure_free_memory = [budget =
                                  resources.memory_budget] { return measure_free_memory(budget); },
      .cache_loan = resources.cache_loan,
      .retained_entries =
          has_flag(DirectoryFlag::discarded) ? RetainedEntries{} : retained_entries};
}

void DataDirectory::open_storage(DiskStorageOptions options, DamagePolicy policy) {
  if (policy == DamagePolicy::rebuild) {
    options.preserve_damaged_database = [this](const std::filesystem::path& directory) {
      quarantine_database_files(directory);
    };
  }
  auto storage = open_disk_storage(options);
  if (absl::IsDataLoss(storage.status()) && policy != DamagePolicy::refuse &&
      has_unrecoverable_flush(options)) {
    storage = open_without_flush(options);
  }
  if (absl::IsDataLoss(storage.status())) {
    if (policy != DamagePolicy::rebuild) {
      require_ok(make_refusal(get_message(storage.status()), salvage_hint));
    }
    spdlog::error("storage is damaged and will be rebuilt: error={:?}",
                  get_message(storage.status()));
    quarantine_storage();
    storage = open_disk_storage(options);
  }
  storage_ = require_value(std::move(storage));
  // Opening has converted the storage, which an earlier release would take for damage. A salvage
  // opens a copy, which the operator may still decline.
  if (needs_conversion() && storage_path_.filename() != salvage_directory_name) {
    write_identity(*root_files_);
  }
}

bool DataDirectory::has_unrecoverable_flush(DiskStorageOptions options) const {
  if (read_disk_storage_state(options).ok()) {
    return false;
  }
  const SequenceNumber base = std::exchange(options.retained_entries, {}).after;
  const absl::StatusOr<StorageState> state = read_disk_storage_state(options);
  // An intact log that starts later shows that the manifest is outdated instead. Releases before
  // 0.3.0 could interrupt the flush of the seed entry, which no log holds.
  return state.ok() && (state->position.sequence_number >= base ||
                        log_->get_recovery().condition == LogCondition::damaged ||
                        has_flag(DirectoryFlag::recovery_incomplete));
}

absl::StatusOr<std::unique_ptr<Storage>> DataDirectory::open_without_flush(
    DiskStorageOptions options) const {
  std::vector<std::filesystem::path> link_directories;
  for (const auto& entry : std::filesystem::directory_iterator(options.directory)) {
    if (entry.is_directory()) {
      link_directories.push_back(quarantine_database_files(entry));
    }
  }
  options.retained_entries = {};
  auto storage = open_disk_storage(options);
  // A link to a table file that stays in use would keep its space after the next merge.
  std::error_code error;
  for (const std::filesystem::path& directory : link_directories) {
    for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
      if (storage.ok() && entry.path().extension() == ".table" &&
          std::filesystem::exists(
              options.directory / directory.filename() / entry.path().filename(), error)) {
        std::filesystem::remove(entry, error);
      }
    }
  }
  return storage;
}

void DataDirectory::flush_after_log_loss() {
  std::packaged_task<absl::Status()> flush([this] {
    storage_->stop_waiting_for_disk_space();
    // A flush must not write to a directory that has replaced the storage's.
    const absl::Status status = storage_->check_path();
    return status.ok() ? storage_->flush() : status;
  });
  std::future<absl::Status> result = flush.get_future();
  std::thread(std::move(flush)).detach();
  const absl::Status status = result.wait_for(final_flush_timeout) == std::future_status::ready
                                  ? result.get()
                                  : absl::DeadlineExceededError("the flush has timed out");
  if (!status.ok()) {
    spdlog::error("cannot flush the storage: error={:?}", get_message(status));
  }
}

bool DataDirectory::needs_conversion() const {
  const std::string identity = read_line(*root_files_, identity_file_name);
  return identity != format_identity(directory_format) &&
         identity != format_identity(version_6_directory_format);
}

bool DataDirectory::has_stores() const {
  return std::filesystem::exists(log_location_.get_path()) ||
         std::filesystem::exists(path_ / "storage");
}

// The log goes first: without it, the node takes a new incarnation whatever the storage holds.
void DataDirectory::quarantine_stores() {
  quarantine_directory(log_location_.get_path());
  quarantine_storage();
}

void DataDirectory::remove_stores() {
  std::filesystem::remove_all(log_location_.get_path());
  std::filesystem::remove_all(path_ / "storage");
}

absl::Status DataDirectory::quarantine_log_files(const LogRepair& repair) {
  if (has_flag(DirectoryFlag::discarded)) {
    return absl::OkStatus();
  }
  const std::filesystem::path destination = make_quarantine_path(log_location_.get_path());
  absl::Status status;
  try {
    std::filesystem::create_directory(destination);
    for (const std::string& name : repair.removed_file_names) {
      std::filesystem::create_hard_link(log_files_->get_path(name), destination / name);
    }
    if (const std::string& name = repair.shortened_file_name; !name.empty()) {
      std::filesystem::copy_file(log_files_->get_path(name), destination / name);
      status = sync_path(destination / name);
    }
  } catch (const std::filesystem::filesystem_error& error) {
    // The copy ends at a bad sector, like the repaired file.
    if (!is_media_error(error.code().value())) {
      return absl::InternalError(error.what());
    }
  }
  spdlog::warn("kept log files in quarantine: directory={} damage={:?}", destination.string(),
               repair.damage);
  status.Update(sync_path(destination));
  status.Update(sync_path(destination.parent_path()));
  return status;
}

// The database is still open, so a merge may remove a file meanwhile.
std::filesystem::path DataDirectory::quarantine_database_files(
    const std::filesystem::path& directory) const {
  std::filesystem::path destination =
      make_quarantine_path(path_ / "storage") / directory.filename();
  std::error_code error;
  std::filesystem::create_directories(destination, error);
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    std::filesystem::create_hard_link(entry, destination / entry.path().filename(), error);
  }
  absl::Status status = sync_path(destination);
  status.Update(sync_path(destination.parent_path()));
  status.Update(sync_path(path_));
  spdlog::warn("kept storage files in quarantine: directory={} status={:?}", destination.string(),
               status.ToString());
  return destination;
}

// Nothing is deleted: if the other nodes are lost too, this may be the last copy.
void DataDirectory::quarantine_directory(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) {
    return;
  }
  const std::filesystem::path destination = make_quarantine_path(path);
  std::filesystem::rename(path, destination);
  require_ok(sync_path(path.parent_path()));
  spdlog::warn("moved data to quarantine: directory={}", destination.string());
}

std::filesystem::path DataDirectory::reset_temporary_directory() {
  std::filesystem::path directory = path_ / temporary_directory_name;
  std::filesystem::remove_all(directory);
  std::filesystem::create_directory(directory);
  return directory;
}

bool DataDirectory::has_flag(DirectoryFlag flag) const {
  return std::filesystem::exists(path_ / get_flag_file_name(flag));
}

void DataDirectory::set_flag(DirectoryFlag flag) {
  write_file_atomically(*root_files_, get_flag_file_name(flag),
                        flag == DirectoryFlag::recovery_incomplete ? recovery_record_ : "");
}

std::string DataDirectory::read_recovery_record() const {
  if (!has_flag(DirectoryFlag::recovery_incomplete)) {
    return "";
  }
  const auto file = require_value(root_files_->open_file(
      get_flag_file_name(DirectoryFlag::recovery_incomplete), OpenMode::existing));
  return require_value(file->read(0, require_value(file->get_size())));
}

void DataDirectory::clear_flag(DirectoryFlag flag) {
  if (!has_flag(flag)) {
    return;
  }
  require_ok(root_files_->remove_file(get_flag_file_name(flag)));
  require_ok(root_files_->sync_directory());
}

}  // namespace quorate
