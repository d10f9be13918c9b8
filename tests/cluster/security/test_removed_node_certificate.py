"""A node without a quorum links to a removed node, which gains no vote and no data from that."""

import shutil

import psycopg
import pytest
from cluster import wait_until
from outcomes import poll_until

SECRET = "written-after-the-removal"


def is_linked(node, peer):
    links = node.get_status().get("links", [])
    return any(link["peer"] == peer.name and link["is_connected"] for link in links)


@pytest.mark.parametrize("directory_state", ["intact", "empty"])
@pytest.mark.parametrize("is_restarted", [False, True], ids=["running", "restarted"])
def test_removed_node_completes_no_quorum_and_reads_nothing(
    create_cluster, directory_state, is_restarted
):
    """The removed node and the survivor are a majority of the configuration that it knows."""
    cluster = create_cluster().initialize_cluster()
    survivor, absent, removed = cluster.nodes
    survivor.execute_sql("CREATE TABLE parcels (label text)")
    removed.stop_process()
    cluster.run_command("node", "remove", "--node", removed.name)
    survivor.execute_sql("INSERT INTO parcels VALUES (%s)", [SECRET])
    last_sequence_number = survivor.get_status()["applied_sequence_number"]
    absent.kill_process()
    survivor.wait_for_state("non_primary")
    if is_restarted:
        survivor.stop_process()
        survivor.start_process()
    if directory_state == "empty":
        shutil.rmtree(removed.data_directory)

    removed.start_process()
    wait_until(lambda: is_linked(removed, survivor), "the survivor admits the certificate")

    def has_gained_access():
        statuses = [node.get_status() for node in (survivor, removed)]
        return (
            any(status["state"] == "synced" for status in statuses)
            or statuses[1]["durable_sequence_number"] >= last_sequence_number
        )

    assert not poll_until(has_gained_access, 6)
    with pytest.raises(psycopg.OperationalError):
        removed.open_connection()
    absent.start_process()
    survivor.wait_for_state("synced")
    wait_until(lambda: not is_linked(removed, survivor), "the synced node refuses the certificate")
    assert survivor.execute_sql("TABLE parcels") == [(SECRET,)]
    assert removed.get_status()["durable_sequence_number"] < last_sequence_number


@pytest.mark.known_bug("there is no revocation list", strict=False)
def test_node_without_quorum_refuses_certificate_of_removed_node(create_cluster):
    cluster = create_cluster().initialize_cluster()
    survivor, absent, removed = cluster.nodes
    removed.stop_process()
    cluster.run_command("node", "remove", "--node", removed.name)
    absent.kill_process()
    survivor.wait_for_state("non_primary")
    removed.start_process()
    wait_until(removed.has_started, "the removed node has started")
    assert not poll_until(lambda: is_linked(removed, survivor), 10)
