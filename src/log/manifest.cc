#include "log/manifest.h"

#include <fmt/ranges.h>

#include "common/framed_record.h"

namespace quorate::log_format {
namespace {

constexpr std::array<std::string_view, 2> file_names = {"manifest-a", "manifest-b"};

struct ManifestRecord {
  std::uint64_t generation = 0;
  std::uint64_t file_identity = 0;
  Manifest manifest;

  void serialize(auto& archive) { archive(generation, file_identity, manifest); }
};

}  // namespace

absl::StatusOr<ManifestStore::LoadResult> ManifestStore::load(FileSystem& file_system,
                                                              AccessMode access_mode) {
  const bool is_read_only = access_mode == AccessMode::read_only;
  LoadResult result;
  std::vector<std::string> errors;
  std::size_t newest_index = 0;
  for (std::size_t index = 0; index < files_.size(); ++index) {
    const std::string path = file_system.get_path(file_names[index]);
    auto opened = file_system.open_file(
        file_names[index], is_read_only ? OpenMode::existing : OpenMode::create_if_missing);
    if (is_read_only && absl::IsNotFound(opened.status())) {
      errors.push_back(fmt::format("\"{}\" is missing", path));
      continue;
    }
    QUORATE_DECLARE_OR_RETURN(file, std::move(opened));
    QUORATE_DECLARE_OR_RETURN(identity, file->get_identity());
    files_[index] = {file, identity};
    auto record = read_record<ManifestRecord>(*file, 0, path, format_version);
    if (absl::IsDataLoss(record.status())) {
      errors.emplace_back(record.status().message());
      continue;
    }
    QUORATE_RETURN_IF_ERROR(record.status());
    if (record->generation > generation_) {
      generation_ = record->generation;
      newest_index = index;
      result.manifest = std::move(record->manifest);
    }
    if (record->file_identity != identity) {
      result.is_copy = true;
      result.description =
          fmt::format("\"{}\" is a copy: its inode number or birth time has changed", path);
    }
  }
  if (!result.manifest) {
    result.description = fmt::to_string(fmt::join(errors, "; "));
  }
  if (is_read_only) {
    return result;
  }
  // After a process crash, the newest manifest may exist only in the page cache.
  std::swap(files_[newest_index], files_.back());
  QUORATE_RETURN_IF_ERROR(files_.back().file->sync());
  QUORATE_RETURN_IF_ERROR(file_system.sync_directory());
  return result;
}

absl::Status ManifestStore::store(const Manifest& manifest) {
  ++generation_;
  if (absl::IsResourceExhausted(failure_)) {
    failure_ = absl::OkStatus();
  }
  for (std::size_t count = 0; failure_.ok() && count < files_.size(); ++count) {
    const auto& [file, identity] = files_.front();
    const std::string body = encode(generation_, identity, manifest);
    failure_ = overwrite_record(*file, make_record_prefix(body, format_version), body);
    if (failure_.ok()) {
      failure_ = file->sync();
      ++sync_count_;
    }
    // A file that may be torn stays the first to be written.
    if (failure_.ok()) {
      std::swap(files_.front(), files_.back());
    }
  }
  return failure_;
}

absl::Status ManifestStore::check_paths() const {
  for (const auto& [file, identity] : files_) {
    QUORATE_RETURN_IF_ERROR(file->check_path());
  }
  return absl::OkStatus();
}

}  // namespace quorate::log_format
