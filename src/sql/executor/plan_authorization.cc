#include "sql/executor/plan_authorization.h"

#include <tuple>

#include "sql/catalog/privileges.h"

namespace quorate::sql {

void PlanAuthorization::check_role(const PlanBody& body, StatementContext& context) {
  if (body.row_security_table != nullptr && !context.allows_row_security) [[unlikely]] {
    throw_sql_error(SqlState::insufficient_privilege,
                    "query would be affected by row-level security policy for table \"{}\"",
                    body.row_security_table->name);
  }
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
    if (relation->is_unpopulated && (!body.explain || body.explain->is_analyzing)) {
      throw SqlError(SqlState::object_not_in_prerequisite_state,
                     fmt::format("materialized view \"{}\" has not been populated", relation->name))
          .with_hint("Use the REFRESH MATERIALIZED VIEW command.");
    }
  }
  for (const Oid oid : body.used_schema_oids) {
    require_privilege(*context.catalog, context.role_oid, context.catalog->get_schema(oid),
                      Privilege::usage);
  }
  for (const Oid oid : body.inlined_routine_oids) {
    require_privilege(*context.catalog, context.role_oid, context.catalog->resolve_routine(oid));
  }
  role_oid_ = context.role_oid;
}

}  // namespace quorate::sql
