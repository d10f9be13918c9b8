#include "sql/routines/write_classification.h"

#include <algorithm>

#include "sql/catalog/catalog.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/schema_session.h"
#include "sql/routines/program.h"

namespace quorate::sql {
namespace {

// Adds the routines that `statement` may call to `routines`.
bool may_write_directly(const Node& statement, const Catalog& catalog,
                        std::vector<const Routine*>& routines) {
  bool may_write = statement.node_case != PG_QUERY__NODE__NODE_SELECT_STMT &&
                   statement.node_case != PG_QUERY__NODE__NODE_VARIABLE_SET_STMT &&
                   statement.node_case != PG_QUERY__NODE__NODE_EXPLAIN_STMT;
  visit_nodes(statement, [&](const Node& node) {
    may_write |= node.node_case == PG_QUERY__NODE__NODE_LOCKING_CLAUSE ||
                 node.node_case == PG_QUERY__NODE__NODE_INSERT_STMT ||
                 node.node_case == PG_QUERY__NODE__NODE_UPDATE_STMT ||
                 node.node_case == PG_QUERY__NODE__NODE_DELETE_STMT;
    const std::string_view name = node.node_case == PG_QUERY__NODE__NODE_FUNC_CALL
                                      ? get_string(*QUORATE_NODES(*node.func_call, funcname).back())
                                      : "";
    if (catalog.has_routine_name(name)) {
      for (const auto& [oid, routine] : catalog.get_routines()) {
        if (routine->name == name && routine->volatility == Volatility::volatile_call &&
            std::ranges::count(routines, routine.get()) == 0) {
          routines.push_back(routine.get());
        }
      }
    }
    return !may_write;
  });
  return may_write;
}

bool is_dynamic_query(const Instruction& instruction) {
  return std::visit(
      [](const auto& operation) {
        if constexpr (requires { operation.query; }) {
          return operation.query.is_dynamic;
        }
        return false;
      },
      instruction.operation);
}

}  // namespace

bool may_write_transitively(const Node& statement, const StatementContext& context) {
  // A call certifies the routine that it runs.
  const std::shared_ptr<const Catalog> catalog =
      SchemaSession::from_context(context).get_uncertified_catalog();
  std::vector<const Routine*> routines;
  bool may_write = may_write_directly(statement, *catalog, routines);
  for (std::size_t index = 0; !may_write && index < routines.size(); ++index) {
    try {
      const Program program = parse_routine(*routines[index]);
      may_write = std::ranges::any_of(program.instructions, is_dynamic_query) ||
                  std::ranges::any_of(program.fragments, [&](const SqlFragment& fragment) {
                    return may_write_directly(*fragment.parsed.node, *catalog, routines);
                  });
    } catch (const SqlError&) {
      // A call reports the error in the body.
      continue;
    }
  }
  return may_write;
}

}  // namespace quorate::sql
