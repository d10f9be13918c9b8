#pragma once

#include <cstddef>
#include <vector>

#include "transaction/workspace/row_segment.h"
#include "transaction/workspace/write_run.h"

namespace quorate {

// The rows of one bulk insert. They have no BufferedWrite of their own, but share one.
class SegmentRun final : public WriteRun {
 public:
  // Precondition: no segment is empty, and the keys strictly ascend across all of them.
  SegmentRun(std::vector<RowSegment> segments, const BufferedWrite& shared_write);
  ~SegmentRun() override;
  SegmentRun(const SegmentRun&) = delete;
  SegmentRun& operator=(const SegmentRun&) = delete;

  [[nodiscard]] std::size_t get_entry_count() const override { return first_indexes_.back(); }
  [[nodiscard]] WriteIndexEntry get_entry(std::size_t index) const override;
  [[nodiscard]] std::size_t find_lower_bound(std::string_view key) const override;
  [[nodiscard]] std::optional<WriteIndexEntry> find_entry(std::string_view key,
                                                          KeyHash hash) const override;
  void verify_files() const override { verify_segment_files(segments_); }
  [[nodiscard]] std::optional<RowSegment> get_slice(std::size_t index, std::string_view end_key,
                                                    std::size_t max_size) const override;

 private:
  static constexpr std::size_t group_entry_count = 1024;

  [[nodiscard]] std::size_t find_segment_index(std::size_t entry_index) const;

  std::vector<RowSegment> segments_;
  const BufferedWrite& shared_write_;
  // The index of each segment's first entry, and the entry count.
  std::vector<std::size_t> first_indexes_{0};
  // The segment in which each group of entries begins.
  std::vector<std::size_t> group_segment_indexes_;
  // Copies, so that a look-up reads at most one spilled segment.
  std::string first_key_;
  std::vector<std::string> last_keys_;
};

}  // namespace quorate
