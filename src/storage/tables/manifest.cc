#include "storage/tables/manifest.h"

#include <map>
#include <utility>

#include <fmt/ranges.h>

#include "common/framed_record.h"

namespace quorate::tables {
namespace {

Manifest::StoredExtent describe_extent(const Extent& extent) {
  return {extent.begin, extent.end, extent.file->get_descriptor().number, extent.run, extent.size};
}

// Applies the edits that remain in `decoder`, and returns their number.
std::uint64_t apply_edits(Decoder& decoder, Manifest& manifest) {
  std::map<FileNumber, TableDescriptor> files;
  std::map<ManifestEdit::ExtentId, Manifest::StoredExtent> extents;
  ManifestEdit edit{.state = manifest.state,
                    .files = std::exchange(manifest.files, {}),
                    .added_extents = std::exchange(manifest.extents, {})};
  std::uint64_t edit_count = 0;
  for (;; decoder(edit), ++edit_count) {
    for (const ManifestEdit::ExtentId& id : edit.removed_extents) {
      if (extents.erase(id) == 0) {
        throw DecodeError(fmt::format("manifest edit {} removes an unknown extent", edit_count));
      }
    }
    for (const TableDescriptor& file : edit.files) {
      files.try_emplace(file.number, file);
    }
    for (const Manifest::StoredExtent& extent : edit.added_extents) {
      extents.try_emplace({extent.run, extent.begin}, extent);
    }
    if (decoder.is_at_end()) {
      break;
    }
  }
  manifest.state = std::move(edit.state);
  for (auto& [id, extent] : extents) {
    if (const auto file = files.extract(extent.file_number)) {
      manifest.files.push_back(std::move(file.mapped()));
    }
    manifest.extents.push_back(std::move(extent));
  }
  return edit_count;
}

}  // namespace

Manifest make_manifest(const Layout& layout, StorageState state) {
  Manifest manifest{std::move(state), layout.get_boundaries()};
  for (const TableFile* file : layout.list_files()) {
    manifest.files.push_back(file->get_descriptor());
  }
  for (const Run run : layout.find_runs({})) {
    std::ranges::transform(run, std::back_inserter(manifest.extents), describe_extent);
  }
  return manifest;
}

ManifestEdit make_manifest_edit(const ExtentChanges& changes, StorageState state) {
  ManifestEdit edit{std::move(state)};
  for (const Extent& extent : changes.removed_extents) {
    edit.removed_extents.push_back({extent.run, extent.begin});
  }
  for (const Extent& extent : changes.added_extents) {
    edit.files.push_back(extent.file->get_descriptor());
    edit.added_extents.push_back(describe_extent(extent));
  }
  return edit;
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
    std::uint64_t generation = 0;
    Manifest manifest;
    decoder(generation, manifest);
    generation += decoder.is_at_end() ? 0 : apply_edits(decoder, manifest);
    if (generation > generation_) {
      generation_ = generation;
      newest = std::move(manifest);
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

void ManifestFiles::store_manifest(const Manifest& manifest, FormatVersion min_version) {
  FormatVersion version = min_version;
  for (const TableDescriptor& file : manifest.files) {
    version = std::max(version, file.get_format_version());
  }
  require_rewrite();
  write_copies(encode(version, ++generation_, manifest), 0);
  base_size_ = body_.size();
  if (version < FormatVersion::v2) {
    require_rewrite();
  }
}

bool ManifestFiles::try_append_edit(const ManifestEdit& edit, std::size_t min_size) {
  const std::size_t kept_size = body_.size();
  const std::string bytes = encode(edit);
  if (kept_size == 0 || base_size_ < min_size || kept_size + bytes.size() > 2 * base_size_) {
    return false;
  }
  ++generation_;
  const absl::Status status =
      catch_error([&] { write_copies(std::exchange(body_, {}) + bytes, kept_size); });
  // A rewrite may need no new disk space.
  throw_if_error(absl::IsResourceExhausted(status) ? absl::OkStatus() : status);
  return status.ok();
}

void ManifestFiles::write_copies(std::string body, std::size_t kept_size) {
  if (!is_last_copy_synced_) {
    throw_if_error(file_system_.open_file(names_.back(), OpenMode::existing).value()->sync());
    is_last_copy_synced_ = true;
  }
  const std::string prefix = make_record_prefix(body);
  for (std::size_t count = 0; count < names_.size(); ++count) {
    const auto file = file_system_.open_file(names_.front(), OpenMode::create_if_missing).value();
    const std::uint64_t file_size = file->get_size().value();
    throw_if_error(file_size == 0 ? file_system_.sync_directory() : absl::OkStatus());
    // The file may have been deleted, truncated or replaced since the last call.
    if (kept_size > 0 && file_size >= prefix.size() + kept_size &&
        file->read(0, prefix.size()).value_or("") == prefix_) {
      throw_if_error(
          file->write_bytes(prefix.size() + kept_size, std::string_view(body).substr(kept_size)));
      throw_if_error(file->write_bytes(0, prefix));
      written_size_ += prefix.size() + body.size() - kept_size;
    } else {
      throw_if_error(overwrite_record(*file, prefix, body));
      written_size_ += prefix.size() + body.size();
    }
    throw_if_error(file->sync());
    std::ranges::reverse(names_);
  }
  prefix_ = prefix;
  body_ = std::move(body);
}

}  // namespace quorate::tables
