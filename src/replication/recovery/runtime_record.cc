#include "replication/recovery/runtime_record.h"

#include <spdlog/spdlog.h>

#include "common/framed_record.h"

namespace quorate {
namespace {

struct RecordBody {
  std::string_view kernel_boot_id;
  NodeId node;
  DurableProgress progress;

  void serialize(auto& archive) { archive(kernel_boot_id, node, progress); }
};

}  // namespace

RuntimeRecord::RuntimeRecord(FileSystem* directory, std::string kernel_boot_id, NodeId node)
    : directory_(directory), kernel_boot_id_(std::move(kernel_boot_id)), node_(node) {}

std::optional<DurableProgress> RuntimeRecord::read_progress() const {
  if (directory_ == nullptr) {
    return std::nullopt;
  }
  const auto file = directory_->open_file(file_name, OpenMode::existing);
  const absl::StatusOr<std::string> bytes =
      file.ok() ? read_record_body(**file, 0, file_name) : file.status();
  const absl::StatusOr<RecordBody> body =
      bytes.ok() ? decode_record_body<RecordBody>(*bytes, 0, file_name) : bytes.status();
  if (!body.ok() || body->kernel_boot_id != kernel_boot_id_ || body->node != node_) {
    return std::nullopt;
  }
  return body->progress;
}

absl::Status RuntimeRecord::store_progress(const std::optional<DurableProgress>& progress) {
  if (directory_ == nullptr || (progress ? progress == stored_progress_ : !may_exist_)) {
    return absl::OkStatus();
  }
  stored_progress_ = progress;
  may_exist_ = progress.has_value();
  FileSystem& directory = *directory_;
  if (progress) {
    const absl::Status status = write_record(*progress);
    if (status.ok()) {
      return absl::OkStatus();
    }
    spdlog::warn("removing the runtime record, so the next start will be unconfirmed: error={:?}",
                 std::string(status.message()));
    directory_ = nullptr;
  }
  file_.reset();
  const absl::Status status = directory.remove_file(file_name);
  return absl::IsNotFound(status) ? absl::OkStatus() : status;
}

absl::Status RuntimeRecord::write_record(const DurableProgress& progress) {
  if (!file_) {
    QUORATE_DECLARE_OR_RETURN(file, directory_->open_file(file_name, OpenMode::create_if_missing));
    file_ = std::move(file);
  }
  // A signal cannot interrupt a write within one page.
  return file_->write_bytes(0, frame_record(encode(RecordBody{kernel_boot_id_, node_, progress})));
}

}  // namespace quorate
