#include "storage/tables/manifest.h"

#include <utility>

#include <fmt/ranges.h>

#include "common/framed_record.h"

namespace quorate::tables {

Manifest make_manifest(const Layout& layout, StorageState state) {
  Manifest manifest{std::move(state), layout.get_boundaries()};
  for (const TableFile* file : layout.list_files()) {
    manifest.files.push_back(file->get_descriptor());
  }
  for (const Extent& extent : layout.get_extents()) {
    manifest.extents.push_back(
        {extent.begin, extent.end, extent.file->get_descriptor().number, extent.run, extent.size});
  }
  return manifest;
}

Manifest ManifestFiles::load_manifest() {
  Manifest newest;
  std::vector<std::string> errors;
  for (const std::string_view name : manifest_file_names) {
    const std::string path = file_system_.get_path(name);
    const auto file = file_system_.open_file(name, OpenMode::existing);
    if (file.ok()) {
      // After a failed sync, Linux keeps the unwritten pages in the cache and marks them clean.
      (*file)->drop_cache(0, round_up_to_page((*file)->get_size().value()));
    }
    const auto body = file.ok() ? read_record_body(**file, 0, path) : file.status();
    if (absl::IsNotFound(body.status()) || absl::IsDataLoss(body.status())) {
      errors.emplace_back(body.status().message());
      continue;
    }
    Decoder decoder{std::string_view(body.value())};
    read_format_version(decoder, path);
    if (const std::uint64_t generation = decoder.read_varint(); generation > generation_) {
      generation_ = generation;
      newest = decode<Manifest>(decoder.get_remaining());
      if (names_.back() != name) {
        std::ranges::reverse(names_);
      }
    }
  }
  if (generation_ == 0) {
    throw TableError(absl::DataLossError(fmt::to_string(fmt::join(errors, "; "))));
  }
  // After a process crash, it may exist only in the page cache.
  is_last_copy_synced_ = false;
  return newest;
}

void ManifestFiles::store_manifest(const Manifest& manifest) {
  if (!is_last_copy_synced_) {
    throw_if_error(file_system_.open_file(names_.back(), OpenMode::existing).value()->sync());
    is_last_copy_synced_ = true;
  }
  FormatVersion version = FormatVersion::v1;
  for (const TableDescriptor& file : manifest.files) {
    version = std::max(version, file.get_format_version());
  }
  const std::string record = frame_record(encode(version, ++generation_, manifest));
  for (std::size_t count = 0; count < names_.size(); ++count) {
    const auto file = file_system_.open_file(names_.front(), OpenMode::create_if_missing).value();
    const bool is_new = file->get_size().value() == 0;
    throw_if_error(is_new ? file_system_.sync_directory() : absl::OkStatus());
    throw_if_error(file->write_bytes(0, record));
    throw_if_error(file->sync());
    std::ranges::reverse(names_);
  }
}

}  // namespace quorate::tables
