#include "storage/directory_checkpoint.h"

#include <algorithm>

#include "common/random.h"
#include "common/status_macros.h"

namespace quorate {
namespace {

namespace fs = std::filesystem;

constexpr const char* lease_file_name = "lease";
constexpr const char* checksum_file_name = "checksum";
// Verification runs at most this far ahead of the reads.
constexpr std::size_t max_verification_count = 3;
constexpr std::uint64_t max_verification_lead = std::uint64_t{64} << 20U;

struct LeaseRecord {
  NodeId recipient;
  CheckpointManifest manifest;
  std::uint64_t first_table_file_index = 0;

  void serialize(auto& archive) { archive(recipient, manifest, first_table_file_index); }
};

}  // namespace

absl::StatusOr<std::shared_ptr<DirectoryCheckpoint>> DirectoryCheckpoint::open(
    fs::path directory, StorageState state, std::span<const std::string> live_file_names,
    std::shared_ptr<BackgroundIo> io, FileVerifier verify_file) {
  std::shared_ptr<DirectoryCheckpoint> checkpoint(
      new DirectoryCheckpoint(std::move(directory), std::move(io), std::move(verify_file)));
  CheckpointManifest& manifest = checkpoint->manifest_;
  manifest = {.checkpoint_id = generate_random_id(), .state = std::move(state)};
  try {
    for (const fs::directory_entry& entry : fs::directory_iterator(checkpoint->directory_)) {
      manifest.files.push_back({entry.path().filename(), entry.file_size(),
                                entry.last_write_time().time_since_epoch().count()});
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
  checkpoint->index_ = StreamIndex(manifest);
  return checkpoint;
}

bool DirectoryCheckpoint::has_lease(const fs::path& directory) {
  std::error_code ignored;
  return fs::exists(directory / lease_file_name, ignored);
}

std::pair<NodeId, std::shared_ptr<DirectoryCheckpoint>> DirectoryCheckpoint::reopen(
    fs::path directory, std::shared_ptr<BackgroundIo> io, FileVerifier verify_file) {
  std::optional<LeaseRecord> record = decode_file<LeaseRecord>(directory / lease_file_name);
  std::shared_ptr<DirectoryCheckpoint> checkpoint(
      new DirectoryCheckpoint(std::move(directory), std::move(io), std::move(verify_file)));
  if (!record) {
    return {};
  }
  checkpoint->stored_checksum_ =
      decode_file<DataChecksum>(checkpoint->directory_ / checksum_file_name);
  if (record->manifest.get_base_sequence_number() && !checkpoint->stored_checksum_) {
    return {};
  }
  checkpoint->manifest_ = std::move(record->manifest);
  checkpoint->index_ = StreamIndex(checkpoint->manifest_);
  checkpoint->first_table_file_index_ = record->first_table_file_index;
  // A power loss may have undone some of the removals before the last one.
  std::size_t released_file_count = checkpoint->manifest_.files.size();
  std::error_code ignored;
  while (released_file_count > 0 &&
         fs::exists(checkpoint->get_file_path(released_file_count - 1), ignored)) {
    --released_file_count;
  }
  checkpoint->release_prefix(checkpoint->index_.get_start_offset(released_file_count));
  return {record->recipient, std::move(checkpoint)};
}

DirectoryCheckpoint::~DirectoryCheckpoint() {
  checksum_.reset();
  verifications_.clear();
  if (!is_kept_) {
    background_io_->remover.remove_directory(directory_);
  }
}

void DirectoryCheckpoint::start_checksum(std::shared_ptr<const Snapshot> stored_rows,
                                         int thread_count) {
  checksum_.emplace([stored_rows = std::move(stored_rows), thread_count,
                     path = directory_ / checksum_file_name](const std::stop_token& stop_token) {
    absl::StatusOr<DataChecksum> checksum =
        compute_stored_checksum(*stored_rows, thread_count, stop_token);
    // A lost or damaged file costs the joiner another snapshot, after a restart of this process.
    if (checksum.ok() && write_file(path, 0, encode(*checksum)).ok()) {
      sync_path(path).IgnoreError();
      sync_path(path.parent_path()).IgnoreError();
    }
    return checksum;
  });
}

absl::StatusOr<std::optional<DataChecksum>> DirectoryCheckpoint::get_checksum() const {
  if (stored_checksum_) {
    return stored_checksum_;
  }
  return checksum_ ? checksum_->get_result() : Checkpoint::get_checksum();
}

absl::Status DirectoryCheckpoint::store_lease(NodeId recipient) {
  const fs::path path = directory_ / lease_file_name;
  absl::Status status =
      write_file(path, 0, encode(LeaseRecord{recipient, manifest_, first_table_file_index_}));
  for (const fs::path& synced_path : {path, directory_, directory_.parent_path()}) {
    status.Update(sync_path(synced_path));
  }
  return status;
}

absl::StatusOr<std::string> DirectoryCheckpoint::read_chunk(std::uint64_t offset,
                                                            std::size_t max_size) const {
  if (offset >= index_.get_total_size()) {
    return absl::OutOfRangeError(
        fmt::format("offset={} is not below checkpoint size={}", offset, index_.get_total_size()));
  }
  const std::scoped_lock lock(mutex_);
  if (offset < get_released_size()) {
    return absl::NotFoundError(fmt::format(
        "offset={} of the checkpoint was released, after its transfer or for lack of disk space",
        offset));
  }
  const std::size_t file_index = index_.find_file_index(offset);
  start_verifications(file_index, offset);
  const fs::path path = get_file_path(file_index);
  const std::uint64_t remaining_size = index_.get_start_offset(file_index + 1) - offset;
  QUORATE_DECLARE_OR_RETURN(chunk, read_file(path, offset - index_.get_start_offset(file_index),
                                             std::min<std::uint64_t>(max_size, remaining_size)));
  if (chunk.empty()) {
    return absl::DataLossError(fmt::format("{} is truncated", path.string()));
  }
  if (chunk.size() == remaining_size) {
    QUORATE_RETURN_IF_ERROR(verifications_.at(file_index).get());
    if (background_io_->bypasses_page_cache) {
      QUORATE_RETURN_IF_ERROR(drop_from_page_cache(path));
    }
  }
  return chunk;
}

void DirectoryCheckpoint::start_verifications(std::size_t file_index, std::uint64_t offset) const {
  const std::size_t end_index =
      std::min({manifest_.files.size(), file_index + max_verification_count,
                index_.find_file_index(offset + max_verification_lead) + 1});
  for (; file_index < end_index; ++file_index) {
    if (!verifications_.contains(file_index)) {
      verifications_[file_index] =
          std::async(std::launch::async, verify_file_, get_file_path(file_index));
    }
  }
}

void DirectoryCheckpoint::release_prefix(std::uint64_t size) {
  if (checksum_ && size >= index_.get_total_size()) {
    checksum_->cancel_computation();
  }
  const std::scoped_lock lock(mutex_);
  for (const std::size_t end_index = index_.find_file_index(size); released_file_count_ < end_index;
       ++released_file_count_) {
    // This waits for a verification, which would take the missing file for damage.
    verifications_.erase(released_file_count_);
    background_io_->remover.remove_file(get_file_path(released_file_count_));
  }
}

std::uint64_t DirectoryCheckpoint::measure_replaced_size(const fs::path& database_directory) const {
  const std::scoped_lock lock(mutex_);
  std::uint64_t size = 0;
  for (std::size_t index = std::max(released_file_count_.load(), first_table_file_index_);
       index < manifest_.files.size(); ++index) {
    const CheckpointFile& file = manifest_.files[index];
    if (std::error_code ignored;
        !fs::equivalent(get_file_path(index), database_directory / file.name, ignored)) {
      size += file.size;
    }
  }
  return size;
}

}  // namespace quorate
