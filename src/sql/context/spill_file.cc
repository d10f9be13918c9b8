#include "sql/context/spill_file.h"

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <system_error>

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include "common/descriptor_reserve.h"
#include "common/disk_reserve.h"
#include "transaction/snapshot_reads.h"

namespace quorate::sql {
namespace {

constexpr std::size_t write_buffer_size = std::size_t{64} << 10U;

[[noreturn]] void throw_file_error(std::string_view operation, int error_number) {
  throw_sql_error(error_number == ENOSPC ? SqlState::disk_full : SqlState::io_error,
                  "could not {} a temporary file: {}", operation,
                  std::generic_category().message(error_number));
}

}  // namespace

SpillFile::SpillFile(const StatementContext& context) : SpillFile(context, "spill") {}

SpillFile::SpillFile(const StatementContext& context, std::size_t block_size,
                     std::size_t block_count)
    : SpillFile(context, "array") {
  const std::size_t size = block_size * block_count;
  require_space(size);
  run_on_reader_thread([&] {
    if (const int error_number = posix_fallocate(descriptor_, 0, static_cast<off_t>(size))) {
      throw_file_error("extend", error_number);
    }
  });
  block_size_ = block_size;
  flushed_size_ = size;
  checksums_ = BlockChecksums(size, block_size);
}

SpillFile::SpillFile(const StatementContext& context, std::string_view name_prefix) {
  std::string path = fmt::format("{}/{}-XXXXXX", context.temporary_directory, name_prefix);
  run_on_reader_thread([&] {
    descriptor_ = mkostemp(path.data(), O_CLOEXEC);
    if (descriptor_ < 0) {
      throw_file_error("create", errno);
    }
    unlink(path.c_str());
  });
  if (const DescriptorReserve reserve; reserve.is_nearly_exhausted(descriptor_)) {
    run_on_reader_thread([&] { close(descriptor_); });
    throw_sql_error(SqlState::insufficient_resources,
                    "too many temporary files: the rest of open_file_limit={} is reserved",
                    reserve.limit);
  }
}

SpillFile::~SpillFile() {
  post_to_reader_thread([descriptor = descriptor_] { close(descriptor); });
}

void SpillFile::append(std::string_view bytes) {
  write_buffer_.append(bytes);
  if (write_buffer_.size() >= write_buffer_size) {
    flush();
  }
}

void SpillFile::require_space(std::uint64_t size) const {
  if (size > max_spill_file_size) {
    throw_sql_error(SqlState::configuration_limit_exceeded,
                    "temporary file size exceeds the limit of {} bytes", max_spill_file_size);
  }
  if (!has_room_for_temporary_data(descriptor_, size - flushed_size_)) {
    throw_sql_error(
        SqlState::disk_full,
        "this node's disk has no room beyond its reserve for a temporary file of {} bytes", size);
  }
}

void SpillFile::write_bytes(std::uint64_t offset, std::string_view bytes) const {
  for (std::size_t done_size = 0; done_size < bytes.size();) {
    const ssize_t written_size = pwrite(descriptor_, &bytes[done_size], bytes.size() - done_size,
                                        static_cast<off_t>(offset + done_size));
    if (written_size < 0 && errno != EINTR) {
      throw_file_error("write", errno);
    }
    done_size += std::max<ssize_t>(written_size, 0);
  }
}

void SpillFile::flush() {
  require_space(get_size());
  const std::string_view blocks(write_buffer_.data(),
                                write_buffer_.size() / block_size_ * block_size_);
  checksums_.record_blocks(flushed_size_, blocks);
  run_on_reader_thread([&] { write_bytes(flushed_size_, blocks); });
  flushed_size_ += blocks.size();
  write_buffer_.erase(0, blocks.size());
}

void SpillFile::overwrite_blocks(const std::map<std::uint64_t, std::string>& blocks) {
  run_on_reader_thread([&] {
    for (const auto& [offset, block] : blocks) {
      checksums_.record_blocks(offset, block);
      write_bytes(offset, block);
    }
  });
}

void SpillFile::read_bytes(std::uint64_t offset, std::span<char> bytes) const {
  const iovec buffer{bytes.data(), bytes.size()};
  const ssize_t cached_size =
      preadv2(descriptor_, &buffer, 1, static_cast<off_t>(offset), RWF_NOWAIT);
  const auto read_remainder = [&] {
    for (std::size_t done_size = std::max<ssize_t>(cached_size, 0); done_size < bytes.size();) {
      const ssize_t read_size = pread(descriptor_, &bytes[done_size], bytes.size() - done_size,
                                      static_cast<off_t>(offset + done_size));
      if (read_size > 0) {
        done_size += read_size;
      } else if (read_size == 0 || errno != EINTR) {
        throw_file_error("read", read_size == 0 ? EIO : errno);
      }
    }
  };
  // tmpfs refuses RWF_NOWAIT, and has no disk to wait for.
  if (cached_size < 0 && errno == EOPNOTSUPP) {
    read_remainder();
  } else if (cached_size < std::ssize(bytes)) {
    run_on_reader_thread(read_remainder);
  }
}

void SpillFile::read(std::uint64_t offset, std::size_t size, std::string& output) const {
  const std::size_t flushed_part_size =
      offset < flushed_size_ ? std::min<std::uint64_t>(size, flushed_size_ - offset) : 0;
  if (flushed_part_size > 0) {
    // Growing twice would double the memory of a large value.
    output.reserve(output.size() + size + 2 * block_size_);
    read_flushed_bytes(offset, flushed_part_size, output);
  }
  if (size > flushed_part_size) {
    output.append(write_buffer_, offset + flushed_part_size - flushed_size_,
                  size - flushed_part_size);
  }
}

void SpillFile::read_flushed_bytes(std::uint64_t offset, std::size_t size,
                                   std::string& output) const {
  const std::size_t skipped_size = offset % block_size_;
  const std::uint64_t block_offset = offset - skipped_size;
  const std::size_t total_size =
      (skipped_size + size + block_size_ - 1) / block_size_ * block_size_;
  const std::size_t start = output.size();
  output.resize(start + total_size);
  read_bytes(block_offset, std::span(output).subspan(start));
  if (!checksums_.are_blocks_intact(block_offset, std::string_view(output).substr(start))) {
    throw_sql_error(SqlState::io_error, "a temporary file is damaged: checksum mismatch");
  }
  output.erase(start, skipped_size).resize(start + size);
}

}  // namespace quorate::sql
