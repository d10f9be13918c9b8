#include "sql/executor/operator.h"
#include "sql/executor/plan_instance.h"
#include "sql/table/triggers.h"

namespace quorate::sql {
namespace {

// Passes the rows of a statement to the INSTEAD OF triggers of a view.
class ViewModifyOperator final : public Operator {
 public:
  ViewModifyOperator(const PlanNode& node, PlanInstance& plan_instance)
      : Operator(plan_instance),
        modify_(std::get<ModifyNode>(node.details)),
        input_(plan_instance.create_operator(*node.children[0])) {
    const std::size_t column_count = modify_.table->columns.size();
    if (modify_.command != CommandKind::insert) {
      old_row_ = {frame.slots + modify_.old_row_slot, column_count};
    }
    if (modify_.command != CommandKind::remove) {
      new_row_ = {frame.slots + modify_.new_row_slot, column_count};
    }
  }

  void open() override {
    get_triggers().begin_operation(modify_.view_triggers, get_trigger_event(modify_.command));
    input_.open();
  }

  bool next() override {
    const ExpressionList& values = modify_.actions[0].values;
    while (input_.next()) {
      for (std::size_t column = 0; column < new_row_.size(); ++column) {
        new_row_[column] = values[column] != nullptr ? evaluate_expression(*values[column], frame)
                                                     : old_row_[column];
      }
      if (get_triggers().fire_row_triggers(TriggerTiming::instead_of,
                                           {*modify_.table, {}, old_row_, new_row_})) {
        instance.modified_row_count +=
            instance.get_body().root->find_details<ModifyNode>() == &modify_ ? 1 : 0;
        has_changed_row_ = true;
        return true;
      }
    }
    instance.get_context().needs_read_validation |= !has_changed_row_;
    instance.modifications.end_operation(modify_.table->oid, get_trigger_event(modify_.command), {},
                                         instance.get_context());
    return false;
  }

  void reset() override { has_changed_row_ = false; }

 private:
  StatementTriggers& get_triggers() {
    return instance.modifications.get_triggers(instance.get_context());
  }

  const ModifyNode& modify_;
  Operator& input_;
  std::span<Value> old_row_;
  std::span<Value> new_row_;
  bool has_changed_row_ = false;
};

}  // namespace

OperatorPtr make_view_modify_operator(const PlanNode& node, PlanInstance& instance) {
  return std::make_unique<ViewModifyOperator>(node, instance);
}

}  // namespace quorate::sql
