"""Sessions are admitted only after the conversion, whatever an earlier release left unfinished."""

import signal

import psycopg
import pytest
from definition_samples import SAMPLE_SCHEMA, create_sample_views, fetch_sorted_rows
from node_operations import (
    confirm_node,
    get_data_directory,
    get_log_path,
    run_command,
    signal_until_exit,
    start_node,
    wait_until_synced,
)
from outcomes import SUCCESS, fetch_value, poll_until, try_execute
from release_upgrades import (
    LAST_TEXT_RELEASE,
    PREVIOUS_RELEASE,
    start_release,
    start_stopped_nodes,
    upgrade_nodes,
    wait_for_version_5_rules,
)

PENDING_INDEX_COUNT = "SELECT count(*) FROM pg_index WHERE NOT indisvalid"
# A build over compute_code() takes several minutes.
SLOW_INDEX_SCHEMA = """CREATE TYPE pair AS (a int, b int);
    CREATE FUNCTION compute_code(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
      AS 'BEGIN FOR step IN 1..300000 LOOP END LOOP; RETURN $1; END';
    CREATE TABLE parcels AS SELECT generate_series(1, 100000) AS id"""
HAS_VERSION_5_RULES = "DO 'DECLARE p pair := (1, NULL); BEGIN ASSERT p IS DISTINCT FROM NULL; END'"


def kill_during_index_build(cluster, key):
    observer, builder = cluster.open_connection(), cluster.open_connection()
    builder.pgconn.send_query(f"CREATE INDEX CONCURRENTLY codes ON parcels ({key})".encode())
    assert poll_until(lambda: fetch_value(observer, PENDING_INDEX_COUNT) == 1, 60)
    for node in range(len(cluster.nodes)):
        signal_until_exit(cluster, node, signal.SIGKILL)


def assert_index_is_cancelled(cluster, connection):
    assert fetch_value(connection, "SELECT to_regclass('codes')") is None
    assert "cancelling an online schema change" in get_log_path(cluster, 0).read_text()


def test_online_change_of_a_table_with_a_text_definition_is_cancelled(start_cluster):
    cluster = start_release(start_cluster, LAST_TEXT_RELEASE, node_count=1)
    cluster.execute_setup(
        "CREATE TABLE parcels (id int CHECK (id > 0))",
        "INSERT INTO parcels SELECT generate_series(1, 100000)",
    )
    kill_during_index_build(cluster, "md5(repeat(id::text, 20000))")

    start_stopped_nodes(cluster)

    connection = cluster.execute_setup("ALTER TABLE parcels RENAME id TO code")
    assert_index_is_cancelled(cluster, connection)
    assert try_execute(connection, "INSERT INTO parcels VALUES (0)").sqlstate == "23514"
    assert fetch_value(connection, "SELECT count(*) FROM parcels") == 100_000


@pytest.mark.parametrize("is_rolling", [False, True], ids=["full_stop", "rolling"])
def test_online_change_that_delays_the_rules_is_cancelled(start_cluster, is_rolling):
    cluster = start_release(start_cluster, 4, memory_budget_mib=256)
    cluster.execute_setup(SLOW_INDEX_SCHEMA)
    kill_during_index_build(cluster, "compute_code(id)")

    if is_rolling:
        start_stopped_nodes(cluster, PREVIOUS_RELEASE)
        assert try_execute(cluster.open_connection(), HAS_VERSION_5_RULES).sqlstate == "P0004"
        upgrade_nodes(cluster, [0])
    else:
        start_stopped_nodes(cluster)

    connection = cluster.open_connection()
    assert try_execute(connection, HAS_VERSION_5_RULES).sqlstate == SUCCESS
    assert_index_is_cancelled(cluster, connection)
    connection.execute("DELETE FROM parcels WHERE id > 10")
    connection.execute("CREATE INDEX codes ON parcels (compute_code(id))")
    wait_for_version_5_rules(cluster)
    run_command(cluster, "verify")


def test_definitions_are_converted_while_an_absent_node_holds_the_version(start_cluster):
    cluster = start_release(start_cluster, LAST_TEXT_RELEASE)
    connection = cluster.execute_setup(SAMPLE_SCHEMA)
    views = create_sample_views(connection, "old")
    expected_rows = {name: fetch_sorted_rows(connection, f"TABLE {name}") for name in views}
    cluster.run_dev("down")
    for node in (0, 1):
        start_node(cluster, node)
        confirm_node(cluster, node)
    assert wait_until_synced(cluster, [0, 1]), cluster.get_states()
    cluster.open_connection().execute("ALTER TABLE parcels RENAME weight TO grams")
    assert cluster.get_status(0)["cluster_version"] == PREVIOUS_RELEASE

    start_stopped_nodes(cluster, PREVIOUS_RELEASE)

    for node in (0, 2):
        connection = cluster.open_connection(node)
        for name, expected in expected_rows.items():
            assert fetch_sorted_rows(connection, f"TABLE {name}") == expected, views[name]


def test_suspended_conversion_refuses_sessions_until_it_is_resumed(start_cluster):
    cluster = start_release(start_cluster, LAST_TEXT_RELEASE, node_count=1)
    cluster.execute_setup("CREATE VIEW numbers AS SELECT 1")
    cluster.run_dev("down")
    jobs_path = get_data_directory(cluster, 0) / "unfinished-jobs"
    jobs_path.write_text("convert-definitions=3\n")
    start_node(cluster, 0)
    assert wait_until_synced(cluster, [0])

    with pytest.raises(psycopg.OperationalError, match="cannot be converted"):
        cluster.open_connection()
    assert "job convert-definitions is suspended" in get_log_path(cluster, 0).read_text()

    signal_until_exit(cluster, 0)
    jobs_path.unlink()
    start_stopped_nodes(cluster)
    assert fetch_value(cluster.open_connection(), "TABLE numbers") == 1
