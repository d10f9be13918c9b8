#include "sql/executor/plan_authorization.h"

#include <tuple>

#include "sql/catalog/catalog_keys.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/temporary_schema.h"
#include "transaction/transaction.h"

namespace quorate::sql {
namespace {

// Rows are read under a storage identifier, which TRUNCATE or a swap of names replaces. So a
// table's descriptor is validated whenever those rows are.
void record_queried_tables(const PlanBody& body, Transaction& transaction) {
  for (const RequiredPrivilege& required : body.required_privileges) {
    const Relation* relation = required.relation;
    if (relation->oid >= first_user_oid && !relation->sequence) {
      transaction.record_query_read(make_descriptor_key(relation->oid));
    }
  }
}

}  // namespace

void PlanAuthorization::check_role(const PlanBody& body, StatementContext& context) {
  if (body.row_security_table != nullptr && !context.allows_row_security) [[unlikely]] {
    throw_sql_error(SqlState::insufficient_privilege,
                    "query would be affected by row-level security policy for table \"{}\"",
                    body.row_security_table->name);
  }
  if (context.transaction != nullptr && context.transaction->is_read_committed()) [[unlikely]] {
    record_queried_tables(body, *context.transaction);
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
  require_schema_usage(*context.catalog, context.role_oid, body.used_schema_oids);
  for (const auto& [owner_oid, schema_oid] : body.view_schema_usages) {
    require_privilege(*context.catalog, owner_oid != 0 ? owner_oid : context.role_oid,
                      context.catalog->get_schema(schema_oid), Privilege::usage);
  }
  for (const auto& [relation, privilege, owner_oid, columns] : body.required_privileges) {
    const Oid role_oid = owner_oid != 0 ? owner_oid : context.role_oid;
    // The author of a view, a policy or a standard body has resolved its names.
    if (!has_column_privileges(*context.catalog, role_oid, *relation, privilege, columns)) {
      require_privilege(*context.catalog, role_oid, *relation, privilege);
    }
    // A standard body reaches it without the search path.
    reject_other_temporary_schema(context.catalog->get_schema(relation->schema_oid).name,
                                  context.search_path);
    if (relation->is_unpopulated && (!body.explain || body.explain->is_analyzing)) {
      throw SqlError(SqlState::object_not_in_prerequisite_state,
                     fmt::format("materialized view \"{}\" has not been populated", relation->name))
          .with_hint("Use the REFRESH MATERIALIZED VIEW command.");
    }
  }
  for (const Oid oid : body.inlined_routine_oids) {
    require_privilege(*context.catalog, context.role_oid, context.catalog->resolve_routine(oid));
  }
  role_oid_ = context.role_oid;
}

}  // namespace quorate::sql
