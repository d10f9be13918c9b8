#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <memory_resource>
#include <optional>
#include <string_view>
#include <vector>

#include "storage/snapshot.h"
#include "transaction/buffered_write.h"
#include "transaction/sorted_run.h"
#include "transaction/write_arena.h"

namespace quorate {

// The latest write of each key of one transaction, in key order: a tree in memory, over the sorted
// runs that spill_tree() has written. See journal/large-transactions.md. Not thread-safe.
class WriteIndex {
  struct KeyOrder {
    bool operator()(std::string_view left, std::string_view right) const {
      return is_key_less(left, right);
    }
  };
  using Tree = std::pmr::map<std::string_view, const BufferedWrite*, KeyOrder>;

 public:
  // It and the keys that it returns are valid until the next spill_tree(). It may or may not see
  // writes that are added after its creation.
  class Reader {
   public:
    // Nullopt at the end.
    [[nodiscard]] std::optional<WriteIndexEntry> read_next();

   private:
    friend class WriteIndex;

    struct RunPosition {
      const SortedRun* run;
      // Not below the run's entry count once it is exhausted, in either direction.
      std::size_t index;
    };

    Reader(const WriteIndex& index, std::string_view bound, ScanDirection direction,
           std::size_t first_run_index);
    void step_back_in_tree();

    const WriteIndex* index_;
    bool is_forward_;
    // The next unread node, or the tree's end.
    Tree::const_iterator node_;
    // Newest first.
    std::vector<RunPosition> run_positions_;
  };

  WriteIndex();

  // Makes the result of `create_write` the latest write of `key`, which is copied. `create_write`
  // receives the key's entry so far, or nullopt.
  void insert_write(std::string_view key, const auto& create_write) {
    const auto node = seek_key(key);
    if (node != tree_->end() && node->first == key) {
      node->second = create_write(skip_undone_writes({key, node->second}));
    } else {
      insert_node(node, key, create_write(find_in_runs(key)));
    }
  }
  // Precondition: all later writes have been undone.
  void undo_write(const BufferedWrite& write);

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
  // Changes with each spill_tree().
  [[nodiscard]] std::uint64_t get_spill_count() const { return spill_count_; }

 private:
  // The positions in [begin, end).
  struct PositionRange {
    std::uint32_t begin;
    std::uint32_t end;
  };

  void create_tree();
  // The first node whose key is not less than `key`. Takes constant time after the same key or its
  // predecessor.
  [[nodiscard]] Tree::iterator seek_key(std::string_view key) const;
  void insert_node(Tree::iterator successor, std::string_view key, const BufferedWrite* write);
  [[nodiscard]] std::optional<WriteIndexEntry> find_in_runs(std::string_view key) const;
  [[nodiscard]] WriteIndexEntry skip_undone_writes(WriteIndexEntry entry) const;

  std::optional<WriteArena> arena_;
  // Lives in arena_ and is never destroyed, which would visit every node.
  Tree* tree_ = nullptr;
  // The last result of seek_key().
  mutable Tree::iterator last_node_;
  // Oldest first.
  std::vector<std::unique_ptr<const SortedRun>> runs_;
  // Runs cannot be changed, so their writes are undone by listing them here, in ascending order.
  std::vector<PositionRange> undone_ranges_;
  std::uint32_t spilled_write_count_ = 0;
  std::uint64_t spill_count_ = 0;
};

}  // namespace quorate
