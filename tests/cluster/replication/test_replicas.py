"""Nodes of kind "replica": what they serve, when they refuse, and how their tree repairs itself."""

import json
import shutil
import signal
import subprocess
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path

import psycopg
import pytest
from cluster import (
    BINARY_DIRECTORY,
    Cluster,
    Node,
    get_release_directory,
    reserve_loopback_address,
    run_program,
    wait_until,
)
from disk_damage import flip_bit

LINEARIZABLE = "-c quorate.read_consistency=linearizable"
ClusterFactory = Callable[..., Cluster]


def start_with_replicas(cluster: Cluster, sites: Sequence[str]) -> list[Node]:
    replicas = [cluster.define_replica(site) for site in sites]
    cluster.write_configuration()
    cluster.initialize_cluster()
    cluster.nodes[0].execute_sql("CREATE TABLE items (id int PRIMARY KEY, value text)")
    return replicas


def get_parents(replicas: Sequence[Node]) -> dict[str, str | None]:
    return {node.name: node.get_status()["tree"]["parent"] for node in replicas}


def wait_for_parents(replicas: Sequence[Node], expected: Mapping[str, str]) -> None:
    wait_until(
        lambda: expected.items() <= get_parents(replicas).items(), f"the parents are {expected}"
    )


def count_items(node: Node) -> int:
    return int(node.execute_sql("SELECT count(*) FROM items")[0][0])


def insert_items(node: Node, first_id: int, count: int, value_size: int = 10) -> None:
    node.execute_sql(
        "INSERT INTO items SELECT id, (SELECT string_agg(md5((id * 1000 + part)::text), '')"
        " FROM generate_series(0, %s / 32) part) FROM generate_series(%s::int, %s::int) id",
        (value_size, first_id, first_id + count - 1),
    )


@pytest.fixture(scope="module")
def hub_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """Three voters, and the replicas hub-1 and its child hub-2."""
    with Cluster(tmp_path_factory.mktemp("cluster"), node_count=3) as cluster:
        wait_for_parents(start_with_replicas(cluster, ["hub", "hub"]), {"hub-2": "hub-1"})
        yield cluster
    shutil.rmtree(cluster.directory / "data")


def test_linearizable_read_sees_each_acknowledged_commit(hub_cluster: Cluster) -> None:
    voter, replica = hub_cluster.nodes[0], hub_cluster.get_node("hub-2")
    with voter.open_connection() as writer, replica.open_connection(options=LINEARIZABLE) as reader:
        writer.execute("CREATE TABLE counter AS SELECT 0 AS value")
        for value in range(1, 101):
            writer.execute("UPDATE counter SET value = %s", (value,))
            assert reader.execute("SELECT value FROM counter").fetchone() == (value,)


def test_min_sequence_number_reads_own_writes(hub_cluster: Cluster) -> None:
    voter, replica = hub_cluster.nodes[0], hub_cluster.get_node("hub-2")
    with voter.open_connection() as writer, replica.open_connection() as reader:
        writer.execute("CREATE TABLE scans AS SELECT 0 AS value")
        for value in range(1, 31):
            writer.execute("UPDATE scans SET value = %s", (value,))
            position = writer.execute("SHOW quorate.last_sequence_number").fetchall()[0][0]
            reader.execute(f"SET quorate.min_sequence_number = {position}")
            assert reader.execute("SELECT value FROM scans").fetchone() == (value,)


@pytest.mark.parametrize(
    "statement",
    [
        "INSERT INTO items VALUES (1, 'a')",
        "DELETE FROM items WHERE id = -1",
        "SELECT * FROM items FOR UPDATE",
        "CREATE TABLE other (id int)",
        "CREATE TEMPORARY TABLE other (id int)",
        "TRUNCATE items",
        "SELECT pg_advisory_lock(1)",
        "NOTIFY channel",
        "SELECT pg_create_logical_replication_slot('slot', 'pgoutput')",
    ],
)
def test_replica_refuses_writes_and_locks(hub_cluster: Cluster, statement: str) -> None:
    options = f"{LINEARIZABLE} -c default_transaction_read_only=off"
    with hub_cluster.get_node("hub-1").open_connection(options=options) as connection:
        with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
            connection.execute(statement)
        assert connection.execute("SELECT count(*) FROM items").fetchone() == (0,)


def test_transaction_on_replica_cannot_become_writable(hub_cluster: Cluster) -> None:
    with hub_cluster.get_node("hub-1").open_connection() as connection:
        connection.execute("RESET ALL")
        connection.execute("DISCARD ALL")
        assert connection.execute("SHOW transaction_read_only").fetchone() == ("on",)
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            connection.execute("BEGIN READ WRITE")


@pytest.mark.parametrize(
    ("attributes", "expects_replica"),
    [("read-write", False), ("primary", False), ("read-only", True), ("standby", True)],
)
def test_target_session_attrs_selects_node(
    hub_cluster: Cluster, attributes: str, expects_replica: bool
) -> None:
    voter, replica = hub_cluster.nodes[0], hub_cluster.get_node("hub-1")
    other, expected = (voter, replica) if expects_replica else (replica, voter)
    with voter.open_connection(
        host=f"{other.host},{expected.host}",
        port=f"{other.sql_port},{expected.sql_port}",
        target_session_attrs=attributes,
    ) as connection:
        assert connection.info.port == expected.sql_port
        assert connection.execute("SELECT pg_is_in_recovery()").fetchone() == (expects_replica,)


def test_replica_delivers_notifications(hub_cluster: Cluster) -> None:
    with hub_cluster.get_node("hub-2").open_connection() as listener:
        payloads: list[str] = []
        listener.add_notify_handler(lambda notification: payloads.append(notification.payload))
        listener.execute("LISTEN arrivals")
        hub_cluster.nodes[0].execute_sql("NOTIFY arrivals, 'parcel'")
        wait_until(lambda: listener.execute("SELECT 1") and payloads, "the notification arrives")
        assert payloads == ["parcel"]


def test_status_metrics_and_verify_cover_replicas(hub_cluster: Cluster) -> None:
    result = hub_cluster.run_command("status")
    assert "replica of hub-1" in result.stdout
    assert result.stderr == ""
    statuses = json.loads(hub_cluster.run_command("status", "--json").stdout)
    assert [status["kind"] for status in statuses] == 3 * ["voter"] + 2 * ["replica"]
    assert len(statuses[0]["nodes"]) == 3
    assert statuses[3]["tree"]["children"] == ["hub-2"]
    assert hub_cluster.get_node("hub-2").get_metrics()["quorate_tree_depth"] == 2
    assert "All 5 nodes agree" in hub_cluster.run_command("verify").stdout
    assert hub_cluster.get_node("hub-1").execute_sql(
        "SELECT name, state, is_local FROM quorate.nodes WHERE weight = 0 ORDER BY name"
    ) == [("hub-1", "synced", True), ("hub-2", "synced", False)]
    query = "SELECT pg_backend_pid() / 10000000"
    assert (
        len({node.execute_sql(query)[0] for node in hub_cluster.nodes + hub_cluster.replicas}) == 5
    )


def test_verify_covers_replica_that_the_file_lacks(create_cluster: ClusterFactory) -> None:
    cluster = create_cluster(node_count=1)
    replicas = start_with_replicas(cluster, ["hub"])
    cluster.replicas = []
    cluster.write_configuration()
    cluster.replicas = replicas
    assert "All 2 nodes agree" in cluster.run_command("verify").stdout
    replicas[0].kill_process()
    result = cluster.run_command("verify", check=False)
    assert result.returncode != 0
    assert "Only 1 of 2 nodes have a checksum" in result.stdout


def test_backup_and_archive_from_replica_restore(
    create_cluster: ClusterFactory, tmp_path: Path
) -> None:
    cluster = create_cluster(node_count=1)
    (replica,) = start_with_replicas(cluster, ["hub"])
    insert_items(cluster.nodes[0], 1, 500)
    cluster.run_command("backup", "--node", replica.name, "--directory", tmp_path / "backup")
    insert_items(cluster.nodes[0], 501, 100)
    assert count_items(replica) == 600
    replica.stop_process()
    archive = ("archive", "--once", "--directory", tmp_path / "backup")
    assert replica.name not in cluster.run_command(*archive).stderr

    # Without a voter, the archiver takes the last commits from the replica.
    cluster.start_nodes([replica])
    insert_items(cluster.nodes[0], 601, 100)
    assert count_items(replica) == 700
    position = replica.get_status()["applied_sequence_number"]
    wait_until(lambda: replica.get_status()["durable_sequence_number"] >= position, "it syncs")
    cluster.nodes[0].kill_process()
    options = ("--directory", tmp_path / "backup", "--config", cluster.configuration_path)

    def has_archived_all() -> bool:
        result = run_program("quorate", "backup", "list", "--json", *options, check=False)
        backups = json.loads(result.stdout or "[]")
        return any(backup["last_sequence_number"] >= position for backup in backups)

    with subprocess.Popen([BINARY_DIRECTORY / "quorate", "archive", *options]) as archiver:
        try:
            wait_until(has_archived_all, "the archive has the replica's entries")
        finally:
            archiver.kill()
    replica.stop_process()
    restored = create_cluster(node_count=1)
    restored.run_command("restore", "--node", "east-1", "--directory", tmp_path / "backup")
    restored.start_nodes()
    assert count_items(restored.nodes[0]) == 700


def test_tree_repairs_itself_without_a_view_change(create_cluster: ClusterFactory) -> None:
    cluster = create_cluster(node_count=1)
    voter = cluster.nodes[0]
    root, *others = replicas = start_with_replicas(cluster, 3 * ["hub"])
    planned_parents = {"hub-1": voter.name, "hub-2": "hub-1", "hub-3": "hub-1"}
    wait_for_parents(replicas, planned_parents)
    view_id = voter.get_status()["view_id"]
    for count, fault in enumerate((signal.SIGKILL, signal.SIGSTOP), start=1):
        root.send_signal(fault)
        insert_items(voter, count, 1)
        wait_for_parents(others, {"hub-2": voter.name, "hub-3": "hub-2"})
        cluster.get_node("hub-3").wait_for_state("synced")
        assert count_items(cluster.get_node("hub-3")) == count
        if fault == signal.SIGKILL:
            root.wait_for_exit()
            cluster.start_nodes([root])
        else:
            root.send_signal(signal.SIGCONT)
        wait_for_parents(replicas, planned_parents)
    assert voter.get_status()["view_id"] == view_id
    cluster.verify_data()


def test_full_voter_prefers_lower_indexes(create_cluster: ClusterFactory) -> None:
    cluster = create_cluster(
        node_count=1, settings={"memory_budget": "256MiB", "sql_thread_count": 1}
    )
    voter = cluster.nodes[0]
    first, *_, last = replicas = [cluster.define_replica("hub") for _ in range(9)]
    cluster.write_configuration()
    cluster.start_nodes([voter], state="uninitialized")
    cluster.run_command("init")

    # Each replica listens at another port than the others know, so only the voter can be a parent.
    def start_replica(node: Node) -> None:
        node.peer_port += 100
        cluster.write_configuration()
        node.start_process()
        wait_until(node.has_started, f"node {node.name} answers")
        node.peer_port -= 100

    def wait_for_children(expected: Sequence[Node]) -> None:
        names = sorted(node.name for node in expected)
        wait_until(
            lambda: sorted(voter.get_status()["tree"]["children"]) == names,
            f"the voter's children are {names}",
        )

    for node in reversed(replicas):
        start_replica(node)
    wait_for_children(replicas[:8])
    wait_until(lambda: last.get_status()["state"] != "synced", "the last replica is not synced")
    first.kill_process()
    wait_for_children(replicas[1:])
    start_replica(first)
    wait_for_children(replicas[:8])


def test_replicas_refuse_reads_without_a_quorum(create_cluster: ClusterFactory) -> None:
    cluster = create_cluster(node_count=3)
    replicas = start_with_replicas(cluster, ["hub", "hub"])
    wait_for_parents(replicas, {"hub-2": "hub-1"})
    parent_name = get_parents(replicas)["hub-1"]
    paused_voters = [node for node in cluster.nodes if node.name != parent_name]
    with replicas[1].open_connection() as connection:
        for node in paused_voters:
            node.send_signal(signal.SIGSTOP)
        for node in replicas:
            node.wait_for_state("non_primary")
            assert node.fetch_http("/ready")[0] == 503
        with pytest.raises(psycopg.errors.CannotConnectNow):
            connection.execute("SELECT count(*) FROM items")
    for node in paused_voters:
        node.send_signal(signal.SIGCONT)
    cluster.wait_until_synced()
    assert count_items(replicas[1]) == 0


def test_added_replica_takes_snapshot_from_replica(create_cluster: ClusterFactory) -> None:
    cluster = create_cluster(node_count=1)
    voter = cluster.nodes[0]
    insert_count = 200
    start_with_replicas(cluster, [])
    insert_items(voter, 1, insert_count, value_size=2000)
    # The log of a recovered cluster starts after its data.
    voter.stop_process()
    cluster.run_command("recover", "--node", voter.name, "--confirm", "test")
    cluster.start_nodes([voter])
    for expected_donor in (voter.name, "hub-1"):
        replica = cluster.define_replica("hub")
        cluster.write_configuration()
        cluster.start_nodes([replica], state="uninitialized")
        wait_until(lambda node=replica: node.get_status()["tree"]["refusal"], "a voter refuses it")
        cluster.run_command("node", "add", "--node", replica.name)
        transfer = replica.get_status()["last_transfer"]
        assert (transfer["kind"], transfer["donor"]) == ("snapshot", expected_donor)
        assert count_items(replica) == insert_count
    cluster.verify_data()

    cluster.run_command("node", "remove", "--node", "hub-1")
    cluster.get_node("hub-1").wait_for_state("non_primary")
    wait_for_parents([replica], {"hub-2": voter.name})


def test_replica_with_abandoned_commits_keeps_them(
    create_cluster: ClusterFactory, tmp_path: Path
) -> None:
    cluster = create_cluster(node_count=1)
    voter = cluster.nodes[0]
    (replica,) = start_with_replicas(cluster, ["hub"])
    voter.stop_process()
    shutil.copytree(voter.data_directory, tmp_path / "copy")
    cluster.start_nodes([voter])
    insert_items(voter, 1, 7)
    replica.wait_for_state("synced")
    assert count_items(replica) == 7
    voter.stop_process()
    shutil.rmtree(voter.data_directory)
    shutil.copytree(tmp_path / "copy", voter.data_directory)
    replica.wait_for_state("non_primary")
    cluster.run_command("recover", "--node", voter.name, "--confirm", "test")
    cluster.start_nodes([voter])

    for _ in range(2):
        wait_until(lambda: replica.get_status().get("tree", {}).get("has_diverged"), "it diverges")
        assert replica.get_status()["state"] == "non_primary"
        assert "may have their last copy" in cluster.run_command("status").stderr
        replica.stop_process()
        replica.start_process()
    wait_until(replica.has_started, "the replica answers")
    replica.stop_process()

    result = cluster.run_command("recover", "--node", replica.name, check=False)
    assert "starts from a voter" in result.stderr
    rescued = create_cluster(node_count=1)
    rescued.nodes[0].name = replica.name
    rescued.write_configuration()
    rescued.nodes[0].data_directory.parent.mkdir(exist_ok=True)
    shutil.move(replica.data_directory, rescued.nodes[0].data_directory)
    cluster.start_nodes([replica])
    assert count_items(replica) == 0
    for node in (voter, replica):
        node.stop_process()
    rescued.run_command("recover", "--node", replica.name, "--confirm", "test")
    rescued.start_nodes()
    assert count_items(rescued.nodes[0]) == 7


def test_restarted_replica_lists_locks_taken_earlier(create_cluster: ClusterFactory) -> None:
    cluster = create_cluster(node_count=1)
    replicas = start_with_replicas(cluster, ["hub", "hub"])
    query = "SELECT objid FROM pg_locks WHERE locktype = 'advisory'"
    with cluster.nodes[0].open_connection() as holder:
        holder.execute("SELECT pg_advisory_lock(7)")
        assert replicas[1].execute_sql(query) == [(7,)]
        replicas[1].stop_process()
        cluster.start_nodes()
        assert replicas[1].execute_sql(query) == [(7,)]


@pytest.mark.parametrize("fault", ["damaged", "lost"])
def test_replica_replaces_its_storage(create_cluster: ClusterFactory, fault: str) -> None:
    cluster = create_cluster(node_count=1)
    (replica,) = start_with_replicas(cluster, ["hub"])
    insert_items(cluster.nodes[0], 1, 2000, value_size=1000)
    query = "SELECT md5(string_agg(value, '' ORDER BY id)) FROM items"
    expected_rows = replica.execute_sql(query)
    replica.stop_process()
    if fault == "damaged":
        paths = replica.data_directory.glob("storage/database-*/*.table")
        size, path = max((path.stat().st_size, path) for path in paths)
        flip_bit(path, size // 2)
    else:
        shutil.rmtree(replica.data_directory / "storage")
    replica.start_process()

    def has_expected_rows() -> bool:
        try:
            rows = replica.execute_sql(query)
        except (psycopg.OperationalError, psycopg.errors.DataCorrupted):
            return False
        assert rows == expected_rows
        return True

    wait_until(has_expected_rows, "the replica answers again")
    assert ("snapshot installed" in replica.read_log()) == (fault == "damaged")
    cluster.verify_data()


def test_replica_needs_cluster_version_6(create_cluster: ClusterFactory) -> None:
    cluster = create_cluster(node_count=3)
    current_directory = cluster.binary_directory
    cluster.binary_directory = get_release_directory(5)
    start_with_replicas(cluster, [])
    cluster.binary_directory = current_directory
    replica = cluster.define_replica("hub")
    cluster.write_configuration()
    cluster.start_nodes([replica], state="uninitialized")
    for node in cluster.nodes:
        result = cluster.run_command("node", "add", "--node", replica.name, check=False)
        assert result.returncode != 0
        assert "release" in result.stderr
        node.stop_process()
        cluster.start_nodes([node])
    wait_until(lambda: cluster.nodes[0].get_status()["cluster_version"] == 6, "version 6 is active")
    cluster.run_command("node", "add", "--node", replica.name)
    assert count_items(replica) == 0
    cluster.verify_data()


def test_dev_cluster_has_replicas(tmp_path: Path) -> None:
    host, reservation = reserve_loopback_address()
    arguments = ["--nodes", 1, "--replicas", 2, "--host", host, "--base-port", 18500]
    arguments += ["--set", "memory_budget=256MiB", "--set", "sql_thread_count=1"]
    with reservation:
        try:
            output = run_program("quorate", "dev", "up", "--directory", tmp_path, *arguments).stdout
        finally:
            run_program("quorate", "dev", "down", "--directory", tmp_path, check=False)
    assert output.count("synced") == 3
    assert "replica of east-1" in output


def test_replica_certificate_cannot_start_a_voter(create_cluster: ClusterFactory) -> None:
    cluster = create_cluster(node_count=1)
    replica = cluster.define_replica("hub")
    cluster.write_configuration()
    replica.settings.clear()
    cluster.write_configuration()
    result = cluster.run_command("start", "--node", replica.name, check=False)
    assert result.returncode != 0
    assert "the certificate identifies" in result.stderr


def test_read_only_sequencer_orders_other_nodes_writes(create_cluster: ClusterFactory) -> None:
    cluster = create_cluster(node_count=3)
    read_only_voter = cluster.nodes[2]
    read_only_voter.settings["read_only"] = True
    start_with_replicas(cluster, [])
    cluster.run_command("sequencer", "move", "--node", read_only_voter.name)
    with cluster.nodes[0].open_connection(options="-c quorate.force_retry=replay") as connection:
        connection.execute("INSERT INTO items VALUES (1, 'a')")
    with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
        insert_items(read_only_voter, 2, 1)
    assert count_items(read_only_voter) == 1
