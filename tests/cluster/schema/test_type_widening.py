"""A wider type keeps the stored values, so it needs no rewrite, even of a published table."""

import contextlib

import pytest
from compared_databases import Database, describe_differences
from outcomes import SUCCESS
from postgres_server import run_postgres

# The old type, a value of it, the new type, and an indexed expression.
WIDENINGS = [
    ("numeric(8,2)", "123456.78", "numeric(12,2)", "round(x)"),
    ("numeric(8,2)", "-0.5", "numeric(12,2) USING x::numeric(12,2)", "x::text"),
    ("numeric(4,1)[]", "{1.5,NULL}", "numeric(6,1)[]", "x[1]"),
    ("timestamp(0)", "2027-01-01 10:00:01", "timestamp(3)", "x::date"),
    ("timestamptz", "2027-01-01 10:00:01.123456Z", "timestamptz(6)", "x IS NULL"),
    ("time(1)", "10:00:01.5", "time(2)", "x"),
    ("interval day", "3 days", "interval second(2)", "x * 2"),
    ("interval(1)", "1.5 seconds", "interval(4)", "x"),
    ("varbit(3)", "101", "varbit(9)", "length(x)"),
    ("varchar(5)", "Depot", "varchar(9) USING x::varchar(9)", "lower(x)"),
    ("varchar(5)", "Depot", "text USING x", "lower(x)"),
    ("int", "-7", "bigint USING x::bigint", "x + 1"),
]
CONVERSIONS = [
    ("numeric(8,2)", "1.25", "numeric(12,3)", "x"),
    ("numeric(8,2)", "1.25", "numeric(7,2)", "x"),
    ("numeric", "1.255", "numeric(12,2)", "x"),
    ("timestamp", "2027-01-01 10:00:01.123456", "timestamp(5)", "x"),
    ("interval hour", "3 days 5 hours", "interval day", "x"),
    ("interval(4)", "1.5555 seconds", "interval(3)", "x"),
    ("char(3)", "ab", "char(5)", "x"),
    ("varchar(5)", "Depot", "varchar(9) USING x::varchar(2)", "lower(x)"),
    ("int", "7", "bigint USING id", "x"),
]


@pytest.fixture(scope="module")
def postgres_address():
    with run_postgres() as address:
        yield address


@pytest.fixture
def databases(shared_cluster, postgres_address):
    with (
        contextlib.closing(Database(shared_cluster.nodes[0].get_connection_string())) as quorate,
        contextlib.closing(Database(postgres_address)) as postgres,
    ):
        for database in (quorate, postgres):
            database.reset_schemas()
            database.connection.execute("SET TimeZone = 'UTC'")
        yield quorate, postgres


def create_table(databases, old_type, value, key):
    for database in databases:
        database.connection.execute(f"""
            CREATE TABLE t (id int PRIMARY KEY, x {old_type}) PARTITION BY LIST (id);
            CREATE TABLE part PARTITION OF t DEFAULT;
            CREATE INDEX ON t (({key}));
            INSERT INTO t VALUES (1, '{value}');
            CREATE PUBLICATION widened FOR TABLE t""")


def assert_same_results(shared_cluster, databases, key):
    quorate, postgres = databases
    assert not describe_differences(quorate.read_contents(), postgres.read_contents())
    for statement in [
        "SELECT format_type(atttypid, atttypmod) FROM pg_attribute"
        " WHERE attrelid = 'part'::regclass AND attname = 'x'",
        f"SELECT id FROM t WHERE ({key}) = (SELECT {key} FROM t)",
        "DELETE FROM t RETURNING x",
    ]:
        assert quorate.execute_statement(statement) == postgres.execute_statement(statement)
    shared_cluster.verify_data()


def get_appended_size(node):
    return node.get_metrics()["quorate_log_appended_bytes_total"]


@pytest.mark.parametrize(("old_type", "value", "new_type", "key"), WIDENINGS)
def test_widening_writes_no_rows(shared_cluster, databases, old_type, value, new_type, key):
    row_count = 30000
    create_table(databases, old_type, value, key)
    for database in databases:
        database.connection.execute(
            f"INSERT INTO t SELECT n, x FROM t, generate_series(2, {row_count}) n"
        )
    old_size = get_appended_size(shared_cluster.nodes[0])
    for database in databases:
        database.connection.execute(f"ALTER TABLE t ALTER x TYPE {new_type}")
    assert get_appended_size(shared_cluster.nodes[0]) - old_size < row_count
    for database in databases:
        database.connection.execute("DROP PUBLICATION widened; DELETE FROM t WHERE id > 1")
    assert_same_results(shared_cluster, databases, key)


@pytest.mark.parametrize(("old_type", "value", "new_type", "key"), CONVERSIONS)
def test_conversion_is_no_widening(shared_cluster, databases, old_type, value, new_type, key):
    create_table(databases, old_type, value, key)
    change = f"ALTER TABLE t ALTER x TYPE {new_type}"
    sqlstate = databases[0].execute_statement(change).sqlstate
    for database in databases:
        database.connection.execute("DROP PUBLICATION widened")
        assert database.execute_statement(change).sqlstate == SUCCESS
    assert sqlstate == "0A000"
    assert_same_results(shared_cluster, databases, key)


@pytest.mark.parametrize(
    ("old_type", "value", "new_type", "key"),
    [
        ("int", "-7", "bigint", "x << 31"),
        ("int", "-7", "bigint", "x::bit(64)"),
        ("int", "-7", "bigint", "to_hex(x)"),
        ("int", "-7", "bigint", "to_hex(x) || to_hex(id::bigint)"),
        ("int", "200", "bigint", "(id::bigint << 40) | (x << 24)"),
        ("varchar(9)", "1 ", "text", "CASE x WHEN id::char(3) THEN 1 ELSE 0 END"),
    ],
)
def test_index_with_a_new_result_is_rebuilt(
    shared_cluster, databases, old_type, value, new_type, key
):
    create_table(databases, old_type, value, key)
    for database in databases:
        database.connection.execute("DROP PUBLICATION widened")
        database.connection.execute(f"ALTER TABLE t ALTER x TYPE {new_type}")
    assert_same_results(shared_cluster, databases, key)
