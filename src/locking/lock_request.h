#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "certification/key_interval_set.h"
#include "common/identifiers.h"
#include "common/tagged_fields.h"
#include "common/time.h"
#include "locking/lock_mode.h"

namespace quorate {

enum class LockKind : std::uint8_t {
  // A statement asked for it.
  statement,
  // The same, but stored in a row, so that it outlives every copy of the table.
  advisory,
  // Protects the retry of a transaction that has lost. Expires, and gives way in a deadlock.
  retry,
  // The turn of a write-set that has met locks repeatedly. Expires, and once granted gives way.
  write,
  // Ends with the first holder that it waits for. It is never held, and delays nobody.
  probe,
  // The remaining kinds exist from cluster version 4.

  // What a statement of a READ COMMITTED block has written and referenced. Otherwise as
  // `statement`.
  modification,
  // The parents that a holder of explicit locks references. Gives way in a deadlock.
  reference,
  // As `retry`, but shares the intervals that the transaction only reads.
  shared_retry,
  // From cluster version 6: a node's lock on a table, ahead of its blocks. Expires, and the node
  // releases it for the first waiter. See LockClient::use_cached_locks().
  cached,
};

// Names a request, or an owner: the session whose requests do not conflict with each other.
struct LockId {
  // Random; changes with every process start. Zero for a sequencer's turn without an owner.
  std::uint64_t client = 0;
  std::uint64_t number = 0;

  friend constexpr auto operator<=>(const LockId&, const LockId&) = default;
  void serialize(auto& archive) { archive(client, number); }
};

// Those of LockService::request_turn(). No client counts this far.
inline constexpr std::uint64_t min_sequencer_turn_number = std::uint64_t{1} << 62U;

// Its intervals are granted together.
struct LockRequest {
  LockId id;
  std::uint64_t owner_number = 0;
  LockKind kind = LockKind::statement;
  LockMode mode = LockMode::exclusive;
  std::vector<KeyInterval> intervals;
  // For the kinds that expire. Counted from the grant.
  Duration lifetime{0};
  // For pg_locks.
  std::int32_t process_id = 0;
  // The sequencer assigns both.
  BootId boot;
  std::string node_name;
  // For the kinds of cluster version 4: one for each interval, of which `mode` is the strongest. If
  // it is empty, every interval has `mode`.
  std::vector<LockMode> interval_modes;
  // For `shared_retry`, from cluster version 6. Unless it is zero, the request ends once others
  // have waited this long in sum for it as a holder.
  Duration wait_budget{0};
  // The epoch in which it entered the table, which the sequencer assigns from cluster version 6,
  // except to an advisory lock. An epoch grants a request at most once, so this and `id` name the
  // grant. Only a LockReport encodes it.
  Epoch epoch;

  [[nodiscard]] LockMode get_mode(std::size_t interval_index) const {
    return interval_modes.empty() ? mode : interval_modes[interval_index];
  }
  [[nodiscard]] LockId get_owner() const { return {id.client, owner_number}; }
  [[nodiscard]] bool is_explicit() const {
    return kind <= LockKind::advisory || kind == LockKind::modification;
  }
  [[nodiscard]] bool is_sequencer_turn() const { return id.number >= min_sequencer_turn_number; }
  [[nodiscard]] bool is_for_retry() const {
    return kind == LockKind::retry || kind == LockKind::shared_retry;
  }
  [[nodiscard]] bool has_lifetime() const {
    return is_for_retry() || kind == LockKind::write || kind == LockKind::cached;
  }
  // Whether it ends, in that state, so that a deadlock fails no statement.
  [[nodiscard]] bool is_preemptible(bool is_granted) const {
    return is_granted ? !is_explicit() : is_for_retry() || kind == LockKind::reference;
  }
  void serialize(auto& archive) {
    archive(id, owner_number, kind, mode, intervals, lifetime, process_id, boot, node_name);
    if (kind > LockKind::probe) {
      serialize_tagged_fields(archive, tag_field<20>(interval_modes), tag_field<30>(wait_budget));
    }
  }
};

enum class LockState : std::uint8_t {
  // On its way to the sequencer.
  submitted,
  waiting,
  granted,
  // The remaining states are final.
  released,
  // It would have had to wait.
  unavailable,
  deadlocked,
  table_full,
  // It has expired or given way, has ended with its node's membership, or a new sequencer lacks it.
  lost,
  // See LockRequest::wait_budget.
  over_budget,
};

struct LockEvent {
  LockId id;
  LockState state = LockState::waiting;
  // Present if the request has entered the table with this event.
  std::optional<LockRequest> request;

  void serialize(auto& archive) { archive(id, state, request); }
};

}  // namespace quorate
