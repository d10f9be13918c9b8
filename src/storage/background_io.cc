#include "storage/background_io.h"

#include <algorithm>

#include <fcntl.h>
#include <unistd.h>

#include "common/file_descriptor.h"

namespace quorate {

std::size_t read_direct(const std::string& path, std::uint64_t offset, std::span<char> buffer) {
  const FileDescriptor descriptor(open(path.c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC));
  return std::max<ssize_t>(
      pread(descriptor.get(), buffer.data(), buffer.size(), static_cast<off_t>(offset)), 0);
}

}  // namespace quorate
