"""A login is checked against all acknowledged changes of its role."""

import select
import time

import psycopg
import pytest
from node_operations import delay_lagging_node
from outcomes import SUCCESS, poll_until, try_execute
from psycopg import pq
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


@pytest.mark.parametrize("change", ["PASSWORD 'new'", pytest.param("CREATEROLE", id="control")])
def test_login_on_lagging_node_sees_change_before_its_proof(start_cluster, change):
    cluster = start_cluster(emulate_network=True)
    admin = cluster.execute_setup("CREATE ROLE clerk LOGIN PASSWORD 'old'")
    with try_connect(cluster, LAGGING_NODE, "clerk", "old", "") as first_connection:
        parameters = first_connection.info.dsn + " password=old"
    delay_lagging_node(cluster)
    connection = pq.PGconn.connect_start(parameters.encode())
    status = pq.PollingStatus.WRITING
    has_changed = False
    while status not in (pq.PollingStatus.OK, pq.PollingStatus.FAILED):
        poller = select.poll()
        is_reading = status == pq.PollingStatus.READING
        poller.register(connection.socket, select.POLLIN if is_reading else select.POLLOUT)
        assert poller.poll(60_000)
        if connection.status == pq.ConnStatus.AWAITING_RESPONSE and not has_changed:
            admin.execute(f"ALTER ROLE clerk {change}")
            has_changed = True
        status = connection.connect_poll()
    connection.finish()
    assert has_changed
    assert (status == pq.PollingStatus.OK) == (change == "CREATEROLE")
