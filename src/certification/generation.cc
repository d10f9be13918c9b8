#include "certification/generation.h"

#include <algorithm>
#include <bit>
#include <cstring>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace quorate {
namespace {

// The tree's slot, at its typical fill factor, and alignment padding.
constexpr std::size_t overhead_per_key = 28;
// About two keys per word, which lets one absent key in 800 pass.
constexpr std::size_t bytes_per_filter_word = 128;

}  // namespace

Generation::SearchKey::SearchKey(std::string_view full_key) : prefix(0), key(full_key) {
  for (std::size_t index = 0; index < sizeof(prefix); ++index) {
    prefix = prefix << 8U | (index < key.size() ? static_cast<unsigned char>(key[index]) : 0U);
  }
}

Generation::FilterProbe::FilterProbe(std::string_view key) {
  const std::uint64_t bits = XXH3_64bits(key.data(), key.size());
  hash = static_cast<std::uint32_t>(bits);
  for (const unsigned shift : {32U, 38U, 44U, 50U}) {
    mask |= std::uint64_t{1} << ((bits >> shift) % 64);
  }
}

Generation::Generation(std::size_t expected_size)
    : filter_words_(
          std::bit_floor(std::max<std::size_t>(expected_size / bytes_per_filter_word, 1))) {}

std::size_t Generation::get_memory_usage_of(std::string_view key) {
  return sizeof(RecordedKey) + key.size() + overhead_per_key;
}

void Generation::record_mutation(const Mutation& mutation, SequenceNumber sequence_number) {
  const std::size_t size = sizeof(RecordedKey) + mutation.key.size();
  auto* candidate = new (arena_.allocate(size, alignof(RecordedKey)))
      RecordedKey{.key_size = static_cast<std::uint32_t>(mutation.key.size())};
  std::memcpy(reinterpret_cast<char*>(candidate + 1), mutation.key.data(), mutation.key.size());
  memory_usage_ += get_memory_usage_of(mutation.key);
  const FilterProbe probe(mutation.key);
  filter_words_[probe.hash & (filter_words_.size() - 1)] |= probe.mask;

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
