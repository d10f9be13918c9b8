#include "sql/subscription/target_table.h"

#include "sql/catalog/published_tables.h"
#include "sql/feed/wire_fields.h"
#include "sql/table/index_entry.h"
#include "sql/types/comparison.h"
#include "transaction/statement_frame.h"

namespace quorate::sql {
namespace {

std::vector<ColumnIndex> list_identity_columns(const SourceTable& source,
                                               const std::vector<ColumnIndex>& columns) {
  std::vector<ColumnIndex> result;
  for (std::size_t index = 0; index < columns.size(); ++index) {
    if (source.key_flags[index]) {
      result.push_back(columns[index]);
    }
  }
  return result;
}

std::vector<ColumnIndex> list_default_columns(const Relation& table,
                                              const std::vector<ColumnIndex>& source_columns) {
  std::vector<ColumnIndex> columns = list_publishable_columns(table);
  std::erase_if(columns,
                [&](ColumnIndex column) { return std::ranges::count(source_columns, column) > 0; });
  return columns;
}

// Prefers a unique index, and then the one with the most keys. Only a whole old row, as with
// `has_full_identity`, identifies its row without a unique one.
const Index* find_search_index(const Relation& table,
                               const std::vector<ColumnIndex>& identity_columns,
                               bool has_full_identity) {
  const Index* best = nullptr;
  for (const Index& index : table.indexes) {
    const bool is_usable = index.is_ready && !index.has_expressions() &&
                           index.exclusion_elements.empty() &&
                           std::ranges::all_of(index.keys, [&](const IndexKey& key) {
                             return std::ranges::count(identity_columns, *key.column) > 0;
                           });
    if (is_usable && index.is_unique) {
      return &index;
    }
    if (is_usable && has_full_identity && index.keys.size() > (best ? best->keys.size() : 0)) {
      best = &index;
    }
  }
  return best;
}

}  // namespace

std::vector<ColumnIndex> resolve_source_columns(const Relation& table,
                                                const std::vector<std::string>& names) {
  std::vector<ColumnIndex> columns;
  for (const std::string& name : names) {
    const std::optional<ColumnIndex> column = table.find_column(name);
    if (!column || table.columns[*column].generation == ColumnGeneration::stored) {
      throw_sql_error(
          SqlState::object_not_in_prerequisite_state,
          R"(logical replication target relation "{}" is missing replicated column "{}")",
          table.name, name);
    }
    columns.push_back(*column);
  }
  return columns;
}

bool has_replica_triggers(const Relation& table) {
  return std::ranges::any_of(table.triggers, [](const Trigger& trigger) {
    return trigger.mode == TriggerMode::replica || trigger.mode == TriggerMode::always;
  });
}

TargetTable::TargetTable(const SourceTable& source, const Relation& table,
                         StatementContext& context, TargetTable* root)
    : source_(source),
      context_(context),
      root_(root),
      table_(table),
      plan_(create_write_plan(table, ModificationCause::copy, context, /*routing_table=*/&table)),
      columns_(resolve_source_columns(table, source.column_names)),
      identity_columns_(list_identity_columns(source, columns_)),
      defaults_(table, list_default_columns(table, columns_), context),
      search_index_(find_search_index(table, identity_columns_, source.has_full_identity)),
      has_full_identity_(source.has_full_identity),
      identity_row_(table.columns.size()),
      old_row_(identity_row_),
      new_row_(identity_row_) {
  if (context.transaction->is_replay() &&
      (has_replica_triggers(table) || plan_->capture != nullptr)) {
    throw_sql_error(SqlState::feature_not_supported, "table \"{}\" has triggers or is published",
                    table.name);
  }
  if (!table.partitioning) {
    cursor_.emplace(layout_.emplace(
        table, search_index_ != nullptr ? *search_index_ : table.get_clustered_index()));
  }
  // As in PostgreSQL, a key of the target then identifies the row, whatever its other columns hold.
  if (has_full_identity_ && search_index_ != nullptr && search_index_->is_unique &&
      std::ranges::all_of(search_index_->keys, [&](const IndexKey& key) {
        return table.columns[*key.column].is_not_null;
      })) {
    std::erase_if(identity_columns_, [&](ColumnIndex column) {
      return std::ranges::count(search_index_->keys, std::optional(column), &IndexKey::column) == 0;
    });
  }
}

void TargetTable::read_tuple(Decoder& message, Row& row) {
  if (read_field<std::uint16_t>(message) != columns_.size()) {
    throw DecodeError("a tuple and its relation have different column counts");
  }
  unchanged_columns_.clear();
  for (const ColumnIndex column : columns_) {
    if (const char format = read_field<char>(message); format == 'n' || format == 'u') {
      row[column] = Value();
      if (format == 'u') {
        unchanged_columns_.push_back(column);
      }
    } else {
      row[column] = (format == 'b' ? parse_binary_value : parse_text_value)(
          message.read_raw(read_field<std::uint32_t>(message)), table_.columns[column].type,
          *context_.evaluation);
    }
  }
}

void TargetTable::require_identity_index() const {
  if (search_index_ == nullptr && !has_full_identity_) {
    throw_sql_error(SqlState::object_not_in_prerequisite_state,
                    "logical replication target relation \"{}\" has no unique index on the "
                    "source's replica identity",
                    table_.name);
  }
}

bool TargetTable::find_row(const Row& identity_row) {
  search_key_.clear();
  if (search_index_ != nullptr) {
    for (const IndexKey& key : search_index_->keys) {
      search_key_.push_back(identity_row[key.column.value()]);
    }
  }
  const auto is_equal = [&](ColumnIndex column) {
    const Value& left = old_row_[column];
    const Value& right = identity_row[column];
    // The source omits an old key that equals the new one, as 1.0 equals 1.00.
    return are_values_identical(left, right) ||
           (!has_full_identity_ && !left.is_null() && !right.is_null() &&
            compare_values(left, right) == 0);
  };
  bool is_found = false;
  for (cursor_->seek(*context_.transaction, {search_key_}, ScanDirection::forward,
                     constraint_read_mode);
       !is_found && cursor_->next(old_row_);) {
    context_.check_interrupts();
    is_found = std::ranges::all_of(identity_columns_, is_equal);
  }
  cursor_->close();
  return is_found;
}

void TargetTable::run_statement(absl::FunctionRef<void()> change) {
  const QueryFrame frame(*context_.transaction);
  if (plan_->triggers == nullptr) {
    return change();
  }
  for (const TriggerEvent event :
       {TriggerEvent::insert, TriggerEvent::update, TriggerEvent::remove}) {
    pipeline_.begin_operation(event, columns_);
  }
  change();
  pipeline_.end_operations();
  modifications_.finish_statement(context_);
  modifications_ = {};
}

TargetTable& TargetTable::route_row(const Row& row) {
  const Relation* table = &table_;
  while (table->partitioning) {
    const PartitionKeyReader& reader =
        key_readers_.try_emplace(table->oid, *table, table_, context_).first->second;
    const Oid oid = reader.find_row_partition(row, *context_.evaluation);
    if (oid == 0) {
      throw_sql_error(SqlState::check_violation, "no partition of relation \"{}\" found for row",
                      table->name);
    }
    table = &context_.catalog->get_relation(oid);
  }
  std::unique_ptr<TargetTable>& leaf = leaves_[table->oid];
  if (!leaf) {
    leaf = std::make_unique<TargetTable>(source_, *table, context_, this);
  }
  return *leaf;
}

void TargetTable::apply_change(char type, std::string_view tuples) {
  if (type != 'I') {
    // That of a partitioned table includes the partition keys.
    require_identity_index();
  }
  Decoder message(tuples);
  if (table_.partitioning) {
    read_field<char>(message);
    read_tuple(message, new_row_);
    return route_row(new_row_).apply_change(type, tuples);
  }
  type == 'I' ? apply_insert(message) : type == 'U' ? apply_update(message) : apply_delete(message);
}

void TargetTable::store_updated_row(Row& row) {
  if (root_ == nullptr || plan_->partition_constraint->is_satisfied(row, *context_.evaluation)) {
    pipeline_.update_row(old_row_, row);
    return;
  }
  const auto convert_row = [](const TargetTable& source, const Row& values, TargetTable& target) {
    for (const auto& [source_column, target_column] : map_columns(source.table_, target.table_)) {
      target.new_row_[target_column] = values[source_column];
    }
  };
  convert_row(*this, row, *root_);
  TargetTable& leaf = root_->route_row(root_->new_row_);
  convert_row(*this, row, leaf);
  if (pipeline_.delete_row(old_row_)) {
    leaf.run_statement([&] { leaf.pipeline_.insert_row(leaf.new_row_); });
  }
}

void TargetTable::apply_insert(Decoder& message) {
  read_field<char>(message);
  run_statement([&] {
    read_tuple(message, new_row_);
    defaults_.complete_row(new_row_, *context_.evaluation);
    pipeline_.insert_row(new_row_);
  });
}

void TargetTable::apply_update(Decoder& message) {
  run_statement([&] {
    const bool has_old_tuple = read_field<char>(message) != 'N';
    if (has_old_tuple) {
      read_tuple(message, identity_row_);
      read_field<char>(message);
    }
    read_tuple(message, new_row_);
    if (const Row& identity_row = has_old_tuple ? identity_row_ : new_row_;
        find_row(identity_row)) {
      identity_row_ = old_row_;
      for (const ColumnIndex column : columns_) {
        if (std::ranges::count(unchanged_columns_, column) == 0) {
          identity_row_[column] = std::move(new_row_[column]);
        }
      }
      store_updated_row(identity_row_);
    } else if (table_.expiry && unchanged_columns_.empty()) {
      // The row has expired here, while the update that extends its life was under way.
      defaults_.complete_row(new_row_, *context_.evaluation);
      pipeline_.insert_row(new_row_);
    } else {
      throw SqlError(
          SqlState::no_data_found,
          fmt::format("the row that the publisher has updated is missing from table \"{}\"",
                      table_.name))
          .with_detail(search_index_ == nullptr
                           ? ""
                           : fmt::format("No row has key {}.",
                                         IndexEntryEncoder(table_, *search_index_, context_)
                                             .describe_key(identity_row, *context_.evaluation)));
    }
  });
}

// Both sides lack the row afterwards, so a missing one is no conflict.
void TargetTable::apply_delete(Decoder& message) {
  read_field<char>(message);
  run_statement([&] {
    read_tuple(message, identity_row_);
    if (find_row(identity_row_)) {
      pipeline_.delete_row(old_row_);
    }
  });
}

}  // namespace quorate::sql
