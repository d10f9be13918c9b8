#include "transaction/reservations.h"

#include <algorithm>
#include <random>
#include <utility>

namespace quorate {
namespace {

using std::chrono::milliseconds;

// Includes the format version. A marker without keys ends the reservation.
constexpr std::string_view marker_prefix = "reservation/1/";
constexpr int starvation_conflict_count = 4;
constexpr std::size_t max_reserved_key_count = 8;
constexpr Duration min_timeout = milliseconds(100);
constexpr Duration max_timeout = milliseconds(3000);

std::string encode_marker(const Reservation& reservation) {
  return std::string(marker_prefix) + encode(reservation);
}

// `defer` takes a Task, and returns whether it will be called.
void wait_if_deferred(const auto& defer) {
  OneShotEvent resumption;
  if (defer([&resumption] { resumption.signal(); })) {
    resumption.wait();
  }
}

void submit_release(TransactionManager::State& manager, RetryState& retry) {
  if (const std::uint64_t id = std::exchange(retry.reservation_id, 0); id != 0) {
    manager.channel->submit_marker(encode_marker({.id = id}), [](const Outcome&) {});
  }
}

}  // namespace

void wait_for_reserved_keys(Transaction::State& transaction) {
  const RetryState* retry = transaction.retry_state;
  wait_if_deferred([&](Task resume) {
    return transaction.manager.reservations.defer_if_reserved(
        transaction.writes, retry != nullptr ? retry->reservation_id : 0, std::move(resume));
  });
}

void reserve_if_starving(Transaction::State& transaction, const std::string& conflicting_key) {
  if (transaction.retry_state == nullptr || conflicting_key.empty()) {
    return;
  }
  TransactionManager::State& manager = transaction.manager;
  RetryState& retry = *transaction.retry_state;
  std::vector<std::string>& keys = retry.conflicting_keys;
  const bool is_new_key = std::erase(keys, conflicting_key) == 0;
  keys.push_back(conflicting_key);
  if (keys.size() > max_reserved_key_count) {
    keys.erase(keys.begin());
  }
  // Losses on ever different keys are no sign that a reservation would help. An owner can still
  // lose to a write-set that was already on its way.
  if (++retry.consecutive_conflict_count < starvation_conflict_count ||
      (retry.reservation_id == 0
           ? is_new_key
           : !is_new_key && manager.reservations.contains(retry.reservation_id))) {
    return;
  }
  // Time for two attempts and the markers, unless even one would hold up the others too long.
  const Duration attempt_duration =
      manager.storage.get_snapshot()->get_timestamp() - transaction.snapshot->get_timestamp();
  submit_release(manager, retry);
  if (attempt_duration > max_timeout) {
    return;
  }
  std::random_device random;
  retry.reservation_id = std::uniform_int_distribution<std::uint64_t>(1)(random);
  const Reservation reservation{retry.reservation_id, keys,
                                std::min(min_timeout + 3 * attempt_duration, max_timeout)};
  ++manager.reservation_count;
  wait_for_outcome([&](OutcomeCallback callback) {
    manager.channel->submit_marker(encode_marker(reservation), std::move(callback));
  });
  wait_if_deferred([&](Task resume) {
    return manager.reservations.defer_until_active(reservation.id, std::move(resume));
  });
}

void end_reservation(Transaction::State& transaction) {
  if (RetryState* retry = transaction.retry_state; retry != nullptr) {
    submit_release(transaction.manager, *retry);
    *retry = {};
  }
}

bool apply_reservation_marker(TransactionManager::State& manager, std::string_view payload) {
  if (!payload.starts_with(marker_prefix)) {
    return false;
  }
  auto reservation = decode<Reservation>(payload.substr(marker_prefix.size()));
  if (reservation.keys.empty()) {
    manager.reservations.remove(reservation.id);
  } else if (manager.channel->get_state() == NodeState::synced) {  // Otherwise it is out of date.
    manager.reservations.add(std::move(reservation));
  }
  return true;
}

}  // namespace quorate
