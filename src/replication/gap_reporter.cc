#include "replication/gap_reporter.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

namespace quorate {

void GapReporter::report_gap(const CommitTracer::Gap& gap, MonotonicTime current_time) {
  const auto sequencer = group_.get_peers().find(group_.get_sequencer());
  // Between distant sites, every commit of an idle node waits longer than min_gap_duration.
  const bool is_within_round_trips = std::ranges::any_of(
      group_.get_peers(),
      [&](const auto& entry) { return gap.duration < entry.second.get_round_trip_time() * 3 / 2; });
  if (current_time < next_report_time_ || is_within_round_trips) {
    return;
  }
  next_report_time_ = current_time + std::chrono::seconds(1);
  std::string node = group_.get_node_name(group_.get_identity().node);
  std::string_view cause;
  if (gap.longest_pause > gap.duration / 2) {
    cause = "the protocol thread was paused or busy";
  } else if (gap.has_epoch_changed) {
    node = group_.get_node_name(group_.get_log().get_latest_view().sequencer);
    cause = "a new sequencer was elected";
  } else if (gap.stage == CommitStage::apply) {
    cause = "the storage was slow";
  } else if (gap.stage == CommitStage::log_write) {
    cause = "the log's disk was slow";
  } else if (gap.stage == CommitStage::quorum) {
    node = list_slowest_peers();
    cause = "acknowledgements were late";
  } else {
    node = sequencer == group_.get_peers().end() ? node : group_.get_node_name(sequencer->first);
    cause = "no entry arrived from the sequencer";
  }
  spdlog::info("commit gap: milliseconds={} stage={} node={} cause={:?}",
               gap.duration.count() / 1000, commit_stage_names[static_cast<std::size_t>(gap.stage)],
               node, cause);
}

// Includes the node whose acknowledgement has just completed the quorum.
std::string GapReporter::list_slowest_peers() const {
  std::vector<std::string> names;
  for (const auto& [node, peer] : group_.get_peers()) {
    if (peer.get_acknowledgement().position.sequence_number <=
        group_.get_stable_sequence_number()) {
      names.push_back(group_.get_node_name(node));
    }
  }
  return fmt::to_string(fmt::join(names, ","));
}

}  // namespace quorate
