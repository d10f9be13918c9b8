#include "transaction/replay/tail_overlay.h"

#include <algorithm>
#include <utility>

#include "storage/layered_snapshot.h"

namespace quorate {
namespace {

// The index is rebuilt from the unapplied commits alone once it has grown by eight times their
// size, within these bounds. A small index stays in the processor's cache.
constexpr std::size_t min_growth = std::size_t{2} << 20U;
constexpr std::size_t max_growth = std::size_t{8} << 20U;
constexpr std::size_t max_tail_size = (TailIndex::max_byte_count - max_growth) / 2;

class TailSnapshot final : public Snapshot {
 public:
  TailSnapshot(std::shared_ptr<const Snapshot> base, std::shared_ptr<TailIndex> index,
               const OrderedTail& tail)
      : base_(std::move(base)),
        index_(std::move(index)),
        interval_{base_->get_sequence_number(), tail.last_sequence_number},
        timestamp_(std::max(tail.timestamp, base_->get_timestamp())),
        catalog_version_(index_->get_last_catalog_change() > interval_.after
                             ? std::nullopt
                             : base_->get_catalog_version()) {}

  [[nodiscard]] SequenceNumber get_sequence_number() const override { return interval_.through; }
  [[nodiscard]] WallTime get_timestamp() const override { return timestamp_; }
  [[nodiscard]] WallTime get_expiry_pause_time() const override {
    return base_->get_expiry_pause_time();
  }
  [[nodiscard]] std::optional<SequenceNumber> get_catalog_version() const override {
    return catalog_version_;
  }

  [[nodiscard]] absl::StatusOr<RowVersion> get_value(std::string_view key,
                                                     std::string* value) const override {
    const std::optional<StoredRow> row = index_->find_row(key, interval_);
    if (row && value != nullptr) {
      value->assign(row->value);
    }
    const absl::StatusOr<RowVersion> version = row ? row->version : base_->get_value(key, value);
    return !version.ok() || version->is_live_at(get_expiry_time()) ? version : RowVersion{};
  }
  [[nodiscard]] std::unique_ptr<RowIterator> scan_range(KeyRange range,
                                                        ScanDirection direction) const override {
    if (!ordered_) {
      ordered_.emplace(std::make_shared<Layers>(
                           Layers{.base = base_, .tables = {{index_->get_ordered_table()}}}),
                       interval_.through, timestamp_, catalog_version_);
    }
    return ordered_->scan_range(range, direction);
  }
  [[nodiscard]] std::uint64_t estimate_size(KeyRange range) const override {
    return base_->estimate_size(range);
  }

 private:
  std::shared_ptr<const Snapshot> base_;
  std::shared_ptr<TailIndex> index_;
  RecentTable::Interval interval_;
  WallTime timestamp_;
  std::optional<SequenceNumber> catalog_version_;
  // The same state, from the first scan on.
  mutable std::optional<LayeredSnapshot> ordered_;
};

}  // namespace

// Reusing the memory saves its page faults.
void TailOverlay::forget_commits() {
  if (index_.use_count() == 1 && index_->get_byte_count() <= max_growth) {
    index_->clear_commits();
  } else {
    index_ = std::make_shared<TailIndex>();
  }
  last_sequence_number_ = {};
}

std::shared_ptr<const Snapshot> TailOverlay::get_snapshot(const OrderingService& service) {
  if (!index_ || service.get_epoch() != epoch_ || index_->get_byte_count() > rebuild_size_) {
    epoch_ = service.get_epoch();
    forget_commits();
  }
  // The read fails if the storage advances past `base` in between, which is rare, and until it has
  // applied a staged commit.
  constexpr int max_attempt_count = 4;
  std::shared_ptr<const Snapshot> base;
  std::optional<OrderedTail> tail;
  for (int attempt = 0; attempt < max_attempt_count && !tail; ++attempt) {
    base = storage_.get_snapshot();
    tail = service.read_ordered_after(std::max(base->get_sequence_number(), last_sequence_number_));
  }
  const SequenceNumber applied = base->get_sequence_number();
  if (!tail || tail->last_sequence_number < applied || !add_commits(*tail) ||
      index_->get_last_expiry_change() > applied) {
    return nullptr;
  }
  return std::make_shared<TailSnapshot>(std::move(base), index_, *tail);
}

bool TailOverlay::add_commits(OrderedTail& tail) {
  std::size_t byte_count = 0;
  for (const OrderedCommit& commit : tail.commits) {
    byte_count += commit.mutations.size();
  }
  if (byte_count > max_tail_size) {
    return false;
  }
  for (OrderedCommit& commit : tail.commits) {
    index_->add_commit(std::move(commit));
  }
  if (!last_sequence_number_) {
    rebuild_size_ = byte_count + std::clamp(8 * byte_count, min_growth, max_growth);
  }
  last_sequence_number_ = tail.last_sequence_number;
  return true;
}

}  // namespace quorate
