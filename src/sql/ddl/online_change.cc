#include "sql/ddl/online_change.h"

#include <algorithm>

#include <absl/cleanup/cleanup.h>

#include "sql/catalog/schema_session.h"
#include "sql/ddl/drop.h"
#include "sql/ddl/existing_rows.h"
#include "transaction/transaction_manager.h"

namespace quorate::sql {
namespace {

// A step's write-set is applied as a unit, so its size bounds the delay of other commits.
constexpr std::size_t max_build_step_row_count = 4096;
constexpr std::size_t max_validation_step_row_count = 65536;
// A larger table keeps its row identifier when it gains a primary key.
constexpr std::size_t max_reclustered_table_size = std::size_t{128} << 20U;

bool is_pending(const Relation& table, Oid oid) {
  return std::ranges::count(table.list_pending_oids(), oid) != 0;
}

bool can_cluster_by_index(const Relation& table, Oid index_oid) {
  const Constraint* primary_key = table.find_primary_key();
  // A rewrite would restart the lifetime of rows that expire.
  return primary_key != nullptr && primary_key->index_oid == index_oid &&
         table.get_clustered_index().oid == 0 && (!table.expiry || table.expiry->column);
}

bool try_cluster_by_index(CatalogEditor& editor, StatementContext& context, const Relation& table,
                          Oid index_oid) {
  if (!can_cluster_by_index(table, index_oid) ||
      measure_table(context, table, max_reclustered_table_size) > max_reclustered_table_size) {
    return false;
  }
  cluster_by_primary_key(editor, context, table);
  return true;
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
      // A rewrite conflicts with every concurrent write, so it gets one attempt.
      try_transaction([&](const Relation& table) {
        if (can_cluster_by_index(table, pending_oid_)) {
          CatalogEditor editor(context_);
          try_cluster_by_index(editor, context_, table, pending_oid_);
          editor.finish();
        }
      });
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
    const bool is_complete = table->find_index(pending_oid_) != nullptr ||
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
    const bool is_build = table.find_index(pending_oid_) != nullptr;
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
    editor.edit_relation(table_oid_,
                         [&](Relation& edited) { mark_complete(edited, pending_oid_); });
    editor.finish();
  }

  void remove_change() {
    const auto remove_from = [&](const Relation& table) {
      CatalogEditor editor(context_);
      const Constraint* constraint = table.find_constraint(pending_oid_);
      if (constraint == nullptr) {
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
      run_online_change(context, table_oid, pending_oid);
    });
  } else if (!try_cluster_by_index(ddl.editor, ddl.context, table, pending_oid)) {
    std::ignore = process_existing_rows(ddl.context, table, pending_oid, {});
    ddl.editor.edit_relation(table_oid,
                             [&](Relation& edited) { mark_complete(edited, pending_oid); });
  }
}

void run_online_change(StatementContext& context, Oid table_oid, Oid pending_oid) {
  OnlineChange(context, table_oid, pending_oid).run_to_completion();
}

}  // namespace quorate::sql
