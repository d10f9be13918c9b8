#pragma once

#include <string>
#include <vector>

#include "sql/catalog/descriptors.h"

namespace quorate::sql {

struct Domain {
  // Even; the array type has the next OID.
  Oid oid = 0;
  Oid schema_oid = 0;
  std::string name;
  AccessControl access;
  // May be another domain.
  Type base_type;
  bool is_not_null = false;
  StoredDefinition default_expression;
  // CHECK constraints in the order of their names. VALUE is the column of make_value_relation().
  std::vector<Constraint> constraints;
  std::string comment;

  [[nodiscard]] Type get_type() const {
    Type type = base_type;
    type.domain_oid = oid;
    return type;
  }
  // As in PostgreSQL, VALUE lacks the collation that the domain itself declares.
  [[nodiscard]] Relation make_value_relation() const {
    return {
        .oid = oid,
        .schema_oid = schema_oid,
        .name = name,
        .kind = RelationKind::composite_type,
        .columns = {{.name = "value",
                     .type = base_type.domain_oid != 0 ? base_type : base_type.get_base_type()}}};
  }

  void serialize(auto& archive) {
    archive(oid, schema_oid, name, access, base_type, is_not_null, default_expression, constraints,
            comment);
    serialize_tagged_fields(archive);
  }
};

}  // namespace quorate::sql
