#include "storage/tables/table_file.h"

#include <cstring>

#include <absl/container/inlined_vector.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/uio.h>
#include <unistd.h>

#include "common/disk_reserve.h"
#include "common/read_error.h"
#include "storage/nonblocking_scope.h"
#include "storage/tables/block.h"

namespace quorate::tables {
namespace {

// Each shard of the block cache keeps its newest block, whatever the capacity.
constexpr std::size_t always_cached_size = std::size_t{64} << 10U;

// Returns false if the kernel refuses the change.
bool set_status_flag(const File& file, int flag, bool is_set) {
  const int flags = fcntl(file.get_descriptor(), F_GETFL);
  return flags >= 0 &&
         fcntl(file.get_descriptor(), F_SETFL, is_set ? flags | flag : flags & ~flag) == 0;
}

// Cursors read ahead by themselves, and the lock keeps FileRemover from truncating the file.
void prepare_for_reading(const File& file) {
  if (file.get_descriptor() >= 0) {
    posix_fadvise(file.get_descriptor(), 0, 0, POSIX_FADV_RANDOM);
    // Only the file's owner may omit the updates of its access time.
    set_status_flag(file, O_NOATIME, true);
    flock(file.get_descriptor(), LOCK_SH | LOCK_NB);
  }
}

bool read_from_page_cache(int descriptor, const Chunk& chunk) {
  const std::span<char> bytes = chunk.buffer.get_bytes();
  const iovec buffer{bytes.data(), bytes.size()};
  return preadv2(descriptor, &buffer, 1, static_cast<off_t>(chunk.offset), RWF_NOWAIT) ==
         std::ssize(bytes);
}

}  // namespace

void read_chunks(std::span<const ChunkRead> reads) {
  absl::InlinedVector<FileRead, 8> file_reads;
  absl::InlinedVector<ChunkRead, 8> started_reads;
  absl::InlinedVector<ChunkRead, 8> blocking_reads;
  for (const auto& [file, chunk] : reads) {
    file->context_.read_count.fetch_add(1, std::memory_order_relaxed);
    const int descriptor = file->file_->get_descriptor();
    if (!NonblockingScope::can_read_files() || descriptor < 0) {
      blocking_reads.push_back({file, chunk});
    } else if (file->uses_direct_io_ ||
               chunk->get_memory_size() > NonblockingScope::max_narrow_read_size ||
               !read_from_page_cache(descriptor, *chunk)) {
      file_reads.push_back({descriptor, chunk->offset, chunk->buffer.get_bytes()});
      started_reads.push_back({file, chunk});
    }
  }
  if (!file_reads.empty()) {
    NonblockingScope::read_files(file_reads);
  }
  for (std::size_t index = 0; index < file_reads.size(); ++index) {
    const FileRead& read = file_reads[index];
    if (const auto error_number = static_cast<int>(-read.result); is_media_error(error_number)) {
      throw_damage(
          started_reads[index].file->get_path(),
          fmt::format("is unreadable at offset {}: {}", read.offset, std::strerror(error_number)));
    }
    if (read.result != std::ssize(read.buffer)) {
      blocking_reads.push_back(started_reads[index]);
    }
  }
  for (const auto& [file, chunk] : blocking_reads) {
    const std::span<char> bytes = chunk->buffer.get_bytes();
    if (file->file_->read_into(chunk->offset, bytes).value() != bytes.size()) {
      throw_damage(file->get_path(), "is truncated");
    }
  }
}

absl::Status verify_table_file(FileSystem& file_system, FileNumber number, bool uses_direct_io) {
  TableContext context(file_system);
  context.uses_direct_io = uses_direct_io;
  return catch_error([&] { TableFile::open_unlisted(context, number)->verify_sections(); });
}

bool set_direct_io(const File& file, bool is_enabled) {
  return set_status_flag(file, O_DIRECT, is_enabled) && is_enabled;
}

TableFile::TableFile(TableContext& context, TableDescriptor descriptor, std::shared_ptr<File> file)
    : key_filter{RibbonFilter(descriptor.key_filter.word_count), descriptor.key_filter},
      prefix_filter{RibbonFilter(descriptor.prefix_filter.word_count), descriptor.prefix_filter},
      context_(context),
      descriptor_(std::move(descriptor)),
      file_(std::move(file)) {
  prepare_for_reading(*file_);
}

TableFile::~TableFile() {
  context_.index_cache.erase(descriptor_.number);
}

std::unique_ptr<TableFile> TableFile::open_unlisted(TableContext& context, FileNumber number) {
  const std::shared_ptr<File> file =
      context.file_system.open_file(format_table_name(number), OpenMode::existing).value();
  const TableFile table(context, {.number = number}, file);
  const std::uint64_t file_size = file->get_size().value();
  // A verification must read the disk, also on a file system without direct I/O.
  if (context.uses_direct_io && !tables::set_direct_io(*file, true)) {
    file->drop_cache(0, file_size);
  }
  if (file_size == 0 || file_size % page_size != 0) {
    throw_damage(table.get_path(), "is truncated");
  }
  const Section ending{file_size - checksum_size - sizeof(std::uint32_t), file_size};
  const auto footer_size =
      Decoder(table.read_chunk(ending).get_bytes(ending)).read_fixed<std::uint32_t>();
  const Section footer{file_size - std::min<std::uint64_t>(footer_size, file_size), file_size};
  const Chunk chunk = table.read_chunk(footer);
  Decoder decoder(table.verify_section(chunk, footer));
  read_format_version(decoder, table.get_path());
  TableDescriptor descriptor;
  decoder(descriptor);
  descriptor.file_size = file_size;
  return std::make_unique<TableFile>(context, std::move(descriptor), file);
}

std::string TableFile::get_path() const {
  return context_.file_system.get_path(format_table_name(descriptor_.number));
}

void TableFile::set_direct_io(bool is_enabled) {
  uses_direct_io_ = tables::set_direct_io(*file_, is_enabled);
}

Chunk TableFile::read_chunk(Section section) const {
  Chunk chunk(section);
  read_chunks({{{this, &chunk}}});
  return chunk;
}

std::string_view TableFile::verify_section(const Chunk& chunk, Section section) const {
  if (section.get_size() >= checksum_size) {
    Decoder decoder(chunk.get_bytes(section));
    const std::string_view contents = decoder.read_raw(section.get_size() - checksum_size);
    if (decoder.read_fixed<std::uint64_t>() ==
        compute_section_checksum(descriptor_.number, section.begin, contents)) {
      return contents;
    }
  }
  throw_damage(get_path(), fmt::format("has a wrong checksum at offset {}", section.begin));
}

std::shared_ptr<const Chunk> TableFile::find_cached_block(Section block) const {
  const std::pair key(descriptor_.number, block.begin);
  std::shared_ptr<const Chunk> chunk = context_.block_cache.find(key);
  if (chunk == nullptr && block.get_size() > always_cached_size) [[unlikely]] {
    const std::scoped_lock lock(context_.shared_blocks_mutex);
    const auto entry = context_.shared_blocks.find(key);
    return entry != context_.shared_blocks.end() ? entry->second.lock() : nullptr;
  }
  return chunk;
}

void TableFile::cache_block(Section block, std::shared_ptr<const Chunk> chunk) const {
  const std::pair key(descriptor_.number, block.begin);
  if (block.get_size() <= std::max(always_cached_size, context_.block_cache.get_shard_capacity())) {
    context_.block_cache.insert(key, std::move(chunk));
    return;
  }
  const std::scoped_lock lock(context_.shared_blocks_mutex);
  std::erase_if(context_.shared_blocks, [](const auto& entry) { return entry.second.expired(); });
  context_.shared_blocks.try_emplace(key, chunk);
}

std::shared_ptr<const BlockIndex> TableFile::load_index() const {
  // Only some uses visit the cache, which all files share, to keep the index in it.
  constexpr std::uint32_t uses_per_visit = 16;
  std::unique_lock lock(index_mutex_);
  std::shared_ptr<const BlockIndex> index = index_.lock();
  if (index != nullptr && ++index_use_count_ % uses_per_visit != 0) [[likely]] {
    return index;
  }
  lock.unlock();
  index = context_.index_cache.find(descriptor_.number);
  if (index == nullptr) [[unlikely]] {
    index = std::make_shared<BlockIndex>(
        BlockIndex::parse(verify_section(read_chunk(descriptor_.index), descriptor_.index)));
    context_.index_cache.insert(descriptor_.number, index);
  }
  lock.lock();
  index_ = index;
  return index;
}

std::optional<RowVersion> TableFile::find_row(std::string_view key, std::string* value,
                                              bool caches_block) const {
  const std::shared_ptr<const BlockIndex> index = load_index();
  const Section block = index->locate_block(index->find_block(key));
  std::shared_ptr<const Chunk> chunk = find_cached_block(block);
  if (chunk == nullptr) {
    chunk = std::make_shared<Chunk>(read_chunk(block));
    verify_section(*chunk, block);
    if (caches_block || NonblockingScope::is_prefetch()) {
      cache_block(block, chunk);
    }
  }
  BlockReader reader;
  reader.open_block(chunk->get_bytes({block.begin, block.end - checksum_size}));
  return reader.find_row(key, value);
}

std::uint64_t TableFile::measure_range(KeyRange range) const {
  const std::shared_ptr<const BlockIndex> index = load_index();
  return index->estimate_offset(range.end) - index->estimate_offset(range.begin);
}

std::vector<RowSample> TableFile::load_samples() {
  if (encoded_samples_.empty()) {
    encoded_samples_ = verify_section(read_chunk(descriptor_.samples), descriptor_.samples);
  }
  return decode<std::vector<RowSample>>(encoded_samples_);
}

std::vector<RibbonFilter::Plane> TableFile::read_planes(FilterLocation location,
                                                        std::size_t first_index,
                                                        std::size_t end_index) const {
  const Chunk chunk = read_chunk(
      {location.locate_plane(first_index).begin, location.locate_plane(end_index).begin});
  std::vector<RibbonFilter::Plane> planes;
  for (std::size_t index = first_index; index < end_index; ++index) {
    const std::string_view bytes = verify_section(chunk, location.locate_plane(index));
    planes.push_back(std::make_unique_for_overwrite<std::uint64_t[]>(location.word_count));
    std::memcpy(planes.back().get(), bytes.data(), bytes.size());
  }
  return planes;
}

void TableFile::read_sections(absl::FunctionRef<void(std::string_view)> handle_contents) const {
  constexpr std::uint64_t read_ahead_size = std::uint64_t{1} << 20U;
  const std::shared_ptr<const BlockIndex> index = load_index();
  Chunk chunk({});
  for (std::size_t block_index = 0; block_index < index->get_block_count(); ++block_index) {
    const Section block = index->locate_block(block_index);
    if (!chunk.contains(block)) {
      chunk =
          read_chunk({block.begin, std::min(block.end + read_ahead_size, descriptor_.index.begin)});
    }
    if (!chunk.contains(block)) {
      throw_damage(get_path(), "has a block after its data");
    }
    handle_contents(verify_section(chunk, block));
  }
  for (const Section section : {descriptor_.index, descriptor_.samples}) {
    handle_contents(verify_section(read_chunk(section), section));
  }
  for (const FilterLocation location : {descriptor_.key_filter, descriptor_.prefix_filter}) {
    if (location.word_count == 0) {
      continue;
    }
    chunk =
        read_chunk({location.offset, location.locate_plane(RibbonFilter::max_plane_count).begin});
    for (std::size_t plane_index = 0; plane_index < RibbonFilter::max_plane_count; ++plane_index) {
      handle_contents(verify_section(chunk, location.locate_plane(plane_index)));
    }
  }
}

void TableFile::restore_if_deleted() const {
  constexpr std::uint64_t piece_size = std::uint64_t{1} << 20U;
  FileSystem& file_system = context_.file_system;
  const std::string name = format_table_name(descriptor_.number);
  const std::scoped_lock lock(context_.restoration_mutex);
  if (!absl::IsNotFound(file_system.open_file(name, OpenMode::existing).status())) {
    return;
  }
  if (!has_room_for_temporary_data(file_->get_descriptor(), descriptor_.file_size)) {
    throw TableError(absl::ResourceExhaustedError(
        fmt::format("no disk space to restore the deleted file \"{}\"", get_path())));
  }
  const std::string copy_name = name + ".copy";
  const absl::Status status = catch_error([&] {
    const auto copy = file_system.open_file(copy_name, OpenMode::create_if_missing).value();
    for (std::uint64_t offset = 0; offset < descriptor_.file_size; offset += piece_size) {
      const Section piece{offset, std::min(offset + piece_size, descriptor_.file_size)};
      throw_if_error(copy->write_bytes(offset, read_chunk(piece).get_bytes(piece)));
    }
    throw_if_error(copy->sync());
    throw_if_error(file_system.rename_file(copy_name, name));
    throw_if_error(file_system.sync_directory());
    // Frees the deleted file's space. After a failure, readers continue with that file.
    prepare_for_reading(*copy);
    uses_direct_io_ = tables::set_direct_io(*copy, uses_direct_io_);
    dup3(copy->get_descriptor(), file_->get_descriptor(), O_CLOEXEC);
  });
  if (!status.ok()) {
    file_system.remove_file(copy_name).IgnoreError();
    throw TableError(status);
  }
  spdlog::warn("restored a deleted table file: path={:?}", get_path());
}

}  // namespace quorate::tables
