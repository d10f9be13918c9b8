#include "log/recovery.h"

#include <algorithm>
#include <map>
#include <utility>

#include "common/status_macros.h"

namespace quorate::log_format {
namespace {

// File sizes by segment identifier.
using SegmentSizes = std::map<std::uint64_t, std::uint64_t>;

absl::StatusOr<SegmentSizes> list_segment_files(FileSystem& file_system) {
  QUORATE_DECLARE_OR_RETURN(entries, file_system.list_files());
  SegmentSizes sizes;
  for (const DirectoryEntry& entry : entries) {
    if (const auto id = parse_segment_name(entry.name)) {
      sizes[*id] = entry.size;
    }
  }
  return sizes;
}

void record_damage(Manifest& manifest, std::string description) {
  if (manifest.condition != LogCondition::damaged) {
    manifest.condition = LogCondition::damaged;
    manifest.description = std::move(description);
  }
}

// Returns the identifier of the last segment, whose extents it removes.
std::uint64_t remove_last_segment(std::vector<Extent>& extents) {
  const std::uint64_t id = extents.back().segment_id;
  std::erase_if(extents, [id](const Extent& extent) { return extent.segment_id == id; });
  return id;
}

// Without a manifest, follows the headers' links back from the newest readable segment.
absl::StatusOr<std::vector<Extent>> rebuild_extents(FileSystem& file_system,
                                                    const SegmentSizes& sizes) {
  std::vector<Extent> extents;
  // According to the header of the oldest segment so far.
  std::vector<Extent> expected;
  for (auto entry = sizes.rbegin(); entry != sizes.rend(); ++entry) {
    if (!extents.empty() && (expected.empty() || expected.back().segment_id != entry->first)) {
      continue;
    }
    auto segment = open_segment(file_system, entry->first);
    if (absl::IsDataLoss(segment.status())) {
      continue;
    }
    QUORATE_RETURN_IF_ERROR(segment.status());
    if (extents.empty() || !segment->header.is_framed) {
      extents.push_back(segment->header.describe_empty_extent());
      extents.back().end_offset = expected.empty() ? 0 : expected.back().end_offset;
    } else {
      extents.insert(extents.end(), expected.rbegin(), expected.rend());
    }
    expected = std::move(segment->header.previous_extents);
  }
  std::ranges::reverse(extents);
  return extents;
}

// Takes segments from the end of the manifest until one has a readable header.
absl::StatusOr<std::optional<ScannedSegment>> scan_active_segment(FileSystem& file_system,
                                                                  Manifest& manifest) {
  while (!manifest.extents.empty()) {
    auto scanned = scan_segment(file_system, remove_last_segment(manifest.extents));
    if (absl::IsDataLoss(scanned.status())) {
      record_damage(manifest, std::string(scanned.status().message()));
      continue;
    }
    QUORATE_RETURN_IF_ERROR(scanned.status());
    if (!scanned->tail.damage.ok()) {
      record_damage(manifest, std::string(scanned->tail.damage.message()));
    }
    if (scanned->metadata.version > manifest.metadata.version) {
      manifest.metadata = scanned->metadata;
    }
    return *std::move(scanned);
  }
  return std::nullopt;
}

// Returns false, and records the damage, if the extent's closed segment is missing or truncated.
bool check_closed_segment(const FileSystem& file_system, const SegmentSizes& sizes,
                          const Extent& extent, Manifest& manifest) {
  const auto file = sizes.find(extent.segment_id);
  if (file != sizes.end() && file->second >= extent.end_offset) {
    return true;
  }
  const std::string path = file_system.get_path(format_segment_name(extent.segment_id));
  record_damage(manifest, file == sizes.end() ? fmt::format("\"{}\" is missing", path)
                                              : fmt::format("\"{}\" has {} bytes, expected {}",
                                                            path, file->second, extent.end_offset));
  return false;
}

// Keeps the segments after the last one that is missing or truncated. All are closed.
void drop_segments_before_gap(const FileSystem& file_system, const SegmentSizes& sizes,
                              Manifest& manifest) {
  auto& extents = manifest.extents;
  const auto gap = std::find_if(extents.rbegin(), extents.rend(), [&](const Extent& extent) {
    return !check_closed_segment(file_system, sizes, extent, manifest);
  });
  extents.erase(extents.begin(), gap.base());
}

// Keeps the closed extents after the last one that starts later than its successor.
void drop_misordered_extents(const ScannedSegment& active_segment, Manifest& manifest) {
  auto& extents = manifest.extents;
  SequenceNumber next_base = active_segment.extents.get_base_position().sequence_number;
  const auto misordered = std::find_if(extents.rbegin(), extents.rend(), [&](const Extent& extent) {
    const SequenceNumber base = extent.base_position.sequence_number;
    return base > std::exchange(next_base, base);
  });
  if (misordered != extents.rend()) {
    record_damage(manifest, fmt::format("\"{}\" starts after the segment that follows it",
                                        format_segment_name(misordered->segment_id)));
    extents.erase(extents.begin(), misordered.base());
  }
}

// Makes the first closed segment that is missing or truncated the active one.
void drop_segments_after_gap(const FileSystem& file_system, const SegmentSizes& sizes,
                             Manifest& manifest) {
  auto& extents = manifest.extents;
  const auto gap = std::ranges::find_if(extents, [&](const Extent& extent) {
    return extent.segment_id != extents.back().segment_id &&
           !check_closed_segment(file_system, sizes, extent, manifest);
  });
  extents.erase(std::ranges::next(gap, 1, extents.end()), extents.end());
}

// Lists the prepared segment, unless it is intact and has no frame after its header. Only such a
// frame shows that the header was synced.
absl::Status adopt_prepared_segment(FileSystem& file_system, Manifest& manifest) {
  if (!std::exchange(manifest.is_next_segment_prepared, false) || manifest.extents.empty()) {
    return absl::OkStatus();
  }
  const std::uint64_t id = manifest.next_segment_id;
  const std::string name = format_segment_name(id);
  const auto file = file_system.open_file(name, OpenMode::existing);
  const absl::StatusOr<SegmentTail> tail =
      file.ok() ? find_segment_tail(**file, id, name) : file.status();
  if (tail.ok() && tail->damage.ok() && tail->synced_offset == 0) {
    return absl::OkStatus();
  }
  const absl::StatusOr<Segment> segment = open_segment(file_system, id);
  if (absl::IsDataLoss(segment.status())) {
    record_damage(manifest, std::string(segment.status().message()));
    return absl::OkStatus();
  }
  QUORATE_RETURN_IF_ERROR(segment.status());
  const SegmentHeader& header = segment->header;
  remove_last_segment(manifest.extents);
  std::ranges::copy(header.previous_extents, std::back_inserter(manifest.extents));
  manifest.extents.push_back(header.describe_empty_extent());
  ++manifest.next_segment_id;
  if (header.metadata.version > manifest.metadata.version) {
    manifest.metadata = header.metadata;
  }
  return absl::OkStatus();
}

// A segment is listed or prepared before it receives a write, so such a segment proves an outdated
// manifest.
absl::Status check_unlisted_segments(FileSystem& file_system, const SegmentSizes& sizes,
                                     Manifest& manifest) {
  for (auto file = sizes.lower_bound(manifest.next_segment_id); file != sizes.end(); ++file) {
    const auto scanned = scan_segment(file_system, file->first);
    if (scanned.ok() && scanned->tail.end_offset > scanned->segment.header.data_offset) {
      record_damage(manifest, fmt::format("\"{}\" is newer than the manifest",
                                          file_system.get_path(format_segment_name(file->first))));
    } else if (!absl::IsDataLoss(scanned.status())) {
      QUORATE_RETURN_IF_ERROR(scanned.status());
    }
  }
  return absl::OkStatus();
}

// Stores the manifest, and removes the files that it does not list.
absl::Status repair_directory(FileSystem& file_system, ManifestStore& manifest_store,
                              const RecoveredLog& recovered, SegmentSizes sizes,
                              const LogOptions& options) {
  Manifest manifest = recovered.manifest;
  LogRepair repair{manifest.description};
  if (recovered.active_segment) {
    manifest.extents.push_back(recovered.active_segment->extents.get_first_extent());
    repair.shortened_file_name = format_segment_name(manifest.extents.back().segment_id);
  }
  for (const Extent& extent : manifest.extents) {
    sizes.erase(extent.segment_id);
  }
  for (const auto& [id, size] : sizes) {
    repair.removed_file_names.push_back(format_segment_name(id));
  }
  if (manifest.condition == LogCondition::damaged && options.prepare_repair) {
    QUORATE_RETURN_IF_ERROR(options.prepare_repair(repair));
  }
  // The condition is durable before the repairs remove the evidence for it.
  QUORATE_RETURN_IF_ERROR(manifest_store.store(manifest));
  for (const std::string& name : repair.removed_file_names) {
    QUORATE_RETURN_IF_ERROR(file_system.remove_file(name));
  }
  return file_system.sync_directory();
}

}  // namespace

absl::StatusOr<RecoveredLog> recover_log(FileSystem& file_system, ManifestStore& manifest_store,
                                         const LogOptions& options) {
  QUORATE_DECLARE_OR_RETURN(loaded, manifest_store.load(file_system, options.access_mode));
  QUORATE_DECLARE_OR_RETURN(sizes, list_segment_files(file_system));
  Manifest manifest = loaded.manifest.value_or(Manifest{});
  if (!loaded.manifest && !sizes.empty()) {
    record_damage(manifest, loaded.description);
    QUORATE_DECLARE_OR_RETURN(extents, rebuild_extents(file_system, sizes));
    manifest.extents = std::move(extents);
    manifest.next_segment_id = sizes.rbegin()->first + 1;
  } else if (loaded.is_copy && manifest.condition == LogCondition::intact) {
    manifest.condition = LogCondition::copied;
    manifest.description = loaded.description;
  }
  QUORATE_RETURN_IF_ERROR(adopt_prepared_segment(file_system, manifest));
  QUORATE_RETURN_IF_ERROR(check_unlisted_segments(file_system, sizes, manifest));

  if (options.keeps_entries_before_gap) {
    drop_segments_after_gap(file_system, sizes, manifest);
  }
  QUORATE_DECLARE_OR_RETURN(active_segment, scan_active_segment(file_system, manifest));
  drop_segments_before_gap(file_system, sizes, manifest);
  if (active_segment) {
    drop_misordered_extents(*active_segment, manifest);
  }
  RecoveredLog recovered{std::move(manifest), std::move(active_segment)};
  if (options.access_mode == AccessMode::read_write) {
    QUORATE_RETURN_IF_ERROR(
        repair_directory(file_system, manifest_store, recovered, std::move(sizes), options));
  }
  return recovered;
}

}  // namespace quorate::log_format
