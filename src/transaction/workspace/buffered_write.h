#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "common/mutation.h"
#include "transaction/limits.h"
#include "transaction/workspace/write_arena.h"

namespace quorate {

[[noreturn]] void throw_write_limit_error(std::string_view key);

// `encoded_size` is that of all writes, with the one to `key`. Throws TransactionLimitError.
inline void check_write_limits(std::string_view key, std::size_t encoded_size) {
  if (!is_valid_key(key) || encoded_size > max_mutations_size) [[unlikely]] {
    throw_write_limit_error(key);
  }
}

// The first bytes of `key`, big-endian and padded with zeros.
[[nodiscard]] inline std::array<std::uint64_t, 2> load_key_head(std::string_view key) {
  std::array<std::uint64_t, 2> head{};
  key.copy(reinterpret_cast<char*>(head.data()), sizeof(head));
  return {__builtin_bswap64(head[0]), __builtin_bswap64(head[1])};
}

// One uncommitted write. It and its bytes live as long as their WriteBuffer.
struct BufferedWrite {
  Mutation mutation;
  // Positions are not reused after a rollback.
  std::uint32_t position = 0;
  // If not zero, this write stands for all puts of a SegmentRun, which have that encoded size.
  // `mutation` is then empty.
  std::uint32_t run_size : 31 = 0;
  // The key has no earlier write, not even one that was rolled back.
  std::uint32_t is_first_of_key : 1 = 0;
  const BufferedWrite* previous_version = nullptr;
  const BufferedWrite* previous_write = nullptr;
};

// Both take a write in `arena`, and throw StorageReadError if its file is damaged. The first covers
// its fields, and the second also the bytes of its key and value.
[[nodiscard]] inline const BufferedWrite& read_write_header(const WriteArena& arena,
                                                            const BufferedWrite* write) {
  arena.verify_bytes(write, sizeof(BufferedWrite));
  return *write;
}
[[nodiscard]] inline Mutation read_write_mutation(const WriteArena& arena,
                                                  const BufferedWrite* write) {
  const Mutation& mutation = read_write_header(arena, write).mutation;
  arena.verify_bytes(mutation.key);
  arena.verify_bytes(mutation.value);
  return mutation;
}

struct WriteIndexEntry {
  std::string_view key;
  // Null for a key whose writes were all rolled back. Read it through get_write().
  const BufferedWrite* latest_write = nullptr;
  // A sorted run's copy of a small mutation of latest_write, or empty. Writes lie in the order in
  // which they were made, so reading all of them by key would take one disk read each.
  std::string_view encoded_mutation;
  bool is_from_run = false;
  // That of latest_write. The WriteIndex assigns it.
  const WriteArena* arena = nullptr;

  // Both have the precondition that latest_write is not null, and throw StorageReadError.
  [[nodiscard]] const BufferedWrite& get_write() const {
    return read_write_header(*arena, latest_write);
  }
  // Valid as long as `key`.
  [[nodiscard]] Mutation get_mutation() const {
    return encoded_mutation.empty() ? read_write_mutation(*arena, latest_write)
                                    : *MutationReader(encoded_mutation).begin();
  }
};

}  // namespace quorate
