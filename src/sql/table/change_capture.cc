#include "sql/table/change_capture.h"

#include <ranges>

#include "sql/table/row_codec.h"
#include "sql/types/comparison.h"
#include "sql/types/scoped_assignment.h"
#include "sql/types/value_io.h"
#include "transaction/transaction.h"
#include "transaction/workspace/command_trace.h"
#include "transaction/workspace/log_record.h"

namespace quorate::sql {
namespace {

ColumnIndex find_position(const std::vector<ColumnIndex>& columns, ColumnIndex column) {
  return static_cast<ColumnIndex>(std::ranges::find(columns, column) - columns.begin());
}

std::vector<ColumnIndex> list_logged_columns(const Relation& table,
                                             std::span<const TablePublication> publications) {
  if (std::ranges::all_of(publications, [](const TablePublication& entry) {
        return entry.publication->slot_name.empty();
      })) {
    return list_publishable_columns(table);
  }
  std::vector<ColumnIndex> columns = list_all_columns(table);
  std::erase_if(columns, [&](ColumnIndex column) { return !table.columns[column].is_visible(); });
  return columns;
}

TableDescription::UserType describe_user_type(const StatementContext& context, Type type) {
  const Catalog& catalog = *context.catalog;
  std::string sql_name = format_type(type, context.evaluation->catalog);
  if (!type.is_user_defined()) {
    return {type.get_declared_oid(), "", get_descriptor(type).name, std::move(sql_name)};
  }
  const CatalogName name = catalog.find_type_name(get_defining_oid(type.oid)).value();
  return {type.get_declared_oid(), catalog.get_schema(name.schema_oid).name,
          fmt::format("{}{}", is_array_type(type) ? "_" : "", name.name), std::move(sql_name)};
}

// As indexes into the columns of `description`, which is that of `table` or of an ancestor.
std::vector<ColumnIndex> list_key_columns(const Relation& table,
                                          const TableDescription& description) {
  const Index* index = find_key_index(table);
  if (index == nullptr || table.feed.identity == ReplicaIdentity::nothing) {
    return {};
  }
  std::vector<ColumnIndex> positions;
  for (const IndexKey& key : index->keys) {
    const Column& column = table.columns[key.column.value()];
    const auto described =
        std::ranges::find(description.columns, column.name, &TableDescription::Column::name);
    // Without its generated column, the key identifies no row.
    if (column.generation == ColumnGeneration::stored || described == description.columns.end()) {
      return {};
    }
    positions.push_back(static_cast<ColumnIndex>(described - description.columns.begin()));
  }
  std::ranges::sort(positions);
  return positions;
}

TableDescription describe_table(const StatementContext& context, const Relation& table,
                                const std::vector<ColumnIndex>& columns,
                                std::span<const TablePublication> publications) {
  const Schema& schema = context.catalog->get_schema(table.schema_oid);
  TableDescription description{.database_oid = schema.database_oid,
                               .schema_name = schema.name,
                               .name = table.name,
                               .identity = table.feed.identity,
                               .may_reuse_expired_keys = table.expiry || table.feed.has_had_expiry};
  for (const ColumnIndex index : columns) {
    const Column& column = table.columns[index];
    description.columns.push_back(
        {column.name, column.type, column.generation == ColumnGeneration::stored});
    if (column.type.get_declared_oid() >= types::citext.oid) {
      description.user_types.push_back(describe_user_type(context, column.type));
    }
  }
  description.key_columns = list_key_columns(table, description);
  for (const TablePublication& entry : publications) {
    const Publication& publication = *entry.publication;
    // All partitions must describe their ancestor alike.
    description.may_reuse_expired_keys |=
        table.partitioning && publication.publishes_via_root && publication.skips_expiry;
    description.publications.push_back(
        {publication.oid, publication.name, publication.change_kinds});
    for (const ColumnIndex column : entry.columns) {
      description.publications.back().columns.push_back(find_position(columns, column));
    }
  }
  return description;
}

std::optional<SqlError> find_identity_error(const TableDescription& table,
                                            const TableDescription::Publication& publication,
                                            const std::vector<ColumnIndex>& filter_columns,
                                            ChangeKind kind) {
  const bool is_full = table.identity == ReplicaIdentity::full;
  const bool is_update = kind == ChangeKind::update;
  const std::string message =
      fmt::format("cannot {} table \"{}\"", is_update ? "update" : "delete from", table.name);
  if (!is_full && !std::ranges::includes(table.key_columns, filter_columns)) {
    return SqlError(SqlState::invalid_column_reference, message)
        .with_detail(fmt::format(
            "The row filter of publication \"{}\" reads a column outside the replica identity.",
            publication.name));
  }
  if (!publication.columns.empty() &&
      (is_full || !std::ranges::includes(publication.columns, table.key_columns))) {
    return SqlError(SqlState::invalid_column_reference, message)
        .with_detail(fmt::format(
            "The column list of publication \"{}\" does not cover the replica identity.",
            publication.name));
  }
  if (!is_full && table.key_columns.empty()) {
    return SqlError(SqlState::object_not_in_prerequisite_state,
                    fmt::format("{} because it does not have a replica identity and publishes {}",
                                message, is_update ? "updates" : "deletes"))
        .with_hint(
            "Add a primary key without generated columns, or use ALTER TABLE ... REPLICA "
            "IDENTITY.");
  }
  return std::nullopt;
}

}  // namespace

std::shared_ptr<const ChangeCapture> ChangeCapture::create(const Relation& table,
                                                           StatementContext& context,
                                                           bool is_truncation) {
  const std::vector<TablePublication> all_publications =
      list_table_publications(*context.catalog, table, is_truncation);
  if (all_publications.empty() && table.feed.copying_subscription_oid == 0) {
    return nullptr;
  }
  std::shared_ptr<const ChangeCapture> result;
  std::vector<TableDescription::Publication> ancestor_publications;
  const std::vector<const Relation*> levels = list_ancestors(*context.catalog, table);
  for (const Relation* level : std::views::reverse(levels)) {
    const bool is_ancestor = level->oid != table.oid;
    std::vector<TablePublication> publications = all_publications;
    std::erase_if(publications, [&](const TablePublication& entry) {
      return entry.published_table->oid != level->oid;
    });
    if (publications.empty() && (is_ancestor || table.feed.copying_subscription_oid == 0)) {
      continue;
    }
    TableDescription description =
        describe_table(context, *level, list_logged_columns(*level, publications), publications);
    description.ancestor_publications = ancestor_publications;
    std::ranges::copy(description.publications, std::back_inserter(ancestor_publications));
    if (is_ancestor && is_truncation) {
      continue;
    }
    auto capture = std::make_shared<ChangeCapture>();
    capture->bind_publications(*level, table, publications, description, context);
    if (is_ancestor) {
      capture->ancestor_column_count_ = level->columns.size();
      capture->ancestor_columns_ = map_columns(*level, table);
    }
    capture->next_ = std::move(result);
    result = std::move(capture);
  }
  return result;
}

void ChangeCapture::bind_publications(const Relation& table, const Relation& written_table,
                                      std::span<const TablePublication> publications,
                                      const TableDescription& description,
                                      StatementContext& context) {
  const std::vector<ColumnIndex> columns = list_logged_columns(table, publications);
  table_oid_ = table.oid;
  table_name_ = table.name;
  copying_subscription_oid_ = table.feed.copying_subscription_oid;
  description_record_ = encode(ChangeRecord(DescriptionRecord{table.oid, encode(description)}));
  // As in PostgreSQL, a partition needs an identity of its own. An old row also has the columns of
  // the ancestor's, by which a consumer finds it.
  TableDescription written = description;
  written.name = written_table.name;
  written.identity = written_table.feed.identity;
  written.key_columns = list_key_columns(written_table, description);
  has_full_identity_ =
      description.identity == ReplicaIdentity::full || written.identity == ReplicaIdentity::full;
  for (const ColumnIndex index : columns) {
    const Type type = table.columns[index].type;
    columns_.push_back(
        {index, has_full_identity_, depends_on_catalog(type) ? std::optional(type) : std::nullopt});
  }
  for (const auto& key_columns : {description.key_columns, written.key_columns}) {
    for (const ColumnIndex position : key_columns) {
      columns_[position].is_in_identity = true;
    }
  }
  for (std::size_t index = 0; index < publications.size(); ++index) {
    const TableDescription::Publication& publication = description.publications[index];
    change_kinds_ |= publication.change_kinds;
    std::vector<ColumnIndex> filter_columns;
    if (const StoredDefinition* filter = publications[index].filter) {
      filters_.emplace_back(index, bind_table_expression(*filter, context, table, types::boolean));
      for (const ColumnIndex column : filters_.back().second.column_positions) {
        filter_columns.push_back(find_position(columns, column));
      }
      std::ranges::sort(filter_columns);
    }
    for (const ChangeKind kind : {ChangeKind::update, ChangeKind::remove}) {
      if (std::optional<SqlError> error =
              find_identity_error(written, publication, filter_columns, kind);
          error && has_change_kind(publication.change_kinds, kind) && !publication.name.empty() &&
          !written_table.partitioning) {
        identity_errors_.emplace(kind, *std::move(error));
      }
    }
  }
}

void ChangeCapture::require_identity(ChangeKind kind) const {
  if (next_ != nullptr) {
    next_->require_identity(kind);
  }
  if (const auto error = identity_errors_.find(kind); error != identity_errors_.end()) {
    throw error->second;
  }
}

void ChangeCapture::record_description(StatementContext& context) const {
  if (copying_subscription_oid_ != 0 && copying_subscription_oid_ != context.subscription_oid) {
    throw_sql_error(SqlState::object_in_use,
                    "cannot change table \"{}\" while a subscription copies it", table_name_);
  }
  if (change_kinds_ != 0) {
    // Later rows of a batch need it too, whichever are replayed.
    std::optional<BatchRowScope> all_rows;
    if (!context.transaction->is_direct()) {
      all_rows.emplace(context.transaction->get_trace(), no_batch_row);
    }
    context.transaction->append_log_record(LogRecordKind::change, description_record_);
  }
  if (next_ != nullptr) {
    next_->record_description(context);
  }
}

void ChangeCapture::record_change(std::span<const Value> old_row, std::span<const Value> new_row,
                                  StatementContext& context) const {
  const ChangeKind kind = old_row.empty()   ? ChangeKind::insert
                          : new_row.empty() ? ChangeKind::remove
                                            : ChangeKind::update;
  if (next_ != nullptr) {
    next_->record_change(old_row, new_row, context);
  }
  if (!has_change_kind(change_kinds_, kind)) {
    return;
  }
  if (ancestor_column_count_ == 0) {
    return append_row_record(kind, old_row, new_row, context);
  }
  const auto map_row = [this](std::span<const Value> row) {
    Row mapped(row.empty() ? 0 : ancestor_column_count_);
    for (const auto& [ancestor_column, column] :
         std::span(ancestor_columns_).first(row.empty() ? 0 : ancestor_columns_.size())) {
      mapped[ancestor_column] = row[column];
    }
    return mapped;
  };
  append_row_record(kind, map_row(old_row), map_row(new_row), context);
}

void ChangeCapture::append_row_record(ChangeKind kind, std::span<const Value> old_row,
                                      std::span<const Value> new_row,
                                      StatementContext& context) const {
  require_identity(kind);
  EvaluationContext& evaluation = *context.evaluation;
  RowRecord record{table_oid_, kind, evaluate_filters(old_row, evaluation),
                   evaluate_filters(new_row, evaluation)};
  const auto is_changed_key = [&](const CapturedColumn& column) {
    return column.is_in_identity &&
           !are_values_identical(old_row[column.index], new_row[column.index]);
  };
  ValueBuffer values;
  values.bytes.clear();
  if (kind == ChangeKind::remove ||
      (kind == ChangeKind::update &&
       (has_full_identity_ || std::ranges::any_of(columns_, is_changed_key)))) {
    append_values(values.bytes, old_row, /*is_old=*/true, evaluation);
  }
  const std::size_t old_size = values.bytes.size();
  if (!new_row.empty()) {
    append_values(values.bytes, new_row, /*is_old=*/false, evaluation);
  }
  record.old_values = std::string_view(values.bytes).substr(0, old_size);
  record.new_values = std::string_view(values.bytes).substr(old_size);
  std::string payload;
  payload.reserve(values.bytes.size() + sizeof(record));
  Encoder{payload}(ChangeRecord(record));
  context.transaction->append_log_record(LogRecordKind::change, payload);
}

std::uint64_t ChangeCapture::evaluate_filters(std::span<const Value> row,
                                              EvaluationContext& evaluation) const {
  std::uint64_t rejections = 0;
  if (!row.empty()) {
    for (const auto& [index, filter] : filters_) {
      if (const Value result = filter.evaluate(row, evaluation);
          result.is_null() || !result.get_bool()) {
        rejections |= std::uint64_t{1} << index;
      }
    }
  }
  return rejections;
}

void ChangeCapture::append_values(std::string& output, std::span<const Value> row, bool is_old,
                                  EvaluationContext& evaluation) const {
  for (const CapturedColumn& column : columns_) {
    const Value& value = row[column.index];
    if (is_old && !column.is_in_identity) {
      append_stored_value(output, Value());
    } else if (column.text_type && !value.is_null()) {
      const ScopedAssignment default_settings(evaluation.uses_default_settings, true);
      append_stored_value(output,
                          Value::from_string(format_value(value, *column.text_type, evaluation)));
    } else {
      append_stored_value(output, value);
    }
  }
}

void require_partition_identity(const Relation& partition, ChangeKind kind,
                                StatementContext& context) {
  if (partition.feed.identity == ReplicaIdentity::full ||
      find_identity_index(partition) != nullptr) {
    return;
  }
  if (const auto capture = ChangeCapture::create(partition, context)) {
    capture->require_identity(kind);
  }
}

void capture_truncation(TruncationRecord truncation, StatementContext& context) {
  std::erase_if(truncation.table_oids, [&](Oid oid) {
    const auto capture = ChangeCapture::create(context.catalog->get_relation(oid), context,
                                               /*is_truncation=*/true);
    if (capture != nullptr) {
      capture->record_description(context);
    }
    return capture == nullptr;
  });
  if (!truncation.table_oids.empty()) {
    context.transaction->append_log_record(LogRecordKind::change,
                                           encode(ChangeRecord(std::move(truncation))));
  }
}

}  // namespace quorate::sql
