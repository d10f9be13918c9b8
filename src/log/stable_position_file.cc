#include "log/stable_position_file.h"

#include "common/framed_record.h"

namespace quorate::log_format {
namespace {

constexpr std::string_view file_name = "stable";

}  // namespace

LogPosition StablePositionFile::read_position() const {
  const auto file = file_system_.open_file(file_name, OpenMode::existing);
  return file.ok() ? read_record<LogPosition>(**file, 0, file_name).value_or(LogPosition{})
                   : LogPosition{};
}

void StablePositionFile::write_position(LogPosition position) {
  if (!file_) {
    file_ = file_system_.open_file(file_name, OpenMode::create_if_missing).value_or(nullptr);
  }
  if (file_) {
    file_->write_bytes(0, frame_record(encode(position))).IgnoreError();
  }
}

}  // namespace quorate::log_format
