#pragma once

#include <map>
#include <string>
#include <tuple>
#include <vector>

#include <absl/functional/function_ref.h>

#include "storage/tables/layout.h"

namespace quorate::tables {

// Finds the parts of the oldest runs whose bytes are mostly rows that newer runs remove or replace.
// The merge policy assumes the mean row size for those, and so misses wide rows. Not thread-safe.
class HiddenRowSampler {
 public:
  // Examines some extents of at least min_size bytes, in turn. Throws TableError.
  void sample_layout(const Layout& layout, std::uint64_t min_size,
                     absl::FunctionRef<void(Region)> handle_garbage);

 private:
  struct ExtentSample {
    // Of rows at equal distances in bytes. Empty until the extent is first examined.
    std::vector<std::string> keys;
    // Of the newest overlapping file, when the extent was last found to be mostly live.
    SequenceNumber examined_sequence_number;
    std::uint64_t examined_pass_number = 0;
  };
  // The file, and the first key and the end of the extent.
  using ExtentId = std::tuple<FileNumber, std::string, std::string>;

  std::map<ExtentId, ExtentSample> samples_;
  std::uint64_t pass_number_ = 0;
};

}  // namespace quorate::tables
