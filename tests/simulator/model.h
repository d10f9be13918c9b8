#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <deque>
#include <map>
#include <string>
#include <vector>

#include "node_set.h"
#include "replication/submission.h"
#include "scheduler.h"
#include "storage/storage.h"

namespace quorate::simulation {

inline constexpr std::size_t max_key_count = 24;

inline std::string format_key(std::size_t key_index) {
  return {'k', static_cast<char>('a' + key_index)};
}

inline bool is_in_staged_span(const OrderedTail& tail, std::string_view key) {
  return std::ranges::any_of(tail.staged_commits, [&](const StagedMutations& staged) {
    return std::ranges::any_of(staged.blocks, [&](const StagedMutations::Block& block) {
      return block.first_key <= key && key <= block.last_key;
    });
  });
}

inline bool is_workload_key(std::string_view key) {
  return key.starts_with('k');
}

// The value of every row that a command writes. It says what that execution of the command
// read, so the model can check a commit against the commits before it.
struct RowValue {
  std::uint64_t transaction_id = 0;
  // By key index, the transaction that wrote the value read; zero for an absent row.
  std::map<std::size_t, std::uint64_t> observed_writers;
  // A command did not see the write of an earlier command.
  bool has_missed_own_write = false;
  std::string padding;

  void serialize(auto& archive) {
    archive(transaction_id, observed_writers, has_missed_own_write, padding);
  }
};

// A sequential reference for the cluster. It observes only disks, storages and clients, never the
// protocol's state or messages, and reports a violation at the step that causes it.
class Model {
 public:
  struct Transaction {
    SequenceNumber snapshot_sequence_number;
    std::vector<std::size_t> certified_keys;
    std::size_t written_key_count = 0;
    SequenceNumber commit_sequence_number;
    bool is_reported_unwritten = false;
    // Of the rows read and of the fragments.
    WallTime earliest_expiry = no_expiry;
  };

  explicit Model(const Scheduler& scheduler) : scheduler_(scheduler) {}

  // The time of a correct clock.
  [[nodiscard]] WallTime get_true_wall_time() const {
    return WallTime(std::chrono::hours(480'000)) + scheduler_.get_time();
  }
  // The cluster's clock may then run ahead of the true time.
  void allow_wrong_timestamps() { checks_timestamps_ = false; }
  // The expiry clock may then fall behind the timestamp.
  void allow_expiry_lag() { checks_expiry_lag_ = false; }
  // From now on most wall clocks may be wrong, and only the monotonic ones limit the expiry clock.
  void begin_wrong_time_server();
  // Call it once every node commits again.
  void check_expiry_lag() const;
  void record_process_start() { ++process_start_count_; }

  // `observer` is told of each node that syncs a view entry, installs a checkpoint or commits a
  // fragment.
  void set_transition_observer(absl::AnyInvocable<void(std::size_t)> observer) {
    transition_observer_ = std::move(observer);
  }
  void report_transition(std::size_t node_index) { transition_observer_(node_index); }

  void record_written_batch(const Batch& batch);
  void record_synced_batch(std::size_t node_index, LogPosition last_position, Epoch promised_epoch);
  void record_apply(std::size_t node_index, SequenceNumber previous_sequence_number,
                    std::span<const CommittedMutations> commits, const StorageState& state);
  // The cluster starts from a storage that seed_cluster() has prepared.
  void record_seed(LogPosition position);
  void check_flush(std::size_t node_index, LogPosition position) const;
  void record_installed_checkpoint(std::size_t node_index, const Storage& storage);

  // Returns a function that forgets the entries decided since, when all disks are rolled back.
  // Their positions stay taken. Precondition: no transaction commits in between.
  [[nodiscard]] absl::AnyInvocable<void()> save_history();

  // Returns the transaction's identifier.
  std::uint64_t add_transaction(Transaction transaction);
  void add_expiry(std::uint64_t transaction_id, WallTime expiry);
  void record_outcome(std::uint64_t transaction_id, const Outcome& outcome,
                      const Snapshot& origin_snapshot);
  void record_marker(std::size_t node_index, std::string_view payload, const Snapshot& snapshot);
  // Compares the commits after `after` that a node has read from its log with the reference.
  void check_commits(std::size_t node_index, SequenceNumber after, const OrderedTail& tail) const;
  // Compares every row with the reference at the snapshot's sequence number.
  void check_snapshot(std::size_t node_index, const Snapshot& snapshot,
                      std::string_view property) const;

  // The last entry that any node has applied, and the last commit acknowledged to any client.
  [[nodiscard]] SequenceNumber get_decided_sequence_number() const { return {entries_.size()}; }
  [[nodiscard]] SequenceNumber get_acknowledged_sequence_number() const { return acknowledged_; }
  [[nodiscard]] std::uint64_t get_commit_count() const { return commit_count_; }
  [[nodiscard]] std::uint64_t get_epoch_count() const { return epoch_count_; }
  [[nodiscard]] std::uint64_t get_installed_checkpoint_count() const {
    return installed_checkpoint_count_;
  }
  // A node that loses its storage takes recorded_view for the view at its log's base.
  void check_recorded_view(std::size_t node_index, const View& recorded_view,
                           LogPosition base_position) const;
  // The last applied view; without nodes before the cluster exists.
  [[nodiscard]] const View& get_decided_view() const { return decided_view_; }
  // The highest entry of a view, decided or not, in which the node is no member.
  [[nodiscard]] SequenceNumber get_last_absence(std::size_t node_index) const {
    return last_absences_[node_index];
  }
  // A configuration applies once the sequencer appends it, even before it reaches a disk. So it is
  // possible until the request is answered, or a later epoch is decided. Returns an identifier.
  std::uint64_t add_configuration_request(const Configuration& configuration, Epoch epoch);
  void remove_configuration_request(std::uint64_t request_id) {
    configuration_requests_.erase(request_id);
  }
  // The decided configuration, and each one that may yet be decided.
  [[nodiscard]] std::vector<Configuration> list_possible_configurations() const;

  struct Write {
    SequenceNumber sequence_number;
    std::uint64_t transaction_id = 0;
    WallTime expiry = no_expiry;
    // Points into entries_.
    std::string_view value;
  };
  // The last write of the key at or before the entry.
  [[nodiscard]] Write find_write(std::size_t key_index, SequenceNumber sequence_number) const;

 private:
  struct AppliedPosition {
    Epoch epoch;
    WallTime timestamp;
    WallTime expiry_clock;

    bool operator==(const AppliedPosition&) const = default;
  };
  struct LoggedBatch {
    std::uint64_t checksum = 0;
    LogPosition last_position;
    bool is_view = false;
    NodeSet synced_nodes;
    // Those that had promised no later epoch by then.
    NodeSet acknowledging_nodes;
  };

  void check_expiry_clock(const StorageState& state) const;
  // The commit's expiry clock lies between the two, inclusive.
  void decide_commit(const CommittedMutations& commit, WallTime min_expiry_clock,
                     WallTime max_expiry_clock);
  void check_observed_rows(const RowValue& value, SequenceNumber commit_number,
                           WallTime min_expiry_clock, WallTime max_expiry_clock) const;
  [[nodiscard]] NodeSet find_durable_nodes(LogPosition position) const;
  [[nodiscard]] NodeSet find_checkpoint_holders(LogPosition position) const;
  void check_durable_quorum(std::size_t node_index, LogPosition position) const;
  void advance_decided_view(LogPosition position);

  const Scheduler& scheduler_;
  bool checks_timestamps_ = true;
  bool checks_expiry_lag_ = true;
  bool has_wrong_time_server_ = false;
  // Since begin_wrong_time_server().
  std::int64_t process_start_count_ = 0;
  absl::AnyInvocable<void(std::size_t)> transition_observer_ = [](std::size_t) {};
  // Every batch ever written to a log, by the position of its first entry.
  std::map<LogPosition, LoggedBatch> logged_batches_;
  std::map<LogPosition, View> undecided_views_;
  View decided_view_;
  std::array<SequenceNumber, max_node_count> last_absences_{};
  std::map<std::uint64_t, std::pair<Configuration, Epoch>> configuration_requests_;
  std::uint64_t configuration_request_count_ = 0;
  std::array<LogPosition, max_node_count> installed_positions_{};
  // The mutations of each decided entry; empty unless it is a commit.
  std::deque<std::string> entries_;
  std::map<SequenceNumber, AppliedPosition> applied_positions_;
  LogPosition decided_position_;
  WallTime decided_timestamp_;
  WallTime decided_expiry_clock_;
  std::array<std::vector<Write>, max_key_count> writes_;
  std::vector<Transaction> transactions_;
  std::map<std::string, SequenceNumber> marker_sequence_numbers_;
  SequenceNumber acknowledged_;
  std::uint64_t commit_count_ = 0;
  std::uint64_t epoch_count_ = 0;
  std::uint64_t installed_checkpoint_count_ = 0;
};

}  // namespace quorate::simulation
