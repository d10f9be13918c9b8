#include "transaction/replay/row_index.h"

#include <algorithm>
#include <span>

#include "common/codec.h"
#include "storage/key_hash.h"

namespace quorate {

std::string_view RowIndex::get_key(const Node& node) const {
  std::string_view key;
  Decoder{std::string_view(keys_).substr(node.key_offset)}(key);
  return key;
}

bool RowIndex::is_match(const Node& node, Use use, std::string_view key) const {
  return static_cast<Use>(node.use) == use && get_key(node) == key;
}

// Many rows may share one use of a key, so its other uses have other buckets.
std::size_t RowIndex::locate_bucket(Use use, std::string_view key) const {
  return (KeyHash(key).get_index(buckets_.size()) + static_cast<std::size_t>(use)) %
         buckets_.size();
}

void RowIndex::add_use(BatchRowId row, Use use, std::string_view key) {
  Node node{.key_offset = static_cast<std::uint32_t>(keys_.size()),
            .row = row,
            .use = static_cast<std::uint32_t>(use)};
  if (nodes_.empty() || get_key(nodes_.back()) != key) {
    Encoder{keys_}(key);
  } else if (Node& last = nodes_.back(); use == Use::write && last.row == row &&
                                         static_cast<Use>(last.use) == Use::read &&
                                         indexed_count_ < nodes_.size()) {
    // A write conflicts with all that a read does.
    last.use = node.use;
    return;
  } else {
    node.key_offset = last.key_offset;
  }
  if (use != Use::entry) {
    last_nodes_.resize(std::max<std::size_t>(last_nodes_.size(), row + 1), no_node);
    node.previous_in_row = std::exchange(last_nodes_[row], static_cast<NodeId>(nodes_.size()));
  }
  nodes_.push_back(node);
}

void RowIndex::index_uses() {
  constexpr std::size_t min_bucket_count = 1024;
  if (nodes_.size() >= 4 * buckets_.size()) {
    buckets_.assign(std::max(nodes_.size() / 2, min_bucket_count), no_node);
    indexed_count_ = 0;
  }
  for (; indexed_count_ < nodes_.size(); ++indexed_count_) {
    Node& node = nodes_[indexed_count_];
    if (const auto use = static_cast<Use>(node.use); !node.is_removed && use != Use::log_record) {
      node.next_in_bucket = std::exchange(buckets_[locate_bucket(use, get_key(node))],
                                          static_cast<NodeId>(indexed_count_));
    }
  }
}

BatchRowId RowIndex::find_entry_row(std::string_view key) const {
  for (NodeId id = buckets_[locate_bucket(Use::entry, key)]; id != no_node;
       id = nodes_[id].next_in_bucket) {
    if (is_match(nodes_[id], Use::entry, key)) {
      return nodes_[id].row;
    }
  }
  return no_batch_row;
}

void RowIndex::take_rows(Use use, std::string_view key, std::vector<BatchRowId>& rows) {
  for (NodeId* link = &buckets_[locate_bucket(use, key)]; *link != no_node;) {
    Node& node = nodes_[*link];
    if (!node.is_removed && is_match(node, use, key)) {
      rows.push_back(node.row);
      node.is_removed = true;
    }
    if (node.is_removed) {
      *link = node.next_in_bucket;
    } else {
      link = &node.next_in_bucket;
    }
  }
}

std::size_t RowIndex::get_memory_size() const {
  return keys_.size() + std::span(nodes_).size_bytes() + std::span(last_nodes_).size_bytes() +
         std::span(buckets_).size_bytes();
}

}  // namespace quorate
