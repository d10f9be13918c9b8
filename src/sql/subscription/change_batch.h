#pragma once

#include <memory_resource>
#include <vector>

#include "certification/write_set.h"
#include "sql/subscription/change_writer.h"

namespace quorate::sql {

// Changes that have been received and not yet applied. Not thread-safe.
class ChangeBatch {
 public:
  // Copies change.tuples. Throws DecodeError.
  void add_change(SourceChange change);
  void clear();

  [[nodiscard]] const std::vector<SourceChange>& get_changes() const { return changes_; }
  [[nodiscard]] std::size_t get_memory_size() const { return memory_size_; }

  // Applies the changes to `snapshot` on background threads, and commits nothing. Those with one
  // replica identity usually belong to one part, which applies them in order. The results are valid
  // only if no part has used a key that another has written, and so is an exception.
  [[nodiscard]] std::vector<WriteSet> execute_parts(
      const WorkerSetup& setup, const std::shared_ptr<const Snapshot>& snapshot) const;

 private:
  std::pmr::monotonic_buffer_resource tuple_memory_;
  std::vector<SourceChange> changes_;
  // By change.
  std::vector<std::size_t> identity_hashes_;
  std::size_t memory_size_ = 0;
};

}  // namespace quorate::sql
