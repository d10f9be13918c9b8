#include "transaction/commit_channel.h"

#include <utility>

#include "replication/replica.h"

namespace quorate {
namespace {

class ReplicaChannel final : public CommitChannel {
 public:
  explicit ReplicaChannel(Replica& replica) : replica_(replica) {}

  [[nodiscard]] NodeState get_state() const override { return replica_.get_state(); }
  [[nodiscard]] bool can_serve_stale_reads() const override {
    return replica_.can_serve_stale_reads();
  }
  [[nodiscard]] NodeKind get_kind() const override { return replica_.get_kind(); }
  [[nodiscard]] ClusterVersion get_cluster_version() const override {
    return replica_.get_cluster_version();
  }
  [[nodiscard]] WallTime estimate_earliest_time() const override {
    return replica_.estimate_earliest_time();
  }
  [[nodiscard]] WallTime estimate_lifetime_start() const override {
    return replica_.estimate_lifetime_start();
  }
  void submit_write_set(WriteSet write_set, OutcomeCallback callback) override {
    replica_.submit_write_set(std::move(write_set), std::move(callback));
  }
  void submit_forwarded_request(std::string request, OutcomeCallback callback) override {
    replica_.submit_forwarded_request(std::move(request), std::move(callback));
  }
  void submit_marker(std::string payload, OutcomeCallback callback) override {
    replica_.submit_marker(std::move(payload), std::move(callback));
  }
  void submit_barrier(BarrierScope scope, OutcomeCallback callback) override {
    replica_.submit_barrier(scope, std::move(callback));
  }
  [[nodiscard]] std::optional<OrderedTail> read_applied_commits(
      SequenceNumber after, SequenceNumber through) const override {
    return replica_.read_applied_commits(after, through);
  }
  [[nodiscard]] std::optional<WallTime> read_entry_timestamp(
      SequenceNumber sequence_number) const override {
    return replica_.read_entry_timestamp(sequence_number);
  }
  void set_forwarded_request_handler(ForwardedRequestHandler handler) override {
    replica_.set_forwarded_request_handler(std::move(handler));
  }

 private:
  Replica& replica_;
};

}  // namespace

std::unique_ptr<CommitChannel> make_replica_channel(Replica& replica) {
  return std::make_unique<ReplicaChannel>(replica);
}

}  // namespace quorate
