#include "transaction/locks/legacy_reservations.h"

#include <algorithm>
#include <string>
#include <utility>

#include "common/codec.h"
#include "runtime/fiber.h"
#include "transaction/interruptible_wait.h"

namespace quorate {
namespace {

constexpr std::string_view marker_prefix = "reservation/2/";
constexpr std::size_t max_reservation_count = 64;
// A range can be a whole table, whose writers must not all queue behind one client.
constexpr std::uint64_t max_range_delayed_commit_count = 32;
constexpr Duration poll_interval = std::chrono::milliseconds(2);

std::string encode_marker(const LegacyReservation& reservation) {
  return std::string(marker_prefix) + encode(reservation);
}

}  // namespace

bool LegacyReservations::handle_marker(std::string_view payload) {
  if (!payload.starts_with(marker_prefix)) {
    return false;
  }
  auto reservation = decode<LegacyReservation>(payload.substr(marker_prefix.size()));
  // A node that catches up applies markers that are out of date.
  const bool is_synced = channel_.get_state() == NodeState::synced;
  const std::scoped_lock lock(mutex_);
  const MonotonicTime current_time = remove_expired_entries();
  if (reservation.keys.is_empty()) {
    remove_entry(reservation.id, current_time);
  } else if (is_synced && entries_.size() < max_reservation_count) {
    entries_.push_back({std::move(reservation)});
    activate_entries(current_time);
  }
  return true;
}

void LegacyReservations::reserve_keys(std::uint64_t id, KeyIntervalSet keys, Duration timeout,
                                      TransactionClient* client) {
  LegacyReservation reservation{id, std::move(keys), std::min(timeout, max_reservation_timeout)};
  if (!std::ranges::all_of(reservation.keys.get_intervals(), &KeyInterval::is_single_key)) {
    reservation.max_delayed_commit_count = max_range_delayed_commit_count;
  }
  wait_for_auxiliary_outcome(client, [&](OutcomeCallback callback) {
    channel_.submit_marker(encode_marker(reservation), std::move(callback));
  });
  wait_while_entry_is(id, /*is_active=*/false, client);
  // The other nodes' earlier commits may still be on their way.
  wait_for_auxiliary_outcome(
      client, [this](OutcomeCallback callback) { channel_.submit_barrier(std::move(callback)); });
}

void LegacyReservations::release_keys(std::uint64_t id) {
  channel_.submit_marker(encode_marker({.id = id}), [](const Outcome&) {});
}

void LegacyReservations::wait_for_written_keys(const WriteBuffer& writes,
                                               TransactionClient* client) {
  std::unique_lock lock(mutex_);
  remove_expired_entries();
  // A comparison with spilled writes may read the disk.
  const std::list<Entry> entries = entries_;
  lock.unlock();
  const auto blocker = std::ranges::find_if(entries, [&](const Entry& entry) {
    return entry.deadline && writes.intersects(entry.reservation.keys);
  });
  if (blocker == entries.end()) {
    return;
  }
  const std::uint64_t id = blocker->reservation.id;
  lock.lock();
  for (Entry& entry : entries_) {
    if (entry.reservation.id == id &&
        ++entry.delayed_commit_count > entry.reservation.max_delayed_commit_count) {
      entry.deadline = SystemClock().get_monotonic_time();
    }
  }
  lock.unlock();
  wait_while_entry_is(id, /*is_active=*/true, client);
}

void LegacyReservations::wait_while_entry_is(std::uint64_t id, bool is_active,
                                             TransactionClient* client) {
  const auto must_wait = [&] {
    const std::scoped_lock lock(mutex_);
    remove_expired_entries();
    return std::ranges::any_of(entries_, [&](const Entry& entry) {
      return entry.reservation.id == id && entry.deadline.has_value() == is_active;
    });
  };
  const WaitScope wait(WaitEvent::lock);
  for (; must_wait(); sleep_for(poll_interval)) {
    throw_if_interrupted(client);
  }
}

void LegacyReservations::remove_entry(std::uint64_t id, MonotonicTime time) {
  std::erase_if(entries_, [id](const Entry& entry) { return entry.reservation.id == id; });
  activate_entries(time);
}

void LegacyReservations::activate_entries(MonotonicTime time) {
  for (auto entry = entries_.begin(); entry != entries_.end(); ++entry) {
    const auto shares_key = [&](const Entry& earlier) {
      return earlier.reservation.keys.intersects(entry->reservation.keys);
    };
    if (!entry->deadline && std::none_of(entries_.begin(), entry, shares_key)) {
      entry->deadline = time + std::min(entry->reservation.timeout, max_reservation_timeout);
    }
  }
}

MonotonicTime LegacyReservations::remove_expired_entries() {
  const MonotonicTime current_time = SystemClock().get_monotonic_time();
  const auto get_deadline = [](const Entry& entry) {
    return entry.deadline.value_or(MonotonicTime::max());
  };
  while (!entries_.empty()) {
    const Entry& first = *std::ranges::min_element(entries_, {}, get_deadline);
    if (get_deadline(first) > current_time) {
      break;
    }
    remove_entry(first.reservation.id, get_deadline(first));
  }
  return current_time;
}

}  // namespace quorate
