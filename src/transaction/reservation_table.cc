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
    run_callbacks(entry->callbacks);
    entries_.erase(entry);
    is_empty_ = entries_.empty();
    activate_entries();
  }
}

bool ReservationTable::contains(std::uint64_t id) const {
  const std::scoped_lock lock(mutex_);
  return find_entry(entries_, id) != entries_.end();
}

void ReservationTable::activate_entries() {
  for (auto entry = entries_.begin(); entry != entries_.end(); ++entry) {
    const auto shares_key = [&](const Entry& earlier) {
      const std::vector<std::string>& keys = earlier.reservation.keys;
      return std::ranges::find_first_of(keys, entry->reservation.keys) != keys.end();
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
  if (is_empty_.load(std::memory_order_relaxed)) {
    return false;
  }
  const auto is_written = [&](const std::string& key) {
    return writes.find(key, writes.get_position()) != nullptr;
  };
  const std::scoped_lock lock(mutex_);
  // Two owners that waited for each other would both time out.
  if (const auto own = find_entry(entries_, own_id); own != entries_.end() && own->is_active) {
    return false;
  }
  for (Entry& entry : entries_) {
    if (entry.is_active && std::ranges::any_of(entry.reservation.keys, is_written)) {
      entry.callbacks.push_back(std::move(resume));
      return true;
    }
  }
  return false;
}

}  // namespace quorate
