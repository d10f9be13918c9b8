#pragma once

#include "sql/catalog/catalog.h"

namespace quorate::sql {

[[nodiscard]] bool is_superuser(const Catalog& catalog, Oid role_oid);
// Whether `member_oid` may SET ROLE to `role_oid`. True for superusers and for the role itself.
[[nodiscard]] bool is_member_of_role(const Catalog& catalog, Oid member_oid, Oid role_oid);
// Like is_member_of_role(), but only through roles that inherit privileges.
[[nodiscard]] bool has_privileges_of_role(const Catalog& catalog, Oid member_oid, Oid role_oid);
[[nodiscard]] bool has_privilege(const Catalog& catalog, Oid role_oid, const AccessControl& access,
                                 Privilege privilege);

// Throws 42501 unless the role has `privilege` on the relation and USAGE on its schema.
void require_privilege(const Catalog& catalog, Oid role_oid, const Relation& relation,
                       Privilege privilege);
void require_privilege(const Catalog& catalog, Oid role_oid, const Schema& schema,
                       Privilege privilege);
// Throws 42501, "must be owner of <object_kind> <object_name>".
void require_ownership(const Catalog& catalog, Oid role_oid, const AccessControl& access,
                       std::string_view object_kind, std::string_view object_name);

}  // namespace quorate::sql
