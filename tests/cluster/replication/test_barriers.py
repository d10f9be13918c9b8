"""Linearizable reads, negative answers and logins are current without a log entry of their own."""

import time

import psycopg
import pytest
from cluster import wait_until

LINEARIZABLE = "-c quorate.read_consistency=linearizable"
REPETITION_COUNT = 20


@pytest.mark.parametrize("kind", ["read", "negative_answer", "login"])
def test_barriers_add_no_log_entries(shared_cluster, kind):
    node = shared_cluster.find_follower()
    with node.open_connection(options=LINEARIZABLE if kind == "read" else "") as connection:
        connection.execute(f"CREATE TABLE {kind} (id int PRIMARY KEY)")
        connection.execute(f"INSERT INTO {kind} VALUES (1)")

        def insert_duplicate():
            with pytest.raises(psycopg.errors.UniqueViolation):
                connection.execute(f"INSERT INTO {kind} VALUES (1)")

        operation = {
            "read": lambda: connection.execute(f"TABLE {kind}"),
            "negative_answer": insert_duplicate,
            "login": lambda: node.open_connection().close(),
        }[kind]

        def has_logged_few_entries():
            first = node.get_status()["durable_sequence_number"]
            for _ in range(REPETITION_COUNT):
                operation()
            # The status is published periodically, and an idle sequencer logs an entry a second.
            last = node.get_status()["durable_sequence_number"]
            wait_until(lambda: node.get_status()["durable_sequence_number"] > last, "an entry")
            return node.get_status()["durable_sequence_number"] - first < REPETITION_COUNT / 2

        wait_until(has_logged_few_entries, "operations that log less than one entry each")


def test_linearizable_read_sees_each_write_of_another_node(shared_cluster):
    with (
        shared_cluster.find_sequencer().open_connection() as writer,
        shared_cluster.find_follower().open_connection(options=LINEARIZABLE) as reader,
    ):
        writer.execute("CREATE TABLE numbers (id int PRIMARY KEY)")
        for number in range(300):
            writer.execute("INSERT INTO numbers VALUES (%s)", [number])
            assert reader.execute("SELECT max(id) FROM numbers").fetchone() == (number,)


@pytest.mark.parametrize("kind", ["read", "insert"])
def test_barrier_on_idle_cluster_expires_overdue_row(cluster, kind):
    with (
        cluster.find_sequencer().open_connection() as writer,
        cluster.find_follower().open_connection(
            options=LINEARIZABLE if kind == "read" else ""
        ) as other,
    ):
        writer.execute(
            "CREATE TABLE leases (id int PRIMARY KEY, start_time timestamptz) "
            "WITH (ttl = '1 s', ttl_column = 'start_time')"
        )
        for number in range(5):

            def insert_lease(number=number):
                try:
                    return writer.execute(
                        "INSERT INTO leases VALUES (%s, now() - interval '0.7 s')", [number]
                    )
                except psycopg.errors.SerializationFailure:
                    return None

            wait_until(insert_lease, "a commit before the row's deadline")
            # Past the deadline, but before the idle sequencer's next entry.
            time.sleep(0.45)
            if kind == "read":
                assert other.execute("TABLE leases").fetchall() == []
            else:
                assert other.execute("INSERT INTO leases VALUES (%s)", [number]).rowcount == 1
