#include "storage/tables/stored_run.h"

#include "common/assert.h"

namespace quorate::tables {

std::string make_prefix_end(std::string prefix) {
  prefix.erase(prefix.find_last_not_of('\xFF') + 1);
  prefix.back() = static_cast<char>(static_cast<unsigned char>(prefix.back()) + 1);
  return prefix;
}

StoredRun::StoredRun(std::vector<Extent> extents)
    : StoredRun(StoredRun(), {}, std::move(extents)) {}

StoredRun::StoredRun(const StoredRun& base, const std::set<const Extent*>& removed_extents,
                     std::vector<Extent> added_extents)
    : expired_size(base.expired_size.load()), totals_(base.totals_) {
  extents_.reserve(base.extents_.size() - removed_extents.size() + added_extents.size());
  compact_extents_.reserve(extents_.capacity());
  const Extent* next = base.extents_.data();
  const Extent* base_end = next + base.extents_.size();
  std::uint64_t kept_size = base.totals_.size;
  auto removed = removed_extents.begin();
  const auto copy_until = [&](const Extent* end) {
    for (; removed != removed_extents.end() && *removed < end; next = *removed++ + 1) {
      copy_extents(base, next, *removed);
      count_extent(**removed, -1);
      kept_size -= (*removed)->size;
    }
    copy_extents(base, std::exchange(next, end), end);
  };
  std::ranges::sort(added_extents, is_key_less, &Extent::begin);
  for (Extent& extent : added_extents) {
    copy_until(std::ranges::lower_bound(next, base_end, extent.begin, is_key_less, &Extent::begin));
    require_no_overlap(extent);
    count_extent(extent, 1);
    compact_extents_.push_back(
        {abbreviate_key(extent.begin), abbreviate_key(extent.end), extent.file.get()});
    extents_.push_back(std::move(extent));
  }
  copy_until(base_end);
  extra_seek_cost = static_cast<std::uint64_t>(
      static_cast<unsigned __int128>(base.extra_seek_cost) * kept_size / (base.totals_.size + 1));
}

void StoredRun::require_no_overlap(const Extent& next) const {
  QUORATE_ASSERT(extents_.empty() || extents_.back().end <= next.begin, "extents of run={} overlap",
                 next.run);
}

void StoredRun::copy_extents(const StoredRun& base, const Extent* begin, const Extent* end) {
  if (begin != end) {
    require_no_overlap(*begin);
    extents_.insert(extents_.end(), begin, end);
    const auto compact = base.compact_extents_.begin() + (begin - base.extents_.data());
    compact_extents_.insert(compact_extents_.end(), compact, compact + (end - begin));
  }
}

void StoredRun::count_extent(const Extent& extent, int sign) {
  const TableDescriptor& file = extent.file->get_descriptor();
  totals_.size += sign * extent.size;
  totals_.row_count += sign * extent.scale_count(file.row_count);
  totals_.removal_count += sign * extent.scale_count(file.removal_count);
  expired_size += sign * static_cast<double>(extent.size) * extent.file->expired_share;
  if (const std::string& prefix = file.largest_table_prefix;
      !prefix.empty() && do_ranges_overlap(extent.get_range(), {prefix, make_prefix_end(prefix)})) {
    std::uint64_t& size = totals_.sizes_by_table_prefix[prefix];
    size += sign * std::min(extent.size, file.largest_table_size);
    if (size == 0) {
      totals_.sizes_by_table_prefix.erase(prefix);
    }
  }
}

void StoredRun::refresh_estimates() const {
  double size = 0;
  for (const Extent& extent : extents_) {
    size += static_cast<double>(extent.size) * extent.file->expired_share;
  }
  if (expired_size.exchange(size) != size) {
    has_only_dense_files = false;
  }
}

}  // namespace quorate::tables
