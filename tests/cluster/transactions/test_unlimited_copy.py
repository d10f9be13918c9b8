"""One COPY into an empty table that exceeds the limit on a transaction's writes."""

import select
import struct
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from cluster import wait_until
from preload_libraries import CLOCK_LIBRARY_SOURCE, compile_library

pytestmark = pytest.mark.resource_intensive

ROW_COUNT = 600_000
CREATE_TABLE = """
CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE, body text);
"""


def write_rows(copy):
    body = "x" * 2000
    for start in range(0, ROW_COUNT, 100):
        copy.write(
            "".join(
                f"{index}\t{index * 7919 % 1_000_003}\t{body}\n"
                for index in range(start, start + 100)
            )
        )
        while copy.connection.pgconn.flush():
            select.select([], [copy.connection], [])


def copy_rows(connection, last_line=""):
    with connection.cursor().copy("COPY t (id, code, body) FROM STDIN") as copy:
        write_rows(copy)
        copy.write(last_line)


def count_rows(node):
    return node.execute_sql("SELECT count(*) FROM t")[0][0]


def count_stored_keys(cluster):
    """Includes those of storage that no table has."""
    return int(cluster.run_command("verify").stdout.splitlines()[1].split()[2])


def wait_for_first_batch(node):
    def has_logged_rows():
        return node.get_status()["applied_sequence_number"] > 1000

    wait_until(has_logged_rows, "the load has committed batches")


def wait_for_reclamation(cluster):
    wait_until(lambda: count_stored_keys(cluster) < 100, "the load's storage is discarded")


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(node_count=1).initialize_cluster()
    cluster.nodes[0].execute_sql(CREATE_TABLE)
    return cluster


@pytest.mark.parametrize(
    "first_statement",
    [
        "SELECT 1",
        "SET TRANSACTION ISOLATION LEVEL READ COMMITTED; TRUNCATE t",
        f"DROP TABLE t; {CREATE_TABLE}",
    ],
    ids=["existing", "read-committed", "new"],
)
def test_rows_appear_at_the_commit(cluster, first_statement):
    node = cluster.nodes[0]
    with node.open_connection(autocommit=False) as connection, ThreadPoolExecutor() as pool:
        connection.execute(first_statement)
        with connection.cursor().copy("COPY t FROM STDIN") as copy:
            write_rows(copy)
            if first_statement == "SELECT 1":
                wait_for_first_batch(node)
                assert node.execute_sql(
                    "SELECT relid::regclass::text FROM pg_stat_progress_copy "
                    "WHERE bytes_processed > 1e9"
                ) == [("t",)]
                node.execute_sql("CREATE TABLE during_load (id int)")
        assert connection.execute("UPDATE t SET body = 'y' WHERE code = 7919").rowcount == 1
        assert count_rows(node) == 0
        schema_change = pool.submit(node.execute_sql, "CREATE TABLE before_commit (id int)")
        wait_until(
            lambda: (
                node.execute_sql("SELECT 1 FROM pg_locks WHERE NOT granted") or schema_change.done()
            ),
            "the schema change waits",
        )
        connection.commit()
        schema_change.result()
    node.kill_process()
    cluster.start_nodes()
    assert node.execute_sql("SELECT count(*), sum(length(body)) FROM t") == [
        (ROW_COUNT, 2000 * (ROW_COUNT - 1) + 1)
    ]
    assert node.execute_sql("TABLE before_commit") == []
    # Each row has an index entry, and all but one an external value.
    assert 0 < count_stored_keys(cluster) - (3 * ROW_COUNT - 1) < 100


def test_duplicate_of_an_earlier_batch_undoes_the_load(cluster):
    node = cluster.nodes[0]
    with node.open_connection() as connection:
        with pytest.raises(
            psycopg.errors.UniqueViolation, match=rf"(?s)\(code\)=\(7919\).*line {ROW_COUNT + 1}"
        ):
            copy_rows(connection, "-1\t7919\tx\n")
        connection.execute("INSERT INTO t VALUES (1, 1)")
    assert count_rows(node) == 1
    wait_for_reclamation(cluster)


def advance_wall_clock(node, offset_s):
    """Takes effect at the node's next start."""
    offset_path, library_path = (node.cluster.directory / name for name in ("offset", "clock.so"))
    offset_path.write_bytes(struct.pack("l", offset_s))
    compile_library(CLOCK_LIBRARY_SOURCE, library_path, OFFSET_PATH=offset_path)
    node.environment = {"LD_PRELOAD": str(library_path), "ASAN_OPTIONS": "verify_asan_link_order=0"}


def test_crash_leaves_no_rows(cluster):
    node = cluster.nodes[0]
    with (
        pytest.raises(psycopg.OperationalError),
        node.open_connection() as connection,
        connection.cursor().copy("COPY t FROM STDIN") as copy,
    ):
        write_rows(copy)
        wait_for_first_batch(node)
        assert count_stored_keys(cluster) > 10_000
        node.kill_process()
    cluster.start_nodes()
    assert count_rows(node) == 0
    # A batch has over 8,000 keys of rows, but fewer than 1,000 fragments.
    wait_until(lambda: count_stored_keys(cluster) < 1000, "the load's rows are discarded")

    # The fragments of a batch that the crash has interrupted expire after an hour.
    node.stop_process()
    advance_wall_clock(node, 2 * 3600)
    cluster.start_nodes()
    wait_for_reclamation(cluster)


def test_table_with_rows_keeps_the_limit(cluster):
    node = cluster.nodes[0]
    with node.open_connection() as connection:
        connection.execute("INSERT INTO t VALUES (-1, -1)")
        with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="only into an empty table"):
            copy_rows(connection)
    assert count_rows(node) == 1


def test_one_transaction_loads_two_tables(cluster):
    node = cluster.nodes[0]
    with node.open_connection(autocommit=False, options="-c lock_timeout=60s") as connection:
        copy_rows(connection)
        connection.execute(f"ALTER TABLE t RENAME TO earlier; {CREATE_TABLE}")
        copy_rows(connection, "-1\t-1\tx\n")
    node.execute_sql("CREATE TABLE later (id int)")
    counts = [
        node.execute_sql(f"SELECT count(*) FROM {t}")[0][0] for t in ("earlier", "t", "later")
    ]
    assert counts == [ROW_COUNT, ROW_COUNT + 1, 0]


@pytest.mark.parametrize("last_line", ["", "-1\t-1\ty\n"], ids=["valid", "missing-parent"])
def test_foreign_keys_domains_and_expression_indexes(cluster, last_line):
    node = cluster.nodes[0]
    node.execute_sql("""
        DROP TABLE t;
        CREATE DOMAIN code AS int CHECK (VALUE < 1000003);
        CREATE FUNCTION negate(int) RETURNS int LANGUAGE sql IMMUTABLE RETURN -$1;
        CREATE TABLE sizes (size int PRIMARY KEY);
        INSERT INTO sizes VALUES (2000);
        CREATE TABLE t (id int PRIMARY KEY CHECK (negate(id) <= 1), code code, body text,
            size int GENERATED ALWAYS AS (octet_length(body)) STORED REFERENCES sizes,
            last_id int DEFAULT 599999 REFERENCES t, zone text DEFAULT 'Europe/Berlin');
        CREATE UNIQUE INDEX ON t (negate(code));
        CREATE INDEX ON t ((to_timestamp(id) AT TIME ZONE zone)) WHERE id % 100000 = 99999""")
    with node.open_connection() as connection:
        if last_line:
            with pytest.raises(psycopg.errors.ForeignKeyViolation, match=r"\(size\)=\(1\)"):
                copy_rows(connection, last_line)
        else:
            copy_rows(connection)
            assert connection.execute("DELETE FROM t WHERE id = 99999").rowcount == 1
    assert count_rows(node) == (0 if last_line else ROW_COUNT - 1)
    cluster.verify_data()
