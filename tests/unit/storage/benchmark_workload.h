#pragma once

// The rows and write-sets of evening-sort, with the sizes that the SQL layer gives them.

#include <algorithm>
#include <cmath>
#include <cstring>
#include <random>
#include <string>
#include <vector>

#include "common/mutation.h"

namespace quorate {

inline std::uint64_t parcel_count = 10'000'000;
inline std::uint64_t events_per_parcel = 0;
inline constexpr std::size_t batch_size = 64;
// The log's clock advances as it would at 60,000 write-sets per second.
inline constexpr Duration batch_interval{batch_size * 1'000'000 / 60'000};
// A table byte and a parcel.
inline constexpr std::size_t key_prefix_size = 5;
inline constexpr std::size_t parcel_value_size = 182;
inline constexpr std::size_t event_value_size = 12;

// The loaded events expire as fast as others arrive.
inline Duration get_event_lifetime() {
  return std::max<Duration>(std::chrono::seconds(30),
                            batch_interval * (parcel_count * events_per_parcel / batch_size));
}

inline void append_big_endian(std::string& key, std::uint64_t number, int size) {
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
    append_big_endian(key, 0xA1'0000 + random_() % 9000, 3);
    append_big_endian(key, 0xA667'0000'0000'0000 + (random_() >> 28U), 8);
    return key;
  }
  std::string make_value(std::size_t size) {
    std::string value(size + 8, '\0');
    for (std::size_t offset = 0; offset < size; offset += 8) {
      const std::uint64_t letters = (random_() & 0x0F0F0F0F0F0F0F0FU) + 0x6161616161616161U;
      std::memcpy(&value[offset], &letters, sizeof(letters));
    }
    value.resize(size);
    return value;
  }
  void append_loaded_events(std::string& mutations, std::uint64_t parcel, WallTime timestamp) {
    std::vector<std::string> keys(events_per_parcel);
    std::ranges::generate(keys, [&] { return make_event_key(parcel); });
    std::ranges::sort(keys);
    for (const std::string& key : keys) {
      append_mutation(mutations, {MutationKind::put, key, make_value(event_value_size),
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
      append_mutation(mutations, {MutationKind::put, make_event_key(parcel),
                                  make_value(event_value_size), timestamp + get_event_lifetime()});
    }
    append_mutation(mutations,
                    {MutationKind::put, make_key('p', parcel), make_value(parcel_value_size)});
    return mutations;
  }

 private:
  std::mt19937_64 random_;
};

}  // namespace quorate
