#pragma once

#include <memory>
#include <vector>

#include "storage/tables/file_set.h"
#include "storage/tables/manifest.h"

namespace quorate::tables {

struct RecoveredLayout {
  std::shared_ptr<const Layout> layout;
  // Left by a crash, and safe to delete once the manifest is durable.
  std::vector<FileNumber> unlisted_numbers;
};

// Opens the files of `manifest` into `files`, and changes none. Throws TableError with DataLoss if
// one is missing or has another size, or if an unlisted file has rows that the log cannot restore.
RecoveredLayout recover_layout(const Manifest& manifest, const RetainedEntries& retained_entries,
                               FileSet& files);

}  // namespace quorate::tables
