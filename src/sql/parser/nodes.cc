#include "sql/parser/nodes.h"

namespace quorate::sql {
namespace {

// Every alternative of a Node is a message pointer at the same offset.
ProtobufCMessage* get_payload(const Node& node) {
  return is_present(&node) ? &node.alias->base : nullptr;
}

void visit_message(ProtobufCMessage& message, absl::FunctionRef<bool(const Node&)> visitor) {
  const auto* node = reinterpret_cast<const Node*>(&message);
  if (message.descriptor != &pg_query__node__descriptor || (is_present(node) && visitor(*node))) {
    visit_child_messages(message, [&](ProtobufCMessage* child) { visit_message(*child, visitor); });
  }
}

}  // namespace

std::string_view get_string(const Node& node) {
  return node.node_case == PG_QUERY__NODE__NODE_STRING ? node.string->sval : "";
}

std::vector<std::string> get_strings(NodeList nodes) {
  std::vector<std::string> strings;
  strings.reserve(nodes.size());
  for (const Node* node : nodes) {
    strings.emplace_back(get_string(*node));
  }
  return strings;
}

NodeList get_list_items(const Node& node) {
  return node.node_case == PG_QUERY__NODE__NODE_LIST ? QUORATE_NODES(*node.list, items)
                                                     : NodeList();
}

std::string_view get_node_name(const Node& node) {
  const ProtobufCMessage* payload = get_payload(node);
  return payload != nullptr ? payload->descriptor->short_name : "empty node";
}

int get_node_location(const Node& node) {
  ProtobufCMessage* payload = get_payload(node);
  if (payload == nullptr) {
    return -1;
  }
  const ProtobufCFieldDescriptor* field =
      protobuf_c_message_descriptor_get_field_by_name(payload->descriptor, "location");
  return field != nullptr && field->type == PROTOBUF_C_TYPE_INT32
             ? get_member<std::int32_t>(*payload, field->offset)
             : -1;
}

std::span<const ProtobufCFieldDescriptor> get_candidate_fields(const ProtobufCMessage& message) {
  if (message.descriptor != &pg_query__node__descriptor) {
    return {message.descriptor->fields, message.descriptor->n_fields};
  }
  const ProtobufCFieldDescriptor* field = protobuf_c_message_descriptor_get_field(
      message.descriptor, reinterpret_cast<const Node&>(message).node_case);
  return {field, field != nullptr ? 1U : 0U};
}

void visit_child_messages(ProtobufCMessage& message,
                          absl::FunctionRef<void(ProtobufCMessage*&)> visitor) {
  for (const ProtobufCFieldDescriptor& field : get_candidate_fields(message)) {
    if (field.type != PROTOBUF_C_TYPE_MESSAGE) {
      continue;
    }
    if (field.label == PROTOBUF_C_LABEL_REPEATED) {
      for (ProtobufCMessage*& child :
           std::span(get_member<ProtobufCMessage**>(message, field.offset),
                     get_member<std::size_t>(message, field.quantifier_offset))) {
        visitor(child);
      }
    } else if ((field.flags & PROTOBUF_C_FIELD_FLAG_ONEOF) == 0 ||
               get_member<std::uint32_t>(message, field.quantifier_offset) == field.id) {
      if (auto*& child = get_member<ProtobufCMessage*>(message, field.offset)) {
        visitor(child);
      }
    }
  }
}

void visit_nodes(const Node& root, absl::FunctionRef<bool(const Node&)> visitor) {
  visit_message(const_cast<Node&>(root).base, visitor);
}

}  // namespace quorate::sql
