#include "sql/executor/plan_instance.h"
#include "sql/executor/row_recheck.h"
#include "sql/planner/conflict_arbiters.h"
#include "sql/table/change_capture.h"
#include "sql/table/foreign_keys.h"
#include "sql/table/modification_pipeline.h"
#include "sql/table/partition_reads.h"
#include "sql/table/row_locks.h"
#include "sql/table/write_plan.h"
#include "transaction/locks/transaction_locks.h"

namespace quorate::sql {
namespace {

// True for a scan of the target table alone.
bool yields_each_row_once(const PlanNode& node) {
  return node.find_details<ScanNode>() != nullptr ||
         (node.find_details<FilterNode>() != nullptr && yields_each_row_once(*node.children[0]));
}

// Whether `modify` may delete a row, or change a column that a foreign key references.
bool can_remove_referenced_key(const ModifyNode& modify, const Catalog& catalog) {
  if (modify.write_plan != nullptr &&
      modify.write_plan->cause == ModificationCause::key_preserving_statement) {
    return false;
  }
  const auto can_remove_key = [&](const ModifyAction& action) {
    if (action.command != CommandKind::update) {
      return action.command == CommandKind::remove;
    }
    const auto can_change_column = [&](ColumnIndex column) {
      return action.values[column] != nullptr ||
             modify.table->columns[column].generation == ColumnGeneration::stored;
    };
    return std::ranges::any_of(
        list_incoming_foreign_keys(catalog, *modify.table), [&](const ForeignKey& foreign_key) {
          return std::ranges::any_of(foreign_key.referenced_columns, can_change_column);
        });
  };
  return std::ranges::any_of(modify.actions, can_remove_key) ||
         (modify.conflict_action && can_remove_key(*modify.conflict_action));
}

// The tables whose referenced keys a statement may change or delete, also by cascades.
std::vector<Oid> list_changed_tables(const PlanBody& body, const Catalog& catalog) {
  std::vector<Oid> table_oids;
  const auto add_target = [&](const PlanNodePtr& root) {
    const auto* modify = root != nullptr ? root->find_details<ModifyNode>() : nullptr;
    if (modify != nullptr && can_remove_referenced_key(*modify, catalog)) {
      table_oids.push_back(modify->table->oid);
    }
  };
  add_target(body.root);
  for (const auto& table : body.common_tables) {
    add_target(table->root);
  }
  for (std::size_t index = 0; index < table_oids.size(); ++index) {
    for (const Oid child_oid : catalog.get_relation(table_oids[index]).referencing_table_oids) {
      if (std::ranges::count(table_oids, child_oid) == 0) {
        table_oids.push_back(child_oid);
      }
    }
  }
  return table_oids;
}

// Whether each evaluation of `expression` gives a value that no other transaction gets.
bool is_generated_value(const Expression& expression) {
  const auto is_integer = [](Type type) {
    return type.is(types::int2) || type.is(types::int4) || type.is(types::int8);
  };
  if (expression.kind == ExpressionKind::cast) {
    const Expression& operand = *expression.arguments[0];
    return is_integer(expression.type) && is_integer(operand.type) && is_generated_value(operand);
  }
  if (expression.kind != ExpressionKind::function ||
      expression.function.definition->routine_oid != 0) {
    return false;
  }
  const std::string& name = expression.function.definition->name;
  return name == "nextval" || name == "gen_random_uuid" || name == "uuid_generate_v4";
}

std::vector<ColumnIndex> list_generated_columns(const ModifyNode& modify, const PlanNode& input) {
  std::vector<ColumnIndex> columns;
  if (modify.command != CommandKind::insert) {
    return columns;
  }
  // Each row of VALUES may name the default.
  const auto* values = input.find_details<ValuesNode>();
  const auto is_generated = [values](const Expression& value) {
    if (!value.is_slot() || values == nullptr) {
      return is_generated_value(value);
    }
    const auto index = static_cast<std::size_t>(std::ranges::find(values->slots, value.index) -
                                                values->slots.begin());
    return index < values->slots.size() &&
           std::ranges::all_of(
               values->rows,
               [index](const ExpressionList& row) { return is_generated_value(*row[index]); });
  };
  const ExpressionList& row = modify.actions[0].values;
  for (std::size_t column = 0; column < row.size(); ++column) {
    if (row[column] != nullptr && is_generated(*row[column])) {
      columns.push_back(static_cast<ColumnIndex>(column));
    }
  }
  return columns;
}

class ModifyOperator final : public Operator {
 public:
  ModifyOperator(const PlanNode& node, PlanInstance& plan_instance)
      : Operator(plan_instance),
        modify_(std::get<ModifyNode>(node.details)),
        input_node_(*node.children[0]),
        input_(plan_instance.create_operator(*node.children[0])),
        old_row_(frame.slots + modify_.old_row_slot, count_row_slots(*modify_.table)),
        new_row_(frame.slots + modify_.new_row_slot, old_row_.size()),
        is_top_level_(&node == plan_instance.get_body().root.get()),
        has_writing_common_table_(
            std::ranges::any_of(plan_instance.get_body().common_tables, &CommonTable::is_writing)),
        may_repeat_rows_(has_writing_common_table_ || !yields_each_row_once(*node.children[0])) {
    if (modify_.command == CommandKind::update || modify_.command == CommandKind::remove) {
      instance.target_slots.push_back(modify_.old_row_slot);
    }
  }

  void open() override {
    if (!modify_.conflict_target.candidates.empty()) {
      arbiters_ =
          select_arbiters(modify_.conflict_target, instance.get_parameters(), *frame.evaluation);
    }
    pipeline_.emplace(*modify_.write_plan, instance.modifications, instance.get_context());
    if (std::ranges::count(modify_.table->constraints, ConstraintKind::foreign_key,
                           &Constraint::kind) > 0) {
      instance.modifications.changed_parent_oids =
          list_changed_tables(instance.get_body(), *instance.get_context().catalog);
    }
    if (modify_.write_plan->triggers != nullptr || modify_.write_plan->capture != nullptr ||
        modify_.table->partitioning) [[unlikely]] {
      begin_operations();
    }
    if (Transaction& transaction = *instance.get_context().transaction;
        transaction.is_read_committed() && transaction.get_locks().is_generated_insert)
        [[unlikely]] {
      pipeline_->set_generated_columns(list_generated_columns(modify_, input_node_));
    }
    has_changed_row_ = false;
    is_final_run_ = instance.get_context().transaction->get_statement_run() == StatementRun::final;
    source_ = &input_;
    if (is_final_run_ && modify_.command != CommandKind::insert) [[unlikely]] {
      if (!reserver_) {
        reserver_ = std::make_unique<RowReserver>(modify_, input_node_, input_, instance);
      }
      source_ = reserver_.get();
    }
    source_->open();
  }

  bool next() override {
    while (source_->next()) {
      const ModifyAction* action = source_ == &input_ ? find_action() : lock_target_row();
      if (action != nullptr && apply_action(*action)) {
        // The routines that receive the row may rely on the locks of its keys.
        if (is_final_run_ && instance.get_body().calls_routine &&
            (!is_top_level_ || !instance.get_body().outputs.empty())) [[unlikely]] {
          lock_plan_writes(instance.get_context());
        }
        instance.modified_row_count += is_top_level_ ? 1 : 0;
        has_changed_row_ = true;
        return true;
      }
      instance.get_context().needs_read_validation = true;
    }
    instance.get_context().needs_read_validation |= !has_changed_row_;
    pipeline_->end_operations();
    return false;
  }

  void reset() override {
    pipeline_.reset();
    updated_values_.clear();
    if (reserver_) {
      reserver_->reset();
      reloader_.reset();
    }
  }

 private:
  // Null if none applies to the current row.
  const ModifyAction* find_action() {
    const auto action = std::ranges::find_if(
        modify_.actions, [&](const ModifyAction& candidate) { return is_applicable(candidate); });
    return action != modify_.actions.end() ? &*action : nullptr;
  }

  // The same for the row's latest version, which it locks unless the action leaves it alone.
  const ModifyAction* lock_target_row() {
    const ModifyAction* action = find_action();
    if (action == nullptr ||
        (action->command != CommandKind::update && action->command != CommandKind::remove)) {
      return action;
    }
    StatementContext& context = instance.get_context();
    const std::string& key = reserver_->get_row_key();
    context.transaction->get_locks().lock_written_row(key, reserver_->get_lock_mode());
    const RowReloader::Result result = reloader_.reload_row(context, *modify_.table, key, old_row_);
    if (result == RowReloader::Result::unchanged) {
      return action;
    }
    if (result == RowReloader::Result::overwritten) {
      // Otherwise apply_action() makes that call.
      return may_repeat_rows_ || !pipeline_->is_repeated_row(old_row_) ? action : nullptr;
    }
    if (result == RowReloader::Result::deleted || !recheck_row(modify_.recheck, frame)) {
      reloader_.confirm_skipped_row(*context.transaction);
      if (modify_.command != CommandKind::merge) {
        return nullptr;
      }
      // The source row no longer has a match.
      std::ranges::fill(old_row_, Value());
    }
    return find_action();
  }

  void require_replica_identity(ChangeKind kind) {
    if (modify_.write_plan->capture != nullptr) {
      modify_.write_plan->capture->require_identity(kind);
    }
    if (modify_.table->partitioning &&
        !Catalog(*instance.get_context().catalog, nullptr).get_database().publications.empty()) {
      require_partition_identities(input_node_, kind);
    }
  }

  // Of the target's partitions that `node` will scan, unless other rows select them.
  void require_partition_identities(const PlanNode& node, ChangeKind kind) {
    check_stack_space();
    StatementContext& context = instance.get_context();
    if (const auto* scan = node.find_details<ScanNode>();
        scan != nullptr && scan->table->root_slot == modify_.old_row_slot) {
      require_partition_identity(*scan->table->relation, kind, context);
    }
    const auto* append = node.find_details<SetOperationNode>();
    if (append == nullptr || !append->select_inputs) {
      for (const PlanNodePtr& child : node.children) {
        require_partition_identities(*child, kind);
      }
    } else if (std::ranges::all_of(append->selection_operands, &Expression::is_invariant)) {
      std::vector<Value> operands(append->selection_operands.size());
      evaluate_expressions(append->selection_operands, frame, operands.data());
      for (const std::size_t index :
           append->select_inputs(operands, {context, PartitionReads::Purpose::write})) {
        require_partition_identities(*node.children[index], kind);
      }
    }
  }

  static std::vector<ColumnIndex> list_assigned_columns(const ModifyAction& action) {
    std::vector<ColumnIndex> columns;
    for (std::size_t column = 0; column < action.values.size(); ++column) {
      if (action.values[column] != nullptr) {
        columns.push_back(static_cast<ColumnIndex>(column));
      }
    }
    return columns;
  }

  void begin_operations() {
    for (const CommandKind command :
         {CommandKind::insert, CommandKind::update, CommandKind::remove}) {
      bool is_used = false;
      std::vector<ColumnIndex> columns;
      const auto add_action = [&](const ModifyAction& action) {
        if (action.command == command) {
          is_used = true;
          std::ranges::copy(list_assigned_columns(action), std::back_inserter(columns));
        }
      };
      std::ranges::for_each(modify_.actions, add_action);
      if (modify_.conflict_action) {
        add_action(*modify_.conflict_action);
      }
      if (is_used && command != CommandKind::insert) {
        require_replica_identity(command == CommandKind::update ? ChangeKind::update
                                                                : ChangeKind::remove);
      }
      if (is_used) {
        pipeline_->begin_operation(get_trigger_event(command), columns);
      }
    }
  }

  // Checks the old row now, and has the pipeline check the new one.
  void apply_policies(const ModifyAction& action) {
    require_policies(action.old_row_policies, "target");
    if (modify_.table->has_row_security && !pipeline_->check_policies) {
      pipeline_->check_policies = [this] { require_policies(*new_row_policies_, "new"); };
    }
    new_row_policies_ = &action.new_row_policies;
  }

  void require_policies(const ExpressionList& policies, std::string_view row_name) {
    if (!test_conditions(policies, frame)) {
      throw_sql_error(SqlState::insufficient_privilege,
                      "{} row violates row-level security policy for table \"{}\"", row_name,
                      modify_.table->name);
    }
  }

  bool is_applicable(const ModifyAction& action) {
    return action.condition == nullptr || test_condition(*action.condition, frame);
  }

  // Returns whether a row changed.
  bool apply_action(const ModifyAction& action) {
    if (action.command == CommandKind::select) {
      return false;
    }
    if (modify_.table->has_row_security) [[unlikely]] {
      apply_policies(action);
    }
    if (action.command == CommandKind::insert) {
      compute_row(action, new_row_, {});
      return insert_row();
    }
    if (may_repeat_rows_ && pipeline_->is_repeated_row(old_row_)) {
      if (modify_.command == CommandKind::merge) {
        throw SqlError(SqlState::cardinality_violation,
                       "MERGE command cannot affect row a second time")
            .with_hint("Ensure that not more than one source row matches any one target row.");
      }
      return false;
    }
    if (action.command == CommandKind::remove) {
      return pipeline_->delete_row(old_row_);
    }
    compute_row(action, new_row_, old_row_);
    return update_row();
  }

  bool update_row() {
    // An assignment's subquery may have run a data-modifying WITH query that changed the row.
    if (has_writing_common_table_ && pipeline_->is_repeated_row(old_row_)) {
      return false;
    }
    return pipeline_->update_row(old_row_, new_row_);
  }

  bool insert_row() {
    if (!modify_.conflict_action) {
      return pipeline_->insert_row(new_row_);
    }
    const ModifyAction& action = *modify_.conflict_action;
    const bool updates = action.command == CommandKind::update;
    if (pipeline_->try_insert_row(new_row_, arbiters_, updates ? old_row_ : std::span<Value>())) {
      return true;
    }
    if (!updates || pipeline_->is_row_skipped()) {
      return false;
    }
    if (pipeline_->is_modified_by_statement(old_row_)) {
      throw SqlError(SqlState::cardinality_violation,
                     "ON CONFLICT DO UPDATE command cannot affect row a second time")
          .with_hint(
              "Ensure that no rows proposed for insertion within the same command have duplicate "
              "constrained values.");
    }
    // Before any condition of the statement or of a view reads the row.
    apply_policies(action);
    if (!test_conditions(modify_.conflict_view_conditions, frame)) {
      pipeline_->retain_row(old_row_, list_assigned_columns(action));
      throw SqlError(SqlState::object_not_in_prerequisite_state,
                     "conflicting row is not visible through view");
    }
    if (!is_applicable(action)) {
      pipeline_->retain_row(old_row_, list_assigned_columns(action));
      return false;
    }
    // The assignments read the new row as EXCLUDED, so it is replaced only after all of them.
    updated_values_.resize(new_row_.size());
    compute_row(action, updated_values_, old_row_);
    std::ranges::move(updated_values_, new_row_.begin());
    return update_row();
  }

  // Columns without a value come from `base_row`, or are NULL if it is empty.
  void compute_row(const ModifyAction& action, std::span<Value> row,
                   std::span<const Value> base_row) {
    for (std::size_t column = 0; column < action.values.size(); ++column) {
      if (action.values[column] != nullptr) {
        row[column] = evaluate_expression(*action.values[column], frame);
      } else {
        row[column] = base_row.empty() ? Value() : base_row[column];
      }
    }
  }

  const ModifyNode& modify_;
  std::vector<const Index*> arbiters_ = modify_.conflict_target.arbiters;
  const PlanNode& input_node_;
  Operator& input_;
  std::span<Value> old_row_;
  std::span<Value> new_row_;
  bool is_top_level_;
  bool has_writing_common_table_;
  // The statement may reach a row that it has already changed.
  bool may_repeat_rows_;
  bool has_changed_row_ = false;
  bool is_final_run_ = false;
  // Null until a final run changes existing rows.
  std::unique_ptr<RowReserver> reserver_;
  RowReloader reloader_;
  // One of input_ and reserver_.
  Operator* source_ = nullptr;
  std::optional<ModificationPipeline> pipeline_;
  // Those of the current action.
  const ExpressionList* new_row_policies_ = nullptr;
  std::vector<Value> updated_values_;
};

}  // namespace

OperatorPtr make_modify_operator(const PlanNode& node, PlanInstance& instance) {
  if (std::get<ModifyNode>(node.details).view_triggers != nullptr) {
    return make_view_modify_operator(node, instance);
  }
  return std::make_unique<ModifyOperator>(node, instance);
}

}  // namespace quorate::sql
