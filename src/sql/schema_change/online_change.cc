#include "sql/schema_change/online_change.h"

#include <algorithm>

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "sql/analysis/tree_traversal.h"
#include "sql/catalog/schema_session.h"
#include "sql/catalog/standalone_context.h"
#include "sql/ddl/drop.h"
#include "sql/ddl/row_type_dependents.h"
#include "sql/ddl/schema_objects.h"
#include "sql/expression/expression.h"
#include "sql/expression/stored_expression.h"
#include "sql/schema_change/change_parts.h"
#include "sql/schema_change/change_supervisor.h"
#include "sql/schema_change/existing_rows.h"
#include "sql/schema_change/scan_partitions.h"
#include "sql/schema_change/sorted_step.h"
#include "sql/schema_change/step_client.h"
#include "sql/table/partitions.h"
#include "sql/table/table_lock.h"
#include "sql/table/table_parts.h"
#include "sql/types/evaluation_scope.h"
#include "sql/types/logged_error.h"
#include "sql/types/scoped_assignment.h"
#include "sql/types/text.h"
#include "transaction/bulk_insert.h"
#include "transaction/catalog_merge.h"
#include "transaction/parallel_ranges.h"
#include "transaction/transaction_manager.h"

namespace quorate::sql {
namespace {

// A step's write-set is applied as a unit, so its size bounds the delay of other commits.
constexpr std::size_t max_build_step_row_count = 4096;
constexpr std::size_t max_validation_step_row_count = 65536;
// Fewer bytes of rows do not repay a sorted step.
constexpr std::uint64_t min_sorted_input_size = std::uint64_t{8} << 20U;
constexpr std::uint64_t first_sorted_input_size = std::uint64_t{64} << 10U;
// A table up to this size is reclustered within the transaction that adds its primary key.
constexpr std::size_t max_rewritten_table_size = std::size_t{64} << 20U;
// A failed change restricts writers until its removal, so that waits only this long for them.
constexpr Duration max_removal_wait = std::chrono::seconds(5);
constexpr Duration max_interrupted_removal_wait = std::chrono::seconds(1);

bool is_pending(const Relation& table, Oid oid) {
  return std::ranges::count(table.list_pending_oids(), oid) != 0;
}

// Whether the primary key is complete, but a secondary index, and no other change is pending.
bool needs_reclustering(const Relation& table) {
  return table.find_primary_key() != nullptr && table.get_clustered_index().oid == 0 &&
         table.list_pending_oids().empty();
}

void allocate_next_storage(CatalogEditor& editor, Relation& table) {
  for (Index& index : table.indexes) {
    index.next_storage_id = editor.allocate_storage_id();
  }
}

// Whether the text of a value may depend on the search path or, through a field, on IntervalStyle.
bool has_contextual_text(Type type) {
  const Type scalar_type = get_scalar_type(type);
  return is_row_type(scalar_type) ||
         std::ranges::any_of(std::array{types::regclass, types::regtype, types::regproc,
                                        types::regprocedure, types::regnamespace, types::regrole},
                             [&](Type reference_type) { return scalar_type.is(reference_type); });
}

bool may_convert_contextual_text(const ResolvedExpression& node) {
  return (node.kind == ResolvedKind::cast || node.call != nullptr) &&
         (has_contextual_text(node.type) ||
          std::ranges::any_of(node.arguments, [](const ResolvedPtr& argument) {
            return argument != nullptr && has_contextual_text(argument->type);
          }));
}

// Whether the expression calls no function that needs the session or the catalog.
bool is_self_contained(const ResolvedExpression& expression) {
  static const FunctionRegistry builtin_functions = make_builtin_registry();
  return !contains_node(expression, [](const ResolvedExpression& node, std::size_t) {
    const std::string_view name =
        node.kind == ResolvedKind::function_call ? node.get_overload().name
        : node.kind == ResolvedKind::value_function
            ? get_underlying_function_name(node.get_variant<ValueFunction>())
            : std::string_view();
    return (!name.empty() && builtin_functions.get_overloads(name).empty()) ||
           may_convert_contextual_text(node) ||
           (node.call != nullptr && node.get_overload().routine_oid != 0) ||
           (node.kind == ResolvedKind::cast &&
            (node.type.domain_oid != 0 || is_composite_type(get_scalar_type(node.type))));
  });
}

bool is_self_contained(const Constraint& constraint, const Relation& table,
                       StatementContext& context) {
  return constraint.kind != ConstraintKind::check ||
         is_self_contained(
             *load_expression(constraint.check_expression, table, types::boolean, context));
}

// Neither a new dependent nor a dropped type changes the table's descriptor, so neither was
// refused.
void require_valid_rewrite(CatalogEditor& editor, const Relation& table) {
  const ColumnRewrite& rewrite = *table.column_rewrite;
  const Type type = rewrite.column.type;
  if (type.get_declared_oid() >= first_user_oid &&
      !editor.get_catalog().find_type(type.get_declared_oid())) {
    throw_sql_error(SqlState::undefined_object, "type with OID {} does not exist",
                    type.get_declared_oid());
  }
  if (rewrite.position < table.columns.size() && table.columns[rewrite.position].type == type) {
    return;
  }
  require_no_typed_dependent(editor, table, rewrite.position);
  require_unstored_row_type(editor, table);
  if (!list_row_type_indexes(editor, table).empty()) {
    throw_sql_error(SqlState::feature_not_supported,
                    "cannot alter table \"{}\" online because a new index uses its row type",
                    table.name);
  }
}

// Also starts a reclustering if the table needs one.
void store_completed_change(CatalogEditor& editor, Oid table_oid, Oid pending_oid) {
  bool is_column_rewritten = false;
  for (const ChangePart& part : list_change_parts(
           editor.get_catalog(), editor.get_catalog().get_relation(table_oid), pending_oid)) {
    editor.edit_relation(part.table->oid, [&](Relation& table) {
      is_column_rewritten = table.column_rewrite && !table.pending_expiry;
      if (is_column_rewritten) {
        require_valid_rewrite(editor, table);
      }
      mark_complete(table, part.pending_oid);
      if (needs_reclustering(table)) {
        allocate_next_storage(editor, table);
      }
    });
  }
  if (is_column_rewritten) {
    preserve_body_literals(editor);
  }
}

bool can_rewrite_for_index(StatementContext& context, const Relation& table, Oid index_oid) {
  const Constraint* primary_key = table.find_primary_key();
  // A row that expired meanwhile would abort the rewrite.
  return primary_key != nullptr && primary_key->index_oid == index_oid &&
         (!table.expiry || table.expiry->column) &&
         measure_table(context, table, max_rewritten_table_size) <= max_rewritten_table_size;
}

// Whether this node, and not the change or its statement, has failed, so that another continues.
// A client learns of a damaged block, as its queries do.
bool is_node_failure(const std::exception& error, const TransactionClient* client) {
  return dynamic_cast<const TransactionError*>(&error) != nullptr &&
         (client == nullptr || dynamic_cast<const StorageReadError*>(&error) == nullptr) &&
         dynamic_cast<const TransactionLimitError*>(&error) == nullptr &&
         dynamic_cast<const LockError*>(&error) == nullptr;
}

std::int64_t get_allocated_size() {
  return get_current_fiber() != nullptr ? get_fiber_allocated_size() : get_thread_allocated_size();
}

// Workers have accounts of their own, and other threads free what their commits allocate.
class AllocationReset {
 public:
  AllocationReset() = default;
  AllocationReset(const AllocationReset&) = delete;
  AllocationReset& operator=(const AllocationReset&) = delete;
  ~AllocationReset() { add_thread_allocated_size(initial_size_ - get_allocated_size()); }

 private:
  std::int64_t initial_size_ = get_allocated_size();
};

class OnlineChange {
 public:
  OnlineChange(StatementContext& context, Oid table_oid, Oid pending_oid,
               RequestMemory* memory = nullptr, TransactionClient* client = nullptr,
               SessionLocks* block_locks = nullptr)
      : context_(context),
        memory_(memory),
        client_(client),
        block_locks_(block_locks),
        session_(SchemaSession::from_context(context)),
        table_oid_(table_oid),
        pending_oid_(pending_oid) {}

  void run_to_completion() {
    ChangeSupervisor& supervisor = session_.get_service().get_change_supervisor();
    supervisor.add_local_change(pending_oid_);
    const absl::Cleanup end_heartbeats = [&] { supervisor.remove_local_change(pending_oid_); };
    try {
      run_steps();
    } catch (const std::exception& error) {
      if (is_node_failure(error, client_)) {
        throw;
      }
      // Not a rewrite, which a client that repeats its statement would apply twice.
      if (is_index_build_ && supervisor.is_node_draining && client_ != nullptr &&
          client_->is_abandoned()) {
        throw CommitOutcomeUnknownError("the node is draining, and the index build continues");
      }
      remove_change();
      if (state_ != State::complete && state_ != State::unknown) {
        throw;
      }
    }
    if (state_ == State::unknown) {
      throw CommitOutcomeUnknownError("a later rewrite of the table was completed");
    }
    if (state_ == State::removed) {
      throw_sql_error(SqlState::object_not_in_prerequisite_state,
                      "the schema change was dropped, or failed on another node, before it "
                      "was complete");
    }
  }

  // Leaves the work to others. Returns false if the change was removed.
  bool wait_for_completion() {
    constexpr Duration poll_interval = std::chrono::milliseconds(20);
    while (!try_step([](const Relation&) {}) || state_ == State::pending) {
      sleep_for(poll_interval);
    }
    return state_ == State::complete;
  }

  // Throws CommitOutcomeUnknownError if the change may still be pending.
  void remove_change() {
    const bool is_interrupted = client_ != nullptr && client_->is_interrupted();
    const Duration max_wait = is_interrupted ? max_interrupted_removal_wait : max_removal_wait;
    StepClient wait_client(
        is_interrupted ? nullptr : client_, {},
        lock_timeout_ > Duration::zero() ? std::min(lock_timeout_, max_wait) : max_wait);
    std::optional<Transaction> lock_holder;
    const auto remove_from = [&](const Relation& table) {
      const Constraint* constraint = table.find_constraint(pending_oid_);
      if (!lock_holder) {
        lock_holder = session_.get_service().get_transaction_manager().begin(
            {.client = &wait_client, .session_locks = block_locks_});
        try_exclude_writers(*lock_holder, constraint);
      }
      CatalogEditor editor(context_);
      erase_pending_change(editor, table, pending_oid_);
      editor.finish();
    };
    try {
      while (!try_transaction(remove_from)) {
      }
    } catch (const std::exception& error) {
      throw CommitOutcomeUnknownError(
          fmt::format("the removal of a pending schema change failed ({})", error.what()));
    }
  }

 private:
  enum class State : std::uint8_t { pending, complete, removed, unknown };

  // Returns once the change is no longer pending or, if it is a part, its rows have been scanned.
  void run_steps() {
    while (state_ == State::pending) {
      std::vector<std::size_t> indexes;
      std::vector<std::pair<Oid, Oid>> parts;
      const bool is_committed = try_step([&](const Relation& table) {
        if (table.partitioning) {
          parts = advance_partitioned_change(table);
        } else {
          indexes = advance_change(table);
        }
      });
      if (is_committed && !indexes.empty()) {
        run_sorted_steps();
        run_workers(indexes);
      }
      for (const auto& [table_oid, pending_oid] : parts) {
        OnlineChange part(context_, table_oid, pending_oid, memory_, client_, block_locks_);
        part.is_part_ = true;
        part.run_steps();
      }
    }
  }

  // `constraint` is the pending one, or null. If the wait fails, the removal aborts the writers.
  void try_exclude_writers(Transaction& lock_holder, const Constraint* constraint) const {
    std::vector<Oid> table_oids{table_oid_};
    if (constraint != nullptr && constraint->kind == ConstraintKind::foreign_key) {
      table_oids.push_back(constraint->referenced_table_oid);
    }
    try {
      wait_for_table_writers(lock_holder, *get_committed_catalog(context_), table_oids,
                             WriterExclusionMode::online);
    } catch (const std::exception& error) {
      spdlog::info("removing an online schema change beside writers table_oid={} error={:?}",
                   table_oid_, std::string_view(error.what()));
    }
  }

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
                             table->completed_rewrite_oid == pending_oid_ ||
                             table->find_index(pending_oid_) != nullptr ||
                             (constraint != nullptr && constraint->is_validated) ||
                             (not_null_column_ && table->columns[*not_null_column_].is_not_null);
    if (is_complete) {
      return State::complete;
    }
    // The descriptor records only the last rewrite that succeeded.
    return table->completed_rewrite_oid > pending_oid_ ? State::unknown : State::removed;
  }

  // Runs `body` and commits, if the change is still pending. Returns false after a conflict.
  bool try_transaction(absl::FunctionRef<void(const Relation&)> body) {
    StepClient step_client(client_, context_.evaluation->check_interrupts, lock_timeout_);
    // A step must lose to the removal of an entry that it has not yet written. A sorted one
    // certifies the rows instead.
    Transaction transaction = session_.get_service().get_transaction_manager().begin(
        {.allows_revalidation = is_step_sorted_, .client = &step_client});
    // Such a step cannot merge, so a stream of other schema changes would starve the last one.
    if (std::exchange(has_lost_header_, false)) {
      CatalogMerge(transaction).lock_header(min_header_lock_lifetime);
      std::ignore = transaction.refresh_snapshot();
    }
    Transaction* const outer_transaction = std::exchange(context_.transaction, &transaction);
    const absl::Cleanup restore_context = [&] { context_.transaction = outer_transaction; };
    session_.refresh_catalog();
    const Relation* table = context_.catalog->find_relation(table_oid_);
    state_ = get_state(table);
    if (state_ != State::pending) {
      return true;
    }
    is_index_build_ = table->find_index(pending_oid_) != nullptr;
    if (const Constraint* constraint = table->find_constraint(pending_oid_);
        constraint != nullptr && constraint->kind == ConstraintKind::not_null) {
      not_null_column_ = constraint->columns[0];
    }
    try {
      body(*table);
      transaction.commit({.may_lock_keys = false});
      return true;
    } catch (const ConflictError& conflict) {
      has_lost_header_ = is_catalog_summary_key(conflict.key);
      return false;
    }
  }

  // As try_transaction(), and adapts the size of the next step to the outcome.
  bool try_step(absl::FunctionRef<void(const Relation&)> body) {
    if (context_.evaluation->check_interrupts) {
      context_.evaluation->check_interrupts();
    }
    const bool is_committed = try_transaction([&](const Relation& table) {
      // A CHECK that calls now() must accept the rows that were written during the change.
      EvaluationContext& evaluation = *context_.evaluation;
      evaluation.transaction_time = evaluation.statement_time =
          std::max(SystemClock().get_wall_time(), context_.transaction->get_expiry_clock());
      const EvaluationScope scope(evaluation);
      body(table);
    });
    // Other threads free much of what a commit allocates.
    if (memory_ != nullptr) {
      memory_->reset_usage();
    }
    has_conflicted_ |= !is_committed;
    step_row_count_ = is_committed ? std::min(step_row_count_ * 2, max_validation_step_row_count)
                                   : std::max<std::size_t>(step_row_count_ / 4, 1);
    return is_committed;
  }

  // Returns the unfinished partitions if workers should scan them. Otherwise runs one step, and
  // completes the change if it was the last.
  std::vector<std::size_t> advance_change(const Relation& table) {
    const Constraint* constraint = table.find_constraint(pending_oid_);
    std::vector<ScanPartition> partitions = load_scan_partitions(
        context_, table, pending_oid_,
        constraint == nullptr || is_self_contained(*constraint, table, context_));
    if (progress_ == nullptr) {
      start_progress(table, partitions);
    }
    std::vector<std::size_t> indexes;
    for (std::size_t index = 0; index < partitions.size(); ++index) {
      if (!partitions[index].is_finished()) {
        indexes.push_back(index);
      }
    }
    if (indexes.size() > 1) {
      return indexes;
    }
    if (!indexes.empty()) {
      scan_next_rows(table, indexes[0], partitions[indexes[0]]);
    }
    if (is_part_ || table.has_provisional_index(pending_oid_)) {
      // Only a later step knows that the last rows have committed.
      state_ = indexes.empty() ? State::complete : State::pending;
    } else if (std::ranges::all_of(partitions, &ScanPartition::is_finished)) {
      complete_change();
    }
    return {};
  }

  // Returns the table's OID and the pending one of each part that has rows left to scan. Completes
  // the change if there is none.
  std::vector<std::pair<Oid, Oid>> advance_partitioned_change(const Relation& table) {
    std::vector<std::pair<Oid, Oid>> parts;
    for (const auto& [member, oid] : list_change_parts(*context_.catalog, table, pending_oid_)) {
      // The writers of later rows maintain the change.
      if (!is_scan_finished(*context_.transaction, *member, oid) &&
          measure_table(context_, *member, 0) > 0) {
        parts.emplace_back(member->oid, oid);
      }
    }
    if (parts.empty()) {
      complete_change();
    }
    return parts;
  }

  void complete_change() {
    wait_for_table_writers(*context_.transaction, *context_.catalog, {&table_oid_, 1},
                           WriterExclusionMode::online);
    CatalogEditor editor(context_);
    store_completed_change(editor, table_oid_, pending_oid_);
    editor.finish();
  }

  void start_progress(const Relation& table, std::span<const ScanPartition> partitions) {
    OperationDescription operation = describe_change(context_, table, pending_oid_);
    operation.process_id = client_ != nullptr ? client_->get_process_id() : 0;
    progress_ = std::make_shared<Progress>(operation);
    // Another node may have begun the change.
    std::uint64_t done_size = operation.total_size;
    for (const ScanPartition& partition : partitions) {
      done_size -= std::min(
          done_size,
          estimate_stored_size(*context_.transaction, {partition.next_key, partition.end_key}));
    }
    progress_->add_bytes(done_size);
  }

  // Returns at the end of the table, or after the first step that meets another writer.
  void run_sorted_steps() try {
    const ScopedAssignment sorted(is_step_sorted_, true);
    std::uint64_t input_size = first_sorted_input_size;
    const auto run_step = [&](const Relation& table) {
      input_size = scan_sorted_rows(table, input_size);
    };
    for (bool is_committed = true; is_committed && input_size > 0 && state_ == State::pending;) {
      const AllocationReset allocations;
      is_committed = try_step(run_step);
    }
  } catch (const SqlError& error) {
    // Smaller steps may fit.
    if (error.sqlstate != SqlState::out_of_memory) {
      throw;
    }
  }

  // Returns the input_size for the next sorted step, or zero if there should be none.
  std::uint64_t scan_sorted_rows(const Relation& table, std::uint64_t input_size) {
    constexpr std::uint64_t max_growth_factor = 8;
    constexpr std::uint64_t max_input_size = std::uint64_t{1} << 30U;
    Transaction& transaction = *context_.transaction;
    if (table.find_constraint(pending_oid_) != nullptr) {
      return 0;
    }
    std::vector<ScanPartition> partitions =
        load_scan_partitions(context_, table, pending_oid_, /*is_divisible=*/true);
    const auto first = std::ranges::find_if_not(partitions, &ScanPartition::is_finished);
    if (first == partitions.end()) {
      return 0;
    }
    auto last = first;
    while (last + 1 != partitions.end() && last[1].next_key == last->end_key) {
      ++last;
    }
    RangeSplitter splitter = make_range_splitter(context_, {first->next_key, last->end_key});
    if (splitter.get_remaining_size() < min_sorted_input_size) {
      return 0;
    }
    // A small first step stores progress, or meets a writer, before much work depends on it.
    const RangeSplitter::Part part = splitter.take_part(input_size);
    const std::size_t batch_size = BulkInserter(transaction).get_batch_size();
    const std::size_t max_output_size = 4 * batch_size;
    const std::optional<std::size_t> output_size = try_sorted_step(
        context_, table, pending_oid_, part.get_range(), max_output_size, *progress_);
    if (!output_size) {
      return 0;
    }
    // These rows are stored more densely than those before them.
    if (*output_size > max_output_size) {
      return input_size > first_sorted_input_size ? input_size / max_growth_factor : 0;
    }
    for (auto partition = first; partition <= last && partition->next_key < part.end; ++partition) {
      partition->next_key = std::min(part.end, partition->end_key);
      write_scan_partition(transaction, pending_oid_, partition - partitions.begin(), *partition);
    }
    return std::min({input_size * batch_size / (*output_size + 1), input_size * max_growth_factor,
                     max_input_size});
  }

  void run_workers(std::span<const std::size_t> indexes) {
    SchemaService& service = session_.get_service();
    const EvaluationContext evaluation = *context_.evaluation;
    const WorkerOrigin origin(context_);
    const auto run_worker = [&](std::size_t task_index, const BackgroundTasks& tasks) {
      WorkerClient client(tasks);
      StandaloneContext worker(service, [&] { tasks.check_cancellation(); }, origin);
      OnlineChange change(worker.context, table_oid_, pending_oid_, worker.memory.get(), &client);
      change.lock_timeout_ = lock_timeout_;
      change.progress_ = progress_;
      change.scan_partition(indexes[task_index]);
    };
    const AllocationReset allocations;
    try {
      // A slow expression yields rarely, so half of the threads stay free for other work.
      run_background_tasks(indexes.size(), lane_count_, run_worker, evaluation.check_interrupts,
                           std::max<std::size_t>(get_background_thread_count() / 2, 1));
    } catch (const SqlError& error) {
      // Wide rows may fit one at a time. The partitions have stored their positions.
      if (error.sqlstate != SqlState::out_of_memory || std::exchange(lane_count_, 1) == 1) {
        throw;
      }
    }
  }

  // Returns once the partition is finished or outdated, or the change is no longer pending.
  void scan_partition(std::size_t index) {
    for (bool has_rows = true; has_rows && state_ == State::pending;) {
      try_step([&](const Relation& table) {
        auto partition = read_scan_partition(*context_.transaction, table, pending_oid_, index);
        has_rows = partition && !partition->is_finished();
        if (has_rows) {
          scan_next_rows(table, index, *partition);
        }
      });
    }
  }

  void scan_next_rows(const Relation& table, std::size_t index, ScanPartition& partition) {
    const bool is_build = table.find_constraint(pending_oid_) == nullptr;
    const ScanStep step{.keys = KeyRange{partition.next_key, partition.end_key},
                        .is_online = true,
                        .max_row_count = is_build
                                             ? std::min(step_row_count_, max_build_step_row_count)
                                             : step_row_count_,
                        .skips_existing_entries = has_conflicted_,
                        .progress = progress_.get()};
    partition.next_key =
        process_existing_rows(context_, table, pending_oid_, step).value_or(partition.end_key);
    write_scan_partition(*context_.transaction, pending_oid_, index, partition);
  }

  StatementContext& context_;
  RequestMemory* memory_;
  TransactionClient* client_;
  SessionLocks* block_locks_;
  Duration lock_timeout_ = client_ != nullptr ? client_->get_lock_timeout() : Duration::zero();
  SchemaSession& session_;
  Oid table_oid_;
  Oid pending_oid_;
  State state_ = State::pending;
  std::size_t lane_count_ = lanes_per_thread * get_background_thread_count();
  // Shared with the workers.
  std::shared_ptr<Progress> progress_;
  std::size_t step_row_count_ = max_build_step_row_count / 4;
  bool has_conflicted_ = false;
  bool has_lost_header_ = false;
  bool is_index_build_ = false;
  // The change of an ancestor completes or removes it.
  bool is_part_ = false;
  bool is_step_sorted_ = false;
  // A completed NOT NULL constraint leaves only its column's flag.
  std::optional<ColumnIndex> not_null_column_;
};

bool can_change_online(DdlContext& ddl, const Relation& table) {
  return ddl.allows_online_change &&
         std::ranges::any_of(list_partition_tree(ddl.catalog, table), [&](const Relation* member) {
           return measure_table(ddl.context, *member, 0) > 0;
         });
}

void schedule_online_change(DdlContext& ddl, Oid table_oid, Oid pending_oid) {
  Transaction& transaction = *ddl.context.transaction;
  const auto has_check = [](const Relation* member) {
    return std::ranges::count(member->constraints, ConstraintKind::check, &Constraint::kind) > 0;
  };
  if (transaction.get_cluster_version() >= ClusterVersion::v6 &&
      std::ranges::any_of(list_partition_tree(ddl.catalog, ddl.catalog.get_relation(table_oid)),
                          has_check)) {
    store_change_settings(transaction, pending_oid, ddl.context.evaluation->settings);
  }
  TransactionClient* const client = transaction.get_client();
  SchemaSession::from_context(ddl.context).add_post_commit_task([=](StatementContext& context) {
    try {
      run_online_change(context, table_oid, pending_oid, nullptr, client);
    } catch (const CommitOutcomeUnknownError&) {
      throw;
    } catch (const TransactionError& error) {
      if (!is_node_failure(error, client)) {
        throw;
      }
      // The statement has committed, so no error may claim that nothing was written.
      throw CommitOutcomeUnknownError();
    }
  });
}

// A ColumnRewrite does not record IntervalStyle.
bool may_print_iso_interval(const ResolvedExpression& expression, const StatementContext& context) {
  return context.evaluation->settings.prints_iso_intervals &&
         contains_node(expression, [](const ResolvedExpression& node, std::size_t) {
           return node.type.is(types::interval) || node.type.is(get_array_type(types::interval));
         });
}

// Nor does it record DateStyle or the settings of text search.
bool may_read_unrecorded_setting(const ResolvedExpression& expression, const Relation& table,
                                 StatementContext& context) {
  return context.evaluation->settings.has_custom_text_settings() &&
         lower_standalone_expression(expression, &table, context).volatility !=
             Volatility::immutable;
}

// Whether the mirror can maintain and check everything that involves the column.
bool can_mirror_column(StatementContext& context, const Relation& table, ColumnIndex position) {
  const auto prevents_by_index = [&](const Index& index) {
    return index.is_unique && std::ranges::count(index.keys, position, &IndexKey::column) != 0;
  };
  const auto prevents_by_constraint = [&](const Constraint& constraint) {
    return std::ranges::count(constraint.columns, position) != 0 &&
           (constraint.kind == ConstraintKind::foreign_key ||
            !is_self_contained(constraint, table, context));
  };
  return std::ranges::none_of(table.indexes, prevents_by_index) &&
         std::ranges::none_of(table.constraints, prevents_by_constraint) &&
         !(table.expiry && table.expiry->column == position);
}

bool can_rewrite_online(DdlContext& ddl, const ColumnRewriteRequest& request) {
  const Relation& table = request.table;
  const ResolvedExpression& expression = *request.expression;
  return table.list_pending_oids().empty() &&
         can_mirror_column(ddl.context, table, request.position) && is_self_contained(expression) &&
         !may_read_unrecorded_setting(expression, table, ddl.context) &&
         !may_print_iso_interval(expression, ddl.context) &&
         list_row_type_indexes(ddl.editor, table).empty();
}

void start_column_rewrites(DdlContext& ddl, std::span<const ColumnRewriteRequest> requests) {
  const EvaluationContext& evaluation = *ddl.context.evaluation;
  for (const auto& [table, position, column, expression] : requests) {
    ddl.check_limits();
    Relation new_table = table;
    new_table.column_rewrite = {.oid = ddl.editor.allocate_oid(),
                                .position = position,
                                .column = column,
                                .expression = store_expression(*expression, table, ddl.context),
                                .time_zone_name = evaluation.settings.time_zone.get_name(),
                                .statement_time = evaluation.statement_time,
                                .extra_float_digits = evaluation.settings.extra_float_digits};
    allocate_next_storage(ddl.editor, new_table);
    ddl.editor.put_descriptor(std::move(new_table));
  }
  const Relation& root = ddl.catalog.get_relation(requests[0].table.oid);
  schedule_online_change(ddl, root.oid, root.column_rewrite->oid);
}

// Changes no value.
void start_plain_rewrite(DdlContext& ddl, const Relation& table, ColumnIndex position) {
  const Column& column = table.columns[position];
  const ColumnRewriteRequest request{table, position, column,
                                     make_resolved_column(table_range, position, column.type)};
  start_column_rewrites(ddl, {&request, 1});
}

}  // namespace

bool try_rewrite_column_online(DdlContext& ddl, std::span<const ColumnRewriteRequest> requests) {
  if (!can_change_online(ddl, requests[0].table) ||
      !std::ranges::all_of(requests, [&](const ColumnRewriteRequest& request) {
        return can_rewrite_online(ddl, request);
      })) {
    return false;
  }
  start_column_rewrites(ddl, requests);
  return true;
}

bool try_set_deadlines_online(DdlContext& ddl, const Relation& table, PendingExpiry pending) {
  if (!can_change_online(ddl, table) || !table.list_pending_oids().empty()) {
    return false;
  }
  const ColumnIndex position = pending.expiry.column.value();
  Relation new_table = table;
  new_table.pending_expiry = std::move(pending);
  start_plain_rewrite(ddl, new_table, position);
  return true;
}

void rewrite_rows_online(DdlContext& ddl, const Relation& table) {
  if (!table.list_pending_oids().empty()) {
    throw SqlError(SqlState::lock_not_available,
                   fmt::format("could not obtain lock on relation \"{}\"", table.name))
        .with_detail("An online schema change of the table is in progress.");
  }
  if (!table.partitioning && can_change_online(ddl, table)) {
    // Every table has this column.
    start_plain_rewrite(ddl, table, table.get_clustered_index().keys[0].column.value());
  }
}

void complete_pending_change(DdlContext& ddl, Oid table_oid, Oid pending_oid) {
  const Relation& table = ddl.catalog.get_relation(table_oid);
  const bool is_part = is_inherited_change(ddl.catalog, table, pending_oid);
  if (is_part || can_change_online(ddl, table)) {
    // One copy then both checks a primary key and clusters the table by it.
    if (table.has_pending_primary_key() && table.list_pending_oids().size() == 1) {
      ddl.editor.edit_relation(
          table_oid, [&](Relation& edited) { allocate_next_storage(ddl.editor, edited); });
    }
    if (!is_part) {
      schedule_online_change(ddl, table_oid, pending_oid);
    }
  } else if (can_rewrite_for_index(ddl.context, table, pending_oid)) {
    cluster_by_primary_key(ddl.editor, ddl.context, table);
  } else {
    std::ignore = process_existing_rows(ddl.context, table, pending_oid, {});
    // ChangeSupervisor carries out a reclustering that this starts.
    store_completed_change(ddl.editor, table_oid, pending_oid);
  }
}

void await_pending_index(DdlContext& ddl, Oid class_oid) {
  const Relation* table = ddl.catalog.find_table_of_index(class_oid);
  if (table == nullptr || table->find_index(class_oid)->is_ready) {
    return;
  }
  const std::string& name = table->find_index(class_oid)->name;
  if (!ddl.allows_online_change) {
    throw SqlError(SqlState::lock_not_available,
                   fmt::format("could not obtain lock on relation \"{}\"", table->name))
        .with_detail(fmt::format("Its index \"{}\" is being built.", name));
  }
  SchemaSession::from_context(ddl.context)
      .add_post_commit_task([table_oid = table->oid, class_oid, name](StatementContext& context) {
        if (!OnlineChange(context, table_oid, class_oid, nullptr).wait_for_completion()) {
          throw_sql_error(SqlState::serialization_failure,
                          "index \"{}\" was removed before its concurrent build was complete",
                          name);
        }
      });
}

void remove_online_change(StatementContext& context, Oid table_oid, Oid pending_oid) {
  OnlineChange(context, table_oid, pending_oid).remove_change();
}

void run_online_change(StatementContext& context, Oid table_oid, Oid pending_oid,
                       RequestMemory* memory, TransactionClient* client,
                       SessionLocks* block_locks) {
  OnlineChange(context, table_oid, pending_oid, memory, client, block_locks).run_to_completion();
  const Relation* table = context.catalog->find_relation(table_oid);
  if (table != nullptr && is_pending(*table, table_oid)) {
    // The statement has succeeded however this ends: a reclustering changes no result.
    try {
      OnlineChange(context, table_oid, table_oid, memory, client).run_to_completion();
    } catch (const std::exception& error) {
      spdlog::warn("reclustering was interrupted table_oid={} error={:?}", table_oid,
                   format_logged_error(error));
    }
  }
}

}  // namespace quorate::sql
