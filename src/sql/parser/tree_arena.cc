#include "sql/parser/tree_arena.h"

#include <cstring>
#include <span>

#include "sql/parser/message_members.h"
#include "sql/parser/nodes.h"

namespace quorate::sql {
namespace {

bool is_alternative(const ProtobufCFieldDescriptor& field) {
  return (field.flags & PROTOBUF_C_FIELD_FLAG_ONEOF) != 0;
}

// A Node has over 200 alternatives.
std::span<const ProtobufCFieldDescriptor> get_possible_fields(const ProtobufCMessage& message) {
  const ProtobufCMessageDescriptor& descriptor = *message.descriptor;
  if (&descriptor != &pg_query__node__descriptor) {
    return {descriptor.fields, descriptor.n_fields};
  }
  const ProtobufCFieldDescriptor* field = protobuf_c_message_descriptor_get_field(
      &descriptor, reinterpret_cast<const Node&>(message).node_case);
  return {field, field != nullptr ? 1U : 0U};
}

std::size_t get_element_size(const ProtobufCFieldDescriptor& field) {
  QUORATE_ASSERT(field.type == PROTOBUF_C_TYPE_MESSAGE || field.type == PROTOBUF_C_TYPE_UINT64,
                 "repeated field {} has type={}", field.name, static_cast<int>(field.type));
  return field.type == PROTOBUF_C_TYPE_MESSAGE ? sizeof(void*) : sizeof(std::uint64_t);
}

}  // namespace

void* TreeArena::copy_bytes(const void* bytes, std::size_t size) {
  return std::memcpy(memory_.allocate(size, alignment), bytes, size);
}

ProtobufCMessage* TreeArena::copy_message(const ProtobufCMessage& message) {
  auto* copy =
      static_cast<ProtobufCMessage*>(copy_bytes(&message, message.descriptor->sizeof_message));
  for (const ProtobufCFieldDescriptor& field : get_possible_fields(message)) {
    if (field.label == PROTOBUF_C_LABEL_REPEATED) {
      copy_elements(*copy, field);
    } else if (!is_alternative(field) ||
               read_member<std::uint32_t>(message, field.quantifier_offset) == field.id) {
      copy_value(*copy, field);
    }
  }
  return copy;
}

void TreeArena::copy_value(ProtobufCMessage& message, const ProtobufCFieldDescriptor& field) {
  QUORATE_ASSERT(field.type != PROTOBUF_C_TYPE_BYTES, "field {} has type bytes", field.name);
  if (field.type == PROTOBUF_C_TYPE_STRING) {
    const auto* text = read_member<const char*>(message, field.offset);
    write_member<const void*>(message, field.offset,
                              text == nullptr || *text == '\0'
                                  ? field.default_value
                                  : copy_bytes(text, std::strlen(text) + 1));
  } else if (field.type == PROTOBUF_C_TYPE_MESSAGE) {
    if (const auto* child = read_member<const ProtobufCMessage*>(message, field.offset)) {
      write_member(message, field.offset, copy_message(*child));
    } else if (is_alternative(field)) {
      write_member<std::uint32_t>(message, field.quantifier_offset, 0);
    }
  }
}

void TreeArena::copy_elements(ProtobufCMessage& message, const ProtobufCFieldDescriptor& field) {
  const auto count = read_member<std::size_t>(message, field.quantifier_offset);
  void* const elements = count == 0 ? nullptr
                                    : copy_bytes(read_member<const void*>(message, field.offset),
                                                 count * get_element_size(field));
  write_member(message, field.offset, elements);
  if (field.type != PROTOBUF_C_TYPE_MESSAGE) {
    return;
  }
  for (ProtobufCMessage*& element : std::span(static_cast<ProtobufCMessage**>(elements), count)) {
    if (element == nullptr) {
      const auto& descriptor = *static_cast<const ProtobufCMessageDescriptor*>(field.descriptor);
      element =
          static_cast<ProtobufCMessage*>(memory_.allocate(descriptor.sizeof_message, alignment));
      protobuf_c_message_init(&descriptor, element);
    } else {
      element = copy_message(*element);
    }
  }
}

}  // namespace quorate::sql
