#include "sql/session/replay/batch_rows.h"

#include <algorithm>
#include <tuple>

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
  is_recording_ = plan != nullptr && trace_.try_begin_batch();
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
    rows_.push_back({inputs_.size(), results_.size()});
    trace_.select_batch_row(static_cast<BatchRowId>(rows_.size()));
    check_limits();
  }
  return true;
}

void BatchRecorder::record_result(std::span<const Value> values) {
  if (is_recording_) {
    append_values(results_, values);
    rows_.back().result_end = results_.size();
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

void BatchRecorder::check_limits() {
  if (rows_.size() > max_batch_row_count || !trace_.is_recording() ||
      inputs_.size() + results_.size() + calls_size_ > max_batch_trace_size) {
    is_recording_ = false;
    rows_ = {};
    calls_ = {};
    std::string().swap(inputs_);
    std::string().swap(results_);
    trace_.cancel_batch();
  }
}

std::vector<std::string> BatchRecorder::encode_rows() const {
  std::vector<ReplayedRow> rows(rows_.size());
  for (std::uint32_t index = 0; index < calls_.size(); ++index) {
    rows[calls_[index].row - 1].volatile_calls.push_back({index, calls_[index].record});
  }
  std::vector<std::string> encoded_rows;
  encoded_rows.reserve(rows.size());
  std::size_t input_begin = 0;
  for (std::uint32_t index = 0; index < rows.size(); ++index) {
    const std::size_t input_end = rows_[index].input_end;
    rows[index].number = index + 1;
    rows[index].input = std::string_view(inputs_)
                            .substr(0, input_end)
                            .substr(std::exchange(input_begin, input_end));
    encoded_rows.push_back(encode(rows[index]));
  }
  return encoded_rows;
}

std::string BatchRecorder::merge_results(std::string_view replayed_results) const {
  std::vector<ReplayedResult> results;
  results.reserve(rows_.size());
  std::size_t result_begin = 0;
  for (const RowRecord& row : rows_) {
    results.push_back({row.result_count, std::string_view(results_)
                                             .substr(0, row.result_end)
                                             .substr(std::exchange(result_begin, row.result_end))});
  }
  for (Decoder decoder(replayed_results); !decoder.is_at_end();) {
    decoder(results.at(decoder.read_varint() - 1));
  }
  std::uint64_t row_count = 0;
  std::string rows;
  for (const ReplayedResult& result : results) {
    row_count += result.row_count;
    rows.append(result.rows);
  }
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

bool BatchPlayer::read_input(std::span<Value> values, absl::FunctionRef<bool()> /*read_row*/) {
  if (results_.size() == rows_.size()) {
    trace_.select_batch_row(no_batch_row);
    return false;
  }
  trace_.select_batch_row(rows_[results_.size()].number);
  std::string_view input = rows_[results_.size()].input;
  std::ranges::generate(values, [&input] { return read_stored_value(input); });
  results_.emplace_back();
  return true;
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
