#include "sql/subscription/change_writer.h"

namespace quorate::sql {

ChangeWriter::Table& ChangeWriter::resolve_table(const SourceTable& source) {
  Table& table = tables_[&source];
  if (table.relation == nullptr) {
    table.relation = &context_.catalog->resolve_relation({source.schema_name, source.name}, {});
    const auto subscribed = subscription_.tables.find(table.relation->oid);
    table.copy_lsn =
        subscribed != subscription_.tables.end() ? subscribed->second.value() : UINT64_MAX;
  }
  return table;
}

const Relation* ChangeWriter::find_applied_table(const SourceTable& source, Lsn commit_lsn) {
  const Table& table = resolve_table(source);
  return commit_lsn >= table.copy_lsn ? table.relation : nullptr;
}

void ChangeWriter::apply_change(const SourceChange& change) {
  Table& table = resolve_table(*change.table);
  if (change.commit_lsn < table.copy_lsn) {
    return;
  }
  if (!table.target) {
    table.target = std::make_unique<TargetTable>(*change.table, *table.relation, context_);
  }
  table.target->apply_change(change.type, change.tuples);
}

}  // namespace quorate::sql
