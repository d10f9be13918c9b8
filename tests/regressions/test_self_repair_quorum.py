"""Self-repair keeps the votes and logs that the quorum needs."""

import operator
import os
import shutil
import signal
import time

import pytest
from disk_damage import (
    damage_largest_table_file,
    damage_table_file,
    flip_bit,
    invert_table_file_byte,
    list_table_files,
)
from node_operations import (
    evict_closed_segments,
    get_data_directory,
    read_log_tail,
    restart_node,
    run_command,
    set_weight,
    stop_node,
    wait_for_state,
)
from outcomes import SUCCESS, execute_with_retry, fetch_value, poll_until, try_execute
from sql_workloads import (
    SCAN_BULK,
    SETTINGS,
    create_wide_table,
    insert_wide_rows,
    load_keyed_rows,
    load_rows,
    select_ids,
)


def damage_value(cluster, node, value):
    """Overwrites the start of value in the table files of node."""
    for path in (get_data_directory(cluster, node) / "storage").glob("database-*/*.table"):
        if (offset := path.read_bytes().find(value)) >= 0:
            with path.open("r+b") as file:
                file.seek(offset)
                file.write(b"damage")
                os.fsync(file.fileno())


def find_unreadable_key(connection, row_count):
    """Returns the highest key of parcels below which a scan gets no 58030."""
    low_key, high_key = 0, row_count
    while high_key - low_key > 1:
        middle_key = (low_key + high_key) // 2
        query = f"SELECT count(*) FROM parcels WHERE id >= {low_key} AND id < {middle_key}"
        if try_execute(connection, query).sqlstate == "58030":
            high_key = middle_key
        else:
            low_key = middle_key
    return low_key


@pytest.mark.known_bug("self-repair discards a vote that the quorum needs", strict=False)
@pytest.mark.parametrize(
    ("node_count", "weight"),
    [(2, 1), (3, 2), (3, 1)],
    ids=["two_nodes", "weights_2_1_1", "control"],
)
def test_one_damaged_block_does_not_stop_cluster(start_cluster, node_count, weight):
    """After one read of a damaged block on node 0, the intact node 1 must still commit."""
    cluster = start_cluster(node_count, memory_budget_mib=256, log_retention_size="1MiB")
    set_weight(cluster, 0, weight)
    cluster.execute_setup("CREATE TABLE t (id int PRIMARY KEY)")
    load_rows(cluster, 100)
    cluster.run_dev("down")
    damage_table_file(cluster, 0)
    cluster.run_dev("up")
    time.sleep(1)
    assert cluster.try_execute(0, SCAN_BULK).sqlstate == "58030"
    time.sleep(5)
    assert poll_until(
        lambda: cluster.try_execute(1, "INSERT INTO t VALUES (1)").sqlstate == SUCCESS, 40
    ), f"{cluster.get_states()=}\n{read_log_tail(cluster, 0, 14)}"


@pytest.mark.known_bug("self-repair discards a vote that the quorum needs", strict=False)
@pytest.mark.parametrize("is_simultaneous", [True, False], ids=["verify", "control"])
def test_two_damaged_nodes_rebuild_one_at_a_time(start_cluster, is_simultaneous):
    """Nodes 0 and 1 have one damaged block each. `quorate verify` reads both at the same time."""
    cluster = start_cluster(memory_budget_mib=256, log_retention_size="1MiB")
    body = os.urandom(1 << 16)
    connection = cluster.execute_setup("CREATE TABLE small (body bytea)")
    connection.execute("INSERT INTO small VALUES (%b)", [body])
    load_rows(cluster, 100)
    cluster.run_dev("down")
    for node in cluster.nodes[:2]:
        for path in (cluster.directory / "data" / node["name"]).glob("storage/*/*.table"):
            if (offset := path.read_bytes().find(body[100:132])) >= 0:
                with path.open("r+b") as file:
                    file.seek(offset)
                    file.write(bytes([body[100] ^ 0xFF]))
    cluster.run_dev("up")
    time.sleep(1)
    if is_simultaneous:
        cluster.run_quorate("verify", "--config", cluster.config_path, check=False)
    else:
        for node in (0, 1):
            assert cluster.try_execute(node, "SELECT * FROM small").sqlstate == "58030"
            time.sleep(0.5)
    time.sleep(5)
    assert poll_until(lambda: set(cluster.get_states()) == {"synced"}, 30), (
        f"{cluster.get_states()=}"
    )


@pytest.mark.known_bug("self-repair discards a vote that the quorum needs", strict=False)
@pytest.mark.parametrize("node_count", [2, pytest.param(3, id="control_3")])
def test_cluster_accepts_writes_after_one_damaged_block(start_cluster, node_count):
    """One bit of one table file on node 0 is flipped. The other nodes have intact copies."""
    cluster = start_cluster(node_count=node_count, **SETTINGS)
    connection = cluster.execute_setup("CREATE TABLE parcels (id int PRIMARY KEY, label text)")
    for offset in range(0, 200_000, 10_000):  # Exceeds log_retention_size.
        keys = f"generate_series({offset + 1}, {offset + 10_000})"
        outcome = execute_with_retry(
            connection, f"INSERT INTO parcels SELECT {keys}, repeat('x', 1000)"
        )
        assert outcome.sqlstate == SUCCESS, outcome
    cluster.run_dev("down")
    flip_bit(max(list_table_files(cluster, 0), key=lambda path: path.stat().st_size), 1_000_000)
    cluster.run_dev("up")

    assert cluster.try_execute(0, "SELECT count(*) FROM parcels").sqlstate == "58030"
    time.sleep(5)

    def try_write():
        return cluster.try_execute(1, "UPDATE parcels SET label = 'y' WHERE id = 1").sqlstate

    assert poll_until(lambda: try_write() == SUCCESS, 60), f"states={cluster.get_states()}"
    assert fetch_value(cluster.open_connection(1), "SELECT count(*) FROM parcels") == 200_000


@pytest.mark.known_bug("self-repair discards a vote that the quorum needs", strict=False)
@pytest.mark.parametrize("damaged_nodes", [[0, 1], pytest.param([0], id="control_one_node")])
def test_damaged_nodes_rebuild_one_at_a_time(start_cluster, damaged_nodes):
    """While node 2 is down, a different block of each damaged node becomes unreadable."""
    cluster = start_cluster(node_count=3, emulate_network=True, **SETTINGS)
    connection = cluster.execute_setup("CREATE TABLE parcels (id int PRIMARY KEY, label text)")
    row_count = 160_000  # Exceeds log_retention_size.
    for offset in range(0, row_count, 10_000):
        keys = f"generate_series({offset}, {offset + 9999})"
        outcome = execute_with_retry(
            connection, f"INSERT INTO parcels SELECT {keys}, repeat('x', 1000)"
        )
        assert outcome.sqlstate == SUCCESS, outcome

    def is_repaired():
        outcomes = [cluster.try_execute(node, "SELECT count(*) FROM parcels") for node in range(3)]
        return all(outcome.rows == [(row_count,)] for outcome in outcomes)

    for round_index in range(3):  # The fault is a race.
        assert poll_until(is_repaired, 60), f"{round_index=}, states={cluster.get_states()}"
        cluster.run_dev("kill", "--node", cluster.nodes[2]["name"], "--signal", "TERM")
        assert poll_until(lambda: cluster.get_status(2)["state"] == "exited", 30)
        time.sleep(3)
        key_by_address = {}
        for node in damaged_nodes:
            path = max(list_table_files(cluster, node), key=lambda path: path.stat().st_size)
            flip_bit(path, 3_000_000 + 1_000_000 * node + 100_000 * round_index)
            reader = cluster.open_connection(node)
            address = (reader.info.host, reader.info.port)
            key_by_address[address] = find_unreadable_key(reader, row_count)

        def read_damaged_block(reader, key_by_address=key_by_address):
            key = key_by_address[reader.info.host, reader.info.port]
            query = f"SELECT count(*) FROM parcels WHERE id BETWEEN {key - 5} AND {key + 5}"
            return try_execute(reader, query).sqlstate

        with cluster.run_loops(read_damaged_block, damaged_nodes):
            cluster.run_dev("restart", "--node", cluster.nodes[2]["name"], check=False)
            time.sleep(3)
    assert poll_until(is_repaired, 60), f"states={cluster.get_states()}"


@pytest.mark.known_bug("self-repair discards a vote that the quorum needs", strict=False)
@pytest.mark.parametrize(
    ("node_count", "weight"),
    [(3, 2), (2, 1), (3, 1)],
    ids=["weights_2_1_1", "two_nodes", "control_weights_1_1_1"],
)
def test_damaged_block_on_one_node_does_not_stop_the_cluster(start_cluster, node_count, weight):
    """A node that every quorum needs must not give up its vote to repair one block."""
    cluster = start_cluster(node_count=node_count, log_retention_size="1MiB")
    name = cluster.nodes[0]["name"]
    text = cluster.config_path.read_text()
    name_line = f'name = "{name}"\n'
    cluster.config_path.write_text(text.replace(name_line, f"{name_line}weight = {weight}\n"))
    run_command(cluster, "node", "update", "--node", name)
    cluster.execute_setup("CREATE TABLE probe (id int PRIMARY KEY)")
    insert_wide_rows(create_wide_table(cluster), range(300))
    evict_closed_segments(cluster)
    cluster.run_dev("down")
    damage_largest_table_file(cluster, 0)
    cluster.run_dev("up", check=False, timeout_s=150)

    time.sleep(1)
    cluster.try_execute(0, "SELECT sum(length(payload)) FROM wide")
    time.sleep(3)

    def can_commit():
        statement = "INSERT INTO probe VALUES (1) ON CONFLICT DO NOTHING"
        return cluster.try_execute(1, statement).sqlstate == SUCCESS

    assert poll_until(can_commit, 30), f"no commit within 30 s: states={cluster.get_states()}"


@pytest.mark.known_bug("self-repair discards a vote that the quorum needs", strict=False)
@pytest.mark.parametrize("is_node_stopped", [True, False], ids=["node_stopped", "control"])
def test_verify_keeps_vote_of_node_that_quorum_needs(start_cluster, is_node_stopped):
    """A follower with a damaged block computes its checksum after the other follower stopped."""
    cluster = start_cluster(memory_budget_mib=256, log_retention_size="1MiB")
    cluster.execute_setup("CREATE TABLE t (id int PRIMARY KEY)")
    load_keyed_rows(cluster, 100)
    cluster.run_dev("down")
    cluster.run_dev("up")
    roles = sorted(range(3), key=lambda node: cluster.get_status(node)["is_sequencer"])
    damaged_node, stopped_node, sequencer = roles
    invert_table_file_byte(cluster, damaged_node)
    # The command would wait for the paused node if its file listed that node.
    tables = cluster.config_path.read_text().split("[[nodes]]")
    del tables[damaged_node + 1]
    partial_config_path = cluster.directory / "partial.toml"
    partial_config_path.write_text("[[nodes]]".join(tables))

    cluster.send_signal(damaged_node, signal.SIGSTOP)
    cluster.run_quorate("verify", "--config", partial_config_path, check=False)
    time.sleep(0.3)
    if is_node_stopped:
        stop_node(cluster, stopped_node)
    cluster.send_signal(damaged_node, signal.SIGCONT)
    time.sleep(5)
    assert poll_until(
        lambda: cluster.try_execute(sequencer, "INSERT INTO t VALUES (1)").sqlstate == SUCCESS, 30
    ), f"{cluster.get_states()=}\n{read_log_tail(cluster, damaged_node)}"


@pytest.mark.known_bug("self-repair discards a vote that the quorum needs", strict=False)
@pytest.mark.parametrize("damaged_count", [2, 1], ids=["two_damaged_nodes", "control"])
def test_self_repair_keeps_commit_that_crashed_node_lacks(start_cluster, damaged_count):
    """A follower crashes. Within 500 ms the other two nodes commit a row and read one row."""
    cluster = start_cluster(memory_budget_mib=256, log_retention_size="1MiB")
    cluster.execute_setup("CREATE TABLE t (id int PRIMARY KEY)")
    load_keyed_rows(cluster, 100)
    query = "SELECT body FROM bulk WHERE id = 777"
    value = fetch_value(cluster.open_connection(), query)
    cluster.run_dev("down")
    cluster.run_dev("up")
    time.sleep(2)
    crashed_node, *nodes = sorted(range(3), key=lambda n: cluster.get_status(n)["is_sequencer"])
    for node in nodes[:damaged_count]:
        damage_value(cluster, node, value)
    connections = [cluster.open_connection(node) for node in nodes]
    cluster.send_signal(crashed_node, signal.SIGKILL)
    connections[0].execute("INSERT INTO t VALUES (1)")
    for connection in connections:
        connection.pgconn.send_query(query.encode())
    time.sleep(5)
    restart_node(cluster, crashed_node)
    if not wait_for_state(cluster, crashed_node):
        # "Recover from the permanent loss of a majority" in docs/operations.md.
        statuses = [cluster.get_status(node) for node in range(3)]
        best = max(statuses, key=operator.itemgetter("epoch", "durable_sequence_number"))
        cluster.run_dev("down")
        run_command(cluster, "recover", "--node", best["name"], "--confirm", "dev")
        for node in range(3):
            if statuses[node] is not best:
                shutil.rmtree(get_data_directory(cluster, node))
        cluster.run_dev("up")
    assert select_ids(cluster, crashed_node) == [1]
