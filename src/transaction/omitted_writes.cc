// How a commit leaves out writes that cancel each other.

#include <utility>

#include "transaction/transaction_state.h"

namespace quorate {

void Transaction::visit_catalog_writes(const std::function<void(const Mutation&)>& visit) const {
  const WriteBuffer& writes = state_->writes;
  for (auto reader = writes.get_index().read_entries(); const auto entry = reader.read_next();) {
    if (!entry->key.starts_with(catalog_key_prefix)) {
      break;
    }
    if (entry->latest_write != nullptr) {
      visit(entry->get_mutation());
    }
  }
}

void Transaction::omit_writes(KeyIntervalSet keys) {
  state_->writes.omit_keys(std::move(keys));
}

}  // namespace quorate
