#include "backup/backup_format.h"

#include <algorithm>
#include <deque>
#include <future>

#include "server/errors.h"
#include "server/small_files.h"

namespace quorate::backup_format {
namespace {

constexpr std::uint64_t format_version = 1;
constexpr std::size_t max_record_size = std::size_t{64} << 20U;
constexpr std::size_t read_ahead_chunk_count = 8;

std::uint64_t hash_bytes(std::string_view bytes) {
  return XXH3_64bits(bytes.data(), bytes.size());
}

}  // namespace

void write_record(FileSystem& files, const std::string& name, const Record& record) {
  const std::string body = encode(record);
  write_file_atomically(files, name, encode(format_version, hash_bytes(body)) + body);
}

Record read_record(FileSystem& files, const std::string& name) {
  const auto file = require_value(files.open_file(name, OpenMode::existing));
  const std::string bytes =
      require_value(file->read(0, std::min(require_value(file->get_size()), max_record_size)));
  try {
    Decoder decoder(bytes);
    if (const std::uint64_t version = decoder.read_varint(); version != format_version) {
      throw DecodeError(fmt::format("format version {}, expected {}", version, format_version));
    }
    if (const std::uint64_t hash = decoder.read_varint();
        hash != hash_bytes(decoder.get_remaining())) {
      throw DecodeError("checksum mismatch");
    }
    return decode<Record>(decoder.get_remaining());
  } catch (const DecodeError& error) {
    throw OperationError("cannot read {}: {}", files.get_path(name), error.what());
  }
}

StreamChecksum read_prefix(
    File& file, std::uint64_t size,
    absl::FunctionRef<void(std::uint64_t offset, std::string_view chunk)> handle_chunk) {
  const auto read_chunk = [&file, size](std::uint64_t offset) {
    std::string chunk = require_value(file.read(offset, std::min(chunk_size, size - offset)));
    file.drop_cache(offset, chunk.size());
    return chunk;
  };
  StreamChecksum checksum;
  std::deque<std::future<std::string>> chunks;
  for (std::uint64_t offset = 0, read_offset = 0; offset < size; offset += chunk_size) {
    for (; chunks.size() < read_ahead_chunk_count && read_offset < size;
         read_offset += chunk_size) {
      chunks.push_back(std::async(std::launch::async, read_chunk, read_offset));
    }
    const std::string chunk = chunks.front().get();
    chunks.pop_front();
    checksum.add_bytes(chunk);
    handle_chunk(offset, chunk);
  }
  return checksum;
}

}  // namespace quorate::backup_format
