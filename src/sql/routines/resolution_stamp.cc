#include "sql/routines/resolution_stamp.h"

#include <algorithm>

namespace quorate::sql {

std::uint64_t get_catalog_version(const StatementContext& context) {
  return context.catalog->get_version() ^ context.catalog_edit_id;
}

ResolutionStamp::ResolutionStamp(const StatementContext& context)
    : role_oid_(context.role_oid),
      catalog_version_(get_catalog_version(context)),
      search_path_(context.search_path.begin(), context.search_path.end()) {}

bool ResolutionStamp::try_renew(StatementContext& context) {
  if (catalog_version_ != get_catalog_version(context) ||
      !std::ranges::equal(search_path_, context.search_path)) {
    return false;
  }
  context.catalog->repeat_reads(reads);
  // Both a stamp and a statement stay on one thread.
  static thread_local std::uint64_t last_epoch = 0;
  if (context.resolution_epoch == 0) {
    context.resolution_epoch = ++last_epoch;
  }
  epoch_ = context.resolution_epoch;
  return true;
}

}  // namespace quorate::sql
