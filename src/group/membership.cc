#include "group/membership.h"

#include <utility>

#include "common/assert.h"

namespace quorate {
namespace {

// A paused stream resumes once the peer lacks only the entries of this period.
constexpr Duration max_resumed_stream_gap = std::chrono::seconds(2);

void add_reason(View& view, std::string_view reason) {
  view.reason += fmt::format("{}{}", view.reason.empty() ? "" : "; ", reason);
}

void add_reason(View& view, const ViewNode& node, std::string_view change) {
  add_reason(view, fmt::format("{} {}", node.descriptor.name, change));
}

void assign_node_indexes(View& view, const std::vector<NodeDescriptor>& file_nodes) {
  const auto assign_if_free = [&](ViewNode& node, std::uint8_t index) {
    if (!node.index && std::ranges::none_of(view.nodes, [&](const ViewNode& other) {
          return other.index == index;
        })) {
      node.index = index;
    }
  };
  for (ViewNode& node : view.nodes) {
    const auto file_node =
        std::ranges::find(file_nodes, node.descriptor.name, &NodeDescriptor::name);
    if (file_node != file_nodes.end()) {
      assign_if_free(node, static_cast<std::uint8_t>(file_node - file_nodes.begin()));
    }
  }
  for (ViewNode& node : view.nodes) {
    for (std::uint8_t index = 0; !node.index; ++index) {
      assign_if_free(node, index);
    }
  }
}

}  // namespace

void Membership::reset() {
  streams_.clear();
  stream_pauses_.clear();
  proposed_nodes_.reset();
}

void Membership::update_streams() {
  const SequenceNumber last_sequence_number = context_.get_last_position().sequence_number;
  for (const auto& [node, peer] : context_.nodes.get_peers()) {
    const MemberStatus& status = peer.get_status();
    if (peer.is_reachable() && context_.get_latest_view().has_replica(node) &&
        status.last_position.sequence_number + context_.options.max_stream_lag_entry_count >=
            last_sequence_number &&
        !update_stream_pause(node, status.last_position.sequence_number)) {
      streams_.try_emplace(node, Stream{last_sequence_number + 1, streamed_byte_count_});
    } else {
      streams_.erase(node);
    }
  }
}

// A peer buffers the stream until it has fetched what precedes it. Whatever overflows that buffer
// would cross the link twice. Returns true while the stream is paused.
bool Membership::update_stream_pause(NodeId node, SequenceNumber held_sequence_number) {
  const StreamPause new_pause{context_.get_last_position().sequence_number, context_.current_time};
  if (const auto stream = streams_.find(node);
      stream != streams_.end() && held_sequence_number + 1 < stream->second.first_sequence_number &&
      streamed_byte_count_ - stream->second.start_byte_count >
          context_.options.max_buffered_byte_count / 4 * 3) {
    stream_pauses_[node] = new_pause;
  }
  const auto pause = stream_pauses_.find(node);
  if (pause == stream_pauses_.end()) {
    return false;
  }
  if (held_sequence_number >= pause->second.sequence_number) {
    stream_pauses_.erase(pause);
    return false;
  }
  if (context_.current_time - pause->second.time > max_resumed_stream_gap) {
    pause->second = new_pause;
  }
  return true;
}

std::vector<NodeId> Membership::list_stream_destinations() const {
  std::vector<NodeId> destinations;
  destinations.reserve(streams_.size());
  for (const auto& [node, stream] : streams_) {
    destinations.push_back(node);
  }
  return destinations;
}

SequenceNumber Membership::get_stream_start(NodeId node) const {
  const auto stream = streams_.find(node);
  return stream != streams_.end() ? stream->second.first_sequence_number : SequenceNumber{};
}

absl::StatusOr<View> Membership::validate_proposal(const std::vector<NodeDescriptor>& nodes) const {
  const View& current = context_.get_latest_view();
  if (proposed_nodes_ || !current.previous_nodes.empty() ||
      current.configuration_sequence_number >
          context_.nodes.get_own_status().stable_sequence_number) {
    return absl::UnavailableError("the previous configuration change is not stable yet");
  }
  View proposed = replace_configuration(current, nodes);
  if (absl::Status status = validate_configuration_change(current, proposed); !status.ok()) {
    return status;
  }
  if (!context_.nodes.has_voter_quorum(
          proposed, [](const MemberStatus& status) { return status.service.is_synced; })) {
    return absl::FailedPreconditionError(
        "the proposed configuration has no quorum of synced nodes");
  }
  return proposed;
}

Batch Membership::make_opening_entry(View view) const {
  view.mutations.clear();
  update_view_nodes(view, /*keeps_unreachable_members=*/false);
  raise_cluster_version(view);
  return encode_next_view(std::move(view));
}

std::optional<Batch> Membership::take_view_change(bool keeps_unreachable_members) {
  View view = context_.get_latest_view();
  view.reason.clear();
  view.mutations.clear();
  if (proposed_nodes_) {
    QUORATE_ASSERT(view.previous_nodes.empty(),
                   "the change at sequence_number={} is still in progress",
                   view.configuration_sequence_number);
    view.reason = "configuration changed";
    view.previous_nodes = view.nodes;
    if (view.cluster_version >= ClusterVersion::v6) {
      view.mutations = proposed_mutations_;
    }
    view = replace_configuration(std::move(view), *std::exchange(proposed_nodes_, std::nullopt));
    view.configuration_sequence_number = context_.get_last_position().sequence_number + 1;
  } else if (!view.previous_nodes.empty() &&
             view.configuration_sequence_number <=
                 context_.nodes.get_own_status().stable_sequence_number) {
    view.previous_nodes.clear();
    view.configuration_sequence_number = context_.get_last_position().sequence_number + 1;
    view.reason = "configuration change completed";
  }
  update_view_nodes(view, keeps_unreachable_members);
  raise_cluster_version(view);
  return view.reason.empty() ? std::nullopt : std::optional(encode_next_view(std::move(view)));
}

void Membership::update_view_nodes(View& view, bool keeps_unreachable_members) const {
  const Epoch epoch = context_.get_promised_epoch();
  const SequenceNumber last_sequence_number = context_.get_last_position().sequence_number;
  const SequenceNumber stable_sequence_number =
      context_.nodes.get_own_status().stable_sequence_number;
  const std::uint64_t max_lag_entry_count = context_.options.max_stream_lag_entry_count;
  for (ViewNode& node : view.nodes) {
    const auto observation = context_.nodes.observe_node(node.id);
    const MemberStatus* status = observation ? observation->status : nullptr;
    const auto is_within_lag = [&](std::uint64_t entry_count) {
      return status->last_position.sequence_number + entry_count >= last_sequence_number;
    };
    if (node.member_boot && (observation || !keeps_unreachable_members)) {
      const std::string_view departure = !observation                            ? "is unreachable"
                                         : observation->boot != node.member_boot ? "restarted"
                                         : status->incarnation != node.incarnation
                                             ? "changed its disk"
                                         : status->service.is_leaving          ? "left"
                                         : !is_within_lag(max_lag_entry_count) ? "fell behind"
                                                                               : "";
      if (!departure.empty()) {
        node.member_boot = {};
        add_reason(view, node, departure);
      }
    }
    if (!observation || status->promised_epoch != epoch) {
      continue;
    }
    if (status->incarnation != node.incarnation) {
      node.incarnation = status->incarnation;
      node.incarnation_sequence_number = last_sequence_number + 1;
      node.is_voter = false;
      add_reason(view, node, "has a new disk");
    }
    if (!node.is_voter && stable_sequence_number >= node.incarnation_sequence_number &&
        observation->acknowledged_position >=
            LogPosition{epoch, node.incarnation_sequence_number}) {
      node.is_voter = true;
      add_reason(view, node, "became a voter");
    }
    if (!node.member_boot && node.is_voter && !status->service.is_leaving &&
        is_within_lag(max_lag_entry_count / 2)) {
      node.member_boot = observation->boot;
      add_reason(view, node, "joined");
    }
  }
}

void Membership::raise_cluster_version(View& view) const {
  // A change needs a quorum of the previous nodes too, which may be unable to read a later version.
  ClusterVersion version =
      view.previous_nodes.empty() ? latest_cluster_version : view.cluster_version;
  for (const ViewNode& node : view.nodes) {
    const auto observation = context_.nodes.observe_node(node.id);
    version = std::min(version, observation ? observation->status->supported_cluster_version
                                            : view.cluster_version);
  }
  // An absent node does not hold this version back, since no earlier release can be a member.
  version = std::max(version, min_member_cluster_version);
  if (version > view.cluster_version) {
    // The data may be a restored backup of a cluster that went on to issue positions.
    if (view.cluster_version < ClusterVersion::v6 && version >= ClusterVersion::v6) {
      context_.start_position_history(view);
    }
    view.cluster_version = version;
    add_reason(view, fmt::format("cluster version raised to {}", fmt::underlying(version)));
  }
}

Batch Membership::encode_next_view(View view) const {
  QUORATE_ASSERT(view.sequencer == context_.identity.node && view.cluster_id,
                 "ordering a view with sequencer={} and cluster_id={}", view.sequencer,
                 view.cluster_id);
  QUORATE_ASSERT(view.cluster_version >= context_.get_latest_view().cluster_version,
                 "cluster_version={} is below the log's", fmt::underlying(view.cluster_version));
  for (const ViewNode& node : view.nodes) {
    QUORATE_ASSERT((node.is_voter || !node.member_boot) && (node.incarnation || !node.is_voter),
                   "node {} has member_boot={} is_voter={} incarnation={}", node.descriptor.name,
                   node.member_boot, node.is_voter, node.incarnation);
  }
  ++view.view_id;
  view.sequence_number = context_.get_last_position().sequence_number + 1;
  std::vector<SequenceNumber> absent_sequence_numbers;
  const std::map<NodeId, Peer>& peers = context_.nodes.get_peers();
  for (const ViewNode& node : view.nodes) {
    if (!node.member_boot) {
      const auto peer = peers.find(node.id);
      absent_sequence_numbers.push_back(
          peer != peers.end() ? peer->second.get_record().held_sequence_number : SequenceNumber{});
    }
  }
  record_epoch(view.epoch_history,
               {{context_.get_promised_epoch(), view.sequence_number}, context_.identity.boot},
               absent_sequence_numbers);
  assign_node_indexes(view, file_nodes_);
  return encode_view_batch(view, context_.get_promised_epoch(),
                           context_.disk.get_log().get_timestamp());
}

}  // namespace quorate
