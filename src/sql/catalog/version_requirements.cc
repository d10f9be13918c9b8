#include "sql/catalog/version_requirements.h"

#include <algorithm>

#include "sql/types/sql_error.h"

namespace quorate::sql {
namespace {

struct ReleasedView {
  std::string_view name;
  // Each between spaces.
  std::string_view column_names;
};

// The views of the schema quorate in release 0.5. Whatever is not listed needs version 6.
constexpr ReleasedView version_5_views[] = {
    {"conflicting_keys", " table_name index_name key conflict_count "},
    {"nodes",
     " name site weight state is_sequencer is_member is_local view_id durable_sequence_number "
     "applied_sequence_number "},
    {"progress",
     " pid datid datname relid phase command index_relid phase_start bytes_total bytes_done "},
    {"sessions",
     " datid datname pid usesysid usename application_name client_addr client_port backend_start "
     "xact_start query_start state_change wait_event_type wait_event state query backend_type "
     "statement_count error_count conflict_count busy_time "},
};

void visit_types(Relation& relation, const auto& visit_type) {
  std::ranges::for_each(relation.columns, visit_type, &Column::type);
  if (relation.column_rewrite) {
    visit_type(relation.column_rewrite->column.type);
  }
  for (Index& index : relation.indexes) {
    std::ranges::for_each(index.keys, visit_type, &IndexKey::type);
  }
}

void visit_types(Routine& routine, const auto& visit_type) {
  for (RoutineParameter& parameter : routine.parameters) {
    visit_type(parameter.type);
    visit_type(parameter.default_type);
  }
  visit_type(routine.result_type);
}

}  // namespace

void require_cluster_version(ClusterVersion version, ClusterVersion min_version,
                             std::string_view feature) {
  if (version < min_version) {
    throw SqlError(SqlState::object_not_in_prerequisite_state,
                   fmt::format("{} requires cluster version {}", feature,
                               static_cast<std::uint32_t>(min_version)))
        .with_hint("Upgrade every node first.");
  }
}

Type restrict_stored_type(Type type, ClusterVersion version) {
  if (const TypeDescriptor& descriptor = get_descriptor(type);
      version < descriptor.min_cluster_version) {
    require_cluster_version(version, descriptor.min_cluster_version,
                            fmt::format("storing type {}", descriptor.sql_name));
  }
  if (version < collation_cluster_version) {
    type.collation = {};
  }
  return type;
}

void restrict_stored_types(StoredDescriptor& descriptor, ClusterVersion version) {
  const auto restrict_type = [version](Type& type) { type = restrict_stored_type(type, version); };
  if (auto* relation = std::get_if<Relation>(&descriptor)) {
    visit_types(*relation, restrict_type);
  } else if (auto* routine = std::get_if<Routine>(&descriptor)) {
    visit_types(*routine, restrict_type);
  } else if (auto* domain = std::get_if<Domain>(&descriptor)) {
    restrict_type(domain->base_type);
  }
}

void require_function_version(const FunctionDefinition& function, ClusterVersion version) {
  if (version < function.min_cluster_version) {
    require_cluster_version(version, function.min_cluster_version,
                            fmt::format("storing a call of {}", function.name));
  }
}

void require_system_table_version(const Relation& table, std::string_view column_name,
                                  ClusterVersion version) {
  // pg_catalog lists a copy of each view of the schema quorate under this prefix.
  constexpr std::string_view copy_prefix = "quorate_";
  std::string_view name = table.name;
  if (name.starts_with(copy_prefix)) {
    name.remove_prefix(copy_prefix.size());
  } else if (table.schema_oid != quorate_schema_oid) {
    // Release 0.5 has all other tables, with their present columns.
    return;
  }
  const ReleasedView* view = std::ranges::find(version_5_views, name, &ReleasedView::name);
  if (view == std::end(version_5_views)) {
    require_cluster_version(version, ClusterVersion::v6,
                            fmt::format("storing a reference to quorate.{}", name));
  } else if (!column_name.empty() &&
             view->column_names.find(fmt::format(" {} ", column_name)) == std::string_view::npos) {
    require_cluster_version(version, ClusterVersion::v6,
                            fmt::format("storing a reference to quorate.{}.{}", name, column_name));
  }
}

}  // namespace quorate::sql
