"""Backup repositories and client positions start during or after an upgrade from 0.5.0."""

from node_operations import run_command
from outcomes import fetch_value
from release_upgrades import PREVIOUS_RELEASE, start_release, upgrade_nodes, wait_for_latest_version


def test_repository_needs_an_upgraded_node(start_cluster):
    cluster = start_release(start_cluster, PREVIOUS_RELEASE)
    upgrade_nodes(cluster, [0])
    with (cluster.directory / "quorate.toml").open("a") as file:
        file.write('[[repositories]]\nname = "main"\ndirectory = "repository"\n')
    arguments = ["backup", "--repository", "main", "--node"]

    result = run_command(cluster, *arguments, cluster.nodes[1]["name"], check=False)

    assert "needs a node of release 0.6" in result.stderr
    run_command(cluster, *arguments, cluster.nodes[0]["name"])
    upgrade_nodes(cluster, [1, 2])
    wait_for_latest_version(cluster)
    run_command(cluster, "archive", "--repository", "main", "--once")
    run_command(cluster, "verify")


def test_upgrade_starts_a_history_of_positions(start_cluster):
    """Its positions exceed those of any cluster from whose backup the data may have come."""
    cluster = start_release(start_cluster, PREVIOUS_RELEASE)
    upgrade_nodes(cluster, [0, 1, 2])
    writer = cluster.execute_setup("CREATE TABLE items (id int); INSERT INTO items VALUES (1)")

    position = int(fetch_value(writer, "SHOW quorate.last_sequence_number"))

    assert position >= 2**56
    reader = cluster.open_connection(1)
    reader.execute(f"SET quorate.min_sequence_number = {position}")
    assert fetch_value(reader, "SELECT count(*) FROM items") == 1
