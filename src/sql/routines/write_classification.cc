#include "sql/routines/write_classification.h"

#include <algorithm>
#include <map>
#include <set>

#include "sql/catalog/catalog.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/schema_session.h"
#include "sql/definitions/stored_definition.h"
#include "sql/routines/program.h"

namespace quorate::sql {
namespace {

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

// Visits each routine and view that a statement may reach, once.
class WriteSearch {
 public:
  // A call certifies the routine that it runs.
  explicit WriteSearch(StatementContext& context)
      : context_(context),
        catalog_(SchemaSession::from_context(context).get_uncertified_catalog()) {}

  bool may_write(const Node& statement) {
    // The prepared statement of an EXECUTE is classified by itself.
    if (may_write_directly(statement) && statement.node_case != PG_QUERY__NODE__NODE_EXECUTE_STMT) {
      return true;
    }
    while (!pending_oids_.empty()) {
      const Oid oid = pending_oids_.back();
      pending_oids_.pop_back();
      if (const Routine* routine = catalog_->find_routine(oid)) {
        if (may_routine_write(*routine)) {
          return true;
        }
      } else if (const Relation* relation = catalog_->find_relation(oid)) {
        add_references(relation->view_query);
      }
    }
    return false;
  }

 private:
  void add_object(Oid oid) {
    if (known_oids_.insert(oid).second) {
      pending_oids_.push_back(oid);
    }
  }

  // A definition that is still text precedes every routine.
  void add_references(const StoredDefinition& definition) {
    if (!definition.empty() && !definition.is_text()) {
      for (const ObjectReference& reference : list_references({}, definition, {}, context_)) {
        add_object(reference.oid);
      }
    }
  }

  // With `is_field`, the name follows a row, as in `parcels.get_weight`.
  void add_routines(const Node& name_node, bool is_field) {
    if (name_node.node_case != PG_QUERY__NODE__NODE_STRING ||
        !catalog_->has_routine_name(get_string(name_node))) {
      return;
    }
    for (const auto& [oid, routine] : catalog_->get_routines()) {
      if (routine->name == get_string(name_node) &&
          (!is_field ||
           (!routine->parameters.empty() && is_row_type(routine->parameters[0].type)))) {
        add_object(oid);
      }
    }
  }

  void add_views(std::string_view name) {
    if (!view_oids_) {
      view_oids_.emplace();
      for (const auto& [oid, relation] : catalog_->get_relations()) {
        if (relation->kind == RelationKind::view) {
          view_oids_->emplace(relation->name, oid);
        }
      }
    }
    for (auto [view, end] = view_oids_->equal_range(name); view != end; ++view) {
      add_object(view->second);
    }
  }

  // Adds the routines and views that `statement` names.
  bool may_write_directly(const Node& statement) {
    bool is_writing = statement.node_case != PG_QUERY__NODE__NODE_SELECT_STMT &&
                      statement.node_case != PG_QUERY__NODE__NODE_VARIABLE_SET_STMT &&
                      statement.node_case != PG_QUERY__NODE__NODE_EXPLAIN_STMT;
    visit_nodes(statement, [&](const Node& node) {
      switch (node.node_case) {
        case PG_QUERY__NODE__NODE_LOCKING_CLAUSE:
        case PG_QUERY__NODE__NODE_INSERT_STMT:
        case PG_QUERY__NODE__NODE_UPDATE_STMT:
        case PG_QUERY__NODE__NODE_DELETE_STMT:
          is_writing = true;
          break;
        case PG_QUERY__NODE__NODE_FUNC_CALL: {
          const Node& name = *QUORATE_NODES(*node.func_call, funcname).back();
          is_writing |= get_string(name) == "setval";
          add_routines(name, /*is_field=*/false);
          break;
        }
        case PG_QUERY__NODE__NODE_COLUMN_REF:
          if (node.column_ref->n_fields > 1) {
            add_routines(*QUORATE_NODES(*node.column_ref, fields).back(), /*is_field=*/true);
          }
          break;
        case PG_QUERY__NODE__NODE_A_INDIRECTION:
          for (const Node* step : QUORATE_NODES(*node.a_indirection, indirection)) {
            add_routines(*step, /*is_field=*/true);
          }
          break;
        case PG_QUERY__NODE__NODE_RANGE_VAR:
          add_views(node.range_var->relname);
          break;
        default:
          break;
      }
      return true;
    });
    return is_writing;
  }

  // A routine that is not volatile cannot write, but it can call one that does.
  bool may_routine_write(const Routine& routine) try {
    for (const RoutineParameter& parameter : routine.parameters) {
      add_references(parameter.default_expression);
    }
    add_references(routine.body_references);
    const Program program = parse_routine(routine);
    bool is_writing = std::ranges::any_of(program.instructions, is_dynamic_query);
    for (const SqlFragment& fragment : program.fragments) {
      is_writing |= may_write_directly(*fragment.parsed.node);
    }
    return is_writing && routine.volatility == Volatility::volatile_call;
  } catch (const SqlError&) {
    // A call reports the error in the body.
    return false;
  }

  StatementContext& context_;
  std::shared_ptr<const Catalog> catalog_;
  std::set<Oid> known_oids_;
  std::vector<Oid> pending_oids_;
  // By name. Built on first use.
  std::optional<std::multimap<std::string_view, Oid>> view_oids_;
};

}  // namespace

bool may_write_transitively(const Node& statement, StatementContext& context) {
  return WriteSearch(context).may_write(statement);
}

}  // namespace quorate::sql
