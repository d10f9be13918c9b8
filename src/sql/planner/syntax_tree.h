#pragma once

#include <deque>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include <absl/functional/function_ref.h>

#include "sql/parser/nodes.h"
#include "sql/parser/tree_arena.h"

namespace quorate::sql {

// Returns `message` as a Message, or null if it has another descriptor.
template <typename Message>
[[nodiscard]] Message* cast_message(ProtobufCMessage& message,
                                    const ProtobufCMessageDescriptor& descriptor) {
  return message.descriptor == &descriptor ? reinterpret_cast<Message*>(&message) : nullptr;
}

void visit_child_messages(ProtobufCMessage& message,
                          absl::FunctionRef<void(ProtobufCMessage&)> visitor);
// Visits descendants before their parents.
void visit_all_messages(ProtobufCMessage& message,
                        absl::FunctionRef<void(ProtobufCMessage&)> visitor);
// Likewise, but only the messages that are a Node.
void visit_all_nodes(Node& root, absl::FunctionRef<void(Node&)> visitor);

// Equal for trees that differ only in their position and layout in the text.
[[nodiscard]] std::string pack_without_locations(const Node& node);

// A private, mutable copy of an expression or a SELECT, from which the catalog's text is printed.
class SyntaxTree {
 public:
  explicit SyntaxTree(const Node& root);

  [[nodiscard]] Node& get_root() { return *root_; }

  // The results live as long as the tree.
  [[nodiscard]] char* copy_string(std::string_view text);
  [[nodiscard]] Node* copy_node(const Node& node);
  [[nodiscard]] Node* make_expression(std::string_view text);
  // Points a repeated Node field to String nodes with `values`.
  void assign_strings(Node**& nodes, std::size_t& node_count,
                      const std::vector<std::string>& values);
  void assign_nodes(Node**& nodes, std::size_t& node_count, std::vector<Node*> values);
  [[nodiscard]] Node* make_string(std::string_view text);
  // An element of a select list. `name` may be empty.
  [[nodiscard]] Node* make_target(Node& value, std::string_view name);
  // Sets the name of `alias`, after creating it if it is null.
  void assign_alias(PgQuery__Alias*& alias, std::string_view name);

  // Prints every operator expression in parentheses. Throws 0A000 unless the text parses to this
  // tree again, since libpg_query's deparser does not guarantee that.
  [[nodiscard]] std::string print_text() const;
  // Omits redundant parentheses, where the deparser does so correctly.
  [[nodiscard]] std::string print_compact_text() const;

 private:
  [[nodiscard]] bool parses_to_tree(const std::string& text) const;

  TreeArena arena_;
  Node* root_;
  std::deque<std::string> strings_;
  std::deque<std::vector<Node*>> node_lists_;
  std::deque<PgQuery__Alias> aliases_;
};

}  // namespace quorate::sql
