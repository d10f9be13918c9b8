#include "model.h"

#include <algorithm>

#include "replication/ordering/batch_replay.h"
#include "violation.h"

namespace quorate::simulation {

void Model::record_written_batch(const Batch& batch) {
  const BatchHeader& header = batch.get_header();
  const LogPosition position{header.epoch, header.first_sequence_number};
  const auto checksum = Decoder(batch.get_bytes()).read_fixed<std::uint64_t>();
  // Every decided entry became stable in an earlier epoch than the highest one so far.
  QUORATE_EXPECT(logged_batches_.empty() || header.epoch <= logged_batches_.rbegin()->first.epoch ||
                     position.sequence_number > get_decided_sequence_number(),
                 "P1", "an epoch opens at {}, although entries through {} are decided", position,
                 get_decided_sequence_number());
  const auto [entry, is_new] = logged_batches_.try_emplace(
      position, LoggedBatch{checksum, batch.get_last_position(), header.kind == BatchKind::view});
  QUORATE_EXPECT(entry->second.checksum == checksum, "P2", "two different batches at {}", position);
  if (is_new && header.kind == BatchKind::view) {
    const View& view = undecided_views_[position] = decode_view_batch(batch);
    for (std::size_t index = 0; index < max_node_count; ++index) {
      if (const ViewNode* node = view.find_node(make_node_id(get_node_name(index)));
          node == nullptr || !node->member_boot) {
        last_absences_[index] = std::max(last_absences_[index], position.sequence_number);
      }
    }
  }
}

void Model::record_synced_batch(std::size_t node_index, LogPosition last_position,
                                Epoch promised_epoch) {
  LoggedBatch& batch = std::prev(logged_batches_.upper_bound(last_position))->second;
  batch.synced_nodes.set(node_index);
  if (promised_epoch <= last_position.epoch) {
    batch.acknowledging_nodes.set(node_index);
  }
  if (batch.is_view) {
    transition_observer_(node_index);
  }
}

void Model::record_apply(std::size_t node_index, SequenceNumber previous_sequence_number,
                         std::span<const CommittedMutations> commits, const StorageState& state) {
  const SequenceNumber last = state.position.sequence_number;
  QUORATE_EXPECT(last >= previous_sequence_number, "P2", "n{} applies {} after entry {}",
                 node_index, state.position, previous_sequence_number);
  const WallTime expiry_clock = state.get_expiry_clock();
  const AppliedPosition applied{state.position.epoch, state.timestamp, expiry_clock};
  const auto [known, is_new] = applied_positions_.try_emplace(last, applied);
  QUORATE_EXPECT(known->second == applied, "P2",
                 "n{} applies {}, which was applied with epoch {} or other times", node_index,
                 state.position, known->second.epoch);
  const WallTime previous_expiry_clock = decided_expiry_clock_;
  SequenceNumber last_batch_begin;
  if (last > get_decided_sequence_number()) {
    check_durable_quorum(node_index, state.position);
    QUORATE_EXPECT(state.position > decided_position_, "P2", "n{} applies {} after {} is decided",
                   node_index, state.position, decided_position_);
    QUORATE_EXPECT(state.timestamp >= decided_timestamp_, "clock", "the timestamp decreases at {}",
                   state.position);
    QUORATE_EXPECT(
        !checks_timestamps_ || state.timestamp < get_true_wall_time() + std::chrono::minutes(10),
        "clock", "one wrong clock advanced the cluster's clock at {}", state.position);
    check_expiry_clock(state);
    last_batch_begin =
        std::prev(logged_batches_.upper_bound(state.position))->first.sequence_number;
    advance_decided_view(state.position);
    epoch_count_ += state.position.epoch != decided_position_.epoch ? 1 : 0;
    decided_position_ = state.position;
    decided_timestamp_ = state.timestamp;
    decided_expiry_clock_ = expiry_clock;
  }
  for (SequenceNumber number = previous_sequence_number + 1; number <= last; number = number + 1) {
    CommittedMutations commit{number, {}};
    if (!commits.empty() && commits.front().sequence_number == number) {
      commit = commits.front();
      commits = commits.subspan(1);
    }
    if (number > get_decided_sequence_number()) {
      decide_commit(commit, number >= last_batch_begin ? expiry_clock : previous_expiry_clock,
                    expiry_clock);
    }
    QUORATE_EXPECT(entries_[number.value - 1] == commit.mutations, "P2",
                   "n{} applies other mutations at entry {} than an earlier node", node_index,
                   number);
  }
}

void Model::begin_wrong_time_server() {
  allow_wrong_timestamps();
  allow_expiry_lag();
  has_wrong_time_server_ = true;
  process_start_count_ = 0;
}

void Model::check_expiry_clock(const StorageState& state) const {
  using namespace std::chrono_literals;
  const WallTime time = state.get_expiry_clock();
  QUORATE_EXPECT(time >= decided_expiry_clock_ && time <= state.timestamp, "expiry-clock",
                 "the expiry clock decreases or passes the timestamp at {}", state.position);
  if (has_wrong_time_server_) {
    // A monotonic clock is up to 1.1 times too fast. The second covers the wall clocks' skew and
    // the headroom.
    const Duration max_lead = scheduler_.get_time() * 21 / 100 + 1s + process_start_count_ * 5min;
    const Duration lead = time - get_true_wall_time();
    QUORATE_EXPECT(lead <= max_lead, "expiry-clock",
                   "the expiry clock is {:.1f} s ahead at {}, expected at most {:.1f} s",
                   to_seconds(lead), state.position, to_seconds(max_lead));
  }
}

// An entry that is ordered without a quorum's heartbeats may lag, so only the last one counts.
void Model::check_expiry_lag() const {
  const Duration lag = decided_timestamp_ - decided_expiry_clock_;
  QUORATE_EXPECT(!checks_expiry_lag_ || lag < std::chrono::seconds(1), "expiry-clock",
                 "with correct clocks, the expiry clock lags by {:.1f} s at {}", to_seconds(lag),
                 decided_position_);
}

// An entry is visible, and can be acknowledged, from the moment any node applies it.
void Model::check_flush(std::size_t node_index, LogPosition position) const {
  QUORATE_EXPECT(find_durable_nodes(position).test(node_index), "flush",
                 "n{} flushes {}, which its log has not synced", node_index, position);
}

NodeSet Model::find_durable_nodes(LogPosition position) const {
  const auto next = logged_batches_.upper_bound(position);
  NodeSet nodes;
  if (next != logged_batches_.begin() && std::prev(next)->second.last_position == position) {
    nodes = std::prev(next)->second.synced_nodes;
  }
  return nodes | find_checkpoint_holders(position);
}

NodeSet Model::find_checkpoint_holders(LogPosition position) const {
  NodeSet nodes;
  for (std::size_t index = 0; index < max_node_count; ++index) {
    nodes[index] = installed_positions_[index] >= position;
  }
  return nodes;
}

void Model::check_durable_quorum(std::size_t node_index, LogPosition position) const {
  const auto is_quorum = [configurations = list_possible_configurations()](NodeSet nodes) {
    return std::ranges::any_of(configurations,
                               [&](const auto& each) { return each.is_quorum(nodes); });
  };
  const NodeSet nodes = find_durable_nodes(position);
  QUORATE_EXPECT(is_quorum(nodes), "P1", "n{} applies {}, which is durable only on nodes {}",
                 node_index, position, fmt::join(list_node_indexes(nodes), ","));
  // Copies that were made in a later epoch do not keep an intermediate epoch's log from winning.
  const auto was_acknowledged_in_its_epoch = [&](const auto& entry) {
    const LoggedBatch& batch = entry.second;
    return batch.last_position.sequence_number >= position.sequence_number &&
           is_quorum(batch.acknowledging_nodes | find_checkpoint_holders(batch.last_position));
  };
  QUORATE_EXPECT(
      std::any_of(std::prev(logged_batches_.upper_bound(position)), logged_batches_.end(),
                  was_acknowledged_in_its_epoch),
      "P1", "n{} applies {}, but no quorum has synced it or a later entry in that entry's epoch",
      node_index, position);
}

void Model::check_recorded_view(std::size_t node_index, const View& recorded_view,
                                LogPosition base_position) const {
  for (auto batch =
           logged_batches_.upper_bound({base_position.epoch, recorded_view.sequence_number});
       !recorded_view.nodes.empty() && batch != logged_batches_.end() &&
       batch->first <= base_position;
       ++batch) {
    QUORATE_EXPECT(!batch->second.is_view, "eviction",
                   "n{} has evicted the view at {}, but recorded the one at {}", node_index,
                   batch->first, recorded_view.sequence_number);
  }
}

// The last view of an epoch at or before one of that epoch's entries is on that entry's prefix.
void Model::advance_decided_view(LogPosition position) {
  const auto next = undecided_views_.upper_bound(position);
  if (next != undecided_views_.begin() && std::prev(next)->first.epoch == position.epoch) {
    decided_view_ = std::move(std::prev(next)->second);
    undecided_views_.erase(undecided_views_.begin(), next);
  }
}

std::vector<Configuration> Model::list_possible_configurations() const {
  std::vector<Configuration> configurations;
  // Once both quorums hold a change, the sequencer may have ended it with an unwritten entry.
  const auto add_view = [&](const View& view, NodeSet durable_nodes) {
    Configuration configuration = Configuration::from_view(view);
    configurations.push_back(configuration);
    if (configuration.previous_weights && configuration.is_quorum(durable_nodes)) {
      configuration.previous_weights.reset();
      configurations.push_back(configuration);
    }
  };
  if (!decided_view_.nodes.empty()) {
    add_view(decided_view_, NodeSet().set());
  }
  for (const auto& [position, view] : undecided_views_) {
    add_view(view, find_durable_nodes(position));
  }
  for (const auto& [request_id, request] : configuration_requests_) {
    if (request.second >= decided_position_.epoch) {
      configurations.push_back(request.first);
    }
  }
  return configurations;
}

std::uint64_t Model::add_configuration_request(const Configuration& configuration, Epoch epoch) {
  // The caller's `epoch` may be a few ticks old.
  const Epoch logged_epoch =
      logged_batches_.empty() ? Epoch{} : logged_batches_.rbegin()->first.epoch;
  configuration_requests_[++configuration_request_count_] = {configuration,
                                                             std::max(epoch, logged_epoch)};
  return configuration_request_count_;
}

void Model::decide_commit(const CommittedMutations& commit, WallTime min_expiry_clock,
                          WallTime max_expiry_clock) {
  entries_.emplace_back(commit.mutations);
  // Fragments are checked when a staged commit is read from them.
  if (commit.mutations.empty() ||
      !is_workload_key((*MutationReader(commit.mutations).begin()).key)) {
    return;
  }
  const std::string_view encoded_value = (*MutationReader(commit.mutations).begin()).value;
  const auto value = decode<RowValue>(encoded_value);
  Transaction& transaction = transactions_.at(value.transaction_id - 1);
  QUORATE_EXPECT(!transaction.commit_sequence_number, "exactly-once",
                 "transaction {} commits at entries {} and {}", value.transaction_id,
                 transaction.commit_sequence_number, commit.sequence_number);
  QUORATE_EXPECT(!transaction.is_reported_unwritten, "exactly-once",
                 "transaction {} commits at entry {} after its client was told otherwise",
                 value.transaction_id, commit.sequence_number);
  std::size_t written_key_count = 0;
  for (const Mutation& mutation : MutationReader(entries_.back())) {
    if (is_workload_key(mutation.key)) {
      check_observed_rows(decode<RowValue>(mutation.value), commit.sequence_number,
                          min_expiry_clock, max_expiry_clock);
      writes_.at(mutation.key[1] - 'a')
          .push_back(
              {commit.sequence_number, value.transaction_id, mutation.expiry, mutation.value});
      ++written_key_count;
    }
  }
  QUORATE_EXPECT(written_key_count == transaction.written_key_count, "P2",
                 "transaction {} commits {} of its {} keys", value.transaction_id,
                 written_key_count, transaction.written_key_count);
  transaction.commit_sequence_number = commit.sequence_number;
  ++commit_count_;
}

void Model::check_observed_rows(const RowValue& value, SequenceNumber commit_number,
                                WallTime min_expiry_clock, WallTime max_expiry_clock) const {
  QUORATE_EXPECT(!value.has_missed_own_write, "P2",
                 "a command of transaction {} missed an earlier one's write", value.transaction_id);
  for (const auto& [key_index, writer] : value.observed_writers) {
    const Write latest = find_write(key_index, commit_number - 1);
    const bool is_observed_as_expired = writer == 0 && latest.expiry <= max_expiry_clock;
    QUORATE_EXPECT(latest.transaction_id == writer || is_observed_as_expired, "P2",
                   "transaction {} commits at entry {}, but conflicts on key {} with entry {}",
                   value.transaction_id, commit_number, key_index, latest.sequence_number);
    QUORATE_EXPECT(writer == 0 || latest.expiry > min_expiry_clock, "expiry",
                   "transaction {} commits at entry {}, after the expiry of key {} that it read",
                   value.transaction_id, commit_number, key_index);
  }
}

Model::Write Model::find_write(std::size_t key_index, SequenceNumber sequence_number) const {
  const std::vector<Write>& writes = writes_[key_index];
  const auto next = std::ranges::upper_bound(writes, sequence_number, {}, &Write::sequence_number);
  return next == writes.begin() ? Write{} : *std::prev(next);
}

void Model::record_seed(LogPosition position) {
  entries_.resize(position.sequence_number.value);
  decided_position_ = position;
}

absl::AnyInvocable<void()> Model::save_history() {
  return [this, state = std::tuple(decided_position_, decided_timestamp_, decided_expiry_clock_,
                                   decided_view_, undecided_views_, applied_positions_,
                                   installed_positions_)] {
    std::tie(decided_position_, decided_timestamp_, decided_expiry_clock_, decided_view_,
             undecided_views_, applied_positions_, installed_positions_) = state;
    entries_.resize(decided_position_.sequence_number.value);
  };
}

void Model::record_installed_checkpoint(std::size_t node_index, const Storage& storage) {
  check_snapshot(node_index, *storage.get_snapshot(), "P5");
  installed_positions_[node_index] = storage.get_applied_state().position;
  ++installed_checkpoint_count_;
  transition_observer_(node_index);
}

void Model::record_marker(std::size_t node_index, std::string_view payload,
                          const Snapshot& snapshot) {
  const SequenceNumber number = snapshot.get_sequence_number();
  const SequenceNumber expected =
      marker_sequence_numbers_.try_emplace(std::string(payload), number).first->second;
  QUORATE_EXPECT(number == expected, "P2", "n{} sees marker {} at entry {}, expected {}",
                 node_index, payload, number, expected);
  check_snapshot(node_index, snapshot, "P2");
}

void Model::check_snapshot(std::size_t node_index, const Snapshot& snapshot,
                           std::string_view property) const {
  const SequenceNumber number = snapshot.get_sequence_number();
  QUORATE_EXPECT(number <= get_decided_sequence_number(), property,
                 "n{} holds entry {}, which no node has applied", node_index, number);
  const auto applied = applied_positions_.find(number);
  QUORATE_EXPECT(applied == applied_positions_.end() ||
                     applied->second.expiry_clock == snapshot.get_expiry_clock(),
                 "expiry", "n{} holds entry {} with another expiry clock than it was applied with",
                 node_index, number);
  std::string value;
  for (std::size_t key_index = 0; key_index < max_key_count; ++key_index) {
    const Write latest = find_write(key_index, number);
    const Write expected = latest.expiry > snapshot.get_expiry_clock() ? latest : Write{};
    const RowVersion version = snapshot.get(format_key(key_index), &value).value();
    QUORATE_EXPECT(version.sequence_number == expected.sequence_number &&
                       (!version.is_present() || value == expected.value),
                   property, "n{} at entry {} holds version {} of key {}, expected {}", node_index,
                   number, version.sequence_number, key_index, expected.sequence_number);
  }
}

void Model::check_commits(std::size_t node_index, SequenceNumber after,
                          const OrderedTail& tail) const {
  QUORATE_EXPECT(tail.last_sequence_number > after, "progress", "n{} reads no entry after {}",
                 node_index, after);
  auto commit = tail.commits.begin();
  for (SequenceNumber number = after + 1; number <= tail.last_sequence_number;
       number = number + 1) {
    const std::string& applied = entries_.at(number.value - 1);
    bool is_correct = true;
    if (commit != tail.commits.end() && commit->sequence_number == number) {
      is_correct = commit++->mutations.get_view() == applied;
    } else {
      for (const Mutation& mutation : MutationReader(applied)) {
        is_correct &=
            mutation.kind == MutationKind::discard_range || is_in_staged_span(tail, mutation.key);
      }
    }
    QUORATE_EXPECT(is_correct, "staging", "n{} reads other mutations at entry {} than were applied",
                   node_index, number);
  }
}

void Model::add_expiry(std::uint64_t transaction_id, WallTime expiry) {
  WallTime& earliest_expiry = transactions_[transaction_id - 1].earliest_expiry;
  earliest_expiry = std::min(earliest_expiry, expiry);
}

std::uint64_t Model::add_transaction(Transaction transaction) {
  transactions_.push_back(std::move(transaction));
  return transactions_.size();
}

void Model::record_outcome(std::uint64_t transaction_id, const Outcome& outcome,
                           const Snapshot& origin_snapshot) {
  const SequenceNumber origin_sequence_number = origin_snapshot.get_sequence_number();
  Transaction& transaction = transactions_[transaction_id - 1];
  const SequenceNumber commit_number = transaction.commit_sequence_number;
  if (outcome.kind == OutcomeKind::committed) {
    QUORATE_EXPECT(commit_number && commit_number == outcome.sequence_number, "P1",
                   "transaction {} is acknowledged at entry {}, but applied at entry {}",
                   transaction_id, outcome.sequence_number, commit_number);
    QUORATE_EXPECT(origin_sequence_number >= commit_number, "P4",
                   "entry {} is acknowledged before it is visible on its origin", commit_number);
    for (const Mutation& replayed : MutationReader(outcome.result)) {
      QUORATE_EXPECT(find_write(replayed.key[1] - 'a', commit_number).value == replayed.value,
                     "exactly-once", "request {} returns the result of an unordered run",
                     transaction_id);
    }
    acknowledged_ = std::max(acknowledged_, commit_number);
  } else if (outcome.kind != OutcomeKind::unknown) {
    QUORATE_EXPECT(!commit_number, "exactly-once",
                   "transaction {} has outcome {}, but committed at entry {}", transaction_id,
                   static_cast<int>(outcome.kind), commit_number);
    transaction.is_reported_unwritten = true;
  }
  if (outcome.kind == OutcomeKind::conflict) {
    const auto has_visible_winner = [&](std::size_t key_index) {
      return find_write(key_index, origin_sequence_number).sequence_number >
             transaction.snapshot_sequence_number;
    };
    QUORATE_EXPECT(
        std::ranges::any_of(transaction.certified_keys, has_visible_winner) ||
            transaction.earliest_expiry <= origin_snapshot.get_expiry_clock(),
        "P2", "transaction {} is aborted, but its origin shows no conflicting commit or expiry",
        transaction_id);
  }
}

}  // namespace quorate::simulation
