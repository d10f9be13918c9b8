"""setval confirms what its transaction has read."""

import time

import pytest
from node_operations import delay_lagging_node
from outcomes import SUCCESS, try_execute
from sql_workloads import LAGGING_NODE


@pytest.mark.parametrize(
    "first_statement",
    [pytest.param("SELECT setval('q', 100)", id="setval"), pytest.param("SELECT 1", id="control")],
)
def test_nextval_from_before_concurrent_setval_does_not_commit(start_cluster, first_statement):
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(
        "CREATE SEQUENCE q; CREATE TABLE t (id bigint)",
        "BEGIN",
        first_statement,
        "INSERT INTO t VALUES (nextval('q'))",
    )
    cluster.open_connection().execute("SELECT setval('q', (SELECT coalesce(max(id), 1) FROM t))")
    assert try_execute(connection, "COMMIT").sqlstate == "40001"


@pytest.mark.parametrize("delay_s", [pytest.param(0, id="lag"), pytest.param(1, id="control")])
def test_setval_on_lagging_node_uses_new_maximum(start_cluster, delay_s):
    cluster = start_cluster(emulate_network=True)
    admin = cluster.execute_setup("CREATE SEQUENCE ids MAXVALUE 10")
    delay_lagging_node(cluster)
    client = cluster.open_connection(LAGGING_NODE)
    admin.execute("ALTER SEQUENCE ids MAXVALUE 1000")
    time.sleep(delay_s)
    assert try_execute(client, "SELECT setval('ids', 500)").sqlstate == SUCCESS


@pytest.mark.parametrize(
    "level",
    [
        pytest.param("REPEATABLE READ", id="repeatable_read"),
        pytest.param("SERIALIZABLE", id="control"),
    ],
)
def test_setval_confirms_earlier_reads(start_cluster, level):
    cluster = start_cluster(node_count=1)
    client = cluster.execute_setup(
        "CREATE TABLE parcels (id serial PRIMARY KEY); INSERT INTO parcels DEFAULT VALUES",
        f"BEGIN ISOLATION LEVEL {level}; SELECT max(id) FROM parcels",
    )
    cluster.open_connection().execute("INSERT INTO parcels DEFAULT VALUES")
    assert try_execute(client, "SELECT setval('parcels_id_seq', 1)").sqlstate == "40001"
