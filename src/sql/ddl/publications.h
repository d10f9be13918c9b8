#pragma once

#include "sql/catalog/publication.h"
#include "sql/ddl/ddl_context.h"

namespace quorate::sql {

void create_publication(DdlContext& ddl, const PgQuery__CreatePublicationStmt& statement);
void alter_publication(DdlContext& ddl, const PgQuery__AlterPublicationStmt& statement);
void drop_publications(DdlContext& ddl, const PgQuery__DropStmt& statement);
// Applies `edit` to a publication that the current role must own.
void edit_publication(DdlContext& ddl, std::string_view name,
                      absl::FunctionRef<void(Publication&)> edit);

void set_replica_identity(DdlContext& ddl, const Relation& table,
                          const PgQuery__ReplicaIdentityStmt& statement);

// Throws 0A000 if `table` is published. `operation` would change its rows without a record.
void require_unpublished_table(const DdlContext& ddl, const Relation& table,
                               std::string_view operation);

// Call it after the last edit of any statement. Throws if a publication would miss changes of a
// table, and removes dropped schemas from publications.
void check_published_tables(DdlContext& ddl);

}  // namespace quorate::sql
