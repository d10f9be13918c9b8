#pragma once

#include <cstdint>

namespace quorate {

// While it exists, this thread spills the writes of a transaction that adds no rows:
// has_room_for_temporary_data() lets the free space fall to DiskReserve::transfer_limit plus
// `pending_byte_count`, which the log and the storage have yet to write. Scopes must not nest, or
// span the suspension of a fiber.
class RemovalSpillScope {
 public:
  explicit RemovalSpillScope(std::uint64_t pending_byte_count);
  ~RemovalSpillScope();
  RemovalSpillScope(const RemovalSpillScope&) = delete;
  RemovalSpillScope& operator=(const RemovalSpillScope&) = delete;
};

}  // namespace quorate
