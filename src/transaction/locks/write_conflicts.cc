#include "transaction/locks/write_conflicts.h"

#include <algorithm>

#include "transaction/snapshot_reads.h"

namespace quorate {
namespace {

struct KeyAccess {
  std::string key;
  LockMode mode;
};

std::optional<KeyAccess> find_conflicting_access(const LockRequest& request,
                                                 const WriteBuffer& writes,
                                                 const ReferencedRows& rekeyed_rows,
                                                 const ReferencedRows* references) {
  for (std::size_t index = 0; index < request.intervals.size(); ++index) {
    const KeyInterval& interval = request.intervals[index];
    const LockMode mode = request.get_mode(index);
    if (references != nullptr && request.is_explicit() &&
        do_modes_conflict(mode, LockMode::row_share) && references->may_intersect(interval)) {
      return KeyAccess{interval.begin, LockMode::row_share};
    }
    const auto rows =
        writes.scan({interval.begin, interval.end}, ScanDirection::forward, writes.get_position());
    while (const StoredRow* row = rows ? rows->read_next() : nullptr) {
      const bool is_removal = !row->version.is_present() ||
                              rekeyed_rows.may_intersect(KeyInterval::from_read({.key = row->key}));
      const MutationKind kind = is_removal ? MutationKind::remove : MutationKind::put;
      if (do_modes_conflict(mode, get_write_lock_mode(kind))) {
        return KeyAccess{std::string(row->key), get_write_lock_mode(kind)};
      }
    }
  }
  return std::nullopt;
}

}  // namespace

WriteConflicts find_write_conflicts(const LockClient& lock_client, LockId owner,
                                    const WriteBuffer& writes, const ReferencedRows& rekeyed_rows,
                                    const ReferencedRows* references, const KeyIntervalSet& cover) {
  const auto is_covered = [&cover](const KeyInterval& interval) {
    return cover.intersects(CertifiedRead{ReadKind::range, interval.begin, interval.end});
  };
  WriteConflicts conflicts;
  // The writes may have been spilled to files.
  run_on_reader_thread([&] {
    for (const QueuedLock& lock : lock_client.list_locks()) {
      const LockRequest& request = lock.request;
      if (request.get_owner() == owner || !do_modes_conflict(request.mode, LockMode::removal) ||
          std::ranges::none_of(request.intervals, is_covered)) {
        continue;
      }
      if (std::optional<KeyAccess> access =
              find_conflicting_access(request, writes, rekeyed_rows, references);
          !access) {
        conflicts.compatible_ids.push_back(request.id);
      } else if (lock.is_granted()) {
        conflicts.blocked_key = std::move(access->key);
        conflicts.blocked_mode = access->mode;
      }
    }
  });
  return conflicts;
}

}  // namespace quorate
