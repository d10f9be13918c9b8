#include "storage/checkpoint_files.h"

#include <algorithm>
#include <cerrno>
#include <fstream>
#include <sstream>
#include <utility>

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <unistd.h>

#include "common/random.h"

namespace quorate {
namespace {

namespace fs = std::filesystem;

constexpr const char* manifest_file_name = "staged-manifest";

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

class DirectoryCheckpoint final : public Checkpoint {
 public:
  DirectoryCheckpoint(fs::path directory, StorageState state,
                      std::shared_ptr<DirectoryRemover> remover)
      : directory_(std::move(directory)),
        remover_(std::move(remover)),
        manifest_{.state = std::move(state)} {
    manifest_.checkpoint_id = generate_random_id();
  }
  ~DirectoryCheckpoint() override { remover_->remove_directory(directory_); }

  absl::Status list_files() {
    try {
      for (const fs::directory_entry& entry : fs::directory_iterator(directory_)) {
        manifest_.files.push_back({entry.path().filename(), entry.file_size()});
      }
    } catch (const fs::filesystem_error& error) {
      return make_file_error(error.code().value(), "list", directory_);
    }
    return absl::OkStatus();
  }

  [[nodiscard]] const CheckpointManifest& get_manifest() const override { return manifest_; }
  [[nodiscard]] absl::StatusOr<std::string> read_chunk(std::uint64_t offset,
                                                       std::size_t max_size) const override {
    if (offset >= manifest_.get_total_size()) {
      return absl::OutOfRangeError(fmt::format("offset={} is not below checkpoint size={}", offset,
                                               manifest_.get_total_size()));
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
    return chunk;
  }

 private:
  fs::path directory_;
  std::shared_ptr<DirectoryRemover> remover_;
  CheckpointManifest manifest_;
};

bool is_valid_file_name(std::string_view name) {
  return !name.empty() && !name.starts_with('.') && name != manifest_file_name &&
         name.find_first_of(std::string_view("/\0", 2)) == std::string_view::npos;
}

}  // namespace

absl::Status sync_path(const fs::path& path) {
  return use_file(path, O_RDONLY, "sync", [](int descriptor) { return fsync(descriptor) == 0; });
}

absl::Status remove_tree(const fs::path& path) {
  std::error_code error;
  fs::remove_all(path, error);
  return error ? make_file_error(error.value(), "remove", path) : absl::OkStatus();
}

absl::StatusOr<std::shared_ptr<const Checkpoint>> open_checkpoint(
    fs::path directory, StorageState state, std::shared_ptr<DirectoryRemover> remover) {
  auto checkpoint = std::make_shared<DirectoryCheckpoint>(std::move(directory), std::move(state),
                                                          std::move(remover));
  if (absl::Status status = checkpoint->list_files(); !status.ok()) {
    return status;
  }
  return checkpoint;
}

absl::Status StagingDirectory::reset_files(const CheckpointManifest& manifest) {
  absl::Status status = remove_tree(path_);
  if (std::error_code error; status.ok() && !fs::create_directory(path_, error)) {
    status = make_file_error(error.value(), "create", path_);
  }
  for (auto file = manifest.files.begin(); status.ok() && file != manifest.files.end(); ++file) {
    status = write_file(path_ / file->name, 0, {});
  }
  return status.ok() ? write_file(path_ / manifest_file_name, 0, encode(manifest)) : status;
}

absl::StatusOr<std::uint64_t> StagingDirectory::begin(const CheckpointManifest& manifest) {
  manifest_.reset();
  for (const CheckpointFile& file : manifest.files) {
    if (!is_valid_file_name(file.name)) {
      return absl::InvalidArgumentError("checkpoint manifest has an invalid file name");
    }
  }
  std::ostringstream staged_manifest;
  staged_manifest << std::ifstream(path_ / manifest_file_name, std::ios::binary).rdbuf();
  if (staged_manifest.view() != encode(manifest)) {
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
  const std::uint64_t total_size = manifest_ ? manifest_->get_total_size() : 0;
  if (offset != staged_size_ || offset + chunk.size() > total_size) {
    return absl::InvalidArgumentError(
        fmt::format("chunk with offset={} size={} does not continue staged_size={} of {}", offset,
                    chunk.size(), staged_size_, total_size));
  }
  while (!chunk.empty()) {
    const auto [file, file_offset] = locate_offset(*manifest_, staged_size_);
    const std::string_view part = chunk.substr(0, file.size - file_offset);
    if (absl::Status status = write_file(path_ / file.name, file_offset, part); !status.ok()) {
      return status;
    }
    staged_size_ += part.size();
    chunk.remove_prefix(part.size());
  }
  return absl::OkStatus();
}

absl::StatusOr<StorageState> StagingDirectory::finish() {
  const std::optional<CheckpointManifest> manifest = std::exchange(manifest_, std::nullopt);
  if (!manifest || staged_size_ != manifest->get_total_size()) {
    return absl::DataLossError(
        fmt::format("staged checkpoint is incomplete at staged_size={}", staged_size_));
  }
  absl::Status status = remove_tree(path_ / manifest_file_name);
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
