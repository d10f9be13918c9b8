"""No byte that a temporary file has changed is committed or taken for a result."""

import contextlib
import os
from pathlib import Path

import pytest
from dev_cluster import require_root
from outcomes import SUCCESS, fetch_value, try_execute

NOTE = "repeat('amount=100 ', 90)"
PUBLISH_TABLE = [
    "CREATE PUBLICATION feed FOR TABLE t",
    "SELECT pg_create_logical_replication_slot('slot', 'test_decoding')",
]
DAMAGE_CASES = pytest.mark.parametrize("is_damaged", [True, False], ids=["damaged", "control"])


def list_temporary_files(cluster, kind, name_prefix=""):
    """`kind` is fd for open files, and map_files for mapped ones."""
    require_root()
    paths = []
    for link in Path(f"/proc/{cluster.get_pid(0)}/{kind}").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if f"/temporary/{name_prefix}" in os.readlink(link):
                paths.append(link)
    return paths


def overwrite_with_zeros(paths):
    """What a read returns after a failed write-back."""
    assert paths
    for path in paths:
        with path.open("r+b") as file:
            file.write(bytes(path.stat().st_size))


def change_amounts(cluster):
    """Changes one bit in each mapped file that holds a NOTE. Returns whether there is one."""
    is_found = False
    for path in list_temporary_files(cluster, "map_files"):
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
            if (offset := file.read().find(b"amount=100")) >= 0:
                os.pwrite(file.fileno(), b"amount=110", offset)
                is_found = True
    return is_found


@DAMAGE_CASES
@pytest.mark.parametrize(
    ("query", "name_prefix"),
    [
        pytest.param(
            """WITH kept AS MATERIALIZED (TABLE numbers)
               SELECT id FROM kept WHERE id > (SELECT min(id) - 1 FROM kept)""",
            "spill-",
            id="rows",
        ),
        pytest.param("SELECT id FROM numbers ORDER BY note", "spill-", id="sort"),
        pytest.param(
            "SELECT id FROM numbers INTERSECT ALL SELECT id FROM numbers",
            "array-",
            id="hash_table",
        ),
    ],
)
def test_query_reports_zeroed_file(start_cluster, query, name_prefix, is_damaged):
    row_count = 300_000
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(
        f"""CREATE TABLE numbers AS
            SELECT id, md5(id::text) note FROM generate_series(1, {row_count}) id""",
        "SET quorate.statement_memory_limit = '4MB'",
        f"BEGIN; DECLARE ids NO SCROLL CURSOR FOR {query}",
    )
    first_id = fetch_value(connection, "FETCH ids")
    if is_damaged:
        overwrite_with_zeros(list_temporary_files(cluster, "fd", name_prefix))

    outcome = try_execute(connection, "FETCH ALL ids")

    assert outcome.sqlstate == ("58030" if is_damaged else SUCCESS)
    assert is_damaged or sorted([(first_id,), *outcome.rows]) == [
        (key + 1,) for key in range(row_count)
    ]


def write_large_transaction(cluster, method, *setup_statements):
    connection = cluster.execute_setup(
        "CREATE TABLE t (id int PRIMARY KEY, note text)", *setup_statements, "BEGIN"
    )
    if method == "insert":
        connection.execute(f"INSERT INTO t SELECT id, {NOTE} FROM generate_series(1, 60000) id")
    else:
        # The rows that precede the background threads do not have the text.
        with connection.cursor().copy("COPY t FROM STDIN") as copy:
            for key in range(80_000):
                copy.write_row((key, "amount=100 " * 90 if key >= 20_000 else None))
    return connection


@DAMAGE_CASES
@pytest.mark.parametrize("method", ["insert", "copy"])
def test_large_transaction_commits_no_changed_value(start_cluster, method, is_damaged):
    cluster = start_cluster(node_count=1, memory_budget_mib=256)
    connection = write_large_transaction(cluster, method)
    assert not is_damaged or change_amounts(cluster)

    assert try_execute(connection, "COMMIT").sqlstate == ("58030" if is_damaged else SUCCESS)

    counts = connection.execute(f"SELECT count(note), count(*) FILTER (WHERE note = {NOTE}) FROM t")
    assert counts.fetchone() == ((0, 0) if is_damaged else (60_000, 60_000))


def count_published_notes(connection):
    query = f"""SELECT count(*), count(*) FILTER (WHERE strpos(data, {NOTE}) > 0)
                FROM pg_logical_slot_peek_changes('slot', NULL, NULL) WHERE data LIKE '%amount=%'"""
    return connection.execute(query).fetchone()


@DAMAGE_CASES
@pytest.mark.parametrize("method", ["insert", "copy"])
def test_large_transaction_publishes_no_changed_value(start_cluster, method, is_damaged):
    cluster = start_cluster(node_count=1, memory_budget_mib=256)
    connection = write_large_transaction(cluster, method, *PUBLISH_TABLE)
    assert not is_damaged or change_amounts(cluster)

    assert try_execute(connection, "COMMIT").sqlstate == ("58030" if is_damaged else SUCCESS)

    assert count_published_notes(connection) == ((0, 0) if is_damaged else (60_000, 60_000))


def test_commit_reports_zeroed_links_between_published_changes(start_cluster):
    cluster = start_cluster(node_count=1, memory_budget_mib=256)
    connection = write_large_transaction(cluster, "insert", *PUBLISH_TABLE)
    overwrite_with_zeros(list_temporary_files(cluster, "map_files"))

    assert try_execute(connection, "COMMIT").sqlstate == "58030"

    assert count_published_notes(connection) == (0, 0)


@pytest.mark.parametrize("method", ["insert", "copy"])
@pytest.mark.parametrize(
    "statement",
    [
        pytest.param(f"SELECT count(*) FROM t WHERE note <> {NOTE}", id="scan"),
        pytest.param(
            "SELECT max((SELECT note FROM t WHERE id = key)) FROM generate_series(1, 80000) key",
            id="lookups",
        ),
    ],
)
def test_large_transaction_reads_no_changed_value(start_cluster, method, statement):
    cluster = start_cluster(node_count=1, memory_budget_mib=256)
    connection = write_large_transaction(cluster, method)
    assert change_amounts(cluster)

    assert try_execute(connection, statement).sqlstate == "58030"


@pytest.mark.parametrize("level", ["SERIALIZABLE", "READ COMMITTED"])
@pytest.mark.parametrize("last_statement", ["RELEASE later", "ROLLBACK TO later"])
def test_large_transaction_reports_zeroed_links(start_cluster, level, last_statement):
    """The files hold the pointers between the writes, and the sorted runs of their keys."""
    cluster = start_cluster(node_count=1, memory_budget_mib=256)
    connection = cluster.execute_setup(
        "CREATE TABLE t (id int PRIMARY KEY)",
        f"BEGIN ISOLATION LEVEL {level}",
        "INSERT INTO t VALUES (0); SAVEPOINT later",
        "INSERT INTO t SELECT generate_series(1, 600000)",
    )
    overwrite_with_zeros(list_temporary_files(cluster, "map_files"))
    connection.execute(last_statement)

    assert try_execute(connection, "SELECT count(*) FROM t").sqlstate == "58030"

    connection.execute("ROLLBACK")
    assert fetch_value(connection, "SELECT count(*) FROM t") == 0
