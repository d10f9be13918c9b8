#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/context/memory_account.h"
#include "sql/types/value.h"

namespace quorate::sql {

class PlanInstance;

// A stable sort of rows by keys from append_key(). Rows are held encoded, and merged from sorted
// runs in a temporary file if they do not fit in memory.
class Sorter {
 public:
  explicit Sorter(PlanInstance& instance);
  ~Sorter();

  // Only the first `row_count` rows will be read, so later ones may be dropped. Until clear().
  // With includes_ties, so will those whose key equals that of the last.
  void set_bound(std::uint64_t row_count, bool includes_ties) {
    bound_ = retained_count_ = row_count;
    includes_ties_ = includes_ties;
  }
  // False if a row with `key` cannot be within the bound.
  [[nodiscard]] bool accepts_key(std::string_view key) const {
    return !has_cutoff_ || key.compare(cutoff_key_) < (includes_ties_ ? 1 : 0);
  }
  void add_row(std::string_view key, std::span<const Value> row);
  // Ends the input.
  void sort();

  // Moves to the first row, then to each following one. Returns false at the end.
  [[nodiscard]] bool next();
  // Valid until the next call of next().
  [[nodiscard]] std::string_view get_key() const { return key_; }
  void read_row(std::span<Value> row) const;

  void clear();

 private:
  struct Entry {
    // During a sort, eight bytes of the key as a big-endian number.
    std::uint64_t key_prefix;
    std::uint64_t offset;
    std::uint32_t key_size;
    std::uint32_t row_size;
  };
  struct Merger;

  [[nodiscard]] std::string_view get_entry_key(const Entry& entry) const {
    return {bytes_.data() + entry.offset, entry.key_size};
  }
  void sort_entries() { sort_by_key_suffix(entries_, 0); }
  // Precondition: the keys are equal before key_offset, if padded with zeros.
  void sort_by_key_suffix(std::span<Entry> entries, std::size_t key_offset);
  void drop_rows_past_bound();
  void write_run();
  // Replaces every `fan_in` consecutive runs by one, in a new file.
  void merge_runs(std::size_t fan_in);

  PlanInstance& instance_;
  MemoryCharge charge_;
  std::string bytes_;
  std::vector<Entry> entries_;
  std::uint64_t bound_ = UINT64_MAX;
  // The greater of bound_ and the entries that the last drop_rows_past_bound() has kept.
  std::uint64_t retained_count_ = UINT64_MAX;
  bool includes_ties_ = false;
  bool has_cutoff_ = false;
  std::string cutoff_key_;
  std::unique_ptr<Merger> merger_;
  std::size_t next_entry_index_ = 0;
  std::string_view key_;
  std::string_view row_;
};

}  // namespace quorate::sql
