// Runs one of five nodes' share of evening-sort against storage alone: it applies every write, and
// reads for a fifth of them. Also measures certification. See --help.

#include <atomic>
#include <cmath>
#include <ctime>
#include <fstream>
#include <random>
#include <thread>

#include <CLI/CLI.hpp>

#include "certification/conflict_index.h"
#include "certification/write_set.h"
#include "common/assert.h"
#include "storage/disk_storage.h"

namespace quorate {
namespace {

using SteadyClock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

std::uint64_t parcel_count = 10'000'000;
std::uint64_t events_per_parcel = 0;
constexpr std::size_t batch_size = 64;
constexpr std::uint64_t node_count = 5;
// The log's clock advances as it would at 60,000 write-sets per second.
constexpr Duration batch_interval{batch_size * 1'000'000 / 60'000};
// A table byte and a parcel.
constexpr std::size_t key_prefix_size = 5;

double get_cpu_microseconds(clockid_t clock = CLOCK_THREAD_CPUTIME_ID) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) * 1e6 + static_cast<double>(time.tv_nsec) / 1e3;
}

double measure_cpu_microseconds(const auto& function) {
  const double start = get_cpu_microseconds();
  function();
  return get_cpu_microseconds() - start;
}

// The loaded events expire as fast as others arrive.
Duration get_event_lifetime() {
  return std::max<Duration>(std::chrono::seconds(30),
                            batch_interval * (parcel_count * events_per_parcel / batch_size));
}

double read_io_counter(std::string_view counter_name) {
  std::ifstream counters("/proc/self/io");
  std::string name;
  double value = 0;
  while (counters >> name >> value && name != counter_name) {
  }
  return value;
}

void append_big_endian(std::string& key, std::uint64_t number, int size) {
  while (size-- > 0) {
    key.push_back(static_cast<char>(number >> (8 * size)));
  }
}

class Workload {
 public:
  explicit Workload(std::uint64_t seed) : random_(seed) {}

  // Zipf 0.6, by inverting its continuous approximation, with the ranks scattered.
  std::uint64_t choose_parcel() {
    const double rank = std::pow(std::uniform_real_distribution()(random_), 2.5) *
                        static_cast<double>(parcel_count);
    return static_cast<std::uint64_t>(rank) * 2654435761U % parcel_count;
  }
  static std::string make_key(char table, std::uint64_t parcel) {
    std::string key(1, table);
    append_big_endian(key, parcel, 4);
    return key;
  }
  static std::string make_route_key(char table, std::uint64_t parcel) {
    std::string key = make_key(table, parcel % 1000);
    append_big_endian(key, parcel, 4);
    return key;
  }
  std::string make_event_key(std::uint64_t parcel) {
    std::string key = make_key('e', parcel);
    append_big_endian(key, random_(), 7);
    return key;
  }
  std::string make_value(std::size_t size) {
    std::string value(size, '\0');
    for (std::size_t offset = 0; offset < size; offset += 8) {
      const std::uint64_t letters = (random_() & 0x0F0F0F0F0F0F0F0FU) + 0x6161616161616161U;
      std::memcpy(&value[offset], &letters, sizeof(letters));
    }
    return value;
  }
  void append_loaded_events(std::string& mutations, std::uint64_t parcel, WallTime timestamp) {
    std::vector<std::string> keys(events_per_parcel);
    std::ranges::generate(keys, [&] { return make_event_key(parcel); });
    std::ranges::sort(keys);
    for (const std::string& key : keys) {
      append_mutation(mutations, {MutationKind::put, key, make_value(16),
                                  timestamp + Duration(random_() % get_event_lifetime().count())});
    }
  }
  // One write-set in 20 also moves an entry of the route index, and adds an audit row.
  std::string make_scan_mutations(WallTime timestamp = {}) {
    const std::uint64_t parcel = choose_parcel();
    std::string mutations;
    if (random_() % 20 == 0) {
      append_mutation(mutations, {MutationKind::put, make_key('a', random_()), make_value(24)});
      append_mutation(mutations, {MutationKind::remove, make_route_key('b', parcel)});
      append_mutation(mutations, {MutationKind::put, make_route_key('c', parcel)});
    } else {
      append_mutation(mutations, {MutationKind::put, make_event_key(parcel), make_value(16),
                                  timestamp + get_event_lifetime()});
    }
    append_mutation(mutations, {MutationKind::put, make_key('p', parcel), make_value(192)});
    return mutations;
  }

 private:
  std::mt19937_64 random_;
};

// Returns the CPU time of the call to apply().
double apply_batch(Storage& storage, StorageState& state, const std::vector<std::string>& batch) {
  state.timestamp += batch_interval;
  std::vector<CommittedMutations> commits;
  for (const std::string& mutations : batch) {
    state.position.sequence_number = state.position.sequence_number + 1;
    commits.push_back({state.position.sequence_number, mutations});
  }
  return measure_cpu_microseconds([&] {
    const absl::Status status = storage.apply(commits, state);
    QUORATE_ASSERT(status.ok(), "apply failed: {}", status.ToString());
  });
}

void wait_until_idle(Storage& storage) {
  storage.flush().IgnoreError();
  for (double cpu = 0; get_cpu_microseconds(CLOCK_PROCESS_CPUTIME_ID) - cpu > 10'000;) {
    cpu = get_cpu_microseconds(CLOCK_PROCESS_CPUTIME_ID);
    std::this_thread::sleep_for(std::chrono::milliseconds(500));
  }
}

void load_parcels(Storage& storage, StorageState& state, Workload& workload) {
  for (std::uint64_t parcel = 0; parcel < parcel_count;) {
    std::string mutations;
    // Each route's index entries ascend, as the mutations of a commit must.
    for (std::uint64_t index = 0; index < 5000; ++index) {
      append_mutation(mutations,
                      {MutationKind::put,
                       Workload::make_route_key('b', parcel + index % 5 * 1000 + index / 5)});
    }
    for (std::uint64_t index = 0; index < 5000; ++index) {
      workload.append_loaded_events(mutations, parcel + index, state.timestamp);
    }
    for (const std::uint64_t end = parcel + 5000; parcel < end; ++parcel) {
      append_mutation(mutations, {MutationKind::put, Workload::make_key('p', parcel),
                                  workload.make_value(192)});
    }
    apply_batch(storage, state, {mutations});
  }
  wait_until_idle(storage);
}

// CPU times are sums over all readers, in microseconds.
struct ReadProgress {
  std::atomic<std::uint64_t> due_write_count = 0;
  std::atomic<std::uint64_t> write_count = 0;
  std::atomic<double> absent_time = 0;
  std::atomic<double> present_time = 0;
  std::atomic<double> scan_time = 0;
  std::atomic<double> thread_time = 0;
};

// A write reads an absent event and a parcel. Reroutes and look-ups scan a parcel's events.
constexpr int writes_per_group = 20;
constexpr int scans_per_group = 3;

void run_reader(const std::stop_token& stop_token, const Storage& storage, std::uint64_t seed,
                ReadProgress& progress) {
  Workload workload(seed);
  std::string value;
  while (!stop_token.stop_requested()) {
    if (progress.write_count >= progress.due_write_count) {
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
      continue;
    }
    progress.write_count += writes_per_group;
    const auto snapshot = storage.get_snapshot();
    const auto repeat = [&](int count, const auto& read) {
      return measure_cpu_microseconds([&] {
        while (count-- > 0) {
          read(workload.choose_parcel());
        }
      });
    };
    progress.absent_time += repeat(writes_per_group, [&](std::uint64_t parcel) {
      QUORATE_ASSERT(!snapshot->get(workload.make_event_key(parcel), nullptr)->is_present(),
                     "a new event of parcel={} exists", parcel);
    });
    progress.present_time += repeat(writes_per_group, [&](std::uint64_t parcel) {
      QUORATE_ASSERT(snapshot->get(Workload::make_key('p', parcel), &value)->is_present(),
                     "parcel={} is missing", parcel);
    });
    progress.scan_time += repeat(scans_per_group, [&](std::uint64_t parcel) {
      const std::string prefix = Workload::make_key('e', parcel);
      const auto rows = snapshot->scan({prefix, prefix + '\xFF'}, ScanDirection::forward);
      while (rows->read_next() != nullptr) {
      }
    });
  }
  progress.thread_time += get_cpu_microseconds();
}

void measure_certification() {
  constexpr std::uint64_t write_set_count = 2'000'000;
  constexpr std::uint64_t snapshot_age = 3000;
  Workload workload(3);
  ConflictIndex index({}, std::size_t{32} << 20U);
  std::uint64_t last = snapshot_age;
  double time = 0;
  for (std::uint64_t count = 0; count < write_set_count; count += batch_size) {
    std::vector<WriteSet> batch(batch_size);
    for (std::size_t position = 0; position < batch_size; ++position) {
      WriteSet& write_set = batch[position];
      write_set = {begin_read_set({SequenceNumber{last - snapshot_age}}),
                   workload.make_scan_mutations()};
      append_read(write_set.read_set, {.key = "schema e"});
      append_read(write_set.read_set, {.key = "schema p"});
      if (const std::uint64_t parcel = workload.choose_parcel(); position % 20 == 0) {
        append_read(write_set.read_set, {ReadKind::range, Workload::make_key('e', parcel),
                                         Workload::make_key('e', parcel + 1)});
      }
    }
    time += measure_cpu_microseconds([&] {
      for (const WriteSet& write_set : batch) {
        if (index.certify(write_set.read_set, write_set.mutations, {}).kind ==
            VerdictKind::commit) {
          index.record(write_set.mutations, SequenceNumber{++last});
        }
      }
    });
  }
  fmt::print("certify_us={:.2f} window={} ", time / write_set_count,
             last - index.get_horizon().value);
}

void measure_storage(const DiskStorageOptions& options, double write_set_count, double rate) {
  const std::unique_ptr<Storage> storage = open_disk_storage(options).value();
  Workload workload(1);
  StorageState state;
  load_parcels(*storage, state, workload);

  const auto get_other_threads_cpu = [] {
    return get_cpu_microseconds(CLOCK_PROCESS_CPUTIME_ID) - get_cpu_microseconds();
  };
  const double initial_background_cpu = get_other_threads_cpu();
  const double initial_written_byte_count = read_io_counter("wchar:");
  const double initial_read_count = read_io_counter("syscr:");
  const Duration initial_stall_duration = storage->get_statistics().stall_duration;
  ReadProgress reads;
  std::vector<std::jthread> readers(8);
  for (std::uint64_t seed = 2; std::jthread & reader : readers) {
    reader = std::jthread(run_reader, std::cref(*storage), seed++, std::ref(reads));
  }
  double log_size = 0;
  const auto start_time = SteadyClock::now();
  double apply_cpu = 0;
  for (std::uint64_t count = 0; static_cast<double>(count) < write_set_count; count += batch_size) {
    std::vector<std::string> batch(batch_size);
    std::ranges::generate(batch, [&] { return workload.make_scan_mutations(state.timestamp); });
    std::this_thread::sleep_until(start_time + Seconds(static_cast<double>(count) / rate));
    apply_cpu += apply_batch(*storage, state, batch);
    for (const std::string& mutations : batch) {
      log_size += static_cast<double>(mutations.size());
    }
    reads.due_write_count = count / node_count;
    while (reads.write_count + 10'000 < reads.due_write_count) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  }
  const Seconds elapsed = SteadyClock::now() - start_time;
  readers.clear();
  const StorageStatistics statistics = storage->get_statistics();
  const auto own_write_count = static_cast<double>(reads.write_count);
  fmt::print(
      "get_absent_us={:.2f} get_present_us={:.2f} scan_us={:.2f} reads_per_own_write={:.3f} ",
      reads.absent_time / own_write_count, reads.present_time / own_write_count,
      reads.scan_time * writes_per_group / scans_per_group / own_write_count,
      (read_io_counter("syscr:") - initial_read_count) / own_write_count);
  fmt::print(
      "apply_us={:.2f} background_us={:.2f} written_per_log_byte={:.1f} per_second={:.0f} "
      "stall_s={:.1f} "
      "disk_mib={} memory_mib={}\n",
      apply_cpu / write_set_count,
      (get_other_threads_cpu() - initial_background_cpu - reads.thread_time) / write_set_count,
      (read_io_counter("wchar:") - initial_written_byte_count) / log_size,
      write_set_count / elapsed.count(),
      Seconds(statistics.stall_duration - initial_stall_duration).count(),
      statistics.disk_byte_count >> 20U, statistics.memory_byte_count >> 20U);
}

int run_benchmark(int argument_count, char** arguments) {
  DiskStorageOptions options{
      .memory_budget = std::size_t{4} << 30U,
      .key_prefix_rule = {
          "benchmark",
          [](std::string_view key) { return key.size() < key_prefix_size ? 0 : key_prefix_size; },
          [](std::string_view key) -> std::size_t { return is_valid_key(key) ? 1 : 0; }}};
  double write_set_count = 15e6;
  double rate = 1e9;
  CLI::App app;
  app.add_option("directory", options.directory)->required()->check(CLI::NonexistentPath);
  app.add_option("--writes", write_set_count, "Write-sets to apply");
  app.add_option("--rate", rate, "Write-sets per second, at most");
  app.add_option("--parcels", parcel_count);
  app.add_option("--events-per-parcel", events_per_parcel, "Loaded first; 12 is the full size");
  app.add_option("--memory", options.memory_budget)->transform(CLI::AsSizeValue(false));
  app.add_option("--page-cache", options.page_cache_size)->transform(CLI::AsSizeValue(false));
  CLI11_PARSE(app, argument_count, arguments);
  measure_certification();
  measure_storage(options, write_set_count, rate);
  std::filesystem::remove_all(options.directory);
  return 0;
}

}  // namespace
}  // namespace quorate

int main(int argument_count, char** arguments) {
  return quorate::run_benchmark(argument_count, arguments);
}
