#pragma once

#include <optional>

#include "sql/planner/plan_body.h"

namespace quorate::sql {

// Remembers the last role that had all the privileges of one plan. Not thread-safe.
class PlanAuthorization {
 public:
  // Throws 42501 unless context.role_oid may run `body`. Certifies each catalog object that the
  // plan or the check depends on. Precondition: context.catalog has the plan's objects.
  void check_role(const PlanBody& body, StatementContext& context);

 private:
  std::optional<Oid> role_oid_;
  CatalogReads catalog_reads_;
};

}  // namespace quorate::sql
