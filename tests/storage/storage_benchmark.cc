// Measures certification, apply, background work and reads on the rows of evening-sort's scan.
// Usage: storage_benchmark NEW_DIRECTORY [WRITE_SET_COUNT [WRITE_SETS_PER_SECOND [MEMORY_MIB
//        [PARCEL_COUNT]]]]

#include <atomic>
#include <cmath>
#include <ctime>
#include <fstream>
#include <random>
#include <thread>

#include "certification/conflict_index.h"
#include "certification/write_set.h"
#include "common/assert.h"
#include "storage/disk_storage.h"

namespace quorate {
namespace {

using SteadyClock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

std::uint64_t parcel_count = 10'000'000;
constexpr std::size_t batch_size = 64;
// The log's clock advances as it would at 150,000 write-sets per second.
constexpr Duration batch_interval{batch_size * 1'000'000 / 150'000};
constexpr Duration event_lifetime = std::chrono::seconds(30);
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

double get_written_byte_count() {
  std::ifstream counters("/proc/self/io");
  std::string name;
  double value = 0;
  while (counters >> name >> value && name != "wchar:") {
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
                                  timestamp + event_lifetime});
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
    for (const std::uint64_t end = parcel + 5000; parcel < end; ++parcel) {
      append_mutation(mutations, {MutationKind::put, Workload::make_key('p', parcel),
                                  workload.make_value(192)});
    }
    apply_batch(storage, state, {mutations});
  }
  wait_until_idle(storage);
}

// Returns the thread's CPU time.
double measure_reads(const Storage& storage, const std::atomic<bool>& is_done) {
  constexpr int group_size = 20;
  Workload workload(2);
  std::string value;
  double absent_time = 0;
  double present_time = 0;
  double scan_time = 0;
  double read_count = 0;
  for (; !is_done; read_count += group_size) {
    const auto snapshot = storage.get_snapshot();
    const auto repeat = [&](int count, const auto& read) {
      return measure_cpu_microseconds([&] {
        while (count-- > 0) {
          read(workload.choose_parcel());
        }
      });
    };
    absent_time += repeat(group_size, [&](std::uint64_t parcel) {
      QUORATE_ASSERT(!snapshot->get(workload.make_event_key(parcel), nullptr)->is_present(),
                     "a new event of parcel={} exists", parcel);
    });
    present_time += repeat(group_size, [&](std::uint64_t parcel) {
      QUORATE_ASSERT(snapshot->get(Workload::make_key('p', parcel), &value)->is_present(),
                     "parcel={} is missing", parcel);
    });
    scan_time += repeat(group_size / 5, [&](std::uint64_t parcel) {
      const std::string prefix = Workload::make_key('e', parcel);
      const auto rows = snapshot->scan({prefix, prefix + '\xFF'}, ScanDirection::forward);
      while (rows->read_next() != nullptr) {
      }
    });
  }
  fmt::print("get_absent_us={:.2f} get_present_us={:.2f} scan_us={:.2f} ", absent_time / read_count,
             present_time / read_count, scan_time * 5 / read_count);
  return get_cpu_microseconds();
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
  const double initial_written_byte_count = get_written_byte_count();
  const Duration initial_stall_duration = storage->get_statistics().stall_duration;
  std::atomic<bool> is_done = false;
  double reader_cpu = 0;
  std::thread reader([&] { reader_cpu = measure_reads(*storage, is_done); });
  const auto start_time = SteadyClock::now();
  double apply_cpu = 0;
  for (std::uint64_t count = 0; static_cast<double>(count) < write_set_count; count += batch_size) {
    std::vector<std::string> batch(batch_size);
    std::ranges::generate(batch, [&] { return workload.make_scan_mutations(state.timestamp); });
    std::this_thread::sleep_until(start_time + Seconds(static_cast<double>(count) / rate));
    apply_cpu += apply_batch(*storage, state, batch);
  }
  const Seconds elapsed = SteadyClock::now() - start_time;
  is_done = true;
  reader.join();
  wait_until_idle(*storage);
  const StorageStatistics statistics = storage->get_statistics();
  fmt::print(
      "apply_us={:.2f} background_us={:.2f} written_bytes={:.0f} per_second={:.0f} stall_s={:.1f} "
      "disk_mib={}\n",
      apply_cpu / write_set_count,
      (get_other_threads_cpu() - initial_background_cpu - reader_cpu) / write_set_count,
      (get_written_byte_count() - initial_written_byte_count) / write_set_count,
      write_set_count / elapsed.count(),
      Seconds(statistics.stall_duration - initial_stall_duration).count(),
      statistics.disk_byte_count >> 20U);
}

}  // namespace
}  // namespace quorate

int main(int argument_count, char** arguments) {
  if (argument_count < 2 || std::filesystem::exists(arguments[1])) {
    fmt::print(stderr,
               "usage: storage_benchmark NEW_DIRECTORY [WRITE_SET_COUNT [WRITE_SETS_PER_SECOND "
               "[MEMORY_MIB [PARCEL_COUNT]]]]\n");
    return 2;
  }
  const auto get_argument = [&](int index, double default_value) {
    return index < argument_count ? std::stod(arguments[index]) : default_value;
  };
  quorate::parcel_count = static_cast<std::uint64_t>(get_argument(5, 10e6));
  quorate::measure_certification();
  quorate::measure_storage({.directory = arguments[1],
                            .memory_budget = static_cast<std::size_t>(get_argument(4, 4096)) << 20U,
                            .key_prefix_rule = {"benchmark",
                                                [](std::string_view key) {
                                                  return key.size() < quorate::key_prefix_size
                                                             ? 0
                                                             : quorate::key_prefix_size;
                                                }}},
                           get_argument(2, 15e6), get_argument(3, 1e9));
  std::filesystem::remove_all(arguments[1]);
}
