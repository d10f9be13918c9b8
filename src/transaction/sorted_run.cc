#include "transaction/sorted_run.h"

#include <algorithm>
#include <memory>

namespace quorate {
namespace {

// Lets about one absent key in 200 pass.
constexpr std::size_t keys_per_filter_word = 4;

template <typename T>
std::span<const T> copy_array(WriteArena& arena, std::span<const T> elements) {
  auto* copy = static_cast<T*>(arena.allocate(elements.size_bytes(), alignof(T)));
  std::uninitialized_copy(elements.begin(), elements.end(), copy);
  return {copy, elements.size()};
}

auto search_entries(std::span<const WriteIndexEntry> entries, std::string_view key) {
  return std::ranges::lower_bound(entries, key, is_key_less, &WriteIndexEntry::key);
}

}  // namespace

SortedRun::SortedRun(absl::FunctionRef<std::optional<WriteIndexEntry>()> read_next,
                     const std::filesystem::path& directory) {
  std::vector<WriteIndexEntry> entries;
  while (const std::optional<WriteIndexEntry> entry = read_next()) {
    entries.push_back({arena_.copy_bytes(entry->key), entry->latest_write});
    if (entries.size() == segment_entry_count) {
      append_segment(entries);
      entries.clear();
    }
    arena_.spill_full_regions(directory);
  }
  if (!entries.empty()) {
    append_segment(entries);
  }
  arena_.spill_all_regions(directory);
}

void SortedRun::append_segment(std::span<const WriteIndexEntry> entries) {
  std::vector<std::uint64_t> filter_words(entries.size() / keys_per_filter_word + 1);
  for (const WriteIndexEntry& entry : entries) {
    const KeyHash hash(entry.key);
    filter_words[hash.get_index(filter_words.size())] |= hash.get_filter_mask();
  }
  segments_.push_back({std::string(entries.back().key), copy_array(arena_, entries),
                       copy_array<std::uint64_t>(arena_, filter_words)});
  entry_count_ += entries.size();
}

std::vector<SortedRun::Segment>::const_iterator SortedRun::find_segment(
    std::string_view key) const {
  return std::ranges::lower_bound(segments_, key, is_key_less, &Segment::last_key);
}

std::size_t SortedRun::find_lower_bound(std::string_view key) const {
  const auto segment = find_segment(key);
  return segment == segments_.end()
             ? entry_count_
             : (segment - segments_.begin()) * segment_entry_count +
                   (search_entries(segment->entries, key) - segment->entries.begin());
}

const WriteIndexEntry* SortedRun::find_entry(std::string_view key, KeyHash hash) const {
  const auto segment = find_segment(key);
  if (segment == segments_.end() ||
      !hash.passes_filter(segment->filter_words[hash.get_index(segment->filter_words.size())])) {
    return nullptr;
  }
  const WriteIndexEntry& entry = *search_entries(segment->entries, key);
  return entry.key == key ? &entry : nullptr;
}

}  // namespace quorate
