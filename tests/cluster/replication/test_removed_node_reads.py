"""A removed node that still runs refuses clients, also those with `quorate.allow_stale_reads`."""

import signal

import psycopg
import pytest
from cluster import wait_until
from outcomes import SUCCESS, poll_until, try_execute

STALE_READS_OPTION = "-c quorate.allow_stale_reads=on"
MAX_REMOVAL_COUNT = 5


def assert_refuses_stale_reads(node, connection):
    node.wait_for_state("non_primary")
    assert poll_until(lambda: try_execute(connection, "TABLE parcels").sqlstate != SUCCESS, 5)
    with pytest.raises(psycopg.OperationalError):
        node.open_connection(options=STALE_READS_OPTION)


@pytest.mark.parametrize("role", ["follower", "sequencer"])
def test_node_refuses_stale_reads_after_applying_its_removal(create_cluster, role):
    cluster = create_cluster().initialize_cluster()
    node = cluster.find_sequencer() if role == "sequencer" else cluster.find_follower()
    node.execute_sql("CREATE TABLE parcels (id int)")
    # The other nodes may close their links before the node has learned that the entry is stable.
    for _ in range(MAX_REMOVAL_COUNT):
        with node.open_connection(options=STALE_READS_OPTION) as connection:
            log_size = len(node.read_log())
            cluster.run_command("node", "remove", "--node", node.name)
            node.wait_for_state("non_primary")
            if "configuration changed" in node.read_log()[log_size:]:
                assert_refuses_stale_reads(node, connection)
                return
        cluster.run_command("node", "add", "--node", node.name)
        cluster.wait_until_synced()
    pytest.fail(f"{node.name} applied none of {MAX_REMOVAL_COUNT} removals")


def test_node_refuses_stale_reads_after_missing_its_removal(create_cluster):
    cluster = create_cluster().initialize_cluster()
    sequencer, node = cluster.find_sequencer(), cluster.find_follower()
    with node.open_connection(options=STALE_READS_OPTION) as connection:
        connection.execute("CREATE TABLE parcels (id int)")
        log_size = len(sequencer.read_log())
        node.send_signal(signal.SIGSTOP)
        wait_until(
            lambda: f"{node.name} is unreachable" in sequencer.read_log()[log_size:],
            "the node has left the view",
        )
        cluster.run_command("node", "remove", "--node", node.name)
        node.send_signal(signal.SIGCONT)

        assert_refuses_stale_reads(node, connection)
