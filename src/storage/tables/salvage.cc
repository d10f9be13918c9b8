#include "storage/tables/salvage.h"

#include <algorithm>
#include <limits>
#include <map>

#include "common/status_macros.h"
#include "storage/tables/block.h"
#include "storage/tables/manifest.h"
#include "storage/tables/run_writer.h"
#include "storage/tables/table_error.h"

namespace quorate::tables {
namespace {

using StoredExtent = Manifest::StoredExtent;

// The search for the end of a block takes time in proportion to the square of this.
constexpr std::uint64_t max_searched_block_size = std::uint64_t{72} << 10U;

// Any other error, such as a lack of descriptors, must not cost rows.
bool is_readable(const auto& read) {
  const absl::Status status = catch_error(read);
  if (!absl::IsDataLoss(status) && !absl::IsNotFound(status)) {
    throw_if_error(status);
  }
  return status.ok();
}

// Returns the contents of the block that starts at `offset`, if a checksum ends it within
// max_searched_block_size bytes.
std::optional<std::string_view> search_block(FileNumber number, std::uint64_t offset,
                                             std::string_view bytes) {
  for (std::size_t size = 1; size + checksum_size <= bytes.size(); ++size) {
    if (compute_section_checksum(number, offset, bytes.substr(0, size)) ==
        Decoder(bytes.substr(size)).read_fixed<std::uint64_t>()) {
      return bytes.substr(0, size);
    }
  }
  return std::nullopt;
}

// Finds the blocks by their checksums. Whatever follows the first one that it misses becomes one
// unreadable block.
std::shared_ptr<const BlockIndex> reconstruct_index(const TableFile& file) {
  const TableDescriptor& descriptor = file.get_descriptor();
  std::vector<std::string> separators;
  std::vector<std::uint32_t> offsets{0};
  while (offsets.back() < descriptor.index.begin) {
    const Section window{
        offsets.back(), std::min(offsets.back() + max_searched_block_size, descriptor.index.begin)};
    Chunk chunk(window);
    const auto contents =
        is_readable([&] { read_chunks({{{&file, &chunk}}}); })
            ? search_block(descriptor.number, window.begin, chunk.get_bytes(window))
            : std::nullopt;
    offsets.push_back(contents ? window.begin + contents->size() + checksum_size
                               : descriptor.index.begin);
    if (contents && offsets.back() < descriptor.index.begin) {
      BlockReader reader;
      reader.open_block(*contents);
      reader.seek_last();
      separators.push_back(make_successor(reader.get_row().key));
    }
  }
  return std::make_shared<BlockIndex>(separators, offsets, offsets);
}

// The readable parts of a file that has failed its verification.
class DamagedFile {
 public:
  DamagedFile(TableContext& context, const TableDescriptor& descriptor)
      : filter_(std::make_shared<RibbonFilter>(descriptor.key_filter.word_count)) {
    if (!is_readable([&] {
          file_ = std::make_unique<TableFile>(
              context, descriptor,
              context.file_system
                  .open_file(format_table_name(descriptor.number), OpenMode::existing)
                  .value());
        })) {
      return;
    }
    if (!is_readable([&] { index_ = file_->load_index(); })) {
      index_ = reconstruct_index(*file_);
    }
    // Each plane alone passes every key of the file.
    for (std::size_t index = 0; index < RibbonFilter::max_plane_count; ++index) {
      is_readable([&] {
        filter_->push_plane(
            std::move(file_->read_planes(descriptor.key_filter, index, index + 1).at(0)));
      });
    }
  }

  // Returns the parts of `extent` that are unreadable.
  std::vector<LostRange> copy_extent(const StoredExtent& extent, RunWriter& writer) const {
    if (!index_) {
      return {{extent.begin, extent.end}};
    }
    std::vector<LostRange> ranges;
    std::string begin = extent.begin;
    for (std::size_t index = index_->find_block(begin); begin < extent.end; ++index) {
      std::string end = index + 1 == index_->get_block_count()
                            ? extent.end
                            : std::min(extent.end, index_->get_lower_bound(index + 1));
      if (!copy_block(index_->locate_block(index), {begin, end}, writer)) {
        if (ranges.empty() || ranges.back().end != begin) {
          ranges.push_back({begin});
        }
        ranges.back().end = end;
      }
      begin = std::move(end);
    }
    return ranges;
  }

  [[nodiscard]] std::shared_ptr<const RibbonFilter> get_filter() const { return filter_; }

 private:
  bool copy_block(Section block, KeyRange range, RunWriter& writer) const {
    Chunk chunk(block);
    BlockReader reader;
    if (!is_readable([&] {
          read_chunks({{{file_.get(), &chunk}}});
          reader.open_block(file_->verify_section(chunk, block));
        })) {
      return false;
    }
    for (bool has_row = reader.seek_first_at_or_after(range.begin);
         has_row && reader.get_row().key < range.end; has_row = reader.move_to_next()) {
      writer.add_row(reader.get_row());
    }
    return true;
  }

  std::unique_ptr<TableFile> file_;
  std::shared_ptr<const BlockIndex> index_;
  std::shared_ptr<RibbonFilter> filter_;
};

// No row that an older run than `run` holds in `range` is newer than the result.
SequenceNumber find_older_version_limit(
    const Manifest& manifest, const std::map<FileNumber, SequenceNumber>& sequence_numbers,
    RunNumber run, const LostRange& range) {
  SequenceNumber limit;
  for (const StoredExtent& extent : manifest.extents) {
    if (extent.run < run && extent.begin < range.end && range.begin < extent.end) {
      limit = std::max(limit, sequence_numbers.at(extent.file_number));
    }
  }
  return limit;
}

std::vector<LostRange> copy_database(FileSystem& source, FileSystem& destination,
                                     const KeyPrefixRule& prefix_rule) {
  const Manifest manifest = ManifestFiles(source).load_manifest();
  TableContext source_context(source);
  TableContext destination_context(destination);
  FileSet new_files(destination_context, nullptr);
  std::map<FileNumber, SequenceNumber> sequence_numbers;
  for (const TableDescriptor& descriptor : manifest.files) {
    new_files.reserve_number(descriptor.number);
    sequence_numbers[descriptor.number] = descriptor.sequence_number;
  }
  std::map<FileNumber, std::vector<StoredExtent>> extents_by_file;
  for (const StoredExtent& extent : manifest.extents) {
    extents_by_file[extent.file_number].push_back(extent);
  }
  Manifest copy{.state = manifest.state, .boundaries = manifest.boundaries};
  std::vector<LostRange> lost_ranges;
  for (const TableDescriptor& descriptor : manifest.files) {
    const std::vector<StoredExtent>& extents = extents_by_file[descriptor.number];
    if (is_readable([&] {
          throw_if_error(verify_table_file(source, descriptor.number, /*uses_direct_io=*/true));
        })) {
      const std::string name = format_table_name(descriptor.number);
      std::error_code error;
      std::filesystem::create_hard_link(source.get_path(name), destination.get_path(name), error);
      throw_if_error(absl::ErrnoToStatus(error.value(), "cannot link " + source.get_path(name)));
      copy.files.push_back(descriptor);
      copy.extents.insert(copy.extents.end(), extents.begin(), extents.end());
      continue;
    }
    const DamagedFile file(source_context, descriptor);
    for (const StoredExtent& extent : extents) {
      constexpr std::uint64_t unlimited = std::numeric_limits<std::uint64_t>::max();
      RunWriter writer(new_files, {prefix_rule, nullptr, extent.run, descriptor.sequence_number,
                                   unlimited, unlimited, descriptor.get_format_version()});
      for (LostRange& range : file.copy_extent(extent, writer)) {
        const SequenceNumber limit =
            std::min(descriptor.sequence_number,
                     find_older_version_limit(manifest, sequence_numbers, extent.run, range));
        range.may_be_outdated = [limit, filter = file.get_filter()](std::string_view key,
                                                                    SequenceNumber version) {
          return version <= limit && filter->may_contain(KeyHash(key));
        };
        lost_ranges.push_back(std::move(range));
      }
      for (const Extent& written : writer.finish_run()) {
        copy.files.push_back(written.file->get_descriptor());
        copy.extents.push_back(
            {written.begin, written.end, copy.files.back().number, written.run, written.size});
      }
    }
  }
  ManifestFiles(destination).store_manifest(copy);
  throw_if_error(destination.sync_directory());
  return lost_ranges;
}

}  // namespace

absl::StatusOr<std::vector<LostRange>> copy_readable_rows(const std::filesystem::path& source,
                                                          const std::filesystem::path& destination,
                                                          const KeyPrefixRule& prefix_rule) {
  QUORATE_DECLARE_OR_RETURN(source_files, open_posix_file_system(source, AccessMode::read_only));
  QUORATE_DECLARE_OR_RETURN(destination_files, open_posix_file_system(destination));
  std::vector<LostRange> ranges;
  QUORATE_RETURN_IF_ERROR(
      catch_error([&] { ranges = copy_database(*source_files, *destination_files, prefix_rule); }));
  return ranges;
}

}  // namespace quorate::tables
