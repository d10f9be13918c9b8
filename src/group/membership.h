#pragma once

#include <map>
#include <optional>
#include <vector>

#include <absl/status/statusor.h>

#include "group/group_context.h"

namespace quorate {

// The sequencer's decisions on who belongs to the group: the contents of view entries, and the
// peers that receive live batches.
class Membership {
 public:
  explicit Membership(GroupContext& context) : context_(context) {}

  // The node is no longer the sequencer.
  void reset();

  // The configuration file's nodes. Their positions are the preferred ViewNode::index, because
  // sessions from before cluster version 3 have those prefixes.
  void set_file_nodes(const std::vector<NodeDescriptor>& nodes) { file_nodes_ = nodes; }

  void update_streams();
  // Call it for every batch that is sent live.
  void record_streamed_bytes(std::size_t byte_count) { streamed_byte_count_ += byte_count; }
  [[nodiscard]] std::vector<NodeId> list_stream_destinations() const;
  // The first entry that was sent live to `node`; zero if it receives none.
  [[nodiscard]] SequenceNumber get_stream_start(NodeId node) const;

  // Returns the latest view with the given nodes, or the reason why that is not safe now.
  [[nodiscard]] absl::StatusOr<View> validate_proposal(
      const std::vector<NodeDescriptor>& nodes) const;
  // Precondition: validate_proposal() succeeded.
  void accept_proposal(const std::vector<NodeDescriptor>& nodes, std::string mutations) {
    proposed_nodes_ = nodes;
    proposed_mutations_ = std::move(mutations);
  }

  // Returns the view entry that continues the log and opens the promised epoch.
  [[nodiscard]] Batch make_opening_entry(View view) const;
  // Returns the view entry that continues the log, if members, incarnations, the configuration or
  // the cluster version have changed.
  [[nodiscard]] std::optional<Batch> take_view_change(bool keeps_unreachable_members);

 private:
  struct Stream {
    SequenceNumber first_sequence_number;
    // streamed_byte_count_ at its start.
    std::uint64_t start_byte_count = 0;
  };
  // A peer that has no room to buffer the stream gets it again once its log reaches
  // `sequence_number`, which was the last entry at `time`.
  struct StreamPause {
    SequenceNumber sequence_number;
    MonotonicTime time;
  };

  [[nodiscard]] bool update_stream_pause(NodeId node, SequenceNumber held_sequence_number);
  void update_view_nodes(View& view, bool keeps_unreachable_members) const;
  void raise_cluster_version(View& view) const;
  [[nodiscard]] Batch encode_next_view(View view) const;

  GroupContext& context_;
  std::vector<NodeDescriptor> file_nodes_;
  std::map<NodeId, Stream> streams_;
  std::map<NodeId, StreamPause> stream_pauses_;
  std::uint64_t streamed_byte_count_ = 0;
  std::optional<std::vector<NodeDescriptor>> proposed_nodes_;
  std::string proposed_mutations_;
};

}  // namespace quorate
