"""Two-node Clusters in which a chosen release is the sequencer."""

from cluster import BINARY_DIRECTORY, get_release_directory, wait_until
from release_upgrades import PREVIOUS_RELEASE


def start_sequencer_and_learner(cluster, is_sequencer_upgraded):
    """Starts the two nodes of `cluster` on different releases, and returns them.

    Only the first node has weight, so the sequencer's role cannot move.
    """
    sequencer, learner = cluster.nodes
    learner.settings["weight"] = 0
    cluster.write_configuration()
    cluster.binary_directory = get_release_directory(PREVIOUS_RELEASE)
    cluster.initialize_cluster()
    wait_until(
        lambda: all(n.get_status()["cluster_version"] == PREVIOUS_RELEASE for n in cluster.nodes),
        f"every node has cluster_version={PREVIOUS_RELEASE}",
    )
    (sequencer if is_sequencer_upgraded else learner).stop_process()
    cluster.binary_directory = BINARY_DIRECTORY
    cluster.start_nodes()
    cluster.wait_until_synced()
    return sequencer, learner
