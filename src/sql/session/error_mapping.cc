#include "sql/session/error_mapping.h"

#include <algorithm>
#include <array>
#include <new>

#include <spdlog/spdlog.h>

#include "common/codec.h"
#include "common/mutation.h"
#include "locking/lock_messages.h"
#include "sql/table/generated_keys.h"
#include "sql/table/key_owner.h"
#include "sql/table/row_codec.h"
#include "transaction/errors.h"
#include "transaction/locks/pending_inserts.h"

namespace quorate::sql {
namespace {

SqlError make_conflict_error(const ConflictError& conflict, const Catalog& catalog) {
  SqlError error(SqlState::serialization_failure, conflict.what());
  std::string_view key = conflict.key;
  std::string subject = "A row";
  if (is_schema_key(key)) {
    subject = "The schema";
  } else if (const KeyOwner owner = find_key_owner(catalog, key); owner.table != nullptr) {
    error.table_name = owner.table->name;
    subject = fmt::format("A row of table \"{}\"", owner.table->name);
  }
  error.detail = fmt::format("{} that the transaction used changed after its snapshot {}", subject,
                             conflict.snapshot_sequence_number);
  error.detail += conflict.winning_sequence_number
                      ? fmt::format(", at sequence number {}.", conflict.winning_sequence_number)
                      : ".";
  if (conflict.key == lost_lock_key) {
    error.detail =
        "A lock of the transaction ended when this node or the sequencer failed to respond.";
  }
  error.hint = "Nothing was written. Retry the transaction.";
  if (conflict.has_exceeded_wait_budget) {
    error.detail =
        "The statement lost to concurrent writers, and they waited too long for the lock of its "
        "next attempt.";
    error.hint =
        "Nothing was written. Change the rows in smaller batches by key, run a report at READ "
        "COMMITTED, or stop the other writers with LOCK TABLE in a transaction block.";
  } else if (conflict.is_key_hot && !error.table_name.empty()) {
    error.hint +=
        " The row is contended: with quorate.replay_transactions = on, a block that updates it "
        "commits unless a result that it returned has changed.";
  }
  return error;
}

std::string_view get_hint(SqlState sqlstate) {
  switch (sqlstate) {
    case SqlState::read_only_sql_transaction:
      return "Nothing was written. Use another node.";
    case SqlState::cannot_connect_now:
      return "Use another node.";
    case SqlState::disk_full:
      return "Nothing was written. Free disk space, delete rows in smaller transactions, or use "
             "TRUNCATE or DROP.";
    case SqlState::transaction_resolution_unknown:
      return "The transaction may have committed, or may still commit after a read has found "
             "nothing. Resend it only if it inserts a unique key that the client chose, so that "
             "at most one attempt commits.";
    default:
      return "";
  }
}

}  // namespace

SqlError convert_current_exception(const Catalog& catalog) {
  try {
    throw;
  } catch (const SqlError& error) {
    return error;
  } catch (const PendingInsertError& conflict) {
    return make_pending_insert_error(conflict, catalog);
  } catch (const ConflictError& conflict) {
    return make_conflict_error(conflict, catalog);
  } catch (const TransactionError& error) {
    const auto sqlstate = static_cast<SqlState>(pack_sqlstate(error.get_sqlstate()));
    return SqlError(sqlstate, error.what()).with_hint(std::string(get_hint(sqlstate)));
  } catch (const std::bad_alloc&) {
    return {SqlState::out_of_memory, "out of memory"};
  } catch (const DecodeError& error) {
    spdlog::error("a statement read malformed data: error={:?}", error.what());
    return {SqlState::data_corrupted, fmt::format("malformed stored data: {}", error.what())};
  } catch (const std::exception& error) {
    spdlog::error("a statement failed with an internal error: error={:?}", error.what());
    return {SqlState::internal_error, error.what()};
  }
}

bool is_current_exception_transaction_error() {
  try {
    throw;
  } catch (const ConflictError&) {
    return false;
  } catch (const LockError&) {
    return false;
  } catch (const TransactionLimitError&) {
    return false;
  } catch (const WriteMemoryError&) {
    return false;
  } catch (const TransactionError&) {
    return true;
  } catch (...) {
    return false;
  }
}

std::string get_error_class(const SqlError& error) {
  return format_sqlstate(error.sqlstate).substr(0, 2);
}

bool may_depend_on_snapshot(const SqlError& error) {
  // Connection, transaction state, savepoint, rollback, resources, cancellation.
  constexpr std::array independent_classes = {"08", "25", "3B", "40", "53", "57"};
  return std::ranges::count(independent_classes, get_error_class(error)) == 0 ||
         error.routine == "exec_stmt_raise";
}

}  // namespace quorate::sql
