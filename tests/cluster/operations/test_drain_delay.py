"""A drain fails the health checks for drain_delay before it affects any client."""

import signal
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from cluster import wait_until


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(settings={"drain_delay": "1h"}).initialize_cluster()


@pytest.mark.parametrize("trigger", ["command", "sigterm"])
def test_node_serves_clients_during_delay_until_it_loses_its_quorum(cluster, trigger):
    node, *other_nodes = cluster.nodes
    assert node.fetch_http("/balancer")[0] == 200
    with ThreadPoolExecutor() as executor, node.open_connection() as connection:
        try:
            if trigger == "command":
                drain = executor.submit(cluster.run_command, "node", "drain", "--node", node.name)
            else:
                node.send_signal(signal.SIGTERM)
                drain = executor.submit(node.wait_for_exit)
            wait_until(lambda: node.fetch_http("/balancer")[0] == 404, "the drain begins")
            assert node.fetch_http("/ready") == (503, "draining\n")
            node.execute_sql("CREATE TABLE parcels (id int)")
            connection.execute("INSERT INTO parcels VALUES (1)")
            assert not drain.done()
        finally:
            for other_node in other_nodes:
                other_node.kill_process()
        drain.result()
        with pytest.raises(psycopg.OperationalError, match="administrator command"):
            connection.execute("SELECT 1")


def test_delay_is_skipped_without_health_checks_and_after_a_drain(cluster):
    node = cluster.nodes[0]
    cluster.run_command("node", "drain", "--node", node.name)
    cluster.run_command("node", "resume", "--node", node.name)
    assert node.fetch_http("/ready")[0] == 200

    def reload_delay(delay):
        node.settings["drain_delay"] = delay
        cluster.write_configuration()
        assert "applied drain_delay" in cluster.run_command("config", "reload").stdout

    reload_delay("100ms")
    cluster.run_command("node", "drain", "--node", node.name)
    with pytest.raises(psycopg.OperationalError, match="the node is drained"):
        node.open_connection()
    reload_delay("1h")
    node.stop_process()
