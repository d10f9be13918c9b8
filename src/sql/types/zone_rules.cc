#include "sql/types/zone_rules.h"

#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <map>
#include <memory>
#include <mutex>

#include <absl/container/flat_hash_map.h>
#include <absl/time/internal/cctz/include/cctz/zone_info_source.h>
#include <fmt/format.h>

namespace quorate::sql {
namespace {

using absl::time_internal::cctz::ZoneInfoSource;

// Set while parse_zone_rules() has Abseil load it.
thread_local const std::string* loading_definition = nullptr;

class DefinitionSource final : public ZoneInfoSource {
 public:
  explicit DefinitionSource(std::string_view definition) : remaining_(definition) {}

  std::size_t Read(void* destination, std::size_t size) override {
    const std::size_t copied_size = remaining_.copy(static_cast<char*>(destination), size);
    remaining_.remove_prefix(copied_size);
    return copied_size;
  }
  int Skip(std::size_t size) override {
    remaining_.remove_prefix(std::min(size, remaining_.size()));
    return 0;
  }

 private:
  std::string_view remaining_;
};

std::unique_ptr<ZoneInfoSource> open_zone_source(
    const std::string& name,
    const std::function<std::unique_ptr<ZoneInfoSource>(const std::string&)>& open_file) {
  return loading_definition != nullptr ? std::make_unique<DefinitionSource>(*loading_definition)
                                       : open_file(name);
}

// Whether `other` has the offset of `zone` on both sides of each of its transitions.
bool agrees_at_transitions(absl::TimeZone zone, absl::TimeZone other) {
  absl::TimeZone::CivilTransition transition;
  for (absl::Time time = absl::InfinitePast(); zone.NextTransition(time, &transition);) {
    time = std::max(zone.At(transition.to).trans, time + absl::Seconds(1));
    for (const absl::Time instant : {time - absl::Seconds(1), time}) {
      if (zone.At(instant).offset != other.At(instant).offset) {
        return false;
      }
    }
  }
  return true;
}

}  // namespace

bool ZoneRules::has_same_offsets(const ZoneRules& other) const {
  return this == &other ||
         (zone.At(absl::UnixEpoch()).offset == other.zone.At(absl::UnixEpoch()).offset &&
          agrees_at_transitions(zone, other.zone) && agrees_at_transitions(other.zone, zone));
}

const ZoneRules* find_host_zone_rules(const std::string& name) {
  static std::mutex mutex;
  static auto& rules_by_name = *new std::map<std::string, const ZoneRules*>();
  const std::lock_guard lock(mutex);
  const ZoneRules*& rules = rules_by_name[name];
  if (rules == nullptr) {
    const char* directory = std::getenv("TZDIR");  // NOLINT(concurrency-mt-unsafe): never set.
    std::ifstream file(std::filesystem::path(directory != nullptr && *directory != '\0'
                                                 ? directory
                                                 : "/usr/share/zoneinfo") /
                       name);
    rules = parse_zone_rules(std::string(std::istreambuf_iterator(file), {}));
  }
  return rules;
}

const ZoneRules* parse_zone_rules(std::string_view definition) {
  static std::mutex mutex;
  // Each key is the definition of its value.
  static auto& cache = *new absl::flat_hash_map<std::string_view, std::unique_ptr<ZoneRules>>();
  static std::uint64_t load_count = 0;
  const std::lock_guard lock(mutex);
  if (const auto found = cache.find(definition); found != cache.end()) {
    return found->second.get();
  }
  if (!definition.starts_with("TZif")) {
    return nullptr;
  }
  auto rules = std::make_unique<ZoneRules>(ZoneRules{.definition = std::string(definition)});
  loading_definition = &rules->definition;
  // Abseil loads each name once.
  const bool is_loaded = absl::LoadTimeZone(fmt::format("rules-{}", ++load_count), &rules->zone);
  loading_definition = nullptr;
  const std::string_view key = rules->definition;
  return is_loaded ? cache.emplace(key, std::move(rules)).first->second.get() : nullptr;
}

}  // namespace quorate::sql

// Abseil's extension point for zone data that is not in a file.
absl::time_internal::cctz_extension::ZoneInfoSourceFactory
    absl::time_internal::cctz_extension::zone_info_source_factory = quorate::sql::open_zone_source;
