#pragma once

#include <cstddef>
#include <iterator>
#include <memory>
#include <utility>
#include <vector>

#include <absl/hash/hash.h>

namespace quorate::sql {

// An ordered map whose copies share their nodes: a copy takes constant time, and a change allocates
// O(log n) nodes. It is a treap with the keys' hashes as priorities. Copies may be used by
// different threads. An iterator sees the map as it was at begin().
template <typename Key, typename Mapped>
class PersistentMap {
  using Entry = std::pair<Key, Mapped>;
  struct Node;
  using NodePointer = std::shared_ptr<const Node>;
  struct Node {
    Entry entry;
    std::size_t priority = 0;
    NodePointer left;
    NodePointer right;
  };

 public:
  class Iterator {
   public:
    using value_type = Entry;
    using difference_type = std::ptrdiff_t;

    explicit Iterator(NodePointer root) : root_(std::move(root)) { push_left_path(root_.get()); }

    const Entry& operator*() const { return path_.back()->entry; }
    Iterator& operator++() {
      const Node* right = path_.back()->right.get();
      path_.pop_back();
      push_left_path(right);
      return *this;
    }
    void operator++(int) { ++*this; }
    bool operator==(std::default_sentinel_t) const { return path_.empty(); }

   private:
    void push_left_path(const Node* node) {
      for (; node != nullptr; node = node->left.get()) {
        path_.push_back(node);
      }
    }

    NodePointer root_;
    std::vector<const Node*> path_;
  };

  [[nodiscard]] Iterator begin() const { return Iterator(root_); }
  [[nodiscard]] static std::default_sentinel_t end() { return {}; }
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }

  // Null if absent. Valid until the next change.
  [[nodiscard]] const Mapped* find_value(const Key& key) const {
    for (const Node* node = root_.get(); node != nullptr;) {
      const auto order = key <=> node->entry.first;
      if (std::is_eq(order)) {
        return &node->entry.second;
      }
      node = std::is_lt(order) ? node->left.get() : node->right.get();
    }
    return nullptr;
  }

  // Also replaces an equal key, which may point into the old value.
  void put_value(const Key& key, Mapped value) {
    size_ += find_value(key) == nullptr ? 1 : 0;
    root_ = insert_node(root_, {{key, std::move(value)}, absl::HashOf(key)});
  }

  void remove_key(const Key& key) {
    if (find_value(key) != nullptr) {
      --size_;
      root_ = remove_node(*root_, key);
    }
  }

 private:
  static NodePointer copy_node(const Node& node, NodePointer left, NodePointer right) {
    return std::make_shared<const Node>(
        Node{node.entry, node.priority, std::move(left), std::move(right)});
  }

  // Returns the trees of the keys below and above `key`, which is not in `tree`.
  static std::pair<NodePointer, NodePointer> split_tree(const NodePointer& tree, const Key& key) {
    if (!tree) {
      return {};
    }
    if (key < tree->entry.first) {
      auto [lower, upper] = split_tree(tree->left, key);
      return {std::move(lower), copy_node(*tree, std::move(upper), tree->right)};
    }
    auto [lower, upper] = split_tree(tree->right, key);
    return {copy_node(*tree, tree->left, std::move(lower)), std::move(upper)};
  }

  static NodePointer join_trees(const NodePointer& lower, const NodePointer& upper) {
    if (!lower || !upper) {
      return lower ? lower : upper;
    }
    return lower->priority > upper->priority
               ? copy_node(*lower, lower->left, join_trees(lower->right, upper))
               : copy_node(*upper, join_trees(lower, upper->left), upper->right);
  }

  static NodePointer insert_node(const NodePointer& tree, const Node& node) {
    const Key& key = node.entry.first;
    if (!tree || node.priority > tree->priority) {
      auto [lower, upper] = split_tree(tree, key);
      return copy_node(node, std::move(lower), std::move(upper));
    }
    if (key == tree->entry.first) {
      return copy_node(node, tree->left, tree->right);
    }
    return key < tree->entry.first ? copy_node(*tree, insert_node(tree->left, node), tree->right)
                                   : copy_node(*tree, tree->left, insert_node(tree->right, node));
  }

  // Precondition: `key` is in `tree`.
  static NodePointer remove_node(const Node& tree, const Key& key) {
    if (key == tree.entry.first) {
      return join_trees(tree.left, tree.right);
    }
    return key < tree.entry.first ? copy_node(tree, remove_node(*tree.left, key), tree.right)
                                  : copy_node(tree, tree.left, remove_node(*tree.right, key));
  }

  NodePointer root_;
  std::size_t size_ = 0;
};

}  // namespace quorate::sql
