#pragma once

#include <algorithm>
#include <map>
#include <optional>

#include "common/time.h"
#include "group/view.h"

namespace quorate {

// Records when processes left the view, so that a new sequencer continues the timeouts of their
// locks. No time is earlier than the view entry that it describes. Not thread-safe.
class AbsenceTracker {
 public:
  AbsenceTracker(View view, MonotonicTime current_time)
      : view_(std::move(view)), start_time_(current_time) {}

  // Call with each later view, in order.
  void record_view(const View& view, MonotonicTime current_time) {
    // Longer than every lock's timeout, so start_time_ can stand for such a time.
    constexpr Duration retention = std::chrono::minutes(10);
    std::erase_if(last_member_times_,
                  [&](const auto& entry) { return current_time - entry.second > retention; });
    for (const ViewNode& node : view_.nodes) {
      last_member_times_[node.member_boot] = current_time;
    }
    view_ = view;
  }

  // Nullopt if `boot` is a member, or `latest_view` has not been recorded.
  [[nodiscard]] std::optional<MonotonicTime> find_absence_start_time(
      BootId boot, const View& latest_view) const {
    if (view_.view_id != latest_view.view_id ||
        std::ranges::count(view_.nodes, boot, &ViewNode::member_boot) != 0) {
      return std::nullopt;
    }
    const auto entry = last_member_times_.find(boot);
    return entry != last_member_times_.end() ? entry->second : start_time_;
  }

 private:
  View view_;
  MonotonicTime start_time_;
  std::map<BootId, MonotonicTime> last_member_times_;
};

}  // namespace quorate
