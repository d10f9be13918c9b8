// Usage: log_benchmark DIRECTORY preallocate|extend BATCH_SIZE INTERVAL_MICROSECONDS SECONDS
// Measures append plus sync at a fixed pace, then write_metadata, sequential reads and reopening.
// DIRECTORY must not exist, and is removed afterwards.

#include <algorithm>
#include <filesystem>
#include <thread>

#include "log_test_support.h"

namespace quorate::simulation {
namespace {

using SteadyClock = std::chrono::steady_clock;

double measure_milliseconds(const auto& operation) {
  const auto start_time = SteadyClock::now();
  const absl::Status status = operation();
  QUORATE_ASSERT(status.ok(), "{}", status.ToString());
  return std::chrono::duration<double, std::milli>(SteadyClock::now() - start_time).count();
}

void print_percentiles(std::string_view name, std::vector<double> samples) {
  std::ranges::sort(samples);
  const auto get_percentile = [&](std::size_t per_mille) {
    return samples[(samples.size() - 1) * per_mille / 1000];
  };
  fmt::print("{}: count={} p50={:.2f} p99={:.2f} p99.9={:.2f} max={:.2f} ms\n", name,
             samples.size(), get_percentile(500), get_percentile(990), get_percentile(999),
             samples.back());
}

void measure_appends(Log& log, bool preallocates, std::size_t batch_size, Duration interval,
                     Duration duration) {
  const std::jthread evictor([&](const std::stop_token& stop_token) {
    while (preallocates && !stop_token.stop_requested()) {
      measure_milliseconds([&] { return log.evict(UINT64_MAX, SequenceNumber{1}); });
      std::this_thread::sleep_for(std::chrono::milliseconds(200));
    }
  });
  const std::string payload(batch_size, 'x');
  std::vector<double> samples;
  std::vector<double> roll_samples;
  const auto start_time = SteadyClock::now();
  for (std::int64_t index = 0; SteadyClock::now() < start_time + duration; ++index) {
    std::this_thread::sleep_until(start_time + index * interval);
    const Batch batch = make_batch(1, index + 1, 1, payload);
    const std::uint64_t sync_count = log.get_sync_count();
    samples.push_back(measure_milliseconds([&] { return log.append({&batch, 1}); }));
    if (log.get_sync_count() > sync_count + 1) {
      roll_samples.push_back(samples.back());
    }
  }
  // The first segment is never preallocated.
  samples.erase(samples.begin(), samples.begin() + std::ssize(samples) / 4);
  print_percentiles("append and sync", std::move(samples));
  if (!roll_samples.empty()) {
    print_percentiles("append to a new segment", std::move(roll_samples));
  }
}

void measure_other_operations(FileSystem& file_system, std::unique_ptr<Log> log) {
  std::vector<double> samples(200);
  std::ranges::generate(samples, [&] {
    return measure_milliseconds([&] { return log->write_metadata(std::string(300, 'm')); });
  });
  print_percentiles("write_metadata", std::move(samples));
  const double read_milliseconds =
      measure_milliseconds([&] { return read_all_batches(*log, 2 << 20).status(); });
  const std::uint64_t size = log->get_size();
  log.reset();
  fmt::print("size={} MB read={:.0f} MB/s open={:.1f} ms\n", size / 1'000'000,
             static_cast<double>(size) / 1000 / read_milliseconds,
             measure_milliseconds([&] { return Log::open(file_system).status(); }));
}

}  // namespace
}  // namespace quorate::simulation

int main(int argument_count, char** arguments) {
  using namespace quorate;
  if (argument_count != 6 || std::filesystem::exists(arguments[1])) {
    fmt::print(stderr,
               "usage: log_benchmark NEW_DIRECTORY preallocate|extend BATCH_SIZE "
               "INTERVAL_MICROSECONDS SECONDS\n");
    return 2;
  }
  const auto file_system = open_posix_file_system(arguments[1]).value();
  auto log = Log::open(*file_system).value();
  simulation::measure_appends(*log, std::string_view(arguments[2]) == "preallocate",
                              std::stoul(arguments[3]), Duration(std::stol(arguments[4])),
                              std::chrono::seconds(std::stol(arguments[5])));
  simulation::measure_other_operations(*file_system, std::move(log));
  std::filesystem::remove_all(arguments[1]);
}
