#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "storage/expiry_history.h"
#include "storage/recent_table.h"
#include "storage/snapshot.h"
#include "storage/staged_rows.h"

namespace quorate {

class EmptyRanges;
class RowCache;

// Consecutive commits: those of a table, and possibly a staged commit after them.
struct Layer {
  std::shared_ptr<const RecentTable> rows;
  std::shared_ptr<const StagedRows> staged_rows;
};

// A snapshot, and tables that hold the commits after it. Immutable once shared.
struct Layers {
  std::shared_ptr<const Snapshot> base;
  // At least one, oldest first. Versions at or before the base's sequence number are ignored.
  std::vector<Layer> tables;
  DiscardedRanges discarded_ranges;
  // Optional. Holds no row older than the base's.
  std::shared_ptr<RowCache> cache;
  // After the last table. Null if the base returns current deadlines, and the tables change none.
  std::shared_ptr<const ExpiryHistory> expiry_history;
  // Optional.
  std::shared_ptr<EmptyRanges> empty_ranges;
};

// The state that results from the layers' commits through one sequence number.
class LayeredSnapshot final : public Snapshot {
 public:
  // Precondition: sequence_number and expiry_clock are not before the base's.
  LayeredSnapshot(std::shared_ptr<const Layers> layers, SequenceNumber sequence_number,
                  WallTime expiry_clock, std::optional<SequenceNumber> catalog_version);

  [[nodiscard]] SequenceNumber get_sequence_number() const override { return interval_.through; }
  [[nodiscard]] WallTime get_expiry_clock() const override { return expiry_clock_; }
  [[nodiscard]] WallTime get_expiry_pause_time() const override { return pause_time_; }
  [[nodiscard]] std::optional<SequenceNumber> get_catalog_version() const override {
    return catalog_version_;
  }
  [[nodiscard]] absl::StatusOr<RowVersion> get(std::string_view key,
                                               std::string* value) const override;
  [[nodiscard]] std::unique_ptr<RowIterator> scan(KeyRange range,
                                                  ScanDirection direction) const override;
  [[nodiscard]] std::uint64_t estimate_size(KeyRange range) const override;

 private:
  class VisibleRowIterator;

  // Includes the rows that are removed, expired or discarded.
  [[nodiscard]] std::unique_ptr<RowIterator> merge_layers(KeyRange range,
                                                          ScanDirection direction) const;
  // The version with its current deadline, or an absent one if it has expired or is discarded.
  [[nodiscard]] RowVersion resolve_version(const StoredRow& row,
                                           bool may_be_discarded = true) const;

  std::shared_ptr<const Layers> layers_;
  RecentTable::Interval interval_;
  WallTime expiry_clock_;
  WallTime pause_time_;
  std::optional<SequenceNumber> catalog_version_;
};

}  // namespace quorate
