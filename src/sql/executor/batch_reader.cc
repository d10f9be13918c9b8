#include "sql/executor/batch_reader.h"

#include <algorithm>

#include "sql/planner/predicates.h"

namespace quorate::sql {
namespace {

constexpr std::size_t max_batch_row_count = 128;
constexpr std::size_t max_batch_value_count = 2048;
constexpr std::size_t max_batch_size = std::size_t{128} << 10U;

// Its operators read the instance's slots.
bool has_subquery(const NodeDetails& details) {
  bool is_found = false;
  visit_node_expressions(details, [&](const ExpressionPtr& expression) {
    is_found |= contains_subquery(*expression);
  });
  return is_found;
}

}  // namespace

BatchReader::BatchReader(const PlanNode& node, Operator& input,
                         const PartialAggregation& aggregation, PlanInstance& instance)
    : node_(node),
      input_(input),
      aggregation_(aggregation),
      instance_(instance),
      frame_(instance.frame) {
  if (has_subquery(*aggregation.aggregate) || has_subquery(ProjectNode{aggregation.assignments})) {
    all_rows_ = {instance.frame.slots};
    return;
  }
  const std::size_t slot_count = instance.get_body().slot_names.size();
  all_rows_.resize(
      std::clamp<std::size_t>(max_batch_value_count / slot_count, 1, max_batch_row_count));
  values_.reserve(all_rows_.size() * slot_count);
  for (Value*& row : all_rows_) {
    row = &*values_.insert(values_.end(), frame_.slots, frame_.slots + slot_count);
  }
  if (try_collect_steps(node)) {
    cursor_.emplace(*scan_->layout);
  }
}

bool BatchReader::try_collect_steps(const PlanNode& node) {
  for (const PlanNode* step = &node; !has_subquery(step->details); step = step->children[0].get()) {
    steps_.insert(steps_.begin(), step);
    scan_ = step->find_details<ScanNode>();
    if (scan_ != nullptr) {
      return scan_->layout->is_covering() && step->children.empty();
    }
    if (step->find_details<FilterNode>() == nullptr &&
        step->find_details<ProjectNode>() == nullptr) {
      break;
    }
  }
  return false;
}

void BatchReader::open(KeyRange keys) {
  is_exhausted_ = false;
  if (cursor_) {
    cursor_->seek_keys(*instance_.get_context().transaction, keys, get_scan_direction(*scan_),
                       *scan_->layout);
  } else {
    input_.open();
  }
}

[[gnu::always_inline]] inline std::optional<std::size_t> BatchReader::read_row(Value* slots) {
  if (cursor_) {
    const TableReference& table = *scan_->table;
    return cursor_->read_next_entry({slots + table.first_slot, table.relation->columns.size()})
               ? std::optional(cursor_->get_entry_size() + cursor_->get_external_size())
               : std::nullopt;
  }
  if (!input_.next()) {
    return std::nullopt;
  }
  std::size_t size = 0;
  for (const Slot slot : node_.output_slots) {
    const Value& value = instance_.frame.slots[slot];
    size += value.get_heap_size();
    slots[slot] = value;
  }
  return size;
}

[[gnu::flatten]] std::span<Value* const> BatchReader::read_batch() {
  for (batch_.clear(); batch_.empty() && !is_exhausted_;) {
    auto end = all_rows_.begin();
    for (std::size_t size = 0; end != all_rows_.end() && size < max_batch_size; ++end) {
      const std::optional<std::size_t> row_size = read_row(*end);
      if (!row_size) {
        is_exhausted_ = true;
        break;
      }
      size += *row_size;
    }
    batch_.assign(all_rows_.begin(), end);
    if (!cursor_) {
      break;
    }
    instance_.storage_work += batch_.size();
    instance_.get_context().check_interrupts(static_cast<std::uint32_t>(batch_.size()));
    for (const PlanNode* step : steps_) {
      if (const auto* filter = step->find_details<FilterNode>()) {
        apply_conditions(filter->conditions);
      } else if (const auto* projection = step->find_details<ProjectNode>()) {
        apply_assignments(projection->assignments);
      } else {
        apply_conditions(scan_->entry_conditions);
      }
      if (!instance_.statistics.empty()) {
        instance_.statistics[step].row_count += batch_.size();
      }
    }
  }
  apply_assignments(aggregation_.assignments);
  return batch_;
}

void BatchReader::apply_conditions(const ExpressionList& conditions) {
  for (const ExpressionPtr& condition : conditions) {
    std::size_t kept_count = 0;
    for (Value* row : batch_) {
      frame_.slots = batch_[kept_count] = row;
      kept_count += test_condition(*condition, frame_) ? 1 : 0;
    }
    batch_.resize(kept_count);
  }
}

void BatchReader::apply_assignments(const std::vector<Assignment>& assignments) {
  for (const Assignment& assignment : assignments) {
    for (Value* row : batch_) {
      frame_.slots = row;
      row[assignment.slot] = evaluate_expression(*assignment.expression, frame_);
    }
  }
}

}  // namespace quorate::sql
