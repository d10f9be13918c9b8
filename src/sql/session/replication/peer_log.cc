#include "sql/session/replication/peer_log.h"

#include "sql/session/session_state.h"

namespace quorate::sql {
namespace {

// A reply ends with the entry that reaches this size.
constexpr std::size_t max_reply_size = std::size_t{1} << 20U;

struct EntryRecords {
  SequenceNumber sequence_number;
  WallTime timestamp;
  // The encoded log records.
  std::string mutations;
  // Empty, or an encoded StagedMutations, whose trailing fields need a buffer of their own.
  std::string staged_commit;

  void serialize(auto& archive) { archive(sequence_number, timestamp, mutations, staged_commit); }
};

struct LogRecordsReply {
  // Zero if the node lacks the first entry.
  SequenceNumber last_sequence_number;
  // Ascending. Only those with log records.
  std::vector<EntryRecords> entries;

  void serialize(auto& archive) { archive(last_sequence_number, entries); }
};

LogRecordsReply make_reply(const OrderedTail& tail, SequenceNumber after) {
  std::vector<EntryRecords> entries;
  for (const OrderedCommit& commit : tail.commits) {
    std::string records;
    visit_log_records(commit.mutations.get_view(),
                      [&](const Mutation& record) { append_mutation(records, record); });
    if (!records.empty()) {
      entries.push_back({commit.sequence_number, commit.timestamp, std::move(records)});
    }
  }
  for (std::size_t index = 0; index < tail.staged_commits.size(); ++index) {
    const OrderedCommit& entry = tail.staged_entries[index];
    if (const StagedMutations& staged = tail.staged_commits[index]; staged.log_record_kinds != 0) {
      entries.push_back({entry.sequence_number, entry.timestamp, {}, encode(staged)});
    }
  }
  std::ranges::sort(entries, {}, &EntryRecords::sequence_number);
  LogRecordsReply reply{tail.last_sequence_number};
  for (std::size_t size = 0; EntryRecords & entry : entries) {
    if (size >= max_reply_size) {
      reply.last_sequence_number = reply.entries.back().sequence_number;
      break;
    }
    if (entry.sequence_number > after) {
      size += entry.mutations.size();
      reply.entries.push_back(std::move(entry));
    }
  }
  return reply;
}

OrderedTail make_tail(LogRecordsReply reply) {
  OrderedTail tail{reply.last_sequence_number};
  for (auto& [sequence_number, timestamp, mutations, staged_commit] : reply.entries) {
    if (!staged_commit.empty()) {
      tail.staged_commits.push_back(decode<StagedMutations>(staged_commit));
      tail.staged_entries.push_back({sequence_number, {}, timestamp});
    } else {
      tail.commits.push_back({sequence_number, SharedBytes(std::move(mutations)), timestamp});
    }
  }
  return tail;
}

// A LogFollower::TailReader. It stays with one node for as long as that has the entries.
class PeerLogReader {
 public:
  explicit PeerLogReader(Engine::State& engine) : engine_(&engine) {}

  std::optional<OrderedTail> operator()(SequenceNumber after, SequenceNumber through) {
    std::string error;
    if (auto tail = node_index_ ? fetch_tail(after, through, error) : std::nullopt) {
      return tail;
    }
    error.clear();
    for (const PeerLogStatus& status : fetch_peer_log_statuses(*engine_, {})) {
      if (status.log.base_sequence_number > after) {
        continue;
      }
      node_index_ = status.node_index;
      if (std::optional<OrderedTail> tail = fetch_tail(after, through, error)) {
        return tail;
      }
    }
    // The slot is intact.
    if (!error.empty()) {
      throw_sql_error(SqlState::connection_failure,
                      "could not read the changes that the log of this node lacks: {}", error);
    }
    return std::nullopt;
  }

 private:
  // Assigns `error` if the node does not answer.
  [[nodiscard]] std::optional<OrderedTail> fetch_tail(SequenceNumber after, SequenceNumber through,
                                                      std::string& error) const {
    const PeerRequest request =
        ReadLogRecordsRequest{engine_->options.get_log_status().history_id, after, through};
    const std::vector<PeerReply> replies =
        engine_->options.call_peers(encode(request), node_index_);
    if (replies.empty()) {
      return std::nullopt;
    }
    if (!replies[0].error.empty()) {
      error = fmt::format("node {} {}", replies[0].node_name, replies[0].error);
      return std::nullopt;
    }
    auto reply = decode<LogRecordsReply>(replies[0].payload);
    return reply.last_sequence_number > after ? std::optional(make_tail(std::move(reply)))
                                              : std::nullopt;
  }

  Engine::State* engine_;
  std::optional<std::int32_t> node_index_;
};

}  // namespace

PeerLogStatus get_own_log_status(Engine::State& engine, const LogStatusRequest& request) {
  PeerLogStatus status{engine.options.get_node_index(), engine.options.get_log_status()};
  for (const SequenceNumber position : request.positions) {
    status.required_sizes.push_back(position >= status.log.base_sequence_number &&
                                            status.log.get_required_size
                                        ? std::optional(status.log.get_required_size(position))
                                        : std::nullopt);
  }
  return status;
}

std::vector<PeerLogStatus> fetch_peer_log_statuses(Engine::State& engine,
                                                   const LogStatusRequest& request) {
  std::vector<PeerLogStatus> statuses;
  for (const PeerReply& reply :
       engine.options.call_peers(encode(PeerRequest(request)), std::nullopt)) {
    if (reply.error.empty()) {
      statuses.push_back(decode<PeerLogStatus>(reply.payload));
    }
  }
  return statuses;
}

LogFollower follow_changes(Engine::State& engine, SequenceNumber position) {
  return {engine.transaction_manager, LogRecordKind::change, position, PeerLogReader(engine)};
}

std::string serve_request(Engine::State& engine, const LogStatusRequest& request) {
  return encode(get_own_log_status(engine, request));
}

// An applied entry is the same on every node of one history.
std::string serve_request(Engine::State& engine, const ReadLogRecordsRequest& request) {
  const TransactionManager& manager = engine.transaction_manager;
  const SequenceNumber through = std::min(request.through, manager.get_applied_sequence_number());
  const std::optional<OrderedTail> tail =
      request.history_id == engine.options.get_log_status().history_id && request.after < through
          ? manager.read_applied_commits(request.after, through)
          : std::nullopt;
  return encode(tail ? make_reply(*tail, request.after) : LogRecordsReply{});
}

}  // namespace quorate::sql
