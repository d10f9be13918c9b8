#include "cli/repository/repository_backup.h"

#include <algorithm>
#include <deque>
#include <future>
#include <map>

#include <fmt/ranges.h>

#include "cli/repository/repository.h"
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
                   std::shared_ptr<const std::vector<LogObject>> log)
      : repository_(std::move(repository)), record_(std::move(record)), log_(std::move(log)) {
    if (const auto chain = select_log_chain(*log_, record_); !chain.empty()) {
      end_ = chain.back();
    }
  }

  [[nodiscard]] std::string get_name() const override { return record_.get_name(); }
  [[nodiscard]] const BackupDescription& get_description() const override {
    return record_.description;
  }
  [[nodiscard]] SequenceNumber get_last_sequence_number() const override {
    return end_.last_position.sequence_number;
  }
  [[nodiscard]] WallTime read_last_time() const override { return end_.last_time; }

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
    const LogPosition end = end_.last_position;
    for (const LogObject& object : *log_) {
      if (object.cluster_id == record_.description.cluster_id &&
          object.previous_position.sequence_number > end.sequence_number &&
          object.last_time >= end_.last_time) {
        return fmt::format("entries {} to {} are missing", end.sequence_number + 1,
                           object.previous_position.sequence_number);
      }
    }
    return std::nullopt;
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
    for (const LogObject& object : select_log_chain(*log_, record_)) {
      names.push_back("log/" + object.get_name());
    }
    return names;
  }

 private:
  std::shared_ptr<const Repository> repository_;
  BackupRecord record_;
  std::shared_ptr<const std::vector<LogObject>> log_;
  LogObject end_{.last_position = record_.get_state().position,
                 .last_time = record_.get_state().timestamp};
};

std::vector<RepositoryBackup> list_backups(const std::shared_ptr<const Repository>& repository,
                                           bool skips_damage) {
  std::vector<BackupRecord> records =
      repository->list_backups(Repository::BackupState::complete, skips_damage);
  if (records.empty()) {
    throw OperationError("--repository={} holds no complete backup", repository->get_name());
  }
  const auto log = std::make_shared<const std::vector<LogObject>>(repository->list_log_objects());
  std::vector<RepositoryBackup> backups;
  backups.reserve(records.size());
  for (BackupRecord& record : records) {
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
  // The log may have a gap before a backup, but none before entries that no backup reaches.
  for (const LogObject& object : repository->list_log_objects()) {
    const auto is_continued = [&](const RepositoryBackup& backup) {
      return backup.get_description().cluster_id == object.cluster_id &&
             backup.get_description().manifest.state.position.sequence_number <
                 object.last_position.sequence_number;
    };
    const auto backup = std::find_if(backups.rbegin(), backups.rend(), is_continued);
    if (backup != backups.rend() &&
        backup->get_last_sequence_number() < object.previous_position.sequence_number) {
      if (const auto damage = backup->find_log_damage()) {
        fmt::print("The log after backup {} has a gap: {}\n", backup->get_name(), *damage);
        ++problem_count;
        break;
      }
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
