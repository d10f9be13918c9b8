#include <atomic>
#include <random>
#include <thread>

#include <gmock/gmock.h>

#include "sql/catalog/standalone_context.h"
#include "sql/copy/copy_format.h"
#include "sql/ddl/utility.h"
#include "sql/schema_change/node_schema_service.h"
#include "sql/schema_change/online_change.h"
#include "sql/table/row_codec.h"
#include "storage/expiry_history.h"
#include "test_client.h"
#include "transaction/transaction_manager.h"

namespace quorate::sql {
namespace {

using pgwire::TestClient;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

// Runs schema changes without a connection, so that a test decides when their online scans start.
class ManualSession final : private UtilityClient {
 public:
  explicit ManualSession(NodeSchemaService& service)
      : transaction_(service.get_transaction_manager().begin()), standalone_(service, {}) {
    standalone_.context.transaction = &transaction_;
    standalone_.context.role_oid = administrator_role_oid;
    standalone_.evaluation.settings.time_zone = *TimeZone::find_by_setting("Asia/Tokyo");
  }

  void run_statement(const std::string& text) {
    standalone_.session.refresh_catalog();
    std::ignore = execute_utility_statement(parse_statements(text).at(0), standalone_.context,
                                            *this, {.is_only_statement = true});
  }
  void commit_statement() { transaction_.commit(); }
  void run_online_scan() { standalone_.session.finish_commit(); }
  // Calls `action` once, after the first step has read some of its rows.
  void run_interrupted_scan(std::function<void()> action) {
    standalone_.evaluation.check_interrupts = [this, &action] {
      if (standalone_.context.transaction != &transaction_ && action) {
        std::exchange(action, nullptr)();
      }
    };
    run_online_scan();
  }

 private:
  void send_notice(const SqlError&) override {}
  void begin_copy_in(const Relation&, std::span<const ColumnIndex>, bool) override {}
  std::optional<std::string_view> read_copy_data() override { return std::nullopt; }
  void begin_copy_out(std::size_t, bool) override {}
  void write_copy_data(std::string_view) override {}
  void finish_copy_out() override {}

  Transaction transaction_;
  StandaloneContext standalone_;
};

class SchemaTest : public testing::Test {
 protected:
  SchemaTest() { node.engine.get_schema_service().stop_change_supervisor(); }

  static void run_sql(TestClient& client, const std::string& text) {
    ASSERT_THAT(client.run_query(text), Not(HasSubstr("E("))) << text;
  }

  // The first row's values, or the SQLSTATE.
  std::string query_value(const std::string& text) {
    const std::string summary = client.run_query(text);
    const std::size_t start = summary.find('(') + 1;
    return summary.substr(start, summary.find(')') - start);
  }

  // Opens both transactions on one snapshot, commits the first, and tries to commit the second.
  bool does_second_commit(const std::string& first_sql, const std::string& second_sql) {
    run_sql(client, "BEGIN ISOLATION LEVEL REPEATABLE READ;" + first_sql);
    run_sql(other_client, "BEGIN ISOLATION LEVEL REPEATABLE READ;" + second_sql);
    run_sql(client, "COMMIT");
    const std::string result = other_client.run_query("COMMIT");
    EXPECT_THAT(result, testing::AnyOf("C(COMMIT) Z(I)", "E(40001) Z(I)"));
    return result == "C(COMMIT) Z(I)";
  }

  Transaction begin_transaction() { return node.database.get_transaction_manager().begin(); }

  // The keys of all rows and index entries.
  std::vector<std::string> list_data_keys() {
    Transaction transaction = begin_transaction();
    std::vector<std::string> keys;
    for (Cursor cursor = transaction.scan({make_storage_prefix({1}), {&expiry_history_prefix, 1}});
         cursor.next();) {
      keys.emplace_back(cursor.get_key());
    }
    return keys;
  }

  // The log's clock reaches a snapshot with the next commit.
  void advance_clock(Duration duration) {
    node.database.advance_clock(duration);
    run_sql(client, "COMMENT ON SCHEMA public IS NULL");
  }

  std::vector<std::string> check_indexes() {
    const IndexReport report = node.engine.get_schema_service().check_all_indexes();
    EXPECT_THAT(report.failures, IsEmpty());
    return report.differences;
  }

  pgwire::TestDatabase node;
  TestClient client{node.engine};
  TestClient other_client{node.engine};
};

TEST(RowCodecTest, StoragePrefixesAreOrderedAndDistinct) {
  std::string previous_prefix = "\x01\xFF";
  for (const std::uint64_t id : {1UL, 200UL, 201UL, 255UL, 256UL, 65536UL, UINT64_MAX}) {
    const std::string prefix = make_storage_prefix({id});
    EXPECT_GE(prefix, get_prefix_end(previous_prefix));
    EXPECT_LT(prefix, key_space_end);
    const std::string key = prefix + "rest";
    std::string_view remaining = key;
    EXPECT_EQ(read_storage_prefix(remaining).value, id);
    EXPECT_EQ(remaining, "rest");
    previous_prefix = prefix;
  }
}

TEST(CopyReaderTest, RefusesAnEndlessRecord) {
  const std::string chunk(std::size_t{1} << 20U, 'x');
  CopyReader reader({}, [&] { return std::optional<std::string_view>(chunk); });
  EXPECT_THAT([&] { std::ignore = reader.read_record(); },
              testing::Throws<SqlError>(
                  testing::Field(&SqlError::sqlstate, SqlState::program_limit_exceeded)));
}

TEST_F(SchemaTest, SchemaChangeAbortsOnlyUsersOfItsTable) {
  run_sql(client, "CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (id int PRIMARY KEY)");
  EXPECT_TRUE(does_second_commit("CREATE INDEX ON a (id)", "INSERT INTO b VALUES (1)"));
  EXPECT_FALSE(does_second_commit("CREATE INDEX ON a (id)", "INSERT INTO a VALUES (1)"));
  EXPECT_FALSE(does_second_commit("INSERT INTO a VALUES (1)", "CREATE INDEX ON a (id)"));
  // With rows, the change would lock the table and the insert would wait.
  run_sql(client, "DELETE FROM a");
  EXPECT_FALSE(does_second_commit("INSERT INTO a VALUES (9)", "ALTER TABLE a ADD CHECK (id < 5)"));
  EXPECT_FALSE(does_second_commit("TRUNCATE a", "INSERT INTO b SELECT id + 1 FROM a"));
  EXPECT_FALSE(does_second_commit("CREATE TABLE c ()", "CREATE TABLE c (id int)"));
  EXPECT_THAT(check_indexes(), IsEmpty());
}

TEST_F(SchemaTest, RolledBackCatalogLeavesNoTraceInTheNext) {
  run_sql(client, "CREATE TABLE a (v int); CREATE TABLE b (v int)");
  // Each gives the OID of the later index, and some its name too, to another object.
  for (const char* aborted_change :
       {"CREATE TABLE public.c ()", "CREATE TABLE public.i ()", "CREATE INDEX i ON public.b (v)"}) {
    NodeSchemaService remote_service(node.database.get_transaction_manager(),
                                     make_session_features());
    ManualSession(remote_service).run_statement(aborted_change);
    run_sql(client, "CREATE INDEX i ON a (v)");
    for (int count = 0; count < 100; ++count) {
      run_sql(client, "TRUNCATE a");
    }
    Transaction transaction = begin_transaction();
    const auto catalog = remote_service.get_catalog(transaction);
    const Relation* table =
        catalog->find_table_of_index(catalog->find_class_oid({"public", "i"}, {}));
    EXPECT_EQ(table != nullptr ? table->name : "", "a") << aborted_change;
    run_sql(client, "DROP INDEX i");
  }
}

TEST_F(SchemaTest, RolledBackSequenceHasNoCurrentValue) {
  for (const std::string rollback : {"ROLLBACK; BEGIN", "ROLLBACK TO p"}) {
    run_sql(client, "BEGIN; SAVEPOINT p; CREATE SEQUENCE s; SELECT nextval('s')");
    run_sql(client, rollback + "; CREATE SEQUENCE t; COMMIT");
    EXPECT_EQ(query_value("SELECT currval('t')"), "55000");
    EXPECT_EQ(query_value("SELECT lastval()"), "55000");
    run_sql(client, "DROP SEQUENCE t");
  }
  run_sql(client, "CREATE SEQUENCE s; SELECT nextval('s')");
  run_sql(client, "BEGIN; CREATE SEQUENCE t; SELECT nextval('s'); ROLLBACK");
  EXPECT_EQ(query_value("SELECT currval('s')"), "2");
}

TEST_F(SchemaTest, DeferredChecksFollowSavepointsAndSchemaChanges) {
  run_sql(client,
          "CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE c (id int);"
          "INSERT INTO p VALUES (1); INSERT INTO c VALUES (1)");
  const std::string add_key = "ALTER TABLE c ADD FOREIGN KEY (id) REFERENCES p INITIALLY DEFERRED;";
  run_sql(client, "BEGIN; SAVEPOINT s;" + add_key +
                      "DELETE FROM p; ROLLBACK TO s; ALTER TABLE c ADD CHECK (id > 0); COMMIT");
  run_sql(client, add_key);
  const std::string empty_child = "BEGIN; DELETE FROM p; SAVEPOINT s; DELETE FROM c; TRUNCATE c;";
  EXPECT_THAT(client.run_query(empty_child + "ROLLBACK TO s; COMMIT"), HasSubstr("E(23503)"));
  run_sql(client, empty_child + "COMMIT");
}

TEST_F(SchemaTest, ConstraintsAreCertifiedUnderSnapshotIsolation) {
  run_sql(client,
          "CREATE TABLE p (id int PRIMARY KEY, code int UNIQUE, note text);"
          "CREATE TABLE c (p int REFERENCES p ON DELETE CASCADE, code int REFERENCES p (code));"
          "INSERT INTO p SELECT i, i FROM generate_series(1, 9) i");
  EXPECT_FALSE(
      does_second_commit("INSERT INTO p VALUES (10, 10)", "INSERT INTO p VALUES (11, 10)"));
  EXPECT_TRUE(does_second_commit("UPDATE p SET note = 'x'", "INSERT INTO c VALUES (1, 1)"));
  EXPECT_TRUE(does_second_commit("INSERT INTO c VALUES (1, 1)", "UPDATE p SET note = 'y'"));
  EXPECT_FALSE(does_second_commit("DELETE FROM p WHERE id = 2", "INSERT INTO c VALUES (2)"));
  EXPECT_FALSE(does_second_commit("INSERT INTO c VALUES (3)", "DELETE FROM p WHERE id = 3"));
  EXPECT_FALSE(
      does_second_commit("UPDATE p SET code = 44 WHERE id = 4", "INSERT INTO c VALUES (NULL, 4)"));
  EXPECT_FALSE(does_second_commit("CREATE TABLE d (p int REFERENCES p); INSERT INTO d VALUES (5)",
                                  "DELETE FROM p WHERE id = 5"));
}

TEST_F(SchemaTest, UpdateLeavesUnchangedIndexEntriesAlone) {
  run_sql(client,
          "CREATE TABLE t (id int PRIMARY KEY, a int, b int); CREATE INDEX ON t (a);"
          "INSERT INTO t VALUES (1, 1, 1)");
  const std::string entry_key = list_data_keys().at(1);
  Transaction observer = begin_transaction();
  observer.certify_key(entry_key);
  observer.require_certification();
  run_sql(client, "UPDATE t SET a = a, b = 2");
  EXPECT_NO_THROW(observer.commit());
}

TEST_F(SchemaTest, DroppedDataIsReclaimed) {
  run_sql(client,
          "CREATE TABLE t (id serial, a int); CREATE INDEX i ON t (a);"
          "INSERT INTO t (a) VALUES (1), (1)");
  EXPECT_EQ(list_data_keys().size(), 4);
  EXPECT_EQ(query_value("CREATE UNIQUE INDEX ON t (a)"), "23505");
  run_sql(client, "ALTER TABLE t ADD PRIMARY KEY (id)");
  run_sql(client, "BEGIN; TRUNCATE t; ROLLBACK");
  run_sql(client, "BEGIN; SAVEPOINT s; DROP TABLE t; ROLLBACK TO s; DROP INDEX i; COMMIT");
  EXPECT_EQ(list_data_keys().size(), 2);
  run_sql(client, "INSERT INTO t (a) VALUES (2); TRUNCATE t; INSERT INTO t (a) VALUES (3)");
  EXPECT_EQ(list_data_keys().size(), 1);
  run_sql(client, "DROP TABLE t");
  Transaction transaction = begin_transaction();
  // The catalog's history, its name keys and the upgrade's position are bounded.
  for (Cursor cursor = transaction.scan({"\x01"}); cursor.next();) {
    EXPECT_THAT(cursor.get_key().substr(0, 2),
                testing::AnyOf("\001a", "\001c", "\001n", "\001u", "\001w"));
  }
}

TEST_F(SchemaTest, RowsExpireWithTheirIndexEntries) {
  run_sql(client,
          "CREATE TABLE t (id int PRIMARY KEY, u int UNIQUE, v int) WITH (ttl = '1 hour');"
          "INSERT INTO t VALUES (1, 1, 0), (2, 2, 0)");
  advance_clock(std::chrono::minutes(40));
  run_sql(client, "UPDATE t SET v = 1 WHERE id = 2");
  run_sql(client, "CREATE INDEX ON t (v)");
  advance_clock(std::chrono::minutes(40));
  EXPECT_EQ(query_value("SELECT count(*), min(id) FROM t WHERE u > 0"), "1,2");
  EXPECT_EQ(list_data_keys().size(), 3);
  run_sql(client, "INSERT INTO t VALUES (1, 1, 5)");
  run_sql(client, "ALTER TABLE t RESET (ttl); UPDATE t SET v = 6 WHERE id = 1");
  advance_clock(std::chrono::hours(2));
  EXPECT_EQ(query_value("SELECT count(*), min(v) FROM t WHERE u > 0"), "2,1");
  EXPECT_THAT(check_indexes(), IsEmpty());
}

TEST_F(SchemaTest, ExpiryFollowsAColumn) {
  run_sql(
      client,
      "CREATE TABLE t (id int UNIQUE, seen timestamptz) WITH (ttl = '1 day', ttl_column = seen);"
      "INSERT INTO t VALUES (1, now() - interval '23 hours'), (2, now()), (3, NULL),"
      "(4, 'infinity'), (5, '-infinity'); ALTER TABLE t RENAME seen TO scanned");
  advance_clock(std::chrono::hours(2));
  EXPECT_EQ(query_value("SELECT string_agg(id::text, ' ' ORDER BY id) FROM t"), "2 3 4");
  EXPECT_EQ(query_value("ALTER TABLE t DROP scanned"), "2BP01");
  EXPECT_EQ(query_value("ALTER TABLE t SET (ttl_column = id)"), "42804");
  EXPECT_EQ(query_value("ALTER TABLE t SET (ttl = '-1 day')"), "22023");
  EXPECT_EQ(query_value("CREATE TABLE c (id int REFERENCES t (id))"), "0A000");
  EXPECT_THAT(check_indexes(), IsEmpty());
}

class TtlTest : public SchemaTest {
 protected:
  // Row N was seen N hours ago. Row 9 has no time.
  void create_table(const std::string& options) {
    run_sql(client, "CREATE TABLE t (id int PRIMARY KEY, u int UNIQUE, seen timestamptz)" +
                        options +
                        "; INSERT INTO t SELECT i, i, now() - i * interval '1 hour' "
                        "FROM generate_series(0, 4) i; INSERT INTO t VALUES (9, 9, NULL)");
  }
  std::string list_ids() {
    EXPECT_THAT(check_indexes(), IsEmpty());
    return query_value("SELECT string_agg(id::text, '' ORDER BY id) FROM t");
  }

  const std::string ttl_options = "WITH (ttl = '270 minutes', ttl_column = seen)";
};

TEST_F(TtlTest, LongerTtlKeepsLiveRowsAndRevivesNone) {
  create_table(ttl_options);
  run_sql(other_client, "BEGIN; ALTER TABLE t SET (ttl = '630 minutes')");
  node.database.advance_clock(std::chrono::hours(1));
  run_sql(other_client, "COMMIT; CREATE INDEX ON t (seen)");
  advance_clock(std::chrono::hours(5));
  EXPECT_EQ(list_ids(), "01239");
  advance_clock(std::chrono::hours(3));
  EXPECT_EQ(list_ids(), "019");
}

TEST_F(TtlTest, ShorterTtlAppliesAtOnceAndIsNotUndone) {
  create_table(ttl_options);
  run_sql(client, "ALTER TABLE t SET (ttl = '90 minutes')");
  EXPECT_EQ(list_ids(), "019");
  run_sql(client, "INSERT INTO t VALUES (5, 2, now()); ALTER TABLE t RESET (ttl)");
  advance_clock(std::chrono::hours(100));
  EXPECT_EQ(list_ids(), "0159");
  run_sql(client, "CREATE TABLE c (id int REFERENCES t); DROP TABLE c, t");
  EXPECT_FALSE(begin_transaction().scan_prefix({&expiry_history_prefix, 1}).next());
}

TEST_F(TtlTest, RowsWithoutATimeCountFromTheChange) {
  create_table("");
  advance_clock(std::chrono::hours(5));
  run_sql(client, "ALTER TABLE t SET (ttl = '1 hour')");
  advance_clock(std::chrono::minutes(50));
  run_sql(client, "UPDATE t SET u = 7 WHERE id = 1; ALTER TABLE t SET (ttl = '2 hours')");
  advance_clock(std::chrono::minutes(50));
  EXPECT_EQ(list_ids(), "012349");
  advance_clock(std::chrono::minutes(50));
  EXPECT_EQ(list_ids(), "1");
}

TEST_F(TtlTest, NewTtlColumnAppliesToExistingRowsOnline) {
  create_table("; CREATE VIEW v AS SELECT seen FROM t");
  ManualSession session(node.engine.get_schema_service());
  session.run_statement("ALTER TABLE public.t SET (ttl = '150 minutes', ttl_column = seen)");
  session.commit_statement();
  run_sql(client, "UPDATE t SET seen = now() WHERE id = 4; UPDATE t SET u = 8 WHERE id = 3");
  EXPECT_EQ(list_ids(), "012349");
  session.run_online_scan();
  EXPECT_EQ(list_ids(), "01249");
  advance_clock(std::chrono::hours(2));
  EXPECT_EQ(list_ids(), "049");
  run_sql(client,
          "ALTER TABLE t ADD due timestamptz; UPDATE t SET due = now() WHERE id = 9;"
          "ALTER TABLE t SET (ttl = '0', ttl_column = due)");
  advance_clock(std::chrono::hours(9));
  EXPECT_EQ(list_ids(), "04");
}

TEST_F(TtlTest, ClausesOfOneStatementApplyTogether) {
  for (const char* clauses :
       {"SET (ttl = '1 minute'), RESET (ttl_column)", "SET (ttl = '1 minute'), SET (ttl = '1 day')",
        "SET (ttl = '1 minute'), RESET (ttl)",
        "SET (ttl = '0'), SET (ttl_column = due), ADD due timestamptz",
        "SET (ttl_column = created), SET (ttl = '2 days')"}) {
    create_table(ttl_options);
    run_sql(client, "ALTER TABLE t ADD created timestamptz DEFAULT now() - interval '1 day'");
    run_sql(client, std::string("ALTER TABLE t ") + clauses);
    EXPECT_EQ(list_ids(), "012349") << clauses;
    run_sql(client, "DROP TABLE t");
  }
}

TEST_F(TtlTest, ChangeCoversItsOwnTransactionAndFollowsSavepoints) {
  create_table(ttl_options);
  run_sql(client,
          "BEGIN; INSERT INTO t VALUES (5, 5, now()); SAVEPOINT s;"
          "ALTER TABLE t SET (ttl = '30 minutes')");
  EXPECT_EQ(list_ids(), "0123459");
  run_sql(client,
          "ROLLBACK TO s; CREATE INDEX ON t (seen); ALTER TABLE t SET (ttl = '630 minutes');"
          "CREATE INDEX ON t (seen, u); INSERT INTO t VALUES (6, 6, now()); COMMIT");
  advance_clock(std::chrono::hours(9));
  EXPECT_EQ(list_ids(), "01569");
  advance_clock(std::chrono::hours(2));
  EXPECT_EQ(list_ids(), "9");
}

TEST_F(TtlTest, OnlyTheCommittedTtlExpiresRows) {
  const std::string shorten = "ALTER TABLE t SET (ttl = '1 minute');";
  const std::string shift =
      "ALTER TABLE t ALTER seen TYPE timestamptz USING seen - interval '9 h';";
  const std::string lengthen = "ALTER TABLE t SET (ttl = '1 day');";
  const std::vector<std::string> blocks = {shorten + lengthen,
                                           shorten + "CREATE INDEX ON t (seen);" + lengthen,
                                           shorten + "UPDATE t SET u = -u;" + lengthen,
                                           shift + lengthen,
                                           shorten + shift + lengthen,
                                           shift + "ALTER TABLE t RESET (ttl);",
                                           shorten + "ALTER TABLE t RESET (ttl_column);"};
  for (const std::string& statements : blocks) {
    create_table(ttl_options);
    run_sql(client, fmt::format("BEGIN; {} COMMIT", statements));
    EXPECT_EQ(list_ids(), "012349") << statements;
    run_sql(client, "DROP TABLE t");
  }
  create_table(ttl_options);
  run_sql(client, "BEGIN;" + lengthen + "CREATE INDEX ON t (seen);" + shorten + "COMMIT");
  EXPECT_EQ(list_ids(), "09");
}

TEST_F(TtlTest, ChangeRevivesNoExpiredRowOfItsOwnTransaction) {
  create_table(ttl_options);
  run_sql(client,
          "BEGIN; INSERT INTO t VALUES (5, 5, '2000-01-01'), (6, 5, now());"
          "SAVEPOINT s; ALTER TABLE t RESET (ttl); ROLLBACK TO s;"
          "INSERT INTO t VALUES (7, 7, '2000-01-01'), (8, 7, now());"
          "ALTER TABLE t RESET (ttl); COMMIT");
  EXPECT_EQ(list_ids(), "01234689");
}

TEST_F(TtlTest, ProvisionalIndexFollowsTheChangesOfItsBlock) {
  create_table(
      "WITH (ttl = '1 hour'); INSERT INTO t SELECT i, i, now() FROM generate_series(10, 29999) i");
  advance_clock(std::chrono::minutes(40));
  run_sql(client,
          "BEGIN; ALTER TABLE t RESET (ttl); ALTER TABLE t SET (ttl = '1 hour'); CREATE INDEX ON t "
          "(seen)");
  EXPECT_THAT(other_client.run_query("SELECT count(*) FROM pg_index WHERE NOT indisvalid"),
              HasSubstr("D(1)"));
  run_sql(client, "COMMIT");
  advance_clock(std::chrono::minutes(40));
  EXPECT_EQ(query_value("SELECT count(*) FROM t"), "29996");
  EXPECT_THAT(check_indexes(), IsEmpty());
}

TEST_F(TtlTest, CommitFailsAfterTheDeadlineOfItsRow) {
  create_table("WITH (ttl = '1 hour')");
  run_sql(client, "BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO t VALUES (5, 5, NULL)");
  node.database.advance_clock(std::chrono::hours(2));
  EXPECT_EQ(client.run_query("COMMIT"), "E(40001) Z(I)");
}

TEST_F(TtlTest, RollbackKeepsTheDeadlineOfAnEarlierRow) {
  create_table("WITH (ttl = '1 hour')");
  run_sql(client,
          "BEGIN; INSERT INTO t VALUES (5, 5, NULL); SAVEPOINT a;"
          "ALTER TABLE t SET (ttl = '1 minute'); ROLLBACK TO a");
  node.database.advance_clock(std::chrono::hours(2));
  EXPECT_EQ(client.run_query("COMMIT"), "E(40001) Z(I)");
}

TEST_F(TtlTest, CommitFailsAfterTheChangedDeadlineOfItsRow) {
  for (const char* options : {"", "WITH (ttl = '1 year')"}) {
    create_table(options);
    run_sql(client, "BEGIN; INSERT INTO t VALUES (5, 5, NULL); ALTER TABLE t SET (ttl = '1 hour')");
    node.database.advance_clock(std::chrono::hours(2));
    EXPECT_EQ(client.run_query("COMMIT"), "E(40001) Z(I)");
    run_sql(client, "DROP TABLE t");
  }
}

TEST_F(TtlTest, ChangeInAStagedCommitApplies) {
  create_table(ttl_options);
  run_sql(client,
          "CREATE TABLE large AS SELECT repeat('x', 100000) FROM generate_series(1, 250);"
          "ALTER TABLE t RESET (ttl)");
  advance_clock(std::chrono::hours(9));
  EXPECT_EQ(list_ids(), "012349");
}

TEST_F(TtlTest, OverdueRowIsCertifiedWhileExpiryIsPausedAndConflictsWithResuming) {
  create_table(ttl_options + "; CREATE TABLE copies (id int)");
  Transaction pause = begin_transaction();
  pause.put(expiry_pause_key, {});
  pause.commit();
  advance_clock(std::chrono::hours(9));
  const std::string copy_row = "INSERT INTO copies SELECT id FROM t WHERE id = 1";
  run_sql(client, copy_row);
  run_sql(other_client, "BEGIN;" + copy_row);
  Transaction resumption = begin_transaction();
  resumption.remove(expiry_pause_key);
  resumption.commit();
  EXPECT_EQ(other_client.run_query("COMMIT"), "E(40001) Z(I)");
  EXPECT_EQ(query_value("SELECT count(*) FROM copies"), "1");
  EXPECT_EQ(list_ids(), "9");
}

TEST_F(TtlTest, CancelledChangeOfTheTtlColumnRemovesNoRow) {
  // The scan checks for a cancellation only every few hundred rows.
  create_table("; INSERT INTO t SELECT i, i, now() FROM generate_series(100, 999) i");
  ManualSession session(node.engine.get_schema_service());
  session.run_statement("ALTER TABLE public.t SET (ttl = '0', ttl_column = seen)");
  session.commit_statement();
  EXPECT_THROW(
      session.run_interrupted_scan([] { throw SqlError(SqlState::query_canceled, "cancelled"); }),
      SqlError);
  run_sql(client, "INSERT INTO t VALUES (5, 5, now())");
  advance_clock(std::chrono::hours(9));
  EXPECT_EQ(query_value("SELECT count(*) FROM t"), "907");
}

TEST_F(TtlTest, ChangeConflictsWithAConcurrentWrite) {
  create_table(ttl_options);
  EXPECT_FALSE(does_second_commit("ALTER TABLE t SET (ttl = '1 year')",
                                  "INSERT INTO t VALUES (5, 5, now())"));
}

TEST_F(SchemaTest, IndexCheckFindsMissingAndAlteredEntries) {
  run_sql(client, "CREATE TABLE t (id int PRIMARY KEY, u int UNIQUE); INSERT INTO t VALUES (1, 1)");
  const std::string entry_key = list_data_keys().at(1);
  Transaction alteration = begin_transaction();
  alteration.put(entry_key, "other row");
  alteration.commit();
  EXPECT_THAT(check_indexes(), ElementsAre(HasSubstr("t_u_key")));
  Transaction removal = begin_transaction();
  removal.remove(entry_key);
  removal.commit();
  EXPECT_THAT(check_indexes(), ElementsAre(HasSubstr("expected 1 entries, found 0")));
}

TEST_F(SchemaTest, OversizedKeysAreRefusedButCanBeSearched) {
  run_sql(
      client,
      "CREATE TABLE t (k text PRIMARY KEY, v text); INSERT INTO t VALUES ('a', repeat('x', 9000))");
  EXPECT_EQ(query_value("INSERT INTO t VALUES (repeat('x', 9000))"), "54000");
  EXPECT_EQ(query_value("CREATE INDEX ON t (v)"), "54000");
  EXPECT_EQ(query_value("SELECT count(*) FROM pg_indexes WHERE tablename = 't'"), "1");
  EXPECT_EQ(query_value("DELETE FROM t WHERE k = repeat('x', 9000)"), "DELETE 0");
  EXPECT_EQ(query_value("DELETE FROM t WHERE k < repeat('x', 9000)"), "DELETE 1");
}

TEST_F(SchemaTest, SetvalAbortsOnlyOtherUsersOfEarlierValues) {
  run_sql(client, "CREATE TABLE t (id serial); INSERT INTO t DEFAULT VALUES");
  run_sql(other_client, "BEGIN; INSERT INTO t DEFAULT VALUES");
  run_sql(client, "BEGIN; INSERT INTO t DEFAULT VALUES; SELECT setval('t_id_seq', 50); COMMIT");
  EXPECT_EQ(other_client.run_query("COMMIT"), "E(40001) Z(I)");
  EXPECT_THAT(other_client.run_query("SELECT nextval('t_id_seq')"), HasSubstr("D(51)"));
  EXPECT_TRUE(does_second_commit("SELECT setval('t_id_seq', 70)", "CREATE TABLE other ()"));
}

TEST_F(SchemaTest, ViewDefinitionKeepsItsColumns) {
  run_sql(client,
          "CREATE TABLE a (x int); CREATE TABLE b (y int); CREATE VIEW v AS SELECT * FROM a, b;"
          "ALTER TABLE a ADD z int");
  EXPECT_THAT(client.run_query("SELECT pg_get_viewdef('v')"),
              HasSubstr("SELECT a.x,\n    b.y\n   FROM a,\n    b;"));
}

TEST_F(SchemaTest, PendingReclusteringFollowsOtherSchemaChanges) {
  // The expiry rules out a rewrite within the transaction, so the reclustering stays pending.
  run_sql(client,
          "CREATE TABLE t (id int, a int UNIQUE, b int) WITH (ttl = '1 day');"
          "INSERT INTO t VALUES (1, 1, 1), (2, 2, 2); ALTER TABLE t ADD PRIMARY KEY (id);"
          "UPDATE t SET a = 3 WHERE id = 1; ALTER TABLE t ADD c int DEFAULT 4, DROP b");
  EXPECT_EQ(list_data_keys().size(), 8);
  run_sql(client, "BEGIN; CREATE INDEX ON t (c); DELETE FROM t WHERE id = 2; TRUNCATE t; ROLLBACK");
  run_sql(client, "CREATE INDEX ON t (c)");
  EXPECT_EQ(list_data_keys().size(), 6);
  EXPECT_EQ(query_value("SELECT * FROM t WHERE a = 3"), "1,3,4");
  EXPECT_THAT(check_indexes(), IsEmpty());
}

TEST_F(SchemaTest, OnlineChangesStayConsistentUnderWrites) {
  constexpr int row_count = 3000;
  // The padding makes the table large enough for several scan partitions.
  run_sql(client, fmt::format("CREATE TABLE t (id int, u int, v int, w int UNIQUE, padding text);"
                              "INSERT INTO t SELECT i, i, i % 7, i, repeat('x', 600)"
                              "FROM generate_series(1, {}) i; CREATE INDEX by_id ON t (id)",
                              row_count));
  std::atomic<int> deleted_count = 0;
  const int initial_sum = std::stoi(query_value("SELECT sum(v) FROM t"));
  std::atomic<int> increment_count = 0;
  // The bound keeps the writers from prolonging a change on a slow machine.
  const auto write_rows = [&](const std::stop_token& stop_token, unsigned seed) {
    TestClient writer(node.engine);
    std::mt19937 generator(seed);
    for (int count = 0; count < 300 && !stop_token.stop_requested(); ++count) {
      const unsigned id = generator() % row_count + 1;
      switch (generator() % 4) {
        case 0:
          increment_count += static_cast<int>(
              writer.run_query(fmt::format("UPDATE t SET u = -u, v = v + 1 WHERE id = {}", id))
                  .starts_with("C(UPDATE 1)"));
          break;
        case 1:
          writer.run_query(fmt::format("UPDATE t SET id = -id WHERE id IN ({0}, -{0})", id));
          break;
        case 2:
          writer.run_query(
              fmt::format("WITH d AS (DELETE FROM t WHERE id = {} RETURNING id, u, v, w, padding)"
                          "INSERT INTO t TABLE d",
                          id));
          break;
        default:
          if (writer.run_query(fmt::format("DELETE FROM t WHERE id = {} AND v = 0", id))
                  .starts_with("C(DELETE 1)")) {
            ++deleted_count;
          }
      }
    }
  };
  unsigned seed = 0;
  const auto run_under_writes = [&](const char* statement) {
    const std::jthread first_writer(write_rows, ++seed);
    const std::jthread second_writer(write_rows, ++seed);
    return query_value(statement);
  };
  for (const char* statement :
       {"CREATE UNIQUE INDEX ON t (u)", "CREATE INDEX ON t (v) WHERE u > 0",
        "ALTER TABLE t ALTER v TYPE numeric", "ALTER TABLE t ADD PRIMARY KEY (id)",
        "ALTER TABLE t ALTER v SET NOT NULL", "ALTER TABLE t ADD CHECK (v >= 0)",
        "ALTER TABLE t ALTER v TYPE smallint",
        "ALTER TABLE t ADD token uuid NOT NULL DEFAULT gen_random_uuid()",
        "ALTER TABLE t ADD total int GENERATED ALWAYS AS (u + v) STORED",
        "CREATE INDEX ON t ((u + v))"}) {
    EXPECT_THAT(run_under_writes(statement), testing::AnyOf("CREATE INDEX", "ALTER TABLE"))
        << statement;
  }
  EXPECT_EQ(run_under_writes("CREATE UNIQUE INDEX ON t (v)"), "23505");
  EXPECT_THAT(check_indexes(), IsEmpty());
  EXPECT_EQ(query_value("SELECT count(DISTINCT abs(id)), count(*) FROM t"),
            fmt::format("{0},{0}", row_count - deleted_count));
  EXPECT_EQ(query_value("SELECT count(*), bool_and(indisvalid) FROM pg_index"), "6,t");
  Transaction transaction = begin_transaction();
  const auto catalog = node.engine.get_schema_service().get_catalog(transaction);
  EXPECT_EQ(catalog->resolve_relation({"public", "t"}, {}).get_clustered_index().name, "t_pkey");
  EXPECT_EQ(query_value("SELECT sum(v) FROM t"), std::to_string(initial_sum + increment_count));
  EXPECT_EQ(query_value("SELECT count(DISTINCT token), bool_and(total = u + v) FROM t"),
            fmt::format("{},t", row_count - deleted_count));
}

TEST_F(SchemaTest, WritersConvertWithTheSettingsOfTheRewrite) {
  run_sql(client,
          "CREATE TABLE t (id int PRIMARY KEY, seen timestamp DEFAULT '2025-01-01 09:00');"
          "CREATE INDEX ON t (seen); INSERT INTO t SELECT generate_series(1, 4)");
  ManualSession session(node.engine.get_schema_service());
  session.run_statement("ALTER TABLE public.t ALTER seen TYPE timestamptz");
  session.commit_statement();
  run_sql(client,
          "INSERT INTO t (id) VALUES (5), (6); UPDATE t SET id = 10 * id WHERE id IN (1, 5)");
  run_sql(client, "DELETE FROM t WHERE id IN (2, 6)");
  session.run_online_scan();
  EXPECT_EQ(query_value("SELECT pg_typeof(min(seen)), count(DISTINCT seen), sum(id) FROM t"),
            "timestamp with time zone,1,67");
  EXPECT_EQ(query_value("SELECT count(*) FROM t WHERE seen = '2025-01-01 00:00+00'"), "4");
  EXPECT_EQ(list_data_keys().size(), 8);
  EXPECT_THAT(check_indexes(), IsEmpty());
}

TEST_F(SchemaTest, VolatileRewriteKeepsTheCopiesOfWriters) {
  run_sql(client,
          "CREATE TABLE t (id int PRIMARY KEY, token text, n int); CREATE INDEX ON t (token);"
          "INSERT INTO t SELECT generate_series(1, 4)");
  ManualSession session(node.engine.get_schema_service());
  session.run_statement("ALTER TABLE public.t ALTER token TYPE uuid USING gen_random_uuid()");
  session.commit_statement();
  run_sql(client, "INSERT INTO t VALUES (5); UPDATE t SET n = 1 WHERE id = 1");
  session.run_online_scan();
  EXPECT_EQ(list_data_keys().size(), 10);
  EXPECT_THAT(check_indexes(), IsEmpty());
}

TEST_F(SchemaTest, ColumnRewriteExcludesOtherChanges) {
  run_sql(client, "CREATE TABLE t AS SELECT 1 AS n");
  {
    ManualSession session(node.engine.get_schema_service());
    session.run_statement("ALTER TABLE public.t ALTER n TYPE text");
    EXPECT_THAT([&] { session.run_statement("TRUNCATE public.t"); },
                testing::Throws<SqlError>(
                    testing::Field(&SqlError::sqlstate, SqlState::lock_not_available)));
  }
  ManualSession session(node.engine.get_schema_service());
  session.run_statement("ALTER TABLE public.t ALTER n TYPE text");
  session.run_statement("CREATE VIEW public.v AS SELECT n FROM public.t");
  session.commit_statement();
  EXPECT_THROW(session.run_online_scan(), SqlError);
  EXPECT_EQ(query_value("SELECT n + 1 FROM v"), "2");
  EXPECT_EQ(list_data_keys().size(), 1);
}

TEST_F(SchemaTest, EmptyEnumLabelCanBeANeighbor) {
  run_sql(client,
          "CREATE TYPE e AS ENUM ('', 'z'); ALTER TYPE e ADD VALUE 'a' BEFORE '';"
          "ALTER TYPE e ADD VALUE 'b' AFTER ''; ALTER TYPE e ADD VALUE 'y'");
  EXPECT_EQ(query_value("SELECT string_agg(enumlabel, '-' ORDER BY enumsortorder) FROM pg_enum"),
            "a--b-z-y");
}

TEST_F(SchemaTest, ConversionsOfOneStatementReadTheOriginalRow) {
  run_sql(client,
          "CREATE TABLE t (id int PRIMARY KEY, a int, b int, c int, parent int REFERENCES t);"
          "INSERT INTO t VALUES (1, 2, 3, 4, 1)");
  run_sql(client, "ALTER TABLE t ALTER id TYPE text, ALTER parent TYPE text");
  run_sql(client,
          "ALTER TABLE t ALTER a TYPE text USING b, ALTER b TYPE text USING a + c, DROP c,"
          "DROP CONSTRAINT t_pkey CASCADE");
  EXPECT_EQ(query_value("TABLE t"), "1,3,6,1");
  EXPECT_EQ(query_value("ALTER TABLE t ALTER a TYPE int USING 1, ALTER a TYPE text"), "0A000");
}

TEST_F(SchemaTest, PendingChangesKeepTheirInputs) {
  run_sql(client,
          "CREATE TYPE e AS ENUM ('a'); CREATE TABLE p (id int PRIMARY KEY);"
          "CREATE TABLE c (id int, v e); INSERT INTO p VALUES (1); INSERT INTO c VALUES (1, 'a')");
  for (const auto& [pending_change, other_change, sqlstate] :
       {std::tuple("ALTER TABLE public.c ALTER v TYPE text", "ALTER TYPE e RENAME VALUE 'a' TO 'b'",
                   "55P03"),
        std::tuple("ALTER TABLE public.c ADD FOREIGN KEY (id) REFERENCES public.p",
                   "ALTER TABLE p ALTER id TYPE int USING id + 1", "23503"),
        std::tuple("ALTER TABLE public.c ADD PRIMARY KEY (id)", "SELECT v FROM c GROUP BY id",
                   "42803")}) {
    ManualSession session(node.engine.get_schema_service());
    session.run_statement(pending_change);
    session.commit_statement();
    EXPECT_EQ(query_value(other_change), sqlstate);
    session.run_online_scan();
  }
}

TEST_F(SchemaTest, FailedForeignKeyIsRemovedDuringARewriteOfItsParent) {
  run_sql(client,
          "CREATE TABLE p (id int PRIMARY KEY, v int); INSERT INTO p VALUES (1, 1); CREATE TABLE c "
          "AS SELECT 2 AS id");
  ManualSession validation(node.engine.get_schema_service());
  validation.run_statement("ALTER TABLE public.c ADD FOREIGN KEY (id) REFERENCES public.p");
  validation.commit_statement();
  ManualSession rewrite(node.engine.get_schema_service());
  rewrite.run_statement("ALTER TABLE public.p ALTER v TYPE text");
  rewrite.commit_statement();
  EXPECT_THROW(validation.run_online_scan(), SqlError);
  EXPECT_EQ(query_value("SELECT count(*) FROM pg_constraint WHERE contype = 'f'"), "0");
  rewrite.run_online_scan();
}

TEST_F(SchemaTest, WritersCheckAPendingPrimaryKeyAgainstCopiedRows) {
  run_sql(client, "CREATE TABLE t AS SELECT n % 3 AS id, n FROM generate_series(1, 4) n");
  ManualSession session(node.engine.get_schema_service());
  session.run_statement("ALTER TABLE public.t ADD PRIMARY KEY (id)");
  session.commit_statement();
  // This copies one of the two rows with id 1.
  run_sql(client, "UPDATE t SET n = 10 WHERE n = 1");
  EXPECT_EQ(query_value("INSERT INTO t VALUES (1, 5)"), "23505");
  run_sql(client, "SET lock_timeout = '1ms'");
  EXPECT_EQ(query_value("INSERT INTO t VALUES (1, 5) ON CONFLICT DO NOTHING"), "55P03");
  run_sql(client, "RESET lock_timeout");
  EXPECT_EQ(query_value("INSERT INTO t VALUES (2, 5) ON CONFLICT ON CONSTRAINT t_pkey DO NOTHING"),
            "42704");
  EXPECT_EQ(query_value("CREATE TABLE c (id int REFERENCES t)"), "42704");
  run_sql(client, "CREATE TABLE c (LIKE t INCLUDING ALL); INSERT INTO c VALUES (1), (1)");
  run_sql(client, "DELETE FROM t WHERE n = 4");
  EXPECT_EQ(query_value("INSERT INTO t VALUES (1, 5)"), "23505");
  session.run_online_scan();
  EXPECT_EQ(query_value("INSERT INTO t VALUES (1, 5) ON CONFLICT DO NOTHING"), "INSERT 0 0");
  EXPECT_EQ(query_value("SELECT count(*), sum(n) FROM t"), "3,15");
}

TEST_F(SchemaTest, RewriteThatAnotherNodeCompletedIsNotReportedAsFailedAfterALaterOne) {
  run_sql(client, "CREATE TABLE t AS SELECT 1 AS n");
  NodeSchemaService& service = node.engine.get_schema_service();
  ManualSession session(service);
  session.run_statement("ALTER TABLE public.t ALTER n TYPE bigint USING n * 100");
  session.commit_statement();
  const auto table_oid = static_cast<Oid>(std::stoul(query_value("SELECT 't'::regclass::oid")));
  Transaction reader = service.get_transaction_manager().begin();
  const Oid rewrite_oid =
      service.get_catalog(reader)->get_relation(table_oid).list_pending_oids().at(0);
  StandaloneContext takeover(service, {});
  takeover.context.role_oid = administrator_role_oid;
  run_online_change(takeover.context, table_oid, rewrite_oid);
  run_sql(client, "ALTER TABLE t ALTER n TYPE numeric USING n + 1");

  EXPECT_THROW(session.run_online_scan(), CommitOutcomeUnknownError);
  EXPECT_EQ(query_value("SELECT n FROM t"), "101");
}

TEST_F(SchemaTest, PendingPrimaryKeySurvivesANewIndex) {
  run_sql(client, "CREATE TABLE t AS SELECT generate_series(1, 3) AS id");
  ManualSession session(node.engine.get_schema_service());
  session.run_statement("ALTER TABLE public.t ADD PRIMARY KEY (id)");
  session.commit_statement();
  run_sql(client, "INSERT INTO t VALUES (4)");
  run_sql(client, "CREATE INDEX ON t ((-id))");
  session.run_online_scan();
  EXPECT_EQ(query_value("INSERT INTO t VALUES (1)"), "23505");
  EXPECT_EQ(list_data_keys().size(), 8);
  EXPECT_THAT(check_indexes(), IsEmpty());
}

TEST_F(SchemaTest, StepOlderThanTheConflictIndexRestoresNoDeletedRow) {
  for (const char* statement :
       {"CREATE INDEX ON public.t (id)", "ALTER TABLE public.t ADD PRIMARY KEY (id)"}) {
    run_sql(client,
            "CREATE TABLE t AS SELECT generate_series(1, 600) AS id;"
            "CREATE TABLE long_keys (k text PRIMARY KEY)");
    ManualSession session(node.engine.get_schema_service());
    session.run_statement(statement);
    session.commit_statement();
    session.run_interrupted_scan([&] {
      run_sql(client, "DELETE FROM t WHERE id = 1");
      // These keys displace the deletion from the conflict index.
      for (int count = 0; count < 12; ++count) {
        run_sql(client,
                "INSERT INTO long_keys SELECT repeat(gen_random_uuid()::text, 200) FROM "
                "generate_series(1, 100)");
      }
    });
    EXPECT_EQ(query_value("SELECT count(*) FROM t"), "599");
    EXPECT_THAT(check_indexes(), IsEmpty());
    run_sql(client, "DROP TABLE t, long_keys");
  }
}

TEST_F(SchemaTest, ViolationsAreFoundAcrossScanPartitions) {
  run_sql(client,
          "CREATE TABLE t (id int, code text CHECK (code::int > 0), padding text);"
          "INSERT INTO t SELECT i, i, repeat('x', 600) FROM generate_series(1, 4000) i;"
          "INSERT INTO t VALUES (1, '40000')");
  EXPECT_EQ(query_value("ALTER TABLE t ADD PRIMARY KEY (id)"), "23505");
  EXPECT_EQ(query_value("CREATE UNIQUE INDEX ON t (id)"), "23505");
  EXPECT_EQ(query_value("ALTER TABLE t ALTER code TYPE smallint USING code::smallint"), "22003");
  EXPECT_EQ(query_value("ALTER TABLE t ALTER code TYPE int USING 5000 - code::int"), "23514");
  EXPECT_EQ(
      query_value("ALTER TABLE t ADD n int NOT NULL GENERATED ALWAYS AS (length(padding)) STORED"),
      "23502");
  run_sql(client, "UPDATE t SET id = NULL WHERE code = '40000'");
  EXPECT_EQ(query_value("ALTER TABLE t ADD PRIMARY KEY (id)"), "23502");
  EXPECT_EQ(list_data_keys().size(), 4001);
  run_sql(client, "DELETE FROM t WHERE id IS NULL");
  run_sql(client, "ALTER TABLE t ADD PRIMARY KEY (id)");
  EXPECT_EQ(list_data_keys().size(), 4000);
  EXPECT_EQ(query_value("SELECT count(*), sum(id) FROM t WHERE code = id::text"), "4000,8002000");
}

TEST_F(SchemaTest, BulkInsertFindsDuplicatesAroundEmptyRanges) {
  run_sql(client, "CREATE TABLE t (id int PRIMARY KEY, u int UNIQUE)");
  const auto insert_range = [&](std::string_view bounds, std::string_view last_row) {
    return query_value(
        fmt::format("INSERT INTO t SELECT i, i FROM generate_series({}) i UNION ALL SELECT {}",
                    bounds, last_row));
  };
  EXPECT_EQ(insert_range("1, 600", "1, 0"), "23505");
  EXPECT_EQ(insert_range("1, 600", "0, 300"), "23505");
  EXPECT_EQ(insert_range("1, 600", "2000, 2000"), "INSERT 0 601");
  EXPECT_EQ(insert_range("1001, 1600", "2000, 0"), "23505");
  EXPECT_EQ(insert_range("1001, 1600", "600, 0"), "23505");
  EXPECT_EQ(insert_range("1001, 1600", "0, 2000"), "23505");
  EXPECT_FALSE(does_second_commit("INSERT INTO t VALUES (3500)",
                                  "INSERT INTO t SELECT generate_series(3001, 3600)"));
}

}  // namespace
}  // namespace quorate::sql
