#include "certification/generation.h"

#include <cstring>

namespace quorate {
namespace {

// The tree's slot, at its typical fill factor, and alignment padding.
constexpr std::size_t overhead_per_key = 20;

}  // namespace

void Generation::record(const Mutation& mutation, SequenceNumber sequence_number) {
  const std::size_t size = sizeof(RecordedKey) + mutation.key.size();
  auto* candidate = new (arena_.allocate(size, alignof(RecordedKey)))
      RecordedKey{.key_size = static_cast<std::uint32_t>(mutation.key.size())};
  std::memcpy(reinterpret_cast<char*>(candidate + 1), mutation.key.data(), mutation.key.size());
  memory_usage_ += size + overhead_per_key;

  // One commit's keys ascend, so a bulk load inserts in constant time per key.
  last_recorded_ = sequence_number == last_sequence_number_
                       ? keys_.insert(std::next(last_recorded_), candidate)
                       : keys_.insert(candidate).first;
  RecordedKey& recorded = **last_recorded_;
  recorded.last_write = sequence_number;
  if (mutation.kind == MutationKind::remove) {
    recorded.last_removal = sequence_number;
  }
  last_sequence_number_ = sequence_number;
}

}  // namespace quorate
