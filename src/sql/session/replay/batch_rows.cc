#include "sql/session/replay/batch_rows.h"

#include <algorithm>
#include <tuple>

#include <absl/container/btree_map.h>

#include "common/assert.h"
#include "sql/routines/replay_eligibility.h"
#include "sql/types/storage_encoding.h"
#include "transaction/limits.h"

namespace quorate::sql {
namespace {

void append_values(std::string& output, std::span<const Value> values) {
  for (const Value& value : values) {
    append_stored_value(output, value);
  }
}

}  // namespace

bool BatchRecorder::begin_batch(const BatchPlan* plan) {
  is_recording_ =
      plan != nullptr && trace_.try_begin_batch(plan->input_kind == BatchPlan::InputKind::entries);
  plan_digest_ = is_recording_ ? plan->digest : 0;
  return is_recording_;
}

bool BatchRecorder::read_input(std::span<Value> values, absl::FunctionRef<bool()> read_row) {
  trace_.select_batch_row(no_batch_row);
  if (!read_row()) {
    return false;
  }
  if (is_recording_) {
    append_values(inputs_, values);
    trace_.select_batch_row(add_row());
    check_limits();
  }
  return true;
}

BatchRowId BatchRecorder::add_row() {
  rows_.push_back(
      {static_cast<std::uint32_t>(inputs_.size()), static_cast<std::uint32_t>(results_.size())});
  return static_cast<BatchRowId>(rows_.size());
}

// A round adds the row again if its entry changes.
void BatchRecorder::drop_unused_entry() {
  if (std::exchange(initial_effect_count_, std::nullopt) == trace_.get_batch_effect_count() &&
      rows_.back().result_count == 0 && (calls_.empty() || calls_.back().row != rows_.size())) {
    rows_.pop_back();
    inputs_.resize(rows_.empty() ? 0 : rows_.back().input_end);
  }
}

std::string_view BatchRecorder::read_entry(absl::FunctionRef<std::string_view()> read_key) {
  const auto is_active = [this] {
    if (is_recording_ && !trace_.scans_range()) {
      cancel_batch();
    }
    return is_recording_;
  };
  trace_.select_batch_row(no_batch_row);
  if (is_active()) {
    drop_unused_entry();
  }
  const std::string_view key = read_key();
  if (!key.empty() && is_active()) {
    ++entry_count_;
    initial_effect_count_ = trace_.get_batch_effect_count();
    inputs_ += key;
    trace_.select_batch_row(add_row());
    check_limits();
  }
  return key;
}

// Without a recorded range, a round would miss the entries that join it.
void BatchRecorder::finish_range(absl::FunctionRef<void()> close_cursor) {
  const BatchRowScope range(trace_, input_range_row);
  const std::size_t initial_size = trace_.get_size();
  close_cursor();
  if (is_recording_ && trace_.get_size() <= initial_size) {
    cancel_batch();
  }
}

void BatchRecorder::record_result(std::span<const Value> values) {
  if (is_recording_) {
    append_values(results_, values);
    rows_.back().result_end = static_cast<std::uint32_t>(results_.size());
    ++rows_.back().result_count;
    check_limits();
  }
}

void BatchRecorder::record_volatile_call(std::string_view record) {
  if (const BatchRowId row = trace_.get_batch_row(); is_recording_ && row != no_batch_row) {
    calls_.push_back({row, std::string(record)});
    calls_size_ += record.size();
    check_limits();
  }
}

bool BatchRecorder::try_charge_memory() {
  return memory_.try_grow_to(parameter_size_ + std::span(rows_).size_bytes() + inputs_.size() +
                             results_.size() + std::span(calls_).size_bytes() + calls_size_);
}

void BatchRecorder::check_limits() {
  if (!trace_.is_recording() || results_.size() + calls_size_ > max_batch_trace_size ||
      !try_charge_memory()) {
    cancel_batch();
  }
}

void BatchRecorder::cancel_batch() {
  is_recording_ = false;
  rows_ = std::vector<RowRecord>();
  calls_ = std::vector<CallRecord>();
  std::string().swap(inputs_);
  std::string().swap(results_);
  trace_.cancel_batch();
}

bool BatchRecorder::has_many_rows() const {
  return entry_count_ > 0 ? entry_count_ >= min_scanned_batch_row_count
                          : rows_.size() >= min_batch_row_count;
}

bool BatchRecorder::fits_in_request() const {
  return rows_.size() <= max_batch_row_count && parameter_size_ <= max_replay_size &&
         inputs_.size() + results_.size() + calls_size_ <= max_batch_trace_size;
}

std::string_view BatchRecorder::get_input(BatchRowId row) const {
  return std::string_view(inputs_)
      .substr(0, rows_[row - 1].input_end)
      .substr(row == 1 ? 0 : rows_[row - 2].input_end);
}

BatchRowId BatchRecorder::add_entry(std::string_view key) {
  inputs_ += key;
  const BatchRowId row = add_row();
  return try_charge_memory() ? row : no_batch_row;
}

std::vector<std::string> BatchRecorder::encode_rows(std::span<const BatchRowId> rows) const {
  std::vector<ReplayedRow> replayed_rows(rows.size());
  for (std::uint32_t index = 0; index < calls_.size(); ++index) {
    if (const auto row = std::ranges::lower_bound(rows, calls_[index].row);
        row != rows.end() && *row == calls_[index].row) {
      replayed_rows[row - rows.begin()].volatile_calls.push_back({index, calls_[index].record});
    }
  }
  std::vector<std::string> encoded_rows;
  encoded_rows.reserve(rows.size());
  for (std::size_t index = 0; index < rows.size(); ++index) {
    replayed_rows[index].number = rows[index];
    replayed_rows[index].input = get_input(rows[index]);
    encoded_rows.push_back(encode(replayed_rows[index]));
  }
  return encoded_rows;
}

std::string BatchRecorder::merge_results(std::string_view replayed_results) const {
  absl::btree_map<std::uint64_t, ReplayedResult> replaced;
  for (Decoder decoder(replayed_results); !decoder.is_at_end();) {
    decoder(replaced[decoder.read_varint()]);
  }
  std::uint64_t row_count = 0;
  std::string rows;
  auto next = replaced.begin();
  for (std::size_t index = 0; index < rows_.size(); ++index) {
    const ReplayedResult result =
        next != replaced.end() && next->first == index + 1
            ? (next++)->second
            : ReplayedResult{rows_[index].result_count,
                             std::string_view(results_)
                                 .substr(0, rows_[index].result_end)
                                 .substr(index == 0 ? 0 : rows_[index - 1].result_end)};
    row_count += result.row_count;
    rows.append(result.rows);
  }
  QUORATE_ASSERT(next == replaced.end(), "a replay has a result for row {} of {}", next->first,
                 rows_.size());
  return encode(ReplayedResult{row_count, rows});
}

BatchPlayer::BatchPlayer(Decoder& decoder, CommandTrace& trace) : trace_(trace) {
  std::vector<std::tuple<std::uint32_t, BatchRowId, std::string_view>> calls;
  for (decoder(plan_digest_); !decoder.is_at_end();) {
    decoder(rows_.emplace_back());
    for (const auto& [index, record] : rows_.back().volatile_calls) {
      calls.emplace_back(index, rows_.back().number, record);
    }
  }
  std::ranges::sort(calls);
  for (const auto& [index, row, record] : calls) {
    calling_rows_.push_back(row);
    volatile_calls_.append(record);
  }
}

bool BatchPlayer::begin_batch(const BatchPlan* plan) {
  if (plan == nullptr || plan->digest != plan_digest_) {
    decline_replay("a batch with another plan");
  }
  return true;
}

const ReplayedRow* BatchPlayer::select_next_row() {
  if (results_.size() == rows_.size()) {
    trace_.select_batch_row(no_batch_row);
    return nullptr;
  }
  const ReplayedRow& row = rows_[results_.size()];
  trace_.select_batch_row(row.number);
  results_.emplace_back();
  return &row;
}

bool BatchPlayer::read_input(std::span<Value> values, absl::FunctionRef<bool()> /*read_row*/) {
  const ReplayedRow* row = select_next_row();
  if (row != nullptr) {
    std::string_view input = row->input;
    std::ranges::generate(values, [&input] { return read_stored_value(input); });
  }
  return row != nullptr;
}

std::string_view BatchPlayer::read_entry(absl::FunctionRef<std::string_view()> /*read_key*/) {
  const ReplayedRow* row = select_next_row();
  return row != nullptr ? row->input : std::string_view();
}

void BatchPlayer::record_result(std::span<const Value> values) {
  ++results_.back().row_count;
  append_values(results_.back().rows, values);
}

void BatchPlayer::check_volatile_call() {
  if (calling_rows_.at(answered_call_count_++) != trace_.get_batch_row()) {
    decline_replay("a volatile call of another row");
  }
}

std::string BatchPlayer::encode_results() const {
  QUORATE_ASSERT(results_.size() == rows_.size(), "a replay has read {} of its batch's {} rows",
                 results_.size(), rows_.size());
  std::string encoded;
  for (std::size_t index = 0; index < rows_.size(); ++index) {
    Encoder{encoded}(rows_[index].number,
                     ReplayedResult{results_[index].row_count, results_[index].rows});
  }
  return encoded;
}

}  // namespace quorate::sql
