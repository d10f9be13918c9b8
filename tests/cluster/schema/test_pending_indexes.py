"""Other sessions neither trust nor copy an unfinished index."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from outcomes import (
    SUCCESS,
    fetch_value,
    poll_until,
    try_execute,
)
from sql_workloads import (
    run_client,
    wait_for_constraint,
)


@pytest.mark.parametrize("is_pending", [True, pytest.param(False, id="control")])
@pytest.mark.parametrize(
    ("statement", "expected_sqlstate"),
    [
        pytest.param(
            "SELECT id, weight FROM parcels WHERE id = 0 GROUP BY id", "42803", id="group"
        ),
        pytest.param("CREATE VIEW v AS SELECT weight FROM parcels GROUP BY id", "42803", id="view"),
        pytest.param(
            "INSERT INTO parcels VALUES (1, 1) ON CONFLICT DO NOTHING", SUCCESS, id="skip"
        ),
    ],
)
def test_statement_ignores_primary_key_that_fails(
    start_cluster, statement, expected_sqlstate, is_pending
):
    cluster = start_cluster(node_count=1)
    client = cluster.execute_setup(
        "CREATE TABLE parcels (id int, weight int)",
        "INSERT INTO parcels SELECT g, g FROM generate_series(0, 1000000) g",
        "INSERT INTO parcels VALUES (0, 99)",
    )
    with ThreadPoolExecutor(1) as executor:
        add_key = "ALTER TABLE parcels ADD CONSTRAINT pk PRIMARY KEY (id)"
        future = executor.submit(try_execute, cluster.open_connection(), add_key)
        wait_for_constraint(client, "pk")
        if is_pending:
            time.sleep(0.1)
        else:
            future.result()
        outcome = try_execute(client, statement)
    assert future.result().sqlstate == "23505"
    assert outcome.sqlstate == expected_sqlstate, outcome


@pytest.mark.parametrize("row_count", [20000, pytest.param(10, id="control_small_table")])
def test_create_table_like_ignores_uncommitted_index(start_cluster, row_count):
    cluster = start_cluster(node_count=1)
    client = cluster.execute_setup(
        "CREATE TABLE parcels (id int PRIMARY KEY, code int, note text)",
        f"INSERT INTO parcels SELECT g, g, repeat('x', 100) FROM generate_series(1, {row_count}) g",
    )
    other = cluster.open_connection()
    other.execute("BEGIN; CREATE UNIQUE INDEX ON parcels (code)")
    client.execute("CREATE TABLE archive (LIKE parcels INCLUDING ALL)")
    other.execute("ROLLBACK")
    assert try_execute(client, "INSERT INTO archive VALUES (1, 7), (2, 7)").sqlstate == SUCCESS


@pytest.mark.parametrize(
    "constraint",
    [pytest.param("PRIMARY KEY", id="primary_key"), pytest.param("UNIQUE", id="control")],
)
def test_do_nothing_skips_duplicate_while_key_is_added(start_cluster, constraint):
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(
        "CREATE TABLE scans AS SELECT id FROM generate_series(1, 1000000) id"
    )

    def is_first_row_indexed():
        with connection.transaction(force_rollback=True):
            return try_execute(connection, "INSERT INTO scans VALUES (1)").sqlstate == "23505"

    with ThreadPoolExecutor(1) as executor:
        addition = f"ALTER TABLE scans ADD {constraint} (id)"
        future = executor.submit(cluster.open_connection().execute, addition)
        query = "SELECT count(*) FROM pg_index WHERE NOT indisvalid"
        assert poll_until(lambda: fetch_value(connection, query) == 1, 10)
        assert poll_until(is_first_row_indexed, 10)
        outcome = try_execute(connection, "INSERT INTO scans VALUES (1) ON CONFLICT DO NOTHING")
        future.result()
    assert outcome.sqlstate == SUCCESS


def test_dump_omits_constraints_that_are_being_added(start_cluster):
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(
        "CREATE TABLE parcels (depot int CONSTRAINT kept CHECK (depot > 0))",
        "INSERT INTO parcels VALUES (1)",
        "ALTER TABLE parcels ADD CONSTRAINT unvalidated CHECK (depot < 9) NOT VALID",
    )
    check = "CONSTRAINT pending CHECK (pg_sleep(60 * depot) IS NULL)"
    with ThreadPoolExecutor(1) as executor:
        adder = cluster.open_connection()
        executor.submit(try_execute, adder, f"ALTER TABLE parcels ADD {check}")
        wait_for_constraint(connection, "pending")
        dump = run_client(cluster, "pg_dump")
        adder.cancel()
    assert ["kept" in dump, "unvalidated" in dump, "pending" in dump] == [True, True, False]
