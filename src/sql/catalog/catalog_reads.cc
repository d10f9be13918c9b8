#include "sql/catalog/catalog_reads.h"

#include <algorithm>

namespace quorate::sql {

CatalogReadRecorder::CatalogReadRecorder(StatementContext& context, CatalogReads& reads)
    : context_(context),
      reads_(reads),
      outer_catalog_(*context.catalog),
      observed_catalog_(outer_catalog_, this) {
  context.catalog = &observed_catalog_;
}

void CatalogReadRecorder::record_read(std::string_view key) {
  const auto position = std::ranges::lower_bound(reads_, key);
  if (position == reads_.end() || *position != key) {
    // An error depends on the reads too, although it leaves no result to cache.
    outer_catalog_.repeat_reads({reads_.emplace(position, key), 1});
  }
}

}  // namespace quorate::sql
