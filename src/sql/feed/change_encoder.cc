#include "sql/feed/change_encoder.h"

#include "runtime/fiber.h"
#include "sql/feed/output_plugins.h"
#include "sql/feed/wire_fields.h"
#include "sql/types/comparison.h"
#include "sql/types/storage_encoding.h"

namespace quorate::sql {
namespace {

// Beyond this, the encoder forgets its tables between commits, since some may have been dropped.
constexpr std::size_t max_cached_table_count = 4096;

// Replaces the values outside the key with NULL.
std::string extract_key(const TableDescription& table, std::string_view values) {
  std::string key;
  for (ColumnIndex index = 0; !values.empty(); ++index) {
    const char* begin = values.data();
    skip_stored_value(values);
    if (std::ranges::binary_search(table.key_columns, index)) {
      key.append(begin, values.data());
    } else {
      append_stored_value(key, Value());
    }
  }
  return key;
}

// False if `old_values` is empty. Equal values, such as 1.0 and 1.00, may have different encodings.
bool have_equal_keys(const TableDescription& table, std::string_view new_values,
                     std::string_view old_values) {
  bool is_equal = !old_values.empty();
  for (ColumnIndex index = 0; is_equal && !old_values.empty(); ++index) {
    const Value new_value = read_stored_value(new_values);
    const Value old_value = read_stored_value(old_values);
    is_equal = !std::ranges::binary_search(table.key_columns, index) ||
               compare_values(new_value, old_value) == 0;
  }
  return is_equal;
}

}  // namespace

std::unique_ptr<ChangeEncoder> ChangeEncoder::create(const ReplicationSlot& slot,
                                                     const OptionList& options,
                                                     const Catalog& catalog, Output output) {
  return slot.plugin == test_decoding_plugin
             ? make_test_decoding_encoder(slot.database_oid, options, std::move(output))
             : make_pgoutput_encoder(slot.database_oid, options, catalog, std::move(output));
}

std::uint32_t ChangeEncoder::get_transaction_id(SequenceNumber entry) {
  constexpr std::uint32_t first_normal_id = 3;
  return first_normal_id + static_cast<std::uint32_t>(entry.value % (UINT32_MAX - first_normal_id));
}

void ChangeEncoder::encode_commit(const OrderedCommit& commit, const LogFollower& follower) {
  commit_ = &commit;
  has_begun_ = false;
  if (tables_.size() > max_cached_table_count) {
    tables_.clear();
  }
  follower.visit_records([this](std::string_view payload, SequenceNumber entry) {
    if (std::exchange(record_entry_, entry) != entry) {
      lsn_ = get_end_lsn(entry - 1);
    }
    std::visit([this](const auto& record) { encode_record(record); },
               decode<ChangeRecord>(payload));
    yield_if_time_slice_expired();
  });
  if (has_begun_) {
    append_commit(commit);
    output_.consume_message(get_end_lsn(commit.sequence_number), message_);
    message_.clear();
  }
}

void ChangeEncoder::send_message() {
  // max_direct_log_record_count and the size of a fragment keep it below the entry's commit LSN.
  if (++lsn_ >= get_end_lsn(record_entry_) - 1) {
    throw_sql_error(SqlState::internal_error, "entry {} has more changes than positions",
                    record_entry_);
  }
  output_.consume_message(lsn_, message_);
  message_.clear();
}

void ChangeEncoder::encode_record(const DescriptionRecord& record) {
  Table& table = tables_[record.table_oid];
  if (table.encoded_description == record.description) {
    return;
  }
  table = {record.table_oid, std::string(record.description),
           decode<TableDescription>(record.description)};
  const TableDescription& description = table.description;
  if (description.database_oid != database_oid_ ||
      std::ranges::any_of(description.ancestor_publications,
                          [this](const auto& other) { return is_requested(other); })) {
    return;
  }
  for (std::size_t index = 0; index < description.publications.size(); ++index) {
    const TableDescription::Publication& publication = description.publications[index];
    if (!is_requested(publication)) {
      continue;
    }
    std::vector<bool> sent_columns;
    sent_columns.reserve(description.columns.size());
    for (const TableDescription::Column& column : description.columns) {
      sent_columns.push_back(publication.columns.empty() &&
                             (!column.is_generated || publication.name.empty()));
    }
    for (const ColumnIndex column : publication.columns) {
      sent_columns[column] = true;
    }
    if (!table.sent_columns.empty() && table.sent_columns != sent_columns) {
      throw_sql_error(
          SqlState::feature_not_supported,
          "cannot use different column lists for table \"{}.{}\" in different publications",
          description.schema_name, description.name);
    }
    table.sent_columns = std::move(sent_columns);
    for (const ChangeKind kind :
         {ChangeKind::insert, ChangeKind::update, ChangeKind::remove, ChangeKind::truncate}) {
      table.publications[static_cast<unsigned>(kind)] |=
          has_change_kind(publication.change_kinds, kind) ? std::uint64_t{1} << index : 0;
    }
  }
}

void ChangeEncoder::encode_record(const MessageRecord& record) {
  if (record.database_oid != database_oid_ || !sends_logical_messages()) {
    return;
  }
  if (record.is_transactional) {
    begin_transaction();
    append_logical_message(record, lsn_ + 1);
    return send_message();
  }
  // No commit message follows, so the confirmation of this one must cover the entry.
  const Lsn end_lsn = get_end_lsn(commit_->sequence_number);
  append_logical_message(record, end_lsn);
  output_.consume_message(end_lsn, std::exchange(message_, {}));
}

void ChangeEncoder::begin_transaction() {
  if (!std::exchange(has_begun_, true)) {
    append_begin(*commit_);
    send_message();
  }
}

void ChangeEncoder::prepare_change(Table& table) {
  begin_transaction();
  prepare_table(table);
}

void ChangeEncoder::encode_record(const RowRecord& record) {
  Table& table = tables_.at(record.table_oid);
  const std::uint64_t publications = table.get_publications(record.kind);
  const bool has_old_row =
      record.kind != ChangeKind::insert && (publications & ~record.old_rejections) != 0;
  const bool has_new_row =
      record.kind != ChangeKind::remove && (publications & ~record.new_rejections) != 0;
  if (!has_old_row && !has_new_row) {
    return;
  }
  prepare_change(table);
  if (has_new_row && table.description.may_reuse_expired_keys &&
      table.get_publications(ChangeKind::remove) != 0) {
    delete_expired_row(record, table);
  }
  // An update that crosses the row filter becomes an insert or a delete.
  append_change(table,
                !has_old_row  ? ChangeKind::insert
                : has_new_row ? ChangeKind::update
                              : ChangeKind::remove,
                has_old_row ? record.old_values : "", has_new_row ? record.new_values : "");
  send_message();
}

// Storage forgets an expired row, so any new key may have had one.
void ChangeEncoder::delete_expired_row(const RowRecord& record, const Table& table) {
  const std::vector<ColumnIndex>& key_columns = table.description.key_columns;
  // A part of the key could match another row.
  if (key_columns.empty() ||
      !std::ranges::all_of(key_columns,
                           [&](ColumnIndex column) { return table.sent_columns[column]; }) ||
      (record.kind == ChangeKind::update && record.old_values.empty())) {
    return;
  }
  if (const std::string key = extract_key(table.description, record.new_values);
      !have_equal_keys(table.description, key, record.old_values)) {
    append_change(table, ChangeKind::remove, key, {});
    send_message();
  }
}

void ChangeEncoder::encode_record(const TruncationRecord& record) {
  std::vector<const Table*> tables;
  for (const Oid oid : record.table_oids) {
    if (Table& table = tables_.at(oid); table.get_publications(ChangeKind::truncate) != 0) {
      prepare_change(table);
      tables.push_back(&table);
    }
  }
  if (!tables.empty()) {
    append_truncation(tables, record);
    send_message();
  }
}

}  // namespace quorate::sql
