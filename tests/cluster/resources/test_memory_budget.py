"""A node stays within memory_budget."""

import contextlib
import selectors
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from cluster import wait_until
from outcomes import (
    SUCCESS,
    try_execute,
)
from sql_workloads import (
    MEBIBYTE,
    SETTINGS,
)


@pytest.mark.parametrize("value_size_mib", [16, pytest.param(1, id="control_1")])
def test_block_cache_stays_within_memory_budget(start_cluster, value_size_mib):
    """One connection reads 768 MiB of rows, one row per statement, and then stays idle."""
    cluster = start_cluster(node_count=1, **SETTINGS)
    connection = cluster.execute_setup("CREATE TABLE documents (id int PRIMARY KEY, body text)")
    row_count = 768 // value_size_mib
    for key in range(row_count):
        body = f"repeat('x', {value_size_mib * MEBIBYTE})"
        connection.execute(f"INSERT INTO documents VALUES ({key}, {body})")
    time.sleep(3)
    for key in range(row_count):
        outcome = try_execute(connection, f"SELECT length(body) FROM documents WHERE id = {key}")
        assert outcome.sqlstate in {SUCCESS, "53200"}, outcome
    time.sleep(5)
    idle_rss_mib = cluster.get_rss_mib(0)
    assert idle_rss_mib <= cluster.memory_budget_mib, f"{idle_rss_mib=:.0f}"


@pytest.mark.resource_intensive
def test_caches_borrow_unused_memory_and_return_it_to_a_request(start_cluster):
    """The caches' own share of 1 GiB is 312 MiB. The request stays within that of requests."""
    cluster = start_cluster(node_count=1, memory_budget_mib=1024, log_retention_size="64MiB")
    connection = cluster.execute_setup("CREATE TABLE labels (id int PRIMARY KEY, body text)")
    for start in range(0, 500_000, 1000):
        connection.execute(
            f"INSERT INTO labels SELECT {start} + i, repeat('x', 1000) "
            "FROM generate_series(1, 1000) i"
        )

    def has_borrowed_memory():
        connection.execute(
            "SELECT sum((SELECT length(body) FROM labels WHERE id = i * 7919::int8 % 500000)) "
            "FROM generate_series(1, 500000) i"
        )
        memory_size = cluster.get_metric(0, "quorate_storage_memory_bytes")
        unflushed_size = cluster.get_metric(0, "quorate_storage_unflushed_bytes")
        return memory_size - unflushed_size > 380 * MEBIBYTE

    wait_until(has_borrowed_memory, "the caches hold over 380 MiB", timeout=180)
    size = 110 * MEBIBYTE
    assert connection.execute(f"SELECT length(repeat('x', {size}))").fetchone() == (size,)
    cluster.assert_memory_within_budget()


@pytest.mark.parametrize("keeps_snapshots", [True, pytest.param(False, id="control")])
def test_open_snapshots_stay_within_memory_budget(start_cluster, keeps_snapshots):
    """Read-only transactions start between updates of 1 MB and of 2.6 MB (staged commits)."""
    cluster = start_cluster(node_count=1, **SETTINGS)
    writer = cluster.execute_setup(
        "CREATE TABLE parcels (id int PRIMARY KEY, version int, label text)",
        "INSERT INTO parcels SELECT generate_series(1, 2600), 0, repeat('x', 1000)",
    )
    for _ in range(30):
        for _ in range(11):
            writer.execute("UPDATE parcels SET version = version + 1 WHERE id <= 1000")
        time.sleep(0.3)
        writer.execute("UPDATE parcels SET version = version + 1")
        reader = cluster.open_connection()
        reader.execute("BEGIN READ ONLY; SELECT version FROM parcels WHERE id = 1")
        if not keeps_snapshots:
            reader.execute("COMMIT")
        writer.execute("UPDATE parcels SET version = version + 1")
    time.sleep(3)
    idle_rss_mib = cluster.get_rss_mib(0)
    assert idle_rss_mib <= cluster.memory_budget_mib, f"{idle_rss_mib=:.0f}"


@pytest.mark.parametrize("value_size_mib", [24, pytest.param(1, id="control_1")])
def test_merges_stay_within_memory_budget(start_cluster, value_size_mib):
    """One connection commits a wide row and a narrow row at a time, and never reads them."""
    cluster = start_cluster(node_count=1, **SETTINGS)
    connection = cluster.execute_setup("CREATE TABLE documents (id int PRIMARY KEY, body text)")
    for key in range(1, 720 // value_size_mib + 1):
        body = f"repeat('x', {value_size_mib * MEBIBYTE})"
        outcome = try_execute(
            connection, f"INSERT INTO documents VALUES ({key}, {body}), ({-key}, 'x')"
        )
        assert outcome.sqlstate in {SUCCESS, "53200"}, outcome
    time.sleep(15)
    cluster.assert_memory_within_budget()


@pytest.mark.parametrize(
    "statement",
    [
        pytest.param("SELECT repeat('1 ', 40000000)::int2vector IS NULL", id="int2vector"),
        pytest.param(f"GRANT SELECT ON {', '.join(['wide'] * 8000)} TO PUBLIC", id="grant"),
        pytest.param(
            "SELECT ('{' || repeat('1,', 40000000) || '1}')::int2[] IS NULL", id="control"
        ),
    ],
)
def test_statement_stays_within_memory_budget(start_cluster, statement):
    cluster = start_cluster(node_count=1, memory_budget_mib=512)
    columns = ", ".join(f"c{index} int" for index in range(1600))
    connection = cluster.execute_setup(f"CREATE TABLE wide ({columns})")

    try_execute(connection, statement)

    cluster.assert_memory_within_budget()


@pytest.mark.parametrize("first_line", ['1,"label', "1,label"], ids=["unmatched_quote", "control"])
def test_copy_stays_within_memory_budget(start_cluster, first_line):
    """Four clients each send 300 MB of CSV lines. WHERE discards the rows."""
    cluster = start_cluster(node_count=1, memory_budget_mib=512)
    cluster.execute_setup("CREATE TABLE labels (id int, body text)")
    chunk = ("2," + "x" * 997 + "\n") * 1000

    def load_labels(connection):
        statement = "COPY labels FROM STDIN (FORMAT csv) WHERE id < 0"
        with contextlib.suppress(psycopg.Error), connection.cursor().copy(statement) as copy:
            copy.write(first_line + "\n")
            for _ in range(300):
                copy.write(chunk)

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(load_labels, [cluster.open_connection() for _ in range(4)]))

    cluster.assert_memory_within_budget()


@pytest.mark.parametrize("is_chain", [True, pytest.param(False, id="control_flat")])
def test_drop_of_dependent_views_stays_within_memory_budget(start_cluster, is_chain):
    cluster = start_cluster(node_count=1)
    connection = cluster.open_connection()
    view_count = 12000
    statements = [f"CREATE VIEW v{index} AS SELECT 1 AS a" for index in range(view_count + 1)]
    for index in range(view_count):
        source = index + 1 if is_chain else view_count
        statements.append(f"CREATE OR REPLACE VIEW v{index} AS SELECT a FROM v{source}")
    for offset in range(0, len(statements), 500):
        connection.execute(";".join(statements[offset : offset + 500]))
    try_execute(connection, f"DROP VIEW v{view_count} CASCADE")
    cluster.assert_memory_within_budget()


@pytest.mark.parametrize("function", ["lpad", "rpad"])
def test_concurrent_padding_stays_within_memory_budget(start_cluster, function):
    cluster = start_cluster(node_count=1)
    clients = [cluster.open_connection().pgconn for _ in range(60)]
    for client in clients:
        client.send_query(f"SELECT {function}('x', 20000000)".encode())
    for client in clients:
        with selectors.DefaultSelector() as selector:
            selector.register(client.socket, selectors.EVENT_READ)
            assert selector.select(60)
    cluster.assert_memory_within_budget()
