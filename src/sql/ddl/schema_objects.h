#pragma once

#include <variant>

#include "sql/ddl/ddl_context.h"

// What the statements about types and routines have in common.

namespace quorate::sql {

// The Relation is a composite type.
using SchemaObject = std::variant<EnumDescriptor, Domain, Relation, Routine>;

// FUNCTION, PROCEDURE, AGGREGATE and ROUTINE.
[[nodiscard]] bool is_routine_type(PgQuery__ObjectType type);
[[nodiscard]] inline bool has_kind(const Routine& routine, PgQuery__ObjectType type) {
  return type == PG_QUERY__OBJECT_TYPE__OBJECT_ROUTINE ||
         (type == PG_QUERY__OBJECT_TYPE__OBJECT_AGGREGATE
              ? routine.aggregate.has_value()
              : routine.is_procedure == (type == PG_QUERY__OBJECT_TYPE__OBJECT_PROCEDURE));
}
// Those, TYPE and DOMAIN.
[[nodiscard]] bool is_schema_object_type(PgQuery__ObjectType type);

// Returns a copy of the descriptor, and requires its ownership. Nullopt, after a notice, if there
// is no such object and `if_exists` is set.
[[nodiscard]] std::optional<SchemaObject> find_owned_object(DdlContext& ddl,
                                                            PgQuery__ObjectType type,
                                                            const Node& object,
                                                            bool if_exists = false);
[[nodiscard]] std::optional<SchemaObject> find_owned_type(DdlContext& ddl, PgQuery__ObjectType type,
                                                          NodeList name_parts,
                                                          bool if_exists = false);
[[nodiscard]] const Routine* find_owned_routine(DdlContext& ddl, PgQuery__ObjectType type,
                                                const PgQuery__ObjectWithArgs& signature,
                                                bool if_exists = false);
// The same, whoever owns it.
[[nodiscard]] const Routine* find_named_routine(DdlContext& ddl, PgQuery__ObjectType type,
                                                const PgQuery__ObjectWithArgs& signature,
                                                bool if_exists = false);

// The routine of `schema` with that name and the inputs of `routine`, or null.
[[nodiscard]] const Routine* find_same_signature(const DdlContext& ddl, const Routine& routine,
                                                 const Schema& schema, std::string_view name);

// An empty `schema_name` or `name` keeps the present one.
void relocate_object(DdlContext& ddl, SchemaObject object, std::string_view schema_name,
                     std::string_view name);

// Throws 55000 while the cluster is below `min_version`, which nodes need to decode `feature`.
void require_cluster_version(const DdlContext& ddl, ClusterVersion min_version,
                             std::string_view feature);

// Throws 0A000 if a RETURN or BEGIN ATOMIC body, which is stored as text, depends on `name`.
// `oid` is that of the object or the column's relation, or zero for a schema.
void require_renameable_object(DdlContext& ddl, Oid oid, std::string_view name);
// Likewise if `new_name` could change what a name means in such a body, which reads the column.
void require_renameable_column(DdlContext& ddl, const Relation& relation, ColumnIndex column,
                               std::string_view new_name);
// See RoutineRunner.
void preserve_standard_body(CatalogEditor& editor, Routine& routine);
// The same for every routine, after a change of an enum's labels or of a row type.
void preserve_body_literals(CatalogEditor& editor);

// Throws 0A000 if the source or destination of a move is temporary.
void require_permanent_schemas(const Catalog& catalog, std::initializer_list<Oid> schema_oids);

}  // namespace quorate::sql
