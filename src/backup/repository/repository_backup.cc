#include "backup/repository/repository_backup.h"

#include <algorithm>
#include <deque>
#include <future>
#include <map>

#include "backup/repository/log_archive.h"
#include "server/errors.h"

namespace quorate {
namespace {

constexpr std::size_t read_ahead_count = 8;

// Calls `handle_object` in order, until it returns false. Its future throws as read_object() does.
void read_objects(
    const Repository& repository, const std::vector<std::string>& names,
    absl::FunctionRef<bool(const std::string& name, std::future<std::string>&)> handle_object) {
  std::deque<std::future<std::string>> reads;
  for (std::size_t index = 0; index < names.size(); ++index, reads.pop_front()) {
    while (reads.size() < std::min(read_ahead_count, names.size() - index)) {
      reads.push_back(std::async(std::launch::async, &Repository::read_object, &repository,
                                 names[index + reads.size()]));
    }
    if (!handle_object(names[index], reads.front())) {
      return;
    }
  }
}

class RepositoryBackup final : public RestorableBackup {
 public:
  RepositoryBackup(std::shared_ptr<const Repository> repository, BackupRecord record,
                   std::shared_ptr<LogArchive> log)
      : repository_(std::move(repository)), record_(std::move(record)), log_(std::move(log)) {}

  [[nodiscard]] std::string get_name() const override { return record_.get_name(); }
  [[nodiscard]] const BackupDescription& get_description() const override {
    return record_.description;
  }
  [[nodiscard]] SequenceNumber get_last_sequence_number() const override {
    return log_->find_chain_end(record_.get_state()).last_position.sequence_number;
  }
  [[nodiscard]] WallTime read_last_time() const override {
    return log_->find_chain_end(record_.get_state()).last_time;
  }

  void read_checkpoint(ChunkHandler handle_chunk) const override {
    std::uint64_t offset = 0;
    read_objects(*repository_, list_file_objects(), [&](const auto&, auto& object) {
      const std::string bytes = object.get();
      handle_chunk(offset, bytes);
      offset += bytes.size();
      return true;
    });
  }

  void read_archive(SequenceNumber last, BatchHandler handle_batches) const override {
    LogPosition position = record_.get_state().position;
    read_objects(*repository_, list_log_objects(), [&](const std::string& name, auto& object) {
      if (position.sequence_number >= last) {
        return false;
      }
      std::vector<Batch> batches;
      try {
        batches = parse_batches(SharedBytes(object.get()));
      } catch (const OperationError& error) {
        throw OperationError("{}; a restore can reach --sequence-number={}", error.what(),
                             position.sequence_number);
      }
      if (batches.front().get_header().first_sequence_number <= position.sequence_number) {
        const auto overlap_end = std::ranges::find(batches, position, &Batch::get_last_position);
        if (overlap_end == batches.end()) {
          throw OperationError("{} belongs to another history than position {}", name, position);
        }
        batches.erase(batches.begin(), std::next(overlap_end));
      }
      position = batches.back().get_last_position();
      return handle_batches(batches);
    });
  }

  [[nodiscard]] std::optional<std::string> find_log_damage() const override {
    const std::optional<SequenceNumber> gap_end = find_gap_end();
    return gap_end ? std::optional(fmt::format("entries {} to {} are missing",
                                               get_last_sequence_number() + 1, *gap_end))
                   : std::nullopt;
  }

  [[nodiscard]] bool needs_catch_up() const override {
    return get_last_sequence_number() < record_.catch_up_target;
  }

  // The last of the entries that are missing after get_last_sequence_number().
  [[nodiscard]] std::optional<SequenceNumber> find_gap_end() const {
    const std::optional<SequenceNumber> gap_end = log_->find_gap_end(record_.get_state());
    return !gap_end && needs_catch_up() ? record_.catch_up_target : gap_end;
  }

  [[nodiscard]] std::vector<std::string> list_file_objects() const {
    std::vector<std::string> names;
    for (const FilePiece& piece : record_.list_pieces()) {
      names.push_back("files/" + piece.name);
    }
    return names;
  }

  [[nodiscard]] std::vector<std::string> list_log_objects() const {
    std::vector<std::string> names;
    for (const LogObject& object : log_->list_chain(record_.get_state())) {
      names.push_back("log/" + object.get_name());
    }
    return names;
  }

 private:
  std::shared_ptr<const Repository> repository_;
  BackupRecord record_;
  // Shared by the backups of one cluster.
  std::shared_ptr<LogArchive> log_;
};

std::vector<RepositoryBackup> list_backups(const std::shared_ptr<const Repository>& repository,
                                           bool skips_damage) {
  std::vector<BackupRecord> records =
      repository->list_backups(Repository::BackupState::complete, skips_damage);
  if (records.empty()) {
    throw OperationError("--repository={} holds no complete backup", repository->get_name());
  }
  std::map<ClusterId, std::shared_ptr<LogArchive>> logs;
  std::vector<RepositoryBackup> backups;
  backups.reserve(records.size());
  for (BackupRecord& record : records) {
    std::shared_ptr<LogArchive>& log = logs[record.description.cluster_id];
    if (!log) {
      log = std::make_shared<LogArchive>(*repository, record.description.cluster_id);
    }
    backups.emplace_back(repository, std::move(record), log);
  }
  return backups;
}

}  // namespace

std::vector<std::unique_ptr<RestorableBackup>> open_repository_backups(
    const RepositoryConfiguration& configuration, bool skips_damage) {
  std::vector<std::unique_ptr<RestorableBackup>> backups;
  for (RepositoryBackup& backup : list_backups(
           std::make_shared<Repository>(configuration, OpenMode::existing), skips_damage)) {
    backups.push_back(std::make_unique<RepositoryBackup>(std::move(backup)));
  }
  return backups;
}

std::size_t check_repository(const RepositoryConfiguration& configuration) {
  const auto repository = std::make_shared<const Repository>(configuration, OpenMode::existing);
  const std::vector<RepositoryBackup> backups = list_backups(repository, /*skips_damage=*/false);
  std::size_t problem_count = 0;
  // The newest backup that needs each object.
  std::map<std::string, const RepositoryBackup*> backup_by_object;
  for (const RepositoryBackup& backup : backups) {
    for (const auto& names : {backup.list_file_objects(), backup.list_log_objects()}) {
      for (const std::string& name : names) {
        backup_by_object[name] = &backup;
      }
    }
  }
  for (const DirectoryEntry& entry : repository->get_store().list_objects(log_end_group)) {
    backup_by_object[fmt::format("{}/{}", log_end_group, entry.name)] = &backups.back();
  }
  for (const RepositoryBackup& backup : backups) {
    const std::optional<SequenceNumber> gap_end = backup.find_gap_end();
    // After an outage of the archiver, the log continues from a later backup.
    const auto closes_gap = [&](const RepositoryBackup& other) {
      const auto& [cluster_id, manifest] = other.get_description();
      return cluster_id == backup.get_description().cluster_id &&
             manifest.state.position.sequence_number > backup.get_last_sequence_number() &&
             manifest.state.position.sequence_number <= *gap_end &&
             other.get_last_sequence_number() >= *gap_end;
    };
    if (gap_end && (backup.needs_catch_up() || std::ranges::none_of(backups, closes_gap))) {
      fmt::print("The log after backup {} has a gap: {}\n", backup.get_name(),
                 backup.find_log_damage().value());
      ++problem_count;
    }
  }
  std::vector<std::string> names;
  names.reserve(backup_by_object.size());
  for (const auto& [name, backup] : backup_by_object) {
    names.push_back(name);
  }
  read_objects(*repository, names, [&](const std::string& name, auto& object) {
    try {
      object.get();
    } catch (const OperationError& error) {
      fmt::print("{}; the newest backup that needs it is {}\n", error.what(),
                 backup_by_object[name]->get_name());
      ++problem_count;
    }
    return true;
  });
  return problem_count;
}

}  // namespace quorate
