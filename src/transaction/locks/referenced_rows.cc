#include "transaction/locks/referenced_rows.h"

#include <algorithm>

#include "storage/key_hash.h"
#include "transaction/limits.h"

namespace quorate {
namespace {

// A read-set keeps at least this size of references exact.
constexpr std::size_t max_listed_size = max_read_set_size / 4;
constexpr std::size_t max_tag_and_length_size = 3;
// Their table takes 9 MiB.
constexpr std::size_t max_hash_count = 900'000;

}  // namespace

void ReferencedRows::add_row(std::string_view key, std::size_t prefix_size, bool is_certified) {
  auto* span = std::ranges::find_if(spans_, [&](const Span& other) {
    return other.first_key.starts_with(key.substr(0, prefix_size));
  });
  if (span == spans_.end()) {
    spans_.push_back({std::string(key), std::string(key), prefix_size});
  } else if (key < span->first_key) {
    span->first_key = key;
  } else if (key > span->last_key) {
    span->last_key = key;
  }
  const std::uint64_t hash = KeyHash(key).get_bits();
  const bool is_new = key_hashes_.size() <= max_hash_count && key_hashes_.insert(hash).second;
  encoded_size_ += is_new ? max_tag_and_length_size + key.size() : 0;
  if (!is_large() && (is_new || truncated_hashes_.erase(hash) != 0)) {
    ordered_keys_.emplace_back(key);
  }
  if (!is_certified && !is_large()) {
    uncertified_keys_.emplace(key);
  }
}

void ReferencedRows::add_index_entry(std::string_view key) {
  if (!is_large() && index_entry_hashes_.insert(KeyHash(key).get_bits()).second) {
    encoded_size_ += max_tag_and_length_size + key.size();
  }
}

void ReferencedRows::add_rows(const ReferencedRows& other) {
  for (const std::string& key : other.ordered_keys_) {
    const Span* span = std::ranges::find_if(other.spans_, [&](const Span& candidate) {
      return candidate.first_key <= key && key <= candidate.last_key;
    });
    add_row(key, span->prefix_size, !other.uncertified_keys_.contains(key));
  }
  // An upper bound on the size of its index entries.
  encoded_size_ += other.index_entry_hashes_.empty() ? 0 : other.encoded_size_;
}

bool ReferencedRows::is_large() const {
  return encoded_size_ > max_listed_size;
}

void ReferencedRows::truncate_ordered_keys(std::size_t key_count) {
  for (; ordered_keys_.size() > key_count; ordered_keys_.pop_back()) {
    truncated_hashes_.insert(KeyHash(ordered_keys_.back()).get_bits());
  }
}

std::vector<KeyInterval> ReferencedRows::list_spans() const {
  std::vector<KeyInterval> intervals;
  intervals.reserve(spans_.size());
  for (const Span& span : spans_) {
    intervals.push_back(KeyInterval::from_keys(span.first_key, span.last_key));
  }
  return intervals;
}

bool ReferencedRows::may_intersect(const KeyInterval& interval) const {
  if (interval.is_single_key() && key_hashes_.size() <= max_hash_count) {
    return key_hashes_.contains(KeyHash(interval.begin).get_bits());
  }
  return std::ranges::any_of(spans_, [&](const Span& span) {
    return interval.begin <= span.last_key && span.first_key < interval.end;
  });
}

}  // namespace quorate
