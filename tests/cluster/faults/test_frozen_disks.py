"""A node with a frozen disk may acknowledge only the commits that a majority has synced."""

import contextlib
import signal
import time

from history_checker import REFUSAL_SECONDS


@contextlib.contextmanager
def freeze_disks(cluster, nodes):
    with contextlib.ExitStack() as stack:
        for node in nodes:
            stack.enter_context(cluster.freeze_disk(node))
        yield


def list_nodes_from_sequencer(cluster):
    sequencer = cluster.find_sequencer()
    return [sequencer, *cluster.generator.sample(cluster.list_others(sequencer), 4)]


def test_two_writable_disks_acknowledge_nothing(cluster):
    for frozen_range in (slice(0, 3), slice(2, 5)):
        frozen_nodes = list_nodes_from_sequencer(cluster)[frozen_range]
        with freeze_disks(cluster, frozen_nodes), cluster.record_isolation(cluster.nodes):
            time.sleep(REFUSAL_SECONDS + 1)
        cluster.wait_for_commits()
    cluster.check_history()


def test_commits_beside_frozen_disks_survive_on_any_other_disk(cluster):
    for frozen_range in (slice(0, 2), slice(3, 5)):
        frozen_nodes = list_nodes_from_sequencer(cluster)[frozen_range]
        with freeze_disks(cluster, frozen_nodes):
            cluster.wait_for_commits(cluster.list_others(*frozen_nodes))
            # A process whose write is blocked exits only after its disk is thawed.
            for node in cluster.nodes:
                node.send_signal(signal.SIGKILL)
        for node in cluster.nodes:
            node.wait_for_exit()
        cluster.cut_power(cluster.nodes)
        quorum = [*frozen_nodes, cluster.generator.choice(cluster.list_others(*frozen_nodes))]
        cluster.restart_nodes(quorum)
        cluster.confirm_nodes(quorum)
        cluster.wait_for_commits(quorum)
        cluster.restart_nodes(cluster.list_others(*quorum))
        cluster.wait_for_commits()
    cluster.check_history()
