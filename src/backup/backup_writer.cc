#include "backup/backup_writer.h"

#include <algorithm>

#include "log/log.h"
#include "server/errors.h"
#include "server/small_files.h"
#include "storage/tables/table_engine.h"

namespace quorate {
namespace {

namespace fs = std::filesystem;
using backup_format::checkpoint_name;
using backup_format::chunk_size;
using backup_format::manifest_name;
using backup_format::progress_name;

constexpr Duration sync_interval = std::chrono::milliseconds(100);
constexpr const char* verification_directory_name = "verification";
constexpr std::uint64_t activity_report_interval = std::uint64_t{1} << 30U;

bool is_writable_directory(const fs::path& path) {
  if (!fs::exists(path) ||
      (fs::exists(path / progress_name) && !fs::exists(path / manifest_name))) {
    return true;
  }
  // The root of a new file system has a lost+found, and a crash can leave the first progress file
  // under its temporary name.
  return std::ranges::all_of(fs::directory_iterator(path), [](const auto& entry) {
    return entry.path().filename() == "lost+found" || entry.path().filename() == "progress.new";
  });
}

void extract_file(File& checkpoint, std::uint64_t start_offset, std::uint64_t size,
                  const fs::path& path) {
  // The temporary FileSystem unlocks the directory, which the verification opens again.
  const auto file =
      require_value(require_value(open_posix_file_system(path.parent_path()))
                        ->open_file(path.filename().native(), OpenMode::create_if_missing));
  for (std::uint64_t offset = 0; offset < size; offset += chunk_size) {
    const std::size_t read_size = std::min<std::uint64_t>(chunk_size, size - offset);
    require_ok(file->write_bytes(offset,
                                 require_value(checkpoint.read(start_offset + offset, read_size))));
  }
}

}  // namespace

BackupWriter::BackupWriter(fs::path path) : path_(std::move(path)) {
  if (!is_writable_directory(path_)) {
    throw OperationError("--directory={} is not empty", path_.string());
  }
  files_ = require_value(open_posix_file_system(path_));
  if (fs::exists(path_ / progress_name)) {
    record_ = backup_format::read_record(*files_, progress_name);
  }
  fs::permissions(path_, fs::perms::owner_all);
}

void BackupWriter::begin_backup(const std::string& node_name, BackupDescription description) {
  wait_for_sync();
  checksum_ = {};
  record_ = {std::move(description), checksum_.get_value(), node_name, 0};
  write_record(*files_, progress_name, *record_);
  open_checkpoint(0);
}

bool BackupWriter::resume_backup(absl::FunctionRef<void()> report_activity) {
  const backup_format::Record& record = record_.value();
  write_file_atomically(*files_, backup_format::catch_up_name, "");
  open_checkpoint(record.stored_size);
  checksum_ = backup_format::read_prefix(*checkpoint_file_, record.stored_size,
                                         [&](std::uint64_t offset, std::string_view) {
                                           if (offset % activity_report_interval == 0) {
                                             report_activity();
                                           }
                                         });
  if (checksum_.get_value() != record.checksum) {
    return false;
  }
  while (verify_next_file()) {
    report_activity();
  }
  return true;
}

void BackupWriter::open_checkpoint(std::uint64_t size) {
  checkpoint_file_ = require_value(files_->open_file(checkpoint_name, OpenMode::create_if_missing));
  require_ok(checkpoint_file_->resize(size));
  stored_size_ = written_size_ = size;
  verified_file_count_ = verified_size_ = 0;
  fs::remove_all(path_ / verification_directory_name);
}

bool BackupWriter::verify_next_file() {
  const CheckpointManifest& manifest = record_.value().description.manifest;
  if (verified_file_count_ == manifest.files.size() ||
      verified_size_ + manifest.files[verified_file_count_].size > written_size_) {
    return false;
  }
  const CheckpointFile& entry = manifest.files[verified_file_count_++];
  const fs::path path = path_ / verification_directory_name / fs::path(entry.name).filename();
  extract_file(*checkpoint_file_, std::exchange(verified_size_, verified_size_ + entry.size),
               entry.size, path);
  require_intact_checkpoint(verify_checkpoint_file(path));
  fs::remove(path);
  return true;
}

void BackupWriter::require_intact_checkpoint(const absl::Status& status) {
  if (status.ok()) {
    return;
  }
  // A resumed backup would keep the damaged bytes.
  wait_for_sync();
  for (const char* name : {verification_directory_name, "log", checkpoint_name,
                           backup_format::catch_up_name, progress_name}) {
    fs::remove_all(path_ / name);
  }
  throw OperationError("the node's files fail their verification; back up another node: {}",
                       get_message(status));
}

void BackupWriter::append_chunk(std::string_view chunk) {
  require_ok(checkpoint_file_->write_bytes(written_size_, chunk));
  checksum_.add_bytes(chunk);
  written_size_ += chunk.size();
  while (verify_next_file()) {
  }
  const MonotonicTime current_time = SystemClock().get_monotonic_time();
  if (current_time < next_sync_time_ ||
      (sync_.valid() && sync_.wait_for(Duration::zero()) != std::future_status::ready)) {
    return;
  }
  wait_for_sync();
  next_sync_time_ = current_time + sync_interval;
  backup_format::Record record = record_.value();
  record.checksum = checksum_.get_value();
  record.stored_size = written_size_;
  sync_ = std::async(std::launch::async, [this, record = std::move(record)] {
    require_ok(checkpoint_file_->sync());
    checkpoint_file_->drop_cache(stored_size_, record.stored_size - stored_size_);
    write_record(*files_, progress_name, record);
    stored_size_ = record.stored_size;
  });
}

void BackupWriter::wait_for_sync() {
  if (sync_.valid()) {
    sync_.get();
  }
}

void BackupWriter::finish_backup() {
  wait_for_sync();
  require_ok(checkpoint_file_->sync());
  const BackupDescription& description = record_.value().description;
  fs::remove_all(path_ / verification_directory_name);
  // An interrupted attempt may have left it.
  fs::remove_all(path_ / "log");

  const auto log_files = require_value(open_posix_file_system(path_ / "log"));
  const auto log = require_value(Log::open(*log_files, {.preallocation_size = 0}));
  require_ok(log->write_metadata(encode(description.cluster_id)));
  require_ok(log->reset(description.manifest.state.position));

  write_record(*files_, manifest_name, backup_format::Record{description, checksum_.get_value()});
  require_ok(files_->remove_file(progress_name));
  require_ok(files_->sync_directory());
  require_ok(checkpoint_file_->check_path());
  require_ok(log->check_paths());
}

}  // namespace quorate
