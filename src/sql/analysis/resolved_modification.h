#pragma once

// The parts of INSERT, UPDATE, DELETE and MERGE that a SELECT lacks. The target may be a view;
// planning expands it, and fills in the defaults.

#include "sql/analysis/command_kind.h"
#include "sql/analysis/resolved_query.h"
#include "sql/catalog/descriptors.h"

namespace quorate::sql {

struct ColumnAssignment {
  ColumnIndex column = 0;
  // Null stands for DEFAULT.
  ResolvedPtr value;
  // Set if only one element of an array is assigned.
  ResolvedPtr position;
  // If only a part of a composite value is assigned: the index of the field at each level.
  std::vector<std::size_t> field_path;
  int location = -1;
};

enum class Overriding : std::uint8_t { none, system_value, user_value };

struct ResolvedAction {
  // `select` means DO NOTHING.
  CommandKind command = CommandKind::select;
  // MERGE only.
  bool is_matched = false;
  // May be null.
  ResolvedPtr condition;

  // INSERT: each row has a value per column, or null for DEFAULT.
  std::vector<ColumnIndex> columns;
  std::vector<ResolvedList> rows;
  Overriding overriding = Overriding::none;

  std::vector<ColumnAssignment> assignments;

  // The source of INSERT ... SELECT, or those of SET (...) = (SELECT ...). In `rows` and
  // `assignments`, placeholders stand for their columns, numbered consecutively.
  std::vector<QueryPtr> sources;
};

// ON CONFLICT. Without `constraint_name` and `keys`, every unique index is an arbiter.
struct ConflictClause {
  std::string constraint_name;
  ResolvedList keys;
  ResolvedPtr predicate;
  ResolvedAction action;
};

struct Modification {
  CommandKind command = CommandKind::insert;
  const Relation* target = nullptr;
  // As in RelationSource.
  bool excludes_partitions = false;
  std::string alias;
  RangeId old_range{};
  RangeId new_range{};
  // The new row as EXCLUDED, which needs no privilege.
  RangeId excluded_range{};
  // Only MERGE has several.
  std::vector<ResolvedAction> actions;
  std::optional<ConflictClause> conflict;
};

// Throws unless it is a table or a view.
void require_modifiable_relation(const Relation& relation);

}  // namespace quorate::sql
