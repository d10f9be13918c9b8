#pragma once

#include "sql/catalog/descriptors.h"
#include "sql/context/statement_context.h"
#include "sql/types/scoped_assignment.h"

namespace quorate::sql {

// The functions of a table's indexes and columns are its owner's code, which must not get the
// privileges of a superuser who maintains the table.
class OwnerScope {
 public:
  OwnerScope(StatementContext& context, const Relation& table)
      : role_(context.role_oid, table.access.owner),
        defining_role_(context.defining_role_oid, table.access.owner) {}

 private:
  ScopedAssignment<Oid> role_;
  ScopedAssignment<Oid> defining_role_;
};

}  // namespace quorate::sql
