"""A column rewrite stores what PostgreSQL stores."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from outcomes import (
    SUCCESS,
    poll_until,
    try_execute,
)
from sql_workloads import (
    count_constraints,
    fetch_rows,
)


@pytest.mark.parametrize(
    "clause_order", [pytest.param(1, id="source_first"), pytest.param(-1, id="control")]
)
def test_alter_type_using_reads_original_row(start_cluster, clause_order):
    """Every USING expression of one ALTER TABLE reads the values from before the statement."""
    clauses = [
        "ALTER tare TYPE numeric(8, 3) USING tare / 1000.0",
        "ALTER weight TYPE numeric(8, 3) USING (weight - tare) / 1000.0",
    ]
    connection = start_cluster(node_count=1).execute_setup(
        "CREATE TABLE parcels (id int PRIMARY KEY, tare int, weight int)",
        "INSERT INTO parcels VALUES (1, 500, 3000)",
        "ALTER TABLE parcels " + ", ".join(clauses[::clause_order]),
    )
    rows = fetch_rows(connection, "SELECT tare::text, weight::text FROM parcels")
    assert rows == [("0.500", "2.500")]


@pytest.mark.parametrize(
    "constraint",
    [pytest.param(", CHECK (opened <= closed)", id="check"), pytest.param("", id="control")],
)
def test_alter_type_checks_constraints_after_all_clauses(start_cluster, constraint):
    connection = start_cluster(node_count=1).execute_setup(
        f"CREATE TABLE shifts (id int PRIMARY KEY, opened timestamp, closed timestamp{constraint})",
        "INSERT INTO shifts VALUES (1, '2024-01-01 10:00', '2024-01-01 10:30')",
    )
    outcome = try_execute(
        connection,
        "ALTER TABLE shifts"
        " ALTER opened TYPE timestamptz USING opened AT TIME ZONE 'America/New_York',"
        " ALTER closed TYPE timestamptz USING closed AT TIME ZONE 'America/New_York'",
    )
    assert outcome.sqlstate == SUCCESS, outcome.message


@pytest.mark.parametrize(
    "change",
    [
        pytest.param("RENAME VALUE 'new' TO 'created'", id="renamed_label"),
        pytest.param("ADD VALUE 'created'", id="control"),
    ],
)
def test_online_retyping_converts_equal_values_equally(start_cluster, change):
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(
        "CREATE TYPE status AS ENUM ('new')",
        "CREATE TABLE parcels (id int PRIMARY KEY, status status)",
        "INSERT INTO parcels SELECT id, 'new' FROM generate_series(1, 1000000) id",
    )
    with ThreadPoolExecutor(1) as executor:
        retyping = "ALTER TABLE parcels ALTER status TYPE text"
        future = executor.submit(cluster.open_connection().execute, retyping)
        probe = "COMMENT ON TABLE parcels IS 'probe'"
        assert poll_until(lambda: try_execute(connection, probe).sqlstate == "55P03", 10)
        time.sleep(0.05)
        try_execute(connection, f"ALTER TYPE status {change}")
        future.result()
    assert len(fetch_rows(connection, "SELECT status, count(*) FROM parcels GROUP BY 1")) == 1


@pytest.mark.parametrize(
    "is_concurrent", [pytest.param(True, id="concurrent"), pytest.param(False, id="control")]
)
def test_validated_foreign_key_has_no_orphan_after_parent_rewrite(start_cluster, is_concurrent):
    cluster = start_cluster(node_count=1, memory_budget_mib=1024)
    connection = cluster.execute_setup(
        "CREATE TABLE depots (code text PRIMARY KEY); INSERT INTO depots VALUES ('a'), ('B')",
        "CREATE TABLE parcels (id int PRIMARY KEY, depot text)",
        "INSERT INTO parcels VALUES (0, 'a')",
        "INSERT INTO parcels SELECT i, 'B' FROM generate_series(1, 2000000) i",
    )
    add_key = "ALTER TABLE parcels ADD CONSTRAINT fk FOREIGN KEY (depot) REFERENCES depots"
    with ThreadPoolExecutor(1) as executor:
        validation = executor.submit(try_execute, cluster.open_connection(), add_key)
        while not validation.done() and not (is_concurrent and count_constraints(connection, "fk")):
            time.sleep(0.001)
        time.sleep(0.05)
        try_execute(connection, "ALTER TABLE depots ALTER code TYPE text USING upper(code)")
    orphans = connection.execute("SELECT * FROM parcels WHERE depot NOT IN (TABLE depots)")
    assert validation.result().sqlstate != SUCCESS or orphans.fetchall() == []
