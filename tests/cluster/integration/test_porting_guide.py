"""The examples of docs/porting.md, run as written on three nodes."""

import os
import re
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import psycopg
import pytest
from cluster import REPOSITORY_DIRECTORY, wait_until
from postgres_server import run_postgres

GUIDE_TEXT = (REPOSITORY_DIRECTORY / "docs/porting.md").read_text()
SCHEMA_SQL, REPLAY_SQL, MIGRATION_SQL = re.findall(r"```sql\n(.*?)```", GUIDE_TEXT, re.DOTALL)


@pytest.fixture
def guide(cluster):
    """The functions that the guide defines. Its tables exist on every node of `cluster`."""
    cluster.nodes[0].execute_sql(SCHEMA_SQL)
    cluster.verify_data()
    namespace = {}
    exec("".join(re.findall(r"```python\n(.*?)```", GUIDE_TEXT, re.DOTALL)), namespace)
    return SimpleNamespace(**namespace)


def run_clients(cluster, run_client):
    """Runs `run_client(connection)` twice per node, concurrently, and returns the results."""

    def run_on_node(node):
        with node.open_connection() as connection:
            return run_client(connection)

    with ThreadPoolExecutor(2 * len(cluster.nodes)) as pool:
        return list(pool.map(run_on_node, 2 * cluster.nodes))


def test_transfers_commit_once_across_conflicts_and_a_sequencer_failure(cluster, guide):
    sequencer, follower = cluster.find_sequencer(), cluster.find_follower()
    sequencer.execute_sql("INSERT INTO accounts VALUES (1, 300), (2, 0)")

    def run_transfers(first_node):
        nodes = [first_node, *cluster.nodes]
        connection_string = first_node.get_connection_string(
            host=",".join(node.host for node in nodes),
            port=",".join(str(node.sql_port) for node in nodes),
        )
        for _ in range(100):
            guide.transfer_money(connection_string, 1, 2, 1)

    with ThreadPoolExecutor(3) as pool:
        futures = [pool.submit(run_transfers, node) for node in cluster.nodes]
        wait_until(lambda: follower.execute_sql("TABLE transfers"), "a transfer has committed")
        sequencer.kill_process()
        for future in futures:
            future.result()
    assert follower.execute_sql("SELECT balance FROM accounts ORDER BY id") == [(0,), (300,)]
    assert follower.execute_sql("SELECT count(*) FROM transfers") == [(300,)]


@pytest.mark.parametrize("uses_blocks", [False, True])
def test_hot_row_is_filled_to_its_capacity(cluster, guide, uses_blocks):
    cluster.nodes[0].execute_sql("INSERT INTO trailers VALUES (1, 0, 500)")
    if uses_blocks:
        cluster.nodes[0].execute_sql(REPLAY_SQL)
        cluster.verify_data()
        assert cluster.nodes[1].execute_sql("SHOW quorate.replay_transactions") == [("on",)]

    def load_parcels(connection):
        def load_parcel():
            return guide.load_parcel(connection, 1, 2)

        return sum(
            guide.run_transaction(connection, load_parcel) if uses_blocks else load_parcel()
            for _ in range(50)
        )

    assert sum(run_clients(cluster, load_parcels)) == 250
    assert cluster.nodes[0].execute_sql("SELECT weight FROM trailers") == [(500,)]


def test_each_job_commits_once(cluster, guide):
    cluster.nodes[0].execute_sql("INSERT INTO jobs (payload) SELECT generate_series(1, 200)")
    cluster.verify_data()

    def process_jobs(connection):
        def handle_job(payload):
            connection.execute("INSERT INTO outbox (message) VALUES (%s)", (payload,))

        while guide.process_next_job(connection, handle_job):
            pass

    run_clients(cluster, process_jobs)
    rows = cluster.nodes[0].execute_sql("SELECT message::int FROM outbox ORDER BY 1")
    assert rows == [(number,) for number in range(1, 201)]
    assert cluster.nodes[0].execute_sql("TABLE jobs") == []


def test_outbox_publishes_a_lower_id_that_commits_later(cluster, guide):
    published = []
    insert = "INSERT INTO outbox (message) VALUES (%s)"
    with cluster.nodes[2].open_connection(
        options="-c quorate.read_consistency=linearizable"
    ) as relay:
        for index in range(20):
            cluster.nodes[index % 2].execute_sql(insert, (str(index),))
            assert guide.publish_messages(relay, lambda *row: published.append(row)) == 1
        assert guide.publish_messages(relay, lambda *row: published.append(row)) == 0
    assert [message for _, message in published] == [str(index) for index in range(20)]
    assert published != sorted(published)


def test_migration_runs_beside_writers(cluster, guide):
    node = cluster.nodes[0]
    node.execute_sql("INSERT INTO accounts SELECT generate_series(1, 5000), 1000000")
    is_migrated = threading.Event()

    def run_transfers():
        transfer_count = 0
        while not is_migrated.is_set():
            guide.transfer_money(cluster.nodes[1].get_connection_string(), 1, 5000, 1)
            transfer_count += 1
        return transfer_count

    with ThreadPoolExecutor(1) as pool, node.open_connection() as connection:
        future = pool.submit(run_transfers)
        try:
            wait_until(lambda: node.execute_sql("TABLE transfers"), "a transfer has committed")
            for statement in MIGRATION_SQL.splitlines():
                connection.execute(statement)
            guide.fill_currency(connection)
        finally:
            is_migrated.set()
        transfer_count = future.result()
    rows = node.execute_sql("SELECT count(*), max(balance) FROM accounts WHERE currency = 'EUR'")
    assert rows == [(5000, 1000000 + transfer_count)]
    cluster.verify_data()


def test_data_moves_from_postgres(cluster):
    [script] = re.findall(r"```sh\n(.*?)```", GUIDE_TEXT, re.DOTALL)
    node = cluster.nodes[0]
    with run_postgres() as source, psycopg.connect(source, autocommit=True) as connection:
        connection.execute(SCHEMA_SQL)
        connection.execute("INSERT INTO jobs (payload) SELECT generate_series(1, 1000)")
        expected_rows = connection.execute("TABLE jobs ORDER BY id").fetchall()
        environment = os.environ | {"SOURCE": source, "TARGET": node.get_connection_string()}
        subprocess.run(["bash", "-eo", "pipefail", "-c", script], env=environment, check=True)
    assert node.execute_sql("TABLE jobs ORDER BY id") == expected_rows
    assert node.execute_sql("INSERT INTO jobs (payload) VALUES ('') RETURNING id") == [(1001,)]
