#include "sql/executor/plan_authorization.h"

#include <tuple>

#include "sql/catalog/privileges.h"
#include "sql/catalog/temporary_schema.h"

namespace quorate::sql {

void PlanAuthorization::check_role(const PlanBody& body, StatementContext& context) {
  if (role_oid_ == context.role_oid) {
    context.catalog->repeat_reads(catalog_reads_);
    return;
  }
  role_oid_.reset();
  catalog_reads_ = body.catalog_reads;
  context.catalog->repeat_reads(catalog_reads_);
  CatalogReadRecorder recorder(context, catalog_reads_);
  // The role's name replaced "$user" in the search path that selected the plan.
  std::ignore = context.catalog->find_role(context.role_oid);
  for (const auto& [relation, privilege, owner_oid] : body.required_privileges) {
    require_privilege(*context.catalog, owner_oid != 0 ? owner_oid : context.role_oid, *relation,
                      privilege);
    // A standard body reaches it without the search path.
    reject_other_temporary_schema(context.catalog->get_schema(relation->schema_oid).name,
                                  context.search_path);
  }
  for (const Oid oid : body.used_schema_oids) {
    require_privilege(*context.catalog, context.role_oid, context.catalog->get_schema(oid),
                      Privilege::usage);
  }
  role_oid_ = context.role_oid;
}

}  // namespace quorate::sql
