"""A joiner leaves a slow donor for a faster one."""

import os
import shutil

import pytest
from cluster import wait_until

MEBIBYTE = 1 << 20


@pytest.mark.parametrize(("kind", "retention"), [("snapshot", "1MiB"), ("incremental", "1GiB")])
def test_joiner_leaves_a_slow_donor(create_cluster, kind, retention):
    """The donor in the joiner's site would need over 100 seconds."""
    settings = {"memory_budget": "256MiB", "log_retention_size": retention}
    cluster = create_cluster(node_count=4, settings=settings, is_emulated=True)
    slow_donor, joiner = cluster.nodes[:2]
    slow_donor.settings["transfer_rate_limit"] = "1MiB"
    cluster.write_configuration()
    cluster.initialize_cluster()
    with cluster.nodes[2].open_connection() as connection:
        connection.execute("CREATE TABLE bulk (body bytea)")
        for _ in range(110):
            rows = [os.urandom(MEBIBYTE // 16) for _ in range(16)]
            connection.execute("INSERT INTO bulk SELECT unnest(%b::bytea[])", [rows])
    if kind == "snapshot":
        wait_until(
            lambda: all(
                node.get_status()["first_retained_sequence_number"] > 1 for node in cluster.nodes
            ),
            "every log has evicted its start",
        )
    cluster.verify_data()
    joiner.stop_process()
    shutil.rmtree(joiner.data_directory)
    joiner.start_process()
    joiner.wait_for_state("synced")

    transfer = joiner.get_status()["last_transfer"]
    assert transfer["kind"] == kind
    assert transfer["donor"] != slow_donor.name
    assert f"previous_donor={slow_donor.name}" in joiner.read_log()
    wait_until(
        lambda: not list(cluster.directory.glob("data/*/storage/*checkpoint*")),
        "the donors release their checkpoints",
    )
    cluster.verify_data()
