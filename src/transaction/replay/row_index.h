#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "transaction/options.h"

namespace quorate {

// Which rows of a batch have used which keys, in both directions. It takes about 18 bytes for each
// use, 4 for each row, and the keys. Not thread-safe.
class RowIndex {
 public:
  enum class Use : std::uint8_t {
    // The key of the row's input. It alone outlives remove_row().
    entry,
    write,
    read,
    // See ReadKind::existence.
    reference,
    // Its key is an encoded index, and take_rows() never finds it.
    log_record,
  };

  void add_use(BatchRowId row, Use use, std::string_view key);
  // Call after add_use(), and before the next two.
  void index_uses();
  // Returns no_batch_row if there is none.
  [[nodiscard]] BatchRowId find_entry_row(std::string_view key) const;
  // Appends the rows with that use of `key`, and no later call finds those uses. Takes amortized
  // constant time for each.
  void take_rows(Use use, std::string_view key, std::vector<BatchRowId>& rows);
  // Forgets the uses of `row`, and calls `visit` with the Use and the key of each.
  void remove_row(BatchRowId row, const auto& visit) {
    for (NodeId id = row < last_nodes_.size() ? std::exchange(last_nodes_[row], no_node) : no_node;
         id != no_node; id = nodes_[id].previous_in_row) {
      nodes_[id].is_removed = true;
      visit(static_cast<Use>(nodes_[id].use), get_key(nodes_[id]));
    }
  }
  [[nodiscard]] std::size_t get_memory_size() const;

 private:
  using NodeId = std::uint32_t;
  static constexpr NodeId no_node = UINT32_MAX;

  struct Node {
    std::uint32_t key_offset = 0;
    // The limit on a batch's memory keeps the number of rows below 2^28.
    std::uint32_t row : 28 = no_batch_row;
    std::uint32_t use : 3 = 0;
    std::uint32_t is_removed : 1 = 0;
    NodeId previous_in_row = no_node;
    NodeId next_in_bucket = no_node;
  };

  [[nodiscard]] std::string_view get_key(const Node& node) const;
  [[nodiscard]] bool is_match(const Node& node, Use use, std::string_view key) const;
  [[nodiscard]] std::size_t locate_bucket(Use use, std::string_view key) const;

  // Encoded. Consecutive nodes share an equal key.
  std::string keys_;
  std::vector<Node> nodes_;
  // By row.
  std::vector<NodeId> last_nodes_;
  std::vector<NodeId> buckets_;
  // The first nodes, which have been linked into the buckets.
  std::size_t indexed_count_ = 0;
};

}  // namespace quorate
