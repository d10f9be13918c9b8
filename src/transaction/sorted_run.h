#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/functional/function_ref.h>

#include "storage/key_hash.h"
#include "transaction/buffered_write.h"
#include "transaction/write_arena.h"

namespace quorate {

// Index entries in ascending key order, in mapped temporary files. Immutable and thread-safe.
class SortedRun {
 public:
  // Copies the entries, keys included, until `read_next` returns nullopt. Blocks on `directory`,
  // and needs about 10 MiB of memory for any number of entries.
  SortedRun(absl::FunctionRef<std::optional<WriteIndexEntry>()> read_next,
            const std::filesystem::path& directory);

  [[nodiscard]] std::size_t get_entry_count() const { return entry_count_; }
  [[nodiscard]] const WriteIndexEntry& get_entry(std::size_t index) const {
    return segments_[index / segment_entry_count].entries[index % segment_entry_count];
  }
  // The index of the first entry whose key is not less than `key`.
  [[nodiscard]] std::size_t find_lower_bound(std::string_view key) const;
  // Null if `key` is absent, which usually takes one access to the files.
  [[nodiscard]] const WriteIndexEntry* find_entry(std::string_view key, KeyHash hash) const;

 private:
  static constexpr std::size_t segment_entry_count = std::size_t{1} << 16U;

  struct Segment {
    std::string last_key;
    std::span<const WriteIndexEntry> entries;
    std::span<const std::uint64_t> filter_words;
  };

  void append_segment(std::span<const WriteIndexEntry> entries);
  // The only segment that can hold `key`, or the end.
  [[nodiscard]] std::vector<Segment>::const_iterator find_segment(std::string_view key) const;

  WriteArena arena_{/*max_heap_size=*/0};
  std::vector<Segment> segments_;
  std::size_t entry_count_ = 0;
};

}  // namespace quorate
