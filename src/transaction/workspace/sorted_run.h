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
#include "transaction/workspace/buffered_write.h"
#include "transaction/workspace/write_arena.h"
#include "transaction/workspace/write_run.h"

namespace quorate {

// A run in mapped temporary files.
class SortedRun final : public WriteRun {
 public:
  // Copies the entries, with their keys and small mutations, until `read_next` returns nullopt.
  // Blocks on `directory`, and needs about 10 MiB of memory for any number of entries.
  SortedRun(absl::FunctionRef<std::optional<WriteIndexEntry>()> read_next,
            const std::filesystem::path& directory);

  [[nodiscard]] std::size_t get_entry_count() const override { return entry_count_; }
  [[nodiscard]] WriteIndexEntry get_entry(std::size_t index) const override {
    return read_entry(get_record(index));
  }
  [[nodiscard]] std::size_t find_lower_bound(std::string_view key) const override;
  // An absent key usually takes one access to the files.
  [[nodiscard]] std::optional<WriteIndexEntry> find_entry(std::string_view key,
                                                          KeyHash hash) const override;
  void verify_files() const override { arena_.verify_files(); }

 private:
  static constexpr std::size_t segment_entry_count = std::size_t{1} << 16U;

  struct Record {
    // The encoded mutation, which contains the key, or only the key if mutation_size is 0.
    const char* bytes;
    const BufferedWrite* latest_write;
    std::uint16_t key_offset;
    std::uint16_t key_size;
    std::uint16_t mutation_size;
  };
  struct Segment {
    std::string last_key;
    std::span<const Record> records;
    std::span<const std::uint64_t> filter_words;
  };

  [[nodiscard]] const Record& get_record(std::size_t index) const {
    return segments_[index / segment_entry_count].records[index % segment_entry_count];
  }
  // Verifies `record` and its bytes, as far as they lie in a file.
  [[nodiscard]] WriteIndexEntry read_entry(const Record& record) const;
  // The index of the first record of `segment` whose key is not less than `key`.
  [[nodiscard]] std::size_t search_segment(const Segment& segment, std::string_view key) const;
  [[nodiscard]] Record copy_entry(const WriteIndexEntry& entry, std::string& buffer);
  void append_segment(std::span<const Record> records);
  // The only segment that can hold `key`, or the end.
  [[nodiscard]] std::vector<Segment>::const_iterator find_segment(std::string_view key) const;

  WriteArena arena_{/*max_heap_size=*/0};
  std::vector<Segment> segments_;
  std::size_t entry_count_ = 0;
};

}  // namespace quorate
