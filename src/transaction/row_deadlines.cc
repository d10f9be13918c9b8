// How a transaction certifies the deadlines of rows, and changes them.

#include <algorithm>
#include <vector>

#include "runtime/fiber.h"
#include "transaction/transaction_state.h"

namespace quorate {
namespace {

void certify_expiry(const Snapshot& snapshot, WallTime deadline, ReadSet* read_set,
                    bool is_own_write) {
  if (read_set == nullptr || deadline == no_expiry) {
    return;
  }
  if (snapshot.get_expiry_pause_time() != no_expiry) {
    read_set->add({.key = expiry_pause_key});
  } else if (is_own_write) {
    read_set->add_write_expiry(deadline);
  } else {
    read_set->add_expiry(deadline);
  }
}

// Skips removals. `visit` may write.
void visit_written_rows(const WriteBuffer& writes, KeyRange range, const auto& visit) {
  if (const auto rows = writes.scan(range, ScanDirection::forward, writes.get_position())) {
    for (; const StoredRow* row = rows->read_next(); yield_if_time_slice_expired()) {
      if (row->version.is_present()) {
        visit(*row);
      }
    }
  }
}

}  // namespace

RowVersion Transaction::State::observe_deadline(std::string_view key, RowVersion version,
                                                ReadSet* read_set) const {
  const bool is_own_write = version.sequence_number == uncommitted_version;
  if (!is_own_write || !expiry_deferral_position) {
    certify_expiry(*snapshot, version.expiry, read_set, is_own_write);
  }
  // change_ttl() has converted the transaction's own rows.
  if (!version.is_present() || is_own_write) {
    return version;
  }
  for (const UncommittedTtlChange& uncommitted : ttl_changes) {
    if (key.starts_with(uncommitted.prefix)) {
      version.expiry = uncommitted.change.convert_deadline(version.expiry);
    }
  }
  return version;
}

void Transaction::certify_deadline(WallTime deadline) {
  certify_expiry(*state_->snapshot, deadline, &state_->reads, /*is_own_write=*/true);
}

void Transaction::defer_expiry() {
  State& state = *state_;
  if (state.expiry_deferral_position) {
    return;
  }
  // The transaction may have relied on the absence of these rows.
  visit_written_rows(state.writes, {first_row_key, key_space_end}, [&](const StoredRow& row) {
    if (!row.version.is_live_at(state.snapshot->get_expiry_time())) {
      remove(row.key);
    }
  });
  state.expiry_deferral_position = state.writes.get_position();
}

void Transaction::change_ttl(std::string_view prefix, const TtlChange& change) {
  State& state = *state_;
  defer_expiry();
  // Storage converts only the rows of earlier commits.
  visit_written_rows(state.writes, {prefix, get_prefix_end(prefix)}, [&](const StoredRow& row) {
    const WallTime deadline = change.convert_deadline(row.version.expiry);
    put(row.key, row.value, deadline);
    if (change.requires_live_writes) {
      certify_deadline(deadline);
    }
  });
  const bool is_continuation =
      std::ranges::count(state.ttl_changes, prefix, &State::UncommittedTtlChange::prefix) != 0;
  put(make_ttl_change_key(prefix, get_snapshot_sequence_number(),
                          static_cast<std::uint32_t>(state.ttl_changes.size())),
      encode_ttl_change(change, is_continuation));
  state.ttl_changes.push_back({std::string(prefix), change, state.writes.get_position()});
}

void Transaction::repeat_ttl_changes(std::string_view source_prefix, std::string_view prefix) {
  for (const State::UncommittedTtlChange& uncommitted : std::vector(state_->ttl_changes)) {
    if (uncommitted.prefix == source_prefix) {
      change_ttl(prefix, uncommitted.change);
    }
  }
}

}  // namespace quorate
