"""A login is checked against all acknowledged changes of its role."""

import time

import psycopg
import pytest
from node_operations import delay_lagging_node
from outcomes import SUCCESS, poll_until, try_execute
from sql_workloads import LAGGING_NODE


def try_connect(cluster, node, user, password, options=""):
    """Returns a connection, or None if the login is refused."""
    address = "host={host} port={port} dbname=quorate".format(**cluster.nodes[node])
    try:
        connection = psycopg.connect(
            address, user=user, password=password, options=options, autocommit=True
        )
    except psycopg.OperationalError as error:
        print(error)
        return None
    cluster.cleanup_stack.callback(connection.close)
    return connection


@pytest.mark.parametrize(
    "options",
    [pytest.param("-c quorate.allow_stale_reads=on", id="stale"), pytest.param("", id="control")],
)
def test_disabled_role_cannot_write_after_partition(start_cluster, options):
    cluster = start_cluster(emulate_network=True)
    admin = cluster.execute_setup(
        "CREATE ROLE clerk LOGIN PASSWORD 'leaked'",
        "CREATE TABLE parcels (id int PRIMARY KEY)",
        "GRANT INSERT ON parcels TO clerk",
    )
    cluster.set_network("--site", "west", "--cut")
    assert poll_until(lambda: cluster.get_states()[2] == "non_primary", 10)
    admin.execute("ALTER ROLE clerk NOLOGIN PASSWORD 'rotated'")
    time.sleep(4)
    clerk = try_connect(cluster, 2, "clerk", "leaked", options)
    cluster.set_network("--heal")
    assert poll_until(lambda: cluster.get_states()[2] == "synced", 20)
    if clerk:
        assert try_execute(clerk, "INSERT INTO parcels VALUES (1)").sqlstate != SUCCESS


@pytest.mark.parametrize("delay_s", [pytest.param(0, id="lag"), pytest.param(1, id="control")])
@pytest.mark.parametrize("password", ["old", "new"])
def test_login_on_lagging_node_uses_new_password(start_cluster, password, delay_s):
    cluster = start_cluster(emulate_network=True)
    admin = cluster.execute_setup("CREATE ROLE clerk LOGIN PASSWORD 'old'")
    delay_lagging_node(cluster)
    admin.execute("ALTER ROLE clerk PASSWORD 'new'")
    time.sleep(delay_s)
    options = "-c quorate.read_consistency=linearizable"
    is_accepted = try_connect(cluster, LAGGING_NODE, "clerk", password, options) is not None
    assert is_accepted == (password == "new")


@pytest.mark.parametrize(
    "change", ["NOLOGIN", "PASSWORD 'rotated'", pytest.param("CREATEROLE", id="control")]
)
def test_login_without_quorum_is_checked_again(start_cluster, change):
    cluster = start_cluster(emulate_network=True)
    admin = cluster.execute_setup(
        "CREATE ROLE clerk LOGIN PASSWORD 'leaked'",
        "CREATE TABLE parcels (id int PRIMARY KEY); GRANT ALL ON parcels TO clerk",
    )
    cluster.set_network("--site", "west", "--cut")
    assert poll_until(lambda: cluster.get_states() == ["synced", "synced", "non_primary"], 30)
    admin.execute(f"ALTER ROLE clerk {change}")
    reader, writer = (
        try_connect(cluster, 2, "clerk", "leaked", "-c quorate.allow_stale_reads=on") for _ in "rw"
    )
    assert try_execute(writer, "BEGIN; TABLE parcels").sqlstate == SUCCESS
    cluster.set_network("--heal")
    assert poll_until(lambda: cluster.get_states()[2] == "synced", 30)

    is_revoked = change != "CREATEROLE"
    for connection, statement in [
        (reader, "TABLE parcels"),
        (writer, "INSERT INTO parcels VALUES (1)"),
    ]:
        assert try_execute(connection, statement).sqlstate == ("28000" if is_revoked else SUCCESS)
        while is_revoked and not connection.closed:
            assert try_execute(connection, statement).sqlstate != SUCCESS
