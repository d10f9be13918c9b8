#pragma once

// Backups that share their files, and one log archive for all of them. The layout is in
// docs/formats/backup-repository.md.

#include <string>
#include <vector>

#include "cli/repository/object_cipher.h"
#include "cli/repository/object_store.h"
#include "server/admin_protocol.h"

namespace quorate {

// A part of one file of a checkpoint, stored as the object "files/NAME".
struct FilePiece {
  std::string name;
  // In the checkpoint's stream.
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
};

struct BackupRecord {
  std::string node_name;
  IncrementalBackupDescription description;

  [[nodiscard]] const StorageState& get_state() const { return description.manifest.state; }
  // Names ascend with the log's timestamp.
  [[nodiscard]] std::string get_name() const;
  // In the order of the stream.
  [[nodiscard]] std::vector<FilePiece> list_pieces() const;
  void serialize(auto& archive) { archive(node_name, description); }
};

// What the name of an object "log/NAME" says of its batches.
struct LogObject {
  ClusterId cluster_id;
  LogPosition previous_position;
  LogPosition last_position;
  WallTime last_time;

  [[nodiscard]] std::string get_name() const;
};

// The objects of `log`, which list_log_objects() has returned, that continue the backup without a
// gap. They may overlap.
[[nodiscard]] std::vector<LogObject> select_log_chain(const std::vector<LogObject>& log,
                                                      const BackupRecord& backup);

// Methods throw std::runtime_error. Thread-safe.
class Repository {
 public:
  enum class BackupState : std::uint8_t { pending, complete };

  // Fails unless the key, or its absence, is that of the repository's creation.
  Repository(const RepositoryConfiguration& configuration, OpenMode mode);

  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] ObjectStore& get_store() const { return *store_; }
  // Fails if the repository has been deleted or replaced by one with another key.
  void check_header() const;
  void write_object(const std::string& name, std::string bytes) const;
  // Fails if it is missing or damaged.
  [[nodiscard]] std::string read_object(const std::string& name) const;

  // Oldest first. A damaged record is an error, or with `skips_damage` a warning.
  [[nodiscard]] std::vector<BackupRecord> list_backups(BackupState state,
                                                       bool skips_damage = true) const;
  void write_backup(BackupState state, const BackupRecord& backup) const;
  void remove_backup(BackupState state, const BackupRecord& backup) const;
  // By cluster, and then by first sequence number.
  [[nodiscard]] std::vector<LogObject> list_log_objects() const;

 private:
  const std::string name_;
  const ObjectCipher cipher_;
  const std::unique_ptr<ObjectStore> store_;
};

}  // namespace quorate
