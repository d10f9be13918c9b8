#include "transaction/replay/tail_overlay.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "storage/layered_snapshot.h"

namespace quorate {
namespace {

// The table is rebuilt from the unapplied commits alone once it has grown to four times their size,
// within these bounds. A small table stays in the processor's cache.
constexpr std::size_t min_table_size = std::size_t{4} << 20U;
constexpr std::size_t max_table_size = std::size_t{32} << 20U;
constexpr std::size_t max_tail_size = std::size_t{16} << 20U;

}  // namespace

// Reusing the memory saves its page faults.
void TailOverlay::forget_commits() {
  if (table_.use_count() == 1 && table_->get_used_size() <= max_table_size) {
    table_->clear();
  } else {
    table_ =
        std::make_shared<RecentTable>(max_table_size + RecentTable::get_max_growth(max_tail_size));
  }
  last_sequence_number_ = last_catalog_change_ = last_expiry_change_ = {};
}

std::shared_ptr<const Snapshot> TailOverlay::get_snapshot(const OrderingService& service) {
  if (!table_ || service.get_epoch() != epoch_ || table_->get_used_size() > rebuild_size_) {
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
  if (!tail || tail->last_sequence_number < applied || !insert_commits(*tail) ||
      last_expiry_change_ > applied) {
    return nullptr;
  }
  const WallTime expiry_clock = std::max(tail->expiry_clock, base->get_expiry_clock());
  const std::optional<SequenceNumber> catalog_version =
      last_catalog_change_ > applied ? std::nullopt : base->get_catalog_version();
  return std::make_shared<LayeredSnapshot>(
      std::make_shared<Layers>(Layers{.base = std::move(base), .tables = {{table_}}}),
      last_sequence_number_, expiry_clock, catalog_version);
}

// Discarded ranges are ignored, because no later transaction reads them.
bool TailOverlay::insert_commits(const OrderedTail& tail) {
  std::vector<CommittedMutations> commits;
  commits.reserve(tail.commits.size());
  std::size_t byte_count = 0;
  for (const OrderedCommit& commit : tail.commits) {
    commits.push_back({commit.sequence_number, commit.mutations.get_view()});
    byte_count += commit.mutations.size();
  }
  if (byte_count > max_tail_size) {
    return false;
  }
  const InsertSummary summary = table_->insert(commits);
  last_catalog_change_ = std::max(last_catalog_change_, summary.last_catalog_change);
  last_expiry_change_ = std::max(last_expiry_change_, summary.last_expiry_change);
  if (!last_sequence_number_) {
    rebuild_size_ = std::clamp(4 * table_->get_used_size(), min_table_size, max_table_size);
  }
  last_sequence_number_ = tail.last_sequence_number;
  return true;
}

}  // namespace quorate
