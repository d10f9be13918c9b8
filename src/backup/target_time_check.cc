#include "backup/target_time_check.h"

#include <algorithm>
#include <optional>
#include <string>

#include "replication/entry.h"
#include "server/errors.h"
#include "server/output.h"

namespace quorate {
namespace {

// An idle cluster orders an entry every second. A longer gap may hide a step that is not recorded.
constexpr Duration max_idle_timestamp_gap = std::chrono::seconds(2);

// The clock steps and readings of an archive, relative to one target time.
class ClockHistory {
 public:
  ClockHistory(const StorageState& base, WallTime target_time)
      : target_time_(target_time),
        last_timestamp_(base.timestamp),
        last_included_time_(base.timestamp),
        last_included_entry_(base.position.sequence_number) {}

  void record_batch(const Batch& batch) {
    const WallTime timestamp = batch.get_header().timestamp;
    if (first_excluded_time_ || timestamp > target_time_) {
      record_excluded_batch(batch);
    } else {
      may_be_ahead_ |= may_follow_step_ahead(batch);
      may_be_behind_ |= follows_step_back(batch);
      last_included_time_ = std::max(last_included_time_, timestamp);
      last_included_entry_ = batch.get_last_position().sequence_number;
    }
    last_timestamp_ = std::max(last_timestamp_, timestamp);
  }

  // Empty if the timestamps can be trusted.
  [[nodiscard]] std::string describe_ambiguity() const {
    if (last_earlier_entry_) {
      return fmt::format(
          "the clocks went back after the log's timestamp had passed it. If the timestamp was "
          "ahead, restore with --sequence-number={}; if they fell behind, with "
          "--sequence-number={}",
          *last_earlier_entry_, last_included_entry_);
    }
    return step_description_.empty()
               ? ""
               : fmt::format(
                     "the clocks {}. --sequence-number={} restores the entries that the log dates "
                     "up to that time",
                     step_description_, last_included_entry_);
  }

 private:
  void record_excluded_batch(const Batch& batch) {
    const WallTime timestamp = batch.get_header().timestamp;
    const WallTime time = read_latest_time(batch);
    if (step_description_.empty()) {
      step_description_ = describe_step(batch);
    }
    first_excluded_time_ = first_excluded_time_.value_or(timestamp);
    if (time <= target_time_) {
      last_earlier_entry_ = batch.get_last_position().sequence_number;
    } else if (has_timestamp_gap() && time < *first_excluded_time_) {
      last_earlier_entry_ = last_earlier_entry_.value_or(last_included_entry_);
    }
  }

  [[nodiscard]] bool has_timestamp_gap() const {
    return first_excluded_time_ &&
           *first_excluded_time_ - last_included_time_ > max_idle_timestamp_gap;
  }

  [[nodiscard]] bool may_follow_step_ahead(const Batch& batch) const {
    return read_clock_step(batch) > Duration::zero() ||
           batch.get_header().timestamp - last_timestamp_ > max_idle_timestamp_gap;
  }

  [[nodiscard]] static bool follows_step_back(const Batch& batch) {
    return read_clock_step(batch) < Duration::zero() ||
           batch.get_header().timestamp - read_latest_time(batch) > max_clock_disagreement;
  }

  // Of a batch after the target. Empty unless it casts doubt on the clocks at the target.
  [[nodiscard]] std::string describe_step(const Batch& batch) const {
    const WallTime time = read_latest_time(batch);
    if (const Duration step = read_clock_step(batch);
        step > Duration::zero() && time - step <= target_time_) {
      return fmt::format("stepped over it, from {} to {}", format_time(time - step),
                         format_time(time));
    }
    if (may_be_ahead_ && follows_step_back(batch)) {
      return fmt::format("may have stepped ahead before it, and went back to {} after it",
                         format_time(time));
    }
    if (may_be_behind_ && may_follow_step_ahead(batch)) {
      return fmt::format("stepped back before it, and may have stepped ahead to {} after it",
                         format_time(time));
    }
    return "";
  }

  WallTime target_time_;
  WallTime last_timestamp_;
  WallTime last_included_time_;
  SequenceNumber last_included_entry_;
  // By the steps and gaps before the target. A later correction does not clear them.
  bool may_be_ahead_ = false;
  bool may_be_behind_ = false;
  std::optional<WallTime> first_excluded_time_;
  // The last entry before the target, if the timestamp was ahead of the clocks' later readings.
  std::optional<SequenceNumber> last_earlier_entry_;
  std::string step_description_;
};

}  // namespace

void require_unambiguous_time(const RestorableBackup& backup, SequenceNumber last_entry,
                              WallTime target_time, std::string_view target_text) {
  ClockHistory history(backup.get_description().manifest.state, target_time);
  try {
    backup.read_archive(last_entry, [&](const std::vector<Batch>& batches) {
      for (const Batch& batch : batches) {
        history.record_batch(batch);
      }
      return true;
    });
  } catch (const OperationError&) {  // NOLINT(bugprone-empty-catch)
    // Damage after the target does not prevent the restore.
  }
  if (const std::string ambiguity = history.describe_ambiguity(); !ambiguity.empty()) {
    throw OperationError("--time={}: {}", target_text, ambiguity);
  }
}

}  // namespace quorate
