#include "certification/generation.h"

#include <cstring>

namespace quorate {
namespace {

// The tree's slot, at its typical fill factor, and alignment padding.
constexpr std::size_t overhead_per_key = 28;

}  // namespace

Generation::SearchKey::SearchKey(std::string_view full_key) : prefix(0), key(full_key) {
  for (std::size_t index = 0; index < sizeof(prefix); ++index) {
    prefix = prefix << 8U | (index < key.size() ? static_cast<unsigned char>(key[index]) : 0U);
  }
}

std::size_t Generation::get_memory_usage_of(std::string_view key) {
  return sizeof(RecordedKey) + key.size() + overhead_per_key;
}

void Generation::record(const Mutation& mutation, std::uint64_t key_hash,
                        SequenceNumber sequence_number) {
  filter_words_[get_filter_index(key_hash)] |= get_filter_mask(key_hash);
  const std::size_t size = sizeof(RecordedKey) + mutation.key.size();
  auto* candidate = new (arena_.allocate(size, alignof(RecordedKey)))
      RecordedKey{.key_size = static_cast<std::uint32_t>(mutation.key.size())};
  std::memcpy(reinterpret_cast<char*>(candidate + 1), mutation.key.data(), mutation.key.size());
  memory_usage_ += get_memory_usage_of(mutation.key);

  // One commit's keys ascend, so a bulk load inserts in constant time per key.
  const Slot slot{SearchKey(mutation.key).prefix, candidate};
  last_recorded_ = sequence_number == last_sequence_number_
                       ? keys_.insert(std::next(last_recorded_), slot)
                       : keys_.insert(slot).first;
  RecordedKey& recorded = *last_recorded_->recorded;
  recorded.last_write = sequence_number;
  if (mutation.kind == MutationKind::remove) {
    recorded.last_removal = sequence_number;
  }
  last_sequence_number_ = sequence_number;
}

}  // namespace quorate
