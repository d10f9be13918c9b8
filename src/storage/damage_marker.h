#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <mutex>
#include <utility>

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

namespace quorate {

// Records in a database's directory that a read has failed with DataLoss. A start reads few blocks,
// so without the record the node would meet the same block after every restart. Thread-safe.
class DamageMarker {
 public:
  // `handle_damage` is optional, and invoked after every recorded failure.
  DamageMarker(std::filesystem::path directory, std::function<void()> handle_damage)
      : directory_(std::move(directory)), handle_damage_(std::move(handle_damage)) {}

  // Returns `status`, which may have any code.
  absl::Status record_if_damaged(absl::Status status);
  // Invokes `handle_damage` if a failure has been recorded.
  void repeat_report() const;

 private:
  const std::filesystem::path directory_;
  const std::function<void()> handle_damage_;
  std::once_flag is_written_;
  std::atomic<bool> is_damaged_ = false;
};

[[nodiscard]] bool has_damage_marker(const std::filesystem::path& directory);
// If `directory` has a record, verifies the files that it names. Returns DataLoss if one fails
// again. Otherwise the failure was transient or the file is gone, and the record is removed.
absl::Status check_damage_marker(
    const std::filesystem::path& directory,
    absl::FunctionRef<absl::Status(const std::filesystem::path&)> verify_file);

}  // namespace quorate
