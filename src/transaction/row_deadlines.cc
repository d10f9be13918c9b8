#include "transaction/row_deadlines.h"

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

RowVersion RowDeadlines::observe_deadline(std::string_view key, RowVersion version,
                                          ReadSet* read_set) const {
  const bool is_own_write = version.sequence_number == uncommitted_version;
  if (!is_own_write || !deferral_position_) {
    certify_expiry(*transaction_.snapshot, version.expiry, read_set, is_own_write);
    if (read_set != nullptr && transaction_.is_read_committed() && transaction_.is_in_write()) {
      certify_expiry(*transaction_.snapshot, version.expiry,
                     &transaction_.read_committed->write_deadlines, is_own_write);
    }
  }
  // change_ttl() has converted the transaction's own rows.
  if (!version.is_present() || is_own_write) {
    return version;
  }
  version.expiry = apply_ttl_changes(key, version.expiry);
  return version;
}

WallTime RowDeadlines::apply_ttl_changes(std::string_view key, WallTime deadline) const {
  for (const UncommittedTtlChange& uncommitted : ttl_changes_) {
    if (key.starts_with(uncommitted.prefix)) {
      deadline = uncommitted.change.convert_deadline(deadline);
    }
  }
  return deadline;
}

WallTime RowDeadlines::estimate_lifetime_start() const {
  return std::max(transaction_.snapshot->get_expiry_clock(),
                  transaction_.services.channel->estimate_lifetime_start());
}

void RowDeadlines::certify_deadline(WallTime deadline) {
  earliest_start_time_ = std::min(earliest_start_time_, transaction_.snapshot->get_expiry_clock());
  certify_expiry(*transaction_.snapshot, deadline, &transaction_.reads, /*is_own_write=*/true);
}

void RowDeadlines::adopt_rows(std::string_view prefix, WallTime earliest_deadline,
                              bool requires_live_rows) {
  adopted_deadlines_.emplace_back(prefix, earliest_deadline);
  if (requires_live_rows) {
    // A write expiry would lapse, because no buffered write has that deadline.
    certify_expiry(*transaction_.snapshot, earliest_deadline, &transaction_.reads,
                   /*is_own_write=*/false);
  }
}

void RowDeadlines::defer_expiry() {
  if (deferral_position_) {
    return;
  }
  // The transaction may have relied on the absence of these rows.
  visit_written_rows(transaction_.writes, {first_row_key, key_space_end},
                     [&](const StoredRow& row) {
                       if (!row.version.is_live_at(transaction_.snapshot->get_expiry_time())) {
                         transaction_.add_write({.kind = MutationKind::remove, .key = row.key});
                       }
                     });
  deferral_position_ = transaction_.writes.get_position();
}

void RowDeadlines::change_ttl(std::string_view prefix, const TtlChange& change) {
  defer_expiry();
  // Storage converts only the rows of earlier commits.
  visit_written_rows(
      transaction_.writes, {prefix, get_prefix_end(prefix)}, [&](const StoredRow& row) {
        const WallTime deadline = change.convert_deadline(row.version.expiry);
        transaction_.add_write({MutationKind::put, row.key, row.value, deadline});
        // An older row is a copy that a rewrite has made, and may expire at the commit.
        if (change.requires_live_writes &&
            (change.common_deadline || deadline - change.new_ttl >= earliest_start_time_)) {
          certify_deadline(deadline);
        }
      });
  const bool is_continuation =
      std::ranges::count(ttl_changes_, prefix, &UncommittedTtlChange::prefix) != 0;
  transaction_.add_write({MutationKind::put,
                          make_ttl_change_key(prefix, transaction_.snapshot->get_sequence_number(),
                                              static_cast<std::uint32_t>(ttl_changes_.size())),
                          encode_ttl_change(change, is_continuation)});
  ttl_changes_.push_back({std::string(prefix), change, transaction_.writes.get_position()});
  for (const auto& [adopted_prefix, deadline] : adopted_deadlines_) {
    if (change.requires_live_writes && adopted_prefix == prefix) {
      certify_expiry(*transaction_.snapshot, apply_ttl_changes(prefix, deadline),
                     &transaction_.reads, /*is_own_write=*/false);
    }
  }
}

void RowDeadlines::repeat_ttl_changes(std::string_view source_prefix, std::string_view prefix) {
  for (const UncommittedTtlChange& uncommitted : std::vector(ttl_changes_)) {
    if (uncommitted.prefix == source_prefix) {
      change_ttl(prefix, uncommitted.change);
    }
  }
}

void RowDeadlines::roll_back_to(WritePosition position) {
  std::erase_if(ttl_changes_, [&](const UncommittedTtlChange& change) {
    return change.position.write_count > position.write_count;
  });
  if (deferral_position_.value_or(position).write_count >= position.write_count) {
    deferral_position_.reset();
  }
}

}  // namespace quorate
