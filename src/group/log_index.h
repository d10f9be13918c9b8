#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "common/batch.h"
#include "group/view.h"

namespace quorate {

// The shape of a node's log, unsynced entries included: where its epochs start, and the views that
// a truncation could bring back. Holds no data entries.
class LogIndex {
 public:
  // `epoch_starts` has the first entry of each epoch after `base_position`. `views` ascends, is not
  // empty, and starts with a view that is stable (or has no nodes).
  LogIndex(LogPosition base_position, std::vector<LogPosition> epoch_starts,
           LogPosition last_position, std::deque<View> views, WallTime timestamp);

  // Precondition: the batch continues the log. Throws DecodeError for a malformed view.
  void append(const Batch& batch);
  // Precondition: sequence_number is at least the base and every stable sequence number.
  void truncate_after(SequenceNumber sequence_number);
  void reset(LogPosition base_position, View view);
  // Ignores a position before the current base.
  void advance_base(LogPosition base_position);
  // Forgets the views that can no longer come back.
  void mark_stable(SequenceNumber sequence_number);

  [[nodiscard]] LogPosition get_base_position() const { return base_position_; }
  [[nodiscard]] LogPosition get_last_position() const { return last_position_; }
  [[nodiscard]] WallTime get_timestamp() const { return timestamp_; }
  [[nodiscard]] const View& get_latest_view() const { return views_.back(); }
  [[nodiscard]] const View& get_stable_view() const { return views_.front(); }
  // Of the view after the stable one, if the log has one.
  [[nodiscard]] std::optional<SequenceNumber> find_first_unstable_view() const {
    return views_.size() > 1 ? std::optional(views_[1].sequence_number) : std::nullopt;
  }
  // The last entry whose epoch is at most `epoch`, or nullopt if that is before the base.
  [[nodiscard]] std::optional<LogPosition> find_epoch_end(Epoch epoch) const;
  // True if `position` is the base or an entry after it.
  [[nodiscard]] bool contains(LogPosition position) const;
  // Precondition: sequence_number is between the base and the last entry.
  [[nodiscard]] Epoch get_epoch_at(SequenceNumber sequence_number) const;

 private:
  LogPosition base_position_;
  std::vector<LogPosition> epoch_starts_;
  LogPosition last_position_;
  std::deque<View> views_;
  WallTime timestamp_;
};

}  // namespace quorate
