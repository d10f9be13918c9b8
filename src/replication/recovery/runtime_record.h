#pragma once

#include <memory>
#include <optional>
#include <string>

#include <absl/status/status.h>

#include "group/durable_state.h"

namespace quorate {

class File;
class FileSystem;

// A copy of a confirmed process's DurableProgress outside the disk, which a process restart keeps
// and a reboot loses. It confirms the next process, or exposes its disk as rolled back. A missing
// record is always safe; an outdated one is not. Not thread-safe.
class RuntimeRecord {
 public:
  static constexpr std::string_view file_name = "record";

  // `directory` is backed by memory and outlives the record. If it is null, nothing is recorded.
  RuntimeRecord(FileSystem* directory, std::string kernel_boot_id, NodeId node);

  // Nullopt if the record is missing, damaged, or from another kernel boot or node.
  [[nodiscard]] std::optional<DurableProgress> read_progress() const;
  // Replaces the record, or removes it if `progress` is nullopt or cannot be written. After an
  // error an outdated record may remain, so the node must promise and acknowledge nothing more.
  absl::Status store_progress(const std::optional<DurableProgress>& progress);

 private:
  absl::Status write_record(const DurableProgress& progress);

  FileSystem* directory_;
  std::string kernel_boot_id_;
  NodeId node_;
  std::shared_ptr<File> file_;
  std::optional<DurableProgress> stored_progress_;
  bool may_exist_ = true;
};

}  // namespace quorate
