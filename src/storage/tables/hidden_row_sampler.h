#pragma once

#include <map>
#include <string>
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
    FileNumber file_number = 0;
    std::string end;
    // Of rows at equal distances in bytes. Empty until the extent is first examined.
    std::vector<std::string> keys;
    // Of the newest overlapping file, when the extent was last found to be mostly live.
    SequenceNumber examined_sequence_number;
  };

  // Forgets the samples from next_key_ up to `extent`, and moves next_key_ to its end.
  ExtentSample& advance_to_extent(const Extent& extent);

  // By the first key of the extent.
  std::map<std::string, ExtentSample> samples_;
  // Where the next pass starts.
  std::string next_key_;
};

}  // namespace quorate::tables
