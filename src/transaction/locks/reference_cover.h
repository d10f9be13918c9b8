#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "certification/key_interval_set.h"

namespace quorate {

// A read-set and a claim name references one by one at least up to this size of their reads.
inline constexpr std::size_t max_referenced_rows_size = std::size_t{256} << 10U;

// The keys that a transaction's foreign keys reference, in bounded memory.
class ReferenceCover {
 public:
  void add_key(std::string_view key);
  // Intervals that contain every key, or none if the distinct keys are within
  // max_referenced_rows_size.
  [[nodiscard]] std::vector<KeyInterval> list_merged_intervals();

 private:
  void compact_reads();

  std::string reads_;
  bool is_merged_ = false;
};

}  // namespace quorate
