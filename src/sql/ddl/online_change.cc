#include "sql/ddl/online_change.h"

#include <algorithm>

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "sql/catalog/schema_session.h"
#include "sql/ddl/drop.h"
#include "sql/ddl/existing_rows.h"
#include "transaction/transaction_manager.h"

namespace quorate::sql {
namespace {

// A step's write-set is applied as a unit, so its size bounds the delay of other commits.
constexpr std::size_t max_build_step_row_count = 4096;
constexpr std::size_t max_validation_step_row_count = 65536;
// A table up to this size is reclustered within the transaction that adds its primary key.
constexpr std::size_t max_rewritten_table_size = std::size_t{64} << 20U;

bool is_pending(const Relation& table, Oid oid) {
  return std::ranges::count(table.list_pending_oids(), oid) != 0;
}

// Whether the primary key is complete, but a secondary index, and no other change is pending.
bool needs_reclustering(const Relation& table) {
  return table.find_primary_key() != nullptr && table.get_clustered_index().oid == 0 &&
         table.list_pending_oids().empty();
}

// Also starts a reclustering if the table needs one.
void store_completed_change(CatalogEditor& editor, Oid table_oid, Oid pending_oid) {
  editor.edit_relation(table_oid, [&](Relation& table) {
    mark_complete(table, pending_oid);
    if (needs_reclustering(table)) {
      for (Index& index : table.indexes) {
        index.next_storage_id = editor.allocate_storage_id();
      }
    }
  });
}

bool can_rewrite_for_index(StatementContext& context, const Relation& table, Oid index_oid) {
  const Constraint* primary_key = table.find_primary_key();
  // A rewrite would restart the lifetime of rows that expire.
  return primary_key != nullptr && primary_key->index_oid == index_oid &&
         (!table.expiry || table.expiry->column) &&
         measure_table(context, table, max_rewritten_table_size) <= max_rewritten_table_size;
}

class OnlineChange {
 public:
  OnlineChange(StatementContext& context, Oid table_oid, Oid pending_oid)
      : context_(context),
        session_(SchemaSession::from_context(context)),
        table_oid_(table_oid),
        pending_oid_(pending_oid) {}

  void run_to_completion() {
    try {
      std::size_t row_count = max_build_step_row_count / 16;
      bool has_conflicted = false;
      while (state_ == State::pending) {
        if (context_.evaluation->check_interrupts) {
          context_.evaluation->check_interrupts();
        }
        const bool is_committed = try_transaction(
            [&](const Relation& table) { run_step(table, row_count, has_conflicted); });
        has_conflicted |= !is_committed;
        row_count = is_committed ? std::min(row_count * 2, max_validation_step_row_count)
                                 : std::max<std::size_t>(row_count / 4, 1);
      }
    } catch (const SqlError&) {
      remove_change();
      if (state_ != State::complete) {
        throw;
      }
    } catch (const TransactionLimitError&) {
      remove_change();
      throw;
    }
    if (state_ == State::removed) {
      throw_sql_error(SqlState::object_not_in_prerequisite_state,
                      "the index or constraint was dropped, or failed on another node, before it "
                      "was complete");
    }
  }

 private:
  enum class State : std::uint8_t { pending, complete, removed };

  [[nodiscard]] State get_state(const Relation* table) const {
    if (table == nullptr) {
      return State::removed;
    }
    if (is_pending(*table, pending_oid_)) {
      return State::pending;
    }
    const Constraint* constraint = table->find_constraint(pending_oid_);
    // A reclustering changes no result, so one that was cancelled has not failed.
    const bool is_complete = pending_oid_ == table_oid_ ||
                             table->find_index(pending_oid_) != nullptr ||
                             (constraint != nullptr && constraint->is_validated) ||
                             (not_null_column_ && table->columns[*not_null_column_].is_not_null);
    return is_complete ? State::complete : State::removed;
  }

  // Runs `body` and commits, if the change is still pending. Returns false after a conflict.
  bool try_transaction(absl::FunctionRef<void(const Relation&)> body) {
    Transaction transaction = session_.get_service().get_transaction_manager().begin();
    Transaction* const outer_transaction = std::exchange(context_.transaction, &transaction);
    const absl::Cleanup restore_context = [&] { context_.transaction = outer_transaction; };
    session_.refresh_catalog();
    const Relation* table = context_.catalog->find_relation(table_oid_);
    state_ = get_state(table);
    if (state_ != State::pending) {
      return true;
    }
    if (const Constraint* constraint = table->find_constraint(pending_oid_);
        constraint != nullptr && constraint->kind == ConstraintKind::not_null) {
      not_null_column_ = constraint->columns[0];
    }
    try {
      transaction.certify_key(make_descriptor_key(table_oid_));
      body(*table);
      transaction.commit();
      return true;
    } catch (const ConflictError&) {
      return false;
    }
  }

  void run_step(const Relation& table, std::size_t row_count, bool skips_existing_entries) {
    const std::string progress_key = make_progress_key(pending_oid_);
    const bool is_build = table.find_constraint(pending_oid_) == nullptr;
    ScanStep step{
        .max_row_count = is_build ? std::min(row_count, max_build_step_row_count) : row_count,
        .is_online = true,
        .skips_existing_entries = skips_existing_entries};
    std::ignore = context_.transaction->get(progress_key, step.start_key, {ReadIntent::certified});
    if (const auto next_key = process_existing_rows(context_, table, pending_oid_, step)) {
      context_.transaction->put(progress_key, *next_key);
      return;
    }
    CatalogEditor editor(context_);
    store_completed_change(editor, table_oid_, pending_oid_);
    editor.finish();
  }

  void remove_change() {
    const auto remove_from = [&](const Relation& table) {
      CatalogEditor editor(context_);
      const Constraint* constraint = table.find_constraint(pending_oid_);
      if (pending_oid_ == table_oid_) {
        editor.edit_relation(table_oid_, [](Relation& edited) {
          for (Index& index : edited.indexes) {
            index.next_storage_id = {};
          }
        });
      } else if (constraint == nullptr) {
        editor.edit_relation(table_oid_,
                             [&](Relation& edited) { erase_index(edited, pending_oid_); });
      } else if (constraint->pending_validation == PendingValidation::drop_on_failure) {
        erase_constraint(editor, table_oid_, pending_oid_);
      } else {
        editor.edit_relation(table_oid_, [&](Relation& edited) {
          std::ranges::find(edited.constraints, pending_oid_, &Constraint::oid)
              ->pending_validation = PendingValidation::none;
        });
      }
      editor.finish();
    };
    while (!try_transaction(remove_from)) {
    }
  }

  StatementContext& context_;
  SchemaSession& session_;
  Oid table_oid_;
  Oid pending_oid_;
  State state_ = State::pending;
  // A completed NOT NULL constraint leaves only its column's flag.
  std::optional<ColumnIndex> not_null_column_;
};

}  // namespace

void complete_pending_change(DdlContext& ddl, Oid table_oid, Oid pending_oid) {
  const Relation& table = ddl.catalog.get_relation(table_oid);
  if (ddl.allows_online_change && measure_table(ddl.context, table, 0) > 0) {
    SchemaSession::from_context(ddl.context).add_post_commit_task([=](StatementContext& context) {
      try {
        run_online_change(context, table_oid, pending_oid);
      } catch (const TransactionLimitError&) {
        throw;
      } catch (const TransactionError&) {
        // The statement has committed, so no error may claim that nothing was written.
        throw CommitOutcomeUnknownError();
      }
    });
  } else if (can_rewrite_for_index(ddl.context, table, pending_oid)) {
    cluster_by_primary_key(ddl.editor, ddl.context, table);
  } else {
    std::ignore = process_existing_rows(ddl.context, table, pending_oid, {});
    // ChangeSupervisor carries out a reclustering that this starts.
    store_completed_change(ddl.editor, table_oid, pending_oid);
  }
}

void run_online_change(StatementContext& context, Oid table_oid, Oid pending_oid) {
  OnlineChange(context, table_oid, pending_oid).run_to_completion();
  const Relation* table = context.catalog->find_relation(table_oid);
  if (table != nullptr && table->is_reclustering()) {
    // The statement has succeeded however this ends: a reclustering changes no result.
    try {
      OnlineChange(context, table_oid, table_oid).run_to_completion();
    } catch (const SqlError& error) {
      spdlog::warn("reclustering was cancelled table_oid={} error={:?}", table_oid, error.message);
    } catch (const TransactionError& error) {
      spdlog::warn("reclustering was interrupted table_oid={} error={:?}", table_oid,
                   std::string_view(error.what()));
    }
  }
}

}  // namespace quorate::sql
