#include "sql/session/report_transactions.h"

#include "sql/catalog/catalog_keys.h"
#include "sql/catalog/temporary_schema.h"
#include "sql/session/error_mapping.h"
#include "sql/table/key_owner.h"
#include "transaction/source_reads.h"

namespace quorate::sql {
namespace {

using enum Effect;

// Any other one, such as a lock or a notification, may order the transaction after another.
constexpr EffectSet report_effects{
    write,           setting_change, schema_change,  routine_call,      origin_dependency,
    separate_commit, outdated_view,  session_object, portal_resumption, copy_input};

// Storage without an owner belongs to a table that the transaction has dropped.
bool writes_only_own_tables(SessionState& session, Transaction& attempt) {
  const ReportCommit report(attempt);
  session.environment.attach_transaction(attempt);
  const Catalog& catalog = session.environment.get_catalog();
  for (std::optional<std::string> key = report.find_written_row({}); key;) {
    std::string_view suffix = *key;
    const Relation* table = find_key_owner(catalog, suffix).table;
    const std::size_t prefix_size = key->size() - suffix.size();
    if (prefix_size == 0 || (table != nullptr && !is_temporary_schema(catalog, table->schema_oid) &&
                             !attempt.has_written_key(make_descriptor_key(table->oid)))) {
      return false;
    }
    key = report.find_written_row(get_prefix_end(key->substr(0, prefix_size)));
  }
  return true;
}

}  // namespace

void uncertify_report_source(SessionState& session) {
  SessionTransaction& transaction = session.transaction;
  Transaction* attempt = transaction.find_attempt();
  const WriteTargets targets = session.environment.get_context().write_targets;
  if (targets.has_permanent_table || attempt == nullptr ||
      (!targets.has_temporary_table && !transaction.has_only_created_table)) [[likely]] {
    return;
  }
  ReportCommit report(*attempt);
  const bool has_permanent_writes = report.has_permanent_catalog_writes();
  // READ COMMITTED has validated each statement already.
  if (attempt->is_read_committed() || !session.effects.is_subset_of(report_effects) ||
      (has_permanent_writes && !transaction.has_only_created_table) ||
      !writes_only_own_tables(session, *attempt)) {
    return;
  }
  // A block cannot run again, so its temporary tables may lag like its queries.
  if (targets.has_current_source || transaction.is_snapshot_linearizable() ||
      (transaction.is_in_block() && !has_permanent_writes)) {
    report.uncertify_row_reads();
  } else {
    attempt->get_locks().get_implicit_locks().expect_uncertified_rerun();
  }
}

}  // namespace quorate::sql
