#include "sql/parser/tree_arena.h"

#include <cstring>

#include "sql/parser/nodes.h"

namespace quorate::sql {

template <typename T>
T* TreeArena::copy_bytes(const T* bytes, std::size_t size) {
  return static_cast<T*>(std::memcpy(memory_.allocate(size, alignment), bytes, size));
}

ProtobufCMessage* TreeArena::copy_message(const ProtobufCMessage& original) {
  ProtobufCMessage& message = *copy_bytes(&original, original.descriptor->sizeof_message);
  for (const ProtobufCFieldDescriptor& field : get_candidate_fields(message)) {
    if (field.label == PROTOBUF_C_LABEL_REPEATED) {
      // The elements are pointers or uint64 values.
      auto& elements = get_member<void*>(message, field.offset);
      const auto element_count = get_member<std::size_t>(message, field.quantifier_offset);
      const std::size_t element_size =
          field.type == PROTOBUF_C_TYPE_MESSAGE ? sizeof(void*) : sizeof(std::uint64_t);
      elements = element_count > 0 ? copy_bytes(elements, element_count * element_size) : nullptr;
    } else if (field.type == PROTOBUF_C_TYPE_STRING) {
      auto& text = get_member<const char*>(message, field.offset);
      text = text != nullptr && *text != '\0' ? copy_bytes(text, std::strlen(text) + 1)
                                              : protobuf_c_empty_string;
    }
  }
  visit_child_messages(message, [this](ProtobufCMessage*& child) { child = copy_message(*child); });
  return &message;
}

}  // namespace quorate::sql
