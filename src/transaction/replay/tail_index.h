#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "replication/submission.h"
#include "storage/recent_table.h"

namespace quorate {

// The row versions of ascending commits, without discarded ranges. Point reads use a hash table
// that refers to the commits' bytes. The ordered table costs several times as much per key, so it
// is filled only for scans. Not thread-safe.
class TailIndex {
 public:
  // The limit on get_byte_count().
  static constexpr std::size_t max_byte_count = std::size_t{40} << 20U;

  TailIndex();

  // Keeps the memory. Precondition: no result is in use.
  void clear_commits();
  void add_commit(OrderedCommit commit);

  // The key's last version in `interval`. A removal has a version that is not present.
  [[nodiscard]] std::optional<StoredRow> find_row(std::string_view key,
                                                  RecentTable::Interval interval) const;
  // Holds every commit added so far.
  [[nodiscard]] std::shared_ptr<const RecentTable> get_ordered_table();

  // Of the commits' mutations.
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }
  // Zero if no commit has written a key with that prefix.
  [[nodiscard]] SequenceNumber get_last_catalog_change() const { return last_catalog_change_; }
  [[nodiscard]] SequenceNumber get_last_expiry_change() const { return last_expiry_change_; }

 private:
  struct Version {
    std::uint32_t hash = 0;
    // The index of the bucket's previous version.
    std::uint32_t previous_index = 0;
    // Where the mutation is encoded.
    std::uint32_t commit_index = 0;
    std::uint32_t offset = 0;
  };

  std::vector<OrderedCommit> commits_;
  // In the order of the commits. Index zero ends a chain.
  std::vector<Version> versions_;
  // The index of each bucket's last version.
  std::vector<std::uint32_t> buckets_;
  // Null until the first scan. Holds the first ordered_commit_count_ commits.
  std::shared_ptr<RecentTable> ordered_table_;
  std::size_t ordered_commit_count_ = 0;
  std::size_t byte_count_ = 0;
  SequenceNumber last_catalog_change_;
  SequenceNumber last_expiry_change_;
};

}  // namespace quorate
