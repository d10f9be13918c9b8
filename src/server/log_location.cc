#include "server/log_location.h"

#include <utility>

#include <absl/strings/str_split.h>
#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include "log/log.h"
#include "server/errors.h"
#include "server/log_move.h"
#include "server/small_files.h"

namespace quorate {
namespace {

namespace fs = std::filesystem;

constexpr const char* pairing_file_name = "log-location";
constexpr const char* previous_pairing_file_name = "previous-log-location";
constexpr const char* id_file_name = "id";
constexpr const char* id_format = "%Y-%m-%dT%H:%M:%E9SZ";

// The UTC time at which the log was first paired.
std::string read_log_id(const fs::path& directory) {
  return read_line(*require_value(open_posix_file_system(directory)), id_file_name);
}

// Such a log may be this node's, and recovery checks it like any disk that may be outdated.
bool has_damaged_log_id(const fs::path& directory) {
  absl::Time time;
  return fs::exists(directory / id_file_name) &&
         !absl::ParseTime(id_format, read_log_id(directory), &time, nullptr);
}

LogPosition read_last_position(const fs::path& directory) {
  const auto files = require_value(open_posix_file_system(directory, AccessMode::read_only));
  return require_value(Log::open(*files, {.access_mode = AccessMode::read_only}))
      ->get_state()
      .last_position;
}

}  // namespace

LogLocation::LogLocation(const NodeConfiguration& node, FileSystem& data_files)
    : data_directory_(node.data_directory),
      path_(node.get_log_path()),
      data_files_(data_files),
      has_previous_log_(read_pairing(previous_pairing_file_name).has_value()) {}

bool LogLocation::has_log() const {
  return has_files(path_);
}

std::optional<LogLocation::Pairing> LogLocation::read_pairing(const char* file_name) const {
  const std::string line = read_line(data_files_, file_name);
  const std::pair<std::string, std::string> fields = absl::StrSplit(line, absl::MaxSplits(' ', 1));
  return line.empty() ? std::nullopt : std::optional(Pairing{fields.first, fields.second});
}

bool LogLocation::has_log_of(const char* file_name) const {
  const std::optional<Pairing> pairing = read_pairing(file_name);
  return pairing && has_log() && read_log_id(path_) == pairing->log_id;
}

bool LogLocation::is_paired() const {
  return has_log_of(pairing_file_name);
}

std::optional<fs::path> LogLocation::find_misplaced_log() const {
  const std::optional<Pairing> pairing = read_pairing(pairing_file_name);
  const fs::path path = pairing ? pairing->path : data_directory_ / "log";
  return has_files(path) && !(has_log() && fs::equivalent(path, path_)) ? std::optional(path)
                                                                        : std::nullopt;
}

void LogLocation::move_log() {
  LogMove move(data_files_, path_);
  if (!move.resume_move()) {
    const std::optional<fs::path> source = find_misplaced_log();
    // check_pairing() reports two logs.
    if (!source || has_log()) {
      return;
    }
    if (const std::optional<Pairing> pairing = read_pairing(pairing_file_name);
        pairing && read_log_id(*source) != pairing->log_id && !has_damaged_log_id(*source)) {
      throw OperationError("{} is not the log that data_directory={} last used", source->string(),
                           data_directory_.string());
    }
    move.start_move(*source);
  }
  record_pairing();
  move.finish_move();
}

void LogLocation::check_pairing(std::string_view move_command) const {
  if (LogMove(data_files_, path_).is_unfinished()) {
    throw OperationError("a move of the log was interrupted. Run this again to move the log: {}",
                         move_command);
  }
  if (const std::optional<fs::path> path = find_misplaced_log()) {
    // The data directory may be the outdated one, so its record does not decide.
    if (has_log()) {
      throw OperationError(
          "both {} and {} hold a log, through positions {} and {}. If both are this node's, move "
          "the one that ends earlier away, or for equal positions the second. Then move the log: "
          "{}",
          path->string(), path_.string(), read_last_position(*path), read_last_position(path_),
          move_command);
    }
    throw OperationError(
        "log_directory has changed, but the log is still in {}. Undo the change, or move the log: "
        "{}",
        path->string(), move_command);
  }
  const std::optional<Pairing> pairing = read_pairing(pairing_file_name);
  if (pairing && has_log() && fs::exists(data_directory_ / "storage") && !is_paired() &&
      !has_log_of(previous_pairing_file_name) && !has_damaged_log_id(path_)) {
    const std::string log_id = read_log_id(path_);
    throw OperationError(
        "{}, from {:.32?}, is not the log that data_directory={} last used, from {:.32?}. Check "
        "log_directory and the mounts. If they are right, the {} is outdated: move it away",
        path_.string(), log_id, data_directory_.string(), pairing->log_id,
        log_id < pairing->log_id ? "log" : "data directory");
  }
}

void LogLocation::remove_pairing() {
  if (read_pairing(pairing_file_name)) {
    require_ok(data_files_.remove_file(pairing_file_name));
    require_ok(data_files_.sync_directory());
  }
}

void LogLocation::forget_previous_log() {
  if (!std::exchange(has_previous_log_, false)) {
    return;
  }
  absl::Status status = data_files_.remove_file(previous_pairing_file_name);
  status.Update(data_files_.sync_directory());
  if (!status.ok()) {
    spdlog::warn("cannot forget the previous log: error={:?}", get_message(status));
  }
}

void LogLocation::record_pairing() {
  if (path_.parent_path() == data_directory_) {
    remove_pairing();
    return;
  }
  // Of several replacements in a row, only the first has a predecessor that holds entries.
  if (read_pairing(pairing_file_name) && !is_paired() &&
      (!has_previous_log_ || has_log_of(previous_pairing_file_name))) {
    require_ok(data_files_.rename_file(pairing_file_name, previous_pairing_file_name));
    require_ok(data_files_.sync_directory());
    has_previous_log_ = true;
  }
  const bool is_id_damaged = has_damaged_log_id(path_);
  const auto log_files = require_value(open_posix_file_system(path_));
  std::string log_id = read_line(*log_files, id_file_name);
  if (log_id.empty() || is_id_damaged) {
    // Otherwise an interruption would leave two different identifiers.
    remove_pairing();
    log_id = absl::FormatTime(id_format, absl::Now(), absl::UTCTimeZone());
    write_file_atomically(*log_files, id_file_name, log_id + "\n");
  }
  if (const auto pairing = read_pairing(pairing_file_name);
      !pairing || pairing->log_id != log_id || pairing->path != path_) {
    write_file_atomically(data_files_, pairing_file_name,
                          fmt::format("{} {}\n", log_id, path_.string()));
  }
}

}  // namespace quorate
