#pragma once

// Copies a checkpoint's files to a repository. Functions throw std::runtime_error.

#include "backup/checkpoint_fetcher.h"
#include "backup/repository/repository.h"

namespace quorate {

// Throws OperationError if the repository lacks a piece of the backup's files.
void require_all_pieces(const Repository& repository, const BackupRecord& backup);

// Returns the number of bytes that it has copied. No piece is stored until its whole file has
// matched its checksums, because later backups reuse pieces by their names.
// NotFound: the node no longer has the checkpoint. DataLoss: a file is damaged.
absl::StatusOr<std::uint64_t> copy_missing_files(const Repository& repository,
                                                 const BackupRecord& backup,
                                                 CheckpointFetcher& fetcher);

}  // namespace quorate
