#include "sql/parser/nodes.h"

#include "sql/parser/message_members.h"

namespace quorate::sql {
namespace {

// Every alternative of a Node is a message pointer at the same offset.
const ProtobufCMessage* get_payload(const Node& node) {
  return is_present(&node) ? &node.alias->base : nullptr;
}

void visit_message(const ProtobufCMessage* message, absl::FunctionRef<bool(const Node&)> visitor) {
  if (message == nullptr) {
    return;
  }
  if (message->descriptor == &pg_query__node__descriptor) {
    const Node& node = *reinterpret_cast<const Node*>(message);
    if (is_present(&node) && visitor(node)) {
      visit_message(get_payload(node), visitor);
    }
    return;
  }
  for (const ProtobufCFieldDescriptor& field :
       std::span(message->descriptor->fields, message->descriptor->n_fields)) {
    if (field.type != PROTOBUF_C_TYPE_MESSAGE) {
      continue;
    }
    if (field.label == PROTOBUF_C_LABEL_REPEATED) {
      for (const ProtobufCMessage* element :
           std::span(read_member<const ProtobufCMessage* const*>(*message, field.offset),
                     read_member<std::size_t>(*message, field.quantifier_offset))) {
        visit_message(element, visitor);
      }
    } else if ((field.flags & PROTOBUF_C_FIELD_FLAG_ONEOF) == 0 ||
               read_member<std::uint32_t>(*message, field.quantifier_offset) == field.id) {
      visit_message(read_member<const ProtobufCMessage*>(*message, field.offset), visitor);
    }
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
  const ProtobufCMessage* payload = get_payload(node);
  if (payload == nullptr) {
    return -1;
  }
  const ProtobufCFieldDescriptor* field =
      protobuf_c_message_descriptor_get_field_by_name(payload->descriptor, "location");
  return field != nullptr && field->type == PROTOBUF_C_TYPE_INT32
             ? read_member<std::int32_t>(*payload, field->offset)
             : -1;
}

void visit_nodes(const Node& root, absl::FunctionRef<bool(const Node&)> visitor) {
  visit_message(&root.base, visitor);
}

}  // namespace quorate::sql
