#include "storage/overlay_iterator.h"

#include <utility>

#include "storage/nonblocking_scope.h"

namespace quorate {
namespace {

// An iterator that advances only when its rows have been consumed and others are requested, so that
// the consumed rows stay valid until then.
class PeekingIterator {
 public:
  explicit PeekingIterator(std::unique_ptr<RowIterator> source) : source_(std::move(source)) {}

  std::span<const StoredRow> peek_rows(std::size_t max_row_count) {
    if (rows_.empty() && !is_at_end_) {
      rows_ = source_->read_batch(max_row_count);
      is_at_end_ = rows_.empty() && source_->get_status().ok();
    }
    return rows_.first(std::min(rows_.size(), max_row_count));
  }
  std::span<const StoredRow> consume_rows(std::size_t row_count) {
    return take_rows(rows_, row_count);
  }
  // Call after peek_rows().
  [[nodiscard]] bool has_failed() const { return rows_.empty() && !is_at_end_; }
  [[nodiscard]] RowIterator& get_source() const { return *source_; }

 private:
  std::unique_ptr<RowIterator> source_;
  std::span<const StoredRow> rows_;
  bool is_at_end_ = false;
};

class OverlayIterator final : public RowIterator {
 public:
  OverlayIterator(std::unique_ptr<RowIterator> upper, std::unique_ptr<RowIterator> lower,
                  ScanDirection direction, std::optional<WallTime> timestamp)
      : upper_(std::move(upper)),
        lower_(std::move(lower)),
        direction_(direction),
        timestamp_(timestamp) {}

  const StoredRow* read_next() override { return get_first_row(read_batch(1)); }
  std::span<const StoredRow> read_batch(std::size_t max_row_count) override {
    return timestamp_ ? read_live_rows(max_row_count, *timestamp_) : merge_rows(max_row_count);
  }
  void expect_bulk_read(FieldSet fields) override { lower_.get_source().expect_bulk_read(fields); }
  [[nodiscard]] absl::Status get_status() const override {
    if (is_paused_) {
      return NonblockingScope::make_error();
    }
    return (upper_.has_failed() ? upper_ : lower_).get_source().get_status();
  }

 private:
  std::span<const StoredRow> read_live_rows(std::size_t max_row_count, WallTime timestamp) {
    const auto is_live = [&](const StoredRow& row) { return row.version.is_live_at(timestamp); };
    is_paused_ = false;
    for (int skipped_count = 0; !is_paused_; ++skipped_count) {
      if (merged_rows_.empty()) {
        merged_rows_ = merge_rows(max_row_count);
      }
      const auto live_count = static_cast<std::size_t>(
          std::ranges::find_if_not(merged_rows_, is_live) - merged_rows_.begin());
      if (live_count > 0 || merged_rows_.empty()) {
        return take_rows(merged_rows_, std::min(live_count, max_row_count));
      }
      take_rows(merged_rows_, 1);
      is_paused_ =
          skipped_count == NonblockingScope::max_skipped_row_count && NonblockingScope::is_active();
    }
    return {};
  }

  std::span<const StoredRow> merge_rows(std::size_t max_row_count) {
    const std::span<const StoredRow> upper = upper_.peek_rows(max_row_count);
    const std::span<const StoredRow> lower = lower_.peek_rows(max_row_count);
    if (upper_.has_failed() || lower_.has_failed()) {
      return {};
    }
    if (upper.empty()) {
      return lower_.consume_rows(lower.size());
    }
    if (lower.empty()) {
      return upper_.consume_rows(upper.size());
    }
    if (const std::size_t row_count = count_rows_before(lower, upper[0].key, direction_)) {
      return lower_.consume_rows(row_count);
    }
    if (lower[0].key == upper[0].key) {
      lower_.consume_rows(1);
    }
    return upper_.consume_rows(1);
  }

  PeekingIterator upper_;
  PeekingIterator lower_;
  ScanDirection direction_;
  std::optional<WallTime> timestamp_;
  // Not yet tested against timestamp_.
  std::span<const StoredRow> merged_rows_;
  bool is_paused_ = false;
};

}  // namespace

std::unique_ptr<RowIterator> make_overlay_iterator(std::unique_ptr<RowIterator> upper,
                                                   std::unique_ptr<RowIterator> lower,
                                                   ScanDirection direction,
                                                   std::optional<WallTime> timestamp) {
  return std::make_unique<OverlayIterator>(std::move(upper), std::move(lower), direction,
                                           timestamp);
}

}  // namespace quorate
