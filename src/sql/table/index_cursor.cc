#include "sql/table/index_cursor.h"

#include <algorithm>
#include <tuple>

#include "sql/table/index_entry.h"

namespace quorate::sql {
namespace {

// Above the first byte of every encoded key.
constexpr char prefix_end_byte = '\xFF';
static_assert(prefix_end_byte == value_key_marker, "a scan must end before the external values");

// The clustered key, which follows the index's own keys, is ascending.
KeyOrder get_key_order(const Index& index, std::size_t key_index) {
  return key_index < index.keys.size() ? index.keys[key_index].order : KeyOrder();
}

}  // namespace

bool is_column_in_entries(const Relation& table, const Index& index, ColumnIndex column) {
  const auto restores_column = [&](const IndexKey& key) {
    return key.column == column && is_key_decodable(key.type);
  };
  const Index& clustered_index = table.get_clustered_index();
  return index.storage_id == clustered_index.storage_id ||
         std::ranges::any_of(index.keys, restores_column) ||
         std::ranges::any_of(clustered_index.keys, restores_column);
}

ScanLayout::ScanLayout(const Relation& table, const Index& index,
                       std::span<const ColumnIndex> needed_columns, bool may_have_stale_entries,
                       std::span<const ColumnIndex> unread_columns)
    : index_(&index),
      decoder_(table, needed_columns, unread_columns),
      is_clustered_(index.storage_id == table.get_clustered_index().storage_id),
      has_columns_(!needed_columns.empty() || may_have_stale_entries),
      is_covering_(!may_have_stale_entries && index.token_method.empty()),
      may_have_stale_entries_(may_have_stale_entries) {
  if (is_clustered_) {
    return;
  }
  key_destinations_.resize(index.keys.size());
  for (const ColumnIndex column : decoder_.list_value_columns()) {
    const auto key = std::ranges::find(index.keys, std::optional(column), &IndexKey::column);
    if (key == index.keys.end() || !is_key_decodable(key->type)) {
      is_covering_ = false;
      continue;
    }
    key_destinations_[static_cast<std::size_t>(key - index.keys.begin())] = column;
  }
}

ScanLayout::ScanLayout(const Relation& table, const Index& index)
    : ScanLayout(table, index, list_all_columns(table)) {}

void IndexCursor::begin_seek(Transaction& transaction, ScanDirection direction, ReadMode mode) {
  transaction_ = &transaction;
  mode_ = mode;
  direction_ = direction;
  close();
  point_fetch_count_ = 0;
  point_fetch_limit_ = min_point_fetch_limit;
}

void IndexCursor::seek(Transaction& transaction, const IndexRange& range, ScanDirection direction,
                       ReadMode mode) {
  begin_seek(transaction, direction, mode);
  const Index& index = *layout_->index_;
  begin_key_.clear();
  append_storage_prefix(begin_key_, index.storage_id);
  bool has_null = false;
  for (std::size_t key_index = 0; key_index < range.equal_prefix.size(); ++key_index) {
    has_null |= range.equal_prefix[key_index].is_null();
    append_key(begin_key_, range.equal_prefix[key_index], get_key_order(index, key_index));
  }
  prefix_size_ = begin_key_.size();
  if (index.is_unique && range.equal_prefix.size() == index.keys.size() && !has_null) {
    state_ = State::point_read;
  } else {
    open_range(range, direction);
  }
}

void IndexCursor::open_range(const IndexRange& range, ScanDirection direction) {
  end_key_ = begin_key_;
  if (range.lower.value != nullptr || range.upper.value != nullptr || range.excludes_nulls) {
    const KeyOrder order = get_key_order(*layout_->index_, range.equal_prefix.size());
    const auto append_bound = [&](std::string& key, RangeBound bound, bool is_end) {
      if (bound.value == nullptr) {
        key.push_back(is_end ? end_non_null_key_byte : first_non_null_key_byte);
        return;
      }
      append_key(key, *bound.value, order);
      if (bound.is_inclusive == is_end) {
        key.push_back(prefix_end_byte);
      }
    };
    append_bound(begin_key_, order.is_descending ? range.upper : range.lower, false);
    append_bound(end_key_, order.is_descending ? range.lower : range.upper, true);
  } else {
    end_key_.push_back(prefix_end_byte);
  }
  if (!range.min_leading_keys.empty()) {
    std::string min_key = make_storage_prefix(layout_->index_->storage_id);
    for (const Value& value : range.min_leading_keys) {
      append_key(min_key, value);
    }
    begin_key_ = std::max(begin_key_, min_key);
  }
  state_ = State::exhausted;
  if (begin_key_ < end_key_) {
    cursor_.emplace(transaction_->scan({begin_key_, end_key_}, direction, mode_));
    state_ = State::range_scan;
  }
}

void IndexCursor::seek_keys(Transaction& transaction, KeyRange keys, ScanDirection direction,
                            const ScanLayout& complete_layout) {
  begin_seek(transaction, direction, {});
  begin_key_ = keys.begin;
  end_key_ = keys.end;
  cursor_.emplace(transaction.scan(keys, direction))
      .expect_bulk_read(layout_->is_clustered_ ? complete_layout.decoder_.get_needed_fields()
                                               : all_fields);
  state_ = State::range_scan;
}

std::optional<KeyInterval> IndexCursor::get_remaining_keys() const {
  if (state_ != State::range_scan || !cursor_.value().has_row()) {
    return std::nullopt;
  }
  const std::string key(cursor_.value().get_key());
  return direction_ == ScanDirection::forward ? KeyInterval{key + '\0', end_key_}
                                              : KeyInterval{begin_key_, key};
}

bool IndexCursor::read_point_entry(std::span<Value> row) {
  ValueBuffer buffer;
  std::string& value = buffer.bytes;
  // No row has a key above the limit, and the read-set could not hold it.
  if (begin_key_.size() > max_key_size || !transaction_->get(begin_key_, value, mode_)) {
    return false;
  }
  decode_entry(begin_key_, value, row, get_point_source());
  return true;
}

void IndexCursor::decode_entry(std::string_view key, std::string_view value, std::span<Value> row,
                               const ValueSource& source) {
  const std::string_view entry_key = key;
  const RowDecoder& decoder = layout_->decoder_;
  if (!layout_->has_columns_) {
    return;
  }
  if (layout_->is_clustered_) {
    external_size_ = decoder.decode_row(key, value, row, source);
    return;
  }
  const Index& index = *layout_->index_;
  key = strip_storage_prefix(key);
  for (std::size_t key_index = 0; key_index < index.keys.size(); ++key_index) {
    if (const std::optional<ColumnIndex> destination = layout_->key_destinations_[key_index]) {
      assign_key(row[*destination], key, index.keys[key_index].order);
    } else {
      skip_key(key, index.keys[key_index].order);
    }
  }
  const std::string_view clustered_key = key.empty() ? value : key;
  decoder.decode_key(clustered_key, row);
  if (layout_->is_covering_) {
    return;
  }
  row_key_.clear();
  append_storage_prefix(row_key_, decoder.get_table().get_clustered_index().storage_id);
  row_key_.append(clustered_key);
  if (layout_->may_have_stale_entries_) {
    entry_key_ = entry_key;
  }
}

// An index on a creation time lists rows in about their stored order. Stepping to the next one is
// several times cheaper than a point read, and far cheaper if that misses the row cache.
bool IndexCursor::find_in_row_cursor() {
  constexpr std::uint32_t steps_per_fetch = 4;
  constexpr std::uint32_t max_step_budget = 64;
  const bool is_forward = direction_ == ScanDirection::forward;
  if (!row_cursor_) {
    if (++point_fetch_count_ < point_fetch_limit_) {
      return false;
    }
    const std::string prefix =
        make_storage_prefix(layout_->get_table().get_clustered_index().storage_id);
    const std::string end_key = is_forward ? prefix + prefix_end_byte : row_key_ + '\0';
    row_cursor_.emplace(
        transaction_->scan({is_forward ? row_key_ : prefix, end_key}, direction_, mode_));
    step_budget_ = 2 * steps_per_fetch;
    point_fetch_count_ = 0;
    // An attempt costs several point reads, so failures back off and successes undo that.
    point_fetch_limit_ *= 2;
  }
  for (; step_budget_ > 0 && row_cursor_->next(); --step_budget_) {
    const int order = row_cursor_->get_key().compare(row_key_);
    if (order == 0) {
      step_budget_ = std::min(step_budget_ + steps_per_fetch - 1, max_step_budget);
      point_fetch_limit_ = std::max(point_fetch_limit_ - 1, min_point_fetch_limit);
      return true;
    }
    if ((order > 0) == is_forward) {
      break;
    }
  }
  row_cursor_.reset();
  return false;
}

bool IndexCursor::try_fetch_matching_row(std::span<Value> row, const IndexEntryEncoder& encoder,
                                         EvaluationContext& context) {
  std::string row_value;
  if (!transaction_->get(row_key_, row_value, mode_)) {
    return false;
  }
  layout_->decoder_.decode_value(row_key_, row_value, row, get_point_source());
  std::string key;
  if (encoder.encode_existing_key(key, row, strip_storage_prefix(row_key_), context) ==
      EntryKind::absent) {
    return false;
  }
  return encoder.omitted_key_mask == 0 ? key == entry_key_
                                       : matches_partial_key(key, encoder.omitted_key_mask);
}

bool IndexCursor::matches_partial_key(std::string_view key, std::uint64_t omitted_key_mask) const {
  std::string_view expected = strip_storage_prefix(key);
  std::string_view stored = strip_storage_prefix(entry_key_);
  const auto take_key = [](std::string_view& remaining, const IndexKey& index_key) {
    const std::string_view bytes = remaining;
    skip_key(remaining, index_key.order);
    return bytes.substr(0, bytes.size() - remaining.size());
  };
  const std::vector<IndexKey>& keys = layout_->get_index().keys;
  for (int position = 0; position < std::ssize(keys); ++position) {
    if (take_key(expected, keys[position]) != take_key(stored, keys[position]) &&
        ((omitted_key_mask >> position) & 1U) == 0) {
      return false;
    }
  }
  return true;
}

std::string_view IndexCursor::get_leading_keys(std::size_t key_count) const {
  const std::string_view keys = strip_storage_prefix(entry_key_);
  std::string_view remaining = keys;
  for (const IndexKey& key : std::span(layout_->get_index().keys).first(key_count)) {
    skip_key(remaining, key.order);
  }
  return keys.substr(0, keys.size() - remaining.size());
}

bool IndexCursor::fetch_row(std::span<Value> row) {
  if (reads_neighbouring_rows_ && find_in_row_cursor()) {
    layout_->decoder_.decode_value(row_key_, row_cursor_.value().get_value(), row,
                                   ValueSource(row_cursor_.value()));
    return false;
  }
  ValueBuffer buffer;
  std::string& row_value = buffer.bytes;
  if (!transaction_->get(row_key_, row_value, mode_)) {
    throw_sql_error(SqlState::index_corrupted, "index \"{}\" has an entry without a row",
                    layout_->index_->name);
  }
  layout_->decoder_.decode_value(row_key_, row_value, row, get_point_source());
  return true;
}

}  // namespace quorate::sql
