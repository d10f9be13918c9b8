#pragma once

// The parse tree's node types, and helpers for walking them. The generated header is large:
// include this file from .cc files only. /usr/include/pg_query/pg_query.proto lists the fields.
// Absent strings are empty, absent messages are null, and an empty list element is a Node whose
// node_case is NOT_SET.

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/functional/function_ref.h>
#include <pg_query/pg_query.pb-c.h>

// The elements of a repeated Node field: for (const Node* column : QUORATE_NODES(insert, cols)).
#define QUORATE_NODES(message, field) ::quorate::sql::NodeList((message).field, (message).n_##field)

namespace quorate::sql {

using Node = PgQuery__Node;
using NodeList = std::span<const Node* const>;

// False for null and for the placeholder of an empty list element.
inline bool is_present(const Node* node) {
  return node != nullptr && node->node_case != PG_QUERY__NODE__NODE__NOT_SET;
}

// The value of a String node; empty for any other node.
std::string_view get_string(const Node& node);
// The values of a list of String nodes, such as a qualified name.
std::vector<std::string> get_strings(NodeList nodes);
// The elements of a List node; empty for any other node.
NodeList get_list_items(const Node& node);
// The message name, such as "CreateTrigStmt".
std::string_view get_node_name(const Node& node);
// The node's byte offset in the source text, or -1.
int get_node_location(const Node& node);

// Calls `visitor` on `root` and its descendants in preorder. Returning false skips a node's
// descendants. Messages that are not wrapped in a Node are traversed but not visited.
void visit_nodes(const Node& root, absl::FunctionRef<bool(const Node&)> visitor);

}  // namespace quorate::sql
