#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/context/statement_context.h"

namespace quorate::sql {

// The catalog keys that a cached result, such as a plan, was derived from, in ascending order.
using CatalogReads = std::vector<std::string>;

// While it exists, adds every look-up through context.catalog to `reads`. Whoever later uses the
// cached result passes them to Catalog::repeat_reads().
class CatalogReadRecorder final : private CatalogObserver {
 public:
  CatalogReadRecorder(StatementContext& context, CatalogReads& reads);
  CatalogReadRecorder(const CatalogReadRecorder&) = delete;
  CatalogReadRecorder& operator=(const CatalogReadRecorder&) = delete;
  ~CatalogReadRecorder() override { context_.catalog = &outer_catalog_; }

 private:
  void record_read(std::string_view key) override;

  StatementContext& context_;
  CatalogReads& reads_;
  const Catalog& outer_catalog_;
  const Catalog observed_catalog_;
};

}  // namespace quorate::sql
