"""A COPY on background threads, or beyond the write limit, is atomic with the rest of its block."""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from outcomes import SUCCESS, fetch_value, poll_until, try_execute

# These rows exceed the write limit of 1 GiB.
ROW_COUNT = 280_000
PADDING = "x" * 4000
TABLE = "CREATE TABLE loaded (id int PRIMARY KEY, padding text)"
TTL_S = 30


def start_single_node(start_cluster):
    return start_cluster(
        node_count=1, memory_budget_mib=1024, background_thread_count=3, log_retention_size="256MiB"
    )


def copy_padded_rows(connection):
    with connection.cursor().copy("COPY loaded FROM STDIN") as copy:
        for first_id in range(0, ROW_COUNT, 250):
            copy.write("".join(f"{key}\t{PADDING}\n" for key in range(first_id, first_id + 250)))


@pytest.mark.parametrize(
    ("options", "level", "statement", "ttl_s"),
    [
        pytest.param(f"WITH (ttl = '{TTL_S} s')", "READ COMMITTED", "SELECT 1", TTL_S, id="ttl"),
        pytest.param(
            f"WITH (ttl = '{TTL_S} s')",
            "SERIALIZABLE",
            "ALTER TABLE loaded RESET (ttl)",
            TTL_S,
            id="reset_ttl",
        ),
        pytest.param("", "SERIALIZABLE", "ALTER TABLE loaded SET (ttl = '1 s')", 1, id="new_ttl"),
    ],
)
def test_load_that_commits_after_ttl_conflicts(start_cluster, options, level, statement, ttl_s):
    connection = start_single_node(start_cluster).execute_setup(f"{TABLE} {options}")
    with pytest.raises(psycopg.errors.SerializationFailure), connection.transaction():
        connection.execute(f"SET TRANSACTION ISOLATION LEVEL {level}")
        copy_start_time = time.monotonic()
        copy_padded_rows(connection)
        connection.execute(statement)
        ttl_start_time = copy_start_time if options else time.monotonic()
        time.sleep(max(0, ttl_start_time + ttl_s + 4 - time.monotonic()))
    assert fetch_value(connection, "SELECT count(*) FROM loaded") == 0


def test_index_build_follows_load_in_its_block(start_cluster):
    cluster = start_single_node(start_cluster)
    connection = cluster.execute_setup(
        f"{TABLE} WITH (ttl = '1 day')",
        "CREATE TABLE other (id int PRIMARY KEY, name text)",
        "INSERT INTO other SELECT g, md5(g::text) FROM generate_series(1, 20000) g",
        "BEGIN",
    )
    copy_padded_rows(connection)

    assert try_execute(connection, "CREATE INDEX ON other (name); COMMIT").sqlstate == SUCCESS

    assert fetch_value(connection, "SELECT count(*) FROM loaded") == ROW_COUNT
    assert fetch_value(connection, "SELECT id FROM other WHERE name = md5('7')") == 7


def test_index_build_beside_load_of_other_session_can_time_out(start_cluster):
    cluster = start_single_node(start_cluster)
    builder = cluster.execute_setup(
        TABLE,
        "CREATE TABLE other (id int PRIMARY KEY, name text)",
        "INSERT INTO other SELECT g, md5(g::text) FROM generate_series(1, 20000) g",
    )
    loader = cluster.open_connection()
    loader.execute("BEGIN")
    copy_padded_rows(loader)
    builder.execute("BEGIN; SET LOCAL statement_timeout = '1s'")

    with ThreadPoolExecutor(1) as executor:
        build = executor.submit(try_execute, builder, "CREATE INDEX ON other (name)")
        has_ended = poll_until(build.done, 30)
        loader.execute("COMMIT")

    assert (has_ended, build.result().sqlstate) == (True, "57014")


@pytest.mark.parametrize(
    ("column", "null_count"),
    [
        pytest.param("state", 200_000, id="column"),
        pytest.param("state[]", 200_000, id="array"),
        pytest.param("state", 100, id="control_one_thread"),
    ],
)
def test_load_conflicts_with_renamed_enum_label(start_cluster, column, null_count):
    cluster = start_cluster(node_count=1, background_thread_count=2)
    migrator = cluster.execute_setup(
        "CREATE TYPE state AS ENUM ('open', 'paid')",
        f"CREATE TABLE invoices (id int PRIMARY KEY, state {column})",
    )
    progress_query = "SELECT count(*) FROM pg_stat_progress_copy WHERE bytes_processed > 0"
    with (
        pytest.raises(psycopg.errors.SerializationFailure),
        cluster.open_connection().cursor().copy("COPY invoices FROM STDIN") as copy,
    ):
        copy.write("".join(f"{key}\t\\N\n" for key in range(null_count)))
        assert poll_until(
            lambda: copy.connection.pgconn.flush() == 0 and fetch_value(migrator, progress_query),
            30,
        )
        migrator.execute(
            """BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT count(*) FROM invoices;
               ALTER TYPE state RENAME VALUE 'open' TO 'other';
               ALTER TYPE state RENAME VALUE 'paid' TO 'open';
               ALTER TYPE state RENAME VALUE 'other' TO 'paid'; COMMIT"""
        )
        value = "{open}" if column.endswith("[]") else "open"
        copy.write("".join(f"{-key}\t{value}\n" for key in range(1, 101)))

    assert fetch_value(migrator, "SELECT count(*) FROM invoices") == 0
