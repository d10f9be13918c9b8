#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <string>
#include <vector>

#include "common/file_system.h"
#include "storage/storage.h"
#include "storage/tables/layout.h"

namespace quorate::tables {

inline constexpr std::array<std::string_view, 2> manifest_file_names = {"MANIFEST-a", "MANIFEST-b"};

// A Layout and its state, as stored.
struct Manifest {
  struct StoredExtent {
    std::string begin;
    std::string end;
    FileNumber file_number = 0;
    RunNumber run = 0;
    std::uint64_t size = 0;

    void serialize(auto& archive) { archive(begin, end, file_number, run, size); }
  };

  StorageState state;
  std::vector<std::string> boundaries{""};
  std::vector<TableDescriptor> files;
  std::vector<StoredExtent> extents;

  void serialize(auto& archive) { archive(state, boundaries, files, extents); }
};

// What a flush or a merge step changes in a Manifest.
struct ManifestEdit {
  struct ExtentId {
    RunNumber run = 0;
    std::string begin;

    auto operator<=>(const ExtentId&) const = default;
    void serialize(auto& archive) { archive(run, begin); }
  };

  StorageState state;
  std::vector<ExtentId> removed_extents;
  // Those of added_extents, which may repeat. A file leaves the manifest with its last extent.
  std::vector<TableDescriptor> files;
  std::vector<Manifest::StoredExtent> added_extents;

  void serialize(auto& archive) { archive(state, removed_extents, files, added_extents); }
};

[[nodiscard]] Manifest make_manifest(const Layout& layout, StorageState state);
[[nodiscard]] ManifestEdit make_manifest_edit(const ExtentChanges& changes, StorageState state);

// Keeps the manifest and its later edits in each of two files, which it writes and syncs one after
// the other. A power loss tears at most one, and damage to one loses nothing. One checksum covers
// all edits, so no prefix of a file is valid. Throws TableError. Not thread-safe.
class ManifestFiles {
 public:
  explicit ManifestFiles(FileSystem& file_system) : file_system_(file_system) {}

  // Returns the newer valid copy, and changes nothing.
  Manifest load_manifest();
  // After a failure of either, a restart finds the new manifest or the previous one. Its files may
  // require a higher version than min_version, and edits require version 2.
  void store_manifest(const Manifest& manifest, FormatVersion min_version = FormatVersion::v1);
  // Returns false if store_manifest() must be called instead, as for a manifest of less than
  // min_size bytes. Only that call repairs a damaged copy.
  bool try_append_edit(const ManifestEdit& edit, std::size_t min_size);
  // Makes the next try_append_edit() return false.
  void require_rewrite() { body_ = {}; }
  // Thread-safe.
  [[nodiscard]] std::uint64_t get_written_size() const { return written_size_; }

 private:
  // Both copies already have the first kept_size bytes of `body`.
  void write_copies(std::string body, std::size_t kept_size);

  FileSystem& file_system_;
  // In writing order, so that the last one is valid while the first is overwritten.
  std::array<std::string_view, 2> names_ = manifest_file_names;
  std::uint64_t generation_ = 0;
  bool is_last_copy_synced_ = true;
  // Of the record in both copies. The body is empty if no edit may follow it.
  std::string prefix_;
  std::string body_;
  // Of body_, before its edits.
  std::size_t base_size_ = 0;
  std::atomic<std::uint64_t> written_size_ = 0;
};

}  // namespace quorate::tables
