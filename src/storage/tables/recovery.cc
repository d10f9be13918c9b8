#include "storage/tables/recovery.h"

#include <map>

namespace quorate::tables {
namespace {

// Zero if the file is incomplete.
SequenceNumber read_last_sequence_number(TableContext& context, FileNumber number) {
  SequenceNumber sequence_number;
  const absl::Status status = catch_error([&] {
    sequence_number = TableFile::open_unlisted(context, number)->get_descriptor().sequence_number;
  });
  throw_if_error(absl::IsDataLoss(status) ? absl::OkStatus() : status);
  return sequence_number;
}

}  // namespace

RecoveredLayout recover_layout(const Manifest& manifest, const RetainedEntries& retained_entries,
                               FileSet& files) {
  TableContext& context = files.get_context();
  FileSystem& file_system = context.file_system;
  std::map<FileNumber, std::uint64_t> sizes;
  const std::vector<DirectoryEntry> entries = file_system.list_files().value();
  for (const DirectoryEntry& entry : entries) {
    if (const std::optional<FileNumber> number = parse_table_name(entry.name)) {
      sizes[*number] = entry.size;
      files.reserve_number(*number);
    }
  }

  std::map<FileNumber, std::shared_ptr<TableFile>> listed_files;
  for (const TableDescriptor& descriptor : manifest.files) {
    const std::string name = format_table_name(descriptor.number);
    const auto size = sizes.extract(descriptor.number);
    if (!size || size.mapped() != descriptor.file_size) {
      throw_damage(
          file_system.get_path(name),
          size ? fmt::format("has {} bytes, expected {}", size.mapped(), descriptor.file_size)
               : "is missing");
    }
    listed_files[descriptor.number] = std::make_shared<TableFile>(
        context, descriptor, file_system.open_file(name, OpenMode::existing).value());
  }

  RecoveredLayout recovered;
  for (const auto& [number, size] : sizes) {
    if (!retained_entries.can_replay(manifest.state.position.sequence_number,
                                     read_last_sequence_number(context, number))) {
      throw_damage(file_system.get_path(format_table_name(number)),
                   fmt::format("is newer than the manifest at position {}, and the log cannot "
                               "restore its rows",
                               manifest.state.position));
    }
    recovered.unlisted_numbers.push_back(number);
  }

  std::vector<Extent> extents;
  for (const Manifest::StoredExtent& extent : manifest.extents) {
    if (!listed_files.contains(extent.file_number)) {
      throw DecodeError(fmt::format("the manifest lacks file number {}", extent.file_number));
    }
    extents.push_back(
        {extent.begin, extent.end, listed_files[extent.file_number], extent.run, extent.size});
  }
  recovered.layout = std::make_shared<Layout>(std::move(extents), manifest.boundaries);
  for (const auto& [number, file] : listed_files) {
    files.add_file(file);
  }
  return recovered;
}

}  // namespace quorate::tables
