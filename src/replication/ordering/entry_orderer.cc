#include "replication/ordering/entry_orderer.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "common/assert.h"

namespace quorate {
namespace {

WallTime read_earliest_expiry(std::string_view read_set) {
  std::ignore = detach_lock_claim(read_set);
  Decoder decoder(read_set);
  return read_set.empty() ? no_expiry : decode_read_set_header(decoder).earliest_expiry;
}

}  // namespace

// Returns the spans of the blocks of an encoded StagedMutations. Throws DecodeError.
KeyIntervalSet decode_staged_spans(std::string_view staged_mutations) {
  const auto staged = decode<StagedMutations>(staged_mutations);
  std::vector<KeyInterval> spans;
  spans.reserve(staged.blocks.size());
  for (const StagedMutations::Block& block : staged.blocks) {
    spans.push_back(KeyInterval::from_keys(block.first_key, block.last_key));
  }
  return KeyIntervalSet(std::move(spans));
}

EntryOrderer::EntryOrderer(const ReplicaOptions& options, const GroupMember& group,
                           SequenceNumber opening_sequence_number,
                           const StorageState& applied_state, OpeningLocks locks,
                           const AbsenceTracker& absences, Task request_flush)
    : epoch_(group.get_promised_epoch()),
      target_batch_size_(options.target_batch_size),
      request_flush_(std::move(request_flush)),
      conflict_index_(opening_sequence_number, options.conflict_index_byte_count),
      locks_(locks.stored),
      last_sequence_number_(group.get_log().get_last_position().sequence_number),
      timestamp_(applied_state.timestamp),
      expiry_clock_(applied_state.get_expiry_clock()),
      discarded_sequence_number_(opening_sequence_number) {
  locks_.inherit_locks(std::move(locks.logged));
  for (const auto& [key, lock] : locks.stored) {
    // A replica is in no view, so only this epoch can tell since when it is absent.
    const View& view = group.get_log().get_latest_view();
    if (const auto time = absences.find_absence_start_time(lock.boot, view);
        time && view.find_node(make_node_id(lock.node_name)) != nullptr) {
      locks_.set_absence_start_time(lock.boot, *time);
    }
  }
  for (const auto& [node, peer] : group.get_peers()) {
    if (const auto time = peer.get_lag_start_time()) {
      locks_.set_lag_start_time(peer.get_boot(), *time);
    }
  }
}

std::size_t EntryOrderer::flush(std::span<const AcceptedSubmission> submissions, GroupMember& group,
                                const ReplicaLeases& leases, MonotonicTime current_time) {
  const std::scoped_lock lock(mutex_);
  QUORATE_ASSERT(
      is_active_ && group.get_promised_epoch() == epoch_,
      "entries certified in epoch={} cannot be ordered in promised_epoch={}: is_active={}", epoch_,
      group.get_promised_epoch(), is_active_);
  const BatchTimes times = compute_batch_times(group);
  std::size_t byte_count = 0;
  const auto order_open_batches = [&] {
    for (const OpenBatch& batch : open_batches_) {
      group.order_batch(batch.entry_count, timestamp_, batch.payload,
                        timestamp_ - expiry_clock_.get_time());
      byte_count += batch.payload.size();
    }
    open_batches_.clear();
    open_batch_expiry_ = no_expiry;
  };
  // The timestamp of the open batches may precede the statements of `submissions`.
  if (!can_set_timestamp(times)) {
    order_open_batches();
  }
  set_timestamp(times);
  update_lock_members(group.get_log().get_latest_view(), leases);
  update_locks(group, current_time);
  for (const AcceptedSubmission& accepted : submissions) {
    order_submission(accepted);
  }
  order_open_batches();
  grant_notices_ = locks_.take_grant_notices();
  is_flush_requested_ = false;
  const SequenceNumber logged_sequence_number = group.get_log().get_last_position().sequence_number;
  QUORATE_ASSERT(logged_sequence_number == last_sequence_number_,
                 "the log ends at {}, but entries were numbered through {}", logged_sequence_number,
                 last_sequence_number_);
  group.order_view_change();
  last_sequence_number_ = group.get_log().get_last_position().sequence_number;
  record_clock_step(times.cluster_time, group.get_wall_time(), current_time);
  return byte_count;
}

// Only this node's two clocks measure a step, so no delay on a link can look like one. The others'
// clocks must have followed. Two equal readings exclude a pause between the reads of the two.
void EntryOrderer::record_clock_step(const ClusterTime& time, WallTime wall_time,
                                     MonotonicTime current_time) {
  const auto is_step = [](Duration change) {
    return std::chrono::abs(change) > max_unrecorded_clock_step;
  };
  const Duration offset = wall_time.time_since_epoch() - current_time.time_since_epoch();
  if (is_step(offset - std::exchange(last_clock_offset_, offset)) || time.earliest == WallTime() ||
      is_step(wall_time - time.latest)) {
    return;
  }
  if (const Duration step = offset - std::exchange(agreed_clock_offset_, offset).value_or(offset);
      is_step(step)) {
    append_to_batch({.kind = EntryKind::barrier, .detail = encode(time.latest)});
    append_to_batch({.kind = EntryKind::barrier, .detail = encode(step)});
    // With a later timestamp, the batch would show that the clocks had gone back.
    open_batch_expiry_ = WallTime::min();
  }
}

bool EntryOrderer::try_advance_timestamp(const GroupMember& group) {
  const std::scoped_lock lock(mutex_);
  const BatchTimes times = compute_batch_times(group);
  if (!can_set_timestamp(times)) {
    return false;
  }
  set_timestamp(times);
  return true;
}

EntryOrderer::BatchTimes EntryOrderer::compute_batch_times(const GroupMember& group) {
  const ClusterTime time = group.estimate_cluster_time();
  const WallTime timestamp =
      release_key_.empty() ? std::max(timestamp_, time.earliest) : timestamp_;
  return {time, timestamp, expiry_clock_.compute_next_time(group, time.earliest, timestamp)};
}

// The first entry of an open batch has already decided whether the clocks disagree.
bool EntryOrderer::can_set_timestamp(const BatchTimes& times) const {
  return open_batches_.empty() || (times.expiry_clock < open_batch_expiry_ &&
                                   encoded_latest_time_.empty() && !times.is_uncertain());
}

bool EntryOrderer::BatchTimes::is_uncertain() const {
  return cluster_time.latest - timestamp > max_unrecorded_clock_difference ||
         (cluster_time.earliest != WallTime() &&
          timestamp - cluster_time.latest > max_clock_disagreement);
}

void EntryOrderer::set_timestamp(const BatchTimes& times) {
  timestamp_ = times.timestamp;
  expiry_clock_.advance_to(times.expiry_clock);
  encoded_latest_time_ = times.is_uncertain() ? encode(times.cluster_time.latest) : "";
}

void EntryOrderer::begin_lock_entry() {
  locks_.begin_entry(last_sequence_number_ + (is_latest_time_due() ? 2 : 1),
                     expiry_clock_.get_time());
}

void EntryOrderer::order_submission(const AcceptedSubmission& accepted) {
  begin_lock_entry();
  const auto& [id, submission] = accepted;
  if (submission.kind == SubmissionKind::barrier) {
    append({.kind = EntryKind::barrier, .id = id});
    return;
  }
  if (submission.kind == SubmissionKind::marker) {
    if (const std::string_view payload = submission.body.get_view();
        payload.starts_with(lock_command_prefix)) {
      order_lock_command(id, payload);
    } else if (payload.starts_with(expiry_skip_prefix)) {
      order_expiry_skip(id, payload);
    } else {
      append({.kind = EntryKind::marker, .id = id, .detail = payload});
    }
    return;
  }
  const bool is_staged = submission.kind == SubmissionKind::staged_write_set;
  Verdict verdict;
  KeyIntervalSet staged_spans;
  try {
    if (is_staged) {
      staged_spans = decode_staged_spans(submission.body.get_view());
    }
    verdict = locks_.decide_commit(conflict_index_, submission.read_set.get_view(),
                                   is_staged ? std::string_view() : submission.body.get_view(),
                                   staged_spans, expiry_clock_.get_time());
  } catch (const DecodeError& error) {
    spdlog::error("declining a malformed write-set: boot={} error=\"{}\"", id.boot, error.what());
    append({.kind = EntryKind::declined, .id = id});
    return;
  }
  if (verdict.kind != VerdictKind::commit) {
    append({.kind = EntryKind::rejection, .id = id, .detail = encode(verdict)});
  } else if (is_staged) {
    append_staged_commit(id, submission.body.get_view(), std::move(staged_spans));
  } else {
    append_commit(id, submission.body, {});
  }
  append_lock_effects();
}

void EntryOrderer::update_lock_members(const View& view, const ReplicaLeases& leases) {
  if (view.view_id == lock_view_id_ && leases.get_version() == lease_version_) {
    return;
  }
  lock_view_id_ = view.view_id;
  lease_version_ = leases.get_version();
  MemberNames members;
  for (const auto& [boot, lease] : leases.get_leases()) {
    if (!lease.is_read_only) {
      members[boot] = lease.node_name;
      locks_.set_lagging(boot, lease.is_lagging);
      if (lease.index != 0) {
        locks_.record_promise(boot);
      }
    }
  }
  for (const ViewNode& node : view.nodes) {
    members[node.member_boot] = node.descriptor.name;
  }
  locks_.set_members(std::move(members));
}

void EntryOrderer::update_locks(const GroupMember& group, MonotonicTime current_time) {
  if (group.get_log().get_stable_view().cluster_version >= ClusterVersion::v6) {
    locks_.set_epoch(epoch_);
  }
  locks_.advance_clock(current_time);
  for (const auto& [node, peer] : group.get_peers()) {
    locks_.set_lagging(peer.get_boot(), peer.get_status().service.is_lagging);
    if (peer.get_status().promised_epoch == epoch_) {
      locks_.record_promise(peer.get_boot());
    }
  }
  append_lock_effects();
}

void EntryOrderer::order_lock_command(SubmissionId id, std::string_view payload) {
  try {
    locks_.execute_command(payload, id.boot, conflict_index_);
    append_lock_effects(id);
  } catch (const DecodeError& error) {
    spdlog::error("declining a malformed lock command: boot={} error=\"{}\"", id.boot,
                  error.what());
    append({.kind = EntryKind::declined, .id = id});
  }
}

void EntryOrderer::order_expiry_skip(SubmissionId id, std::string_view payload) {
  try {
    expiry_clock_.skip_to(decode<WallTime>(payload.substr(expiry_skip_prefix.size())));
    append({.kind = EntryKind::barrier, .id = id});
  } catch (const DecodeError& error) {
    spdlog::error("declining a malformed skip of the expiry clock: boot={} error=\"{}\"", id.boot,
                  error.what());
    append({.kind = EntryKind::declined, .id = id});
  }
}

void EntryOrderer::append_lock_effects(SubmissionId id) {
  if (!id.boot && (!locks_.has_effects() || lock_view_id_ == 0)) {
    return;
  }
  LockEffects effects = locks_.take_effects();
  if (!effects.mutations.empty()) {
    append_commit({}, SharedBytes(std::move(effects.mutations)), {});
  }
  if (id.boot || effects.has_changes) {
    append({.kind = EntryKind::marker, .id = id, .detail = effects.report});
  }
}

void EntryOrderer::publish_lock_effects() {
  append_lock_effects();
  if (!open_batches_.empty()) {
    request_flush_once();
  }
}

// Its mutations are unknown here, so forwarded requests can run again only once it is applied.
void EntryOrderer::append_staged_commit(SubmissionId id, std::string_view staged_mutations,
                                        KeyIntervalSet spans) {
  append({.kind = EntryKind::staged_commit, .id = id, .detail = staged_mutations});
  conflict_index_.record_spans(std::move(spans), last_sequence_number_);
  commits_.clear();
  discarded_sequence_number_ = last_sequence_number_;
}

void EntryOrderer::append_commit(SubmissionId id, const SharedBytes& mutations,
                                 std::string_view result) {
  append(
      {.kind = EntryKind::commit, .id = id, .mutations = mutations.get_view(), .detail = result});
  if (!mutations.empty()) {
    conflict_index_.record(mutations.get_view(), last_sequence_number_);
    commits_.push_back({last_sequence_number_, mutations});
  }
  if (!release_key_.empty()) [[unlikely]] {
    for (const Mutation& mutation : MutationReader(mutations.get_view())) {
      if (mutation.key == release_key_) {
        release_key_.clear();
      }
    }
  }
}

void EntryOrderer::append(const Entry& entry) {
  if (is_latest_time_due()) {
    append_to_batch({.kind = EntryKind::barrier, .detail = encoded_latest_time_});
  }
  append_to_batch(entry);
}

void EntryOrderer::append_to_batch(const Entry& entry) {
  // A staged commit has a batch of its own, so that the storage can be flushed right after it.
  const bool is_staged_commit = entry.kind == EntryKind::staged_commit;
  if (open_batches_.empty() || is_staged_commit || open_batches_.back().is_staged_commit ||
      open_batches_.back().payload.size() + entry.mutations.size() + entry.detail.size() >
          target_batch_size_) {
    open_batches_.push_back({.is_staged_commit = is_staged_commit});
  }
  append_entry(open_batches_.back().payload, entry);
  ++open_batches_.back().entry_count;
  last_sequence_number_ = last_sequence_number_ + 1;
}

void EntryOrderer::request_flush_once() {
  if (!std::exchange(is_flush_requested_, true)) {
    request_flush_();
  }
}

bool EntryOrderer::has_unflushed_entries() const {
  const std::scoped_lock lock(mutex_);
  return !open_batches_.empty();
}

void EntryOrderer::discard_applied_commits(SequenceNumber applied_sequence_number) {
  const std::scoped_lock lock(mutex_);
  QUORATE_ASSERT(applied_sequence_number <= last_sequence_number_,
                 "applied_sequence_number={} exceeds last_sequence_number={} of epoch={}",
                 applied_sequence_number, last_sequence_number_, epoch_);
  while (!commits_.empty() && commits_.front().sequence_number <= applied_sequence_number) {
    discarded_sequence_number_ = commits_.front().sequence_number;
    commits_.pop_front();
  }
}

void EntryOrderer::deactivate() {
  const std::scoped_lock lock(mutex_);
  is_active_ = false;
}

std::optional<OrderedTail> EntryOrderer::read_ordered_after(SequenceNumber sequence_number) const {
  const std::scoped_lock lock(mutex_);
  // A storage past the last entry has applied a later epoch, before this one was deactivated.
  if (!is_active_ || sequence_number < discarded_sequence_number_ ||
      sequence_number > last_sequence_number_) {
    return std::nullopt;
  }
  return OrderedTail{.last_sequence_number = last_sequence_number_,
                     .expiry_clock = expiry_clock_.get_time(),
                     .commits = {std::ranges::upper_bound(commits_, sequence_number, {},
                                                          &OrderedCommit::sequence_number),
                                 commits_.end()}};
}

bool EntryOrderer::is_active() const {
  const std::scoped_lock lock(mutex_);
  return is_active_;
}

std::optional<Verdict> EntryOrderer::try_order(SubmissionId id, const WriteSet& write_set,
                                               std::string_view result,
                                               std::string_view retained_read_set) {
  if (write_set.mutations.size() + result.size() > max_submission_size) {
    return std::nullopt;
  }
  const SharedBytes mutations(write_set.mutations);
  const std::scoped_lock lock(mutex_);
  if (!is_active_) {
    return std::nullopt;
  }
  begin_lock_entry();
  Verdict verdict = retained_read_set.empty()
                        ? Verdict()
                        : conflict_index_.certify(retained_read_set, {}, expiry_clock_.get_time());
  if (verdict.kind == VerdictKind::commit) {
    verdict = locks_.decide_commit(conflict_index_, write_set.read_set, write_set.mutations, {},
                                   expiry_clock_.get_time());
  }
  if (verdict.kind == VerdictKind::commit) {
    open_batch_expiry_ = std::min({open_batch_expiry_, read_earliest_expiry(write_set.read_set),
                                   read_earliest_expiry(retained_read_set)});
    append_commit(id, mutations, result);
    publish_lock_effects();
  }
  return verdict;
}

std::optional<std::vector<std::uint32_t>> EntryOrderer::find_stale_reads(
    std::string_view read_set) const {
  const std::scoped_lock lock(mutex_);
  return conflict_index_.find_stale_reads(read_set);
}

void EntryOrderer::reject_request(SubmissionId id, const Verdict& verdict) {
  append_refusal({.kind = EntryKind::rejection, .id = id, .detail = encode(verdict)});
}

void EntryOrderer::decline(SubmissionId id) {
  append_refusal({.kind = EntryKind::declined, .id = id});
}

LockId EntryOrderer::request_turn(LockRequest request, Task begin_turn) {
  const std::scoped_lock lock(mutex_);
  if (!is_active_) {
    return {};
  }
  const LockId id = locks_.request_turn(std::move(request), std::move(begin_turn));
  publish_lock_effects();
  return id;
}

std::string EntryOrderer::find_turn_blocker(LockId id) const {
  const std::scoped_lock lock(mutex_);
  return locks_.find_turn_blocker(id);
}

void EntryOrderer::end_turn(LockId id) {
  const std::scoped_lock lock(mutex_);
  if (is_active_) {
    locks_.end_turn(id);
    publish_lock_effects();
  }
}

void EntryOrderer::append_refusal(const Entry& entry) {
  const std::scoped_lock lock(mutex_);
  if (is_active_) {
    append(entry);
    request_flush_once();
  }
}

}  // namespace quorate
