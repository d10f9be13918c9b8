#pragma once

#include <cstddef>
#include <deque>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "replication/messages.h"
#include "replication/options.h"

namespace quorate {

// The payloads that this node has distributed or received, until a batch has used them. A message
// that contains one carries only its identifier to the nodes that hold it. Losing a payload loses
// that message, which the protocol repairs like any other loss.
class PayloadCache {
 public:
  struct Deduplication {
    // The destinations that hold every referenced payload.
    std::vector<NodeId> destinations;
    DeduplicatedMessage message;
  };

  explicit PayloadCache(const ReplicaOptions& options) : options_(options) {}

  void add_payload(PayloadId id, SharedBytes bytes, MonotonicTime current_time);
  void set_holders(PayloadId id, std::vector<NodeId> holders);
  // Later messages contain their payloads, because a receiver may have lost one.
  void forget_holders();
  void remove_expired_payloads(MonotonicTime current_time);
  [[nodiscard]] bool is_distributed(std::string_view bytes) const {
    return find_distributed_payload(bytes) != nullptr;
  }

  // `message` is an encoded LiveBatch or SubmissionBatch. Returns nullopt if it contains no payload
  // that is known to be distributed.
  [[nodiscard]] std::optional<Deduplication> deduplicate_message(
      const SharedBytes& message, std::span<const NodeId> destinations);
  // Returns the original message, or nullopt if a payload is missing. Throws DecodeError.
  [[nodiscard]] std::optional<SharedBytes> restore_message(const DeduplicatedMessage& message);

 private:
  struct Payload {
    PayloadId id;
    SharedBytes bytes;
    MonotonicTime arrival_time;
    std::vector<NodeId> holders;
  };

  [[nodiscard]] const Payload* find_distributed_payload(std::string_view bytes) const;
  void remove_payloads_after_last_use(const DeduplicatedMessage& message);
  void remove_oldest_payload();

  const ReplicaOptions& options_;
  // Oldest first.
  std::deque<Payload> payloads_;
  std::size_t byte_count_ = 0;
};

}  // namespace quorate
