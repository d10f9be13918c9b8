#include "support/memory_storage.h"

#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>
#include <ranges>

#include <xxhash.h>

#include "common/assert.h"
#include "storage/expiry_history.h"
#include "storage/staged_rows.h"

namespace quorate {
namespace {

struct Version {
  SequenceNumber sequence_number;
  WallTime expiry;
  // Nullopt for a removal.
  std::optional<std::string> value;

  void serialize(auto& archive) { archive(sequence_number, expiry, value); }
};

// Append-only, so a snapshot is a reference to it and a sequence number.
struct VersionTable {
  mutable std::mutex mutex;
  std::map<std::string, std::vector<Version>, std::less<>> versions_by_key;
};

struct MemoryImage {
  StorageState state;
  std::map<std::string, std::vector<Version>, std::less<>> versions_by_key;

  void serialize(auto& archive) { archive(state, versions_by_key); }
};

class MemorySnapshot final : public Snapshot {
 public:
  // Without `history`, reads it from the table, which fails if it is malformed.
  static absl::StatusOr<std::shared_ptr<const MemorySnapshot>> create_snapshot(
      const std::shared_ptr<VersionTable>& table, const StorageState& state,
      SequenceNumber catalog_version, std::shared_ptr<const ExpiryHistory> history) {
    if (history == nullptr) {
      auto loaded_history =
          ExpiryHistory::load(MemorySnapshot(table, state, catalog_version, nullptr));
      if (!loaded_history.ok()) {
        return loaded_history.status();
      }
      history = *std::move(loaded_history);
    }
    return std::make_shared<MemorySnapshot>(table, state, catalog_version, std::move(history));
  }

  MemorySnapshot(std::shared_ptr<VersionTable> table, StorageState state,
                 SequenceNumber catalog_version, std::shared_ptr<const ExpiryHistory> history)
      : table_(std::move(table)), state_(std::move(state)), catalog_version_(catalog_version) {
    if (history != nullptr) {
      expiry_ = {std::move(history), state_.get_expiry_clock()};
    }
  }

  [[nodiscard]] SequenceNumber get_sequence_number() const override {
    return state_.position.sequence_number;
  }
  [[nodiscard]] WallTime get_expiry_clock() const override { return state_.get_expiry_clock(); }
  [[nodiscard]] WallTime get_expiry_pause_time() const override {
    return expiry_.history->get_pause_time();
  }
  [[nodiscard]] std::optional<SequenceNumber> get_catalog_version() const override {
    return catalog_version_;
  }
  [[nodiscard]] absl::StatusOr<RowVersion> get(std::string_view key,
                                               std::string* value) const override {
    const std::scoped_lock lock(table_->mutex);
    const auto found = table_->versions_by_key.find(key);
    const Version* version =
        found == table_->versions_by_key.end() ? nullptr : find_visible(key, found->second);
    if (version == nullptr) {
      return RowVersion{};
    }
    if (value != nullptr) {
      *value = *version->value;
    }
    return resolve_version(key, *version);
  }
  [[nodiscard]] std::unique_ptr<RowIterator> scan(KeyRange range,
                                                  ScanDirection direction) const override {
    return std::make_unique<Iterator>(*this, range, direction);
  }
  [[nodiscard]] std::uint64_t estimate_size(KeyRange range) const override {
    std::uint64_t size = 0;
    for (Iterator rows(*this, range, ScanDirection::forward);
         const StoredRow* row = rows.read_next();) {
      size += row->key.size() + row->value.size();
    }
    return size;
  }

  [[nodiscard]] const StorageState& get_state() const { return state_; }
  [[nodiscard]] const std::shared_ptr<VersionTable>& get_table() const { return table_; }
  [[nodiscard]] const ExpiryState& get_expiry_state() const { return expiry_; }
  [[nodiscard]] MemoryImage make_image() const {
    MemoryImage image{.state = state_};
    const std::scoped_lock lock(table_->mutex);
    for (const auto& [key, versions] : table_->versions_by_key) {
      if (const Version* version = find_visible(key, versions)) {
        image.versions_by_key.try_emplace(image.versions_by_key.end(), key, 1, *version);
      }
    }
    return image;
  }

 private:
  class Iterator final : public RowIterator {
   public:
    Iterator(const MemorySnapshot& snapshot, KeyRange range, ScanDirection direction)
        : snapshot_(snapshot), begin_(range.begin), end_(range.end), direction_(direction) {}

    const StoredRow* read_next() override {
      const std::scoped_lock lock(snapshot_.table_->mutex);
      const auto& table = snapshot_.table_->versions_by_key;
      while (begin_ < end_) {
        auto found = table.lower_bound(begin_);
        if (found == table.end() || found->first >= end_) {
          break;
        }
        if (direction_ == ScanDirection::forward) {
          begin_.assign(found->first).push_back('\0');
        } else {
          found = std::prev(table.lower_bound(end_));
          end_ = found->first;
        }
        if (const Version* version = snapshot_.find_visible(found->first, found->second)) {
          value_ = *version->value;
          row_ = {found->first, value_, snapshot_.resolve_version(found->first, *version)};
          return &row_;
        }
      }
      return nullptr;
    }
    [[nodiscard]] absl::Status get_status() const override { return absl::OkStatus(); }

   private:
    const MemorySnapshot& snapshot_;
    // The part of the range that has not been passed.
    std::string begin_;
    std::string end_;
    ScanDirection direction_;
    std::string value_;
    StoredRow row_;
  };

  [[nodiscard]] RowVersion resolve_version(std::string_view key, const Version& version) const {
    return expiry_.history->resolve_version(key, {version.sequence_number, version.expiry});
  }
  [[nodiscard]] const Version* find_visible(std::string_view key,
                                            const std::vector<Version>& versions) const {
    const auto after =
        std::ranges::upper_bound(versions, get_sequence_number(), {}, &Version::sequence_number);
    if (after == versions.begin()) {
      return nullptr;
    }
    const Version& version = *std::prev(after);
    return version.value && expiry_.is_live(key, {version.sequence_number, version.expiry})
               ? &version
               : nullptr;
  }

  std::shared_ptr<VersionTable> table_;
  StorageState state_;
  SequenceNumber catalog_version_;
  ExpiryState expiry_;
};

std::shared_ptr<const MemorySnapshot> load_image(MemoryImage image) {
  auto table = std::make_shared<VersionTable>();
  table->versions_by_key = std::move(image.versions_by_key);
  return MemorySnapshot::create_snapshot(table, image.state, image.state.position.sequence_number,
                                         nullptr)
      .value();
}

std::uint64_t compute_checkpoint_id(std::string_view bytes) {
  return XXH3_64bits(bytes.data(), bytes.size());
}

class MemoryCheckpoint final : public Checkpoint,
                               public std::enable_shared_from_this<MemoryCheckpoint> {
 public:
  // keep_for_restart() adds the checkpoint to kept_checkpoints.
  MemoryCheckpoint(const MemorySnapshot& snapshot, std::vector<LeasedCheckpoint>& kept_checkpoints)
      : kept_checkpoints_(kept_checkpoints),
        bytes_(encode(snapshot.make_image())),
        manifest_{compute_checkpoint_id(bytes_), snapshot.get_state(), {{"image", bytes_.size()}}} {
  }

  [[nodiscard]] const CheckpointManifest& get_manifest() const override { return manifest_; }
  [[nodiscard]] absl::StatusOr<std::string> read_chunk(std::uint64_t offset,
                                                       std::size_t max_size) const override {
    if (offset >= bytes_.size()) {
      return absl::OutOfRangeError(
          fmt::format("offset={} is not below checkpoint size={}", offset, bytes_.size()));
    }
    if (offset < released_size_) {
      return absl::NotFoundError(fmt::format("offset={} has been released", offset));
    }
    return bytes_.substr(offset, max_size);
  }
  // Releases every byte that a file boundary could, so that simulations cover the worst case.
  void release_prefix(std::uint64_t size) override {
    released_size_ = std::max(released_size_.load(), size);
  }
  [[nodiscard]] std::uint64_t get_released_size() const override { return released_size_; }
  absl::Status store_lease(NodeId recipient) override {
    recipient_ = recipient;
    return absl::OkStatus();
  }
  void keep_for_restart() override {
    kept_checkpoints_.push_back({recipient_, shared_from_this()});
  }

 private:
  std::vector<LeasedCheckpoint>& kept_checkpoints_;
  NodeId recipient_;
  std::string bytes_;
  CheckpointManifest manifest_;
  std::atomic<std::uint64_t> released_size_ = 0;
};

void apply_mutation(VersionTable& table, const Mutation& mutation, SequenceNumber sequence_number) {
  if (mutation.kind == MutationKind::discard_range) {
    for (auto row = table.versions_by_key.lower_bound(mutation.key);
         row != table.versions_by_key.end() && row->first < mutation.value; ++row) {
      row->second.push_back({sequence_number, no_expiry, std::nullopt});
    }
    return;
  }
  Version version{sequence_number, mutation.expiry, std::nullopt};
  if (mutation.kind == MutationKind::put) {
    version.value = mutation.value;
  }
  table.versions_by_key[std::string(mutation.key)].push_back(std::move(version));
}

class MemoryStorageImplementation final : public MemoryStorage {
 public:
  explicit MemoryStorageImplementation(MemoryImage image) { reset(std::move(image)); }

  absl::Status apply(std::span<const CommittedMutations> commits,
                     const StorageState& state) override {
    const std::scoped_lock lock(mutex_);
    const std::shared_ptr<VersionTable> table = applied_->get_table();
    std::unique_lock table_lock(table->mutex);
    std::shared_ptr<const ExpiryHistory> history = applied_->get_expiry_state().history;
    ExpiryTimeRecorder recorder(history->get_pause_time());
    SequenceNumber catalog_version = *applied_->get_catalog_version();
    SequenceNumber previous = applied_->get_sequence_number();
    for (const CommittedMutations& commit : commits) {
      QUORATE_ASSERT(commit.sequence_number > previous, "sequence_number={} is not after {}",
                     commit.sequence_number, previous);
      previous = commit.sequence_number;
      for (Mutation mutation : MutationReader(commit.mutations)) {
        if (mutation.key.starts_with(expiry_history_prefix)) {
          recorder.append_expiry_time(mutation, commit.expiry_clock);
          history = nullptr;
        }
        apply_mutation(*table, mutation, commit.sequence_number);
        if (mutation.key.starts_with(catalog_key_prefix)) {
          catalog_version = commit.sequence_number;
        }
      }
    }
    QUORATE_ASSERT(state.position.sequence_number >= previous, "position={} is before {}",
                   state.position, previous);
    table_lock.unlock();
    const auto snapshot =
        MemorySnapshot::create_snapshot(table, state, catalog_version, std::move(history));
    applied_ = snapshot.value_or(applied_);
    return snapshot.status();
  }

  // Unlike DiskStorage, it copies the rows at once.
  absl::Status apply_staged_mutations(StagedMutations staged, const StorageState& state) override {
    const SequenceNumber sequence_number = state.position.sequence_number;
    const absl::StatusOr<std::string> mutations =
        StagedRows(std::move(staged), get_snapshot(), sequence_number).read_all_mutations();
    return mutations.ok()
               ? apply({{{sequence_number, *mutations, state.get_expiry_clock()}}}, state)
               : mutations.status();
  }

  [[nodiscard]] std::shared_ptr<const Snapshot> get_snapshot() const override {
    const std::scoped_lock lock(mutex_);
    return applied_;
  }
  [[nodiscard]] StorageState get_applied_state() const override {
    const std::scoped_lock lock(mutex_);
    return applied_->get_state();
  }
  [[nodiscard]] LogPosition get_flushed_position() const override {
    const std::scoped_lock lock(mutex_);
    return flushed_->get_state().position;
  }
  void request_flush() override {
    const std::scoped_lock lock(mutex_);
    requested_flush_ = applied_;
  }
  absl::Status flush() override {
    request_flush();
    complete_requested_flush();
    return absl::OkStatus();
  }
  void set_flush_limit(SequenceNumber sequence_number) override {
    const std::scoped_lock lock(mutex_);
    flush_limit_ = sequence_number;
  }
  [[nodiscard]] StorageStatistics get_statistics() const override { return {}; }

  absl::StatusOr<std::shared_ptr<Checkpoint>> create_checkpoint() override {
    // A single-threaded caller cannot wait for the flush limit, so that flush may complete later.
    flush().IgnoreError();
    const std::scoped_lock lock(mutex_);
    return std::make_shared<MemoryCheckpoint>(*applied_, kept_checkpoints_);
  }
  std::vector<LeasedCheckpoint> take_leased_checkpoints() override {
    return std::exchange(kept_checkpoints_, {});
  }
  absl::Status record_staging_donor(NodeId donor) override {
    staging_donor_ = donor;
    return absl::OkStatus();
  }
  [[nodiscard]] std::optional<StagedCheckpoint> read_staged_checkpoint() const override {
    if (staged_bytes_.empty()) {
      return std::nullopt;
    }
    return StagedCheckpoint{staging_donor_, staged_manifest_.state.position.sequence_number,
                            staged_bytes_.size()};
  }
  absl::StatusOr<std::uint64_t> begin_staging(const CheckpointManifest& manifest) override {
    if (manifest != staged_manifest_) {
      staged_manifest_ = manifest;
      staged_bytes_.clear();
    }
    return staged_bytes_.size();
  }
  absl::Status stage_chunk(std::uint64_t offset, std::string_view chunk) override {
    if (offset != staged_bytes_.size() ||
        offset + chunk.size() > staged_manifest_.get_total_size()) {
      return absl::InvalidArgumentError(
          fmt::format("chunk with offset={} size={} does not continue staged_size={} of {}", offset,
                      chunk.size(), staged_bytes_.size(), staged_manifest_.get_total_size()));
    }
    staged_bytes_.append(chunk);
    return absl::OkStatus();
  }
  absl::Status install_staged_checkpoint() override {
    const std::string bytes = std::exchange(staged_bytes_, {});
    if (compute_checkpoint_id(bytes) != std::exchange(staged_manifest_, {}).checkpoint_id) {
      return absl::DataLossError("staged checkpoint does not match its manifest");
    }
    reset(decode<MemoryImage>(bytes));
    return absl::OkStatus();
  }
  absl::Status discard_all() override {
    reset({});
    return absl::OkStatus();
  }

  bool complete_requested_flush() override {
    const std::scoped_lock lock(mutex_);
    if (!requested_flush_ ||
        (flush_limit_ && requested_flush_->get_sequence_number() > *flush_limit_)) {
      return false;
    }
    flushed_ = std::exchange(requested_flush_, nullptr);
    return true;
  }
  [[nodiscard]] bool exceeds_flush_limit() const override {
    const std::scoped_lock lock(mutex_);
    return flush_limit_ && applied_->get_sequence_number() > *flush_limit_;
  }
  void drop_unflushed_state() override {
    reset(make_flushed_image());
    const std::scoped_lock lock(mutex_);
    flush_limit_.reset();
  }
  [[nodiscard]] std::unique_ptr<MemoryStorage> copy_flushed_state() const override {
    return std::make_unique<MemoryStorageImplementation>(make_flushed_image());
  }

 private:
  [[nodiscard]] MemoryImage make_flushed_image() const {
    const std::scoped_lock lock(mutex_);
    return flushed_->make_image();
  }
  void reset(MemoryImage image) {
    const std::scoped_lock lock(mutex_);
    applied_ = flushed_ = load_image(std::move(image));
    requested_flush_.reset();
  }

  mutable std::mutex mutex_;
  std::shared_ptr<const MemorySnapshot> applied_;
  std::shared_ptr<const MemorySnapshot> flushed_;
  std::shared_ptr<const MemorySnapshot> requested_flush_;
  std::optional<SequenceNumber> flush_limit_;
  CheckpointManifest staged_manifest_;
  std::string staged_bytes_;
  NodeId staging_donor_;
  std::vector<LeasedCheckpoint> kept_checkpoints_;
};

}  // namespace

std::unique_ptr<MemoryStorage> make_memory_storage() {
  return std::make_unique<MemoryStorageImplementation>(MemoryImage{});
}

}  // namespace quorate
