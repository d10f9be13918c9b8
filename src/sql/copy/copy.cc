#include "sql/copy/copy.h"

#include <algorithm>

#include "sql/analysis/analysis.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/schema_session.h"
#include "sql/copy/bulk_loader.h"
#include "sql/copy/copy_binary.h"
#include "sql/copy/copy_options.h"
#include "sql/ddl/ddl_context.h"
#include "sql/definitions/definition_text.h"
#include "sql/definitions/references.h"
#include "sql/executor/execution.h"
#include "sql/planner/plan_body.h"
#include "sql/planner/standalone_expression.h"
#include "sql/table/access_counters.h"
#include "sql/table/table_lock.h"
#include "sql/table/table_parts.h"
#include "sql/table/write_plan.h"
#include "sql/types/value_io.h"
#include "transaction/statement_frame.h"

namespace quorate::sql {
namespace {

std::vector<ColumnIndex> resolve_copied_columns(const Relation& table, NodeList names) {
  std::vector<ColumnIndex> columns;
  const auto is_generated = [&](ColumnIndex column) {
    return table.columns[column].generation == ColumnGeneration::stored;
  };
  if (names.empty()) {
    columns = list_all_columns(table);
    std::erase_if(columns, [&](ColumnIndex column) {
      return !table.columns[column].is_visible() || is_generated(column);
    });
  }
  for (const std::string& name : get_strings(names)) {
    const ColumnIndex column = resolve_column(table, name);
    if (is_generated(column)) {
      throw_sql_error(SqlState::invalid_column_reference, "column \"{}\" is a generated column",
                      name);
    }
    if (std::ranges::count(columns, column) != 0) {
      throw_sql_error(SqlState::duplicate_column, "column \"{}\" specified more than once", name);
    }
    columns.push_back(column);
  }
  return columns;
}

class CopyLoader {
 public:
  CopyLoader(const Relation& table, const std::vector<ColumnIndex>& columns,
             const CopyOptions& options, std::optional<StandaloneExpression> filter,
             StatementContext& context, UtilityClient& client)
      : columns_(columns),
        options_(options),
        context_(context),
        client_(client),
        plan_(create_write_plan(table, ModificationCause::copy, context)),
        parser_(*plan_, columns, options, std::move(filter), context),
        reader_(options.format, [this] { return read_input(); }),
        binary_reader_([this] { return read_input(); }) {}

  std::uint64_t load_rows() {
    const bool can_load_in_bulk = BulkLoader::can_load_table(*plan_, parser_, context_);
    StatementModifications modifications;
    ModificationPipeline pipeline(*plan_, modifications, context_);
    pipeline.begin_operation(TriggerEvent::insert);
    CopyFieldSplitter splitter(options_.format);
    Row row(plan_->table->columns.size());
    std::uint64_t row_count = 0;
    std::uint64_t reported_row_count = 0;
    std::size_t input_size = 0;
    bool continues_in_bulk = false;
    client_.begin_copy_in(*plan_->table, columns_, options_.is_binary);
    try {
      if (options_.header != CopyHeader::absent) {
        std::ignore = reader_.read_record();
      }
      // Input without any line has an empty header.
      if (options_.header == CopyHeader::matched) {
        parser_.match_header(reader_.get_record());
      }
      while (!continues_in_bulk && read_record()) {
        context_.check_interrupts();
        const bool is_included =
            parser_.parse_record(get_record(), row, splitter, *context_.evaluation);
        report_byte_order_mark();
        if (is_included) {
          row_count += pipeline.insert_row(row) ? 1 : 0;
        }
        progress_.add_rows(row_count - std::exchange(reported_row_count, row_count));
        input_size += get_record().bytes.size();
        continues_in_bulk = can_load_in_bulk &&
                            (input_size >= min_bulk_input_size || row_count >= min_bulk_row_count);
      }
    } catch (SqlError& error) {
      parser_.add_input_context(error, get_record());
      throw;
    }
    if (continues_in_bulk) {
      // BulkLoader checks the references of the rows so far again.
      modifications = {};
      const std::uint64_t loaded_count = load_remaining_rows();
      count_access(context_.catalog, plan_->table->oid, AccessCounter::inserted_rows, loaded_count);
      row_count += loaded_count;
    }
    pipeline.end_operations();
    modifications.finish_statement(context_);
    return row_count;
  }

 private:
  // Fewer rows do not repay the start of background tasks and a run in the write buffer.
  static constexpr std::size_t min_bulk_input_size = std::size_t{2} << 20U;
  static constexpr std::uint64_t min_bulk_row_count = 16'384;

  std::uint64_t load_remaining_rows() {
    BulkLoader loader(*plan_, parser_, context_, progress_);
    std::optional<SqlError> error;
    const auto try_read_record = [&] {
      try {
        context_.check_interrupts();
        return read_record();
      } catch (SqlError& caught) {
        parser_.add_input_context(error.emplace(std::move(caught)), get_record());
        return false;
      }
    };
    while (try_read_record()) {
      loader.add_record(get_record());
    }
    if (!error) {
      return loader.finish_load();
    }
    if (BulkLoader::is_record_error(*error)) {
      loader.check_records();
    }
    throw SqlError(*std::move(error));
  }

  std::optional<std::string_view> read_input() {
    const TextEncoding* encoding = options_.get_stream_encoding(context_.evaluation->settings);
    // The reader has now reached that byte, so the error names its line.
    if (invalid_byte_) {
      throw encoding->make_decoding_error(*invalid_byte_);
    }
    const std::optional<std::string_view> bytes = client_.read_copy_data();
    progress_.add_bytes(bytes.value_or("").size());
    if (encoding == nullptr || !bytes) {
      return bytes;
    }
    decoded_input_.clear();
    if (const std::string_view rest = encoding->decode_prefix(decoded_input_, *bytes);
        !rest.empty()) {
      invalid_byte_ = rest[0];
    }
    return decoded_input_;
  }

  bool read_record() {
    return options_.is_binary ? binary_reader_.read_record(columns_.size()) : reader_.read_record();
  }

  [[nodiscard]] CopyRecord get_record() const {
    return options_.is_binary
               ? CopyRecord{binary_reader_.get_record(), binary_reader_.get_row_number()}
               : CopyRecord{reader_.get_record(), reader_.get_line_number()};
  }

  void report_byte_order_mark() const {
    if (get_record().has_byte_order_mark()) {
      client_.send_notice(SqlError(
          SqlState::warning,
          fmt::format(
              "line 1 starts with a byte-order mark, which is loaded as part of column \"{}\"",
              plan_->table->columns[columns_.at(0)].name)));
    }
  }

  const std::vector<ColumnIndex>& columns_;
  const CopyOptions& options_;
  StatementContext& context_;
  UtilityClient& client_;
  const std::shared_ptr<const WritePlan> plan_;
  const CopyRowParser parser_;
  Progress progress_{
      describe_operation(context_, "COPY FROM", "loading rows", *plan_->table, {{}, {}})};
  std::string decoded_input_;
  std::optional<char> invalid_byte_;
  CopyReader reader_;
  BinaryCopyReader binary_reader_;
};

std::uint64_t write_binary_rows(const std::shared_ptr<const Plan>& plan, StatementContext& context,
                                UtilityClient& client) {
  std::vector<Type> types;
  for (const ResultColumn& column : plan->columns) {
    types.push_back(column.type);
  }
  const QueryFrame frame(*context.transaction);
  Execution execution(plan, {}, context);
  client.begin_copy_out(types.size(), true);
  // Clients expect the header in the message of the first row.
  std::string message(binary_copy_header);
  std::uint64_t row_count = 0;
  for (; execution.next(); ++row_count) {
    append_binary_copy_row(message, execution.get_row(), types, *context.evaluation);
    client.write_copy_data(message);
    message.clear();
  }
  client.write_copy_data(message.append(binary_copy_trailer));
  client.finish_copy_out();
  return row_count;
}

std::uint64_t copy_query_out(const Node& query, std::string_view source_text,
                             const CopyOptions& options, StatementContext& context,
                             UtilityClient& client) {
  if (!is_plannable_statement(query)) {
    throw_unsupported("COPY (SELECT INTO)");
  }
  const std::shared_ptr<const Plan> plan =
      create_plan(query, context, {.allows_parameters = false, .source_text = source_text});
  if (!plan->returns_rows) {
    throw_sql_error(SqlState::feature_not_supported, "COPY query must have a RETURNING clause");
  }
  for (const Relation* relation : list_plan_relations(*plan)) {
    SchemaSession::from_context(context).utility_relations.push_back(
        {relation->oid, plan->is_writing});
  }
  if (options.is_binary) {
    return write_binary_rows(plan, context, client);
  }
  std::vector<std::string> names;
  for (const ResultColumn& column : plan->columns) {
    names.push_back(column.name);
  }
  const std::vector<bool> forces_quotes = select_columns(options.force_quote, names);
  const QueryFrame frame(*context.transaction);
  Execution execution(plan, {}, context);

  std::string line;
  std::string text;
  // `append_text` returns false for NULL.
  const auto write_line = [&](auto append_text, bool is_header) {
    line.clear();
    for (std::size_t index = 0; index < names.size(); ++index) {
      line.append(index > 0 ? 1 : 0, options.format.delimiter);
      text.clear();
      if (append_text(index)) {
        const bool resembles_end_marker = names.size() == 1 && text == "\\.";
        append_copy_field(line, text, options.format,
                          resembles_end_marker || (forces_quotes[index] && !is_header));
      } else {
        line += options.format.null_marker;
      }
    }
    line.push_back('\n');
    if (const TextEncoding* encoding = options.get_stream_encoding(context.evaluation->settings)) {
      encoding->encode_suffix(line, 0);
    }
    client.write_copy_data(line);
  };
  client.begin_copy_out(names.size(), false);
  if (options.header != CopyHeader::absent) {
    write_line(
        [&](std::size_t index) {
          text = names[index];
          return true;
        },
        true);
  }
  std::uint64_t row_count = 0;
  for (; execution.next(); ++row_count) {
    write_line(
        [&](std::size_t index) {
          const Value& value = execution.get_row()[index];
          if (!value.is_null()) {
            append_text_value(text, value, plan->columns[index].type, *context.evaluation);
          }
          return !value.is_null();
        },
        false);
  }
  client.finish_copy_out();
  return row_count;
}

// FREEZE changes nothing here. TRUNCATE of an empty table only locks it.
void require_new_storage(const Relation& table, const StatementContext& context) {
  const std::shared_ptr<const Catalog> catalog = get_committed_catalog(context);
  const Relation* committed = catalog->find_relation(table.oid);
  if (committed != nullptr && committed->kind == RelationKind::table &&
      committed->get_clustered_index().storage_id == table.get_clustered_index().storage_id &&
      !context.transaction->get_locks().holds_lock(make_table_key(table.oid),
                                                   LockMode::share_row_exclusive)) {
    throw_sql_error(SqlState::object_not_in_prerequisite_state,
                    "COPY FREEZE needs a table that this transaction has created or truncated");
  }
}

StandaloneExpression bind_filter(const Node& condition, const Relation& table,
                                 std::string_view source_text, StatementContext& context) {
  const ResolvedPtr resolved = analyze_standalone_expression(
      condition, {&table, types::boolean, "COPY FROM WHERE conditions"}, context,
      {.source_text = source_text});
  // The filter runs before they are computed.
  for (const ColumnIndex column : list_read_columns(*resolved, table)) {
    if (table.columns[column].generation == ColumnGeneration::stored) {
      throw_sql_error(SqlState::invalid_column_reference,
                      "a COPY FROM WHERE condition cannot read generated column \"{}\"",
                      table.columns[column].name);
    }
  }
  return lower_standalone_expression(*resolved, &table, context);
}

}  // namespace

std::uint64_t execute_copy(const PgQuery__CopyStmt& statement, std::string_view source_text,
                           StatementContext& context, UtilityClient& client) {
  if (*statement.filename != '\0' || statement.is_program != 0) {
    throw make_unsupported_error("COPY with a file or program on the server")
        .with_hint("Use STDIN or STDOUT, as psql's \\copy does.");
  }
  const CopyOptions options = parse_copy_options(statement);
  if (statement.relation == nullptr) {
    return copy_query_out(*statement.query, source_text, options, context, client);
  }
  const Catalog& catalog = *context.catalog;
  const Relation& table =
      catalog.resolve_relation(get_name(*statement.relation), context.search_path);
  const bool is_input = statement.is_from != 0;
  if (is_input && table.kind == RelationKind::view && !table.triggers.empty()) {
    throw_unsupported("COPY into a view");
  }
  if ((table.kind != RelationKind::table || table.is_materialized_view() ||
       (table.partitioning && !is_input)) &&
      (is_input || table.kind != RelationKind::virtual_table)) {
    throw_sql_error(SqlState::wrong_object_type, "cannot copy {} {} \"{}\"",
                    is_input ? "to" : "from", table.get_kind_name(), table.name);
  }
  const std::vector<ColumnIndex> columns =
      resolve_copied_columns(table, QUORATE_NODES(statement, attlist));
  if (!is_input) {
    const std::string query = fmt::format("SELECT {} FROM {}", quote_column_names(table, columns),
                                          quote_relation_name(catalog, table));
    return copy_query_out(*parse_statements(query).at(0).node, {}, options, context, client);
  }
  require_column_privileges(catalog, context.role_oid, table, Privilege::insert, columns);
  if (is_row_security_active(catalog, context.role_oid, table)) {
    throw SqlError(context.allows_row_security ? SqlState::feature_not_supported
                                               : SqlState::insufficient_privilege,
                   "COPY FROM not supported with row-level security")
        .with_hint("Use INSERT statements instead.");
  }
  require_assumed_role(context);
  if (context.is_read_only) {
    throw_sql_error(SqlState::read_only_sql_transaction,
                    "cannot execute COPY FROM in a read-only transaction");
  }
  if (options.is_frozen) {
    require_new_storage(table, context);
  }
  std::optional<StandaloneExpression> filter;
  if (is_present(statement.where_clause)) {
    filter = bind_filter(*statement.where_clause, table, source_text, context);
  }
  context.transaction->require_certification();
  protect_initial_load(context, table);
  SchemaSession::from_context(context).utility_relations.push_back({table.oid, true});
  return CopyLoader(table, columns, options, std::move(filter), context, client).load_rows();
}

}  // namespace quorate::sql
