#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "sql/catalog/catalog.h"
#include "sql/catalog/routine_runner.h"
#include "sql/catalog/schema_service.h"
#include "sql/catalog/session_merger.h"
#include "sql/context/statement_context.h"
#include "sql/types/row_locator.h"
#include "transaction/options.h"

namespace quorate::sql {

// What SET CONSTRAINTS has changed in a transaction.
class ConstraintTiming {
 public:
  // `position` is the transaction's current one.
  void set_all_deferred(bool is_deferred, WritePosition position);
  void set_deferred(const Constraint& constraint, bool is_deferred, WritePosition position);

  // `constraint` is a Constraint or a Trigger.
  [[nodiscard]] bool is_deferred(const auto& constraint) const {
    return get_mode(constraint).is_deferred;
  }
  // Where it last became deferred. The earlier writes have been checked.
  [[nodiscard]] WritePosition get_deferral_start(const Constraint& constraint) const {
    return get_mode(constraint).deferral_start;
  }

 private:
  struct Mode {
    bool is_deferred = false;
    WritePosition deferral_start;

    void set_deferred(bool defers, WritePosition position) {
      deferral_start = defers && !is_deferred ? position : deferral_start;
      is_deferred = defers;
    }
  };

  [[nodiscard]] const Mode& get_mode(const auto& constraint) const {
    const auto found = named_modes_.find(constraint.oid);
    return found != named_modes_.end()        ? found->second
           : constraint.is_initially_deferred ? initially_deferred_mode_
                                              : initially_immediate_mode_;
  }

  Mode initially_deferred_mode_{.is_deferred = true};
  Mode initially_immediate_mode_;
  // By constraint OID. Takes precedence.
  std::map<Oid, Mode> named_modes_;
};

// What a savepoint copies from a SchemaSession, and a rollback to it assigns again.
struct SavepointState {
  ConstraintTiming constraint_timing;
  std::uint64_t fired_trigger_count = 0;
  // The new labels of enums, and the fields of a user-defined type that existing row types have
  // gained.
  std::uint32_t type_change_count = 0;
};

// A check of a foreign key, or the firing of a constraint trigger.
struct DeferredCheck {
  Oid constraint_oid = 0;
  // The table whose write needs the check.
  Oid table_oid = 0;
  std::function<void(StatementContext&)> run_check;
  // After the write that needs the check.
  WritePosition write_position;
  // Where it passed before a schema change, after which its keys may no longer fit the table.
  std::optional<WritePosition> completion_position;
  bool is_trigger = false;
  // For a trigger: the references of the rows that were written before this are checked before it.
  WritePosition event_position;
  // For the removal of a parent. A reference that held at its statement has queued no check, so
  // this checks the children whose last write is in [start, end). Returns the position of the next
  // child that has no parent now, if any.
  std::function<std::optional<WritePosition>(WritePosition start, WritePosition end,
                                             StatementContext&)>
      check_written_children;
  // SavepointState::fired_trigger_count as of the trigger's firing, or zero before that.
  std::uint64_t firing_number = 0;
  // The nesting depth of the call of run_selected_checks() that has selected it, or zero.
  int selection_depth = 0;

  [[nodiscard]] bool is_pending() const { return !completion_position && firing_number == 0; }
};

// The writes of one deferrable foreign key's table that have changed the primary key of a committed
// row and kept its reference. They look like inserts, but are not checked before a trigger.
class MovedChildren {
 public:
  // Call one of these two for each insert and update of the table, in ascending order of position.
  void add_move(WritePosition position);
  void add_other_write() { is_last_run_open_ = false; }
  [[nodiscard]] bool contains_write(WritePosition position) const;

 private:
  // By the position of the last of consecutive moves, that of the first.
  std::map<std::uint32_t, std::uint32_t> runs_;
  bool is_last_run_open_ = false;
};

struct RelationUse {
  Oid relation_oid = 0;
  // The statement then also uses the tables that foreign keys connect with it.
  bool is_written = false;
};

// One connection's schema state. Not thread-safe. The session calls, per transaction:
//
//   refresh_catalog();      // before each statement
//   run_deferred_checks();  // before Transaction::commit()
//   finish_commit();        // after it has succeeded and before replying; otherwise:
//   finish_rollback();
class SchemaSession final : public TypeCatalog, private CatalogObserver {
 public:
  // Both must outlive this object. Registers itself in *context.evaluation, as its TypeCatalog and
  // as a service.
  SchemaSession(SchemaService& service, StatementContext& context);
  SchemaSession(const SchemaSession&) = delete;
  SchemaSession& operator=(const SchemaSession&) = delete;
  ~SchemaSession() override;

  // Points context.catalog to the catalog of context.transaction. It stays valid until the next
  // call, and context.transaction certifies every look-up in it.
  void refresh_catalog();
  // Takes effect at the next refresh_catalog().
  void select_database(Oid database_oid);
  // The same catalog, for look-ups that no result depends on.
  [[nodiscard]] const std::shared_ptr<const Catalog>& get_uncertified_catalog() const {
    return catalog_;
  }
  // Checks deferred foreign keys and fires deferred triggers. Throws SqlError.
  void run_deferred_checks();
  // Checks the writes of one table for the last time, before it is altered. Throws 55006 if one
  // must stay pending.
  void run_deferred_checks(Oid table_oid);
  void run_selected_checks(absl::FunctionRef<bool(const DeferredCheck&)> is_selected);
  // Completes online index builds and validations in transactions of their own. Waits. Throws
  // SqlError if one fails, after undoing the statement that started it.
  void finish_commit();
  void finish_rollback();
  // Whether refresh_catalog() has nothing to load for a transaction with `version`.
  [[nodiscard]] bool has_catalog_version(std::optional<SequenceNumber> version) const {
    return version && version == storage_version_ && replaced_catalogs_.empty();
  }
  // Call after the transaction has returned to `savepoint`, and after refresh_catalog().
  void finish_rollback_to(WritePosition savepoint);

  [[nodiscard]] std::optional<Type> find_type(Oid oid) const override;
  [[nodiscard]] std::vector<Oid> list_routine_oids(
      const RoutineReference& reference) const override;
  void record_catalog_query() const override;
  [[nodiscard]] RecordShape find_record_shape(Oid type_oid) const override;
  void check_domain_value(const Value& value, Oid domain_oid) const override;
  [[nodiscard]] bool has_builtin_function(Oid oid) const override;
  [[nodiscard]] std::span<const EnumLabel> get_enum_labels(Oid enum_oid) const override;
  [[nodiscard]] std::optional<std::string> find_object_name(Type reference_type,
                                                            Oid oid) const override;
  [[nodiscard]] std::optional<Oid> find_object_oid(Type reference_type,
                                                   std::string_view schema_name,
                                                   std::string_view name) const override;

  [[nodiscard]] static SchemaSession& from_context(const StatementContext& context) {
    return context.evaluation->get_service<SchemaSession>();
  }
  [[nodiscard]] SchemaService& get_service() const { return service_; }
  [[nodiscard]] StatementContext& get_context() const { return context_; }
  // Throws 0A000 unless the context permits Effect::routine_call.
  [[nodiscard]] RoutineRunner& get_routine_runner() const;
  // For MaintenanceScope. A null runner is created when it is needed.
  void exchange_routine_runner(std::unique_ptr<RoutineRunner>& runner) {
    routine_runner_.swap(runner);
  }
  [[nodiscard]] SessionMerger& get_merger() { return merger_; }
  // Certifies look-ups in context.transaction.
  [[nodiscard]] CatalogObserver& get_observer() { return *this; }
  // Switches to `catalog` within a statement, and context.catalog to `certified_catalog`, which is
  // a copy of it. The previous catalogs stay alive.
  void replace_catalog(std::shared_ptr<const Catalog> catalog,
                       std::shared_ptr<const Catalog> certified_catalog);

  [[nodiscard]] bool has_deferred_checks() const { return !deferred_checks_.empty(); }
  [[nodiscard]] bool has_deferred_triggers() const;
  void defer_check(DeferredCheck check);
  void add_post_commit_task(std::function<void(StatementContext&)> task);
  [[nodiscard]] bool has_post_commit_tasks() const { return !post_commit_tasks_.empty(); }
  // For work after the transaction has ended, either way, and released its locks. ChangeSupervisor
  // does it instead if the session ends first or the node cannot commit.
  void add_cleanup_task(std::function<void()> task) { cleanup_tasks_.push_back(std::move(task)); }
  void run_cleanup_tasks();

  // By counter_id, for each sequence that the transaction has used: the count of setval calls that
  // its values must reflect.
  absl::flat_hash_map<std::uint64_t, std::uint64_t> sequence_reset_counts;
  // By the OID of the foreign key.
  std::map<Oid, MovedChildren> moved_children;
  // What nextval() has returned in direct mode. A repetition of that work in the same transaction
  // gets these values again, so it leaves no gap.
  struct SequenceDraw {
    std::uint64_t catalog_version = 0;
    Oid sequence_oid = 0;
    std::uint64_t reset_count = 0;
    std::int64_t value = 0;
  };
  std::vector<SequenceDraw> direct_draws;
  // By OID, a random ID for each enum that the transaction has created. A rollback frees the OID,
  // and moves the ID to rolled_back_enum_ids.
  std::map<Oid, std::uint64_t> uncommitted_enum_ids;
  std::set<std::uint64_t> rolled_back_enum_ids;
  // The lowest OID that the previous transaction's rollback freed. Others may have taken it since.
  std::optional<Oid> first_freed_oid;
  // Restore it before finish_rollback_to().
  SavepointState savepoint_state;
  // Whether the transaction has put a descriptor other than a routine's or a schema's, even before
  // a rollback to a savepoint.
  bool has_put_type_or_role = false;
  // Those of the running utility statements. The routines that they call must not change them.
  std::vector<RelationUse> utility_relations;
  // For a context without a session: that of the statement for which it works.
  SessionImage inherited_session;

 private:
  using TaskList = std::vector<std::function<void(StatementContext&)>>;

  void record_read(std::string_view key) override;
  // Later objects may reuse the OIDs from `first_oid` on, which a rollback has freed.
  void forget_freed_sequences(Oid first_oid);
  // Those that `catalog` lacks, or all if it is null.
  void forget_uncommitted_enums(const Catalog* catalog);

  SchemaService& service_;
  StatementContext& context_;
  SessionMerger merger_{service_};
  RowLocatorTable row_locators_;
  // As the service last returned it. catalog_ has only the objects of the session's database.
  std::shared_ptr<const Catalog> cluster_catalog_;
  std::shared_ptr<const Catalog> catalog_;
  // Transaction::get_catalog_version() at the last refresh_catalog().
  std::optional<SequenceNumber> storage_version_;
  // A copy of *catalog_ that this object observes, as of the last refresh_catalog().
  std::optional<Catalog> certified_catalog_;
  std::vector<std::shared_ptr<const Catalog>> replaced_catalogs_;
  // The next OID before the transaction's first schema change.
  std::optional<Oid> first_uncommitted_oid_;
  std::vector<DeferredCheck> deferred_checks_;
  // The running calls of run_selected_checks().
  int selection_depth_ = 0;
  TaskList post_commit_tasks_;
  // Null until it is needed.
  mutable std::unique_ptr<RoutineRunner> routine_runner_;
  std::vector<std::function<void()>> cleanup_tasks_;
};

}  // namespace quorate::sql
