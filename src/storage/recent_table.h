#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "storage/committed_mutations.h"
#include "storage/discarded_ranges.h"
#include "storage/key_hash.h"
#include "storage/memory_region.h"

namespace quorate {

// What RecentTable::insert() saw besides rows.
struct InsertSummary {
  // Zero if no key under catalog_key_prefix changed.
  SequenceNumber last_catalog_change;
  // The same for expiry_history_prefix.
  SequenceNumber last_expiry_change;
  std::vector<DiscardedRange> discarded_ranges;
};

// Every row version of consecutive commits, in an append-only B+tree. One thread inserts while any
// number read without locks. A removal is a row whose version is not present.
class RecentTable {
 public:
  // An upper bound on the growth of get_used_size() for this many bytes of encoded mutations.
  static std::size_t get_max_growth(std::size_t mutation_byte_count);

  // Reserves address space only. Precondition: reserved_size is at most 32 GiB.
  // `expected_size` sizes the filter that spares find() most searches for absent keys.
  explicit RecentTable(std::size_t reserved_size, std::size_t expected_size = 0);

  // Removes every version and keeps the memory. Precondition: no readers, and not spilled.
  void clear();
  // See MemoryRegion.
  void populate(std::size_t size) { region_.populate(size); }
  [[nodiscard]] std::size_t get_populated_size() { return region_.get_populated_size(); }
  [[nodiscard]] bool has_room_for(std::size_t mutation_byte_count) const;
  // Precondition: has_room_for() the commits, whose sequence numbers exceed all earlier ones.
  // `pause_time` is that of the expiry clock before the first commit.
  InsertSummary insert(std::span<const CommittedMutations> commits,
                       WallTime pause_time = no_expiry);
  // For the inserting thread, or once inserts have ended.
  [[nodiscard]] std::size_t get_used_size() const { return used_size_; }
  // See MemoryRegion. Precondition for both: inserts have ended.
  void release_unused_pages() { region_.release_unused_pages(used_size_); }
  absl::Status spill_to_file(const std::filesystem::path& directory, WritePacer& pacer) {
    return region_.spill_to_file(directory, used_size_, &pacer);
  }

  // The commits after `after`, through `through`.
  struct Interval {
    SequenceNumber after;
    SequenceNumber through;
  };
  // Both return a key's last version in `interval`. The views live as long as the table.
  // Precondition: the insertion of the commits in `interval` happened before the call.
  [[nodiscard]] std::optional<StoredRow> find(std::string_view key, KeyHash hash,
                                              Interval interval) const;
  [[nodiscard]] std::unique_ptr<RowIterator> scan(KeyRange range, ScanDirection direction,
                                                  Interval interval) const;
  [[nodiscard]] std::uint64_t estimate_size(KeyRange range) const;

 private:
  // A position in region_, in units of 8 bytes. Zero means none.
  using Offset = std::uint32_t;
  struct Entry;
  struct Node;
  struct InnerNode;
  struct SearchKey;
  struct LeafPosition;
  class Iterator;
  struct NodeChunk {
    Offset next_node = 0;
    std::uint32_t free_node_count = 0;
  };

  template <typename T>
  [[nodiscard]] T& resolve(Offset offset) const;
  void require_intact_bytes(std::size_t byte_offset, std::size_t size) const;
  [[nodiscard]] std::uint64_t& get_filter_word(KeyHash hash) const;
  Offset allocate(std::size_t size, std::size_t alignment);
  Offset allocate_node(std::uint32_t height);
  Offset append_entry(const Mutation& mutation, SequenceNumber sequence_number);

  [[nodiscard]] int compare_slot(const Node& node, std::uint32_t index, const SearchKey& key) const;
  [[nodiscard]] std::uint32_t count_slots_before(const Node& node, const SearchKey& key,
                                                 bool includes_equal) const;
  [[nodiscard]] LeafPosition find_leaf(const SearchKey& key, bool includes_equal) const;
  [[nodiscard]] double estimate_fraction_before(std::string_view key) const;
  [[nodiscard]] const Entry* find_version(Offset newest, Interval interval) const;

  void insert_group(std::span<const Offset> entries);
  Node& find_leaf_with_room(const SearchKey& key);
  void link_entry(Node& leaf, const SearchKey& key, Offset entry);
  void split_child(InnerNode& parent, std::uint32_t child_index);
  void grow_root();

  // The filter is at the start of region_.
  std::size_t filter_word_count_;
  MemoryRegion region_;
  std::atomic<Offset> root_;
  // On its own cache line, because readers load the three members above.
  alignas(64) std::size_t used_size_ = 0;
  std::atomic<std::size_t> published_used_size_ = 0;
  NodeChunk leaf_chunk_;
  NodeChunk inner_chunk_;
};

}  // namespace quorate
