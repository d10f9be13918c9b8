// Runs one of five nodes' share of evening-sort against storage alone: it applies every write, and
// reads for a fifth of them. Also measures certification. See --help.

#include <atomic>
#include <ctime>
#include <fstream>
#include <mutex>
#include <thread>

#include <CLI/CLI.hpp>
#include <unistd.h>

#include "benchmark_workload.h"
#include "certification/conflict_index.h"
#include "certification/write_set.h"
#include "common/assert.h"
#include "common/file_system.h"
#include "storage/disk_storage.h"
#include "storage/nonblocking_scope.h"

namespace quorate {
namespace {

using SteadyClock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

// The node reads for one write in this many.
std::uint64_t node_count = 5;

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

// Returns the CPU time of the call to apply().
double apply_batch(Storage& storage, StorageState& state, const std::vector<std::string>& batch) {
  state.timestamp += batch_interval;
  std::vector<CommittedMutations> commits;
  for (const std::string& mutations : batch) {
    state.position.sequence_number = state.position.sequence_number + 1;
    commits.push_back({state.position.sequence_number, mutations});
  }
  return measure_cpu_microseconds([&] {
    const absl::Status status = storage.apply_commits(commits, state);
    QUORATE_ASSERT(status.ok(), "apply failed: {}", status.ToString());
  });
}

void wait_until_idle(Storage& storage) {
  storage.flush_commits().IgnoreError();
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
                                  workload.make_value(parcel_value_size)});
    }
    apply_batch(storage, state, {mutations});
  }
  wait_until_idle(storage);
}

// Thread-safe.
class LatencyRecorder {
 public:
  void record_latency(SteadyClock::time_point start_time) {
    const Seconds latency = SteadyClock::now() - start_time;
    const std::scoped_lock lock(mutex_);
    milliseconds_.push_back(static_cast<float>(latency.count() * 1e3));
  }
  // p50, p99, p99.9 and the maximum since the last call, in milliseconds.
  std::string take_percentiles() {
    std::unique_lock lock(mutex_);
    std::vector<float> values = std::exchange(milliseconds_, {0});
    lock.unlock();
    std::ranges::sort(values);
    return fmt::format("{:.2f}/{:.1f}/{:.1f}/{:.0f}", values[values.size() / 2],
                       values[values.size() * 99 / 100], values[values.size() * 999 / 1000],
                       values.back());
  }

 private:
  std::mutex mutex_;
  std::vector<float> milliseconds_{0};
};

LatencyRecorder read_latencies;
LatencyRecorder sync_latencies;
thread_local std::uint64_t thread_read_count = 0;

void read_and_count(std::span<FileRead> reads) {
  for (FileRead& read : reads) {
    const auto start_time = SteadyClock::now();
    read.result = pread(read.descriptor, read.buffer.data(), read.buffer.size(),
                        static_cast<off_t>(read.offset));
    read_latencies.record_latency(start_time);
    ++thread_read_count;
  }
}

// Overwrites and syncs a file at the rate of the log, to show how storage's I/O delays commits.
void run_log_writer(const std::stop_token& stop_token, const std::filesystem::path& directory) {
  constexpr std::size_t file_size = std::size_t{64} << 20U;
  const auto file_system = open_posix_file_system(directory).value();
  const auto file = file_system->open_file("log", OpenMode::create_if_missing).value();
  const std::string batch(std::size_t{16} << 10U, 'b');
  for (std::size_t offset = 0; !stop_token.stop_requested(); offset += batch.size()) {
    const auto start_time = SteadyClock::now();
    QUORATE_ASSERT(file->write_bytes(offset % file_size, batch).ok() && file->sync().ok(),
                   "cannot write the log at offset={}", offset);
    sync_latencies.record_latency(start_time);
    std::this_thread::sleep_until(start_time + batch_interval);
  }
}

// Of one kind of operation, summed over all readers.
struct OperationCosts {
  const char* name;
  // Per writes_per_group writes.
  int count_per_group;
  std::atomic<double> cpu_microseconds = 0;
  std::atomic<std::uint64_t> read_count = 0;
};

constexpr int writes_per_group = 20;

// A scan reads an absent event and a parcel. Reroutes and look-ups read a parcel and its events.
struct ReadProgress {
  std::atomic<std::uint64_t> due_write_count = 0;
  std::atomic<std::uint64_t> write_count = 0;
  OperationCosts absent_key{"absent", 19};
  OperationCosts parcel{"parcel", 22};
  OperationCosts scan{"scan", 3};
};

void run_reader(const std::stop_token& stop_token, const Storage& storage, std::uint64_t seed,
                ReadProgress& progress) {
  Workload workload(seed);
  std::string value;
  const NonblockingScope scope(read_and_count);
  while (!stop_token.stop_requested()) {
    if (progress.write_count >= progress.due_write_count) {
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
      continue;
    }
    progress.write_count += writes_per_group;
    const auto snapshot = storage.get_snapshot();
    const auto repeat = [&](OperationCosts& costs, const auto& read) {
      costs.cpu_microseconds += measure_cpu_microseconds([&] {
        for (int count = 0; count < costs.count_per_group; ++count) {
          read(workload.choose_parcel());
        }
      });
      costs.read_count += std::exchange(thread_read_count, 0);
    };
    repeat(progress.absent_key, [&](std::uint64_t parcel) {
      QUORATE_ASSERT(!snapshot->get_value(workload.make_event_key(parcel), nullptr)->is_present(),
                     "a new event of parcel={} exists", parcel);
    });
    repeat(progress.parcel, [&](std::uint64_t parcel) {
      QUORATE_ASSERT(snapshot->get_value(Workload::make_key('p', parcel), &value)->is_present(),
                     "parcel={} is missing", parcel);
    });
    repeat(progress.scan, [&](std::uint64_t parcel) {
      const std::string prefix = Workload::make_key('e', parcel);
      const auto rows = snapshot->scan_range({prefix, prefix + '\xFF'}, ScanDirection::forward);
      while (rows->read_next() != nullptr || absl::IsUnavailable(rows->get_status())) {
      }
    });
  }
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
        if (index.certify_write_set(write_set.read_set, write_set.mutations, {}).kind ==
            VerdictKind::commit) {
          index.record_mutations(write_set.mutations, SequenceNumber{++last});
        }
      }
    });
  }
  fmt::print("certify_us={:.2f} window={}\n", time / write_set_count,
             last - index.get_horizon().value);
}

std::int64_t read_resident_size() {
  std::int64_t mapped_page_count = 0;
  std::int64_t resident_page_count = 0;
  std::int64_t file_page_count = 0;
  std::ifstream("/proc/self/statm") >> mapped_page_count >> resident_page_count >> file_page_count;
  return (resident_page_count - file_page_count) * sysconf(_SC_PAGESIZE);
}

// Of the threads that flush and merge.
double read_background_cpu_microseconds() {
  double nanoseconds = 0;
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string name;
    double thread_nanoseconds = 0;
    std::ifstream(thread.path() / "comm") >> name;
    std::ifstream(thread.path() / "schedstat") >> thread_nanoseconds;
    nanoseconds += name.starts_with("storage-") ? thread_nanoseconds : 0;
  }
  return nanoseconds / 1e3;
}

// Prints one line.
void measure_interval(Storage& storage, StorageState& state, Workload& workload,
                      double write_set_count, double rate) {
  const double initial_background_cpu = read_background_cpu_microseconds();
  const StorageStatistics initial = storage.get_statistics();
  ReadProgress reads;
  std::vector<std::jthread> readers(16);
  for (std::uint64_t seed = state.position.sequence_number.value; std::jthread & reader : readers) {
    reader = std::jthread(run_reader, std::cref(storage), ++seed, std::ref(reads));
  }
  double log_size = 0;
  const auto start_time = SteadyClock::now();
  double apply_cpu = 0;
  std::uint64_t max_disk_size = 0;
  for (std::uint64_t count = 0; static_cast<double>(count) < write_set_count; count += batch_size) {
    std::vector<std::string> batch(batch_size);
    std::ranges::generate(batch, [&] { return workload.make_scan_mutations(state.timestamp); });
    std::this_thread::sleep_until(start_time + Seconds(static_cast<double>(count) / rate));
    apply_cpu += apply_batch(storage, state, batch);
    for (const std::string& mutations : batch) {
      log_size += static_cast<double>(mutations.size());
    }
    reads.due_write_count = count / node_count;
    while (reads.write_count + 10'000 < reads.due_write_count) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    if (count % (100 * batch_size) == 0) {
      max_disk_size = std::max(max_disk_size, storage.get_statistics().disk_byte_count);
    }
  }
  const Seconds elapsed = SteadyClock::now() - start_time;
  readers.clear();
  const StorageStatistics statistics = storage.get_statistics();
  const auto own_write_count = static_cast<double>(reads.write_count);
  fmt::print("reads_per_own_write={:.3f} ",
             static_cast<double>(statistics.read_count - initial.read_count) / own_write_count);
  for (const OperationCosts* costs : {&reads.absent_key, &reads.parcel, &reads.scan}) {
    fmt::print(
        "{0}_reads={1:.3f} {0}_us={2:.1f} ", costs->name,
        static_cast<double>(costs->read_count) / own_write_count,
        costs->cpu_microseconds * writes_per_group / costs->count_per_group / own_write_count);
  }
  fmt::print(
      "apply_us={:.2f} background_us={:.2f} written_per_log_byte={:.2f} per_second={:.0f} "
      "stall_s={:.1f} max_disk_mib={} resident_mib={} read_ms={} sync_ms={}\n",
      apply_cpu / write_set_count,
      (read_background_cpu_microseconds() - initial_background_cpu) / write_set_count,
      static_cast<double>(statistics.written_byte_count - initial.written_byte_count) / log_size,
      write_set_count / elapsed.count(),
      Seconds(statistics.stall_duration - initial.stall_duration).count(), max_disk_size >> 20U,
      read_resident_size() / (1 << 20U), read_latencies.take_percentiles(),
      sync_latencies.take_percentiles());
  std::fflush(stdout);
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
  int interval_count = 1;
  bool writes_log = false;
  std::int64_t process_memory_limit = 0;
  CLI::App app;
  app.add_option("directory", options.directory)->required()->check(CLI::NonexistentPath);
  app.add_option("--writes", write_set_count, "Write-sets to apply in each interval");
  app.add_option("--intervals", interval_count, "Each is reported on a line");
  app.add_option("--nodes", node_count, "The nodes that share the reads");
  app.add_flag("--log", writes_log, "Also write and sync a file as the log would");
  app.add_option("--rate", rate, "Write-sets per second, at most");
  app.add_option("--parcels", parcel_count);
  app.add_option("--events-per-parcel", events_per_parcel, "Loaded first; 12 is the full size");
  app.add_option("--memory", options.memory_budget)->transform(CLI::AsSizeValue(false));
  app.add_option("--page-cache", options.page_cache_size)->transform(CLI::AsSizeValue(false));
  app.add_option("--process-memory", process_memory_limit, "The caches adapt to this resident size")
      ->transform(CLI::AsSizeValue(false));
  CLI11_PARSE(app, argument_count, arguments);
  if (process_memory_limit > 0) {
    options.measure_free_memory = [=] { return process_memory_limit - read_resident_size(); };
  }
  measure_certification();
  {
    const std::unique_ptr<Storage> storage = open_disk_storage(options).value();
    Workload workload(1);
    StorageState state;
    load_parcels(*storage, state, workload);
    const std::jthread log_writer =
        writes_log ? std::jthread(run_log_writer, options.directory / "log") : std::jthread();
    for (int index = 0; index < interval_count; ++index) {
      measure_interval(*storage, state, workload, write_set_count, rate);
    }
  }
  std::filesystem::remove_all(options.directory);
  return 0;
}

}  // namespace
}  // namespace quorate

int main(int argument_count, char** arguments) {
  return quorate::run_benchmark(argument_count, arguments);
}
