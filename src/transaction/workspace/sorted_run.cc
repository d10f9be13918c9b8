#include "transaction/workspace/sorted_run.h"

#include <algorithm>
#include <memory>

namespace quorate {
namespace {

// Lets about one absent key in 200 pass.
constexpr std::size_t keys_per_filter_word = 4;
// Enough for an index entry. Every merge copies these values again.
constexpr std::size_t max_copied_value_size = 64;

template <typename T>
std::span<const T> copy_array(WriteArena& arena, std::span<const T> elements) {
  auto* copy = static_cast<T*>(arena.allocate(elements.size_bytes(), alignof(T)));
  std::uninitialized_copy(elements.begin(), elements.end(), copy);
  return {copy, elements.size()};
}

}  // namespace

SortedRun::SortedRun(absl::FunctionRef<std::optional<WriteIndexEntry>()> read_next,
                     const std::filesystem::path& directory) {
  std::vector<Record> records;
  std::string buffer;
  while (const std::optional<WriteIndexEntry> entry = read_next()) {
    records.push_back(copy_entry(*entry, buffer));
    if (records.size() == segment_entry_count) {
      append_segment(records);
      records.clear();
    }
    arena_.spill_full_regions(directory);
  }
  if (!records.empty()) {
    append_segment(records);
  }
  arena_.spill_all_regions(directory);
}

SortedRun::Record SortedRun::copy_entry(const WriteIndexEntry& entry, std::string& buffer) {
  std::string_view mutation = entry.encoded_mutation;
  if (!entry.is_from_run && entry.latest_write != nullptr &&
      entry.get_write().mutation.value.size() <= max_copied_value_size) {
    buffer.clear();
    append_mutation(buffer, entry.get_mutation());
    mutation = buffer;
  }
  const std::string_view bytes = arena_.copy_bytes(mutation.empty() ? entry.key : mutation);
  const std::string_view key = mutation.empty() ? bytes : (*MutationReader(bytes).begin()).key;
  return {bytes.data(), entry.latest_write, static_cast<std::uint16_t>(key.data() - bytes.data()),
          static_cast<std::uint16_t>(key.size()), static_cast<std::uint16_t>(mutation.size())};
}

void SortedRun::append_segment(std::span<const Record> records) {
  std::vector<std::uint64_t> filter_words(records.size() / keys_per_filter_word + 1);
  for (const Record& record : records) {
    const KeyHash hash(read_entry(record).key);
    filter_words[hash.get_index(filter_words.size())] |= hash.get_filter_mask();
  }
  segments_.push_back({std::string(read_entry(records.back()).key), copy_array(arena_, records),
                       copy_array<std::uint64_t>(arena_, filter_words)});
  entry_count_ += records.size();
}

WriteIndexEntry SortedRun::read_entry(const Record& record) const {
  arena_.verify_bytes(&record, sizeof(Record));
  arena_.verify_bytes(record.bytes, std::max(record.key_size, record.mutation_size));
  return {{record.bytes + record.key_offset, record.key_size},
          record.latest_write,
          {record.bytes, record.mutation_size},
          /*is_from_run=*/true};
}

std::size_t SortedRun::search_segment(const Segment& segment, std::string_view key) const {
  const auto read_key = [this](const Record& record) { return read_entry(record).key; };
  return std::ranges::lower_bound(segment.records, key, is_key_less, read_key) -
         segment.records.begin();
}

std::vector<SortedRun::Segment>::const_iterator SortedRun::find_segment(
    std::string_view key) const {
  return std::ranges::lower_bound(segments_, key, is_key_less, &Segment::last_key);
}

std::size_t SortedRun::find_lower_bound(std::string_view key) const {
  const auto segment = find_segment(key);
  return segment == segments_.end()
             ? entry_count_
             : (segment - segments_.begin()) * segment_entry_count + search_segment(*segment, key);
}

std::optional<WriteIndexEntry> SortedRun::find_entry(std::string_view key, KeyHash hash) const {
  const auto segment = find_segment(key);
  if (segment == segments_.end()) {
    return std::nullopt;
  }
  const std::uint64_t& word = segment->filter_words[hash.get_index(segment->filter_words.size())];
  arena_.verify_bytes(&word, sizeof(word));
  if (!hash.passes_filter(word)) {
    return std::nullopt;
  }
  const WriteIndexEntry entry = read_entry(segment->records[search_segment(*segment, key)]);
  return entry.key == key ? std::optional(entry) : std::nullopt;
}

}  // namespace quorate
