"""At cluster version 5, the entries of each index over a function are computed again."""

import pytest
from node_operations import get_log_path, run_command
from outcomes import SUCCESS, poll_until, try_execute
from release_upgrades import start_release, upgrade_with_full_stop, wait_for_version_5_rules

ROW_COUNT = 2000
LOOKUP = "SELECT id FROM parcels WHERE compute_code(id) = 70"


def start_with_outdated_entries(start_cluster, new_factor, row_count=ROW_COUNT):
    """The function is falsely IMMUTABLE, which stands in for a result that a release changes."""
    cluster = start_release(start_cluster, 4, memory_budget_mib=256)
    cluster.execute_setup(
        "CREATE TABLE factors AS SELECT 1 AS factor",
        """CREATE FUNCTION compute_code(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql
           AS 'BEGIN RETURN id * (SELECT factor FROM public.factors); END'""",
        "CREATE TABLE parcels (id int PRIMARY KEY)",
        "CREATE UNIQUE INDEX codes ON parcels (compute_code(id))",
        f"INSERT INTO parcels SELECT generate_series(1, {row_count})",
        f"UPDATE factors SET factor = {new_factor}",
    )
    assert uses_index(cluster)
    assert cluster.try_execute(0, LOOKUP).rows == []
    return cluster


def uses_index(cluster):
    return "codes" in str(cluster.try_execute(0, f"EXPLAIN {LOOKUP}").rows)


def test_entries_are_corrected_after_the_upgrade(start_cluster):
    cluster = start_with_outdated_entries(start_cluster, new_factor=10)
    upgrade_with_full_stop(cluster)

    wait_for_version_5_rules(cluster)

    assert uses_index(cluster)
    assert cluster.try_execute(0, LOOKUP).rows == [(7,)]
    run_command(cluster, "verify")


def test_index_with_duplicates_serves_no_query_and_admits_no_further_one(start_cluster):
    cluster = start_with_outdated_entries(start_cluster, new_factor=0)
    upgrade_with_full_stop(cluster)

    assert poll_until(lambda: not uses_index(cluster), 60)

    connection = cluster.open_connection()
    query = "SELECT count(*) FROM parcels WHERE compute_code(id) = 0"
    assert try_execute(connection, query).rows == [(ROW_COUNT,)]
    assert try_execute(connection, "INSERT INTO parcels VALUES (0)").sqlstate == "23505"
    assert try_execute(connection, "DROP INDEX codes").sqlstate == SUCCESS
    wait_for_version_5_rules(cluster)


@pytest.mark.parametrize(
    ("clause", "expression"),
    [
        ("", "util.fold_code($1)"),
        ("SET search_path = util, public", "fold_code($1)"),
        ("", "lower($1) || set_config('TimeZone', 'UTC', true)"),
    ],
    ids=["handled_refusal", "skipped_schema", "set_config"],
)
def test_index_that_owner_cannot_compute_keeps_its_entries(start_cluster, clause, expression):
    cluster = start_release(start_cluster, 4, memory_budget_mib=256)
    cluster.execute_setup(
        f"""CREATE ROLE migrator;
            CREATE SCHEMA util;
            CREATE FUNCTION util.fold_code(text) RETURNS text IMMUTABLE RETURN lower($1);
            CREATE FUNCTION make_key(text) RETURNS text IMMUTABLE LANGUAGE plpgsql {clause}
              AS $$ BEGIN RETURN {expression}; EXCEPTION WHEN OTHERS THEN RETURN NULL; END $$;
            CREATE TABLE parcels (code text);
            CREATE UNIQUE INDEX codes ON parcels (make_key(code));
            ALTER TABLE parcels OWNER TO migrator;
            INSERT INTO parcels VALUES ('a')"""
    )
    upgrade_with_full_stop(cluster)

    wait_for_version_5_rules(cluster)

    assert cluster.try_execute(0, "INSERT INTO parcels VALUES ('A')").sqlstate == "23505"
    assert any('index="codes"' in get_log_path(cluster, node).read_text() for node in range(3))


@pytest.mark.parametrize(
    ("expression", "is_withdrawn"),
    [("$1", False), ("CASE WHEN $1 IS DISTINCT FROM NULL THEN $1 END", True)],
    ids=["same_results", "affected_form"],
)
def test_index_is_withdrawn_only_if_results_may_change(start_cluster, expression, is_withdrawn):
    """The function is slow for as long as `delays` has a row, which prolongs the verification."""
    cluster = start_release(start_cluster, 4, memory_budget_mib=256)
    cluster.execute_setup(
        f"""CREATE TABLE delays (seconds float8);
            CREATE FUNCTION compute_code(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
              PERFORM pg_sleep(seconds) FROM public.delays; RETURN {expression}; END $$;
            CREATE TABLE parcels (id int PRIMARY KEY);
            CREATE UNIQUE INDEX codes ON parcels (compute_code(id));
            INSERT INTO parcels SELECT generate_series(1, 10000);
            INSERT INTO delays VALUES (0.01)"""
    )
    upgrade_with_full_stop(cluster)
    connection = cluster.open_connection()
    connection.execute("CREATE TYPE pair AS (a int, b int)")
    probe = "DO 'DECLARE p pair := (1, NULL); BEGIN ASSERT p IS DISTINCT FROM NULL; END'"
    assert try_execute(connection, probe).sqlstate == SUCCESS

    assert uses_index(cluster) != is_withdrawn
    if not is_withdrawn:
        # Comparing the table's rows would take 100 s.
        connection.execute("SET statement_timeout = '20s'")
        assert try_execute(connection, "INSERT INTO parcels VALUES (0)").sqlstate == SUCCESS
        assert try_execute(connection, "INSERT INTO parcels VALUES (0)").sqlstate == "23505"

    connection.execute("DELETE FROM delays")
    wait_for_version_5_rules(cluster)
    assert uses_index(cluster)


def test_verification_ends_beside_updates_of_one_row(start_cluster):
    """The verification reaches the last row only after the updates have begun."""
    row_count = 100_000
    cluster = start_with_outdated_entries(start_cluster, new_factor=10, row_count=row_count)
    cluster.execute_setup("ALTER TABLE parcels ADD scan_count int DEFAULT 0")
    upgrade_with_full_stop(cluster)
    update = f"UPDATE parcels SET scan_count = scan_count + 1 WHERE id = {row_count}"

    with cluster.run_loops(lambda connection: try_execute(connection, update), [0, 0, 1, 1]):
        wait_for_version_5_rules(cluster)

    assert cluster.try_execute(0, LOOKUP).rows == [(7,)]
    run_command(cluster, "verify")
