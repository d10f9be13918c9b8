#include "storage/checkpoint_files.h"

#include <algorithm>
#include <cerrno>
#include <fstream>
#include <map>
#include <sstream>
#include <utility>

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <unistd.h>

#include "common/random.h"
#include "common/status_macros.h"

namespace quorate {
namespace {

namespace fs = std::filesystem;

constexpr const char* manifest_file_name = "staged-manifest";
constexpr Duration idle_timeout = std::chrono::seconds(10);

absl::Status make_file_error(int error_number, std::string_view action, const fs::path& path) {
  return absl::ErrnoToStatus(error_number, fmt::format("cannot {} {}", action, path.string()));
}

// Opens `path` for `use`, which returns false after a failed system call.
absl::Status use_file(const fs::path& path, int flags, std::string_view action, const auto& use) {
  const int descriptor = open(path.c_str(), flags | O_CLOEXEC, 0600);
  if (descriptor < 0) {
    return make_file_error(errno, "open", path);
  }
  const absl::Cleanup close_descriptor = [descriptor] { close(descriptor); };
  return use(descriptor) ? absl::OkStatus() : make_file_error(errno, action, path);
}

// Starts the write-back at once, so that dirty pages do not pile up in front of the log's syncs.
absl::Status write_file(const fs::path& path, std::uint64_t offset, std::string_view bytes) {
  return use_file(path, O_WRONLY | O_CREAT, "write", [&](int descriptor) {
    const auto begin = static_cast<off_t>(offset);
    for (std::size_t done_size = 0; done_size < bytes.size();) {
      const ssize_t written_size = pwrite(descriptor, &bytes[done_size], bytes.size() - done_size,
                                          begin + static_cast<off_t>(done_size));
      if (written_size < 0) {
        return false;
      }
      done_size += written_size;
    }
    return sync_file_range(descriptor, begin, std::ssize(bytes), SYNC_FILE_RANGE_WRITE) == 0;
  });
}

struct StreamPosition {
  const CheckpointFile& file;
  std::uint64_t file_offset;
};

// Precondition: offset < manifest.get_total_size().
StreamPosition locate_offset(const CheckpointManifest& manifest, std::uint64_t offset) {
  auto file = manifest.files.begin();
  for (; offset >= file->size; ++file) {
    offset -= file->size;
  }
  return {*file, offset};
}

absl::Status verify_files(DatabaseEngine& engine, const fs::path& directory,
                          std::span<const CheckpointFile> files) {
  absl::Status status;
  for (auto file = files.begin(); status.ok() && file != files.end(); ++file) {
    status = engine.verify_file(directory / file->name);
  }
  return status;
}

bool is_valid_file_name(std::string_view name) {
  return !name.empty() && !name.starts_with('.') && name != manifest_file_name &&
         name.find_first_of(std::string_view("/\0", 2)) == std::string_view::npos;
}

}  // namespace

absl::Status drop_from_page_cache(const fs::path& path) {
  return use_file(path, O_RDONLY, "read", [](int descriptor) {
    posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
    return true;
  });
}

absl::Status sync_path(const fs::path& path) {
  return use_file(path, O_RDONLY, "sync", [](int descriptor) { return fsync(descriptor) == 0; });
}

absl::Status remove_tree(const fs::path& path) {
  std::error_code error;
  fs::remove_all(path, error);
  return error ? make_file_error(error.value(), "remove", path) : absl::OkStatus();
}

absl::StatusOr<std::shared_ptr<DirectoryCheckpoint>> DirectoryCheckpoint::open(
    fs::path directory, StorageState state, std::span<const std::string> live_file_names,
    std::shared_ptr<BackgroundIo> io, FileVerifier verify_file) {
  std::shared_ptr<DirectoryCheckpoint> checkpoint(
      new DirectoryCheckpoint(std::move(directory), std::move(io)));
  checkpoint->verify_file_ = std::move(verify_file);
  CheckpointManifest& manifest = checkpoint->manifest_;
  manifest = {.checkpoint_id = generate_random_id(), .state = std::move(state)};
  try {
    for (const fs::directory_entry& entry : fs::directory_iterator(checkpoint->directory_)) {
      manifest.files.push_back({entry.path().filename(), entry.file_size()});
    }
  } catch (const fs::filesystem_error& error) {
    return make_file_error(error.code().value(), "list", checkpoint->directory_);
  }
  std::map<std::string, std::size_t> rank_by_name;
  for (const std::string& name : live_file_names) {
    rank_by_name.emplace(name, rank_by_name.size() + 1);
  }
  const auto get_rank = [&](const CheckpointFile& file) { return rank_by_name[file.name]; };
  std::ranges::sort(manifest.files, {}, get_rank);
  checkpoint->first_table_file_index_ = std::ranges::count(manifest.files, 0, get_rank);
  return checkpoint;
}

absl::StatusOr<std::string> DirectoryCheckpoint::read_chunk(std::uint64_t offset,
                                                            std::size_t max_size) const {
  if (offset >= manifest_.get_total_size()) {
    return absl::OutOfRangeError(fmt::format("offset={} is not below checkpoint size={}", offset,
                                             manifest_.get_total_size()));
  }
  const std::scoped_lock lock(mutex_);
  if (offset < released_size_) {
    return absl::NotFoundError(fmt::format(
        "offset={} of the checkpoint was released, after its transfer or for lack of disk space",
        offset));
  }
  const StreamPosition position = locate_offset(manifest_, offset);
  const fs::path path = directory_ / position.file.name;
  std::string chunk(std::min<std::uint64_t>(max_size, position.file.size - position.file_offset),
                    '\0');
  absl::Status status = use_file(path, O_RDONLY, "read", [&](int descriptor) {
    const ssize_t read_size =
        pread(descriptor, chunk.data(), chunk.size(), static_cast<off_t>(position.file_offset));
    chunk.resize(std::max<ssize_t>(read_size, 0));
    return read_size >= 0;
  });
  if (!status.ok()) {
    return status;
  }
  if (chunk.empty()) {
    return absl::DataLossError(fmt::format("{} is truncated", path.string()));
  }
  // The page cache still has the bytes that were sent, so this reads nothing from the disk.
  if (position.file_offset + chunk.size() == position.file.size) {
    QUORATE_RETURN_IF_ERROR(verify_file_(path));
    if (background_io_->bypasses_page_cache) {
      QUORATE_RETURN_IF_ERROR(drop_from_page_cache(path));
    }
  }
  return chunk;
}

void DirectoryCheckpoint::release_prefix(std::uint64_t size) {
  const std::scoped_lock lock(mutex_);
  for (const CheckpointFile& file : std::span(manifest_.files).subspan(released_file_count_)) {
    if (released_size_ + file.size > size) {
      break;
    }
    background_io_->remover.remove_file(directory_ / file.name);
    released_size_ += file.size;
    ++released_file_count_;
  }
}

std::uint64_t DirectoryCheckpoint::measure_replaced_size(const fs::path& database_directory) const {
  const std::scoped_lock lock(mutex_);
  std::uint64_t size = 0;
  for (const CheckpointFile& file :
       std::span(manifest_.files)
           .subspan(std::max(released_file_count_, first_table_file_index_))) {
    if (std::error_code ignored;
        !fs::equivalent(directory_ / file.name, database_directory / file.name, ignored)) {
      size += file.size;
    }
  }
  return size;
}

absl::Status StagingDirectory::reset_files(const CheckpointManifest& manifest) {
  remover_.remove_directory(path_);
  absl::Status status;
  if (std::error_code error; !fs::create_directory(path_, error)) {
    status = make_file_error(error ? error.value() : EEXIST, "create", path_);
  }
  for (auto file = manifest.files.begin(); status.ok() && file != manifest.files.end(); ++file) {
    status = write_file(path_ / file->name, 0, {});
  }
  if (status.ok()) {
    status = write_file(path_ / manifest_file_name, 0, encode(manifest));
  }
  for (const fs::path& path : {path_ / manifest_file_name, path_, path_.parent_path()}) {
    status.Update(sync_path(path));
  }
  return status;
}

std::string StagingDirectory::read_staged_manifest() const {
  std::ostringstream contents;
  contents << std::ifstream(path_ / manifest_file_name, std::ios::binary).rdbuf();
  return std::move(contents).str();
}

std::optional<SequenceNumber> StagingDirectory::read_staged_sequence_number() const {
  if (std::error_code ignored; !fs::exists(path_, ignored)) {
    return std::nullopt;
  }
  try {
    return decode<CheckpointManifest>(read_staged_manifest()).state.position.sequence_number;
  } catch (const DecodeError&) {
    return SequenceNumber{};
  }
}

void StagingDirectory::remove_if_superseded(SequenceNumber applied_sequence_number) {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (lock && staged_sequence_number_ && *staged_sequence_number_ <= applied_sequence_number &&
      (!last_use_time_ || SystemClock().get_monotonic_time() - *last_use_time_ > idle_timeout)) {
    wait_for_verification();
    remover_.remove_directory(path_);
    staged_sequence_number_.reset();
  }
}

absl::StatusOr<std::uint64_t> StagingDirectory::begin(const CheckpointManifest& manifest) {
  const std::scoped_lock lock(mutex_);
  last_use_time_ = SystemClock().get_monotonic_time();
  wait_for_verification();
  const bool was_removed =
      !std::exchange(staged_sequence_number_, manifest.state.position.sequence_number);
  if (std::exchange(manifest_, std::nullopt) != manifest || was_removed) {
    verified_file_count_ = verified_size_ = 0;
    verification_status_ = absl::OkStatus();
  }
  for (const CheckpointFile& file : manifest.files) {
    if (!is_valid_file_name(file.name)) {
      return absl::InvalidArgumentError("checkpoint manifest has an invalid file name");
    }
  }
  if (read_staged_manifest() != encode(manifest)) {
    if (absl::Status status = reset_files(manifest); !status.ok()) {
      return status;
    }
  }
  // A power loss may have damaged these bytes. The verification before installing detects that.
  staged_size_ = 0;
  for (const CheckpointFile& file : manifest.files) {
    std::error_code error;
    const std::uint64_t size = fs::file_size(path_ / file.name, error);
    staged_size_ += error ? 0 : std::min(size, file.size);
    if (error || size < file.size) {
      break;
    }
  }
  manifest_ = manifest;
  return staged_size_;
}

absl::Status StagingDirectory::append_chunk(std::uint64_t offset, std::string_view chunk) {
  const std::scoped_lock lock(mutex_);
  last_use_time_ = SystemClock().get_monotonic_time();
  const std::uint64_t total_size = manifest_ ? manifest_->get_total_size() : 0;
  if (offset != staged_size_ || offset + chunk.size() > total_size) {
    return absl::InvalidArgumentError(
        fmt::format("chunk with offset={} size={} does not continue staged_size={} of {}", offset,
                    chunk.size(), staged_size_, total_size));
  }
  while (!chunk.empty()) {
    const auto [file, file_offset] = locate_offset(*manifest_, staged_size_);
    const std::string_view part = chunk.substr(0, file.size - file_offset);
    absl::Status status = write_file(path_ / file.name, file_offset, part);
    // The donor may then release the file.
    if (status.ok() && file_offset + part.size() == file.size) {
      status = sync_path(path_ / file.name);
    }
    if (!status.ok()) {
      // The page cache may hold bytes that the disk lacks, so no transfer may resume with them.
      remove_tree(path_ / file.name).IgnoreError();
      return absl::IsResourceExhausted(status) || absl::IsNotFound(status)
                 ? status
                 : absl::InternalError(status.message());
    }
    staged_size_ += part.size();
    chunk.remove_prefix(part.size());
  }
  start_verification_if_due();
  return absl::OkStatus();
}

void StagingDirectory::start_verification_if_due() {
  if (!manifest_ || (verification_.valid() &&
                     verification_.wait_for(Duration::zero()) != std::future_status::ready)) {
    return;
  }
  std::vector<CheckpointFile> files;
  std::uint64_t size = 0;
  for (const CheckpointFile& file : std::span(manifest_->files).subspan(verified_file_count_)) {
    if (size >= verification_batch_size_ || verified_size_ + size + file.size > staged_size_) {
      break;
    }
    files.push_back(file);
    size += file.size;
  }
  if (size >= verification_batch_size_) {
    wait_for_verification();
    verified_file_count_ += files.size();
    verified_size_ += size;
    verification_ =
        std::async(std::launch::async, [&engine = engine_, path = path_, files = std::move(files)] {
          return verify_files(engine, path, files);
        });
  }
}

void StagingDirectory::wait_for_verification() {
  if (verification_.valid()) {
    verification_status_.Update(verification_.get());
  }
}

absl::StatusOr<StorageState> StagingDirectory::finish() {
  const std::scoped_lock lock(mutex_);
  // The caller now renames or removes the directory.
  staged_sequence_number_.reset();
  const std::optional<CheckpointManifest> manifest = std::exchange(manifest_, std::nullopt);
  if (!manifest || staged_size_ != manifest->get_total_size()) {
    return absl::DataLossError(
        fmt::format("staged checkpoint is incomplete at staged_size={}", staged_size_));
  }
  wait_for_verification();
  absl::Status status = verification_status_;
  status.Update(
      verify_files(engine_, path_, std::span(manifest->files).subspan(verified_file_count_)));
  status.Update(remove_tree(path_ / manifest_file_name));
  for (const CheckpointFile& file : manifest->files) {
    status.Update(sync_path(path_ / file.name));
  }
  status.Update(sync_path(path_));
  if (!status.ok()) {
    return absl::DataLossError(status.message());
  }
  return manifest->state;
}

}  // namespace quorate
