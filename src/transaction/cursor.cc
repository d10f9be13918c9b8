#include <algorithm>
#include <utility>

#include "common/assert.h"
#include "storage/overlay_iterator.h"
#include "transaction/direct_workspace.h"
#include "transaction/snapshot_reads.h"
#include "transaction/transaction_state.h"

namespace quorate {

Cursor::State::~State() {
  if (direct != nullptr) {
    record_passed_range();
  } else if (transaction != nullptr) {
    record_passed_range();
    auto& cursors = transaction->cursors;
    cursors.erase(std::ranges::find(cursors, this));
  }
}

void Cursor::State::record_passed_range() const {
  if ((direct != nullptr ? end.empty() : read_set == nullptr) || !is_started) {
    return;
  }
  CertifiedRead read{ReadKind::range, begin, end};
  std::string successor;
  if (current_row != nullptr && direction == ScanDirection::forward) {
    read.range_end = successor.append(current_row->key).append(1, '\0');
  } else if (current_row != nullptr) {
    read.key = current_row->key;
  }
  direct != nullptr ? direct->record_read(read) : read_set->add(read);
}

Cursor Transaction::scan(KeyRange range, ScanDirection direction, ReadMode mode) {
  auto cursor = std::make_unique<Cursor::State>();
  cursor->direction = direction;
  if (DirectWorkspace* direct = state_.direct) {
    if (direct->begin_scan(range, mode)) {
      cursor->begin = range.begin;
      cursor->end = range.end;
    }
    cursor->direct = direct;
    cursor->rows = direct->get_snapshot()->scan(range, direction);
    return Cursor(std::move(cursor));
  }
  State& state = *state_;
  state.locks.get_implicit_locks().observe_read(range, mode.intent);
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
  cursor->write_position = state.get_visible_position(mode.visibility);
  if (auto written_rows = state.writes.scan(range, direction, cursor->write_position)) {
    cursor->rows = make_overlay_iterator(std::move(written_rows), std::move(cursor->rows),
                                         direction, state.get_write_expiry_time(mode.visibility));
  }
  return Cursor(std::move(cursor));
}

Cursor::Cursor(std::unique_ptr<State> state) : state_(std::move(state)), position_(state_.get()) {}
Cursor::Cursor(Cursor&&) noexcept = default;
Cursor& Cursor::operator=(Cursor&&) noexcept = default;
Cursor::~Cursor() = default;

bool Cursor::observe_next_rows() {
  constexpr int batch_size_limit = 256;
  State& state = *state_;
  QUORATE_ASSERT(state.transaction != nullptr || state.direct != nullptr,
                 "cursor is used after its transaction ended");
  if (std::exchange(state.is_started, true) && state.current_row == nullptr) {
    return false;
  }
  if (state.current_row != nullptr && state.current_row + 1 != state.batch_end) {
    ++state.current_row;
  } else {
    // If the read throws, the previous row is no longer valid.
    state.current_row = nullptr;
    state.forget_observed_rows();
    const std::span<const StoredRow> batch = read_next_rows(
        *state.rows, state.max_batch_size,
        state.direct != nullptr ? &state.direct->get_client() : state.transaction->client);
    if (batch.empty()) {
      return false;
    }
    state.max_batch_size =
        static_cast<std::uint16_t>(std::min(2 * state.max_batch_size, batch_size_limit));
    state.current_row = batch.data();
    state.batch_end = batch.data() + batch.size();
  }
  const StoredRow* row = state.current_row;
  if (row->version.expiry != no_expiry) {
    if (state.direct == nullptr) {
      std::ignore =
          state.transaction->deadlines.observe_deadline(row->key, row->version, state.read_set);
    } else if (!state.end.empty()) {
      state.direct->record_expiry(row->version.expiry);
    }
    if (row->version.sequence_number != uncommitted_version) {
      state.observed_expiry = std::min(state.observed_expiry, row->version.expiry);
    }
  }
  const auto is_observed = [earliest = state.observed_expiry](const StoredRow& later) {
    return later.version.expiry >=
           (later.version.sequence_number == uncommitted_version ? no_expiry : earliest);
  };
  state.last_observed_row = std::find_if_not(row + 1, state.batch_end, is_observed) - 1;
  for (; state.read_set != nullptr && row <= state.last_observed_row; ++row) {
    if (row->version.sequence_number != uncommitted_version) {
      state.read_set->add_version(row->version.sequence_number);
    }
  }
  return true;
}

void Cursor::expect_bulk_read(FieldSet fields) {
  state_->rows->expect_bulk_read(fields);
  state_->is_bulk_read = true;
}

WallTime Cursor::get_expiry() const {
  const StoredRow& row = *state_->current_row;
  return state_->direct != nullptr
             ? row.version.expiry
             : state_->transaction->deadlines.observe_deadline(row.key, row.version, nullptr)
                   .expiry;
}

SequenceNumber Cursor::get_sequence_number() const {
  return state_->current_row->version.sequence_number;
}

}  // namespace quorate
