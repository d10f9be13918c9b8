#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <shared_mutex>
#include <span>
#include <string>
#include <vector>

#include <absl/functional/function_ref.h>

#include "common/descriptor_reserve.h"
#include "common/file_system.h"
#include "storage/tables/block_index.h"
#include "storage/tables/lru_cache.h"
#include "storage/tables/page_buffer.h"
#include "storage/tables/ribbon_filter.h"
#include "storage/tables/table_error.h"

namespace quorate::tables {

// Only some reads update the statistics of files, because all threads write the same counters.
inline constexpr std::uint32_t reads_per_counted_read = 8;

// What the table files of one directory share. Must outlive them.
struct TableContext {
  explicit TableContext(FileSystem& directory) : file_system(directory) {}

  // By file and offset. Only verified blocks.
  LruCache<std::pair<FileNumber, std::uint64_t>, Chunk, 32> block_cache;
  // The blocks that are too large for it, while a reader holds them.
  std::map<std::pair<FileNumber, std::uint64_t>, std::weak_ptr<const Chunk>> shared_blocks;
  std::mutex shared_blocks_mutex;
  LruCache<FileNumber, BlockIndex, 8> index_cache;
  FileSystem& file_system;
  // Shared to probe any filter, exclusive to add or remove planes. Never held during I/O.
  std::shared_mutex filter_mutex;
  // Held while a deleted file is restored.
  std::mutex restoration_mutex;
  // If not, only the counted point reads add their blocks to the cache.
  std::atomic<bool> is_block_cache_effective = true;
  // For new files.
  std::atomic<bool> uses_direct_io = false;
  std::atomic<std::uint64_t> read_count = 0;
  // Of the counted point reads, those that found their key in a file.
  std::atomic<std::uint64_t> found_row_count = 0;
  std::atomic<std::uint64_t> written_byte_count = 0;
};

// The planes of a file's filter that are in memory.
struct ResidentFilter {
  // Counts a read that the file has, or would have, answered with nothing.
  void count_futile_probe(bool is_counted) const {
    if (is_counted) {
      futile_probe_count.fetch_add(1, std::memory_order_relaxed);
    }
  }

  RibbonFilter planes;
  FilterLocation location;
  alignas(cache_line_size) mutable std::atomic<std::uint32_t> futile_probe_count = 0;
  // Belongs to the FilterAllocator.
  struct ProbeHistory {
    std::uint32_t last_counter = 0;
    // Recent futile probes of this filter, and of all filters meanwhile. Time does not enter, so an
    // idle hour forgets nothing.
    double own_count = 0;
    double total_count = 0;
  } history;
};

class TableFile;

struct ChunkRead {
  const TableFile* file;
  Chunk* chunk;
};

// Fills the chunks. In a NonblockingScope, they are read concurrently while the fiber is suspended.
void read_chunks(std::span<const ChunkRead> reads);

// An open, immutable table file. Methods that read throw TableError. Thread-safe.
class TableFile : public std::enable_shared_from_this<TableFile> {
 public:
  TableFile(TableContext& context, TableDescriptor descriptor, std::shared_ptr<File> file);
  ~TableFile();
  // Takes the descriptor from the file's footer.
  static std::unique_ptr<TableFile> open_unlisted(TableContext& context, FileNumber number);

  [[nodiscard]] const TableDescriptor& get_descriptor() const { return descriptor_; }

  // Nullopt if the file has neither the row nor its removal. Assigns to `*value` unless it is null,
  // and only after its last read.
  [[nodiscard]] std::optional<RowVersion> find_row(std::string_view key, std::string* value,
                                                   bool caches_block) const;
  // The bytes of the rows in `range`, to within a block. Adjacent ranges add up.
  [[nodiscard]] std::uint64_t measure_range(KeyRange range) const;
  // By the planes that are in memory.
  [[nodiscard]] bool may_contain_key(KeyHash hash) const {
    const std::shared_lock lock(context_.filter_mutex);
    return key_filter.planes.may_contain(hash);
  }
  // Requires TableContext::filter_mutex.
  [[nodiscard]] bool may_contain_prefix(KeyHash hash) const {
    return prefix_filter.planes.may_contain(hash) ||
           (descriptor_.has_keys_equal_to_prefix && key_filter.planes.may_contain(hash));
  }
  void count_futile_scan(bool is_counted) const {
    prefix_filter.count_futile_probe(is_counted);
    key_filter.count_futile_probe(is_counted && descriptor_.has_keys_equal_to_prefix);
  }

  [[nodiscard]] std::shared_ptr<const BlockIndex> load_index() const;
  // Reads them only once. One thread at a time.
  [[nodiscard]] std::vector<RowSample> load_samples();
  [[nodiscard]] std::vector<RibbonFilter::Plane> read_planes(FilterLocation location,
                                                             std::size_t first_index,
                                                             std::size_t end_index) const;
  // Reads and checks every section before the footer, and passes their contents in the file's
  // order.
  void read_sections(absl::FunctionRef<void(std::string_view)> handle_contents) const;
  void verify_sections() const {
    read_sections([](std::string_view) {});
  }
  // If the file's name has been deleted, copies the open file back to it. Precondition: a layout
  // that the caller holds lists the file.
  void restore_if_deleted() const;

  // Returns the contents of a section that `chunk` contains, if they match their checksum.
  std::string_view verify_section(const Chunk& chunk, Section section) const;
  [[nodiscard]] std::shared_ptr<const Chunk> find_cached_block(Section block) const;
  void cache_block(Section block, std::shared_ptr<const Chunk> chunk) const;
  void set_direct_io(bool is_enabled);
  [[nodiscard]] bool uses_direct_io() const { return uses_direct_io_; }

  ResidentFilter key_filter;
  ResidentFilter prefix_filter;
  // Of the data, as last estimated from the samples.
  std::atomic<double> expired_share = 0;

 private:
  friend void read_chunks(std::span<const ChunkRead> reads);

  [[nodiscard]] Chunk read_chunk(Section section) const;
  [[nodiscard]] std::string get_path() const;

  TableContext& context_;
  const TableDescriptor descriptor_;
  const std::shared_ptr<File> file_;
  const TableFileCounter counter_;
  mutable std::atomic<bool> uses_direct_io_ = false;
  std::string encoded_samples_;
  // Guards the next two members. The index belongs to TableContext::index_cache.
  mutable std::mutex index_mutex_;
  mutable std::weak_ptr<const BlockIndex> index_;
  mutable std::uint32_t index_use_count_ = 0;
};

// Checks the footer and every section, without any cache of the process.
absl::Status verify_table_file(FileSystem& file_system, FileNumber number, bool uses_direct_io);

// Makes `file` bypass the page cache or use it. Returns whether it now bypasses the cache, which
// not every file system allows.
[[nodiscard]] bool set_direct_io(const File& file, bool is_enabled);

}  // namespace quorate::tables
