#include "replication/applier.h"

#include <spdlog/spdlog.h>

#include "log/log.h"
#include "replication/commit_tracer.h"
#include "replication/origin.h"

namespace quorate {

Applier::Applier(ReplicaContext& context, Origin& origin, CommitTracer& tracer,
                 MarkerHandler handle_marker)
    : context_(context),
      origin_(origin),
      tracer_(tracer),
      handle_marker_(std::move(handle_marker)),
      state_(context.environment.storage.get_applied_state()),
      view_(decode_applied_view(state_)) {}

void Applier::apply_stable_batches() {
  if (const ClusterVersion version = context_.group.get_log().get_stable_view().cluster_version;
      version > cluster_version_) {
    cluster_version_ = version;
  }
  context_.lag_meter.record_progress(context_.group.compute_stable_upper_bound(),
                                     context_.group.get_last_quorum_time(), get_sequence_number());
  if (!is_busy_ && installation_) {
    start_installation();
  }
  const SequenceNumber first_sequence_number = get_sequence_number() + 1;
  const SequenceNumber last_sequence_number = std::min(
      context_.group.get_stable_sequence_number(), context_.group.get_durable_sequence_number());
  if (is_busy_ || first_sequence_number > last_sequence_number) {
    return;
  }
  is_busy_ = true;
  const ReplicaEnvironment& environment = context_.environment;
  const std::size_t max_byte_count = context_.options.max_apply_byte_count;
  context_.run_async(
      environment.apply_executor,
      [=, this, &environment, state = state_, boot = context_.group.get_identity().boot,
       batches = context_.cache.read(first_sequence_number, last_sequence_number,
                                     max_byte_count)]() mutable -> absl::StatusOr<ReplayResult> {
        if (batches.empty()) {
          absl::StatusOr<SharedBytes> bytes =
              environment.log.read(first_sequence_number, max_byte_count);
          if (bytes.ok()) {
            batches = parse_batches(*std::move(bytes), last_sequence_number);
          } else if (!absl::IsAborted(bytes.status())) {
            return bytes.status();
          }
        }
        auto result =
            apply_batches(batches, std::move(state), boot, environment.storage, handle_marker_);
        if (result.ok()) {
          result->first_send_time = origin_.complete_submissions(result->outcomes);
        }
        return result;
      },
      [this](absl::StatusOr<ReplayResult> result) { complete_apply(std::move(result)); });
}

void Applier::complete_apply(absl::StatusOr<ReplayResult> result) {
  if (!result.ok()) {
    context_.fail(result.status());
    return;
  }
  is_busy_ = false;
  state_ = std::move(result->state);
  context_.counters.applied_commit_count += result->commit_count;
  context_.counters.applied_conflict_count += result->conflict_count;
  for (View& view : result->views) {
    view_ = std::move(view);
    ++context_.counters.view_change_count;
    spdlog::info("view applied: view_id={} sequence_number={} sequencer={} reason=\"{}\"",
                 view_.view_id, view_.sequence_number,
                 context_.group.get_node_name(view_.sequencer), view_.reason);
  }
  if (result->first_send_time) {
    tracer_.record_ordering(*result->first_send_time,
                            result->outcomes.front().second.sequence_number);
  }
  origin_.set_applied_epoch(state_.position.epoch);
}

void Applier::install_checkpoint(LogPosition position,
                                 absl::AnyInvocable<void(absl::Status)> callback) {
  installation_ = {position, std::move(callback)};
}

void Applier::start_installation() {
  Installation installation = *std::exchange(installation_, std::nullopt);
  if (installation.position.sequence_number <= get_sequence_number()) {
    installation.callback(absl::OkStatus());
    return;
  }
  is_busy_ = true;
  installed_sequence_number_ = installation.position.sequence_number;
  Storage& storage = context_.environment.storage;
  context_.run_async(
      context_.environment.apply_executor,
      [&storage] { return storage.install_staged_checkpoint(); },
      [this, &storage, callback = std::move(installation.callback)](absl::Status status) mutable {
        is_busy_ = false;
        if (status.ok()) {
          state_ = storage.get_applied_state();
          view_ = decode_applied_view(state_);
          context_.group.handle_installed_snapshot(state_.position, view_);
          // The entries that the checkpoint skips may have decided them.
          origin_.abandon_submissions(OutcomeKind::not_synced);
          origin_.set_applied_epoch(state_.position.epoch);
        } else if (!absl::IsDataLoss(status)) {
          context_.fail(status);
        }
        callback(std::move(status));
      });
}

std::uint64_t Applier::get_lag_entry_count() const {
  return context_.group.get_cluster_stable_sequence_number() - get_sequence_number();
}

std::optional<OrderedTail> Applier::read_applied_commits(SequenceNumber after,
                                                         SequenceNumber through) const {
  if (after < installed_sequence_number_.load()) {
    return std::nullopt;
  }
  absl::StatusOr<SharedBytes> bytes =
      context_.environment.log.read(after + 1, context_.options.max_apply_byte_count);
  if (!bytes.ok()) {
    return std::nullopt;
  }
  return extract_commits(parse_batches(*std::move(bytes), through));
}

}  // namespace quorate
