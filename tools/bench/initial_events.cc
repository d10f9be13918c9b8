#include "bench/initial_events.h"

#include <algorithm>
#include <array>
#include <vector>

#include <absl/time/civil_time.h>
#include <fmt/compile.h>
#include <fmt/format.h>
#include <xxhash.h>

namespace quorate::bench {
namespace {

// MariaDB's tables hold microseconds, and the sessions of the others use UTC.
void append_timestamp(Protocol protocol, std::int64_t microseconds, std::string& output) {
  if (protocol == Protocol::mariadb) {
    output += std::to_string(microseconds);
    return;
  }
  const absl::CivilSecond time = absl::CivilSecond(1970) + microseconds / 1'000'000;
  fmt::format_to(std::back_inserter(output), FMT_COMPILE("{}-{:02}-{:02} {:02}:{:02}:{:02}.{:06}"),
                 time.year(), time.month(), time.day(), time.hour(), time.minute(), time.second(),
                 microseconds % 1'000'000);
}

}  // namespace

struct InitialEvents::Event {
  std::int64_t parcel_id;
  std::int64_t device_id;
  WallTime timestamp;
  std::int64_t serial_number;
  std::int64_t depot_id;
  std::int64_t status;

  auto operator<=>(const Event&) const = default;
};

InitialEvents::InitialEvents(const Options& options, WallTime load_time)
    : options_(&options), load_time_(load_time) {}

InitialEvents InitialEvents::read_parameters(const Options& options,
                                             BlockingConnection& connection) {
  std::optional<WallTime> load_time;
  connection.run_query(
      fmt::format("SELECT load_time FROM loads WHERE events_per_parcel = {} AND retention = {}",
                  options.events_per_parcel, options.retention.count()),
      [&](auto columns) { load_time = WallTime(Duration(parse_integer(columns[0]))); });
  if (!load_time) {
    throw std::runtime_error(
        fmt::format("--skip-load: the tables were not loaded with --events-per-parcel={} and "
                    "--retention={}",
                    options.events_per_parcel, options.retention / std::chrono::seconds(1)));
  }
  return {options, *load_time};
}

void InitialEvents::write_parameters(BlockingConnection& connection) const {
  connection.load_rows("loads",
                       fmt::format("{}\t{}\t{}\n", load_time_.time_since_epoch().count(),
                                   options_->events_per_parcel, options_->retention.count()));
}

void InitialEvents::visit_events(std::int64_t first_id, std::int64_t end_id,
                                 absl::FunctionRef<void(const Event&)> visit_event) const {
  std::vector<Event> events(options_->events_per_parcel);
  // Each of a parcel's events has its own interval, which makes their serial numbers distinct.
  const Duration interval = options_->retention / options_->events_per_parcel;
  for (std::int64_t parcel_id = first_id; parcel_id < end_id; ++parcel_id) {
    std::array<std::int64_t, 2> counter = {parcel_id, 0};
    const auto draw_number = [&](std::int64_t maximum) {
      ++counter[1];
      const std::uint64_t hash = XXH3_64bits_withSeed(counter.data(), sizeof(counter),
                                                      load_time_.time_since_epoch().count());
      return 1 + static_cast<std::int64_t>(hash % maximum);
    };
    for (std::int64_t index = 0; index < std::ssize(events); ++index) {
      const WallTime timestamp =
          load_time_ - index * interval - Duration(draw_number(interval.count()));
      events[index] = {.parcel_id = parcel_id,
                       .device_id = draw_number(device_count),
                       .timestamp = timestamp,
                       .serial_number = to_serial_number(timestamp),
                       .depot_id = draw_number(options_->depot_count),
                       .status = draw_number(status_count)};
    }
    std::ranges::sort(events);
    std::ranges::for_each(events, visit_event);
  }
}

std::string InitialEvents::format_rows(std::int64_t first_id, std::int64_t end_id,
                                       WallTime current_time) const {
  std::string rows;
  visit_events(first_id, end_id, [&](const Event& event) {
    const std::int64_t period_count = (current_time - event.timestamp) / options_->retention;
    const std::int64_t microseconds =
        (event.timestamp + period_count * options_->retention).time_since_epoch().count();
    fmt::format_to(std::back_inserter(rows), FMT_COMPILE("{}\t{}\t{}\t{}\t{}\t"), event.parcel_id,
                   event.device_id, event.serial_number, event.depot_id, event.status);
    append_timestamp(options_->protocol, microseconds, rows);
    rows.push_back('\n');
  });
  return rows;
}

std::optional<std::string> InitialEvents::find_difference(BlockingConnection& connection,
                                                          std::int64_t first_id,
                                                          std::int64_t end_id,
                                                          WallTime expiry_cutoff) const {
  constexpr std::int64_t modulus = 1'000'000'007;
  std::int64_t expected_count = 0;
  std::int64_t expected_sum = 0;
  visit_events(first_id, end_id, [&](const Event& event) {
    if (event.timestamp >= expiry_cutoff) {
      ++expected_count;
      expected_sum += (event.serial_number + event.parcel_id * event.device_id +
                       event.depot_id * event.status) %
                      modulus;
    }
  });
  std::optional<std::string> difference;
  connection.run_query(
      fmt::format("SELECT count(*), coalesce(sum((device_sequence + parcel_id * device_id + "
                  "depot_id * status) % {}), 0) FROM scan_events WHERE parcel_id >= {} AND "
                  "parcel_id < {} AND device_sequence >= {} AND device_sequence < {}",
                  modulus, first_id, end_id, to_serial_number(expiry_cutoff),
                  get_end_serial_number()),
      [&](auto columns) {
        if (parse_integer(columns[0]) != expected_count ||
            parse_integer(columns[1]) != expected_sum) {
          difference = fmt::format(
              "scan_events has {} loaded rows with sum {} for parcels [{}, {}), expected {} with "
              "sum {}",
              columns[0], columns[1], first_id, end_id, expected_count, expected_sum);
        }
      });
  return difference;
}

}  // namespace quorate::bench
