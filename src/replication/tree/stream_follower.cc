#include "replication/tree/stream_follower.h"

#include <spdlog/spdlog.h>

#include "common/codec.h"
#include "replication/tree/history_check.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;

constexpr Duration request_interval = 200ms;
// The first reply follows a TLS handshake.
constexpr Duration first_reply_timeout = 1500ms;
// A node that serves no clients loses little by waiting, and a large update may be on its way.
constexpr Duration catch_up_timeout = 10s;
constexpr Duration probe_interval = 1s;
constexpr std::size_t max_unacknowledged_byte_count = std::size_t{1} << 20U;

}  // namespace

void StreamFollower::handle_message(NodeId sender, const Envelope& envelope) {
  const auto* update = std::get_if<StreamUpdate>(&envelope.message);
  if (update != nullptr && probe_ && sender == probe_->parent.id &&
      update->subscription_id == probe_->id) {
    // A sibling that is a few entries behind catches up at once.
    finish_probe(update->verdict == FollowVerdict::accepted ||
                 update->verdict == FollowVerdict::ahead);
    return;
  }
  if (!subscription_ || sender != subscription_->parent.id) {
    return;
  }
  if (update != nullptr) {
    if (update->subscription_id == subscription_->id) {
      handle_update(envelope.sender_boot, *update);
    }
  } else if (!receiver_) {
    return;
  } else if (const auto* manifest = std::get_if<ManifestReply>(&envelope.message)) {
    handle_manifest(*manifest);
  } else if (const auto* chunk = std::get_if<ChunkReply>(&envelope.message)) {
    parts_.log.record_parent(sender, subscription_->parent.name, parts_.thread.current_time);
    receiver_->handle_reply(*chunk);
  } else if (const auto* checksum = std::get_if<CheckpointChecksumReply>(&envelope.message)) {
    receiver_->handle_reply(*checksum);
  }
}

// The parent may have restarted with another history since it has checked this node's.
void StreamFollower::handle_manifest(const ManifestReply& reply) {
  if (reply.manifest) {
    const StorageState& state = reply.manifest->state;
    const LogIndex checkpoint_log(state.position, {}, state.position, {decode_applied_view(state)},
                                  state.timestamp);
    if (compare_histories(describe_log_end(parts_.log.get_log()), checkpoint_log,
                          state.position.sequence_number) == HistoryRelation::diverged) {
      receiver_->handle_reply(ManifestReply{});
      return;
    }
  }
  receiver_->handle_reply(reply);
}

void StreamFollower::handle_update(BootId sender_boot, const StreamUpdate& update) {
  Subscription& subscription = subscription_.value();
  if (subscription.parent_boot && subscription.parent_boot != sender_boot) {
    subscribe_to(subscription.parent);
    return;
  }
  subscription.parent_boot = sender_boot;
  if (update.verdict == FollowVerdict::sending && subscription.verdict) {
    subscription.reply_time = parts_.thread.current_time;
  }
  if (update.verdict == FollowVerdict::ahead || update.verdict == FollowVerdict::sending) {
    return;
  }
  if (update.verdict != FollowVerdict::accepted &&
      update.verdict != FollowVerdict::needs_snapshot) {
    handle_refusal(update.verdict);
    return;
  }
  const MonotonicTime current_time = parts_.thread.current_time;
  subscription.verdict = update.verdict;
  subscription.reply_time = current_time;
  parts_.log.record_parent(subscription.parent.id, subscription.parent.name, current_time);
  parts_.log.mark_all_stable();
  selector_.record_acceptance();
  if (status_.parent_name != subscription.parent.name) {
    status_ = {.is_replica = true,
               .parent_name = subscription.parent.name,
               .parent_change_count = status_.parent_change_count + 1};
    spdlog::info("following a parent: parent={} last_position={}", status_.parent_name,
                 parts_.log.get_log().get_last_position());
  }
  if (update.verdict == FollowVerdict::needs_snapshot) {
    return;
  }
  // During an election no voter has a quorum, and another parent would be no better.
  if (update.lacks_quorum && parts_.gateway.get_quorum_time() - MonotonicTime(update.quorum_time) >
                                 parts_.options.group.suspicion_timeout / 2) {
    selector_.record_site_failure(subscription.parent.site);
    abandon_parent("it has lost the quorum");
    return;
  }
  status_.depth = update.depth + 1;
  earliest_time_offset_ = update.earliest_time.time_since_epoch() - current_time.time_since_epoch();
  lifetime_start_offset_ =
      update.lifetime_start.time_since_epoch() - current_time.time_since_epoch();
  parts_.log.record_proof(MonotonicTime(update.quorum_time), update.stable_upper_bound);
  parts_.barriers.record_result(update.barrier_round, update.barrier_sequence_number);
  try {
    if (!append_entries(update)) {
      subscribe_to(subscription.parent);
    }
  } catch (const DecodeError& error) {
    abandon_parent("its entries cannot be decoded");
    status_.refusal = fmt::format(
        "the entry after position {} cannot be decoded; this node probably needs an upgrade: {}",
        parts_.log.get_log().get_last_position(), error.what());
    spdlog::error("{}", status_.refusal);
    next_subscription_time_ = current_time + catch_up_timeout;
  }
}

bool StreamFollower::append_entries(const StreamUpdate& update) {
  const LogIndex& log = parts_.log.get_log();
  std::uint64_t entry_count = 0;
  for (const Batch& batch : parse_batches(update.batches)) {
    const BatchHeader& header = batch.get_header();
    if (header.first_sequence_number == log.get_last_position().sequence_number + 1 &&
        header.epoch >= log.get_last_position().epoch) {
      parts_.log.append_batch(batch);
      entry_count += header.entry_count;
    }
  }
  Subscription& subscription = subscription_.value();
  subscription.unacknowledged_byte_count += update.batches.size();
  if (entry_count > 0) {
    parts_.progress.record_received(TransferKind::incremental, subscription.parent.id, entry_count,
                                    update.batches.size(), parts_.applier.get_lag_entry_count());
  }
  return log.get_last_position().sequence_number >= update.last_sequence_number;
}

void StreamFollower::handle_refusal(FollowVerdict verdict) {
  // The receiver has its own timeouts.
  if (receiver_ && verdict == FollowVerdict::unavailable) {
    return;
  }
  const PeerAddress parent = subscription_.value().parent;
  abandon_parent("it has refused this node");
  // Another replica may itself be the outdated one.
  if (verdict == FollowVerdict::unavailable || !selector_.is_voter(parent.id)) {
    return;
  }
  status_.has_diverged = verdict == FollowVerdict::diverged;
  const std::string refusal =
      status_.has_diverged
          ? fmt::format(
                "this node holds entries through position {} that the cluster's history lacks, "
                "and may have their last copy; it keeps them and serves no clients. To let it "
                "rejoin, stop it and move its data_directory away",
                parts_.log.get_log().get_last_position())
          : "this node is not registered in the cluster; run `quorate node add`";
  if (std::exchange(status_.refusal, refusal) != refusal) {
    spdlog::log(status_.has_diverged ? spdlog::level::err : spdlog::level::warn, "{}: voter={}",
                refusal, parent.name);
  }
}

StreamFollower::Subscription StreamFollower::make_subscription(PeerAddress parent) {
  return {.parent = std::move(parent), .id = random_(), .reply_time = parts_.thread.current_time};
}

void StreamFollower::subscribe_to(PeerAddress parent) {
  subscription_ = make_subscription(std::move(parent));
  probe_.reset();
  update_network_peers();
}

void StreamFollower::abandon_parent(std::string_view reason) {
  if (has_parent()) {
    spdlog::info("leaving the parent, because {}: parent={}", reason, status_.parent_name);
    status_.parent_name.clear();
  }
  selector_.record_failure(subscription_.value().parent.id);
  subscription_.reset();
  probe_.reset();
  if (receiver_) {
    receiver_->abandon_donor();
  }
  update_network_peers();
}

void StreamFollower::update_network_peers() const {
  std::vector<PeerAddress> peers;
  for (const std::optional<Subscription>* subscription : {&subscription_, &probe_}) {
    if (*subscription) {
      peers.push_back((*subscription)->parent);
    }
  }
  parts_.links.set_peers(OutboundLinks::User::follower, std::move(peers));
}

void StreamFollower::update_selector() {
  selector_.set_nodes(parts_.applier.get_view(), parts_.context.get_registry().get(),
                      parts_.log.get_service_status().is_synced);
}

void StreamFollower::send_due_requests(bool awaits_outcomes) {
  awaits_outcomes_ = awaits_outcomes;
  const MonotonicTime current_time = parts_.thread.current_time;
  advance_snapshot();
  if (subscription_ && !receiver_) {
    const bool is_synced = parts_.log.get_service_status().is_synced;
    const Duration timeout = !subscription_->verdict ? first_reply_timeout
                             : is_synced             ? parts_.options.group.suspicion_timeout
                                                     : catch_up_timeout;
    if (network_.is_peer_silent(subscription_->parent.id)) {
      abandon_parent("its link has failed");
    } else if (current_time - subscription_->reply_time > timeout) {
      selector_.record_site_failure(subscription_->parent.site);
      abandon_parent("it does not answer");
    }
  }
  if (!subscription_ && !receiver_ && current_time >= next_subscription_time_) {
    update_selector();
    if (std::optional<PeerAddress> parent = selector_.choose_parent()) {
      subscribe_to(*std::move(parent));
    } else {
      next_subscription_time_ =
          current_time + selector_.get_retry_delay() + (is_rejected() ? probe_interval : 0s);
    }
  }
  if (subscription_) {
    send_request_if_due(*subscription_, /*is_probe=*/false);
    probe_better_parent();
  }
}

void StreamFollower::send_request_if_due(Subscription& subscription, bool is_probe) {
  const MonotonicTime current_time = parts_.thread.current_time;
  const SequenceNumber applied = parts_.applier.get_sequence_number();
  const bool accepts_entries =
      parts_.log.get_disk_queue().get_unwritten_byte_count() <
          parts_.options.group.max_buffered_byte_count / 2 &&
      parts_.log.get_stable_sequence_number() <= applied + parts_.options.max_unapplied_entry_count;
  if (current_time < subscription.next_request_time &&
      (is_probe || (!parts_.barriers.has_unrequested_round() &&
                    accepts_entries == subscription.has_accepted_entries &&
                    awaits_outcomes_ == subscription.has_awaited_outcomes &&
                    subscription.unacknowledged_byte_count < max_unacknowledged_byte_count))) {
    return;
  }
  subscription.next_request_time = current_time + request_interval;
  subscription.unacknowledged_byte_count = 0;
  subscription.has_accepted_entries = accepts_entries;
  subscription.has_awaited_outcomes = awaits_outcomes_;
  FollowRequest request{.subscription_id = subscription.id,
                        .request_number = ++subscription.request_count,
                        .send_time = current_time.time_since_epoch(),
                        .is_probe = is_probe,
                        .log_end = describe_log_end(parts_.log.get_log()),
                        .applied_sequence_number = applied,
                        .is_synced = parts_.log.get_service_status().is_synced,
                        .accepts_entries = accepts_entries,
                        .awaits_outcomes = awaits_outcomes_};
  if (!is_probe) {
    parts_.barriers.add_to_request(request);
  }
  sender_.send_message(subscription.parent.id, request);
}

void StreamFollower::probe_better_parent() {
  const MonotonicTime current_time = parts_.thread.current_time;
  if (probe_ && (network_.is_peer_silent(probe_->parent.id) ||
                 current_time - probe_->reply_time > first_reply_timeout)) {
    finish_probe(/*is_accepted=*/false);
  }
  if (!probe_ && current_time >= next_probe_time_ && subscription_.value().verdict &&
      parts_.log.get_service_status().is_synced) {
    next_probe_time_ = current_time + probe_interval;
    update_selector();
    if (auto target = selector_.choose_probe_target(subscription_.value().parent.id)) {
      probe_ = make_subscription(*std::move(target));
      update_network_peers();
    }
  }
  if (probe_) {
    send_request_if_due(*probe_, /*is_probe=*/true);
  }
}

void StreamFollower::finish_probe(bool is_accepted) {
  PeerAddress target = std::exchange(probe_, std::nullopt).value().parent;
  next_probe_time_ = parts_.thread.current_time + probe_interval;
  selector_.record_probe_result(target.id, is_accepted);
  if (is_accepted && !receiver_) {
    subscribe_to(std::move(target));
  } else {
    update_network_peers();
  }
}

void StreamFollower::advance_snapshot() {
  StorageReplacement& replacement = parts_.applier.get_replacement();
  const SequenceNumber stable = parts_.log.get_stable_sequence_number();
  if (!receiver_ && subscription_ && subscription_->verdict &&
      parts_.thread.current_time >= next_snapshot_time_ &&
      (subscription_->verdict == FollowVerdict::needs_snapshot || replacement.is_damaged() ||
       replacement.get_checkpoint_floor())) {
    if (replacement.is_damaged() && !replacement.get_checkpoint_floor()) {
      replacement.suspend_storage(stable);
    }
    Storage& storage = parts_.environment.storage;
    const ManifestRequest request{
        subscription_->verdict == FollowVerdict::needs_snapshot
            ? stable
            : replacement.get_checkpoint_floor().value(),
        needs_full_snapshot_ ? SnapshotBase{} : find_snapshot_base(storage, parts_.applier)};
    spdlog::info("taking a snapshot: donor={} last_position={}", subscription_->parent.name,
                 parts_.log.get_log().get_last_position());
    receiver_ = std::make_shared<SnapshotReceiver>(
        SnapshotReceiver::Dependencies{parts_.options, parts_.thread, parts_.log, sender_, storage,
                                       parts_.environment.background_executor},
        parts_.applier, parts_.progress, subscription_->parent.id, request, 0);
  }
  if (!receiver_) {
    return;
  }
  receiver_->send_due_requests();
  if (receiver_->is_donor_silent() && subscription_ &&
      parts_.thread.current_time - subscription_->reply_time > catch_up_timeout) {
    receiver_->abandon_donor();
  }
  if (!receiver_->get_result()) {
    return;
  }
  const std::shared_ptr<SnapshotReceiver> receiver = std::exchange(receiver_, nullptr);
  const absl::Status& result = receiver->get_result().value();
  if (result.ok()) {
    spdlog::info("snapshot installed: position={}", parts_.applier.get_state().position);
    needs_full_snapshot_ = false;
    if (subscription_) {
      subscribe_to(subscription_->parent);
    }
    return;
  }
  spdlog::warn("snapshot transfer failed: donor={} error={:?}",
               parts_.log.get_node_name(receiver->get_donor()), result.ToString());
  needs_full_snapshot_ |= receiver->needs_full_checkpoint();
  next_snapshot_time_ = parts_.thread.current_time + parts_.options.transfer_timeout;
  if (receiver->is_blocked_by_current_data() && request_data_discard_) {
    request_data_discard_();
  }
  if (subscription_) {
    abandon_parent("its snapshot has failed");
  }
}

}  // namespace quorate
