#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "sql/catalog/catalog_reads.h"
#include "sql/context/statement_context.h"

namespace quorate::sql {

// It also differs after each edit of an unfinished schema change.
[[nodiscard]] std::uint64_t get_catalog_version(const StatementContext& context);

// The catalog, search path and role for which a cached result has resolved its names.
class ResolutionStamp {
 public:
  explicit ResolutionStamp(const StatementContext& context);

  // Returns whether `context` has them, in which case its transaction certifies `reads`.
  [[nodiscard]] bool try_reuse(StatementContext& context) {
    return role_oid_ == context.role_oid &&
           (epoch_ == context.resolution_epoch || try_renew(context));
  }

  CatalogReads reads;

 private:
  [[nodiscard]] bool try_renew(StatementContext& context);

  std::uint64_t epoch_ = UINT64_MAX;
  Oid role_oid_;
  std::uint64_t catalog_version_;
  std::vector<std::string> search_path_;
};

}  // namespace quorate::sql
