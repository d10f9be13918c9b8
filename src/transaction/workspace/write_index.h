#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <memory_resource>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include <absl/container/btree_map.h>

#include "certification/key_interval_set.h"
#include "storage/snapshot.h"
#include "transaction/workspace/buffered_write.h"
#include "transaction/workspace/sorted_run.h"
#include "transaction/workspace/write_arena.h"

namespace quorate {

// The latest write of each key of one transaction, in key order: a tree in memory, over the sorted
// runs that spill_tree() has written. See journal/large-transactions.md. Not thread-safe.
class WriteIndex {
  // Holds the first bytes itself, so that most comparisons stay within a node of the tree.
  struct TreeKey {
    explicit TreeKey(std::string_view key);
    bool operator<(const TreeKey& other) const {
      if (head[0] != other.head[0]) {
        return head[0] < other.head[0];
      }
      return head[1] != other.head[1] ? head[1] < other.head[1] : is_key_less(bytes, other.bytes);
    }

    // Big-endian, and padded with zeros.
    std::array<std::uint64_t, 2> head{};
    std::string_view bytes;
  };
  using Tree = absl::btree_map<
      TreeKey, const BufferedWrite*, std::less<>,
      std::pmr::polymorphic_allocator<std::pair<const TreeKey, const BufferedWrite*>>>;

 public:
  // It and the keys that it returns are valid until the next spill_tree(). It may or may not see
  // writes that are added after its creation.
  class Reader {
   public:
    // Nullopt at the end.
    [[nodiscard]] std::optional<WriteIndexEntry> read_next() {
      std::optional<WriteIndexEntry> entry = read_any_entry();
      while (index_->is_hidden(entry)) {
        entry = read_any_entry();
      }
      return entry;
    }
    // The next entries at once, if they are consecutive puts of one bulk insert, within max_size
    // encoded bytes. Precondition: the direction is forward, and the index does not change.
    [[nodiscard]] std::optional<RowSegment> read_slice(std::size_t max_size);

   private:
    friend class WriteIndex;

    static constexpr std::size_t prefetch_group_size = 32;

    struct RunPosition {
      const WriteRun* run;
      // Not below the run's entry count once it is exhausted, in either direction.
      std::size_t index;
    };

    Reader(const WriteIndex& index, std::string_view bound, ScanDirection direction,
           std::size_t first_run_index);
    [[nodiscard]] std::optional<WriteIndexEntry> read_any_entry();
    // Returns the least unread entry of the runs, and makes its run the leading one.
    [[nodiscard]] std::optional<WriteIndexEntry> peek_run_entry();
    void move_to_node(Tree::const_iterator node);
    void advance_in_tree();

    const WriteIndex* index_;
    bool is_forward_;
    // The next unread node, or the tree's end.
    Tree::const_iterator node_;
    // An insertion invalidates node_. The tree's size reveals that, and the key, which is empty at
    // the end, finds the node again.
    std::size_t tree_size_ = 0;
    std::string_view node_key_;
    std::size_t nodes_until_prefetch_ = prefetch_group_size;
    // Newest first.
    std::vector<RunPosition> run_positions_;
    // The run of the last entry, and the least unread key of the other runs.
    std::size_t leading_run_index_ = 0;
    std::string other_runs_key_;
  };

  // `write_arena` holds the writes, and must outlive the index's use.
  explicit WriteIndex(const WriteArena& write_arena);

  // Makes the result of `create_write` the latest write of `key`, which is copied. `create_write`
  // receives the key's entry so far, or nullopt.
  void insert_write(std::string_view key, const auto& create_write) {
    const auto node = seek_key(key);
    if (node != tree_->end() && node->first.bytes == key) {
      node->second = create_write(read_node(*node));
    } else {
      insert_node(node, key, create_write(find_in_runs(key)));
    }
  }
  // Precondition: all later writes have been undone. With `forgets_key`, a key that has not been
  // spilled no longer has an entry.
  void undo_write(const BufferedWrite& write, bool forgets_key);
  // Whether find_entry() and readers omit the keys whose writes were all undone.
  void hide_undone_keys(bool are_hidden) { hides_undone_keys_ = are_hidden; }
  // They omit `keys` too. Precondition: no write is added or undone afterwards.
  void omit_keys(KeyIntervalSet keys) {
    omitted_keys_ = std::make_unique<const KeyIntervalSet>(std::move(keys));
  }

  [[nodiscard]] std::optional<WriteIndexEntry> find_entry(std::string_view key) const;
  // Forward from the first key that is not less than `bound`, or in reverse from the last that is.
  [[nodiscard]] Reader read_entries(std::string_view bound = {},
                                    ScanDirection direction = ScanDirection::forward) const {
    return {*this, bound, direction, 0};
  }
  [[nodiscard]] bool contains_key_in(KeyRange range) const;
  // A key may be counted more than once after a spill.
  [[nodiscard]] std::size_t estimate_key_count() const;

  [[nodiscard]] std::size_t get_tree_memory_size() const { return arena_->get_requested_size(); }
  // Blocks. Frees the tree's memory. `write_count` exceeds every position inserted so far, and no
  // later one.
  void spill_tree(const std::filesystem::path& directory, std::uint32_t write_count);
  // Adds a run that is newer than every write so far. Precondition: only its write has followed the
  // last spill_tree(), and write_count exceeds that write's position.
  void add_run(std::unique_ptr<const WriteRun> run, std::uint32_t write_count);
  // See WriteRun.
  void verify_files(std::size_t first_run_index = 0) const;
  // Changes with each spill_tree().
  [[nodiscard]] std::uint64_t get_spill_count() const { return spill_count_; }

 private:
  // The positions in [begin, end).
  struct PositionRange {
    std::uint32_t begin;
    std::uint32_t end;
  };

  [[nodiscard]] bool is_hidden(const std::optional<WriteIndexEntry>& entry) const {
    return entry && ((hides_undone_keys_ && entry->latest_write == nullptr) ||
                     (omitted_keys_ != nullptr && omitted_keys_->contains(entry->key)));
  }
  // Nullopt for a forgotten key.
  [[nodiscard]] std::optional<WriteIndexEntry> read_node(const Tree::value_type& node) const;
  void create_tree();
  // The first node whose key is not less than `key`. Takes constant time after the same key or its
  // predecessor.
  [[nodiscard]] Tree::iterator seek_key(std::string_view key) const;
  void insert_node(Tree::iterator successor, std::string_view key, const BufferedWrite* write);
  [[nodiscard]] std::optional<WriteIndexEntry> find_in_runs(std::string_view key) const;
  [[nodiscard]] WriteIndexEntry skip_undone_writes(WriteIndexEntry entry) const;

  const WriteArena& write_arena_;
  std::optional<WriteArena> arena_;
  // Lives in arena_ and is never destroyed, which would visit every node.
  Tree* tree_ = nullptr;
  // The last result of seek_key(), or the successor of a node that was inserted since.
  mutable Tree::iterator last_node_;
  // Oldest first.
  std::vector<std::unique_ptr<const WriteRun>> runs_;
  // The runs through the last one of add_run() are not merged again.
  std::size_t unmergeable_run_count_ = 0;
  // Runs cannot be changed, so their writes are undone by listing them here, in ascending order.
  std::vector<PositionRange> undone_ranges_;
  std::uint32_t spilled_write_count_ = 0;
  bool hides_undone_keys_ = false;
  // May be null.
  std::unique_ptr<const KeyIntervalSet> omitted_keys_;
  std::uint64_t spill_count_ = 0;
};

}  // namespace quorate
