#include "sql/schema_change/change_parts.h"

#include <algorithm>
#include <span>

#include "sql/ddl/drop.h"

namespace quorate::sql {
namespace {

bool is_column_rewrite(const Relation& table, Oid pending_oid) {
  return table.column_rewrite && table.column_rewrite->oid == pending_oid;
}

std::span<const PartitionScheme::Partition> get_partitions(const Relation& table) {
  return table.partitioning ? std::span(table.partitioning->partitions)
                            : std::span<const PartitionScheme::Partition>();
}

const Index* find_child_index(const Relation& partition, Oid parent_index_oid) {
  const auto index = std::ranges::find(partition.indexes, parent_index_oid, &Index::parent_oid);
  return index != partition.indexes.end() ? &*index : nullptr;
}

void release_adopted_indexes(CatalogEditor& editor, const ChangePart& part) {
  for (const PartitionScheme::Partition& entry : get_partitions(*part.table)) {
    const Index* index =
        find_child_index(editor.get_catalog().get_relation(entry.oid), part.pending_oid);
    if (index != nullptr && index->is_ready) {
      editor.edit_relation(entry.oid, [&](Relation& edited) {
        std::ranges::find(edited.indexes, index->oid, &Index::oid)->parent_oid = 0;
      });
    }
  }
}

void erase_part(CatalogEditor& editor, const ChangePart& part) {
  const auto [table, pending_oid] = part;
  const Constraint* constraint = table->find_constraint(pending_oid);
  if (pending_oid == table->oid || table->column_rewrite) {
    editor.edit_relation(table->oid, [](Relation& edited) {
      edited.column_rewrite.reset();
      edited.pending_expiry.reset();
      edited.rewritten_checks.clear();
      for (Index& index : edited.indexes) {
        index.next_storage_id = {};
      }
    });
  } else if (constraint == nullptr) {
    editor.edit_relation(table->oid,
                         [&](Relation& edited) { erase_index(edited, part.pending_oid); });
    release_adopted_indexes(editor, part);
  } else if (constraint->pending_validation == PendingValidation::drop_on_failure) {
    erase_constraint(editor, table->oid, pending_oid);
  } else {
    editor.edit_relation(table->oid, [&](Relation& edited) {
      std::ranges::find(edited.constraints, part.pending_oid, &Constraint::oid)
          ->pending_validation = PendingValidation::none;
    });
  }
}

}  // namespace

std::vector<ChangePart> list_change_parts(const Catalog& catalog, const Relation& table,
                                          Oid pending_oid) {
  std::vector<ChangePart> parts = {{&table, pending_oid}};
  for (std::size_t part_index = 0; part_index < parts.size(); ++part_index) {
    const auto [parent, parent_pending_oid] = parts[part_index];
    for (const PartitionScheme::Partition& entry : get_partitions(*parent)) {
      const Relation& partition = catalog.get_relation(entry.oid);
      if (is_column_rewrite(*parent, parent_pending_oid)) {
        parts.push_back({&partition, partition.column_rewrite.value().oid});
      } else if (const Index* index = find_child_index(partition, parent_pending_oid);
                 index != nullptr && !index->is_ready) {
        parts.push_back({&partition, index->oid});
      }
    }
  }
  return parts;
}

bool has_pending_parent_index(const Catalog& catalog, const Relation& table, const Index& index) {
  const Relation* parent =
      index.parent_oid != 0 ? catalog.find_relation(table.parent_oid) : nullptr;
  const Index* parent_index = parent != nullptr ? parent->find_index(index.parent_oid) : nullptr;
  return parent_index != nullptr && !parent_index->is_ready;
}

bool is_inherited_change(const Catalog& catalog, const Relation& table, Oid pending_oid) {
  if (is_column_rewrite(table, pending_oid)) {
    return table.parent_oid != 0 && catalog.get_relation(table.parent_oid).column_rewrite;
  }
  const Index* index = table.find_index(pending_oid);
  return index != nullptr && has_pending_parent_index(catalog, table, *index);
}

void erase_pending_change(CatalogEditor& editor, const Relation& table, Oid pending_oid) {
  for (const ChangePart& part : list_change_parts(editor.get_catalog(), table, pending_oid)) {
    erase_part(editor, part);
  }
}

}  // namespace quorate::sql
