"""An expression that PostgreSQL accepts gets its result or 0A000."""

import pytest
from outcomes import SUCCESS, try_execute
from sql_workloads import FEATURE_NOT_SUPPORTED


def test_time_at_time_zone_succeeds_or_is_unsupported(start_cluster):
    connection = start_cluster(node_count=1).open_connection()
    outcome = try_execute(connection, "SELECT (time '12:00' AT TIME ZONE 'UTC')::text")
    assert outcome.sqlstate in (SUCCESS, FEATURE_NOT_SUPPORTED), outcome


@pytest.mark.parametrize(
    "expression",
    [
        "ARRAY[x]",
        "ARRAY[x, x]",
        "ARRAY[[x], [x]]",
        "ARRAY[coalesce(x, x)]",
        "ARRAY(SELECT x)",
        "array_fill(x, ARRAY[2])",
        "array_append(NULL, x)",
        pytest.param(
            "count_dimensions(x)",
            marks=pytest.mark.known_bug("stored expressions may depend on a routine's result"),
        ),
        "count_arguments(x, x)",
        "'{}'::route[]",
        "'{}'::_route",
    ],
)
def test_array_of_domain_over_array_is_unsupported(shared_cluster, expression):
    with shared_cluster.nodes[0].open_connection() as connection:
        connection.execute(
            """BEGIN;
            CREATE DOMAIN route AS int[];
            CREATE FUNCTION count_dimensions(anyelement) RETURNS int LANGUAGE sql
              AS 'SELECT array_ndims(ARRAY[$1])';
            CREATE FUNCTION count_arguments(VARIADIC anyarray) RETURNS int LANGUAGE sql
              AS 'SELECT cardinality($1)';
            SELECT count_dimensions(ARRAY[1])"""
        )
        outcome = try_execute(connection, f"SELECT {expression} FROM (SELECT '{{1}}'::route x) t")
        connection.execute("ROLLBACK")
    assert outcome.sqlstate == FEATURE_NOT_SUPPORTED, outcome


@pytest.mark.known_bug("an error in a stored expression would leave existing rows undeletable")
def test_check_gets_no_stacked_array_of_domain(shared_cluster):
    with shared_cluster.nodes[0].open_connection() as connection:
        connection.execute(
            """BEGIN;
            CREATE DOMAIN route AS int[];
            CREATE FUNCTION count_dimensions(route) RETURNS int IMMUTABLE LANGUAGE plpgsql
              AS 'BEGIN RETURN array_ndims(ARRAY[$1]); END';
            CREATE TABLE trips (stops route CHECK (count_dimensions(stops) = 1))"""
        )
        outcome = try_execute(connection, "INSERT INTO trips VALUES ('{1}')")
        connection.execute("ROLLBACK")
    assert outcome.sqlstate in (SUCCESS, FEATURE_NOT_SUPPORTED), outcome


@pytest.mark.parametrize(
    ("prefix", "expected_sqlstate"),
    [
        ("", SUCCESS),
        ("CREATE VIEW counts AS", FEATURE_NOT_SUPPORTED),
        ("CREATE FUNCTION count_scans() RETURNS bigint RETURN", FEATURE_NOT_SUPPORTED),
    ],
    ids=["query", "view", "standard_body"],
)
def test_only_before_partitioned_table_cannot_be_stored(shared_cluster, prefix, expected_sqlstate):
    with shared_cluster.nodes[0].open_connection() as connection:
        connection.execute("BEGIN; CREATE TABLE scans (id int) PARTITION BY LIST (id)")
        outcome = try_execute(connection, f"{prefix} (SELECT count(*) FROM ONLY scans)")
        connection.execute("ROLLBACK")
    assert outcome.sqlstate == expected_sqlstate, outcome
