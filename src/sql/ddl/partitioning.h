#pragma once

#include "sql/ddl/ddl_context.h"

namespace quorate::sql {

// Of one partitioned table.
inline constexpr std::size_t max_partition_count = 4096;
inline constexpr std::size_t max_partition_depth = 16;

// partition_bounds.cc
void set_partition_key(DdlContext& ddl, Oid table_oid, const PgQuery__PartitionSpec& specification);
// Checks the columns and the rows, and gives the table its parent's indexes, constraints and
// triggers.
void attach_partition(DdlContext& ddl, Oid parent_oid, Oid table_oid,
                      const PgQuery__PartitionBoundSpec& bound);
[[nodiscard]] bool is_partition_key_column(DdlContext& ddl, const Relation& table,
                                           ColumnIndex column);
// Throws 42P16 for such a column.
void reject_partition_key_column(DdlContext& ddl, const Relation& table, ColumnIndex column);
void erase_partition(Relation& parent, Oid partition_oid);
// ATTACH PARTITION or DETACH PARTITION.
void run_partition_command(DdlContext& ddl, const Relation& parent,
                           const PgQuery__AlterTableCmd& command);

// partition_inheritance.cc
// Gives the partition a part of `index`, which may be an equivalent index that it has.
void inherit_index(DdlContext& ddl, const Relation& parent, const Index& index, Oid partition_oid);
void inherit_all_elements(DdlContext& ddl, const Relation& parent, Oid partition_oid);
// Appends the parent's columns to a new table.
void inherit_columns(DdlContext& ddl, const Relation& parent, Relation& partition);
void attach_partition_index(DdlContext& ddl, const PgQuery__RangeVar& parent_name,
                            const PgQuery__RangeVar& name);
// Removes from the partitions what the statement has so far removed from that table.
void propagate_drops(DdlContext& ddl, Oid root_oid);
// Gives the partitions' copies the mode of that trigger of `root`, or of each if the name is empty.
void propagate_trigger_modes(DdlContext& ddl, const Relation& root, std::string_view trigger_name,
                             bool includes_foreign_keys);
// Repeats the statement's changes of partitioned tables in their partitions, and throws if a
// partition then differs from its parent. Call it after the last other edit.
void propagate_to_partitions(DdlContext& ddl, const Node& statement);

}  // namespace quorate::sql
