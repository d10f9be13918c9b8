#include "sql/session/settings/settings_memory.h"

#include <utility>

#include <fmt/format.h>

#include "sql/types/sql_error.h"

namespace quorate::sql {

std::size_t estimate_settings_size(const Settings& settings) {
  constexpr std::size_t map_node_size = (4 * sizeof(void*)) + (2 * sizeof(std::string));
  std::size_t size = settings.search_path.size() * sizeof(std::string);
  for (const auto& [name, value] : settings.values) {
    size += map_node_size + name.size() + value.size();
  }
  return size;
}

std::shared_ptr<const Settings> charge_settings(NodeMemory& memory,
                                                std::shared_ptr<const Settings> settings) {
  const std::size_t size = estimate_settings_size(*settings);
  if (size <= uncharged_settings_size) {
    return settings;
  }
  memory.settings.used_byte_count += size;
  const Settings* pointer = settings.get();
  return {pointer, [&memory, size, owner = std::move(settings)](const Settings*) {
            memory.settings.used_byte_count -= size;
          }};
}

void check_settings_growth(const NodeMemory& memory, const Settings& settings,
                           std::size_t byte_count) {
  const QueryMemoryPool& pool = memory.settings;
  if (estimate_settings_size(settings) + byte_count > uncharged_settings_size &&
      pool.used_byte_count + byte_count > pool.capacity) {
    throw SqlError(SqlState::out_of_memory, "out of memory for custom parameters")
        .with_detail(fmt::format("Those of all sessions may take {} bytes.", pool.capacity))
        .with_hint("Reset some, or store large values in a table.");
  }
}

}  // namespace quorate::sql
