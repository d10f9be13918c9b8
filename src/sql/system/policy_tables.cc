#include <set>

#include "sql/system/expression_nodes.h"
#include "sql/system/system_tables.h"

namespace quorate::sql {
namespace {

void scan_policies(SystemScan& scan, const Relation& table) {
  for (const Policy& policy : table.policies) {
    std::vector<Value> role_oids;
    std::ranges::transform(policy.role_oids, std::back_inserter(role_oids), Value::from_integer);
    scan.emit_row({policy.oid, policy.name, table.oid, static_cast<char>(policy.command),
                   policy.is_permissive, Value::from_array(std::move(role_oids)),
                   make_node_tree(policy.using_query, types::boolean),
                   make_node_tree(policy.check_query, types::boolean)});
  }
}

void scan_policy_summaries(SystemScan& scan, const Relation& table) {
  const auto format_condition = [&](const StoredDefinition& query) {
    return query.empty() ? Value()
                         : format_node_tree(make_node_tree(query, types::boolean).get_string(),
                                            table.oid, scan.context, /*is_pretty=*/false);
  };
  for (const Policy& policy : table.policies) {
    std::set<std::string> names;
    for (const Oid oid : policy.role_oids) {
      names.insert(oid == public_role_oid ? "public" : scan.get_role_name(oid));
    }
    std::vector<Value> roles;
    roles.reserve(names.size());
    for (const std::string& name : names) {
      roles.push_back(Value::from_string(name));
    }
    scan.emit_row({scan.get_schema_name(table), table.name, policy.name,
                   policy.is_permissive ? "PERMISSIVE" : "RESTRICTIVE",
                   Value::from_array(std::move(roles)),
                   policy.command == PolicyCommand::select   ? "SELECT"
                   : policy.command == PolicyCommand::insert ? "INSERT"
                   : policy.command == PolicyCommand::update ? "UPDATE"
                   : policy.command == PolicyCommand::remove ? "DELETE"
                                                             : "ALL",
                   format_condition(policy.using_query), format_condition(policy.check_query)});
  }
}

}  // namespace

std::vector<SystemRowSource> list_policy_sources() {
  return {
      {"pg_policy",
       "oid, polname, polrelid, polcmd, polpermissive, polroles, polqual, polwithcheck", nullptr,
       scan_policies},
      {"pg_policies", "schemaname, tablename, policyname, permissive, roles, cmd, qual, with_check",
       nullptr, scan_policy_summaries}};
}

}  // namespace quorate::sql
