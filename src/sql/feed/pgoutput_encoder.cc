#include "sql/catalog/published_tables.h"
#include "sql/feed/output_plugins.h"
#include "sql/feed/wire_fields.h"
#include "sql/types/storage_encoding.h"
#include "sql/types/text.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

class PgoutputEncoder final : public ChangeEncoder {
 public:
  PgoutputEncoder(Oid database_oid, const OptionList& options, const Catalog& catalog,
                  Output output)
      : ChangeEncoder(database_oid, std::move(output)) {
    bool has_version = false;
    const auto is_true = [](const std::string& value) {
      return parse_text_value(value, types::boolean, {}).get_bool();
    };
    for (const auto& [name, value] : options) {
      if (name == "proto_version") {
        if (value != "1" && value != "2" && value != "3") {
          throw_unsupported(fmt::format("proto_version {:?}", value));
        }
        has_version = true;
      } else if (name == "publication_names") {
        for (const std::string& publication_name : split_identifiers(value, ',')) {
          publications_[publication_name] = resolve_publication(catalog, publication_name).oid;
        }
      } else if (name == "binary") {
        is_binary_ = is_true(value);
      } else if (name == "messages") {
        sends_logical_messages_ = is_true(value);
      } else if (name == "streaming" || name == "two_phase") {
        // These only permit messages, for things that do not occur here.
        is_true(value);
      } else {
        throw_unsupported(fmt::format("pgoutput option {:?}", name));
      }
    }
    if (!has_version || publications_.empty()) {
      throw SqlError(SqlState::invalid_parameter_value,
                     "pgoutput requires the options proto_version and publication_names");
    }
  }

  void require_publications(const Catalog& catalog) const override {
    for (const auto& [name, oid] : publications_) {
      if (find_by_oid(catalog.get_database().publications, oid) == nullptr) {
        throw_sql_error(SqlState::undefined_object, "publication \"{}\" was dropped", name);
      }
    }
  }

 private:
  // By name or OID, so that neither a rename nor a recreation of a publication loses changes.
  [[nodiscard]] bool is_requested(const TableDescription::Publication& publication) const override {
    return std::ranges::any_of(publications_, [&](const auto& entry) {
      return entry.first == publication.name || entry.second == publication.oid;
    });
  }

  [[nodiscard]] bool sends_logical_messages() const override { return sends_logical_messages_; }

  void prepare_table(Table& table) override {
    if (std::exchange(table.is_announced, true)) {
      return;
    }
    const TableDescription& description = table.description;
    // Without an LSN, so that those of the changes do not depend on where the stream began.
    const auto send_metadata = [this] { output_.consume_message(0, std::exchange(message_, {})); };
    for (const TableDescription::UserType& type : description.user_types) {
      append_fields(message_, 'Y', type.oid, type.schema_name, type.name);
      send_metadata();
    }
    append_fields(message_, 'R', table.oid, description.schema_name, description.name,
                  static_cast<char>(description.identity),
                  static_cast<std::uint16_t>(std::ranges::count(table.sent_columns, true)));
    for (std::size_t index = 0; index < description.columns.size(); ++index) {
      if (const TableDescription::Column& column = description.columns[index];
          table.sent_columns[index]) {
        const bool is_key = description.identity == ReplicaIdentity::full ||
                            std::ranges::count(description.key_columns, index) > 0;
        append_fields(message_, static_cast<char>(is_key), column.name,
                      column.type.get_declared_oid(), column.type.get_declared_typmod());
      }
    }
    send_metadata();
  }

  void append_begin(const OrderedCommit& commit) override {
    append_fields(message_, 'B', get_end_lsn(commit.sequence_number) - 1,
                  convert_to_timestamp(commit.timestamp),
                  get_transaction_id(commit.sequence_number));
  }

  void append_commit(const OrderedCommit& commit) override {
    const Lsn end_lsn = get_end_lsn(commit.sequence_number);
    append_fields(message_, 'C', '\0', end_lsn - 1, end_lsn,
                  convert_to_timestamp(commit.timestamp));
  }

  void append_change(const Table& table, ChangeKind kind, std::string_view old_values,
                     std::string_view new_values) override {
    append_fields(message_,
                  kind == ChangeKind::insert   ? 'I'
                  : kind == ChangeKind::update ? 'U'
                                               : 'D',
                  table.oid);
    if (!old_values.empty()) {
      append_tuple(table.description.identity == ReplicaIdentity::full ? 'O' : 'K', table,
                   old_values);
    }
    if (kind != ChangeKind::remove) {
      append_tuple('N', table, new_values);
    }
  }

  void append_truncation(std::span<const Table* const> tables,
                         const TruncationRecord& record) override {
    append_fields(
        message_, 'T', static_cast<std::uint32_t>(tables.size()),
        static_cast<char>((record.is_cascade ? 1 : 0) + (record.restarts_identity ? 2 : 0)));
    for (const Table* table : tables) {
      append_field(message_, table->oid);
    }
  }

  void append_logical_message(const MessageRecord& record, Lsn lsn) override {
    append_fields(message_, 'M', static_cast<char>(record.is_transactional), lsn, record.prefix,
                  static_cast<std::uint32_t>(record.content.size()));
    message_ += record.content;
  }

  void append_tuple(char tuple_kind, const Table& table, std::string_view values) {
    append_fields(message_, tuple_kind,
                  static_cast<std::uint16_t>(std::ranges::count(table.sent_columns, true)));
    for (std::size_t index = 0; index < table.sent_columns.size(); ++index) {
      if (!table.sent_columns[index]) {
        skip_stored_value(values);
        continue;
      }
      const Value value = read_stored_value(values);
      if (value.is_null()) {
        message_.push_back('n');
        continue;
      }
      const Type type = table.description.columns[index].type;
      const bool is_text = depends_on_catalog(type);
      append_fields(message_, is_binary_ && !is_text ? 'b' : 't', std::uint32_t{0});
      const std::size_t offset = message_.size();
      if (is_text) {
        message_ += value.get_string();
      } else if (is_binary_) {
        append_binary_value(message_, value, type, output_.evaluation);
      } else {
        append_text_value(message_, value, type, output_.evaluation);
      }
      boost::endian::store_big_u32(reinterpret_cast<unsigned char*>(&message_[offset - 4]),
                                   static_cast<std::uint32_t>(message_.size() - offset));
    }
  }

  std::map<std::string, Oid> publications_;
  bool is_binary_ = false;
  bool sends_logical_messages_ = false;
};

}  // namespace

std::unique_ptr<ChangeEncoder> make_pgoutput_encoder(Oid database_oid, const OptionList& options,
                                                     const Catalog& catalog,
                                                     ChangeEncoder::Output output) {
  return std::make_unique<PgoutputEncoder>(database_oid, options, catalog, std::move(output));
}

}  // namespace quorate::sql
