#include "storage/staging_directory.h"

#include <algorithm>
#include <cerrno>
#include <utility>

#include "common/status_macros.h"

namespace quorate {
namespace {

namespace fs = std::filesystem;

constexpr const char* manifest_file_name = "staged-manifest";
constexpr const char* donor_file_name = "staged-donor";
constexpr Duration idle_timeout = std::chrono::seconds(10);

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
         name != donor_file_name &&
         name.find_first_of(std::string_view("/\0", 2)) == std::string_view::npos;
}

}  // namespace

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

absl::Status StagingDirectory::record_donor(NodeId donor) const {
  QUORATE_RETURN_IF_ERROR(write_file(path_ / donor_file_name, 0, encode(donor)));
  QUORATE_RETURN_IF_ERROR(sync_path(path_ / donor_file_name));
  return sync_path(path_);
}

std::optional<StagedCheckpoint> StagingDirectory::read_staged_checkpoint() const {
  const auto manifest = decode_file<CheckpointManifest>(path_ / manifest_file_name);
  const auto donor = decode_file<NodeId>(path_ / donor_file_name);
  if (!manifest || !donor) {
    return std::nullopt;
  }
  return StagedCheckpoint{*donor, manifest->state.position.sequence_number,
                          measure_written_size(*manifest)};
}

std::uint64_t StagingDirectory::measure_written_size(const CheckpointManifest& manifest) const {
  std::uint64_t written_size = 0;
  for (const CheckpointFile& file : manifest.files) {
    std::error_code error;
    const std::uint64_t size = fs::file_size(path_ / file.name, error);
    written_size += error ? 0 : std::min(size, file.size);
    if (error || size < file.size) {
      break;
    }
  }
  return written_size;
}

// Each file is synced before the next one is written, so only the last one is in doubt.
absl::StatusOr<std::uint64_t> StagingDirectory::recover_files(const CheckpointManifest& manifest) {
  const std::uint64_t written_size = measure_written_size(manifest);
  if (written_size == 0) {
    return 0;
  }
  const std::size_t file_index = index_.find_file_index(written_size - 1);
  const fs::path path = path_ / manifest.files[file_index].name;
  if (written_size == index_.get_start_offset(file_index + 1) && engine_.verify_file(path).ok() &&
      sync_path(path).ok()) {
    return written_size;
  }
  QUORATE_RETURN_IF_ERROR(remove_tree(path));
  QUORATE_RETURN_IF_ERROR(write_file(path, 0, {}));
  QUORATE_RETURN_IF_ERROR(sync_path(path_));
  return index_.get_start_offset(file_index);
}

std::optional<SequenceNumber> StagingDirectory::read_staged_sequence_number() const {
  if (std::error_code ignored; !fs::exists(path_, ignored)) {
    return std::nullopt;
  }
  const auto manifest = decode_file<CheckpointManifest>(path_ / manifest_file_name);
  return manifest ? manifest->state.position.sequence_number : SequenceNumber{};
}

void StagingDirectory::remove_if_superseded(SequenceNumber applied_sequence_number) {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (lock && staged_sequence_number_ && *staged_sequence_number_ <= applied_sequence_number &&
      (!last_use_time_ || SystemClock().get_monotonic_time() - *last_use_time_ > idle_timeout)) {
    wait_for_verification();
    discard_combination();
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
  if (manifest_ == manifest && !was_removed && measure_written_size(manifest) == staged_size_) {
    if (staged_size_ == index_.get_total_size()) {
      verify_remaining_files(manifest);
    }
    return staged_size_;
  }
  discard_combination();
  manifest_.reset();
  verified_file_count_ = 0;
  verification_status_ = absl::OkStatus();
  for (const CheckpointFile& file : manifest.files) {
    if (!is_valid_file_name(file.name)) {
      return absl::InvalidArgumentError("checkpoint manifest has an invalid file name");
    }
  }
  if (read_whole_file(path_ / manifest_file_name) != encode(manifest)) {
    if (absl::Status status = reset_files(manifest); !status.ok()) {
      return status;
    }
  }
  index_ = StreamIndex(manifest);
  QUORATE_DECLARE_OR_RETURN(recovered_size, recover_files(manifest));
  staged_size_ = recovered_size;
  manifest_ = manifest;
  return staged_size_;
}

absl::Status StagingDirectory::append_chunk(std::uint64_t offset, std::string_view chunk) {
  const std::scoped_lock lock(mutex_);
  last_use_time_ = SystemClock().get_monotonic_time();
  const std::uint64_t total_size = manifest_ ? index_.get_total_size() : 0;
  if (offset != staged_size_ || offset + chunk.size() > total_size) {
    return absl::InvalidArgumentError(
        fmt::format("chunk with offset={} size={} does not continue staged_size={} of {}", offset,
                    chunk.size(), staged_size_, total_size));
  }
  while (!chunk.empty()) {
    const std::size_t file_index = index_.find_file_index(staged_size_);
    const CheckpointFile& file = manifest_->files[file_index];
    const std::uint64_t file_offset = staged_size_ - index_.get_start_offset(file_index);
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
  const std::size_t complete_file_count = index_.find_file_index(staged_size_);
  if (index_.get_start_offset(complete_file_count) -
          index_.get_start_offset(verified_file_count_) >=
      verification_batch_size_) {
    wait_for_verification();
    const auto batch =
        std::span(manifest_->files).first(complete_file_count).subspan(verified_file_count_);
    std::vector<CheckpointFile> files(batch.begin(), batch.end());
    verified_file_count_ = complete_file_count;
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

void StagingDirectory::verify_remaining_files(const CheckpointManifest& manifest) {
  wait_for_verification();
  verification_status_.Update(
      verify_files(engine_, path_, std::span(manifest.files).subspan(verified_file_count_)));
  verified_file_count_ = manifest.files.size();
}

absl::StatusOr<bool> StagingDirectory::combine_increment(
    std::shared_ptr<Database> database, const std::optional<DataChecksum>& expected_checksum) {
  const std::scoped_lock lock(mutex_);
  last_use_time_ = SystemClock().get_monotonic_time();
  if (!manifest_ || !staged_sequence_number_ || get_missing_size() > 0) {
    return absl::DataLossError(
        fmt::format("staged checkpoint is incomplete at staged_size={}", staged_size_));
  }
  if (!combination_) {
    verify_remaining_files(*manifest_);
    QUORATE_RETURN_IF_ERROR(verification_status_);
    combination_.emplace(
        [database = std::move(database), directory = get_combination_path(),
         increment_path = path_ / format_increment_name(manifest_->get_base_sequence_number())](
            const std::stop_token& stop_token) {
          return database->write_combination(increment_path, directory, stop_token);
        });
  }
  const absl::StatusOr<std::optional<DataChecksum>> result = combination_->get_result();
  const std::optional<DataChecksum> checksum = result.value_or(std::nullopt);
  if (result.ok() && (!checksum || !expected_checksum || checksum == expected_checksum)) {
    return has_expected_checksum_ = checksum && expected_checksum;
  }
  discard_combination();
  QUORATE_RETURN_IF_ERROR(result.status());
  return absl::DataLossError(
      fmt::format("the combined files have hash={:016x} row_count={}, but the donor's have "
                  "hash={:016x} row_count={}",
                  checksum.value().hash, checksum.value().row_count, expected_checksum.value().hash,
                  expected_checksum.value().row_count));
}

void StagingDirectory::discard_combination() {
  has_expected_checksum_ = false;
  if (combination_) {
    combination_.reset();
    remover_.remove_directory(get_combination_path());
  }
}

// A crash leaves at most a directory without manifest_file_name, in which no transfer resumes.
absl::Status StagingDirectory::replace_files_with_combination() {
  absl::Status status = absl::DataLossError("the checksum of the combined files is not confirmed");
  if (has_expected_checksum_) {
    remover_.remove_directory(path_);
    std::error_code error;
    fs::rename(get_combination_path(), path_, error);
    status = error ? make_file_error(error.value(), "rename", get_combination_path())
                   : sync_path(path_.parent_path());
  }
  discard_combination();
  return status;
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
  verify_remaining_files(*manifest);
  absl::Status status = verification_status_;
  status.Update(remove_tree(path_ / manifest_file_name));
  status.Update(remove_tree(path_ / donor_file_name));
  status.Update(sync_path(path_));
  if (manifest->get_base_sequence_number()) {
    status.Update(replace_files_with_combination());
  }
  if (!status.ok()) {
    return absl::DataLossError(status.message());
  }
  return manifest->state;
}

}  // namespace quorate
