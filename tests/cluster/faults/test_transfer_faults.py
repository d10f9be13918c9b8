"""State transfer when donors, joiners and power fail in the middle of it."""

import time

import pytest
from cluster import DEFAULT_TIMEOUT, wait_until
from fault_cluster import SCALE

pytestmark = pytest.mark.resource_intensive

SLOW_TRANSFER = {"transfer_rate_limit": "16MiB"}
SHORT_LOG = SLOW_TRANSFER | {"log_retention_size": "64MiB"}


def wait_for_transfer(node, kind):
    def get_transfer():
        status = node.get_status()
        transfer = status.get("last_transfer")
        assert status["state"] != "synced", f"the transfer ended before it was seen: {transfer}"
        return (
            transfer if transfer and transfer["kind"] == kind and transfer["byte_count"] else None
        )

    return wait_until(get_transfer, f"{node.name} receives a transfer of kind {kind}")


def evict_missed_entries(cluster, joiner, sequence_number):
    others = cluster.list_others(joiner)
    for _ in range(40):
        statuses = [node.get_status() for node in others]
        if all(status["first_retained_sequence_number"] > sequence_number for status in statuses):
            return
        cluster.write_bulk_rows(others[0], 32)
    raise AssertionError(f"the logs still hold sequence_number={sequence_number}")


def miss_entries(cluster, joiner, kind):
    """Stops `joiner` until it needs a transfer of the given kind, and restarts it."""
    cluster.cut_power([joiner])
    others = cluster.list_others(joiner)
    cluster.wait_for_commits(others)
    if kind == "snapshot":
        evict_missed_entries(cluster, joiner, others[0].get_status()["durable_sequence_number"])
    else:
        cluster.write_bulk_rows(others[0], 64)
    cluster.restart_nodes([joiner])


BOTH_KINDS = pytest.mark.parametrize(
    ("cluster", "kind"),
    [(SLOW_TRANSFER, "incremental"), (SHORT_LOG, "snapshot")],
    indirect=["cluster"],
    ids=["incremental", "snapshot"],
)


@BOTH_KINDS
def test_another_donor_takes_over(cluster, kind):
    joiner = cluster.get_node("east-1")
    miss_entries(cluster, joiner, kind)
    donor = cluster.get_node(wait_for_transfer(joiner, kind)["donor"])
    cluster.cut_power([donor])
    joiner.wait_for_state("synced")
    transfer = joiner.get_status()["last_transfer"]
    assert (transfer["kind"], transfer["donor"] != donor.name) == (kind, True)
    cluster.restart_nodes([donor])
    cluster.check_history()


@BOTH_KINDS
def test_power_loss_during_a_transfer(cluster, kind):
    joiner = cluster.get_node("west-1")

    def has_transfer_started():
        assert joiner.is_running(), joiner.read_log()[-4000:]
        status = joiner.get_status()
        return status.get("last_transfer") or status["state"] == "synced"

    miss_entries(cluster, joiner, kind)
    for round_index in range(3 * SCALE):
        wait_until(has_transfer_started, "the transfer starts")
        if joiner.get_status()["state"] == "synced":
            cluster.wait_for_commits()
            miss_entries(cluster, joiner, kind)
            continue
        cluster.wait_for_commits(cluster.list_others(joiner))
        powered_off_nodes = cluster.nodes if round_index % 3 else [joiner]
        cluster.cut_power(powered_off_nodes)
        cluster.restart_nodes(powered_off_nodes)
    cluster.check_history()


@pytest.mark.parametrize("cluster", [{"log_retention_size": "1MiB"}], indirect=True)
def test_power_loss_during_an_incremental_snapshot(cluster):
    """The power fails as soon as each directory of the installation is seen."""
    joiner, other = cluster.get_node("east-1"), cluster.get_node("east-2")
    storage = joiner.data_directory / "storage"
    other.execute_sql("CREATE TABLE expiring (id int PRIMARY KEY) WITH (ttl = '5 seconds')")
    other.execute_sql("INSERT INTO expiring SELECT generate_series(1, 10000)")
    cluster.write_bulk_rows(other, 128)
    other.execute_sql("ALTER TABLE bulk RENAME TO archive")
    for round_index in range(SCALE):
        joiner.stop_process()
        evict_missed_entries(cluster, joiner, other.get_status()["durable_sequence_number"])
        (database,) = storage.glob("database-*")
        next_name = f"database-{int(database.name.split('-')[1]) + 1}"
        cluster.restart_nodes([joiner])
        for name in (
            "staging",
            "temporary-combination",
            "temporary-combination/MANIFEST-b",
            next_name,
        ):
            deadline = time.monotonic() + DEFAULT_TIMEOUT
            while not (storage / name).exists() and not (storage / next_name).exists():
                assert time.monotonic() < deadline, joiner.read_log()[-4000:]
                time.sleep(0.001)
            includes_donor = name == "temporary-combination" or round_index % 2 == 1
            powered_off_nodes = [joiner, other] if includes_donor else [joiner]
            cluster.cut_power(powered_off_nodes)
            cluster.restart_nodes(powered_off_nodes)
            wait_until(joiner.has_started, "the joiner has opened its storage")
        cluster.wait_for_commits()
        other.execute_sql("TRUNCATE bulk")
    cluster.check_history()
    assert "the snapshot is incremental" in joiner.read_log()
    assert "DATA_LOSS" not in joiner.read_log()


@pytest.mark.parametrize("cluster", [SHORT_LOG], indirect=True)
def test_a_snapshot_converges_although_it_outlasts_the_retention(cluster):
    joiner = cluster.get_node("east-1")
    miss_entries(cluster, joiner, "snapshot")
    wait_for_transfer(joiner, "snapshot")
    cluster.write_bulk_rows(cluster.get_node("west-1"), 256)
    cluster.check_history()
    wait_until(lambda: "snapshot installed" in joiner.read_log(), "the snapshot is logged")
    assert joiner.read_log().count("snapshot installed") == 1


@pytest.mark.parametrize("cluster", [SHORT_LOG], indirect=True)
def test_the_donor_keeps_a_range_that_reaches_the_retention_boundary(cluster):
    joiner = cluster.get_node("east-1")
    cluster.cut_power([joiner])
    cluster.write_bulk_rows(cluster.get_node("west-1"), 40)
    cluster.restart_nodes([joiner])
    wait_for_transfer(joiner, "incremental")
    cluster.write_bulk_rows(cluster.get_node("west-1"), 256)
    cluster.check_history()
    assert joiner.get_status()["last_transfer"]["kind"] == "incremental"


@pytest.mark.parametrize("cluster", [{"log_retention_size": "64MiB"}], indirect=True)
def test_a_joiner_discards_its_data_if_the_snapshot_needs_the_space(cluster):
    mebibyte = 1 << 20
    reserved_size = 384 * mebibyte
    joiner = cluster.get_node("east-1")
    other = cluster.get_node("east-2")

    # An incremental snapshot omits at most the archive, so it does not fit either.
    cluster.write_bulk_rows(joiner, 64)
    joiner.execute_sql("ALTER TABLE bulk RENAME TO archive")
    cluster.write_bulk_rows(joiner, 256)
    expected_incarnation = joiner.get_status()["incarnation"]
    joiner.stop_process()
    other.execute_sql("TRUNCATE bulk")
    cluster.write_bulk_rows(other, 64)
    evict_missed_entries(cluster, joiner, other.get_status()["durable_sequence_number"])
    snapshot_size = 64 * mebibyte + (other.execute_sql("SELECT count(*) FROM bulk")[0][0] << 16)
    # A start may free everything but the rows. The joiner then still lacks 96 MiB.
    used_size = sum(path.stat().st_size for path in joiner.data_directory.rglob("*"))
    freeable_size = used_size - 320 * mebibyte
    free_size = max(reserved_size + snapshot_size - freeable_size - 96 * mebibyte, 16 * mebibyte)
    with cluster.volumes[joiner].fill_disk(free_size):
        cluster.restart_nodes([joiner])
        joiner.wait_for_state("synced")
    cluster.check_history()
    assert joiner.read_log().count("discarding the outdated data") == 1
    assert joiner.get_status()["incarnation"] == expected_incarnation
