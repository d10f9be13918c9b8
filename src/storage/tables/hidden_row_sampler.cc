#include "storage/tables/hidden_row_sampler.h"

#include <algorithm>
#include <utility>

#include "storage/tables/run_cursor.h"

namespace quorate::tables {
namespace {

constexpr std::size_t keys_per_extent = 16;
constexpr std::size_t max_examined_extents_per_pass = 32;
constexpr std::size_t max_visited_extents_per_pass = 2048;
// Of the bytes of all runs in the extent's key range. It is above the share at which the merge
// policy acts on rows of the mean size, so that sampling errors cause few merges.
constexpr double min_hidden_share = 0.55;

// The first key of the block at each distance. A wide row always starts a block.
std::vector<std::string> read_sample_keys(const Extent& extent) {
  const std::shared_ptr<const BlockIndex> index = extent.file->load_index();
  const std::size_t last_block = index->find_block(extent.end);
  std::size_t block = index->find_block(extent.begin);
  const Section bytes{index->locate_uncompressed_block(block).begin,
                      index->locate_uncompressed_block(last_block).end};
  std::vector<std::string> keys;
  for (std::size_t key_index = 0; key_index < keys_per_extent; ++key_index) {
    const std::size_t previous_block = block;
    while (index->locate_uncompressed_block(block).end <=
           bytes.begin + bytes.get_size() * (2 * key_index + 1) / (2 * keys_per_extent)) {
      ++block;
    }
    if (block == previous_block && !keys.empty()) {
      keys.push_back(keys.back());
      continue;
    }
    const std::string begin =
        block > 0 ? std::max(extent.begin, index->get_lower_bound(block)) : extent.begin;
    if (begin >= extent.end) {
      break;
    }
    RunCursor cursor({&extent, 1}, {begin, extent.end}, ScanDirection::forward,
                     {.is_bulk_read = true, .max_read_size = 0});
    if (const std::optional<ChunkRead> read = cursor.prepare_first_read()) {
      read_chunks({&*read, 1});
    }
    if (cursor.advance()) {
      keys.emplace_back(cursor.get_row().key);
    }
  }
  return keys;
}

bool is_hidden(const Layout& layout, const Extent& extent, std::string_view key) {
  const KeyHash hash(key);
  return std::ranges::any_of(layout.find_files(key), [&](const TableFile* file) {
    return file != extent.file.get() && file->may_contain_key(hash) &&
           file->find_row(key, nullptr, /*caches_block=*/false);
  });
}

SequenceNumber find_newest_sequence_number(const Layout& layout, const Region& region) {
  SequenceNumber newest;
  for (const Run run : layout.find_runs(region)) {
    for (const Extent& extent : run) {
      newest = std::max(newest, extent.file->get_descriptor().sequence_number);
    }
  }
  return newest;
}

}  // namespace

HiddenRowSampler::ExtentSample& HiddenRowSampler::advance_to_extent(const Extent& extent) {
  if (next_key_ < extent.begin) {
    samples_.erase(samples_.lower_bound(next_key_), samples_.lower_bound(extent.begin));
  }
  samples_.erase(samples_.upper_bound(extent.begin), samples_.lower_bound(extent.end));
  next_key_ = extent.end;
  ExtentSample& sample = samples_[extent.begin];
  if (const FileNumber number = extent.file->get_descriptor().number;
      sample.file_number != number || sample.end != extent.end) {
    sample = {number, extent.end};
  }
  return sample;
}

void HiddenRowSampler::sample_layout(const Layout& layout, std::uint64_t min_size,
                                     absl::FunctionRef<void(Region)> handle_garbage) {
  std::size_t visited_count = 0;
  std::size_t examined_count = 0;
  for (const Partition& partition : layout.find_partitions({next_key_})) {
    const Run base = partition.runs.size() > 1 ? partition.runs.back() : Run();
    for (const Extent& extent : find_overlapping_extents(base, {next_key_})) {
      if (visited_count++ == max_visited_extents_per_pass ||
          examined_count == max_examined_extents_per_pass) {
        return;
      }
      ExtentSample& sample = advance_to_extent(extent);
      const SequenceNumber sequence_number =
          find_newest_sequence_number(layout, {extent.begin, extent.end, extent.run + 1});
      if (extent.size < min_size || sequence_number <= sample.examined_sequence_number) {
        continue;
      }
      ++examined_count;
      if (sample.keys.empty()) {
        sample.keys = read_sample_keys(extent);
      }
      const auto hidden_count = std::ranges::count_if(
          sample.keys, [&](const std::string& key) { return is_hidden(layout, extent, key); });
      const double hidden_size =
          static_cast<double>(extent.size) * static_cast<double>(hidden_count) / keys_per_extent;
      Region region{extent.begin, extent.end};
      if (hidden_size >= min_hidden_share * static_cast<double>(layout.measure_region(region))) {
        handle_garbage(std::move(region));
      } else {
        sample.examined_sequence_number = sequence_number;
      }
    }
  }
  samples_.erase(samples_.lower_bound(next_key_), samples_.end());
  next_key_.clear();
}

}  // namespace quorate::tables
