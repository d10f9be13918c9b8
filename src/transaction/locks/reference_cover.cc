#include "transaction/locks/reference_cover.h"

#include <utility>

namespace quorate {
namespace {

std::vector<KeyInterval> decode_intervals(std::string_view reads) {
  std::vector<KeyInterval> intervals;
  for (Decoder decoder(reads); !decoder.is_at_end();) {
    intervals.push_back(KeyInterval::from_read(decode_read(decoder)));
  }
  return intervals;
}

}  // namespace

void ReferenceCover::add_key(std::string_view key) {
  append_read(reads_, {.key = key});
  if (reads_.size() > 2 * max_referenced_rows_size) {
    compact_reads();
  }
}

void ReferenceCover::compact_reads() {
  const KeyIntervalSet keys(decode_intervals(std::exchange(reads_, {})));
  keys.append_reads(reads_, ReadKind::key);
  if (reads_.size() > max_referenced_rows_size) {
    is_merged_ = true;
    reads_.clear();
    KeyIntervalSet(keys.get_intervals(), max_referenced_rows_size)
        .append_reads(reads_, ReadKind::key);
  }
}

std::vector<KeyInterval> ReferenceCover::list_merged_intervals() {
  if (reads_.size() > max_referenced_rows_size) {
    compact_reads();
  }
  return is_merged_ ? decode_intervals(reads_) : std::vector<KeyInterval>();
}

}  // namespace quorate
