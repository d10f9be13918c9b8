#include "server/small_files.h"

#include <climits>

#include <absl/strings/ascii.h>

#include "server/errors.h"

namespace quorate {

void write_file_atomically(FileSystem& files, const std::string& name, std::string_view contents) {
  const std::string temporary_name = name + ".new";
  const auto file = require_value(files.open_file(temporary_name, OpenMode::create_if_missing));
  require_ok(file->resize(0));
  require_ok(file->write_bytes(0, contents));
  require_ok(file->sync());
  require_ok(files.rename_file(temporary_name, name));
  require_ok(files.sync_directory());
}

std::string read_line(FileSystem& files, std::string_view name) {
  auto file = files.open_file(name, OpenMode::existing);
  if (absl::IsNotFound(file.status())) {
    return {};
  }
  std::string line =
      require_value(require_value(std::move(file))->read(0, std::size_t{2} * PATH_MAX));
  absl::StripAsciiWhitespace(&line);
  return line;
}

}  // namespace quorate
