"""A report does not certify its source, and every other transaction still does."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import wait_until
from outcomes import SUCCESS, fetch_value, try_execute
from sql_workloads import SET_LINEARIZABLE
from wire_client import FLUSH, SYNC, WireClient, make_query, make_statement

ROW_COUNT = 10_000
SCHEMA = f"""
    CREATE TABLE orders (id int PRIMARY KEY, depot int);
    INSERT INTO orders SELECT 2 * i, i % 10 FROM generate_series(1, {ROW_COUNT}) i;
    CREATE TABLE totals (id serial, amount bigint);
    CREATE TABLE amounts (amount bigint);
    CREATE TABLE depots (id bigint PRIMARY KEY, amount bigint);
    INSERT INTO depots VALUES (1, 0), ({ROW_COUNT}, 0);
    CREATE TABLE deliveries (depot bigint REFERENCES depots);
    CREATE FUNCTION log_total(total bigint) RETURNS bigint LANGUAGE sql
      AS 'INSERT INTO amounts VALUES (total) RETURNING amount';
    CREATE FUNCTION fill_scratch() RETURNS void LANGUAGE plpgsql
      AS 'BEGIN INSERT INTO scratch SELECT count(*) FROM orders; END'"""
INSERT_ORDER = "INSERT INTO orders VALUES (1, 1)"
COUNT = "SELECT count(*) FROM orders"
LEVELS = ["serializable", "repeatable read", "read committed"]
REPORTS = {
    "create_table": [f"CREATE TABLE report AS {COUNT}"],
    "select_into": ["SELECT count(*) INTO report FROM orders"],
    "create_table_in_block": ["BEGIN", f"CREATE TABLE report AS {COUNT}"],
    "create_temporary": [f"CREATE TEMP TABLE report AS {COUNT}"],
    "insert_temporary": [f"INSERT INTO scratch {COUNT}"],
    "insert_nothing": ["INSERT INTO scratch SELECT id FROM orders WHERE depot < 0"],
    "several_statements": [
        f"CREATE TEMP TABLE report AS {COUNT}",
        "TABLE report",
        "DROP TABLE report",
    ],
    "temporary_in_block": ["BEGIN", COUNT, f"INSERT INTO scratch {COUNT}"],
    "function_in_block": ["BEGIN", "SELECT fill_scratch()"],
    "dropped_at_commit": ["BEGIN", f"CREATE TEMP TABLE report ON COMMIT DROP AS {COUNT}"],
}
OTHER_TRANSACTIONS = {
    "permanent_insert": [f"INSERT INTO amounts {COUNT}"],
    "copy_and_rename": [
        "CREATE TABLE copied AS TABLE orders",
        "DROP TABLE orders",
        "ALTER TABLE copied RENAME TO orders",
    ],
    "copy_and_rename_in_block": [
        "BEGIN",
        "CREATE TABLE copied AS TABLE orders",
        "DROP TABLE orders",
        "ALTER TABLE copied RENAME TO orders",
    ],
    "temporary_copy_and_truncate": ["CREATE TEMP TABLE copied AS TABLE orders", "TRUNCATE orders"],
    "temporary_then_permanent": [
        f"INSERT INTO scratch {COUNT}",
        "INSERT INTO amounts TABLE scratch",
    ],
    "update_without_rows": [
        f"INSERT INTO scratch {COUNT}",
        "UPDATE orders SET depot = 0 WHERE id = 1",
    ],
    "locking_read": ["INSERT INTO scratch SELECT id FROM orders WHERE id = 1 FOR UPDATE"],
    "data_modifying_query": [
        "CREATE TABLE moved AS WITH old AS (DELETE FROM orders WHERE id < 9 RETURNING *) TABLE old"
    ],
    "notification": [f"INSERT INTO scratch {COUNT}", "NOTIFY channel"],
}
_database_numbers = itertools.count()


class ReportDatabase:
    """A new database that has SCHEMA."""

    def __init__(self, cluster):
        self.name = f"reports_{next(_database_numbers)}"
        self.node = cluster.nodes[0]
        self.node.execute_sql(f"CREATE DATABASE {self.name}")
        self.other = self.node.open_connection(dbname=self.name)
        self.other.execute(f"{SET_LINEARIZABLE}; {SCHEMA}")

    def commit_after_change(self, level, statements, change=INSERT_ORDER):
        """Returns the SQLSTATE of the commit. The flushed results forbid a second attempt."""
        address = self.node.get_connection_string(dbname=self.name)
        with WireClient.open_authenticated(address) as client:
            client.exchange(make_query("CREATE TEMP TABLE scratch (amount bigint)"))
            client.exchange(make_query(f"SET default_transaction_isolation = '{level}'"))
            for statement in statements:
                replies = client.exchange(make_statement(statement) + FLUSH, "CE")
                assert replies[-1][0] == "C", (statement, replies)
            self.other.execute(change)
            replies = client.exchange(make_query("COMMIT") if "BEGIN" in statements else SYNC)
        return next((reply.split()[-1] for reply in replies if reply[0] == "E"), SUCCESS)


@pytest.fixture
def database(shared_cluster):
    database = ReportDatabase(shared_cluster)
    yield database
    database.other.close()


@pytest.mark.parametrize("level", LEVELS)
@pytest.mark.parametrize("name", REPORTS)
def test_report_commits_after_change_of_its_source(database, name, level):
    assert database.commit_after_change(level, REPORTS[name]) == SUCCESS


@pytest.mark.parametrize("level", LEVELS[:2])
@pytest.mark.parametrize("name", OTHER_TRANSACTIONS)
def test_other_transaction_loses_to_change_of_its_source(database, name, level):
    assert database.commit_after_change(level, OTHER_TRANSACTIONS[name]) == "40001"


@pytest.mark.parametrize("name", ["copy_and_rename", "copy_and_rename_in_block"])
def test_migration_at_read_committed_loses_to_insert(database, name):
    assert database.commit_after_change("read committed", OTHER_TRANSACTIONS[name]) == "40001"


def test_report_loses_to_schema_change_of_its_source(database):
    change = "ALTER TABLE orders DROP depot"
    assert database.commit_after_change("serializable", REPORTS["create_table"], change) == "40001"


@pytest.mark.parametrize(
    "statement",
    [
        f"INSERT INTO amounts {COUNT}",
        f"INSERT INTO totals (amount) {COUNT}",
        f"UPDATE depots SET amount = ({COUNT}) WHERE id = 1",
        "UPDATE orders SET depot = 0 WHERE depot = 1",
        "DELETE FROM orders WHERE depot = 1",
    ],
)
def test_long_statement_at_read_committed_commits_after_change_of_its_source(database, statement):
    assert database.commit_after_change("read committed", [statement]) == SUCCESS


@pytest.mark.parametrize(
    ("statements", "change"),
    [
        pytest.param([f"INSERT INTO amounts {COUNT} WHERE id < 9"], INSERT_ORDER, id="short"),
        pytest.param(
            ["UPDATE depots SET amount = 1", f"INSERT INTO amounts {COUNT}"],
            INSERT_ORDER,
            id="after_write",
        ),
        pytest.param(
            ["UPDATE orders SET depot = 0 WHERE depot = 1"],
            "UPDATE orders SET depot = 5 WHERE id = 2",
            id="written_row",
        ),
        pytest.param(
            [f"INSERT INTO deliveries {COUNT}"],
            f"DELETE FROM depots WHERE id = {ROW_COUNT}",
            id="referenced_row",
        ),
    ],
)
def test_read_committed_certifies_all_but_long_source(database, statements, change):
    assert database.commit_after_change("read committed", statements, change) == "40001"


def test_long_statement_leaves_no_gap_in_sequence(database):
    with database.node.open_connection(dbname=database.name) as connection:
        connection.execute("SET default_transaction_isolation = 'read committed'")
        connection.execute("INSERT INTO totals (amount) SELECT id FROM orders")
        assert fetch_value(connection, "SELECT max(id) FROM totals") == ROW_COUNT


def test_long_insert_in_block_does_not_run_again_for_change_of_its_source(database):
    holder, reporter = (database.node.open_connection(dbname=database.name) for _ in range(2))
    with holder, reporter, ThreadPoolExecutor(1) as executor:
        holder.execute("BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO depots VALUES (5, 0)")
        reporter.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        report = f"INSERT INTO depots SELECT 5, ({COUNT}) RETURNING amount"
        future = executor.submit(fetch_value, reporter, report)
        wait_until(
            lambda: database.other.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount,
            "the report waits for its key",
        )
        database.other.execute(INSERT_ORDER)
        holder.execute("ROLLBACK")
        assert future.result() == ROW_COUNT


def test_report_on_distant_node_sees_every_acknowledged_commit(create_cluster):
    cluster = create_cluster(node_count=3, is_emulated=True).initialize_cluster()
    cluster.run_emulator("set", "--between", "east,central", "--round-trip-ms", 1)
    cluster.run_emulator("set", "--site", "west", "--round-trip-ms", 50)
    east, _, west = cluster.nodes
    east.execute_sql(SCHEMA)
    west.execute_sql(COUNT)
    reports = [
        f"CREATE TABLE report AS {COUNT}",
        f"CREATE TEMP TABLE report AS {COUNT}",
        f"INSERT INTO amounts {COUNT}",
        f"INSERT INTO scratch {COUNT}",
        "SELECT fill_scratch()",
    ]
    with east.open_connection() as writer, west.open_connection() as reporter:
        reporter.execute("SET default_transaction_isolation = 'read committed'")
        reporter.execute("CREATE TEMP TABLE scratch (amount bigint)")
        for index, report in enumerate(reports):
            writer.execute(f"INSERT INTO orders VALUES ({2 * index + 1}, 1)")
            assert try_execute(reporter, report).sqlstate == SUCCESS
            table = (
                "report" if "report" in report else "amounts" if "amounts" in report else "scratch"
            )
            query = f"SELECT max(amount) FROM {table} AS result (amount)"
            assert fetch_value(reporter, query) == ROW_COUNT + index + 1, report
    assert west.get_metrics()["quorate_implicit_locks_total"] == 0


def test_bind_of_writing_function_validates_nothing(create_cluster):
    (node,) = create_cluster(node_count=1).initialize_cluster().nodes
    node.execute_sql(SCHEMA)
    initial_count = node.get_metrics()["quorate_revalidations_total"]
    with node.open_connection() as connection, connection.transaction():
        for total in range(5):
            connection.execute("SELECT log_total(%s::bigint)", [total])
    assert node.get_metrics()["quorate_revalidations_total"] == initial_count
    assert node.execute_sql("SELECT count(*) FROM amounts") == [(5,)]
