#include "sql/expression/execution_state.h"

namespace quorate::sql {

const ValueSet& ExecutionState::get_element_set(std::uint32_t cache_index,
                                                std::span<const Value> elements) {
  return element_sets_.try_emplace(cache_index, elements.begin(), elements.end()).first->second;
}

}  // namespace quorate::sql
