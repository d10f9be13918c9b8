#include "sql/executor/spill_file.h"

#include <cerrno>
#include <cstdlib>
#include <system_error>

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

namespace quorate::sql {
namespace {

constexpr std::size_t write_buffer_size = std::size_t{64} << 10U;

[[noreturn]] void throw_file_error(std::string_view operation, int error_number) {
  throw_sql_error(error_number == ENOSPC ? SqlState::disk_full : SqlState::io_error,
                  "could not {} a temporary file: {}", operation,
                  std::generic_category().message(error_number));
}

void check_file_size(std::uint64_t size) {
  if (size > max_spill_file_size) {
    throw_sql_error(SqlState::configuration_limit_exceeded,
                    "temporary file size exceeds the limit of {} bytes", max_spill_file_size);
  }
}

}  // namespace

SpillFile::SpillFile(const StatementContext& context) {
  std::string path = fmt::format("{}/spill-XXXXXX", context.temporary_directory);
  descriptor_ = mkostemp(path.data(), O_CLOEXEC);
  if (descriptor_ < 0) {
    throw_file_error("create", errno);
  }
  unlink(path.c_str());
}

SpillFile::~SpillFile() {
  close(descriptor_);
}

void SpillFile::append(std::string_view bytes) {
  write_buffer_.append(bytes);
  if (write_buffer_.size() >= write_buffer_size) {
    flush();
  }
}

void SpillFile::flush() {
  check_file_size(get_size());
  for (std::string_view remaining = write_buffer_; !remaining.empty();) {
    const ssize_t written_size = write(descriptor_, remaining.data(), remaining.size());
    if (written_size < 0 && errno != EINTR) {
      throw_file_error("write", errno);
    }
    remaining.remove_prefix(std::max<ssize_t>(written_size, 0));
  }
  flushed_size_ += write_buffer_.size();
  write_buffer_.clear();
}

void* SpillFile::map_bytes(std::size_t size) const {
  check_file_size(size);
  // Without allocated blocks, a full disk would be reported as SIGBUS at a later store.
  if (const int error_number = posix_fallocate(descriptor_, 0, static_cast<off_t>(size))) {
    throw_file_error("extend", error_number);
  }
  void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor_, 0);
  if (address == MAP_FAILED) {
    throw_file_error("map", errno);
  }
  return address;
}

void SpillFile::read(std::uint64_t offset, std::size_t size, std::string& output) {
  if (offset >= flushed_size_) {
    output.append(write_buffer_, offset - flushed_size_, size);
    return;
  }
  if (offset + size > flushed_size_) {
    flush();
  }
  output.resize(output.size() + size);
  while (size > 0) {
    const ssize_t read_size =
        pread(descriptor_, output.data() + output.size() - size, size, static_cast<off_t>(offset));
    if (read_size > 0) {
      offset += read_size;
      size -= read_size;
    } else if (read_size == 0 || errno != EINTR) {
      throw_file_error("read", read_size == 0 ? EIO : errno);
    }
  }
}

}  // namespace quorate::sql
