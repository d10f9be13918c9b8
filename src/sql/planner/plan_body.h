#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/cluster_version.h"
#include "sql/catalog/catalog_reads.h"
#include "sql/expression/instance_pool.h"
#include "sql/expression/plan_node.h"
#include "sql/planner/plan_assumptions.h"
#include "sql/planner/plan_variants.h"

namespace quorate::sql {

struct RequiredPrivilege {
  const Relation* relation = nullptr;
  Privilege privilege = Privilege::select;
  // The owner of the view that names the relation; zero for the current role.
  Oid role_oid = 0;
  // Those that the statement reads or assigns. Recorded only if the relation has column grants.
  std::vector<ColumnIndex> columns;
};

struct ExplainOptions {
  bool is_analyzing = false;
  bool shows_costs = true;
  bool shows_timing = true;
  bool shows_summary = false;
  bool is_verbose = false;
  bool is_json = false;
};

// The part of a Plan that only the planner and the executor see.
struct PlanBody {
  // Owns every Relation and Index that the nodes point to.
  std::shared_ptr<const Catalog> catalog;
  CatalogReads catalog_reads;
  PlanNodePtr root;
  // The result columns, over the slots of `root`.
  ExpressionList outputs;
  // From the outermost query, for evaluate_constant_parts().
  ExpressionList constant_parts;
  // An element's root is null if the final plan does not use it.
  std::vector<std::shared_ptr<Subquery>> subqueries;
  std::vector<std::shared_ptr<CommonTable>> common_tables;
  // One per slot, for EXPLAIN and error messages. Empty for a computed value.
  std::vector<std::string> slot_names;
  std::uint32_t cache_count = 0;
  std::uint32_t work_table_count = 0;
  // The statement's own command, also under EXPLAIN.
  CommandKind command = CommandKind::select;
  // It contains setval(), so it is a write even if its rows never lead to that call.
  bool has_setval_call = false;
  bool has_advisory_lock_call = false;
  bool has_nextval_call = false;
  // It calls a user's routine, which may read any table.
  bool calls_routine = false;
  // One of those may return an anonymous record, whose fields can have types that are newer than
  // the plan.
  bool has_record_from_routine = false;
  // See get_min_replay_version(). Derived only while a node may run an earlier release.
  ClusterVersion min_replay_version = latest_cluster_version;
  std::vector<RequiredPrivilege> required_privileges;
  // Those below the partitioned tables that it scans.
  std::vector<const Relation*> partitions;
  // One of the tables whose policies it applies.
  const Relation* row_security_table = nullptr;
  // The current role needs USAGE on these too.
  std::set<Oid> used_schema_oids;
  // And EXECUTE on these.
  std::set<Oid> inlined_routine_oids;
  // Each is a role, or zero for the current one, and a schema on which it needs USAGE. See
  // Relation::skips_schema_usage.
  std::set<std::pair<Oid, Oid>> view_schema_usages;
  std::optional<ExplainOptions> explain;
  PlanAssumptions assumptions;
  // Null if the plan is used for every execution.
  std::unique_ptr<PlanVariants> variants;

  // Last, so that the instances are destroyed before the nodes that they refer to.
  mutable InstancePool instance_pool;
};

}  // namespace quorate::sql
