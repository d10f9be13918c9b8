#pragma once

// Backups that share their files, and one log archive for all of them. The layout is in
// docs/formats/backup-repository.md.

#include <string>
#include <vector>

#include "backup/repository/object_cipher.h"
#include "backup/repository/object_store.h"
#include "server/admin_protocol.h"

namespace quorate {

// A part of one file of a checkpoint, stored as the object "files/NAME".
struct FilePiece {
  std::string name;
  // In the file.
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
};

struct BackupRecord {
  std::string node_name;
  IncrementalBackupDescription description;
  // A resumed backup needs the archived log through this entry, because its checkpoint lacks the
  // commits between the two commands.
  SequenceNumber catch_up_target;

  [[nodiscard]] const StorageState& get_state() const { return description.manifest.state; }
  [[nodiscard]] std::string get_name() const;
  [[nodiscard]] std::vector<FilePiece> list_pieces(const CheckpointFile& file) const;
  // Of all files, in the order of the stream.
  [[nodiscard]] std::vector<FilePiece> list_pieces() const;
  void serialize(auto& archive) { archive(node_name, description, catch_up_target); }
};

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
  // Fails if it is damaged.
  [[nodiscard]] std::optional<std::string> find_object(const std::string& name) const;
  // Also fails if it is missing.
  [[nodiscard]] std::string read_object(const std::string& name) const;

  // Oldest first. A damaged record is an error, or with `skips_damage` a warning.
  [[nodiscard]] std::vector<BackupRecord> list_backups(BackupState state,
                                                       bool skips_damage = true) const;
  void write_backup(BackupState state, const BackupRecord& backup) const;
  void remove_backup(BackupState state, const BackupRecord& backup) const;

 private:
  const std::string name_;
  const ObjectCipher cipher_;
  const std::unique_ptr<ObjectStore> store_;
};

}  // namespace quorate
