#include "commit_client.h"

#include "transaction/errors.h"

namespace quorate::simulation {

using namespace std::chrono_literals;

CommitClient::CommitClient(const Environment& environment, SimulatedNode& node,
                           TransactionPlan plan)
    : environment_(environment),
      node_(node),
      plan_(std::move(plan)),
      workspace_(node.get_disk().storage->get_snapshot()) {
  workspace_.trace.enable_recording();
  while (workspace_.trace.get_last_command() < plan_.commands.size()) {
    execute_command(plan_, workspace_.trace.begin_command(), workspace_, nullptr);
    workspace_.trace.end_command(environment.scheduler.get_random().draw_percent(90));
  }
  environment.model.add_expiry(plan_.transaction_id, workspace_.reads.get_earliest_expiry());
}

void CommitClient::start_commit(HotKeyTable& hot_keys, ReplayPolicy replay_policy, bool is_staged,
                                Callbacks callbacks) {
  callbacks_ = std::move(callbacks);
  channel_ = make_replica_channel(node_.get_replica());
  revalidator_.emplace(workspace_, *node_.get_disk().storage, *channel_, counters_, nullptr);
  if (is_staged) {
    revalidator_->prefer_log();
  }
  protocol_.emplace(workspace_, hot_keys, CommitOptions{replay_policy, this},
                    is_staged ? std::optional(draw_staging_options()) : std::nullopt);
  advance_protocol(std::nullopt);
}

std::optional<std::string> CommitClient::encode_commands(const CommandList& commands) {
  return encode(ReplayPlan{plan_, {commands.begin(), commands.end()}});
}

// A row spans several fragments, and those several write-sets. Some fragments expire at about the
// time of their commit, and some commits certify the keys between their own.
StagingOptions CommitClient::draw_staging_options() {
  Random& random = environment_.scheduler.get_random();
  const WallTime expiry = node_.get_disk().storage->get_snapshot()->get_expiry_clock() +
                          (random.draw_percent(30) ? draw_duration(random, 0s, 1s) : 1h);
  environment_.model.add_expiry(plan_.transaction_id, expiry);
  return {.stage_id = plan_.transaction_id,
          .expiry = expiry,
          .sizes = {.block_size = 100, .min_block_size_per_key_byte = 0, .max_fragment_size = 150},
          .write_set_size = 300,
          .cover_size = random.draw_percent(30) ? 0 : max_read_set_size};
}

void CommitClient::advance_protocol(std::optional<Outcome> outcome) {
  try {
    if (outcome) {
      protocol_->handle_outcome(*std::move(outcome));
    }
    CommitProtocol::Action action = protocol_->take_action();
    std::visit([this](auto& alternative) { perform_action(alternative); }, action);
  } catch (const TransactionError&) {
    finish_commit({.kind = OutcomeKind::declined});
  }
}

OutcomeCallback CommitClient::make_protocol_callback() {
  return
      [self = shared_from_this()](Outcome outcome) { self->advance_protocol(std::move(outcome)); };
}

void CommitClient::submit_write_set(WriteSet write_set, OutcomeCallback callback) {
  if (OutcomeCallback tracked = callbacks_.track_submission(std::move(callback))) {
    channel_->submit_write_set(std::move(write_set), std::move(tracked));
  }
}

void CommitClient::deliver_fragment_outcome() {
  if (awaits_fragment_outcome_ && fragment_outcomes_.contains(delivered_fragment_count_)) {
    awaits_fragment_outcome_ = false;
    advance_protocol(std::move(fragment_outcomes_.extract(delivered_fragment_count_++).mapped()));
  }
}

void CommitClient::finish_commit(Outcome outcome) {
  if (std::optional<WriteSet> cleanup = protocol_->make_fragment_cleanup()) {
    submit_write_set(*std::move(cleanup), [](const Outcome&) {});
  }
  callbacks_.report_outcome(std::move(outcome));
}

void CommitClient::perform_action(CommitProtocol::SubmitFragments& action) {
  if (environment_.scheduler.get_random().draw_percent(10)) {
    environment_.model.report_transition(node_.get_index());
  }
  for (WriteSet& write_set : action.write_sets) {
    submit_write_set(std::move(write_set), [self = shared_from_this(),
                                            index = submitted_fragment_count_++](Outcome outcome) {
      self->fragment_outcomes_[index] = std::move(outcome);
      self->deliver_fragment_outcome();
    });
  }
  awaits_fragment_outcome_ = true;
  deliver_fragment_outcome();
}

void CommitClient::perform_action(CommitProtocol::SubmitCommit& action) {
  action.write_set.read_set.insert(0, encoded_claim_);
  submit_write_set(std::move(action.write_set), make_protocol_callback());
}

void CommitClient::perform_action(CommitProtocol::SubmitReplay& action) {
  if (OutcomeCallback callback = callbacks_.track_submission(make_protocol_callback())) {
    channel_->submit_forwarded_request(action.request + encoded_claim_, std::move(callback));
  }
}

void CommitClient::perform_action(CommitProtocol::Revalidate& action) {
  const SequenceNumber latest = node_.get_disk().storage->get_snapshot()->get_sequence_number();
  for (SequenceNumber checked = workspace_.snapshot->get_sequence_number(); checked < latest;) {
    const std::optional<OrderedTail> tail = channel_->read_applied_commits(checked, latest);
    if (!tail) {
      break;
    }
    environment_.model.check_commits(node_.get_index(), checked, *tail);
    checked = tail->last_sequence_number;
  }
  advance_protocol(revalidator_->decide_outcome(action.reads));
}

}  // namespace quorate::simulation
