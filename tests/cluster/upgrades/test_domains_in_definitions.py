"""What release 0.4.0 stored keeps its result, although new calls have another."""

from outcomes import fetch_value, try_execute
from release_upgrades import start_release, upgrade_with_full_stop, wait_for_version_5_rules

CALLS = "SELECT get_type_name(1::digit) || ' ' || array_ndims(ARRAY['{1}'::route]::text[])"
FORMATTED_ROUTE = "[[1],[1]][[1]][[1]]1"
WRITES = "UPDATE trips SET stops = '{2}'; DELETE FROM trips; INSERT INTO trips VALUES ('{1}')"


def test_stored_definitions_keep_their_domain_rules(start_cluster):
    cluster = start_release(start_cluster, 4)
    cluster.execute_setup(
        "CREATE DOMAIN digit AS int CHECK (VALUE < 10)",
        "CREATE DOMAIN route AS int[]",
        """CREATE FUNCTION get_type_name(anyelement) RETURNS text IMMUTABLE LANGUAGE sql
           AS 'SELECT pg_typeof($1)::text'""",
        """CREATE VIEW stored AS SELECT get_type_name(1::digit), ARRAY['{1}'::route]::text AS a,
           ARRAY(SELECT '{1}'::route)::text AS b""",
        "CREATE TABLE trips (stops route)",
        """CREATE FUNCTION format_route(x route) RETURNS text IMMUTABLE LANGUAGE plpgsql
           AS 'BEGIN RETURN concat(to_json(ARRAY[x, x]), to_json(ARRAY(SELECT x)),
                                   to_json(ARRAY[x]::int[]), (ARRAY[x]::text[])[1][1]); END'""",
        "CREATE INDEX ON trips (format_route(stops))",
        "INSERT INTO trips VALUES ('{1}')",
    )
    upgrade_with_full_stop(cluster)
    wait_for_version_5_rules(cluster)
    connection = cluster.open_connection()
    connection.execute(WRITES)
    assert fetch_value(connection, "SELECT format_route('{1}')") == FORMATTED_ROUTE
    assert fetch_value(connection, CALLS) == "digit 1"
    assert try_execute(connection, "TABLE stored").rows == [("integer", "{{1}}", "{{1}}")]
