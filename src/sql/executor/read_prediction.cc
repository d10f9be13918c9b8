#include "sql/executor/read_prediction.h"

#include <algorithm>

#include "sql/catalog/privileges.h"
#include "sql/planner/plan_body.h"
#include "sql/table/row_codec.h"
#include "transaction/transaction.h"

namespace quorate::sql {
namespace {

// A deeper plan spends its time elsewhere.
constexpr std::uint32_t max_visited_depth = 16;

class ReadPredictor {
 public:
  ReadPredictor(absl::FunctionRef<Value(std::size_t)> get_parameter,
                std::vector<PredictedRead>& reads)
      : get_parameter_(get_parameter), reads_(reads) {}

  // With `is_limited`, a LIMIT may end the node early.
  void visit_node(const PlanNode& node, bool is_limited) {
    if (const auto* scan = node.find_details<ScanNode>()) {
      visit_scan(*scan, is_limited);
    } else if (const auto* modify = node.find_details<ModifyNode>();
               modify != nullptr && modify->command == CommandKind::insert &&
               !modify->table->partitioning) {
      visit_insert(*modify, node.children[0]->find_details<ValuesNode>());
    }
    is_limited = node.find_details<LimitNode>() != nullptr ||
                 (is_limited && node.find_details<SortNode>() == nullptr);
    for (const PlanNodePtr& child : node.children) {
      visit_node(*child, is_limited);
    }
  }

 private:
  [[nodiscard]] std::size_t limit_to_capacity(std::size_t read_count) const {
    return std::min(read_count, max_predicted_read_count - reads_.size());
  }

  // NULL if the value is unknown.
  [[nodiscard]] Value predict_value(const ExpressionPtr& expression) const {
    if (expression == nullptr) {
      return {};
    }
    switch (expression->kind) {
      case ExpressionKind::constant:
        return expression->value;
      case ExpressionKind::parameter:
        return get_parameter_(expression->index);
      case ExpressionKind::slot: {
        const auto slot = std::ranges::find(row_slots_, expression->index);
        return slot != row_slots_.end() ? predict_value(row_[slot - row_slots_.begin()]) : Value();
      }
      case ExpressionKind::cast: {
        // Most casts of these kinds only check a range or a length.
        const Value value = predict_value(expression->arguments[0]);
        return value.get_kind() == ValueKind::integer || value.get_kind() == ValueKind::string
                   ? value
                   : Value();
      }
      default:
        return {};
    }
  }

  void add_read(const Index& index, std::size_t key_count, bool is_backward,
                absl::FunctionRef<Value(std::size_t key_index)> get_key_value) {
    std::string key = make_storage_prefix(index.storage_id);
    for (std::size_t key_index = 0; key_index < key_count; ++key_index) {
      const Value value = get_key_value(key_index);
      if (value.is_null() || key.size() + value.get_heap_size() > max_predicted_key_size) {
        return;
      }
      append_key(key, value, index.keys[key_index].order);
    }
    if (reads_.size() < max_predicted_read_count) {
      const bool is_single_key = index.is_unique && key_count == index.keys.size();
      std::string range_end = is_single_key ? "" : get_prefix_end(key);
      reads_.push_back({std::move(key), std::move(range_end),
                        is_backward ? ScanDirection::reverse : ScanDirection::forward});
    }
  }

  void visit_scan(const ScanNode& scan, bool is_limited) {
    if (scan.key_prefix.empty() || scan.key_prefix.size() > scan.index->index->keys.size() ||
        scan.lower_bound.expression != nullptr || scan.upper_bound.expression != nullptr) {
      return;
    }
    const auto add_seek = [&](const Value& element) {
      add_read(*scan.index->index, scan.key_prefix.size(), scan.is_backward,
               [&](std::size_t key_index) {
                 const ExpressionPtr& expression = scan.key_prefix[key_index].expression;
                 return expression != nullptr ? predict_value(expression) : element;
               });
    };
    if (scan.key_set == nullptr) {
      add_seek({});
    } else if (!is_limited) {
      visit_elements(scan.key_set, add_seek);
    }
  }

  void visit_elements(const ExpressionPtr& array, absl::FunctionRef<void(const Value&)> visit) {
    if (array->kind == ExpressionKind::cast) {
      visit_elements(array->arguments[0], visit);
    } else if (array->kind == ExpressionKind::array_constructor) {
      const std::span elements(array->arguments);
      for (const ExpressionPtr& element : elements.first(limit_to_capacity(elements.size()))) {
        visit(predict_value(element));
      }
    } else if (const Value value = predict_value(array); value.get_kind() == ValueKind::array) {
      const std::span elements = value.get_elements();
      std::ranges::for_each(elements.first(limit_to_capacity(elements.size())), visit);
    }
  }

  // The checks of uniqueness. `values` may be null.
  void visit_insert(const ModifyNode& modify, const ValuesNode* values) {
    const std::size_t row_count = limit_to_capacity(values != nullptr ? values->rows.size() : 1);
    for (std::size_t row_index = 0; row_index < row_count; ++row_index) {
      if (values != nullptr) {
        row_slots_ = values->slots;
        row_ = values->rows[row_index];
      }
      for (const Index& index : modify.table->indexes) {
        if (index.is_unique) {
          add_read(index, index.keys.size(), /*is_backward=*/false, [&](std::size_t key_index) {
            const std::optional<ColumnIndex> column = index.keys[key_index].column;
            return column ? predict_value(modify.actions.front().values[*column]) : Value();
          });
        }
      }
    }
    row_slots_ = {};
  }

  static constexpr std::size_t max_predicted_key_size = 256;

  absl::FunctionRef<Value(std::size_t)> get_parameter_;
  std::vector<PredictedRead>& reads_;
  // The current row of a VALUES list.
  std::span<const Slot> row_slots_;
  std::span<const ExpressionPtr> row_;
};

}  // namespace

void predict_reads(const Plan& plan, Oid role_oid,
                   absl::FunctionRef<Value(std::size_t index)> get_parameter,
                   std::vector<PredictedRead>& reads) {
  const PlanBody& body = *plan.body;
  // The duration of a read shows whether its key exists.
  const auto is_granted = [&](const RequiredPrivilege& required) {
    return has_privilege(*body.catalog, required.role_oid != 0 ? required.role_oid : role_oid,
                         required.relation->access, required.privilege);
  };
  if (!body.explain && body.root->depth <= max_visited_depth &&
      std::ranges::all_of(body.required_privileges, is_granted)) {
    ReadPredictor(get_parameter, reads).visit_node(*body.root, /*is_limited=*/false);
  }
}

}  // namespace quorate::sql
