#pragma once

#include <cstdint>
#include <memory_resource>
#include <string_view>

#include <protobuf-c/protobuf-c.h>

#include "common/assert.h"

namespace quorate::sql {

// Owns unpacked protobuf messages, and frees them all at once.
class TreeArena {
 public:
  // `bytes` come from libpg_query, so they are well formed.
  template <typename Message>
  const Message& unpack_message(const ProtobufCMessageDescriptor& descriptor,
                                std::string_view bytes) {
    ProtobufCAllocator allocator{
        .alloc = [](void* memory,
                    std::size_t size) { return static_cast<Memory*>(memory)->allocate(size, 8); },
        .free = [](void*, void*) {},
        .allocator_data = &memory_};
    const ProtobufCMessage* message = protobuf_c_message_unpack(
        &descriptor, &allocator, bytes.size(), reinterpret_cast<const std::uint8_t*>(bytes.data()));
    QUORATE_ASSERT(message != nullptr, "libpg_query produced a malformed {}", descriptor.name);
    return *reinterpret_cast<const Message*>(message);
  }

 private:
  using Memory = std::pmr::monotonic_buffer_resource;

  Memory memory_{2048};
};

}  // namespace quorate::sql
