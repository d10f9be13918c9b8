"""State transfer when donors, joiners and power fail in the middle of it."""

import os
import signal

import pytest
from cluster import wait_until
from list_append import SCALE

SLOW_TRANSFER = {"transfer_rate_limit": "16MiB"}
SHORT_LOG = SLOW_TRANSFER | {"log_retention_size": "64MiB"}


def write_bulk_rows(node, mebibyte_count):
    """Grows the log and the data with incompressible rows."""
    with node.open_connection() as connection:
        connection.execute("CREATE TABLE IF NOT EXISTS bulk (payload bytea)")
        for _ in range(mebibyte_count):
            rows = [os.urandom(1 << 16) for _ in range(16)]
            connection.execute("INSERT INTO bulk VALUES " + ",".join(["(%b)"] * 16), rows)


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
    others = cluster.list_other_nodes(joiner)
    for _ in range(40):
        statuses = [node.get_status() for node in others]
        if all(status["first_retained_sequence_number"] > sequence_number for status in statuses):
            return
        write_bulk_rows(others[0], 32)
    raise AssertionError(f"the logs still hold sequence_number={sequence_number}")


def miss_entries(faults, clients, joiner, kind):
    """Stops `joiner` until it needs a transfer of the given kind, and restarts it."""
    faults.cut_power([joiner])
    cluster = faults.cluster
    others = cluster.list_other_nodes(joiner)
    clients.wait_for_commits(others)
    if kind == "snapshot":
        evict_missed_entries(cluster, joiner, others[0].get_status()["durable_sequence_number"])
    else:
        write_bulk_rows(others[0], 64)
    faults.restart_nodes([joiner])


BOTH_KINDS = pytest.mark.parametrize(
    ("cluster", "kind"),
    [(SLOW_TRANSFER, "incremental"), (SHORT_LOG, "snapshot")],
    indirect=["cluster"],
    ids=["incremental", "snapshot"],
)


@BOTH_KINDS
def test_another_donor_takes_over(cluster, faults, clients, kind):
    joiner = cluster.get_node("east-1")
    miss_entries(faults, clients, joiner, kind)
    donor = cluster.get_node(wait_for_transfer(joiner, kind)["donor"])
    faults.cut_power([donor])
    joiner.wait_for_state("synced")
    transfer = joiner.get_status()["last_transfer"]
    assert (transfer["kind"], transfer["donor"] != donor.name) == (kind, True)
    faults.restart_nodes([donor])
    clients.check_history()


def restart_site_with_backlog(faults, clients, mebibyte_count):
    """Returns the nodes of east, which are catching up, and the other nodes."""
    joiners = faults.cluster.list_site_nodes("east")
    others = faults.cluster.list_other_nodes(*joiners)
    faults.cut_power(joiners)
    clients.wait_for_commits(others)
    write_bulk_rows(others[0], mebibyte_count)
    faults.restart_nodes(joiners)
    return joiners, others


def count_donated_bytes(nodes):
    return sum(node.get_metrics()["quorate_donated_bytes_total"] for node in nodes)


@pytest.mark.parametrize("cluster", [SLOW_TRANSFER], indirect=True)
def test_a_returning_site_fetches_the_log_once(cluster, faults, clients):
    joiners, others = restart_site_with_backlog(faults, clients, 128)
    for joiner in joiners:
        joiner.wait_for_state("synced")
    assert count_donated_bytes(others) < 1.5 * (128 << 20)
    clients.check_history()


@pytest.mark.parametrize("cluster", [SLOW_TRANSFER], indirect=True)
@pytest.mark.parametrize("is_paused", [False, True], ids=["kill", "pause"])
def test_a_joiner_outlasts_the_joiner_that_it_fetches_from(cluster, faults, clients, is_paused):
    joiners, _ = restart_site_with_backlog(faults, clients, 128)
    for joiner in joiners:
        wait_for_transfer(joiner, "incremental")
    wait_until(lambda: count_donated_bytes(joiners) > 16 << 20, "one joiner donates to the other")
    follower, donor = sorted(joiners, key=lambda node: count_donated_bytes([node]))
    if is_paused:
        donor.send_signal(signal.SIGSTOP)
    else:
        faults.cut_power([donor])
    follower.wait_for_state("synced")
    faults.cut_power([donor])
    faults.restart_nodes([donor])
    clients.check_history()


def test_a_long_catch_up_adds_donors_and_outlasts_one(cluster, faults, clients):
    joiner = cluster.get_node("west-1")
    further_donors = cluster.list_site_nodes("east")
    faults.cut_power([joiner])
    clients.wait_for_commits(cluster.list_other_nodes(joiner))
    # Further donors are added after 256 MiB.
    write_bulk_rows(cluster.find_sequencer(), 448)
    cluster.run_emulator("set", "--site", "west", "--rate-mbit", 200)
    faults.restart_nodes([joiner])
    wait_until(lambda: count_donated_bytes(further_donors) > 16 << 20, "east donates")
    donor = max(further_donors, key=lambda node: count_donated_bytes([node]))
    faults.cut_power([donor])
    joiner.wait_for_state("synced")
    faults.restart_nodes([donor])
    clients.check_history()


@BOTH_KINDS
def test_power_loss_during_a_transfer(cluster, faults, clients, kind):
    joiner = cluster.get_node("west-1")

    def has_transfer_started():
        joiner.require_running()
        status = joiner.get_status()
        return status.get("last_transfer") or status["state"] == "synced"

    miss_entries(faults, clients, joiner, kind)
    for round_index in range(3 * SCALE):
        wait_until(has_transfer_started, "the transfer starts")
        if joiner.get_status()["state"] == "synced":
            clients.wait_for_commits()
            miss_entries(faults, clients, joiner, kind)
            continue
        clients.wait_for_commits(cluster.list_other_nodes(joiner))
        powered_off_nodes = cluster.nodes if round_index % 3 else [joiner]
        faults.cut_power(powered_off_nodes)
        faults.restart_nodes(powered_off_nodes)
    clients.check_history()


@pytest.mark.parametrize("cluster", [SHORT_LOG], indirect=True)
def test_a_snapshot_converges_although_it_outlasts_the_retention(cluster, faults, clients):
    joiner = cluster.get_node("east-1")
    miss_entries(faults, clients, joiner, "snapshot")
    wait_for_transfer(joiner, "snapshot")
    write_bulk_rows(cluster.get_node("west-1"), 256)
    clients.check_history()
    wait_until(lambda: "snapshot installed" in joiner.read_log(), "the snapshot is logged")
    assert joiner.read_log().count("snapshot installed") == 1


@pytest.mark.parametrize("cluster", [SHORT_LOG], indirect=True)
def test_the_donor_keeps_a_range_that_reaches_the_retention_boundary(cluster, faults, clients):
    joiner = cluster.get_node("east-1")
    faults.cut_power([joiner])
    write_bulk_rows(cluster.get_node("west-1"), 40)
    faults.restart_nodes([joiner])
    wait_for_transfer(joiner, "incremental")
    write_bulk_rows(cluster.get_node("west-1"), 256)
    clients.check_history()
    assert joiner.get_status()["last_transfer"]["kind"] == "incremental"


@pytest.mark.parametrize("cluster", [{"log_retention_size": "64MiB"}], indirect=True)
def test_a_joiner_discards_its_data_if_the_snapshot_needs_the_space(cluster, faults, clients):
    mebibyte = 1 << 20
    reserved_size = 384 * mebibyte
    joiner = cluster.get_node("east-1")
    other = cluster.get_node("east-2")

    write_bulk_rows(joiner, 320)
    joiner.stop_process()
    evict_missed_entries(cluster, joiner, other.get_status()["durable_sequence_number"])
    snapshot_size = other.execute_sql("SELECT count(*) FROM bulk")[0][0] << 16
    # A start may free everything but the rows. The joiner then still lacks 32 MiB.
    used_size = sum(path.stat().st_size for path in joiner.data_directory.rglob("*"))
    freeable_size = used_size - 320 * mebibyte
    free_size = max(reserved_size + snapshot_size - freeable_size - 32 * mebibyte, 16 * mebibyte)
    with joiner.volume.fill_disk(free_size):
        faults.restart_nodes([joiner])
        joiner.wait_for_state("synced")
    clients.check_history()
    assert joiner.read_log().count("discarding the outdated data") == 1
    assert "taking a new incarnation" in joiner.read_log()
