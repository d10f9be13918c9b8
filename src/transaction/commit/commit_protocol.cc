#include "transaction/commit/commit_protocol.h"

#include <algorithm>
#include <utility>

#include "common/assert.h"
#include "locking/lock_messages.h"
#include "transaction/commit/replay_request.h"
#include "transaction/limits.h"

namespace quorate {
namespace {

// A staged commit that the sequencer rejects this often for writes between its keys locks them.
constexpr int max_staged_rejection_count = 3;
// Each run of a replay may write other keys, and so meet another lock.
constexpr int max_replay_resubmission_count = 16;
// Rolled-back writes count too, because their keys stay certified.
constexpr std::size_t min_large_key_count = 16'384;
constexpr std::size_t max_contended_key_count = 8;
constexpr int max_round_count = 32;
constexpr int max_round_lock_count = 6;
// The later ones are kept, so that other batches cannot starve this one.
constexpr int max_released_lock_count = 3;
// More changes of another staged commit take longer to replay than a new lock does to arrive.
constexpr std::size_t max_locked_round_row_count = 1024;
// A round of so few rows takes less time than the grant of a lock.
constexpr std::size_t max_short_round_row_count = 256;
// While the rounds shrink, more is staged. Other commits wait while the lock's holder sends it.
constexpr std::size_t max_usual_inline_size = std::size_t{256} << 10U;

bool is_row_conflict(const Verdict& verdict) {
  return is_row_key(verdict.conflicting_key) && verdict.conflicting_key != lost_lock_key;
}

// The sequencer receives the whole trace, and finds no entries that have joined a range.
bool can_send_batch(const CommandTrace& trace) {
  return trace.find_batch() != no_command && !trace.scans_range() &&
         trace.get_size() <= max_batch_trace_size;
}

using Access = CommandTrace::Access;
using AccessKind = CommandTrace::AccessKind;

}  // namespace

CommitProtocol::CommitProtocol(const Workspace& workspace, HotKeyTable& hot_keys,
                               const CommitOptions& options,
                               const std::optional<StagingOptions>& staging)
    : workspace_(workspace),
      hot_keys_(hot_keys),
      options_(options),
      valid_sequence_number_(workspace.snapshot->get_sequence_number()),
      retained_sequence_number_(valid_sequence_number_),
      staged_(staging ? std::make_unique<StagedCommit>(workspace, *staging) : nullptr),
      batch_policy_(!staging && can_send_batch(workspace.trace) ? options.replay_policy
                                                                : ReplayPolicy::never),
      may_begin_rounds_(options.row_replayer != nullptr &&
                        options.replay_policy != ReplayPolicy::never && options.may_lock_keys &&
                        workspace.trace.find_batch() != no_command &&
                        workspace.allows_revalidation && workspace.own_entries.empty() &&
                        workspace.catalog_merger == nullptr) {
  if (options.replay_policy >= ReplayPolicy::always_with_rows &&
      batch_policy_ == ReplayPolicy::never && try_begin_rounds()) [[unlikely]] {
    forced_round_count_ = 2;
  }
  if (staging || !workspace.trace.is_enabled() ||
      workspace.writes.get_encoded_size() > max_replay_size) {
    options_.replay_policy = ReplayPolicy::never;
  }
}

CommitProtocol::Action CommitProtocol::take_action() {
  if (awaited_lock_) {
    return *awaited_lock_;
  }
  if (phase_ == Phase::starting) {
    phase_ = choose_first_phase();
  }
  if (phase_ == Phase::staging) {
    if (SubmitFragments action = take_unsubmitted_fragments(); !fragments_.empty()) {
      return action;
    }
    phase_ = has_begun_rounds_ ? Phase::revalidating : Phase::submitting;
  }
  switch (phase_) {
    case Phase::submitting: {
      SubmitCommit action{staged_ ? staged_->make_write_set(valid_sequence_number_)
                                  : make_direct_write_set()};
      may_have_committed_ = true;
      return action;
    }
    case Phase::revalidating:
      return Revalidate{.is_round = has_begun_rounds_,
                        .forced_row_step = forced_round_count_ > 0 ? forced_round_count_ + 1UL : 0,
                        .max_locked_row_count = get_max_locked_row_count()};
    case Phase::locking:
      return LockKeys{staged_ ? std::optional(staged_->get_certified_keys()) : std::nullopt,
                      has_begun_rounds_};
    case Phase::replaying:
      return SubmitReplay{encode_replay_request()};
    case Phase::replaying_rows:
      return SubmitReplay{batch_.value().encode_request(
          {.timeout = std::min(options_.replay_timeout, max_replay_delay),
           .has_been_read_committed = workspace_.has_been_read_committed},
          batch_policy_ == ReplayPolicy::always_with_rows)};
    case Phase::revalidating_retained:
      return Revalidate{workspace_.encode_dependencies([this](CommandId command) {
        return !std::ranges::binary_search(replayed_commands_, command);
      })};
    default:
      return std::move(finish_);
  }
}

void CommitProtocol::handle_outcome(Outcome outcome) {
  if (std::exchange(awaited_lock_, std::nullopt)) {
    return;
  }
  // Some of its many rows may always be locked, so a batch queues on the sequencer.
  if (outcome.kind == OutcomeKind::locked && phase_ == Phase::submitting &&
      select_batch_for(outcome.verdict.conflicting_key)) {
    may_have_committed_ = false;
    phase_ = Phase::replaying_rows;
    return;
  }
  if (outcome.kind == OutcomeKind::locked) {
    awaited_lock_ = {std::move(outcome.verdict.conflicting_key), phase_ != Phase::replaying_rows};
    outcome.kind = OutcomeKind::snapshot_too_old;
  }
  if (phase_ == Phase::staging || phase_ == Phase::submitting || phase_ == Phase::replaying ||
      phase_ == Phase::replaying_rows) {
    last_entry_ = std::max(last_entry_, outcome.sequence_number);
  }
  switch (phase_) {
    case Phase::staging:
      if (outcome.kind == OutcomeKind::committed) {
        staged_->record_fragment_entry(fragments_.front(), outcome.sequence_number);
      }
      handle_fragment_outcome(outcome.kind);
      break;
    case Phase::submitting:
      handle_commit_outcome(std::move(outcome));
      break;
    case Phase::revalidating:
      if (has_begun_rounds_) {
        handle_round_outcome(std::move(outcome));
      } else if (outcome.kind == OutcomeKind::conflict) {
        handle_conflict(std::move(outcome.verdict));
      } else {
        valid_sequence_number_ = outcome.sequence_number;
        phase_ = std::exchange(is_lock_due_, false) ? Phase::locking : Phase::submitting;
      }
      break;
    case Phase::locking:
      phase_ = Phase::revalidating;
      break;
    case Phase::replaying:
    case Phase::replaying_rows:
      handle_replay_outcome(std::move(outcome));
      break;
    case Phase::revalidating_retained:
      if (outcome.kind == OutcomeKind::conflict) {
        handle_retained_conflict(std::move(outcome.verdict));
      } else {
        retained_sequence_number_ = outcome.sequence_number;
        phase_ = Phase::replaying;
      }
      break;
    default:
      QUORATE_ASSERT(false, "an outcome arrived in phase={}", static_cast<int>(phase_));
  }
}

CommitProtocol::Phase CommitProtocol::choose_first_phase() {
  if (staged_) {
    return Phase::staging;
  }
  if (!workspace_.own_entries.empty() || has_begun_rounds_) {
    return Phase::revalidating;
  }
  // Without a replay of commands, a hot key outside the rows still need not have changed.
  const auto is_batch_contended = [this](const Access& access) {
    return access.kind != AccessKind::uncertified_read &&
           (options_.replay_policy != ReplayPolicy::never || access.row != no_batch_row) &&
           is_contended(access);
  };
  if (select_batch(is_batch_contended, /*is_forced=*/batch_policy_ >= ReplayPolicy::always)) {
    return Phase::replaying_rows;
  }
  if (options_.replay_policy == ReplayPolicy::never) {
    return Phase::submitting;
  }
  if (options_.replay_policy >= ReplayPolicy::always) {
    return select_commands(false) || select_commands(true) ? Phase::replaying : Phase::submitting;
  }
  const bool is_likely_to_lose = workspace_.trace.find_access([this](const Access& access) {
    return access.kind != AccessKind::uncertified_read && is_contended(access);
  });
  return (is_likely_to_lose || predict_conflict()) && select_commands(false) ? Phase::replaying
                                                                             : Phase::submitting;
}

// The predictor's credit counts replays, whatever their size. Some row of a batch is usually a
// recent one, and the sequencer would run all of its rows for it.
bool CommitProtocol::predict_conflict() {
  const WallTime time = workspace_.snapshot->get_expiry_clock();
  return options_.replay_policy == ReplayPolicy::if_hot &&
         workspace_.trace.find_batch() == no_command &&
         workspace_.trace.find_access([&](const Access& access) {
           if (access.kind == AccessKind::write &&
               hot_keys_.get_predictor().try_admit_replay(access.keys.key, time)) {
             predicted_key_ = access.keys.key;
           }
           return !predicted_key_.empty();
         });
}

bool CommitProtocol::is_contended(const Access& access) const {
  if (!last_conflict_.conflicting_key.empty() &&
      access.keys.conflicts_with({.key = last_conflict_.conflicting_key})) {
    return true;
  }
  if (access.kind == AccessKind::write && access.keys.key == predicted_key_) {
    return true;
  }
  const WallTime time = workspace_.snapshot->get_expiry_clock();
  return access.kind == AccessKind::write
             ? hot_keys_.renew_if_hot(access.keys.key, time)
             : access.keys.kind == ReadKind::key && hot_keys_.is_hot(access.keys.key, time);
}

bool CommitProtocol::select_commands(bool includes_uncontended) {
  CommandList commands = workspace_.trace.find_replayable_commands(
      [&](const Access& access) { return includes_uncontended || is_contended(access); });
  if (commands.size() <= replayed_commands_.size()) {
    return false;
  }
  std::optional<std::string> encoded = options_.command_encoder->encode_commands(commands);
  if (!encoded || encoded->size() > max_replay_size) {
    return false;
  }
  replayed_commands_ = std::move(commands);
  encoded_commands_ = *std::move(encoded);
  return true;
}

bool CommitProtocol::select_batch(CommandTrace::AccessPredicate is_contended, bool is_forced) {
  const CommandTrace& trace = workspace_.trace;
  if (batch_policy_ == ReplayPolicy::never || batch_ || !replayed_commands_.empty() ||
      (!is_forced && !trace.find_access(is_contended))) {
    return false;
  }
  std::optional<EncodedBatch> encoded = options_.command_encoder->encode_batch(trace.find_batch());
  if (!encoded) {
    return false;
  }
  const OriginBatch& batch = batch_.emplace(workspace_, *std::move(encoded));
  if (!trace.find_access([&](const Access& access) { return batch.is_replayable(access); }) ||
      trace.find_access([&](const Access& access) {
        return !batch.is_replayable(access) && is_contended(access);
      })) {
    batch_.reset();
  }
  return batch_.has_value();
}

bool CommitProtocol::select_batch_for(std::string_view key) {
  return select_batch(
      [key](const Access& access) { return access.keys.conflicts_with({.key = key}); },
      /*is_forced=*/false);
}

// A round changes the workspace, and ends its trace.
bool CommitProtocol::try_begin_rounds() {
  if (!std::exchange(may_begin_rounds_, false)) {
    return false;
  }
  options_.replay_policy = batch_policy_ = ReplayPolicy::never;
  return has_begun_rounds_ = true;
}

void CommitProtocol::handle_round_outcome(Outcome outcome) {
  if (outcome.kind == OutcomeKind::conflict) {
    // The next attempt needs a key to lock.
    phase_ = Phase::finished;
    if (!outcome.verdict.conflicting_key.empty()) {
      last_conflict_ = std::move(outcome.verdict);
    }
  } else {
    valid_sequence_number_ = outcome.sequence_number;
    if (staged_) {
      staged_->record_round();
    }
    phase_ = choose_phase_after_round();
  }
  if (phase_ == Phase::finished) {
    finish_commit({OutcomeKind::conflict, last_entry_, last_conflict_});
  }
}

// Under load no round is empty, so the last one follows a lock.
CommitProtocol::Phase CommitProtocol::choose_phase_after_round() {
  const RowReplacements& replacements = *workspace_.replacements;
  const std::size_t row_count = replacements.replayed_row_count;
  const bool is_shrinking =
      4 * row_count < 3 * std::exchange(previous_round_row_count_, row_count) ||
      replacements.has_released_lock;
  const bool was_locked = std::exchange(is_round_locked_, false) && !replacements.has_released_lock;
  const bool is_forced = forced_round_count_ > 0;
  forced_round_count_ -= is_forced ? 1 : 0;
  if (++round_count_ > max_round_count ||
      (!staged_ && (workspace_.writes.get_encoded_size() + replacements.log_records.size() >
                        max_direct_mutations_size ||
                    replacements.log_record_count > max_direct_log_record_count))) {
    return Phase::finished;
  }
  if (staged_ && (staged_->get_inline_size() >
                      (is_shrinking && !was_locked ? max_usual_inline_size : staging_threshold) ||
                  staged_->get_inline_log_record_count() > max_direct_log_record_count ||
                  forced_round_count_ > 0)) {
    staged_->stage_inline_changes();
    return Phase::staging;
  }
  if (forced_round_count_ > 0) {
    return Phase::revalidating;
  }
  if (was_locked || is_forced || (row_count == 0 && !is_lock_due_)) {
    return Phase::submitting;
  }
  if (is_shrinking && row_count > max_short_round_row_count) {
    return Phase::revalidating;
  }
  is_round_locked_ = true;
  return ++round_lock_count_ > max_round_lock_count ? Phase::finished : Phase::locking;
}

std::size_t CommitProtocol::get_max_locked_row_count() const {
  return is_round_locked_ && round_lock_count_ <= max_released_lock_count
             ? max_locked_round_row_count
             : SIZE_MAX;
}

std::string CommitProtocol::encode_replay_request() const {
  ReplayRequest request{
      .format_version = options_.command_encoder->get_replay_version(replayed_commands_),
      .timeout = std::min(options_.replay_timeout, max_replay_delay),
      .retained =
          make_retained_write_set(workspace_, replayed_commands_, retained_sequence_number_),
      .commands = encoded_commands_,
      .has_been_read_committed = workspace_.has_been_read_committed};
  request.contended_keys.reserve(max_contended_key_count);
  workspace_.trace.find_access([&](const Access& access) {
    if (access.kind == AccessKind::write && is_contended(access)) {
      request.contended_keys.push_back(access.keys.key);
    }
    return request.contended_keys.size() == max_contended_key_count;
  });
  return encode(request);
}

bool CommitProtocol::is_large() const {
  return staged_ || workspace_.writes.get_index().estimate_key_count() >= min_large_key_count;
}

WriteSet CommitProtocol::make_direct_write_set() {
  if (has_begun_rounds_) {
    return workspace_.replacements->make_write_set(workspace_, valid_sequence_number_);
  }
  if (!is_large()) {
    return workspace_.make_write_set(valid_sequence_number_);
  }
  if (!large_write_set_) {
    large_write_set_ = workspace_.make_write_set({});
  }
  Decoder reads{std::string_view(large_write_set_->read_set)};
  ReadSetHeader header = decode_read_set_header(reads);
  header.snapshot_sequence_number = valid_sequence_number_;
  return {begin_read_set(header).append(reads.get_remaining()), large_write_set_->mutations};
}

WriteSet CommitProtocol::make_fragment_write_set(std::string mutations) const {
  return {begin_read_set({std::max({staged_->get_options().recent_sequence_number,
                                    valid_sequence_number_, last_entry_})}),
          std::move(mutations)};
}

CommitProtocol::SubmitFragments CommitProtocol::take_unsubmitted_fragments() {
  while (fragments_.size() < staged_->get_options().max_undecided_write_set_count) {
    std::string mutations = staged_->take_fragments();
    if (mutations.empty()) {
      break;
    }
    fragments_.push_back(std::move(mutations));
  }
  SubmitFragments action;
  while (undecided_fragment_count_ < fragments_.size()) {
    action.write_sets.push_back(make_fragment_write_set(fragments_[undecided_fragment_count_++]));
  }
  return action;
}

// Whether a fragment committed does not matter without the entry that names it.
void CommitProtocol::handle_fragment_outcome(OutcomeKind kind) {
  --undecided_fragment_count_;
  std::ranges::rotate(fragments_, fragments_.begin() + 1);
  if (kind == OutcomeKind::committed) {
    fragments_.pop_back();
  } else if (kind != OutcomeKind::snapshot_too_old) {
    finish_commit({.kind = kind == OutcomeKind::unknown ? OutcomeKind::not_primary : kind});
  }
}

void CommitProtocol::handle_commit_outcome(Outcome outcome) {
  may_have_committed_ =
      outcome.kind == OutcomeKind::committed || outcome.kind == OutcomeKind::unknown;
  if (outcome.kind == OutcomeKind::snapshot_too_old) {
    phase_ = Phase::revalidating;
  } else if (outcome.kind != OutcomeKind::conflict) {
    finish_commit(std::move(outcome));
    if (has_begun_rounds_) {
      finish_.outcome.result = workspace_.replacements->results;
      finish_.is_replayed = true;
    }
  } else if (has_begun_rounds_ && is_row_conflict(outcome.verdict)) {
    last_conflict_ = std::move(outcome.verdict);
    is_lock_due_ = true;
    phase_ = Phase::revalidating;
  } else if (!staged_ || outcome.verdict.conflicting_key == lost_lock_key) {
    handle_conflict(std::move(outcome.verdict));
  } else if (outcome.verdict.conflicting_key.empty()) {
    staged_->throw_if_fragments_expire_first();
    handle_conflict(std::move(outcome.verdict));
  } else {
    // The sequencer certified ranges that are wider than the keys.
    is_lock_due_ = ++staged_rejection_count_ >= max_staged_rejection_count;
    phase_ = Phase::revalidating;
    if (is_lock_due_ && !options_.may_lock_keys) {
      handle_conflict(std::move(outcome.verdict));
    }
  }
}

// If the replay fails, the first execution may still be valid: a hot key need not have changed, and
// a replay depends on more reads than the weaker isolation levels certify.
void CommitProtocol::handle_replay_outcome(Outcome outcome) {
  if (outcome.kind == OutcomeKind::conflict) {
    handle_retained_conflict(std::move(outcome.verdict));
  } else if (outcome.kind == OutcomeKind::snapshot_too_old) {
    if (++replay_resubmission_count_ > max_replay_resubmission_count) {
      phase_ = Phase::revalidating;
    } else if (phase_ == Phase::replaying) {
      phase_ = Phase::revalidating_retained;
    }
  } else if (outcome.kind == OutcomeKind::declined) {
    phase_ = Phase::revalidating;
  } else {
    finish_commit(std::move(outcome));
    finish_.is_replayed = true;
  }
}

void CommitProtocol::handle_conflict(Verdict verdict) {
  record_conflict(std::move(verdict));
  if (select_batch_for(last_conflict_.conflicting_key)) {
    phase_ = Phase::replaying_rows;
  } else if (options_.replay_policy == ReplayPolicy::if_hot_or_conflicting &&
             replayed_commands_.empty() && select_commands(false)) {
    phase_ = Phase::replaying;
  } else if (is_row_conflict(last_conflict_) && try_begin_rounds()) {
    phase_ = Phase::revalidating;
  } else {
    finish_commit({OutcomeKind::conflict, last_entry_, last_conflict_});
  }
}

// With `if_hot` the origin can run the transaction again. If it then fails, as a resend does, that
// takes no further round trip.
void CommitProtocol::handle_retained_conflict(Verdict verdict) {
  record_conflict(std::move(verdict));
  phase_ = options_.replay_policy > ReplayPolicy::if_hot &&
                   is_row_key(last_conflict_.conflicting_key) && select_commands(true)
               ? Phase::replaying
               : Phase::revalidating;
}

void CommitProtocol::record_conflict(Verdict verdict) {
  const WallTime time = workspace_.snapshot->get_expiry_clock();
  was_conflicting_key_hot_ = hot_keys_.is_hot(verdict.conflicting_key, time);
  hot_keys_.record_conflict(verdict.conflicting_key, time);
  if (options_.replay_policy == ReplayPolicy::if_hot) {
    hot_keys_.get_predictor().record_conflict(workspace_.snapshot->get_sequence_number(),
                                              last_entry_, time);
  }
  last_conflict_ = std::move(verdict);
}

void CommitProtocol::finish_commit(Outcome outcome) {
  finish_.outcome = std::move(outcome);
  phase_ = Phase::finished;
}

std::optional<WriteSet> CommitProtocol::make_fragment_cleanup() const {
  if (!staged_ || may_have_committed_) {
    return std::nullopt;
  }
  return make_fragment_write_set(staged_->encode_fragment_discard());
}

}  // namespace quorate
