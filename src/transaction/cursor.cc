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

Cursor Transaction::scan(KeyRange range, ScanDirection direction, ReadMode mode) {
  State& state = *state_;
  state.locks.get_implicit_locks().observe_read(range, mode.intent);
  auto cursor = std::make_unique<Cursor::State>();
  cursor->direction = direction;
  cursor->read_set = state.select_read_set(mode.intent);
  if (cursor->read_set != nullptr) {
    cursor->begin = range.begin;
    cursor->end = range.end;
  }
  cursor->has_view = state.get_view() != nullptr;
  state.cursors.push_back(cursor.get());
  cursor->transaction = &state;
  cursor->snapshot = state.get_visible_snapshot(mode.visibility);
  cursor->rows = cursor->snapshot->scan(range, direction);
  if (auto written_rows =
          state.writes.scan(range, direction, state.get_visible_position(mode.visibility))) {
    cursor->rows = make_overlay_iterator(std::move(written_rows), std::move(cursor->rows),
                                         direction, state.get_write_expiry_time(mode.visibility));
  }
  return Cursor(std::move(cursor));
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
  state.is_started = true;
  RowVersion version;
  while (!version.is_present()) {
    // If the read throws, the previous row is no longer valid.
    state.current_row = nullptr;
    state.current_row = read_next_row(*state.rows, state.transaction->client);
    if (state.current_row == nullptr) {
      return false;
    }
    version = state.transaction->deadlines.observe_deadline(
        state.current_row->key, state.current_row->version, state.read_set);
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
