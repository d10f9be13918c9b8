#pragma once

#include "sql/catalog/publication.h"
#include "sql/ddl/ddl_context.h"

namespace quorate::sql {

void create_subscription(DdlContext& ddl, const PgQuery__CreateSubscriptionStmt& statement);
void alter_subscription(DdlContext& ddl, const PgQuery__AlterSubscriptionStmt& statement);
void drop_subscription(DdlContext& ddl, const PgQuery__DropSubscriptionStmt& statement);
// Requires a superuser.
void edit_subscription(DdlContext& ddl, std::string_view name,
                       absl::FunctionRef<void(Subscription&)> edit);

// Lets clients write the tables that the subscription is copying. Unless the copy is_complete, it
// removes all their rows.
void release_copied_tables(CatalogEditor& editor, Oid subscription_oid, bool is_complete);

}  // namespace quorate::sql
