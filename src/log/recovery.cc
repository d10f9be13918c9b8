#include "log/recovery.h"

#include <algorithm>
#include <limits>
#include <map>

#include "common/status_macros.h"

namespace quorate::log_format {
namespace {

constexpr SequenceNumber max_sequence_number{std::numeric_limits<std::uint64_t>::max()};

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

// Without a manifest, follows the headers' links back from the newest readable segment.
absl::StatusOr<std::vector<SegmentDescriptor>> rebuild_segment_list(FileSystem& file_system,
                                                                    const SegmentSizes& sizes) {
  std::vector<SegmentDescriptor> segments;
  std::optional<SegmentHeader> successor;
  for (auto entry = sizes.rbegin(); entry != sizes.rend(); ++entry) {
    if (successor && successor->previous_id != entry->first) {
      continue;
    }
    auto header = read_segment_header(file_system, entry->first);
    if (absl::IsDataLoss(header.status())) {
      continue;
    }
    QUORATE_RETURN_IF_ERROR(header.status());
    segments.push_back(header->describe_empty_segment());
    if (successor) {
      segments.back().end_offset = successor->previous_size;
    }
    successor = *std::move(header);
  }
  std::ranges::reverse(segments);
  return segments;
}

// Drops segments from the end until one has a readable header.
absl::StatusOr<std::optional<RecoveredSegment>> scan_active_segment(FileSystem& file_system,
                                                                    Manifest& manifest) {
  for (; !manifest.segments.empty(); manifest.segments.pop_back()) {
    auto segment = scan_segment(file_system, manifest.segments.back().id, max_sequence_number);
    if (absl::IsDataLoss(segment.status())) {
      record_damage(manifest, std::string(segment.status().message()));
      continue;
    }
    QUORATE_RETURN_IF_ERROR(segment.status());
    if (!segment->damage.ok()) {
      record_damage(manifest, std::string(segment->damage.message()));
    }
    manifest.segments.back() = segment->descriptor;
    return *std::move(segment);
  }
  return std::nullopt;
}

// Returns false, and records the damage, if the closed segment is missing or truncated.
bool check_closed_segment(const FileSystem& file_system, const SegmentSizes& sizes,
                          const SegmentDescriptor& segment, Manifest& manifest) {
  const auto file = sizes.find(segment.id);
  if (file != sizes.end() && file->second >= segment.end_offset) {
    return true;
  }
  const std::string path = file_system.get_path(format_segment_name(segment.id));
  record_damage(manifest, file == sizes.end()
                              ? fmt::format("\"{}\" is missing", path)
                              : fmt::format("\"{}\" has {} bytes, expected {}", path, file->second,
                                            segment.end_offset));
  return false;
}

// Keeps the closed segments after the last one that is missing or truncated.
void drop_segments_before_gap(const FileSystem& file_system, const SegmentSizes& sizes,
                              Manifest& manifest) {
  auto& segments = manifest.segments;
  for (std::size_t next_index = segments.size(); next_index-- > 1;) {
    if (!check_closed_segment(file_system, sizes, segments[next_index - 1], manifest)) {
      segments.erase(segments.begin(), segments.begin() + static_cast<std::ptrdiff_t>(next_index));
      return;
    }
  }
}

// Makes the first closed segment that is missing or truncated the active one.
void drop_segments_after_gap(const FileSystem& file_system, const SegmentSizes& sizes,
                             Manifest& manifest) {
  for (std::size_t count = 1; count < manifest.segments.size(); ++count) {
    if (!check_closed_segment(file_system, sizes, manifest.segments[count - 1], manifest)) {
      manifest.segments.resize(count);
    }
  }
}

// A segment is listed before it receives a batch, so such a segment proves an outdated manifest.
absl::Status check_unlisted_segments(FileSystem& file_system, const SegmentSizes& sizes,
                                     Manifest& manifest) {
  for (auto file = sizes.lower_bound(manifest.next_segment_id); file != sizes.end(); ++file) {
    const auto segment = scan_segment(file_system, file->first, max_sequence_number);
    if (segment.ok() && segment->descriptor.end_offset > segment->descriptor.data_offset) {
      record_damage(manifest, fmt::format("\"{}\" is newer than the manifest",
                                          file_system.get_path(format_segment_name(file->first))));
    } else if (!absl::IsDataLoss(segment.status())) {
      QUORATE_RETURN_IF_ERROR(segment.status());
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<RecoveredLog> recover_log(FileSystem& file_system, ManifestStore& manifest_store,
                                         const LogOptions& options) {
  QUORATE_DECLARE_OR_RETURN(loaded, manifest_store.load(file_system, options.access_mode));
  QUORATE_DECLARE_OR_RETURN(sizes, list_segment_files(file_system));
  Manifest manifest = loaded.manifest.value_or(Manifest{});
  if (!loaded.manifest && !sizes.empty()) {
    record_damage(manifest, loaded.description);
    QUORATE_DECLARE_OR_RETURN(segments, rebuild_segment_list(file_system, sizes));
    manifest.segments = std::move(segments);
    manifest.next_segment_id = sizes.rbegin()->first + 1;
  } else if (loaded.is_copy && manifest.condition == LogCondition::intact) {
    manifest.condition = LogCondition::copied;
    manifest.description = loaded.description;
  }
  QUORATE_RETURN_IF_ERROR(check_unlisted_segments(file_system, sizes, manifest));

  if (options.keeps_entries_before_gap) {
    drop_segments_after_gap(file_system, sizes, manifest);
  }
  QUORATE_DECLARE_OR_RETURN(active_segment, scan_active_segment(file_system, manifest));
  drop_segments_before_gap(file_system, sizes, manifest);
  if (options.access_mode == AccessMode::read_only) {
    return RecoveredLog{std::move(manifest), std::move(active_segment)};
  }

  LogRepair repair{manifest.description};
  for (const SegmentDescriptor& segment : manifest.segments) {
    sizes.erase(segment.id);
    repair.shortened_file_name = format_segment_name(segment.id);
  }
  for (const auto& [id, size] : sizes) {
    repair.removed_file_names.push_back(format_segment_name(id));
  }
  if (manifest.condition == LogCondition::damaged && options.prepare_repair) {
    QUORATE_RETURN_IF_ERROR(options.prepare_repair(repair));
  }
  // The condition is durable before the repairs below remove the evidence for it.
  QUORATE_RETURN_IF_ERROR(manifest_store.store(manifest));
  if (active_segment) {
    QUORATE_RETURN_IF_ERROR(remove_segment_tail(*active_segment));
  }
  for (const std::string& name : repair.removed_file_names) {
    QUORATE_RETURN_IF_ERROR(file_system.remove_file(name));
  }
  QUORATE_RETURN_IF_ERROR(file_system.sync_directory());
  return RecoveredLog{std::move(manifest), std::move(active_segment)};
}

}  // namespace quorate::log_format
