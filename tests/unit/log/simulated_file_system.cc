#include "simulated_file_system.h"

#include <algorithm>

#include <fmt/format.h>

namespace quorate::simulation {

class SimulatedFileSystem::SimulatedFile final : public File {
 public:
  explicit SimulatedFile(SimulatedFileSystem& owner)
      : owner_(owner), identity_(owner.random_.draw_bits()) {}

  absl::StatusOr<std::string> read(std::uint64_t offset, std::size_t max_size) override {
    std::string bytes = cached_.substr(std::min(offset, cached_.size()), max_size);
    owner_.read_bytes_ += bytes.size();
    return bytes;
  }

  absl::Status write(std::uint64_t offset, std::span<const std::string_view> parts) override {
    if (absl::Status status = owner_.begin_modification(); !status.ok()) {
      return status;
    }
    const std::uint64_t max_size = cached_.size() + owner_.get_disk_space()->free_bytes;
    for (const std::string_view part : parts) {
      const std::string_view written = part.substr(0, max_size - std::min(offset, max_size));
      if (!written.empty()) {
        cached_.resize(std::max(cached_.size(), offset + written.size()));
        cached_.replace(offset, written.size(), written);
        mark_dirty(offset, offset + written.size());
      }
      if (written.size() < part.size()) {
        return absl::ResourceExhaustedError("write: no space left on the simulated device");
      }
      offset += part.size();
    }
    return absl::OkStatus();
  }

  absl::Status resize(std::uint64_t size) override {
    absl::Status status = owner_.begin_modification();
    if (status.ok() && size != cached_.size()) {
      mark_dirty(std::min(size, cached_.size()), std::max(size, cached_.size()));
      cached_.resize(size);
    }
    return status;
  }

  absl::Status sync() override {
    ++owner_.sync_count_;
    absl::Status status = owner_.begin_modification();
    if (!status.ok()) {
      return status;
    }
    if (owner_.defers_syncs_) {
      durable_ = std::exchange(deferred_, cached_);
      return status;
    }
    durable_.resize(cached_.size());
    for (const std::uint64_t sector : dirty_sectors_) {
      persist_sector(sector);
    }
    dirty_sectors_.clear();
    return status;
  }

  absl::StatusOr<std::uint64_t> get_size() override { return cached_.size(); }
  absl::StatusOr<std::uint64_t> get_link_count() override {
    return std::ranges::count_if(owner_.directory_,
                                 [this](const auto& entry) { return entry.second.get() == this; });
  }
  absl::StatusOr<std::uint64_t> get_identity() override { return identity_; }
  void drop_cache(std::uint64_t /*offset*/, std::uint64_t /*size*/) override {}

  void lose_power(std::uint64_t survival_percent) {
    Random& random = owner_.random_;
    if (random.draw_percent(survival_percent)) {
      durable_.resize(random.draw_percent(survival_percent)
                          ? cached_.size()
                          : random.draw_between(std::min(cached_.size(), durable_.size()),
                                                std::max(cached_.size(), durable_.size())));
    }
    for (const std::uint64_t sector : dirty_sectors_) {
      if (random.draw_percent(survival_percent)) {
        persist_sector(sector);
      }
    }
    replace_contents(durable_);
  }

  void replace_contents(std::string contents) {
    cached_ = durable_ = std::move(contents);
    if (owner_.defers_syncs_) {
      deferred_ = durable_;
    }
    dirty_sectors_.clear();
  }
  [[nodiscard]] const std::string& get_cached_contents() const { return cached_; }
  [[nodiscard]] const std::string& get_durable_contents() const { return durable_; }

 private:
  static constexpr std::uint64_t sector_size = 512;

  void mark_dirty(std::uint64_t offset, std::uint64_t end_offset) {
    for (std::uint64_t sector = offset / sector_size; sector * sector_size < end_offset; ++sector) {
      const auto position = std::ranges::lower_bound(dirty_sectors_, sector);
      if (position == dirty_sectors_.end() || *position != sector) {
        dirty_sectors_.insert(position, sector);
      }
    }
  }

  void persist_sector(std::uint64_t sector) {
    const std::uint64_t offset = sector * sector_size;
    const std::uint64_t end_offset =
        std::min({offset + sector_size, cached_.size(), durable_.size()});
    if (offset < end_offset) {
      std::copy_n(cached_.data() + offset, end_offset - offset, durable_.data() + offset);
    }
  }

  SimulatedFileSystem& owner_;
  std::uint64_t identity_;
  std::string cached_;
  std::string durable_;
  std::string deferred_;
  std::vector<std::uint64_t> dirty_sectors_;
};

absl::Status SimulatedFileSystem::begin_modification() {
  if (!remaining_operation_count_) {
    return absl::OkStatus();
  }
  if (*remaining_operation_count_ == 0) {
    has_failed_ = true;
    return absl::UnavailableError("simulated I/O error");
  }
  --*remaining_operation_count_;
  return absl::OkStatus();
}

void SimulatedFileSystem::apply_operation(const DirectoryOperation& operation,
                                          Directory& directory) {
  const auto old_entry = directory.find(operation.old_name);
  if (old_entry != directory.end() && old_entry->second == operation.file) {
    directory.erase(old_entry);
  }
  if (!operation.new_name.empty()) {
    directory[operation.new_name] = operation.file;
  }
}

void SimulatedFileSystem::record_operation(DirectoryOperation operation) {
  apply_operation(operation, directory_);
  unsynced_operations_.push_back(std::move(operation));
}

absl::StatusOr<std::shared_ptr<File>> SimulatedFileSystem::open_file(std::string_view name,
                                                                     OpenMode mode) {
  if (const auto entry = directory_.find(name); entry != directory_.end()) {
    return entry->second;
  }
  if (mode == OpenMode::existing) {
    return absl::NotFoundError(fmt::format("open \"{}\": no such file", get_path(name)));
  }
  if (absl::Status status = begin_modification(); !status.ok()) {
    return status;
  }
  auto file = std::make_shared<SimulatedFile>(*this);
  record_operation({"", std::string(name), file});
  return file;
}

absl::Status SimulatedFileSystem::rename_file(std::string_view old_name,
                                              std::string_view new_name) {
  const auto entry = directory_.find(old_name);
  if (entry == directory_.end()) {
    return absl::NotFoundError(fmt::format("\"{}\": no such file", get_path(old_name)));
  }
  absl::Status status = begin_modification();
  if (status.ok()) {
    record_operation({std::string(old_name), std::string(new_name), entry->second});
  }
  return status;
}

absl::Status SimulatedFileSystem::remove_file(std::string_view name) {
  return rename_file(name, "");
}

absl::Status SimulatedFileSystem::sync_directory() {
  ++sync_count_;
  absl::Status status = begin_modification();
  if (status.ok()) {
    for (const DirectoryOperation& operation : std::exchange(unsynced_operations_, {})) {
      apply_operation(operation, durable_directory_);
    }
  }
  return status;
}

absl::StatusOr<std::vector<DirectoryEntry>> SimulatedFileSystem::list_files() {
  std::vector<DirectoryEntry> entries;
  for (const auto& [name, file] : directory_) {
    entries.push_back({name, file->get_cached_contents().size()});
  }
  return entries;
}

std::uint64_t SimulatedFileSystem::get_used_bytes() const {
  std::uint64_t used_bytes = 0;
  for (const auto& [name, file] : directory_) {
    used_bytes += file->get_cached_contents().size();
  }
  return used_bytes;
}

absl::StatusOr<DiskSpace> SimulatedFileSystem::get_disk_space() {
  return DiskSpace{capacity_, capacity_ - std::min(capacity_, get_used_bytes())};
}

std::string SimulatedFileSystem::get_path(std::string_view name) const {
  return std::string("log/").append(name);
}

void SimulatedFileSystem::lose_power() {
  static constexpr std::uint64_t survival_percents[] = {0, 0, 30, 70, 90};
  const std::uint64_t survival_percent = random_.draw_element(survival_percents);
  for (const DirectoryOperation& operation : std::exchange(unsynced_operations_, {})) {
    if (random_.draw_percent(survival_percent)) {
      apply_operation(operation, durable_directory_);
    }
  }
  directory_ = durable_directory_;
  for (const auto& [name, file] : directory_) {
    file->lose_power(survival_percent);
  }
}

SimulatedFileSystem::Contents SimulatedFileSystem::copy_contents() const {
  Contents contents;
  for (const auto& [name, file] : directory_) {
    contents[name] = file->get_cached_contents();
  }
  return contents;
}

SimulatedFileSystem::Contents SimulatedFileSystem::copy_durable_contents() const {
  Contents contents;
  for (const auto& [name, file] : durable_directory_) {
    contents[name] = file->get_durable_contents();
  }
  return contents;
}

void SimulatedFileSystem::restore_contents(const Contents& contents) {
  directory_.clear();
  roll_back_contents(contents);
}

void SimulatedFileSystem::roll_back_contents(const Contents& contents) {
  std::erase_if(directory_, [&](const auto& entry) { return !contents.contains(entry.first); });
  durable_directory_ = directory_;
  unsynced_operations_.clear();
  for (const auto& [name, bytes] : contents) {
    overwrite_file(name, bytes);
  }
}

void SimulatedFileSystem::overwrite_file(const std::string& name, std::string contents) {
  std::shared_ptr<SimulatedFile>& file = directory_[name];
  if (!file) {
    file = durable_directory_[name] = std::make_shared<SimulatedFile>(*this);
  }
  file->replace_contents(std::move(contents));
}

}  // namespace quorate::simulation
