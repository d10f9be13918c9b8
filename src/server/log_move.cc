#include "server/log_move.h"

#include <utility>

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>
#include <sys/stat.h>
#include <unistd.h>

#include "log/log.h"
#include "server/errors.h"
#include "server/small_files.h"
#include "storage/checkpoint_files.h"

namespace quorate {
namespace {

namespace fs = std::filesystem;

constexpr const char* record_file_name = "log-move";

// No node opens a directory with one of these two names.
fs::path get_incoming_path(fs::path destination) {
  return destination += ".incoming";
}

fs::path get_invalidated_path(fs::path source) {
  return source += ".moved";
}

void sync_parent_if_present(const fs::path& path) {
  if (fs::exists(path.parent_path())) {
    require_ok(sync_path(path.parent_path()));
  }
}

// std::filesystem::copy_file() reports a full disk as an I/O error.
void copy_file_durably(File& original, File& copy) {
  constexpr std::uint64_t chunk_size = std::uint64_t{4} << 20U;
  const std::uint64_t size = require_value(original.get_size());
  for (std::uint64_t offset = 0; offset < size; offset += chunk_size) {
    require_ok(copy.write_bytes(offset, require_value(original.read(offset, chunk_size))));
  }
  require_ok(copy.sync());
}

}  // namespace

LogMove::LogMove(FileSystem& data_files, const fs::path& destination)
    : data_files_(data_files), configured_destination_(fs::weakly_canonical(destination)) {
  const std::string record = read_line(data_files_, record_file_name);
  const std::pair<std::string, std::string> paths = absl::StrSplit(record, '\n');
  source_ = paths.first;
  destination_ = paths.second;
}

bool LogMove::resume_move() {
  if (!is_unfinished()) {
    return false;
  }
  const fs::path incoming_path = get_incoming_path(destination_);
  const bool is_invalidated = fs::exists(get_invalidated_path(source_));
  if (has_files(source_) && !is_invalidated) {
    require_ok(remove_tree(incoming_path));
    remove_record();
    return false;
  }
  if (destination_ != configured_destination_) {
    throw OperationError("the move of the log to {} is unfinished; first set log_directory for it",
                         destination_.string());
  }
  const bool is_complete = has_files(destination_);
  // An original on an unmounted disk is still valid.
  if (!is_complete && !(is_invalidated && has_files(incoming_path))) {
    throw OperationError("cannot complete the move of the log from {} to {}; mount both disks",
                         source_.string(), destination_.string());
  }
  sync_parent_if_present(source_);
  if (!is_complete) {
    fs::rename(incoming_path, destination_);
  }
  require_ok(sync_path(destination_.parent_path()));
  return true;
}

void LogMove::start_move(const fs::path& source) {
  source_ = fs::canonical(source);
  destination_ = configured_destination_;
  if (struct stat attributes{};
      stat(source_.c_str(), &attributes) == 0 && attributes.st_uid != geteuid()) {
    throw OperationError("{} belongs to uid={}; run the command as that user", source_.string(),
                         attributes.st_uid);
  }
  const auto original = require_value(open_posix_file_system(source_));
  fs::remove(destination_);
  require_ok(remove_tree(get_incoming_path(destination_)));
  // Its presence is the evidence that the copy is complete.
  if (fs::exists(get_invalidated_path(source_))) {
    throw OperationError("{} is left from an earlier move; delete it",
                         get_invalidated_path(source_).string());
  }
  write_file_atomically(data_files_, record_file_name,
                        fmt::format("{}\n{}\n", source_.string(), destination_.string()));
  absl::Cleanup cancel_move = [this] {
    remove_tree(get_incoming_path(destination_)).IgnoreError();
    data_files_.remove_file(record_file_name).IgnoreError();
  };
  std::error_code error;
  fs::rename(source_, destination_, error);
  if (error == std::errc::cross_device_link) {
    copy_log(*original);
    fs::rename(source_, get_invalidated_path(source_));
  } else if (error) {
    throw fs::filesystem_error("cannot rename", source_, destination_, error);
  }
  std::move(cancel_move).Cancel();
  resume_move();
}

void LogMove::copy_log(FileSystem& original) const {
  const auto copy = require_value(open_posix_file_system(get_incoming_path(destination_)));
  for (const fs::directory_entry& entry : fs::directory_iterator(source_)) {
    const std::string name = entry.path().filename();
    copy_file_durably(*require_value(original.open_file(name, OpenMode::existing)),
                      *require_value(copy->open_file(name, OpenMode::create_if_missing)));
  }
  require_ok(copy->sync_directory());
  require_ok(Log::adopt_copy(original, *copy));
}

void LogMove::finish_move() {
  require_ok(remove_tree(get_invalidated_path(source_)));
  sync_parent_if_present(source_);
  remove_record();
}

void LogMove::remove_record() {
  require_ok(data_files_.remove_file(record_file_name));
  require_ok(data_files_.sync_directory());
  source_.clear();
}

}  // namespace quorate
