#include <algorithm>

#include "sql/catalog/privileges.h"
#include "sql/catalog/schema_session.h"
#include "sql/catalog/temporary_schema.h"
#include "sql/ddl/statements.h"
#include "sql/table/change_capture.h"
#include "sql/table/partitions.h"
#include "sql/table/pending_change_wait.h"
#include "sql/table/sequences.h"
#include "sql/table/table_lock.h"

namespace quorate::sql {
namespace {

void require_truncatable_table(const Relation& table, const StatementContext& context,
                               UtilityClient& client) {
  require_relation_kind(table, RelationKind::table);
  require_privilege(*context.catalog, context.role_oid, table, Privilege::truncate);
  client.require_unused_relation(table, "TRUNCATE");
}

// TRUNCATE must not cascade only because of foreign keys that may yet be removed.
void require_complete_foreign_key(const StatementContext& context, const Relation& child,
                                  Oid parent_oid) {
  Oid pending_oid = 0;
  for (const Constraint& constraint : child.constraints) {
    if (constraint.referenced_table_oid == parent_oid) {
      if (constraint.pending_validation != PendingValidation::drop_on_failure) {
        return;
      }
      pending_oid = constraint.oid;
    }
  }
  if (pending_oid != 0) {
    retry_after_pending_change(context, child, pending_oid);
  }
}

}  // namespace

bool try_truncate_empty_table(StatementContext& context, UtilityClient& client,
                              const PgQuery__TruncateStmt& statement) {
  if (!context.is_in_block || context.is_read_only || statement.n_relations != 1 ||
      statement.restart_seqs != 0) {
    return false;
  }
  const Relation& table = context.catalog->resolve_relation(
      get_name(*statement.relations[0]->range_var), context.search_path);
  require_truncatable_table(table, context, client);
  Transaction& transaction = *context.transaction;
  const auto is_referenced = [](const Relation* ancestor) {
    return !ancestor->referencing_table_oids.empty();
  };
  const auto is_fired = [](const Trigger& trigger) {
    return trigger.has_event(TriggerEvent::truncate);
  };
  if (table.partitioning || std::ranges::any_of(table.triggers, is_fired) ||
      std::ranges::any_of(list_ancestors(*context.catalog, table), is_referenced) ||
      !is_empty_table(transaction, table, ReadIntent::uncertified)) {
    return false;
  }
  transaction.require_certification();
  if (!is_temporary_schema(*context.catalog, table.schema_oid)) {
    transaction.certify_queries();
  }
  require_assumed_role(context);
  protect_initial_load(context, table);
  lock_table(transaction, table, LockMode::share_row_exclusive);
  if (!is_empty_table(transaction, table, ReadIntent::certified)) {
    return false;
  }
  SchemaSession::from_context(context).run_deferred_checks(table.oid);
  // A consumer's copy of the table may have rows.
  capture_truncation({{table.oid}, is_cascade(statement.behavior)}, context);
  return true;
}

std::vector<Oid> list_truncated_tables(StatementContext& context, UtilityClient& client,
                                       const PgQuery__TruncateStmt& statement) {
  std::vector<const Relation*> tables;
  const auto add_table = [&](const Relation& table) {
    require_truncatable_table(table, context, client);
    for (const Relation* member : list_partition_tree(*context.catalog, table)) {
      client.require_unused_relation(*member, "TRUNCATE");
      if (std::ranges::count(tables, member) == 0) {
        tables.push_back(member);
      }
    }
  };
  for (const Node* node : QUORATE_NODES(statement, relations)) {
    const Relation& table =
        context.catalog->resolve_relation(get_name(*node->range_var), context.search_path);
    if (table.partitioning && node->range_var->inh == 0) {
      throw SqlError(SqlState::wrong_object_type, "cannot truncate only a partitioned table");
    }
    add_table(table);
  }
  for (std::size_t index = 0; index < tables.size(); ++index) {
    const Relation& parent = *tables[index];
    std::vector<Oid> child_oids;
    for (const Relation* ancestor : list_ancestors(*context.catalog, parent)) {
      std::ranges::copy(ancestor->referencing_table_oids, std::back_inserter(child_oids));
    }
    for (const Oid child_oid : child_oids) {
      const Relation& child = context.catalog->get_relation(child_oid);
      if (std::ranges::count(tables, &child) != 0) {
        continue;
      }
      if (!is_cascade(statement.behavior)) {
        throw SqlError(SqlState::feature_not_supported,
                       "cannot truncate a table referenced in a foreign key constraint")
            .with_detail(fmt::format(R"(Table "{}" references "{}".)", child.name, parent.name))
            .with_hint(
                fmt::format("Truncate table \"{}\" at the same time, or use TRUNCATE ... CASCADE.",
                            child.name));
      }
      require_complete_foreign_key(context, child, parent.oid);
      client.send_notice({SqlState::successful_completion,
                          fmt::format("truncate cascades to table \"{}\"", child.name)});
      add_table(child);
    }
  }
  std::vector<Oid> oids;
  std::ranges::transform(tables, std::back_inserter(oids), &Relation::oid);
  return oids;
}

void truncate_tables(DdlContext& ddl, const PgQuery__TruncateStmt& statement,
                     std::span<const Oid> table_oids) {
  std::vector<const Relation*> tables;
  for (const Oid oid : table_oids) {
    tables.push_back(&ddl.catalog.get_relation(oid));
    SchemaSession::from_context(ddl.context).run_deferred_checks(oid);
  }
  capture_truncation({{table_oids.begin(), table_oids.end()},
                      is_cascade(statement.behavior),
                      statement.restart_seqs != 0},
                     ddl.context);
  for (const Relation* table : tables) {
    ddl.editor.edit_relation(table->oid, [&](Relation& edited) {
      for (Index& index : edited.indexes) {
        index.storage_id = ddl.editor.allocate_storage_id();
      }
    });
    if (statement.restart_seqs == 0) {
      continue;
    }
    for (const Relation* sequence : ddl.list_owned_sequences(table->oid)) {
      ddl.require_owner(*sequence);
      ddl.editor.edit_relation(sequence->oid, [](Relation& edited) {
        restart_sequence(*edited.sequence, edited.sequence->start);
      });
    }
  }
}

}  // namespace quorate::sql
