#pragma once

#include <utility>

#include "sql/catalog/catalog.h"
#include "sql/context/statement_context.h"
#include "transaction/transaction.h"

namespace quorate::sql {

// A STABLE function reads through the view of the cursor that calls it, in which a later index or a
// rewritten table has no entries. While this exists, it plans with the catalog of that view.
class ViewCatalogScope {
 public:
  // Has no effect unless `shares_view`.
  ViewCatalogScope(StatementContext& context, bool shares_view) : context_(context) {
    if (context.view_catalog != nullptr && shares_view &&
        context.transaction->may_view_precede_catalog() &&
        context.view_catalog->get_version() != context.catalog->get_version() &&
        context.view_catalog->find_role(context.role_oid) != nullptr) [[unlikely]] {
      current_catalog_ = std::exchange(context.catalog, context.view_catalog);
      context.resolution_epoch = 0;
    }
  }
  ViewCatalogScope(const ViewCatalogScope&) = delete;
  ViewCatalogScope& operator=(const ViewCatalogScope&) = delete;
  ~ViewCatalogScope() {
    if (current_catalog_ != nullptr) {
      context_.catalog = current_catalog_;
      context_.resolution_epoch = 0;
    }
  }

 private:
  StatementContext& context_;
  const Catalog* current_catalog_ = nullptr;
};

}  // namespace quorate::sql
