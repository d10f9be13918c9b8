#include "replication/tree/history_check.h"

#include <algorithm>

namespace quorate {

StableLogEnd describe_log_end(const LogIndex& log) {
  const View& view = log.get_latest_view();
  const LogPosition position = log.get_last_position();
  return {
      view.cluster_id, position,
      find_epoch_opening(view.epoch_history, position.sequence_number).value_or(EpochOpening{})};
}

HistoryRelation compare_histories(const StableLogEnd& child, const LogIndex& log,
                                  SequenceNumber stable_sequence_number) {
  using enum HistoryRelation;
  const View& view = log.get_stable_view();
  const auto [epoch, sequence_number] = child.position;
  if (!sequence_number) {
    return contained;
  }
  if (child.cluster_id != view.cluster_id) {
    return diverged;
  }
  // An entry before cluster version 3 has no opening.
  const bool has_child_opening = static_cast<bool>(child.epoch_opening.position.epoch);
  const SequenceNumber compared = std::min(sequence_number, stable_sequence_number);
  const std::optional<EpochOpening> opening = find_epoch_opening(view.epoch_history, compared);
  if (opening && has_child_opening && child.epoch_opening.position.sequence_number <= compared) {
    if (*opening != child.epoch_opening) {
      return diverged;
    }
    return compared == sequence_number ? contained : ahead;
  }
  if (compared < sequence_number) {
    return opening && opening->position.epoch >= epoch ? diverged : ahead;
  }
  if (opening) {
    return diverged;
  }
  if (sequence_number >= log.get_base_position().sequence_number) {
    return log.contains(child.position) ? contained : diverged;
  }
  // A history forks only where copies have elected an epoch.
  return epoch >= view.history_epoch && epoch <= log.get_base_position().epoch ? contained
                                                                               : diverged;
}

}  // namespace quorate
