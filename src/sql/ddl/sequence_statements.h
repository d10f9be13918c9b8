#pragma once

#include "sql/ddl/ddl_context.h"

namespace quorate::sql {

void create_sequence(DdlContext& ddl, const PgQuery__CreateSeqStmt& statement);
void alter_sequence(DdlContext& ddl, const PgQuery__AlterSeqStmt& statement);

// Creates the sequence that a serial or identity column owns, and returns its OID.
Oid create_column_sequence(DdlContext& ddl, const Relation& table, ColumnIndex column,
                           NodeList options);
// `new_type` acts like an AS option.
void alter_sequence_options(DdlContext& ddl, Oid sequence_oid, NodeList options,
                            std::optional<Type> new_type = std::nullopt);

}  // namespace quorate::sql
