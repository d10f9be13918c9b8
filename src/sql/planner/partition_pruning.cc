#include "sql/planner/partition_pruning.h"

#include <algorithm>

#include "sql/planner/optimizer.h"
#include "sql/planner/predicates.h"
#include "sql/table/partition_reads.h"
#include "sql/table/partitions.h"

namespace quorate::sql {

// Evaluates conditions for one partitioned table.
class PartitionPruner::Selection {
 public:
  // The OIDs of partitions, in any order and possibly repeated or zero. Nullopt stands for all.
  using Partitions = std::optional<std::vector<Oid>>;

  Selection(const PartitionScheme& scheme, std::span<const Value* const> operands)
      : scheme_(scheme), operands_(operands) {}

  [[nodiscard]] Partitions select_partitions(const Conjunction& conjunction) const {
    Partitions result = select_by_terms(conjunction.terms, {});
    for (const std::vector<Conjunction>& alternatives : conjunction.disjunctions) {
      Partitions matches = std::vector<Oid>();
      for (const Conjunction& alternative : alternatives) {
        add_partitions(matches, select_partitions(alternative));
      }
      if (!result) {
        result = std::move(matches);
      } else if (matches) {
        std::ranges::sort(*matches);
        std::erase_if(*result, [&](Oid oid) { return !std::ranges::binary_search(*matches, oid); });
      }
    }
    return result;
  }

 private:
  static void add_partitions(Partitions& result, const Partitions& others) {
    if (result && others) {
      result->insert(result->end(), others->begin(), others->end());
    } else {
      result.reset();
    }
  }

  // `prefix` has the values of the leading keys.
  [[nodiscard]] Partitions select_by_terms(const std::vector<Term>& terms, Row prefix,
                                           bool allows_array = true) const {
    const std::size_t key_index = prefix.size();
    if (key_index == scheme_.keys.size()) {
      return std::vector{find_partition(scheme_, prefix)};
    }
    const Value* array = nullptr;
    for (const Term& term : terms) {
      const Value* operand = term.operand_index ? operands_[*term.operand_index] : nullptr;
      if (operand != nullptr && operand->is_null()) {
        return std::vector<Oid>();
      }
      if (term.key_index != key_index || term.comparison != Comparison::equal ||
          (term.operand_index && operand == nullptr)) {
        continue;
      }
      if (!term.is_array) {
        prefix.push_back(operand != nullptr ? *operand : Value());
        return select_by_terms(terms, std::move(prefix), allows_array);
      }
      array = operand;
    }
    if (array == nullptr || !allows_array) {
      return scheme_.strategy == PartitionStrategy::hash ? Partitions()
                                                         : select_by_range(terms, prefix);
    }
    Partitions result = std::vector<Oid>();
    prefix.emplace_back();
    for (const Value& element : array->get_elements()) {
      if (!element.is_null()) {
        prefix.back() = element;
        add_partitions(result, select_by_terms(terms, prefix, /*allows_array=*/false));
      }
    }
    return result;
  }

  [[nodiscard]] std::vector<Oid> select_by_range(const std::vector<Term>& terms,
                                                 const Row& prefix) const {
    std::string encoded_prefix;
    for (const Value& value : prefix) {
      append_partition_key(encoded_prefix, value);
    }
    const std::string first_value_key =
        encoded_prefix + static_cast<char>(BoundValue::Kind::finite);
    const std::string last_value_key =
        encoded_prefix + static_cast<char>(BoundValue::Kind::maximum);
    std::string begin = encoded_prefix;
    std::string end = encoded_prefix + '\xFF';
    bool is_restricted = false;
    for (const Term& term : terms) {
      const Value* operand = term.operand_index ? operands_[*term.operand_index] : nullptr;
      if (term.key_index != prefix.size() || operand == nullptr || term.is_array) {
        continue;
      }
      is_restricted = true;
      std::string key = encoded_prefix;
      append_partition_key(key, *operand);
      const bool is_inclusive = test_comparison(term.comparison, 0);
      begin = std::max(begin, test_comparison(term.comparison, -1) ? first_value_key
                              : is_inclusive                       ? key
                                                                   : get_prefix_end(key));
      end = std::min(end, test_comparison(term.comparison, 1) ? last_value_key
                          : is_inclusive                      ? get_prefix_end(key)
                                                              : key);
    }
    std::vector<Oid> oids;
    // A NULL in any key sends a row to the default partition, wherever the intervals are.
    bool has_gap = !is_restricted || prefix.size() + 1 < scheme_.keys.size() ||
                   std::ranges::any_of(prefix, &Value::is_null);
    for (auto interval = std::ranges::upper_bound(scheme_.intervals, begin, {},
                                                  &PartitionScheme::Interval::end);
         begin < end && interval != scheme_.intervals.end() && interval->begin < end; ++interval) {
      has_gap |= begin < interval->begin;
      begin = interval->end;
      oids.push_back(interval->partition_oid);
    }
    if (has_gap || begin < end) {
      oids.push_back(scheme_.default_partition_oid);
    }
    return oids;
  }

  const PartitionScheme& scheme_;
  std::span<const Value* const> operands_;
};

PartitionPruner::PartitionPruner(std::shared_ptr<const TableReference> table,
                                 const ExpressionList& conditions)
    : table_(std::move(table)) {
  for (const auto& [relation, keys] : table_->partition_levels) {
    level_indexes_.emplace(relation->oid, conjunctions_.size());
    Conjunction& conjunction = conjunctions_.emplace_back();
    for (const ExpressionPtr& condition : conditions) {
      add_condition(conjunction, condition, keys);
    }
  }
  for (const auto& partition : table_->partitions) {
    leaf_indexes_.emplace(partition->relation->oid, leaf_indexes_.size());
  }
}

void PartitionPruner::add_condition(Conjunction& conjunction, const ExpressionPtr& condition,
                                    const ExpressionList& keys) {
  const ExpressionList& arguments = condition->arguments;
  if (condition->kind == ExpressionKind::logical_and) {
    for (const ExpressionPtr& argument : arguments) {
      add_condition(conjunction, argument, keys);
    }
  } else if (condition->kind == ExpressionKind::logical_or) {
    std::vector<Conjunction>& alternatives = conjunction.disjunctions.emplace_back();
    for (const ExpressionPtr& argument : arguments) {
      add_condition(alternatives.emplace_back(), argument, keys);
    }
  }
  const SlotSet row_slots = table_->get_slots();
  for (std::size_t key_index = 0; key_index < keys.size(); ++key_index) {
    const Expression& key = *keys[key_index];
    if (const auto restriction = match_restriction(*condition, key, row_slots)) {
      conjunction.terms.push_back({key_index, restriction->comparison, operands_.size()});
      operands_.push_back(restriction->operand);
    } else if (arguments.empty() || !are_expressions_equal(*arguments[0], key)) {
      continue;
    } else if (condition->kind == ExpressionKind::is_null &&
               get_descriptor(key.type).value_kind != ValueKind::record) {
      conjunction.terms.push_back({key_index});
    } else if (condition->kind == ExpressionKind::any_element &&
               condition->function.definition->comparison == Comparison::equal &&
               !arguments[1]->is_volatile() && !arguments[1]->slots.intersects(row_slots)) {
      conjunction.terms.push_back(
          {key_index, Comparison::equal, operands_.size(), /*is_array=*/true});
      operands_.push_back(arguments[1]);
    }
  }
}

std::vector<std::size_t> PartitionPruner::select_leaves(std::span<const Value* const> operands,
                                                        const PartitionReads* reads) const {
  std::vector<std::size_t> leaf_indexes;
  append_leaves(0, operands, reads, leaf_indexes);
  std::ranges::sort(leaf_indexes);
  return leaf_indexes;
}

void PartitionPruner::append_leaves(std::size_t level_index, std::span<const Value* const> operands,
                                    const PartitionReads* reads,
                                    std::vector<std::size_t>& leaf_indexes) const {
  const Relation& table = *table_->partition_levels[level_index].first;
  const PartitionScheme& scheme = *table.partitioning;
  Selection::Partitions oids =
      Selection(scheme, operands).select_partitions(conjunctions_[level_index]);
  if (!oids) {
    std::ranges::transform(scheme.partitions, std::back_inserter(oids.emplace()),
                           &PartitionScheme::Partition::oid);
    oids->push_back(scheme.default_partition_oid);
  }
  std::ranges::sort(*oids);
  oids->erase(std::ranges::unique(*oids).begin(), oids->end());
  for (const Oid oid : *oids) {
    // A new partition invalidates the default one, which stands for the keys that have no other.
    if (reads != nullptr) {
      oid != 0 ? reads->record_partition(oid) : reads->record_partition_list(table.oid);
    }
    if (const auto leaf = leaf_indexes_.find(oid); leaf != leaf_indexes_.end()) {
      leaf_indexes.push_back(leaf->second);
    } else if (oid != 0) {
      append_leaves(level_indexes_.at(oid), operands, reads, leaf_indexes);
    }
  }
}

// Constants remove partitions from the plan. The other operands select among the rest at each
// start.
PlannedNode Optimizer::optimize_partitioned_scan(const ScanNode& scan, ExpressionList conditions,
                                                 const Request& request) {
  const TableReference& table = *scan.table;
  const auto pruner = std::make_shared<const PartitionPruner>(scan.table, conditions);
  std::vector<const Value*> constants;
  for (const ExpressionPtr& operand : pruner->get_operands()) {
    constants.push_back(operand->is_constant() ? &operand->value : nullptr);
  }
  const std::vector<std::size_t> planned_leaves = pruner->select_leaves(constants);

  const SlotSet slots = table.get_slots();
  SetOperationNode append{.slots = {slots.begin(), slots.end()},
                          .selection_operands = pruner->get_operands()};
  std::vector<PlanNodePtr> children;
  const ExpressionPtr null_value = make_constant({}, types::int8);
  for (const std::size_t leaf_index : planned_leaves) {
    const TableReference& leaf = *table.partitions[leaf_index];
    const auto read_column = [&](ColumnIndex column) {
      return make_slot_reference(leaf.first_slot + column, leaf.relation->columns[column].type);
    };
    ExpressionList& input = append.inputs.emplace_back(append.slots.size(), null_value);
    for (const auto& [root_column, leaf_column] : map_columns(*table.relation, *leaf.relation)) {
      input[root_column] = read_column(leaf_column);
    }
    const auto fields = std::span(input).subspan(table.relation->columns.size());
    fields[PartitionFields::table_oid] =
        make_constant(Value::from_integer(leaf.relation->oid), types::oid);
    if (const Index& clustered_index = leaf.relation->get_clustered_index();
        clustered_index.oid == 0) {
      fields[PartitionFields::row_id] = read_column(*clustered_index.keys[0].column);
    }
    children.push_back(make_node(ScanNode{.table = table.partitions[leaf_index]}));
  }
  append.select_inputs = [pruner, planned_leaves](std::span<const Value> values,
                                                  const PartitionReads& reads) {
    std::vector<const Value*> operands;
    for (const Value& value : values) {
      operands.push_back(&value);
    }
    std::vector<std::size_t> input_indexes;
    for (const std::size_t leaf_index : pruner->select_leaves(operands, &reads)) {
      if (const auto match = std::ranges::equal_range(planned_leaves, leaf_index); !match.empty()) {
        input_indexes.push_back(static_cast<std::size_t>(match.begin() - planned_leaves.begin()));
      }
    }
    return input_indexes;
  };
  PlannedNode result = optimize_set_operation(*make_node(std::move(append), std::move(children)),
                                              std::move(conditions), request);
  result.node->estimate.row_count = std::max(result.node->estimate.row_count, 1.0);
  return result;
}

}  // namespace quorate::sql
