#include "storage/tables/increment.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "storage/tables/table_writer.h"

namespace quorate::tables {
namespace {

// A union of key ranges.
class RangeSet {
 public:
  void add_range(KeyRange range) {
    std::string begin(range.begin);
    std::string end(range.end);
    for (auto other = begins_by_end_.lower_bound(begin);
         other != begins_by_end_.end() && other->second <= end;
         other = begins_by_end_.erase(other)) {
      begin = std::min(begin, other->second);
      end = std::max(end, other->first);
    }
    begins_by_end_.emplace(std::move(end), std::move(begin));
  }
  // Divides `range` into parts that are inside the set and parts that are outside.
  void split_range(KeyRange range, absl::FunctionRef<void(KeyRange, bool)> handle_part) const {
    for (auto other = begins_by_end_.upper_bound(range.begin); range.begin < range.end;) {
      const bool is_inside = other != begins_by_end_.end() && other->second <= range.begin;
      const std::string_view boundary = other == begins_by_end_.end() ? range.end
                                        : is_inside                   ? (other++)->first
                                                                      : other->second;
      handle_part({range.begin, std::min(boundary, range.end)}, is_inside);
      range.begin = boundary;
    }
  }
  [[nodiscard]] std::vector<Increment::RetainedRange> list_ranges() const {
    std::vector<Increment::RetainedRange> ranges;
    ranges.reserve(begins_by_end_.size());
    for (const auto& [end, begin] : begins_by_end_) {
      ranges.push_back({begin, end});
    }
    return ranges;
  }

 private:
  // The ranges neither overlap nor touch.
  std::map<std::string, std::string, std::less<>> begins_by_end_;
};

std::vector<Extent> list_kept_extents(const Layout& own_layout, const Increment& increment) {
  RangeSet retained_keys;
  for (const auto& [begin, end] : increment.retained_ranges) {
    retained_keys.add_range({begin, end});
  }
  std::vector<Extent> extents;
  for (const Extent& extent : own_layout.list_extents()) {
    retained_keys.split_range(extent.get_range(), [&](KeyRange part, bool is_retained) {
      if (is_retained) {
        extents.push_back(extent.make_slice(part));
      }
    });
  }
  return extents;
}

// Adds the received files to `manifest`, and returns their numbers there by those of the donor.
std::map<FileNumber, FileNumber> add_received_files(const Increment& increment,
                                                    const CombinationFiles& files,
                                                    Manifest& manifest) {
  std::set<FileNumber> own_numbers;
  FileNumber last_number = 0;
  for (const TableDescriptor& file : manifest.files) {
    own_numbers.insert(file.number);
    last_number = std::max(last_number, file.number);
  }
  for (const TableDescriptor& file : increment.manifest.files) {
    last_number = std::max(last_number, file.number);
  }
  TableContext received(files.received);
  TableContext destination(files.destination);
  std::map<FileNumber, FileNumber> new_numbers;
  for (const TableDescriptor& file : increment.manifest.files) {
    if (own_numbers.contains(file.number)) {
      files.check_copy(file.file_size);
      manifest.files.push_back(copy_table_file(*TableFile::open_unlisted(received, file.number),
                                               destination, ++last_number));
    } else {
      files.link_received_file(format_table_name(file.number));
      manifest.files.push_back(file);
    }
    new_numbers[file.number] = manifest.files.back().number;
  }
  return new_numbers;
}

}  // namespace

Increment make_increment(const Layout& layout, StorageState state,
                         SequenceNumber base_sequence_number) {
  // The keys at which an extent that was visited is newer than the base.
  RangeSet rewritten_keys;
  RangeSet retained_keys;
  std::vector<Extent> sent_extents;
  const std::vector<Run> runs = layout.find_runs({});
  for (const Run run : std::views::reverse(runs)) {
    for (const Extent& extent : run) {
      if (extent.file->get_descriptor().sequence_number > base_sequence_number) {
        rewritten_keys.add_range(extent.get_range());
        sent_extents.push_back(extent);
        continue;
      }
      rewritten_keys.split_range(extent.get_range(), [&](KeyRange part, bool is_rewritten) {
        if (is_rewritten) {
          sent_extents.push_back(extent.make_slice(part));
        } else {
          retained_keys.add_range(part);
        }
      });
    }
  }
  return {base_sequence_number,
          make_manifest(Layout(std::move(sent_extents), layout.get_boundaries()), std::move(state)),
          retained_keys.list_ranges()};
}

void write_combined_store(const Layout& own_layout, const Increment& increment,
                          const CombinationFiles& files) {
  // An edit of the manifest names whole extents, so none of them may cross a boundary.
  const Layout kept_layout(list_kept_extents(own_layout, increment), increment.manifest.boundaries);
  for (const TableFile* file : kept_layout.list_files()) {
    files.link_own_file(*file);
  }
  Manifest manifest = make_manifest(kept_layout, increment.manifest.state);
  const std::map<FileNumber, FileNumber> new_numbers =
      add_received_files(increment, files, manifest);

  RunNumber last_run = 0;
  for (const Manifest::StoredExtent& extent : manifest.extents) {
    last_run = std::max(last_run, extent.run);
  }
  // Adding last_run to each number could double the numbers with every snapshot.
  std::map<RunNumber, RunNumber> new_runs;
  for (const Manifest::StoredExtent& extent : increment.manifest.extents) {
    new_runs.try_emplace(extent.run);
  }
  for (auto& [run, new_run] : new_runs) {
    new_run = ++last_run;
  }
  for (Manifest::StoredExtent extent : increment.manifest.extents) {
    extent.file_number = new_numbers.at(extent.file_number);
    extent.run = new_runs.at(extent.run);
    manifest.extents.push_back(std::move(extent));
  }
  throw_if_error(files.destination.sync_directory());
  ManifestFiles(files.destination).store_manifest(manifest);
}

}  // namespace quorate::tables
