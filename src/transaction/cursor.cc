#include <algorithm>
#include <utility>

#include "common/assert.h"
#include "storage/overlay_iterator.h"
#include "transaction/snapshot_reads.h"
#include "transaction/transaction_state.h"

namespace quorate {

Cursor::State::~State() {
  if (transaction != nullptr) {
    record_passed_range();
    auto& cursors = transaction->cursors;
    cursors.erase(std::ranges::find(cursors, this));
  }
}

void Cursor::State::record_passed_range() const {
  if (read_set == nullptr || !is_started) {
    return;
  }
  CertifiedRead read{ReadKind::range, begin, end};
  std::string successor;
  if (current_row != nullptr && direction == ScanDirection::forward) {
    read.range_end = successor.append(current_row->key).append(1, '\0');
  } else if (current_row != nullptr) {
    read.key = current_row->key;
  }
  read_set->add(read);
}

void Cursor::State::open_rows(KeyRange range) {
  rows = transaction->snapshot->scan(range, direction);
  snapshot = transaction->snapshot;
  if (auto written_rows = transaction->writes.scan(range, direction, write_position)) {
    transaction->has_command_read_writes = true;
    rows = make_overlay_iterator(std::move(written_rows), std::move(rows), direction,
                                 transaction->get_write_expiry_time(visibility));
  }
}

Cursor::Cursor(std::unique_ptr<State> state) : state_(std::move(state)) {}
Cursor::Cursor(Cursor&&) noexcept = default;
Cursor& Cursor::operator=(Cursor&&) noexcept = default;
Cursor::~Cursor() = default;

bool Cursor::next() {
  State& state = *state_;
  QUORATE_ASSERT(state.transaction != nullptr, "cursor is used after its transaction ended");
  if (state.is_started && state.current_row == nullptr) {
    return false;
  }
  // The advance has validated the passed range, so the cursor might as well have started there.
  if (state.snapshot != state.transaction->snapshot && state.read_set != nullptr) [[unlikely]] {
    KeyInterval remaining{state.begin, state.end};
    if (const StoredRow* row = std::exchange(state.current_row, nullptr)) {
      if (state.direction == ScanDirection::forward) {
        remaining.begin.assign(row->key).push_back('\0');
      } else {
        remaining.end = row->key;
      }
    }
    state.open_rows({remaining.begin, remaining.end});
  }
  state.is_started = true;
  RowVersion version;
  while (!version.is_present()) {
    // If the read throws, the previous row is no longer valid.
    state.current_row = nullptr;
    state.current_row = read_next_row(*state.rows, state.transaction->client);
    if (state.current_row == nullptr) {
      return false;
    }
    version = state.transaction->observe_deadline(state.current_row->key,
                                                  state.current_row->version, state.read_set);
  }
  key_ = state.current_row->key;
  value_ = state.current_row->value;
  expiry_ = version.expiry;
  return true;
}

SequenceNumber Cursor::get_sequence_number() const {
  return state_->current_row->version.sequence_number;
}

}  // namespace quorate
