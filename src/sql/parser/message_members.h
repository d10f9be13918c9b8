#pragma once

// Access to a protobuf message's members by the offsets of its descriptor.

#include <cstring>

#include <protobuf-c/protobuf-c.h>

namespace quorate::sql {

// NOLINTBEGIN(bugprone-sizeof-expression): T may be a pointer.
template <typename T>
T read_member(const ProtobufCMessage& message, unsigned offset) {
  T member;
  std::memcpy(static_cast<void*>(&member), reinterpret_cast<const char*>(&message) + offset,
              sizeof(member));
  return member;
}

template <typename T>
void write_member(ProtobufCMessage& message, unsigned offset, T member) {
  std::memcpy(reinterpret_cast<char*>(&message) + offset, static_cast<const void*>(&member),
              sizeof(member));
}
// NOLINTEND(bugprone-sizeof-expression)

}  // namespace quorate::sql
