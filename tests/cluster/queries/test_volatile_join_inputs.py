"""An uncorrelated volatile subquery in FROM is evaluated once, not once per joined row."""

import psycopg
import pytest
from postgres_server import run_postgres

SCHEMA = (
    "CREATE TABLE depots AS SELECT generate_series(1, 3) AS id",
    "CREATE TABLE parcels (id int PRIMARY KEY, depot_id int, label text)",
    "INSERT INTO parcels SELECT i, i % 3 + 1 FROM generate_series(1, 300) i",
    "CREATE SEQUENCE labels",
)
SAMPLE = "(SELECT id FROM parcels ORDER BY random() LIMIT 10) sample"


@pytest.mark.parametrize("function", ["gen_random_uuid()", "nextval('labels')"])
@pytest.mark.parametrize("join", ["LEFT JOIN", pytest.param("JOIN", id="control_inner_join")])
def test_joined_subquery_generates_one_value_per_depot(start_cluster, join, function):
    connection = start_cluster(node_count=1).execute_setup(*SCHEMA)
    connection.execute(
        f"CREATE TABLE stored AS SELECT parcels.id, new_id FROM parcels {join}"
        f" (SELECT id, {function} AS new_id FROM depots) mapping ON mapping.id = depot_id"
    )
    assert connection.execute("SELECT count(DISTINCT new_id) FROM stored").fetchone() == (3,)


@pytest.mark.parametrize(
    "statement",
    [
        pytest.param(
            f"DELETE FROM parcels WHERE EXISTS (SELECT FROM {SAMPLE} WHERE sample.id = parcels.id)",
            id="exists",
        ),
        pytest.param(
            f"SELECT FROM (SELECT sample.id FROM parcels LEFT JOIN {SAMPLE} USING (id) OFFSET 0) j"
            " WHERE id IS NOT NULL",
            id="left_join",
        ),
        pytest.param(f"DELETE FROM parcels WHERE id IN (SELECT id FROM {SAMPLE})", id="control_in"),
    ],
)
def test_random_sample_has_its_limit_of_rows(start_cluster, statement):
    connection = start_cluster(node_count=1).execute_setup(*SCHEMA)
    row_counts = [connection.execute(statement).rowcount for _ in range(10)]
    assert row_counts == [10] * 10


@pytest.mark.parametrize(
    "subquery",
    [
        pytest.param("SELECT id, random() AS rank FROM parcels", id="volatile"),
        pytest.param("SELECT id, id AS rank FROM parcels", id="control_stable"),
    ],
)
def test_left_join_to_subquery_takes_linear_time(start_cluster, subquery):
    connection = start_cluster(node_count=1).execute_setup(
        "CREATE TABLE parcels AS SELECT generate_series(1, 30000) AS id",
        "SET statement_timeout = '10s'",
    )
    query = (
        f"SELECT count(rank) FROM parcels LEFT JOIN ({subquery} ORDER BY rank LIMIT 1000) ranked"
        " USING (id)"
    )
    assert connection.execute(query).fetchone() == (1000,)


def test_uncorrelated_input_of_simple_lateral_query_runs_once(start_cluster):
    connection = start_cluster(node_count=1).execute_setup(*SCHEMA)
    query = "SELECT n FROM depots, LATERAL (SELECT id, n FROM (SELECT nextval('labels') n) s) s"
    assert connection.execute(query).fetchall() == [(1,)] * 3


def test_filtered_input_of_simple_lateral_query_runs_as_in_default_plan(start_cluster):
    subquery = "SELECT * FROM (SELECT nextval('labels') n) s WHERE id > 0"
    query = f"SELECT n FROM depots, LATERAL ({subquery}) s"
    with run_postgres() as address, psycopg.connect(address, autocommit=True) as postgres:
        postgres.execute(";".join(SCHEMA))
        expected_rows = postgres.execute(query).fetchall()
    connection = start_cluster(node_count=1).execute_setup(*SCHEMA)
    assert connection.execute(query).fetchall() == expected_rows == [(1,)] * 3


def test_input_joined_to_subquery_without_from_runs_for_each_outer_row(start_cluster):
    connection = start_cluster(node_count=1).execute_setup(*SCHEMA)
    join = "(SELECT depots.id) single JOIN (SELECT nextval('labels') n) s ON single.id > 0"
    rows = connection.execute(f"SELECT (SELECT n FROM {join}) FROM depots").fetchall()
    assert sorted(rows) == [(1,), (2,), (3,)]
