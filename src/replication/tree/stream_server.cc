#include "replication/tree/stream_server.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "replication/tree/barrier_rounds.h"
#include "replication/tree/history_check.h"

namespace quorate {
namespace {

// A child's cost is per update, not per entry. Only one node on each path waits.
constexpr Duration update_interval = std::chrono::milliseconds(20);
// An update without entries is sent once the proof has advanced this far, or after twice that time.
constexpr Duration proof_interval = std::chrono::milliseconds(100);
constexpr Duration child_timeout = std::chrono::seconds(3);
constexpr std::size_t max_update_byte_count = std::size_t{512} << 10U;
constexpr std::size_t max_outstanding_byte_count = std::size_t{8} << 20U;
// Above the planned counts, for the children of nodes that have failed.
constexpr std::size_t max_voter_child_count = 8;
constexpr std::size_t max_replica_child_count = 16;

}  // namespace

bool StreamServer::handle_message(NodeId sender, const Envelope& envelope) {
  if (const auto* request = std::get_if<FollowRequest>(&envelope.message)) {
    handle_request(sender, envelope.sender_boot, *request);
    return true;
  }
  // A transfer continues while this node is briefly not synced.
  const bool is_registered = parts_.context.find_registered_replica(sender) != nullptr;
  if (const auto* request = std::get_if<ManifestRequest>(&envelope.message)) {
    if (is_registered && children_.contains(sender)) {
      checkpoints_.handle_request(sender, *request, parts_.applier.get_sequence_number());
    }
  } else if (const auto* chunk_request = std::get_if<ChunkRequest>(&envelope.message)) {
    if (is_registered) {
      checkpoints_.handle_request(sender, *chunk_request);
    }
  } else if (const auto* poll = std::get_if<CheckpointChecksumRequest>(&envelope.message)) {
    if (is_registered) {
      checkpoints_.handle_request(sender, *poll);
    }
  } else {
    return false;
  }
  return true;
}

std::optional<FollowVerdict> StreamServer::find_refusal(NodeId node) const {
  if (!parts_.log_owner.get_service_status().is_synced) {
    return FollowVerdict::unavailable;
  }
  const RegisteredReplica* child = parts_.context.find_registered_replica(node);
  if (child == nullptr) {
    return FollowVerdict::unregistered;
  }
  const RegisteredReplica* local =
      parts_.context.find_registered_replica(parts_.log_owner.get_identity().node);
  return local != nullptr && local->index >= child->index
             ? std::optional(FollowVerdict::unavailable)
             : std::nullopt;
}

// The child with the highest index has the most other parents to choose from.
std::optional<NodeId> StreamServer::find_displaced_child(NodeId node) const {
  if (children_.contains(node) ||
      children_.size() <
          (parts_.options.is_tree_replica ? max_replica_child_count : max_voter_child_count)) {
    return std::nullopt;
  }
  const auto get_index = [this](NodeId child) -> unsigned {
    const RegisteredReplica* replica = parts_.context.find_registered_replica(child);
    return replica != nullptr ? replica->index : UINT8_MAX;
  };
  for (const auto& [other, child] : children_) {
    node = std::ranges::max(node, other, {}, get_index);
  }
  return node;
}

FollowVerdict StreamServer::check_log_end(const StableLogEnd& log_end) const {
  const LogIndex& log = parts_.log_owner.get_log();
  switch (compare_histories(log_end, log, parts_.log_owner.get_stable_sequence_number())) {
    case HistoryRelation::ahead:
      return FollowVerdict::ahead;
    case HistoryRelation::diverged:
      return FollowVerdict::diverged;
    case HistoryRelation::contained:
      break;
  }
  return log_end.position.sequence_number < log.get_base_position().sequence_number
             ? FollowVerdict::needs_snapshot
             : FollowVerdict::accepted;
}

void StreamServer::handle_request(NodeId node, BootId boot, const FollowRequest& request) {
  const std::optional<NodeId> displaced_child = find_displaced_child(node);
  std::optional<FollowVerdict> verdict = find_refusal(node);
  if (!verdict && displaced_child == node) {
    verdict = FollowVerdict::unavailable;
  }
  if (verdict || request.is_probe) {
    sender_.send_message(node, StreamUpdate{request.subscription_id,
                                            verdict ? *verdict : check_log_end(request.log_end)});
    return;
  }
  if (displaced_child) {
    remove_child(*displaced_child, FollowVerdict::unavailable);
  }
  Child& child = children_[node];
  if (child.generation == 0 || child.request.subscription_id != request.subscription_id) {
    child = {.generation = ++generation_count_};
  } else if (request.request_number <= child.request.request_number) {
    return;
  }
  child.request = request;
  child.request_time = parts_.thread.current_time;
  parts_.context.record_child(
      node, {boot, /*is_reachable=*/true, request.is_synced, request.applied_sequence_number});
  for (; !child.sent_ranges.empty() &&
         child.sent_ranges.front().last_sequence_number <= request.log_end.position.sequence_number;
       child.sent_ranges.pop_front()) {
    child.outstanding_byte_count -= child.sent_ranges.front().byte_count;
  }
  if (child.outstanding_byte_count > 0) {
    sender_.send_message(node, StreamUpdate{request.subscription_id, FollowVerdict::sending});
  }
  if (request.barrier_round > std::max(child.started_round, child.completed_round)) {
    start_barrier(node, child);
  }
}

// The barrier begins after the request has arrived, and so after all of the child's rounds through
// that one. No earlier barrier may stand in for it.
void StreamServer::start_barrier(NodeId node, Child& child) {
  const std::uint64_t round = child.started_round = child.request.barrier_round;
  if (child.request.needs_lock_listing) {
    parts_.replica.submit_marker(make_lock_listing_marker(), [](const Outcome&) {});
  }
  parts_.replica.submit_barrier(
      child.request.needs_barrier_time ? BarrierScope::commits_and_time : BarrierScope::commits,
      [this, node, round, generation = child.generation](const Outcome& outcome) {
        parts_.thread.post_event([=, this] {
          Child* current = find_child(node, generation);
          if (current == nullptr || round <= current->completed_round) {
            return;
          }
          if (outcome.kind == OutcomeKind::committed) {
            current->completed_round = round;
            current->barrier_sequence_number = outcome.sequence_number;
            current->is_update_due = true;
          } else if (current->started_round == round) {
            current->started_round = 0;
          }
        });
      });
}

StreamServer::Child* StreamServer::find_child(NodeId node, std::uint64_t generation) {
  const auto entry = children_.find(node);
  return entry != children_.end() && entry->second.generation == generation ? &entry->second
                                                                            : nullptr;
}

void StreamServer::remove_child(NodeId node, FollowVerdict verdict) {
  sender_.send_message(node, StreamUpdate{children_.at(node).request.subscription_id, verdict});
  children_.erase(node);
  parts_.context.forget_child(node);
}

void StreamServer::send_due_updates(std::uint32_t depth, bool receives_each_batch) {
  depth_ = depth;
  receives_each_batch_ = receives_each_batch;
  for (auto entry = children_.begin(); entry != children_.end();) {
    auto& [node, child] = *entry++;
    if (const std::optional<FollowVerdict> refusal = find_refusal(node);
        refusal || parts_.thread.current_time - child.request_time > child_timeout) {
      remove_child(node, refusal.value_or(FollowVerdict::unavailable));
    } else {
      send_due_update(node, child);
    }
  }
}

void StreamServer::send_due_update(NodeId node, Child& child) {
  const LogOwner& log_owner = parts_.log_owner;
  if (child.verdict == FollowVerdict::ahead) {
    child.verdict = check_log_end(child.request.log_end);
    child.sent_sequence_number = child.request.log_end.position.sequence_number;
    // The first update is small, so that the child soon knows that this node has answered.
    if (child.verdict != FollowVerdict::ahead) {
      send_update(node, child, {});
    }
  }
  if (child.verdict == FollowVerdict::accepted &&
      child.sent_sequence_number < log_owner.get_log().get_base_position().sequence_number) {
    child.verdict = FollowVerdict::needs_snapshot;
  }
  const Duration elapsed = parts_.thread.current_time - child.update_time;
  // Only these entries are stable, and in the cache or in the log.
  const SequenceNumber released = parts_.applier.get_released_sequence_number();
  const bool may_send_entries = child.verdict == FollowVerdict::accepted &&
                                child.request.accepts_entries &&
                                (child.is_update_due || child.request.awaits_outcomes ||
                                 !receives_each_batch_ || elapsed >= update_interval);
  while (may_send_entries && !child.is_reading_log && child.sent_sequence_number < released &&
         child.outstanding_byte_count < max_outstanding_byte_count) {
    std::string bytes;
    for (const Batch& batch :
         parts_.cache.read(child.sent_sequence_number + 1, released, max_update_byte_count)) {
      bytes += batch.get_bytes().get_view();
    }
    if (bytes.empty()) {
      start_log_read(node, child, std::min(released, log_owner.get_durable_sequence_number()));
      break;
    }
    send_update(node, child, SharedBytes(std::move(bytes)));
  }
  if (child.is_update_due || parts_.thread.current_time - child.update_time >= 2 * proof_interval ||
      log_owner.get_last_quorum_time() - child.sent_quorum_time >= proof_interval) {
    send_update(node, child, {});
  }
}

void StreamServer::start_log_read(NodeId node, Child& child, SequenceNumber last_sequence_number) {
  const SequenceNumber first_sequence_number = child.sent_sequence_number + 1;
  if (first_sequence_number > last_sequence_number) {
    return;
  }
  child.is_reading_log = true;
  const auto complete_read =
      [this, node, generation = child.generation](const absl::StatusOr<SharedBytes>& bytes) {
        Child* current = find_child(node, generation);
        if (current == nullptr) {
          return;
        }
        if (!bytes.ok() && !absl::IsAborted(bytes.status())) {
          spdlog::warn("cannot send the log to a replica: replica={} error={:?}",
                       parts_.context.get_node_name(node), bytes.status().ToString());
          current->verdict = FollowVerdict::needs_snapshot;
        }
        // The next read begins in a later step, because the budget may not be entered from within.
        parts_.budget.add_donation(node, [=, this]() -> std::size_t {
          Child* recipient = find_child(node, generation);
          if (recipient == nullptr) {
            return 0;
          }
          const SharedBytes batches = bytes.value_or(SharedBytes());
          send_update(node, *recipient, batches);
          recipient->is_reading_log = false;
          recipient->update_time -= update_interval;
          return batches.size();
        });
      };
  parts_.thread.run_async(
      parts_.environment.background_executor,
      [=, &log = parts_.environment.log]() -> absl::StatusOr<SharedBytes> {
        absl::StatusOr<SharedBytes> bytes = log.read(first_sequence_number, max_update_byte_count);
        return bytes.ok() ? truncate_batches(*bytes, last_sequence_number) : bytes;
      },
      complete_read);
}

void StreamServer::send_update(NodeId node, Child& child, SharedBytes batches) {
  const MonotonicTime quorum_time = parts_.log_owner.get_last_quorum_time();
  child.is_update_due = false;
  child.update_time = parts_.thread.current_time;
  child.sent_quorum_time = quorum_time;
  if (child.verdict != FollowVerdict::accepted) {
    sender_.send_message(node, StreamUpdate{child.request.subscription_id, child.verdict});
    return;
  }
  const std::size_t byte_count = batches.size();
  if (byte_count > 0) {
    child.sent_sequence_number = find_last_sequence_number(batches);
    child.sent_ranges.push_back({child.sent_sequence_number, byte_count});
    child.outstanding_byte_count += byte_count;
  }
  // The request was sent before it arrived, so the child's time is never later than the true one,
  // and no path or cycle of replicas can renew a proof.
  StreamUpdate update{.subscription_id = child.request.subscription_id,
                      .verdict = FollowVerdict::accepted,
                      .batches = std::move(batches),
                      .last_sequence_number = child.sent_sequence_number,
                      .quorum_time = child.request.send_time + (quorum_time - child.request_time),
                      .stable_upper_bound = parts_.log_owner.compute_stable_upper_bound(),
                      .barrier_round = child.completed_round,
                      .barrier_sequence_number = child.barrier_sequence_number,
                      .depth = depth_,
                      .earliest_time = parts_.replica.estimate_earliest_time(),
                      .lifetime_start = parts_.replica.estimate_lifetime_start(),
                      .lacks_quorum = depth_ == 0 && parts_.thread.current_time - quorum_time >
                                                         parts_.options.group.suspicion_timeout};
  // All updates of one child take the same path, which keeps them in order.
  if (checkpoints_.should_compress_for(node)) {
    checkpoints_.send_reply(node, Channel::transfer, /*should_compress=*/true, std::move(update),
                            byte_count);
  } else {
    parts_.counters.donated_byte_count += byte_count;
    sender_.send_message(node, std::move(update));
  }
}

bool StreamServer::has_child_awaiting_outcomes() const {
  return std::ranges::any_of(
      children_, [](const auto& entry) { return entry.second.request.awaits_outcomes; });
}

std::optional<SequenceNumber> StreamServer::find_pin() const {
  std::optional<SequenceNumber> pin;
  for (const auto& [node, child] : children_) {
    if (child.verdict == FollowVerdict::accepted) {
      lower_pin(pin, child.request.log_end.position.sequence_number + 1);
    }
  }
  return pin;
}

std::vector<PeerSummary> StreamServer::summarize_children() const {
  std::vector<PeerSummary> summaries;
  summaries.reserve(children_.size());
  for (const auto& [node, child] : children_) {
    summaries.push_back(
        {.name = parts_.context.get_node_name(node),
         .is_reachable = true,
         .state = child.request.is_synced ? NodeState::synced : NodeState::catching_up,
         .applied_sequence_number = child.request.applied_sequence_number});
  }
  return summaries;
}

}  // namespace quorate
