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
      entry.latest_write->mutation.value.size() <= max_copied_value_size) {
    buffer.clear();
    append_mutation(buffer, entry.latest_write->mutation);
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
    const KeyHash hash(record.get_key());
    filter_words[hash.get_index(filter_words.size())] |= hash.get_filter_mask();
  }
  segments_.push_back({std::string(records.back().get_key()), copy_array(arena_, records),
                       copy_array<std::uint64_t>(arena_, filter_words)});
  entry_count_ += records.size();
}

std::size_t SortedRun::Segment::find_lower_bound(std::string_view key) const {
  return std::ranges::lower_bound(records, key, is_key_less, &Record::get_key) - records.begin();
}

std::vector<SortedRun::Segment>::const_iterator SortedRun::find_segment(
    std::string_view key) const {
  return std::ranges::lower_bound(segments_, key, is_key_less, &Segment::last_key);
}

std::size_t SortedRun::find_lower_bound(std::string_view key) const {
  const auto segment = find_segment(key);
  return segment == segments_.end()
             ? entry_count_
             : (segment - segments_.begin()) * segment_entry_count + segment->find_lower_bound(key);
}

std::optional<WriteIndexEntry> SortedRun::find_entry(std::string_view key, KeyHash hash) const {
  const auto segment = find_segment(key);
  if (segment == segments_.end() ||
      !hash.passes_filter(segment->filter_words[hash.get_index(segment->filter_words.size())])) {
    return std::nullopt;
  }
  const Record& record = segment->records[segment->find_lower_bound(key)];
  return record.get_key() == key ? std::optional(record.to_entry()) : std::nullopt;
}

}  // namespace quorate
