#include "sql/subscription/table_copy.h"

#include "common/random.h"
#include "runtime/background_tasks.h"
#include "runtime/progress.h"
#include "sql/copy/copy_row_parser.h"
#include "sql/ddl/subscriptions.h"
#include "sql/definitions/definition_text.h"
#include "sql/feed/source_connection.h"
#include "sql/feed/wire_fields.h"
#include "sql/subscription/target_table.h"
#include "sql/table/index_entry.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

// Of COPY text. With its index entries, a chunk usually commits as one entry.
constexpr std::size_t chunk_size = std::size_t{1} << 20U;
constexpr std::size_t lane_count = 8;
constexpr Duration input_timeout = std::chrono::milliseconds(50);
constexpr int first_version_with_generated_columns = 120000;
constexpr int first_version_with_row_filters = 150000;
// From this version on, attnames has a generated column only if the stream has it too.
constexpr int first_version_publishing_generated_columns = 180000;

// Whole lines of COPY text.
struct Chunk {
  std::string text;
  std::uint64_t first_line_number = 1;
  bool is_last = false;
};

bool is_table_empty(const Relation& table, StatementContext& context) {
  return !context.transaction
              ->scan_prefix(make_storage_prefix(table.get_clustered_index().storage_id),
                            ScanDirection::forward, constraint_read_mode)
              .next();
}

class TableCopier {
 public:
  TableCopier(WorkerSetup& setup, SourceConnection& source, Oid table_oid)
      : setup_(setup), source_(source), table_oid_(table_oid), session_(setup) {}

  // An empty table without triggers that needs several chunks is closed to other writers, and gets
  // each chunk in a transaction of its own. Any other is copied in one transaction. Either way, a
  // copy that is interrupted can be repeated without the loss of a client's write.
  void copy_table(Lsn lsn) {
    session_.begin_transaction();
    StatementContext& context = session_.get_context();
    if (context.catalog->find_relation(table_oid_) == nullptr) {
      return finish_copy(std::nullopt);
    }
    start_source_copy();
    Chunk chunk = read_chunk();
    bool is_parallel = false;
    repeat_on_conflict(session_, [&] {
      CatalogEditor editor(context);
      release_copied_tables(editor, setup_.subscription.oid, /*is_complete=*/false);
      storage_ids_ = list_storage_ids(context);
      const auto tables = list_partition_tree(*context.catalog, get_table(context));
      is_parallel = !chunk.is_last && std::ranges::all_of(tables, [&](const Relation* table) {
        return table->feed.copying_subscription_oid == 0 && !has_replica_triggers(*table) &&
               is_table_empty(*table, context);
      });
      if (is_parallel) {
        for (const Relation* table : tables) {
          editor.edit_relation(table->oid, [&](Relation& edited) {
            edited.feed.copying_subscription_oid = setup_.subscription.oid;
          });
        }
      }
      editor.finish();
    });
    if (is_parallel) {
      insert_in_parallel(std::move(chunk));
      repeat_on_conflict(session_, [&] {
        require_same_storage(context);
        record_copy(lsn);
      });
      setup_.subscription.tables[table_oid_] = lsn;
      return;
    }
    session_.begin_transaction();
    insert_chunks(chunk, context, [&] {
      if (chunk.is_last) {
        return false;
      }
      chunk = read_chunk();
      return true;
    });
    finish_copy(lsn);
  }

 private:
  [[nodiscard]] const Relation& get_table(const StatementContext& context) const {
    const Relation* table = context.catalog->find_relation(table_oid_);
    return table != nullptr ? *table : throw WorkerRestart();
  }

  // Of the table and its partitions.
  [[nodiscard]] std::vector<std::uint64_t> list_storage_ids(const StatementContext& context) const {
    std::vector<std::uint64_t> ids;
    for (const Relation* table : list_partition_tree(*context.catalog, get_table(context))) {
      ids.push_back(table->get_clustered_index().storage_id.value);
    }
    return ids;
  }

  // Another worker begins its copy with new storage.
  void require_same_storage(const StatementContext& context) const {
    if (list_storage_ids(context) != storage_ids_) {
      throw WorkerRestart();
    }
  }

  static void repeat_on_conflict(WorkerSession& session, absl::FunctionRef<void()> write) {
    while (true) {
      try {
        session.begin_transaction();
        write();
        return session.commit_transaction();
      } catch (const ConflictError&) {
        continue;
      }
    }
  }

  void start_source_copy() {
    const StatementContext& context = session_.get_context();
    const Relation& table = get_table(context);
    const std::string name = quote_relation_name(*context.catalog, table);
    const std::string publications = fmt::format(
        "pg_catalog.pg_publication_tables WHERE schemaname = {} AND tablename = {} AND pubname IN "
        "({})",
        quote_literal(context.catalog->get_schema(table.schema_oid).name),
        quote_literal(table.name), quote_literals(setup_.subscription.publication_names));
    const int version = source_.get_server_version();
    std::string condition = version >= first_version_with_generated_columns &&
                                    version < first_version_publishing_generated_columns
                                ? " AND attgenerated = ''"
                                : "";
    std::string filter = "true";
    if (version >= first_version_with_row_filters) {
      condition += fmt::format(" AND attname IN (SELECT unnest(attnames) FROM {})", publications);
      filter =
          source_
              .execute_command(
                  "SELECT string_agg(coalesce('(' || rowfilter || ')', 'true'), ' OR ') FROM " +
                  publications)
              .at(0)
              .at(0);
      if (filter.empty()) {
        throw_sql_error(
            SqlState::undefined_object,
            "table {} is no longer published; use ALTER SUBSCRIPTION ... REFRESH PUBLICATION",
            name);
      }
    }
    std::vector<std::string> quoted_names;
    for (const auto& row : source_.execute_command(
             fmt::format("SELECT attname FROM pg_catalog.pg_attribute WHERE attrelid = "
                         "{}::regclass AND attnum > 0 AND NOT attisdropped{} ORDER BY attnum",
                         quote_literal(name), condition))) {
      column_names_.push_back(row.at(0));
      quoted_names.push_back(quote_token(row[0], '"'));
    }
    const bool is_partitioned =
        !source_
             .execute_command(fmt::format(
                 "SELECT 1 FROM pg_catalog.pg_class WHERE oid = {}::regclass AND relkind = 'p'",
                 quote_literal(name)))
             .empty();
    source_.execute_command(fmt::format("COPY (SELECT {} FROM {}{} WHERE {}) TO STDOUT",
                                        fmt::join(quoted_names, ", "),
                                        is_partitioned ? "" : "ONLY ", name, filter));
  }

  Chunk read_chunk() {
    Chunk chunk{.first_line_number = line_count_ + 1};
    while (chunk.text.size() < chunk_size && !chunk.is_last) {
      const std::optional<std::string_view> line = source_.read_copy_data(input_timeout);
      chunk.is_last = !line;
      chunk.text += line.value_or("");
      line_count_ += line.value_or("").empty() ? 0 : 1;
    }
    progress_.add_bytes(chunk.text.size());
    progress_.add_rows(line_count_ + 1 - chunk.first_line_number);
    return chunk;
  }

  // Runs one statement, which continues while `replace_chunk` returns true.
  void insert_chunks(const Chunk& chunk, StatementContext& context,
                     absl::FunctionRef<bool()> replace_chunk) const {
    const QueryFrame frame(*context.transaction);
    const Relation& table = get_table(context);
    const std::shared_ptr<const WritePlan> plan =
        create_write_plan(table, ModificationCause::copy, context);
    const CopyOptions options;
    const CopyRowParser parser(*plan, resolve_source_columns(table, column_names_), options,
                               std::nullopt, context);
    CopyFieldSplitter splitter(options.format);
    StatementModifications modifications;
    ModificationPipeline pipeline(*plan, modifications, context);
    Row row(table.columns.size());
    pipeline.begin_operation(TriggerEvent::insert);
    do {
      CopyRecord record{.number = chunk.first_line_number};
      for (std::string_view text = chunk.text; !text.empty(); ++record.number) {
        context.check_interrupts();
        record.bytes = text.substr(0, text.find('\n'));
        text = text.substr(record.bytes.size() + 1);
        if (parser.parse_record(record, row, splitter, *context.evaluation)) {
          pipeline.insert_row(row);
        }
      }
    } while (replace_chunk());
    pipeline.end_operations();
    modifications.finish_statement(context);
  }

  void insert_in_parallel(Chunk chunk) {
    BackgroundTasks tasks(lane_count);
    for (bool is_last = false; !is_last;) {
      is_last = chunk.is_last;
      tasks.submit_task([this, task_chunk = std::exchange(chunk, {})](std::size_t /*lane_index*/) {
        WorkerSession session(setup_);
        repeat_on_conflict(session, [&] {
          require_same_storage(session.get_context());
          insert_chunks(task_chunk, session.get_context(), [] { return false; });
        });
      });
      while (tasks.get_pending_count() > (is_last ? 0 : 2 * lane_count)) {
        tasks.wait_for_oldest_task(setup_.check_interrupts);
      }
      if (!is_last) {
        chunk = read_chunk();
      }
    }
  }

  // Nullopt removes a dropped table from the subscription.
  void set_copy_lsn(Subscription& subscription, std::optional<Lsn> lsn) const {
    if (lsn) {
      subscription.tables[table_oid_] = lsn;
    } else {
      subscription.tables.erase(table_oid_);
    }
  }

  void record_copy(std::optional<Lsn> lsn) {
    CatalogEditor editor(session_.get_context());
    release_copied_tables(editor, setup_.subscription.oid, /*is_complete=*/lsn.has_value());
    session_.edit_subscription(
        editor, [&](Subscription& subscription) { set_copy_lsn(subscription, lsn); });
    editor.finish();
  }

  void finish_copy(std::optional<Lsn> lsn) {
    record_copy(lsn);
    session_.commit_transaction();
    set_copy_lsn(setup_.subscription, lsn);
  }

  WorkerSetup& setup_;
  SourceConnection& source_;
  Oid table_oid_;
  WorkerSession session_;
  std::vector<std::string> column_names_;
  std::vector<std::uint64_t> storage_ids_;
  std::uint64_t line_count_ = 0;
  Progress progress_{{.command = "COPY FROM",
                      .phase = "copying for a subscription",
                      .role_oid = setup_.subscription.access.owner,
                      .table_oid = table_oid_}};
};

}  // namespace

void copy_tables(WorkerSetup& setup) {
  SourceConnection source(setup.subscription.connection_string, setup.subscription.name,
                          setup.check_interrupts);
  // Only the creation of a slot tells the position of a snapshot.
  const std::string slot_name = fmt::format("quorate_copy_{:x}", generate_random_id());
  source.execute_command("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ");
  const Lsn lsn = parse_lsn(
      source
          .execute_command(fmt::format(
              "CREATE_REPLICATION_SLOT {} TEMPORARY LOGICAL pgoutput USE_SNAPSHOT", slot_name))
          .at(0)
          .at(1));
  for (const auto tables = setup.subscription.tables; const auto& [oid, copy_lsn] : tables) {
    if (!copy_lsn) {
      TableCopier(setup, source, oid).copy_table(lsn);
    }
  }
}

}  // namespace quorate::sql
