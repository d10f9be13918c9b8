#include "transaction/dependent_reader.h"

#include <algorithm>

#include "transaction/direct_workspace.h"
#include "transaction/snapshot_reads.h"
#include "transaction/transaction_state.h"

namespace quorate {
namespace {

// Each has read buffers.
constexpr std::size_t max_stream_count = 8;
constexpr std::size_t batch_size = 64;
// Passing more costs more than a point read.
constexpr std::size_t max_skipped_row_count = 16;
constexpr std::size_t max_skipped_size = std::size_t{16} << 10U;

// Neither expiry nor certification applies: the caller has seen the row that `write` belongs to.
std::optional<std::string_view> read_own_write(const WriteBuffer& writes,
                                               const BufferedWrite& write, std::string& buffer) {
  if (write.mutation.kind != MutationKind::put) {
    return std::nullopt;
  }
  return buffer.assign(writes.read_value(write));
}

std::optional<std::string_view> read_committed_value(const Snapshot& snapshot, std::string_view key,
                                                     std::string& buffer,
                                                     TransactionClient* client) {
  if (!read_row(snapshot, key, &buffer, client).is_present()) {
    return std::nullopt;
  }
  return buffer;
}

}  // namespace

std::optional<std::string_view> DependentReader::read_value(std::string_view key,
                                                            std::size_t prefix_size,
                                                            std::string& buffer,
                                                            TransactionClient* client) {
  const std::string_view prefix = key.substr(0, prefix_size);
  auto stream = std::ranges::find(streams_, prefix, &Stream::prefix);
  if (stream == streams_.end() && streams_.size() < max_stream_count) {
    stream =
        streams_.insert(stream, {.prefix = std::string(prefix),
                                 .point_read_count = is_bulk_read_ ? min_point_read_limit : 0});
  }
  if (stream != streams_.end()) {
    if (const StoredRow* row = find_in_stream(*stream, key, client)) {
      return row->value;
    }
  }
  return read_committed_value(snapshot_, key, buffer, client);
}

const StoredRow* DependentReader::find_in_stream(Stream& stream, std::string_view key,
                                                 TransactionClient* client) const {
  const bool is_forward = direction_ == ScanDirection::forward;
  if (stream.rows == nullptr) {
    if (++stream.point_read_count < stream.point_read_limit) {
      return nullptr;
    }
    const std::string bound = is_forward && last_suffix_.empty() ? get_prefix_end(stream.prefix)
                                                                 : stream.prefix + last_suffix_;
    const std::string successor = std::string(key) + '\0';
    stream.rows =
        snapshot_.scan(is_forward ? KeyRange{key, std::max(bound, successor)}
                                  : KeyRange{std::min<std::string_view>(bound, key), successor},
                       direction_);
    if (is_bulk_read_) {
      stream.rows->expect_bulk_read(all_fields);
    }
    stream.point_read_count = 0;
    // Failures back off, and successes undo that.
    stream.point_read_limit *= 2;
  }
  for (std::size_t count = 0, size = 0; count <= max_skipped_row_count && size <= max_skipped_size;
       ++count) {
    if (stream.batch.empty()) {
      stream.batch = read_next_rows(*stream.rows, batch_size, client);
    }
    const StoredRow* row = get_first_row(take_rows(stream.batch, 1));
    if (row != nullptr && row->key == key) {
      stream.point_read_limit = std::max(stream.point_read_limit - 1, min_point_read_limit);
      return row;
    }
    if (row == nullptr || (row->key > key) == is_forward) {
      break;
    }
    size += row->value.size();
  }
  stream.batch = {};
  stream.rows.reset();
  return nullptr;
}

std::optional<std::string_view> Transaction::read_dependent_value(std::string_view key,
                                                                  Visibility visibility,
                                                                  std::string& buffer) {
  if (is_direct()) {
    return state_.direct->read_dependent_value(key, visibility, buffer);
  }
  const State& state = *state_;
  if (const BufferedWrite* write = state.writes.find(key, state.get_visible_position(visibility))) {
    return read_own_write(state.writes, *write, buffer);
  }
  return read_committed_value(*state.get_visible_snapshot(visibility), key, buffer, state.client);
}

std::optional<std::string_view> Cursor::read_dependent_value(std::string_view key,
                                                             std::size_t prefix_size,
                                                             std::string& buffer) const {
  State& state = *state_;
  if (state.direct != nullptr) {
    return state.direct->read_dependent_value(key, std::nullopt, buffer);
  }
  const WriteBuffer& writes = state.transaction->writes;
  if (const BufferedWrite* write = writes.find(key, state.write_position)) {
    return read_own_write(writes, *write, buffer);
  }
  if (state.dependent_reader == nullptr) {
    // Reading ahead past the scan's range would waste much of a short one.
    const std::string_view row_prefix =
        get_key().substr(0, get_key().size() - (key.size() - prefix_size));
    const std::string_view bound =
        state.direction == ScanDirection::forward ? state.end : state.begin;
    state.dependent_reader = std::make_unique<DependentReader>(
        *state.snapshot, state.direction,
        bound.starts_with(row_prefix) ? bound.substr(row_prefix.size()) : std::string_view(),
        state.is_bulk_read);
  }
  return state.dependent_reader->read_value(key, prefix_size, buffer, state.transaction->client);
}

}  // namespace quorate
