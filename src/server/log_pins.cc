#include "server/log_pins.h"

#include <algorithm>
#include <future>
#include <sstream>

#include <spdlog/spdlog.h>

#include "server/errors.h"
#include "server/small_files.h"

namespace quorate {
namespace {

constexpr const char* file_name = "log-pins";
constexpr std::chrono::minutes pin_timeout(60);

}  // namespace

LogPins::LogPins(FileSystem& files, const Clock& clock) : files_(files), clock_(clock) {
  try {
    if (const auto file = files_.open_file(file_name, OpenMode::existing); file.ok()) {
      stored_text_ = require_value((*file)->read(0, require_value((*file)->get_size())));
    }
  } catch (const OperationError& error) {
    spdlog::warn("cannot read the log pins: error={:?}", std::string_view(error.what()));
  }
  std::istringstream text(stored_text_);
  std::uint64_t id = 0;
  Pin pin;
  for (unsigned minute_count = 0;
       text >> id >> pin.first_sequence_number.value >> pin.has_archiver >> minute_count;) {
    pin.expiry_time =
        clock_.get_monotonic_time() + std::min(std::chrono::minutes(minute_count), pin_timeout);
    pins_[id] = pin;
  }
}

LogPins::~LogPins() {
  store_pins();
  wait_until_stored();
}

void LogPins::wait_until_stored() {
  std::promise<void> stored;
  std::future<void> result = stored.get_future();
  thread_.post([stored = std::move(stored)]() mutable { stored.set_value(); });
  result.wait();
}

void LogPins::set_pin(std::uint64_t id, SequenceNumber first_sequence_number, bool has_archiver) {
  const auto previous = pins_.find(id);
  const bool must_store = previous == pins_.end() ||
                          previous->second.has_archiver != has_archiver ||
                          previous->second.first_sequence_number > first_sequence_number;
  pins_[id] = {first_sequence_number, clock_.get_monotonic_time() + pin_timeout, has_archiver};
  if (must_store) {
    store_pins();
  }
}

void LogPins::expire_pins() {
  const MonotonicTime current_time = clock_.get_monotonic_time();
  std::erase_if(pins_, [&](const auto& entry) { return current_time > entry.second.expiry_time; });
  store_pins();
}

LogPins::OldestPins LogPins::find_oldest_pins(SequenceNumber base) const {
  OldestPins pins;
  for (const auto& [id, pin] : pins_) {
    SequenceNumber& oldest = pin.has_archiver ? pins.of_archivers : pins.of_backups;
    if (pin.first_sequence_number > base && (!oldest || pin.first_sequence_number < oldest)) {
      oldest = pin.first_sequence_number;
    }
  }
  return pins;
}

void LogPins::store_pins() {
  std::string text;
  for (const auto& [id, pin] : pins_) {
    const auto remaining_time =
        std::max(pin.expiry_time - clock_.get_monotonic_time(), Duration::zero());
    text += fmt::format("{} {} {:d} {}\n", id, pin.first_sequence_number.value, pin.has_archiver,
                        std::chrono::ceil<std::chrono::minutes>(remaining_time).count());
  }
  thread_.post([this, text = std::move(text)]() mutable { write_file(std::move(text)); });
}

void LogPins::write_file(std::string text) {
  if (text == stored_text_) {
    return;
  }
  try {
    write_file_atomically(files_, file_name, text);
    stored_text_ = std::move(text);
  } catch (const OperationError& error) {
    spdlog::warn("cannot store the log pins: error={:?}", std::string_view(error.what()));
  }
}

}  // namespace quorate
