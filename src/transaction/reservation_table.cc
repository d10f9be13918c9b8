#include "transaction/reservation_table.h"

#include <algorithm>
#include <utility>

namespace quorate {
namespace {

auto find_entry(auto& entries, std::uint64_t id) {
  return std::ranges::find(entries, id, [](const auto& entry) { return entry.reservation.id; });
}

void run_callbacks(std::vector<Task>& callbacks) {
  for (Task& callback : std::exchange(callbacks, {})) {
    callback();
  }
}

}  // namespace

void ReservationTable::add(Reservation reservation) {
  const std::scoped_lock lock(mutex_);
  if (entries_.size() < max_reservation_count) {
    entries_.push_back({std::move(reservation)});
    is_empty_ = false;
    activate_entries();
  }
}

void ReservationTable::remove(std::uint64_t id) {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = find_entry(entries_, id); entry != entries_.end()) {
    remove_entry(entry);
  }
}

void ReservationTable::remove_entry(std::list<Entry>::iterator entry) {
  run_callbacks(entry->callbacks);
  entries_.erase(entry);
  is_empty_ = entries_.empty();
  activate_entries();
}

bool ReservationTable::contains(std::uint64_t id) const {
  const std::scoped_lock lock(mutex_);
  return find_entry(entries_, id) != entries_.end();
}

void ReservationTable::activate_entries() {
  for (auto entry = entries_.begin(); entry != entries_.end(); ++entry) {
    const auto shares_key = [&](const Entry& earlier) {
      return earlier.reservation.keys.intersects(entry->reservation.keys);
    };
    if (!entry->is_active && std::none_of(entries_.begin(), entry, shares_key)) {
      entry->is_active = true;
      run_callbacks(entry->callbacks);
      timer_thread_.post_after(entry->reservation.timeout,
                               [this, id = entry->reservation.id] { remove(id); });
    }
  }
}

bool ReservationTable::defer_until_active(std::uint64_t id, Task resume) {
  const std::scoped_lock lock(mutex_);
  const auto entry = find_entry(entries_, id);
  if (entry == entries_.end() || entry->is_active) {
    return false;
  }
  entry->callbacks.push_back(std::move(resume));
  return true;
}

bool ReservationTable::defer_if_reserved(const WriteBuffer& writes, std::uint64_t own_id,
                                         Task resume) {
  if (is_empty()) {
    return false;
  }
  const std::scoped_lock lock(mutex_);
  // Two owners that waited for each other would both time out.
  if (const auto own = find_entry(entries_, own_id); own != entries_.end() && own->is_active) {
    return false;
  }
  const auto entry = std::ranges::find_if(entries_, [&](const Entry& candidate) {
    return candidate.is_active && writes.intersects(candidate.reservation.keys);
  });
  if (entry == entries_.end()) {
    return false;
  }
  entry->callbacks.push_back(std::move(resume));
  if (entry->callbacks.size() > entry->reservation.max_delayed_commit_count) {
    remove_entry(entry);
  }
  return true;
}

}  // namespace quorate
