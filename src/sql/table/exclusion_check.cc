#include "sql/table/exclusion_check.h"

#include <algorithm>

#include "sql/functions/registry.h"
#include "sql/table/violations.h"
#include "sql/types/range.h"
#include "transaction/locks/transaction_locks.h"

namespace quorate::sql {

ExclusionCheck::ExclusionCheck(const Relation& table, const Index& index, StatementContext& context)
    : table_(&table), encoder_(table, index, context), decoder_(table, encoder_.get_columns()) {
  for (const auto& [key_index, name] : index.exclusion_elements) {
    const Type type = index.keys[key_index].type.get_base_type();
    if (name == "=") {
      ++equality_count_;
      continue;
    }
    operators_.push_back(context.functions->resolve_operator(name, std::array{type, type}));
    checks_only_neighbors_ = operators_.size() == 1 && name == "&&" &&
                             get_descriptor(type).category == TypeCategory::range &&
                             !is_multirange_type(type);
  }
}

std::optional<std::string> ExclusionCheck::encode_group_key(std::span<const Value> row,
                                                            EvaluationContext& context) const {
  std::string key;
  if (encoder_.encode_key(key, row, {}, context) == EntryKind::absent) {
    return std::nullopt;
  }
  std::string_view remainder = strip_storage_prefix(key);
  for (std::size_t key_index = 0; key_index < get_index().keys.size(); ++key_index) {
    if (encoder_.evaluate_key(key_index, row, context).is_null()) {
      return std::nullopt;
    }
    if (key_index < equality_count_) {
      skip_key(remainder, {});
    }
  }
  key.resize(key.size() - remainder.size());
  return key;
}

bool ExclusionCheck::are_conflicting(std::span<const Value> row, std::span<const Value> other_row,
                                     EvaluationContext& context) const {
  for (std::size_t key_index = equality_count_; const ResolvedFunction& function : operators_) {
    const std::array operands{encoder_.evaluate_key(key_index, row, context),
                              encoder_.evaluate_key(key_index, other_row, context)};
    if (operands[1].is_null() ||
        !function.definition->scalar_function({operands, function, context}).is_true()) {
      return false;
    }
    ++key_index;
  }
  return true;
}

std::optional<Row> ExclusionCheck::find_conflicting_row(std::span<const Value> row,
                                                        std::string_view own_row_key,
                                                        StatementContext& context) const {
  const std::optional<std::string> group_key = encode_group_key(row, *context.evaluation);
  if (!group_key) {
    return std::nullopt;
  }
  TransactionLocks& locks = context.transaction->get_locks();
  // COPY has no view. It locks all its groups at its end, with one request.
  const bool locks_group = locks.is_locking_run() && context.transaction->is_in_query();
  const std::uint64_t lock_position = locks.get_position();
  std::string row_key;
  std::optional<Row> other_row;
  do {
    if (locks_group) {
      locks.lock_new_keys({&*group_key, 1}, LockMode::exclusive);
    }
    other_row = search_group(*group_key, row, own_row_key, row_key, context);
    if (other_row && locks_group) {
      locks.release_locks_after(lock_position);
    }
  } while (other_row && locks.wait_for_key_removal(row_key));
  return other_row;
}

std::optional<Row> ExclusionCheck::search_group(const std::string& group_key,
                                                std::span<const Value> row,
                                                std::string_view own_row_key, std::string& row_key,
                                                StatementContext& context) const {
  Transaction& transaction = *context.transaction;
  const std::string group_end = get_prefix_end(group_key);
  const std::string row_prefix = make_storage_prefix(table_->get_clustered_index().storage_id);
  std::string entry_key;
  encoder_.encode_key(entry_key, row, {}, *context.evaluation);
  Row other_row(row.size());
  // No entry from this key on can conflict, whatever other writers do.
  std::string search_end = group_end;
  for (const auto& [range, direction] :
       {std::pair(KeyRange{group_key, entry_key}, ScanDirection::reverse),
        std::pair(KeyRange{entry_key, group_end}, ScanDirection::forward)}) {
    for (Cursor cursor = transaction.scan(range, direction, constraint_read_mode); cursor.next();) {
      context.check_interrupts();
      row_key = row_prefix +
                std::string(get_clustered_key(get_index(), cursor.get_key(), cursor.get_value()));
      if (row_key == own_row_key ||
          !decoder_.read_row(transaction, row_key, {ReadIntent::uncertified, Visibility::latest},
                             other_row)) {
        continue;
      }
      if (are_conflicting(row, other_row, *context.evaluation)) {
        return other_row;
      }
      if (checks_only_neighbors_) {
        if (direction == ScanDirection::forward) {
          search_end = cursor.get_key();
        }
        break;
      }
    }
  }
  if (WriteDependencies* dependencies = transaction.get_locks().find_write_dependencies()) {
    // A range that reaches past its successor in the index overlaps that too.
    if (checks_only_neighbors_) {
      dependencies->add_predecessor_search({group_key, entry_key});
    }
    dependencies->add_guarded_search({checks_only_neighbors_ ? entry_key : group_key, search_end});
  }
  return std::nullopt;
}

void ExclusionCheck::require_no_conflict(std::span<const Value> row,
                                         StatementContext& context) const {
  std::string row_key;
  encode_row_key(row_key, *table_, row);
  if (const std::optional<Row> other_row = find_conflicting_row(row, row_key, context)) {
    const std::string& name = get_index().name;
    throw_violation(
        context, *table_,
        {.sqlstate = SqlState::exclusion_violation,
         .message = fmt::format("conflicting key value violates exclusion constraint \"{}\"", name),
         .detail = fmt::format("Key {} conflicts with existing key {}.",
                               encoder_.describe_key(row, *context.evaluation),
                               encoder_.describe_key(*other_row, *context.evaluation)),
         .constraint_name = name});
  }
}

void ExclusionCheck::check_change(std::span<const Value> old_row, std::span<const Value> new_row,
                                  StatementContext& context) const {
  // An update may extend the life of a row that a concurrent writer takes for expired.
  if (!old_row.empty() && !table_->expiry && !encoder_.is_affected(old_row, new_row)) {
    return;
  }
  if (const std::optional<std::string> group_key = encode_group_key(new_row, *context.evaluation)) {
    require_no_conflict(new_row, context);
    // No entry has this key, since each ends with its row's.
    context.transaction->remove(*group_key);
  }
}

}  // namespace quorate::sql
