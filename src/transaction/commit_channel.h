#pragma once

#include <memory>
#include <string>

#include "replication/status.h"
#include "replication/submission.h"

namespace quorate {

class Replica;

// The part of Replica that transactions use, with the same contracts.
class CommitChannel {
 public:
  virtual ~CommitChannel() = default;

  [[nodiscard]] virtual NodeState get_state() const = 0;
  [[nodiscard]] virtual bool can_serve_stale_reads() const = 0;
  [[nodiscard]] virtual NodeKind get_kind() const { return NodeKind::voter; }
  [[nodiscard]] virtual ClusterVersion get_cluster_version() const {
    return latest_cluster_version;
  }
  [[nodiscard]] virtual WallTime estimate_earliest_time() const { return {}; }
  [[nodiscard]] virtual WallTime estimate_lifetime_start() const { return {}; }
  virtual void submit_write_set(WriteSet write_set, OutcomeCallback callback) = 0;
  virtual void submit_forwarded_request(std::string request, OutcomeCallback callback) = 0;
  virtual void submit_marker(std::string payload, OutcomeCallback callback) = 0;
  virtual void submit_barrier(BarrierScope scope, OutcomeCallback callback) = 0;
  [[nodiscard]] virtual std::optional<OrderedTail> read_applied_commits(
      SequenceNumber after, SequenceNumber through) const = 0;
  [[nodiscard]] virtual std::optional<WallTime> read_entry_timestamp(
      SequenceNumber /*sequence_number*/) const {
    return std::nullopt;
  }
  virtual void set_forwarded_request_handler(ForwardedRequestHandler handler) = 0;
};

// `replica` must outlive the channel.
[[nodiscard]] std::unique_ptr<CommitChannel> make_replica_channel(Replica& replica);

}  // namespace quorate
