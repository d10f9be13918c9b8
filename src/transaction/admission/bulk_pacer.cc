#include "transaction/admission/bulk_pacer.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace quorate {
namespace {

// Above this, each pressure_per_halving halves the rate, to 1 MiB/s at 0.9.
constexpr double max_unpaced_pressure = 0.27;
constexpr double pressure_per_halving = 0.07;
// A write-set is bulk work if it takes this long at the rate: 64 KiB without pressure.
constexpr double min_bulk_seconds = 1.0 / 8192;
// Unused credit carries over for this long, which makes up for late polls.
constexpr double max_burst_seconds = 0.002;
// Write-sets that wait for a lock must not keep the lock's holder out of the window.
constexpr Duration window_timeout = std::chrono::milliseconds(500);

}  // namespace

void BulkPacer::set_pressure(double pressure, MonotonicTime current_time) {
  refill_credit(current_time);
  const double halving_count =
      std::max(0.0, pressure - max_unpaced_pressure) / pressure_per_halving;
  bytes_per_second_ = pressure >= 1 ? 0 : max_bytes_per_second * std::exp2(-halving_count);
}

std::size_t BulkPacer::get_bulk_threshold() const {
  return std::max(min_bulk_size, static_cast<std::size_t>(bytes_per_second_ * min_bulk_seconds));
}

void BulkPacer::refill_credit(MonotonicTime current_time) {
  const double seconds = to_seconds(current_time - std::exchange(refill_time_, current_time));
  const double rate = undecided_byte_count_ == 0
                          ? bytes_per_second_
                          : std::min(bytes_per_second_, window_.get_bytes_per_second());
  credit_byte_count_ = std::min(credit_byte_count_ + seconds * rate, max_burst_seconds * rate);
}

bool BulkPacer::try_admit(std::size_t byte_count, MonotonicTime current_time) {
  refill_credit(current_time);
  const bool is_window_full = undecided_byte_count_ > 0 &&
                              undecided_byte_count_ + byte_count > window_.get_size() &&
                              current_time - admission_time_ < window_timeout;
  if (is_window_full || bytes_per_second_ == 0 || credit_byte_count_ < 0) {
    return false;
  }
  credit_byte_count_ -= static_cast<double>(byte_count);
  undecided_byte_count_ += byte_count;
  admission_time_ = current_time;
  return true;
}

void BulkPacer::record_outcome(std::size_t byte_count, std::optional<Duration> latency,
                               MonotonicTime current_time) {
  if (latency) {
    window_.record_outcome(byte_count, undecided_byte_count_, *latency, current_time);
  }
  undecided_byte_count_ -= byte_count;
}

}  // namespace quorate
