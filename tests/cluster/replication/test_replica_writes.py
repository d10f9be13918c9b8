"""Writes, locks and change feeds through replicas, and what read_only = true takes away."""

import os
import shutil
import signal
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from change_feed import FeedConsumer, Row, get_current_lsn
from cluster import Cluster, Node, wait_until

ClusterFactory = Callable[..., Cluster]
TEMPORARY_SCHEMA_QUERY = "SELECT oid FROM pg_namespace WHERE nspname LIKE 'pg_temp_%'"


def start_with_writers(cluster: Cluster) -> Node:
    """Returns hub-2, whose parent hub-1 is read-only. Its sibling hub-3 writes too."""
    cluster.define_replica("hub")
    writer = cluster.define_replica("hub", is_read_only=False)
    cluster.define_replica("hub", is_read_only=False)
    cluster.write_configuration()
    cluster.initialize_cluster()
    wait_until(lambda: writer.get_status()["tree"]["parent"] == "hub-1", "hub-2 follows hub-1")
    writer.execute_sql("CREATE TABLE counter AS SELECT 0 AS value")
    return writer


def can_take_lock(node: Node, key: int) -> bool:
    return bool(node.execute_sql("SELECT pg_try_advisory_xact_lock(%s)", (key,))[0][0])


def get_process_id(connection: psycopg.Connection) -> int:
    return int(connection.execute("SELECT pg_backend_pid()").fetchall()[0][0])


@pytest.fixture(scope="module")
def hub_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with Cluster(tmp_path_factory.mktemp("cluster"), node_count=3) as cluster:
        start_with_writers(cluster)
        yield cluster
    shutil.rmtree(cluster.directory / "data")


def test_session_reads_its_own_writes(hub_cluster: Cluster) -> None:
    with hub_cluster.get_node("hub-2").open_connection() as connection:
        assert connection.execute("SELECT pg_is_in_recovery()").fetchone() == (False,)
        connection.execute("CREATE TABLE scans (id serial PRIMARY KEY)")
        for count in range(1, 101):
            connection.execute("INSERT INTO scans DEFAULT VALUES")
            assert connection.execute("SELECT count(*) FROM scans").fetchone() == (count,)
    assert hub_cluster.nodes[0].execute_sql("SELECT count(*) FROM scans") == [(100,)]


@pytest.mark.parametrize("method", ["autocommit", "replay", "read_committed", "for_update"])
def test_concurrent_increments_never_fail(hub_cluster: Cluster, method: str) -> None:
    nodes = [hub_cluster.nodes[0], hub_cluster.get_node("hub-2"), hub_cluster.get_node("hub-3")]
    nodes[1].execute_sql(
        f"CREATE TABLE {method}_counter (id int PRIMARY KEY, value int);"
        f"CREATE TABLE {method}_log (id serial PRIMARY KEY, value int UNIQUE);"
        f"INSERT INTO {method}_counter VALUES (1, 0)"
    )
    increment = (
        f"WITH new AS (UPDATE {method}_counter SET value = value + 1 WHERE id = 1 RETURNING value)"
        f" INSERT INTO {method}_log (value) SELECT value FROM new"
    )
    statements = {
        "read_committed": ["BEGIN ISOLATION LEVEL READ COMMITTED", increment, "COMMIT"],
        "for_update": ["BEGIN", f"SELECT FROM {method}_counter FOR UPDATE", increment, "COMMIT"],
    }.get(method, [increment])

    def run_increments(node: Node) -> None:
        node.execute_sql("SELECT 1")
        options = "-c quorate.force_retry=replay" if method == "replay" else ""
        with node.open_connection(options=options) as connection:
            for statement in 25 * statements:
                connection.execute(statement)

    with ThreadPoolExecutor(6) as executor:
        list(executor.map(run_increments, 2 * nodes))
    assert nodes[2].execute_sql(f"SELECT count(*), max(value) FROM {method}_log") == [(150, 150)]


def test_large_transaction_and_online_index(hub_cluster: Cluster) -> None:
    with hub_cluster.get_node("hub-2").open_connection() as connection:
        connection.execute("CREATE TABLE labels (id int PRIMARY KEY, image text)")
        connection.execute(
            "INSERT INTO labels SELECT id, repeat(md5(id::text), 100)"
            " FROM generate_series(1, 10000) id"
        )
        connection.execute("CREATE UNIQUE INDEX CONCURRENTLY ON labels (md5(image))")
    query = "SELECT sum(length(image)) FROM labels"
    assert hub_cluster.nodes[0].execute_sql(query) == [(32_000_000,)]
    hub_cluster.verify_data()


def test_temporary_table_and_notification(hub_cluster: Cluster) -> None:
    query = "SELECT count(*) FROM pg_class WHERE relname = 'draft'"
    with hub_cluster.nodes[0].open_connection() as listener:
        payloads: list[str] = []
        listener.add_notify_handler(lambda notification: payloads.append(notification.payload))
        listener.execute("LISTEN arrivals")
        with hub_cluster.get_node("hub-2").open_connection() as connection:
            connection.execute("CREATE TEMPORARY TABLE draft AS SELECT 'parcel' AS name")
            connection.execute("SELECT pg_notify('arrivals', name) FROM draft")
        wait_until(lambda: listener.execute("SELECT 1") and payloads, "the notification arrives")
    assert payloads == ["parcel"]
    wait_until(lambda: hub_cluster.nodes[0].execute_sql(query) == [(0,)], "the table is dropped")


@pytest.mark.parametrize("observer_name", ["east-1", "hub-1", "hub-3"])
def test_transaction_status_is_known_everywhere(hub_cluster: Cluster, observer_name: str) -> None:
    observer = hub_cluster.get_node(observer_name)
    with hub_cluster.get_node("hub-2").open_connection() as connection:
        for ending, expected_status in (("COMMIT", "committed"), ("ROLLBACK", "aborted")):
            connection.execute("BEGIN")
            connection.execute("UPDATE counter SET value = value + 1")
            arguments = connection.execute("SELECT txid_current()").fetchone()
            assert observer.execute_sql("SELECT txid_status(%s)", arguments) == [("in progress",)]
            connection.execute(ending)
            if (observer_name, ending) == ("hub-1", "ROLLBACK"):
                # That answer needs a commit, which prevents the transaction's own.
                with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
                    observer.execute_sql("SELECT txid_status(%s)", arguments)
                hub_cluster.nodes[0].execute_sql("SELECT txid_status(%s)", arguments)
            status = observer.execute_sql("SELECT txid_status(%s)", arguments)
            assert status == [(expected_status,)]


def test_cluster_views_and_signals_reach_replicas(hub_cluster: Cluster) -> None:
    nodes = hub_cluster.nodes + hub_cluster.replicas
    query = "SELECT sum(call_count) FROM quorate.statement_statistics WHERE query ~ '^TABLE'"
    for node in nodes:
        node.execute_sql("TABLE counter")
    for node in nodes:
        assert node.execute_sql(query) == [(len(nodes),)]
    for name, expected in (("hub-1", False), ("hub-3", True), ("east-1", True)):
        with hub_cluster.get_node("hub-2").open_connection() as connection:
            assert hub_cluster.get_node(name).execute_sql(
                "SELECT pg_terminate_backend(%s)", (get_process_id(connection),)
            ) == [(expected,)]


def test_slot_continues_between_voter_and_replica(hub_cluster: Cluster) -> None:
    voter, replica = hub_cluster.nodes[0], hub_cluster.get_node("hub-2")
    replica.execute_sql("CREATE TABLE parcels (id int PRIMARY KEY)")
    replica.execute_sql("SELECT pg_create_logical_replication_slot('slot', 'test_decoding')")
    query = (
        "SELECT data FROM pg_logical_slot_get_changes('slot', NULL, NULL) WHERE data ~ 'parcels'"
    )
    for parcel_id, (writer, reader) in enumerate([(voter, replica), (replica, voter)] * 2):
        writer.execute_sql("INSERT INTO parcels VALUES (%s)", (parcel_id,))
        assert reader.execute_sql(query) == [
            (f"table public.parcels: INSERT: id[integer]:{parcel_id}",)
        ]
    replica.execute_sql("SELECT pg_drop_replication_slot('slot')")


def test_stream_continues_on_another_replica(create_cluster: ClusterFactory) -> None:
    cluster = create_cluster(node_count=1)
    start_with_writers(cluster)
    voter = cluster.nodes[0]
    voter.execute_sql("CREATE TABLE parcels (id int PRIMARY KEY)")
    voter.execute_sql("CREATE PUBLICATION feed FOR TABLE parcels")
    voter.execute_sql("SELECT pg_create_logical_replication_slot('slot', 'pgoutput')")
    is_free = "SELECT NOT active FROM pg_replication_slots"
    for parcel_id, name in enumerate(("hub-2", "hub-3")):
        replica = cluster.get_node(name)
        with FeedConsumer(replica.get_connection_string(), "slot", "feed") as consumer:
            voter.execute_sql("INSERT INTO parcels VALUES (%s)", (parcel_id,))
            (commit,) = consumer.read_commits(get_current_lsn(voter.get_connection_string()))
            tables: dict[str, dict[Row, Row]] = {"parcels": {}}
            commit.apply_changes(tables)
            assert list(tables["parcels"]) == [(str(parcel_id),)]
            consumer.confirm_position(commit.end_lsn)
            query = "SELECT confirmed_flush_lsn - '0/0' FROM pg_replication_slots"
            wait_until(
                lambda q=query, lsn=commit.end_lsn: voter.execute_sql(q)[0][0] >= lsn,
                "the position is stored",
            )
            replica.kill_process()
        wait_until(lambda: voter.execute_sql(is_free)[0][0], "the slot is free")


def test_locks_and_writes_outlast_the_gateway(create_cluster: ClusterFactory) -> None:
    cluster = create_cluster(node_count=3)
    writer = start_with_writers(cluster)
    with writer.open_connection() as holder, writer.open_connection() as block:
        holder.execute("SELECT pg_advisory_lock(1)")
        block.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        block.execute("UPDATE counter SET value = value + 1")
        gateway = cluster.find_sequencer()
        assert writer.get_status()["tree"]["gateway"] == gateway.name
        gateway.kill_process()
        holder.execute("CREATE TABLE later (id int)")
        block.execute("COMMIT")
        voter = cluster.find_sequencer()
        assert voter.execute_sql("SELECT value FROM counter") == [(1,)]
        assert not can_take_lock(voter, 1)
    wait_until(lambda: can_take_lock(voter, 1), "the lock is free")


def test_paused_replica_loses_locks_and_transactions(create_cluster: ClusterFactory) -> None:
    cluster = create_cluster(node_count=1)
    writer, voter = start_with_writers(cluster), cluster.nodes[0]
    with writer.open_connection() as holder:
        holder.execute("SELECT pg_advisory_lock(1)")
        holder.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        holder.execute("UPDATE counter SET value = 100")
        arguments = holder.execute("SELECT txid_current()").fetchone()
        writer.send_signal(signal.SIGSTOP)
        voter.execute_sql("UPDATE counter SET value = value + 1")
        wait_until(lambda: can_take_lock(voter, 1), "the lock is free")
        assert voter.execute_sql("SELECT txid_status(%s)", arguments) == [("aborted",)]
        writer.send_signal(signal.SIGCONT)
        with pytest.raises(psycopg.Error):
            holder.execute("COMMIT")
        wait_until(lambda: writer.get_status()["state"] == "synced", "the replica is synced")
    assert writer.execute_sql("SELECT value FROM counter") == [(1,)]


def test_commit_without_an_answer_is_unknown(create_cluster: ClusterFactory) -> None:
    cluster = create_cluster(node_count=1)
    writer = start_with_writers(cluster)
    with writer.open_connection() as connection:
        for node in (cluster.nodes[0], cluster.get_node("hub-1")):
            node.send_signal(signal.SIGSTOP)
        with pytest.raises(psycopg.Error) as failure:
            connection.execute("UPDATE counter SET value = value + 1")
        for node in (cluster.nodes[0], cluster.get_node("hub-1")):
            node.send_signal(signal.SIGCONT)
    cluster.wait_until_synced()
    expected_values = {"08007": (0, 1), "25006": (0,), "57P03": (0,)}[str(failure.value.sqlstate)]
    writer.execute_sql("UPDATE counter SET value = value + 10")
    assert writer.execute_sql("SELECT value - 10 FROM counter")[0][0] in expected_values


def test_catalog_makes_running_replica_read_only(create_cluster: ClusterFactory) -> None:
    cluster = create_cluster(node_count=1)
    writer = start_with_writers(cluster)

    def set_read_only(is_read_only: bool) -> None:
        writer.settings["read_only"] = is_read_only
        cluster.write_configuration()
        assert "node update" in cluster.run_command("status", check=False).stderr
        cluster.run_command("node", "update", "--node", writer.name)
        wait_until(lambda: writer.get_status()["is_read_only"] == is_read_only, "it has changed")
        writer.wait_for_state("synced")

    with writer.open_connection() as holder, writer.open_connection() as earlier_session:
        holder.execute("SELECT pg_advisory_lock(1)")
        set_read_only(True)
        with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
            earlier_session.execute("UPDATE counter SET value = 1")
        wait_until(lambda: can_take_lock(cluster.nodes[0], 1), "the lock is free")
        with pytest.raises(psycopg.OperationalError):
            holder.execute("SELECT 1")
    assert writer.execute_sql("SELECT pg_is_in_recovery()") == [(True,)]
    set_read_only(False)
    writer.execute_sql("UPDATE counter SET value = value + 2")
    assert cluster.nodes[0].execute_sql("SELECT value FROM counter") == [(2,)]


def test_brief_read_only_period_leaves_no_lock(create_cluster: ClusterFactory) -> None:
    cluster = create_cluster(node_count=1)
    writer = start_with_writers(cluster)
    with writer.open_connection() as holder:
        holder.execute("SELECT pg_advisory_lock(1)")
        for is_read_only in (True, False):
            writer.settings["read_only"] = is_read_only
            cluster.write_configuration()
            cluster.run_command("node", "update", "--node", writer.name)
            wait_until(
                lambda expected=is_read_only: writer.get_status()["is_read_only"] == expected,
                "it has changed",
            )
    wait_until(lambda: can_take_lock(cluster.nodes[0], 1), "the lock is free")


def test_restarted_voter_spares_open_transaction(create_cluster: ClusterFactory) -> None:
    cluster = create_cluster(node_count=3)
    with start_with_writers(cluster).open_connection() as connection:
        connection.execute("BEGIN")
        arguments = connection.execute("SELECT txid_current()").fetchone()
        for _ in range(3):
            voter = cluster.find_follower()
            voter.kill_process()
            cluster.start_nodes([voter])
            assert voter.execute_sql("SELECT txid_status(%s)", arguments) == [("in progress",)]
        connection.execute("COMMIT")


def test_recovery_ends_locks_and_unlisted_replicas(create_cluster: ClusterFactory) -> None:
    cluster = create_cluster(node_count=1)
    writer, voter = start_with_writers(cluster), cluster.nodes[0]
    with writer.open_connection() as holder:
        holder.execute("SELECT pg_advisory_lock(1)")
        voter.kill_process()
        writer.wait_for_state("non_primary")
    cluster.replicas.pop().stop_process()
    cluster.write_configuration()
    cluster.run_command("recover", "--node", voter.name, "--confirm", "test")
    cluster.start_nodes([voter])
    wait_until(lambda: can_take_lock(voter, 1), "the lock is free")
    assert [node["name"] for node in voter.get_status()["replicas"]] == ["hub-1", "hub-2"]


def remove_replica(cluster: Cluster, replica: Node) -> None:
    cluster.run_command("node", "remove", "--node", replica.name)
    replica.wait_for_state("non_primary")


def check_status_of_new_transaction(replica: Node, voter: Node) -> None:
    with replica.open_connection() as connection:
        connection.execute("BEGIN")
        arguments = connection.execute("SELECT txid_current()").fetchone()
        assert voter.execute_sql("SELECT txid_status(%s)", arguments) == [("in progress",)]
        connection.execute("COMMIT")
        assert voter.execute_sql("SELECT txid_status(%s)", arguments) == [("committed",)]


def test_replica_with_another_index_closes_its_sessions(create_cluster: ClusterFactory) -> None:
    cluster = create_cluster(node_count=1)
    other, voter = start_with_writers(cluster), cluster.nodes[0]
    writer = cluster.get_node("hub-3")
    with writer.open_connection() as connection:
        connection.execute("CREATE TEMPORARY TABLE counter AS SELECT txid_current()")
        for replica in (other, writer):
            remove_replica(cluster, replica)
        for replica in (writer, other):
            cluster.run_command("node", "add", "--node", replica.name)
        with pytest.raises(psycopg.OperationalError):
            connection.execute("DELETE FROM counter")
    check_status_of_new_transaction(writer, voter)
    wait_until(lambda: voter.execute_sql(TEMPORARY_SCHEMA_QUERY) == [], "its schema is dropped")
    assert voter.execute_sql("SELECT value FROM counter") == [(0,)]


def test_next_owner_of_an_index_keeps_temporary_tables(create_cluster: ClusterFactory) -> None:
    cluster = create_cluster(node_count=1)
    writer, voter = start_with_writers(cluster), cluster.nodes[0]
    with writer.open_connection() as connection:
        connection.execute("CREATE TEMPORARY TABLE counter AS SELECT 1")
        remove_replica(cluster, writer)
        successor = cluster.define_replica("hub", is_read_only=False)
        cluster.write_configuration()
        cluster.start_nodes([successor], state="uninitialized")
        cluster.run_command("node", "add", "--node", successor.name)
        # The removal of this schema shows that the successor has searched for abandoned ones.
        with successor.open_connection() as other_connection:
            other_connection.execute("CREATE TEMPORARY TABLE scans ()")
            (schema,) = other_connection.execute("SELECT pg_my_temp_schema()").fetchall()
        wait_until(lambda: schema not in voter.execute_sql(TEMPORARY_SCHEMA_QUERY), "it is dropped")
        remove_replica(cluster, successor)
        cluster.run_command("node", "add", "--node", writer.name)
        connection.execute("DELETE FROM counter")
    assert voter.execute_sql("SELECT value FROM counter") == [(0,)]


def test_transaction_status_after_a_start_from_copies(create_cluster: ClusterFactory) -> None:
    cluster = create_cluster(node_count=3)
    writer = start_with_writers(cluster)
    check_status_of_new_transaction(writer, cluster.nodes[0])
    for voter in cluster.nodes:
        voter.kill_process()
    for voter in cluster.nodes:
        original = voter.data_directory.rename(voter.data_directory.with_suffix(".original"))
        shutil.copytree(original, voter.data_directory)
    writer.wait_for_state("non_primary")
    cluster.start_nodes()
    writer.wait_for_state("synced")
    check_status_of_new_transaction(writer, cluster.nodes[0])


def test_lock_outlasts_the_site_of_the_parent(create_cluster: ClusterFactory) -> None:
    cluster = create_cluster(node_count=5)
    writer = cluster.define_replica("hub", is_read_only=False)
    cluster.write_configuration()
    cluster.initialize_cluster()
    cluster.run_command("sequencer", "move", "--node", "west-1")
    wait_until(lambda: writer.get_status()["tree"]["parent"] == "central-1", "it has that parent")
    with writer.open_connection() as holder:
        holder.execute("SELECT pg_advisory_lock(1)")
        for name in ("central-1", "central-2"):
            cluster.get_node(name).send_signal(signal.SIGSTOP)
        wait_until(lambda: writer.get_status()["tree"]["parent"] == "east-1", "it has moved")
        writer.wait_for_state("synced")
        assert holder.execute("SELECT pg_advisory_unlock(1)").fetchone() == (True,)
    for name in ("central-1", "central-2"):
        cluster.get_node(name).kill_process()


@pytest.mark.skipif(os.geteuid() != 0, reason="the network emulator needs root")
def test_large_commit_crosses_a_slow_link(create_cluster: ClusterFactory) -> None:
    cluster = create_cluster(node_count=2, is_emulated=True)
    writer = cluster.define_replica("west", is_read_only=False)
    cluster.write_configuration()
    cluster.initialize_cluster()
    with writer.open_connection() as holder, writer.open_connection() as connection:
        holder.execute("SELECT pg_advisory_lock(1)")
        connection.execute("CREATE TABLE images (id int PRIMARY KEY, body bytea)")
        cluster.run_emulator("set", "--site", "west", "--rate-mbit", 10)
        for first_id in (0, 1000):
            connection.execute(
                "INSERT INTO images SELECT id + %s, (SELECT string_agg(sha256((id * 100 + part)"
                "::text::bytea), '') FROM generate_series(1, 50) part)"
                " FROM generate_series(1, 900) id",
                (first_id,),
            )
        assert holder.execute("SELECT pg_advisory_unlock(1)").fetchone() == (True,)
