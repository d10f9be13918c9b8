#include "storage/overlay_iterator.h"

#include <utility>

#include "storage/nonblocking_scope.h"

namespace quorate {
namespace {

// An iterator that advances only when its row has been consumed and another is requested, so that
// the consumed row stays valid until then.
class PeekingIterator {
 public:
  explicit PeekingIterator(std::unique_ptr<RowIterator> rows) : rows_(std::move(rows)) {}

  const StoredRow* peek_row() {
    if (is_consumed_) {
      row_ = rows_->read_next();
      has_failed_ = row_ == nullptr && !rows_->get_status().ok();
      is_consumed_ = has_failed_;
    }
    return row_;
  }
  void consume_row() { is_consumed_ = true; }
  [[nodiscard]] bool is_at_end() const { return !is_consumed_ && row_ == nullptr; }
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  [[nodiscard]] absl::Status get_status() const { return rows_->get_status(); }

 private:
  std::unique_ptr<RowIterator> rows_;
  const StoredRow* row_ = nullptr;
  bool is_consumed_ = true;
  bool has_failed_ = false;
};

class OverlayIterator final : public RowIterator {
 public:
  OverlayIterator(std::unique_ptr<RowIterator> upper, std::unique_ptr<RowIterator> lower,
                  ScanDirection direction, std::optional<WallTime> timestamp)
      : upper_(std::move(upper)),
        lower_(std::move(lower)),
        direction_(direction),
        timestamp_(timestamp) {}

  const StoredRow* read_next() override {
    is_paused_ = false;
    for (int skipped_count = 0; const StoredRow* row = merge_next(); ++skipped_count) {
      if (!timestamp_ || row->version.is_live_at(*timestamp_)) {
        return row;
      }
      if (skipped_count == NonblockingScope::max_skipped_row_count &&
          NonblockingScope::is_active()) {
        is_paused_ = true;
        break;
      }
    }
    return nullptr;
  }
  [[nodiscard]] absl::Status get_status() const override {
    if (is_paused_) {
      return NonblockingScope::make_error();
    }
    return upper_.has_failed() ? upper_.get_status() : lower_.get_status();
  }

 private:
  const StoredRow* merge_next() {
    if (upper_.is_at_end()) {
      const StoredRow* row = lower_.peek_row();
      if (row != nullptr) {
        lower_.consume_row();
      }
      return row;
    }
    const StoredRow* upper = upper_.peek_row();
    const StoredRow* lower = lower_.peek_row();
    if (upper_.has_failed() || lower_.has_failed() || (upper == nullptr && lower == nullptr)) {
      return nullptr;
    }
    if (upper == nullptr || (lower != nullptr && is_before(lower->key, upper->key))) {
      lower_.consume_row();
      return lower;
    }
    if (lower != nullptr && lower->key == upper->key) {
      lower_.consume_row();
    }
    upper_.consume_row();
    return upper;
  }
  [[nodiscard]] bool is_before(std::string_view left, std::string_view right) const {
    return direction_ == ScanDirection::forward ? is_key_less(left, right)
                                                : is_key_less(right, left);
  }

  PeekingIterator upper_;
  PeekingIterator lower_;
  ScanDirection direction_;
  std::optional<WallTime> timestamp_;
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
