#include "sql/planner/syntax_tree.h"

#include <charconv>
#include <cstring>

#include "common/random.h"
#include "sql/catalog/catalog_store.h"
#include "sql/parser/parser.h"
#include "sql/types/sql_error.h"

namespace quorate::sql {
namespace {

template <typename T>
T& get_member(ProtobufCMessage& message, unsigned offset) {
  return *reinterpret_cast<T*>(reinterpret_cast<char*>(&message) + offset);
}

std::string pack_node(const Node& node) {
  std::string bytes(protobuf_c_message_get_packed_size(&node.base), '\0');
  protobuf_c_message_pack(&node.base, reinterpret_cast<std::uint8_t*>(bytes.data()));
  return bytes;
}

}  // namespace

std::string pack_without_locations(const Node& node) {
  SyntaxTree tree(node);
  visit_all_messages(tree.get_root().base, [](ProtobufCMessage& message) {
    const ProtobufCFieldDescriptor* field =
        protobuf_c_message_descriptor_get_field_by_name(message.descriptor, "location");
    if (field != nullptr && field->type == PROTOBUF_C_TYPE_INT32) {
      get_member<std::int32_t>(message, field->offset) = 0;
    }
    // The choice between EXTRACT(a FROM b) and pg_catalog.extract('a', b) has no meaning.
    if (auto* call = cast_message<PgQuery__FuncCall>(message, pg_query__func_call__descriptor)) {
      call->funcformat = PG_QUERY__COERCION_FORM__COERCE_EXPLICIT_CALL;
    }
  });
  return pack_node(tree.get_root());
}

namespace {

std::string deparse_root(const Node& root) {
  return root.node_case == PG_QUERY__NODE__NODE_SELECT_STMT ? deparse_statement(root)
                                                            : deparse_expression(root);
}

bool needs_parentheses(const Node& node) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_A_EXPR:
      return node.a_expr->kind != PG_QUERY__A__EXPR__KIND__AEXPR_NULLIF;
    case PG_QUERY__NODE__NODE_BOOL_EXPR:
    case PG_QUERY__NODE__NODE_NULL_TEST:
    case PG_QUERY__NODE__NODE_BOOLEAN_TEST:
    case PG_QUERY__NODE__NODE_COLLATE_CLAUSE:
      return true;
    case PG_QUERY__NODE__NODE_SUB_LINK:
      return is_present(node.sub_link->testexpr);
    case PG_QUERY__NODE__NODE_FUNC_CALL: {
      const std::string_view name = get_string(*QUORATE_NODES(*node.func_call, funcname).back());
      return node.func_call->funcformat == PG_QUERY__COERCION_FORM__COERCE_SQL_SYNTAX &&
             (name == "timezone" || name == "overlaps");
    }
    default:
      return false;
  }
}

// Deparses each operator expression by itself, and puts a placeholder column in its position.
class ParenthesizingPrinter {
 public:
  // The deparser gives some calls and casts a special syntax, which does not suit every argument:
  // it prints 'f'::boolean as false. `avoids_special_syntax` prevents that.
  ParenthesizingPrinter(const Node& root, bool avoids_special_syntax)
      : tree_(root), avoids_special_syntax_(avoids_special_syntax) {}

  std::string print_tree() {
    Node& root = tree_.get_root();
    visit_all_messages(root.base, [&](ProtobufCMessage& message) {
      Node* node = cast_message<Node>(message, pg_query__node__descriptor);
      if (node == nullptr) {
        return;
      }
      if (avoids_special_syntax_) {
        remove_special_syntax(*node);
      }
      if (needs_parentheses(*node)) {
        replace_with_placeholder(*node, fmt::format("({})", deparse_expression(*node)));
      } else if (node->node_case == PG_QUERY__NODE__NODE_A_INDIRECTION &&
                 (avoids_special_syntax_ ||
                  node->a_indirection->arg->node_case != PG_QUERY__NODE__NODE_COLUMN_REF)) {
        Node& argument = *node->a_indirection->arg;
        replace_with_placeholder(argument, fmt::format("({})", deparse_expression(argument)));
        replace_with_placeholder(*node, deparse_expression(*node));
      }
    });
    std::string output;
    expand_placeholders(deparse_root(root), output);
    return output;
  }

 private:
  void remove_special_syntax(Node& node) {
    if (node.node_case == PG_QUERY__NODE__NODE_FUNC_CALL) {
      node.func_call->funcformat = PG_QUERY__COERCION_FORM__COERCE_EXPLICIT_CALL;
    } else if (node.node_case == PG_QUERY__NODE__NODE_TYPE_CAST) {
      Node& operand = *node.type_cast->arg;
      const std::string text = deparse_expression(operand);
      const bool is_string = operand.node_case == PG_QUERY__NODE__NODE_A_CONST &&
                             operand.a_const->val_case == PG_QUERY__A__CONST__VAL_SVAL;
      replace_with_placeholder(operand, is_string ? text : fmt::format("({})", text));
    }
  }

  void replace_with_placeholder(Node& node, std::string text) {
    node = *tree_.make_expression(fmt::format("{}{}", placeholder_prefix_, texts_.size()));
    texts_.push_back(std::move(text));
  }

  void expand_placeholders(std::string_view text, std::string& output) const {
    for (std::size_t offset = 0; (offset = text.find(placeholder_prefix_)) != text.npos;) {
      output.append(text.substr(0, offset));
      text.remove_prefix(offset + placeholder_prefix_.size());
      std::size_t index = 0;
      text.remove_prefix(std::from_chars(text.data(), text.data() + text.size(), index).ptr -
                         text.data());
      expand_placeholders(texts_.at(index), output);
    }
    output.append(text);
  }

  SyntaxTree tree_;
  bool avoids_special_syntax_;
  const std::string placeholder_prefix_ = fmt::format("p{:x}_", generate_random_id());
  std::vector<std::string> texts_;
};

}  // namespace

void visit_child_messages(ProtobufCMessage& message,
                          absl::FunctionRef<void(ProtobufCMessage&)> visitor) {
  for (const ProtobufCFieldDescriptor& field :
       std::span(message.descriptor->fields, message.descriptor->n_fields)) {
    if (field.type != PROTOBUF_C_TYPE_MESSAGE) {
      continue;
    }
    if (field.label == PROTOBUF_C_LABEL_REPEATED) {
      for (ProtobufCMessage* child :
           std::span(get_member<ProtobufCMessage**>(message, field.offset),
                     get_member<std::size_t>(message, field.quantifier_offset))) {
        visitor(*child);
      }
    } else if ((field.flags & PROTOBUF_C_FIELD_FLAG_ONEOF) == 0 ||
               get_member<std::uint32_t>(message, field.quantifier_offset) == field.id) {
      if (auto* child = get_member<ProtobufCMessage*>(message, field.offset)) {
        visitor(*child);
      }
    }
  }
}

void visit_all_messages(ProtobufCMessage& message,
                        absl::FunctionRef<void(ProtobufCMessage&)> visitor) {
  visit_child_messages(message,
                       [&](ProtobufCMessage& child) { visit_all_messages(child, visitor); });
  visitor(message);
}

void visit_all_nodes(Node& root, absl::FunctionRef<void(Node&)> visitor) {
  visit_all_messages(root.base, [&](ProtobufCMessage& message) {
    if (Node* node = cast_message<Node>(message, pg_query__node__descriptor)) {
      visitor(*node);
    }
  });
}

SyntaxTree::SyntaxTree(const Node& root) : root_(copy_node(root)) {}

char* SyntaxTree::copy_string(std::string_view text) {
  return strings_.emplace_back(text).data();
}

Node* SyntaxTree::copy_node(const Node& node) {
  return const_cast<Node*>(
      &arena_.unpack_message<Node>(pg_query__node__descriptor, pack_node(node)));
}

Node* SyntaxTree::make_expression(std::string_view text) {
  return copy_node(*parse_expression(text).node);
}

void SyntaxTree::assign_strings(Node**& nodes, std::size_t& node_count,
                                const std::vector<std::string>& values) {
  std::vector<Node*> list;
  list.reserve(values.size());
  for (const std::string& value : values) {
    list.push_back(make_string(value));
  }
  assign_nodes(nodes, node_count, std::move(list));
}

void SyntaxTree::assign_nodes(Node**& nodes, std::size_t& node_count, std::vector<Node*> values) {
  node_count = values.size();
  nodes = node_lists_.emplace_back(std::move(values)).data();
}

Node* SyntaxTree::make_string(std::string_view text) {
  PgQuery__String string = PG_QUERY__STRING__INIT;
  string.sval = copy_string(text);
  Node node = PG_QUERY__NODE__INIT;
  node.node_case = PG_QUERY__NODE__NODE_STRING;
  node.string = &string;
  return copy_node(node);
}

Node* SyntaxTree::make_target(Node& value, std::string_view name) {
  PgQuery__ResTarget target = PG_QUERY__RES_TARGET__INIT;
  target.name = copy_string(name);
  target.val = &value;
  Node node = PG_QUERY__NODE__INIT;
  node.node_case = PG_QUERY__NODE__NODE_RES_TARGET;
  node.res_target = &target;
  return copy_node(node);
}

void SyntaxTree::assign_alias(PgQuery__Alias*& alias, std::string_view name) {
  if (alias == nullptr) {
    const PgQuery__Alias empty_alias = PG_QUERY__ALIAS__INIT;
    alias = &aliases_.emplace_back(empty_alias);
  }
  alias->aliasname = copy_string(name);
}

bool SyntaxTree::parses_to_tree(const std::string& text) const {
  try {
    const ParsedStatement reparsed = root_->node_case == PG_QUERY__NODE__NODE_SELECT_STMT
                                         ? parse_statements(text).at(0)
                                         : parse_expression(text);
    return pack_without_locations(*reparsed.node) == pack_without_locations(*root_);
  } catch (const SqlError& error) {
    if (error.sqlstate != SqlState::syntax_error) {
      throw;
    }
    return false;
  }
}

std::string SyntaxTree::print_compact_text() const {
  std::string text = deparse_root(*root_);
  return parses_to_tree(text) ? text : print_text();
}

std::string SyntaxTree::print_text() const {
  std::string text;
  for (const bool avoids_special_syntax : {false, true}) {
    text = ParenthesizingPrinter(*root_, avoids_special_syntax).print_tree();
    if (parses_to_tree(text)) {
      return text;
    }
  }
  throw make_unsupported_error("storing this syntax in the catalog")
      .with_detail(fmt::format("It is printed as {}, which is not equivalent.", text));
}

}  // namespace quorate::sql
