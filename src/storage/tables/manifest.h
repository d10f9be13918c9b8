#pragma once

#include <array>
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

[[nodiscard]] Manifest make_manifest(const Layout& layout, StorageState state);

// Keeps the whole manifest in each of two files, which it overwrites and syncs one after the other.
// A power loss tears at most one, damage to one loses nothing, and no prefix of a file is valid.
// Throws TableError. Not thread-safe.
class ManifestFiles {
 public:
  explicit ManifestFiles(FileSystem& file_system) : file_system_(file_system) {}

  // Returns the newer valid copy, and changes nothing.
  Manifest load_manifest();
  // After a failure, a restart finds either this manifest or the previous one.
  void store_manifest(const Manifest& manifest);

 private:
  FileSystem& file_system_;
  // In writing order, so that the last one is valid while the first is overwritten.
  std::array<std::string_view, 2> names_ = manifest_file_names;
  std::uint64_t generation_ = 0;
  bool is_last_copy_synced_ = true;
};

}  // namespace quorate::tables
