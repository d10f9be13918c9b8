#include "sql/catalog/published_tables.h"
#include "sql/feed/output_plugins.h"
#include "sql/feed/source_connection.h"
#include "sql/types/storage_encoding.h"
#include "sql/types/text.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

std::string format_column_type(const TableDescription& table, Type type) {
  const auto user_type = std::ranges::find(table.user_types, type.get_declared_oid(),
                                           &TableDescription::UserType::oid);
  type.typmod = -1;
  return user_type != table.user_types.end() ? user_type->sql_name : format_type(type);
}

std::string format_literal(Type type, const std::string& text) {
  using namespace types;
  const auto is_one_of = [&](std::initializer_list<Type> candidates) {
    return std::ranges::count(candidates, type.get_declared_oid(), &Type::oid) > 0;
  };
  return is_one_of({int2, int4, int8, oid, float4, float8, numeric}) ? text
         : is_one_of({boolean})     ? text == "t" ? "true" : "false"
         : is_one_of({bit, varbit}) ? "B" + quote_token(text, '\'')
                                    : quote_token(text, '\'');
}

class TestDecodingEncoder final : public ChangeEncoder {
 public:
  TestDecodingEncoder(Oid database_oid, const OptionList& options, Output output)
      : ChangeEncoder(database_oid, std::move(output)) {
    for (const auto& [name, value] : options) {
      // The last ones select among things that do not occur here.
      bool is_unused = false;
      bool* const flag = name == "include-xids"        ? &includes_transaction_ids_
                         : name == "include-timestamp" ? &includes_timestamps_
                         : name == "force-binary"      ? &is_binary_
                         : name == "skip-expiry"       ? &skips_expiry_
                         : name == "skip-empty-xacts" || name == "stream-changes" ? &is_unused
                                                                                  : nullptr;
      if (flag == nullptr) {
        throw_unsupported(fmt::format("test_decoding option {:?}", name));
      }
      *flag = parse_text_value(value, types::boolean, {}).get_bool();
    }
  }

  [[nodiscard]] bool has_text_output() const override { return !is_binary_; }

 private:
  [[nodiscard]] bool is_requested(const TableDescription::Publication& publication) const override {
    return publication.name.empty();
  }

  void prepare_table(Table& table) override {
    if (table.description.may_reuse_expired_keys && !skips_expiry_) {
      throw SqlError(SqlState::object_not_in_prerequisite_state,
                     fmt::format("cannot decode the expiry of the rows of table \"{}\"",
                                 table.description.name))
          .with_hint(
              "Use the option skip-expiry. The output then has no delete for an expired row.");
    }
  }

  void append_transaction_command(std::string_view command, const OrderedCommit& commit) {
    message_ += command;
    if (includes_transaction_ids_) {
      message_ += fmt::format(" {}", get_transaction_id(commit.sequence_number));
    }
  }

  void append_begin(const OrderedCommit& commit) override {
    append_transaction_command("BEGIN", commit);
  }

  void append_commit(const OrderedCommit& commit) override {
    append_transaction_command("COMMIT", commit);
    if (includes_timestamps_) {
      message_ += fmt::format(
          " (at {})", format_value(Value::from_integer(convert_to_timestamp(commit.timestamp)),
                                   types::timestamptz, output_.evaluation));
    }
  }

  void append_heading(std::span<const Table* const> tables, std::string_view command) {
    for (const Table* table : tables) {
      message_ += fmt::format("{}{}.{}", message_.empty() ? "table " : ", ",
                              quote_identifier(table->description.schema_name),
                              quote_identifier(table->description.name));
    }
    message_ += fmt::format(": {}:", command);
  }

  void append_change(const Table& table, ChangeKind kind, std::string_view old_values,
                     std::string_view new_values) override {
    append_heading(std::array{&table}, kind == ChangeKind::insert   ? "INSERT"
                                       : kind == ChangeKind::update ? "UPDATE"
                                                                    : "DELETE");
    const TableDescription& description = table.description;
    const bool has_old_row =
        !old_values.empty() &&
        (description.identity == ReplicaIdentity::full || !description.key_columns.empty());
    if (has_old_row) {
      message_ += kind == ChangeKind::update ? " old-key:" : "";
      append_tuple(description, old_values, /*omits_nulls=*/true);
      message_ += kind == ChangeKind::update ? " new-tuple:" : "";
    } else if (kind == ChangeKind::remove) {
      message_ += " (no-tuple-data)";
    }
    append_tuple(description, new_values, /*omits_nulls=*/false);
  }

  void append_truncation(std::span<const Table* const> tables,
                         const TruncationRecord& record) override {
    append_heading(tables, "TRUNCATE");
    message_ += record.restarts_identity ? " restart_seqs" : "";
    message_ += record.is_cascade ? " cascade" : record.restarts_identity ? "" : " (no-flags)";
  }

  void append_logical_message(const MessageRecord& record, Lsn /*lsn*/) override {
    message_ +=
        fmt::format("message: transactional: {:d} prefix: {}, sz: {} content:{}",
                    record.is_transactional, record.prefix, record.content.size(), record.content);
  }

  void append_tuple(const TableDescription& table, std::string_view values, bool omits_nulls) {
    for (std::size_t index = 0; !values.empty(); ++index) {
      const auto& [name, type, is_generated] = table.columns[index];
      if (const Value value = read_stored_value(values); !value.is_null() || !omits_nulls) {
        message_ += fmt::format(
            " {}[{}]:{}", quote_identifier(name), format_column_type(table, type),
            value.is_null()
                ? "null"
                : format_literal(type, depends_on_catalog(type)
                                           ? std::string(value.get_string())
                                           : format_value(value, type, output_.evaluation)));
      }
    }
  }

  bool includes_transaction_ids_ = true;
  bool includes_timestamps_ = false;
  bool is_binary_ = false;
  bool skips_expiry_ = false;
};

}  // namespace

std::unique_ptr<ChangeEncoder> make_test_decoding_encoder(Oid database_oid,
                                                          const OptionList& options,
                                                          ChangeEncoder::Output output) {
  return std::make_unique<TestDecodingEncoder>(database_oid, options, std::move(output));
}

}  // namespace quorate::sql
