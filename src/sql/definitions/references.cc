#include "sql/definitions/references.h"

#include <algorithm>
#include <map>
#include <set>

#include "sql/analysis/resolved_modification.h"
#include "sql/analysis/tree_traversal.h"
#include "sql/analysis/type_names.h"

namespace quorate::sql {
namespace {

class ReferenceCollector final : public TreeVisitor {
 public:
  // `table` is null for a query.
  explicit ReferenceCollector(const Relation* table, bool expands_whole_row = true)
      : expanded_table_(expands_whole_row ? table : nullptr),
        expands_whole_row_(expands_whole_row) {
    if (table != nullptr) {
      relation_oids_[table_range] = relation_oids_[old_row_range] = table->oid;
    }
  }

  std::vector<ObjectReference> collect_from(const auto& root) {
    walk_tree(root, *this);
    // Last, because their expressions read the FROM items of their queries.
    while (!modifications_.empty()) {
      const Modification& modification = *modifications_.back();
      modifications_.pop_back();
      add_modification(modification);
    }
    return {references_.begin(), references_.end()};
  }

  bool visit_expression(const ResolvedExpression& node, std::size_t /*depth*/) override {
    if (node.call != nullptr && node.get_overload().routine_oid != 0) {
      references_.insert({node.get_overload().routine_oid});
    }
    if (const auto item = function_columns_.find(node.range);
        item != function_columns_.end() && node.reads_range()) {
      if (node.kind == ResolvedKind::whole_row) {
        add_type(node.type);
        // An outer query selects the fields of an anonymous row by position.
        return !is_composite_type(node.type);
      }
      if (const RecordField& column = item->second.at(node.index); column.relation_oid != 0) {
        add_column(column.relation_oid, column.column_index);
      }
    } else if (node.kind == ResolvedKind::record_columns) {
      for (const RecordField& field : *node.record_shape) {
        if (field.relation_oid == 0) {
          add_type(field.type);
        } else if (expands_whole_row_) {
          add_column(field.relation_oid, field.column_index);
        }
      }
    } else if (node.kind == ResolvedKind::column) {
      if (const auto relation = relation_oids_.find(node.range); relation != relation_oids_.end()) {
        add_column(relation->second, node.index);
      }
    } else if (node.kind == ResolvedKind::field_selection && node.relation_oid != 0) {
      add_column(node.relation_oid, node.index);
    } else if (node.kind == ResolvedKind::whole_row && expanded_table_ != nullptr) {
      for (std::size_t index = 0; index < expanded_table_->columns.size(); ++index) {
        if (expanded_table_->columns[index].is_visible()) {
          add_column(expanded_table_->oid, index);
        }
      }
    } else if (node.is_constant() && is_object_name_type(node.type) && !node.value.is_null()) {
      add_named_objects(node);
    } else {
      add_type(node.type);
    }
    return true;
  }

  void visit_item(const FromItem& item) override {
    if (const auto* relation = item.find_source<RelationSource>()) {
      relation_oids_[item.range] = relation->oid;
      references_.insert({relation->oid});
    } else if (const auto* functions = item.find_source<FunctionSource>()) {
      function_columns_[item.range] = functions->list_columns();
    } else if (const auto* records = item.find_source<JsonRecordSource>()) {
      for (const RecordField& column : records->columns) {
        add_type(column.type);
      }
    }
  }

  void visit_query(const ResolvedQuery& query) override {
    for (const Oid index_oid : query.grouping_index_oids) {
      references_.insert({index_oid});
    }
    if (query.modification != nullptr) {
      const Modification& modification = *modifications_.emplace_back(&*query.modification);
      references_.insert({modification.target->oid});
      relation_oids_[modification.old_range] = modification.target->oid;
      relation_oids_[modification.new_range] = modification.target->oid;
      if (modification.conflict) {
        relation_oids_[modification.excluded_range] = modification.target->oid;
      }
    }
  }

 private:
  // Each of `trees` may be null.
  void add_trees(const auto& trees) {
    for (const auto& tree : trees) {
      if (tree != nullptr) {
        walk_tree(*tree, *this);
      }
    }
  }
  void add_action(Oid target_oid, const ResolvedAction& action) {
    add_trees(action.sources);
    add_trees(ResolvedList{action.condition});
    for (const ColumnIndex column : action.columns) {
      add_column(target_oid, column);
    }
    for (const ResolvedList& row : action.rows) {
      add_trees(row);
    }
    for (const ColumnAssignment& assignment : action.assignments) {
      add_column(target_oid, assignment.column);
      add_trees(ResolvedList{assignment.value, assignment.position});
    }
  }
  void add_modification(const Modification& modification) {
    for (const ResolvedAction& action : modification.actions) {
      add_action(modification.target->oid, action);
    }
    if (const std::optional<ConflictClause>& conflict = modification.conflict) {
      add_trees(conflict->keys);
      add_trees(ResolvedList{conflict->predicate});
      add_action(modification.target->oid, conflict->action);
    }
  }
  void add_column(Oid relation_oid, std::size_t index) {
    references_.insert({relation_oid, static_cast<ColumnIndex>(index)});
  }
  void add_type(Type type) {
    if (type.get_declared_oid() >= first_user_oid) {
      references_.insert({get_defining_oid(type.get_declared_oid())});
    }
  }
  void add_named_objects(const ResolvedExpression& constant) {
    for (const Value& value : is_array_type(constant.type) ? constant.value.get_elements()
                                                           : std::span(&constant.value, 1)) {
      const Oid oid = value.is_null() ? 0 : static_cast<Oid>(value.get_integer());
      if (get_scalar_type(constant.type).is(types::regtype)) {
        add_type({oid});
      } else if (oid != 0) {
        references_.insert({oid});
      }
    }
  }

  const Relation* expanded_table_;
  bool expands_whole_row_;
  std::map<RangeId, Oid> relation_oids_;
  std::map<RangeId, std::vector<RecordField>> function_columns_;
  // Those whose actions have not been visited yet.
  std::vector<const Modification*> modifications_;
  std::set<ObjectReference> references_;
};

}  // namespace

std::vector<ObjectReference> collect_references(const ResolvedQuery& query) {
  return ReferenceCollector(nullptr).collect_from(query);
}

std::vector<ObjectReference> collect_references(const ResolvedExpression& expression,
                                                const Relation& table) {
  return ReferenceCollector(&table).collect_from(expression);
}

std::vector<ColumnIndex> list_read_columns(const ResolvedExpression& expression,
                                           const Relation& table) {
  std::vector<ColumnIndex> columns;
  for (const ObjectReference& reference : collect_references(expression, table)) {
    if (reference.column && reference.oid == table.oid) {
      columns.push_back(*reference.column);
    }
  }
  return columns;
}

bool names_column(const ResolvedExpression& expression, const Relation& table, ColumnIndex column) {
  return std::ranges::binary_search(
      ReferenceCollector(&table, /*expands_whole_row=*/false).collect_from(expression),
      ObjectReference{table.oid, column});
}

std::vector<ObjectReference> collect_named_references(const ResolvedQuery& query) {
  return ReferenceCollector(nullptr, /*expands_whole_row=*/false).collect_from(query);
}

}  // namespace quorate::sql
