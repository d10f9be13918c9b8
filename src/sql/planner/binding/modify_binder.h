#pragma once

#include "sql/planner/binding/modify_target.h"

namespace quorate::sql {

// Binds INSERT, UPDATE, DELETE and MERGE.
class ModifyBinder : SyntaxBinder {
 public:
  using SyntaxBinder::SyntaxBinder;

  BoundQuery bind_modification(const Node& statement);
  void require_target_privilege(const ModifyTarget& target, Privilege privilege);

 private:
  BoundQuery bind_insert(const PgQuery__InsertStmt& insert);
  BoundQuery bind_update(const PgQuery__UpdateStmt& update);
  BoundQuery bind_delete(const PgQuery__DeleteStmt& statement);
  BoundQuery bind_merge(const PgQuery__MergeStmt& merge);
  ModifyTarget bind_target_table(const PgQuery__RangeVar& range, CommandKind command);
  ModifyTarget bind_target_view(const Relation& view, std::string_view alias, CommandKind command);
  PlanNodePtr bind_target_rows(const ModifyTarget& target, NodeList from_items,
                               const Node* condition);
  BoundQuery finish_modification(ModifyTarget target, PlanNodePtr input, NodeList returning_list);
};

}  // namespace quorate::sql
