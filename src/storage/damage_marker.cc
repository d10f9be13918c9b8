#include "storage/damage_marker.h"

#include <fstream>
#include <string>

#include <spdlog/spdlog.h>

namespace quorate {
namespace {

namespace fs = std::filesystem;

constexpr const char* marker_file_name = "DAMAGED";

}  // namespace

absl::Status DamageMarker::record_if_damaged(absl::Status status) {
  if (absl::IsDataLoss(status)) [[unlikely]] {
    std::call_once(is_written_, [&] {
      spdlog::error("storage is damaged: error=\"{}\"", std::string(status.message()));
      std::ofstream(directory_ / marker_file_name) << status.message() << '\n';
    });
    is_damaged_ = true;
    repeat_report();
  }
  return status;
}

void DamageMarker::repeat_report() const {
  if (is_damaged_ && handle_damage_) {
    handle_damage_();
  }
}

bool has_damage_marker(const fs::path& directory) {
  std::error_code ignored;
  return fs::exists(directory / marker_file_name, ignored);
}

absl::Status check_damage_marker(const fs::path& directory,
                                 absl::FunctionRef<absl::Status(const fs::path&)> verify_file) {
  const fs::path marker_path = directory / marker_file_name;
  std::error_code error;
  if (!has_damage_marker(directory)) {
    return absl::OkStatus();
  }
  std::string description;
  std::getline(std::ifstream(marker_path), description);
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
    if (description.find("/" + entry.path().filename().string()) == std::string::npos) {
      continue;
    }
    if (const absl::Status status = verify_file(entry.path()); !status.ok()) {
      return absl::DataLossError(
          fmt::format("{}; removing {} lets the storage open, and fails only the reads of the "
                      "damaged blocks",
                      std::string(status.message()), marker_path.string()));
    }
  }
  spdlog::warn("an earlier read error of the storage did not recur: error=\"{}\"", description);
  fs::remove(marker_path, error);
  return absl::OkStatus();
}

}  // namespace quorate
