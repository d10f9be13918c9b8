#include "storage/damage_marker.h"

#include <fstream>
#include <string>
#include <vector>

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

absl::Status check_damage_marker(const fs::path& directory,
                                 absl::FunctionRef<absl::Status(const fs::path&)> verify_file) {
  const fs::path marker_path = directory / marker_file_name;
  std::error_code error;
  if (!fs::exists(marker_path, error)) {
    return absl::OkStatus();
  }
  std::string description;
  std::getline(std::ifstream(marker_path), description);
  std::vector<fs::path> all_paths;
  std::vector<fs::path> named_paths;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
    all_paths.push_back(entry.path());
    if (description.find("/" + entry.path().filename().string()) != std::string::npos) {
      named_paths.push_back(entry.path());
    }
  }
  for (const fs::path& path : named_paths.empty() ? all_paths : named_paths) {
    if (const absl::Status status = verify_file(path); !status.ok()) {
      return absl::DataLossError(
          fmt::format("{}; removing {} lets the storage open, and fails only the reads of the "
                      "damaged blocks",
                      std::string(status.message()), marker_path.string()));
    }
  }
  spdlog::warn("an earlier read error of the storage was transient: error=\"{}\"", description);
  fs::remove(marker_path, error);
  return absl::OkStatus();
}

}  // namespace quorate
