// How a transaction certifies the deadlines of rows, and changes them.

#include <algorithm>

#include "transaction/transaction_state.h"

namespace quorate {

RowVersion Transaction::State::observe_deadline(std::string_view key, RowVersion version,
                                                ReadSet* read_set) const {
  const auto certify_deadline = [&] {
    if (read_set == nullptr || version.expiry == no_expiry) {
      return;
    }
    if (snapshot->get_expiry_pause_time() == no_expiry) {
      read_set->add_expiry(version.expiry);
    } else {
      read_set->add({.key = expiry_pause_key});
    }
  };
  certify_deadline();
  // change_ttl() has converted the transaction's own rows.
  if (!version.is_present() || version.sequence_number == uncommitted_version) {
    return version;
  }
  for (const UncommittedTtlChange& uncommitted : ttl_changes) {
    if (key.starts_with(uncommitted.prefix)) {
      version.expiry = uncommitted.change.convert_deadline(version.expiry);
      if (!version.is_live_at(snapshot->get_expiry_time())) {
        return {};
      }
      certify_deadline();
    }
  }
  return version;
}

void Transaction::change_ttl(std::string_view prefix, const TtlChange& change) {
  State& state = *state_;
  // Storage converts only the rows of earlier commits.
  if (const auto rows = state.writes.scan({prefix, get_prefix_end(prefix)}, ScanDirection::forward,
                                          state.writes.get_position())) {
    while (const StoredRow* row = rows->read_next()) {
      if (row->version.is_live_at(state.snapshot->get_expiry_time())) {
        put(row->key, row->value, change.convert_deadline(row->version.expiry));
      }
    }
  }
  put(make_ttl_change_key(prefix, get_snapshot_sequence_number(),
                          static_cast<std::uint32_t>(state.ttl_changes.size())),
      encode(change));
  state.ttl_changes.push_back({std::string(prefix), change, state.writes.get_position()});
}

}  // namespace quorate
