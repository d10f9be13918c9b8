#include "transaction/reservations.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "common/random.h"
#include "transaction/interruptible_wait.h"

namespace quorate {
namespace {

using std::chrono::milliseconds;

// Includes the format version. A marker without keys ends the reservation.
constexpr std::string_view marker_prefix = "reservation/2/";
constexpr int starvation_loss_count = 4;
constexpr std::size_t max_reserved_interval_count = 8;
// A range can be a whole table, whose writers must not all queue behind one client.
constexpr std::uint64_t max_commits_delayed_by_range = 32;
constexpr Duration min_timeout = milliseconds(100);
constexpr Duration max_timeout = milliseconds(3000);

std::string encode_marker(const Reservation& reservation) {
  return std::string(marker_prefix) + encode(reservation);
}

// `defer` takes a Task, and returns whether it will be called.
void wait_if_deferred(TransactionClient* client, const auto& defer) {
  const auto resumption = std::make_shared<OneShotEvent>();
  if (defer([resumption] { resumption->signal(); }) &&
      !wait_unless_interrupted(*resumption, client, Duration::zero())) {
    client->throw_interruption();
  }
}

// Returns the key itself if the transaction certified it alone, or else the range that contains it.
KeyInterval find_certified_interval(const Workspace& workspace, std::string_view key) {
  std::optional<CertifiedRead> found;
  if (!workspace.writes.contains_key(key)) {
    workspace.reads.visit_recorded_reads([&](const CertifiedRead& read) {
      if (read.kind == ReadKind::range ? !found && KeyRange{read.key, read.range_end}.contains(key)
                                       : read.key == key) {
        found = read;
      }
    });
  }
  return KeyInterval::from_read(found.value_or(CertifiedRead{.key = key}));
}

}  // namespace

CommitReservation::CommitReservation(TransactionServices& services, const Workspace& workspace,
                                     TransactionClient* client,
                                     std::optional<MonotonicTime> start_time,
                                     MonotonicTime commit_time)
    : services_(services),
      workspace_(workspace),
      client_(client),
      is_retried_by_client_(start_time) {
  if (!start_time) {
    return;
  }
  const auto certifies_interval = [&](const KeyInterval& interval) {
    return workspace.writes.contains_key(interval.begin) ||
           workspace.reads.has_early_read_at(interval.begin);
  };
  history_ = services.losses.take_history({client, *start_time, commit_time, certifies_interval})
                 .value_or(LossHistory{});
  history_.client = client;
  history_.execution_duration = std::min(history_.execution_duration, commit_time - *start_time);
}

CommitReservation::~CommitReservation() {
  release_keys();
}

void CommitReservation::release_keys() {
  if (const std::uint64_t id = std::exchange(history_.reservation_id, 0); id != 0) {
    services_.channel->submit_marker(encode_marker({.id = id}), [](const Outcome&) {});
  }
}

bool CommitReservation::is_held() const {
  return history_.reservation_id != 0 && services_.reservations.contains(history_.reservation_id);
}

void CommitReservation::wait_for_reserved_keys() {
  ReservationTable& reservations = services_.reservations;
  if (!reservations.is_empty()) {
    wait_if_deferred(client_, [&](Task resume) {
      return reservations.defer_if_reserved(workspace_.writes, history_.reservation_id,
                                            std::move(resume));
    });
  }
}

void CommitReservation::reserve_keys(Reservation reservation) {
  is_reservation_for_one_attempt_ = true;
  replace_reservation(std::move(reservation));
}

void CommitReservation::replace_reservation(Reservation reservation) {
  TransactionServices& manager = services_;
  release_keys();
  history_.reservation_id = reservation.id = generate_random_id();
  ++manager.counters.reservation_count;
  wait_for_auxiliary_outcome(client_, [&](OutcomeCallback callback) {
    manager.channel->submit_marker(encode_marker(reservation), std::move(callback));
  });
  wait_if_deferred(client_, [&](Task resume) {
    return manager.reservations.defer_until_active(reservation.id, std::move(resume));
  });
}

void CommitReservation::reserve_for_retry() {
  // Time for two attempts and the markers, unless even one would hold up the others too long.
  const Duration attempt_duration =
      services_.storage.get_snapshot()->get_timestamp() - workspace_.snapshot->get_timestamp();
  if (attempt_duration > max_timeout) {
    release_keys();
    return;
  }
  Reservation reservation{.keys = KeyIntervalSet(history_.intervals),
                          .timeout = std::min(min_timeout + 3 * attempt_duration, max_timeout)};
  if (!std::ranges::all_of(history_.intervals, &KeyInterval::is_single_key)) {
    reservation.max_delayed_commit_count = max_commits_delayed_by_range;
  }
  replace_reservation(std::move(reservation));
}

void CommitReservation::record_loss(std::string_view conflicting_key) {
  std::vector<KeyInterval>& intervals = history_.intervals;
  // A staged commit's own reservation is too wide to keep for a retry.
  if (is_reservation_for_one_attempt_) {
    release_keys();
  }
  // No reservation prevents the expiry of a row, which has no key.
  if (is_retried_by_client_ && !conflicting_key.empty()) {
    KeyInterval interval = find_certified_interval(workspace_, conflicting_key);
    const bool is_new_interval = std::erase(intervals, interval) == 0;
    intervals.push_back(std::move(interval));
    if (intervals.size() > max_reserved_interval_count) {
      intervals.erase(intervals.begin());
    }
    // Losses on ever different keys are no sign that a reservation would help. An owner can still
    // lose to a write-set that was already on its way.
    if (++history_.loss_count >= starvation_loss_count &&
        (history_.reservation_id == 0 ? !is_new_interval : is_new_interval || !is_held())) {
      reserve_for_retry();
    }
  }
  if (!intervals.empty()) {
    history_.report_time = SystemClock().get_monotonic_time();
    services_.losses.add_history(std::exchange(history_, {}));
  }
}

bool apply_reservation_marker(TransactionServices& manager, std::string_view payload) {
  if (!payload.starts_with(marker_prefix)) {
    return false;
  }
  auto reservation = decode<Reservation>(payload.substr(marker_prefix.size()));
  if (reservation.keys.is_empty()) {
    manager.reservations.remove(reservation.id);
  } else if (manager.channel->get_state() == NodeState::synced) {  // Otherwise it is out of date.
    manager.reservations.add(std::move(reservation));
  }
  return true;
}

}  // namespace quorate
