"""Both releases give a definition one meaning, which it keeps when it becomes a tree."""

import pytest
from definition_samples import (
    SAMPLE_EXPRESSIONS,
    SAMPLE_RENAMES,
    SAMPLE_SCHEMA,
    create_sample_views,
    fetch_sorted_rows,
)
from node_operations import run_command
from outcomes import SUCCESS, fetch_value, try_execute
from release_upgrades import (
    PREVIOUS_RELEASE,
    start_release,
    upgrade_nodes,
    wait_until_converted,
)
from sql_workloads import SET_LINEARIZABLE

NEW_NODE = 0
OLD_NODE = 1


def open_linearizable_connection(cluster, node):
    connection = cluster.open_connection(node)
    connection.execute(SET_LINEARIZABLE)
    return connection


def start_mixed_cluster(start_cluster):
    cluster = start_release(start_cluster, PREVIOUS_RELEASE)
    cluster.execute_setup(SAMPLE_SCHEMA)
    upgrade_nodes(cluster, [NEW_NODE])
    return cluster, [open_linearizable_connection(cluster, node) for node in (NEW_NODE, OLD_NODE)]


def complete_upgrade(cluster):
    upgrade_nodes(cluster, [1, 2])
    wait_until_converted(cluster)
    return open_linearizable_connection(cluster, OLD_NODE)


def test_views_of_either_release_keep_their_rows(start_cluster):
    cluster, (new, old) = start_mixed_cluster(start_cluster)
    views = create_sample_views(new, "new") | create_sample_views(old, "old")
    expected_rows = {name: fetch_sorted_rows(old, query) for name, query in views.items()}

    def check_views(connection):
        for name, expected in expected_rows.items():
            assert fetch_sorted_rows(connection, f"TABLE {name}") == expected, views[name]

    for changes in ([], SAMPLE_RENAMES):
        new.execute(";".join(changes))
        check_views(new)
        check_views(old)
    old.execute("ALTER TABLE parcels RENAME weight TO grams; ALTER TABLE parcels RENAME TO boxes")
    check_views(new)
    assert try_execute(old, "ALTER TABLE boxes DROP grams").sqlstate == "2BP01"
    check_views(complete_upgrade(cluster))


def test_indexes_of_either_release_have_one_key_per_row(start_cluster):
    cluster, connections = start_mixed_cluster(start_cluster)
    keys = [*SAMPLE_EXPRESSIONS, "nullif(at::date, at)"]
    for connection in connections:
        connection.execute(";".join(f"CREATE INDEX ON parcels (({key}))" for key in keys))
    # Each node has to find the entries that the other one wrote.
    for connection in connections:
        connection.execute("UPDATE parcels SET id = id + 10, at = at + '1 hour'")
    connection = complete_upgrade(cluster)
    connection.execute("UPDATE parcels SET id = id + 10")
    run_command(cluster, "verify")


def test_check_is_retyped_while_nodes_need_text(start_cluster):
    _, (new, old) = start_mixed_cluster(start_cluster)
    old.execute("CREATE TABLE codes (code varchar(5) CHECK (code >= '100'))")
    new.execute("ALTER TABLE codes ALTER code TYPE int USING code::int")
    for connection in (new, old):
        assert try_execute(connection, "INSERT INTO codes VALUES (20)").sqlstate == SUCCESS
        assert try_execute(connection, "INSERT INTO codes VALUES (10)").sqlstate == "23514"
    assert fetch_value(new, "SELECT count(*) FROM codes") == 2


def test_definition_with_new_function_waits_for_every_node(start_cluster):
    cluster, (new, _) = start_mixed_cluster(start_cluster)
    statement = "ALTER TABLE depots ALTER id SET DEFAULT cardinality(pg_blocking_pids(1))"
    assert try_execute(new, statement).sqlstate == "55000"
    assert try_execute(complete_upgrade(cluster), statement).sqlstate == SUCCESS


@pytest.mark.parametrize(
    "query",
    [
        pytest.param("SELECT oid, relname FROM pg_class", id="regclass_constants"),
        pytest.param("SELECT attrelid, attname, atttypid FROM pg_attribute", id="columns"),
    ],
)
def test_system_objects_that_definitions_can_name_are_kept(start_cluster, query):
    old_rows = (
        start_release(start_cluster, PREVIOUS_RELEASE, node_count=1).try_execute(0, query).rows
    )
    assert len(old_rows) > 50
    assert set(old_rows) - set(start_cluster(node_count=1).try_execute(0, query).rows) == set()
