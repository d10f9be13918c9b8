#pragma once

// Reads storage format 1, a RocksDB directory, and converts it to table files in place. Removing
// RocksDB's file CURRENT commits the conversion. Until then RocksDB's files are unchanged, and an
// interrupted conversion starts again.

#include <filesystem>

#include "storage/file_remover.h"
#include "storage/tables/table_store.h"

namespace quorate::tables {

[[nodiscard]] bool is_rocksdb_directory(const std::filesystem::path& directory);
// See DatabaseEngine::validate_database().
absl::StatusOr<StorageState> validate_rocksdb_directory(const std::filesystem::path& directory,
                                                        const RetainedEntries& entries);
// Reads every block, if `path` is one of RocksDB's table files.
absl::Status verify_rocksdb_file(const std::filesystem::path& path);

// `file_system` refers to `directory`. FailedPrecondition: the disk cannot hold both formats.
absl::Status convert_rocksdb_directory(const std::filesystem::path& directory,
                                       FileSystem& file_system, const TableStoreOptions& options,
                                       int thread_count);
// Precondition: the converted store has been opened.
void remove_rocksdb_files(const std::filesystem::path& directory, FileRemover& remover);

}  // namespace quorate::tables
