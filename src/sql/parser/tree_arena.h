#pragma once

#include <cstdint>
#include <memory_resource>
#include <string_view>

#include <protobuf-c/protobuf-c.h>

#include "common/assert.h"

namespace quorate::sql {

// Owns protobuf messages, and frees them all at once.
class TreeArena {
 public:
  // `bytes` come from libpg_query, so they are well formed.
  template <typename Message>
  const Message& unpack_message(const ProtobufCMessageDescriptor& descriptor,
                                std::string_view bytes) {
    ProtobufCAllocator allocator{.alloc =
                                     [](void* memory, std::size_t size) {
                                       return static_cast<Memory*>(memory)->allocate(size,
                                                                                     alignment);
                                     },
                                 .free = [](void*, void*) {},
                                 .allocator_data = &memory_};
    const ProtobufCMessage* message = protobuf_c_message_unpack(
        &descriptor, &allocator, bytes.size(), reinterpret_cast<const std::uint8_t*>(bytes.data()));
    QUORATE_ASSERT(message != nullptr, "libpg_query produced a malformed {}", descriptor.name);
    return *reinterpret_cast<const Message*>(message);
  }
  // Returns what packing and unpacking `message`, a part of a parse tree, would.
  ProtobufCMessage* copy_message(const ProtobufCMessage& message);

 private:
  using Memory = std::pmr::monotonic_buffer_resource;

  static constexpr std::size_t alignment = 8;

  void* copy_bytes(const void* bytes, std::size_t size);
  // These replace a pointer of `message` with one into the arena.
  void copy_value(ProtobufCMessage& message, const ProtobufCFieldDescriptor& field);
  void copy_elements(ProtobufCMessage& message, const ProtobufCFieldDescriptor& field);

  Memory memory_{2048};
};

}  // namespace quorate::sql
