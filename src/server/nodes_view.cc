#include "server/nodes_view.h"

#include "server/node_report.h"
#include "sql/system/virtual_table.h"

namespace quorate {

sql::Relation make_nodes_view(const Replica& replica, std::string local_name) {
  using sql::Value;
  namespace types = sql::types;
  const auto produce_rows = [&replica, local_name = std::move(local_name)](auto&, auto emit_row) {
    const ReplicaStatus status = replica.get_status();
    std::vector<MemberSummary> members = summarize_members(status, local_name);
    std::ranges::move(summarize_replicas(status, local_name), std::back_inserter(members));
    for (const MemberSummary& member : members) {
      const std::array row = {
          Value::from_string(member.descriptor.name),
          Value::from_string(member.descriptor.site),
          Value::from_integer(member.descriptor.weight),
          Value::from_string(member.state),
          Value::from_bool(member.is_sequencer),
          Value::from_bool(member.is_member),
          Value::from_bool(member.descriptor.name == local_name),
          Value::from_integer(static_cast<std::int64_t>(status.view.view_id)),
          Value::from_integer(static_cast<std::int64_t>(member.durable_sequence_number.value)),
          Value::from_integer(static_cast<std::int64_t>(member.applied_sequence_number.value))};
      emit_row(row);
    }
  };
  return sql::make_virtual_table(sql::quorate_schema_oid, "nodes",
                                 {{"name", types::text},
                                  {"site", types::text},
                                  {"weight", types::int4},
                                  {"state", types::text},
                                  {"is_sequencer", types::boolean},
                                  {"is_member", types::boolean},
                                  {"is_local", types::boolean},
                                  {"view_id", types::int8},
                                  {"durable_sequence_number", types::int8},
                                  {"applied_sequence_number", types::int8}},
                                 produce_rows);
}

}  // namespace quorate
