#include "log/stable_position_file.h"

#include "common/framed_record.h"
#include "common/status_macros.h"

namespace quorate::log_format {
namespace {

constexpr std::string_view file_name = "stable";

}  // namespace

LogPosition StablePositionFile::read_position() const {
  const auto file = file_system_.open_file(file_name, OpenMode::existing);
  return file.ok() ? read_record<LogPosition>(**file, 0, file_name).value_or(LogPosition{})
                   : LogPosition{};
}

absl::Status StablePositionFile::write_position(LogPosition position) {
  if (position == written_position_) {
    return absl::OkStatus();
  }
  if (!file_) {
    QUORATE_DECLARE_OR_RETURN(file, file_system_.open_file(file_name, OpenMode::create_if_missing));
    file_ = std::move(file);
  }
  const std::string body = encode(position);
  QUORATE_RETURN_IF_ERROR(overwrite_record(*file_, make_record_prefix(body), body));
  written_position_ = position;
  return absl::OkStatus();
}

}  // namespace quorate::log_format
