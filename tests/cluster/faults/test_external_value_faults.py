"""Rows and their external values stay one unit through expiry and power loss."""

import contextlib
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from fault_cluster import SCALE

pytestmark = pytest.mark.resource_intensive

# A body repeats its row's tag.
SCHEMA = """
CREATE TABLE documents (id int PRIMARY KEY, n int, tag text, body text, created timestamptz)
    WITH (ttl = '2 s', ttl_column = 'created');
CREATE TABLE manuals (id int PRIMARY KEY, n int, body text);
INSERT INTO manuals VALUES (1, 0, repeat('m', 50000))
"""
STATEMENTS = [
    "INSERT INTO documents VALUES ({key}, 0, '{tag}', repeat('{tag}', {count}), now()) "
    "ON CONFLICT (id) DO UPDATE SET tag = excluded.tag, body = excluded.body",
    "UPDATE documents SET n = n + 1 WHERE id = {key}",
    "UPDATE documents SET created = now() WHERE id = {key}",
    "BEGIN ISOLATION LEVEL READ COMMITTED; UPDATE documents SET n = n + 1 WHERE id = {key};"
    "UPDATE documents SET body = body || tag WHERE id = {key}; COMMIT",
    "DELETE FROM documents WHERE id = {key} AND n > 3",
    "UPDATE manuals SET n = n + 1",
]
WRONG_ROW_QUERY = "SELECT id FROM documents WHERE body = '' OR replace(body, tag, '') != ''"


def test_power_loss_separates_no_value_from_its_expiring_row(cluster):
    cluster.nodes[0].execute_sql(SCHEMA)
    is_stopped = threading.Event()
    increments = []

    def change_rows(connection, generator):
        statement = generator.choice(STATEMENTS).format(
            key=generator.randrange(100),
            tag=f"t{generator.randrange(1000):03}",
            count=generator.choice([1, 600, 5000]),
        )
        connection.execute(statement)
        if statement == STATEMENTS[-1]:
            increments.append(statement)
        if generator.random() < 0.01:
            connection.execute(f"ALTER TABLE documents SET (ttl = '{generator.randint(1, 3)} s')")
        assert connection.execute(WRONG_ROW_QUERY).fetchall() == []

    def run_client(node):
        generator = random.Random(node.name)
        while not is_stopped.wait(0.05):
            try:
                with node.open_connection(connect_timeout=2) as connection:
                    while not is_stopped.is_set():
                        with contextlib.suppress(psycopg.errors.UndefinedTable):
                            change_rows(connection, generator)
            except psycopg.Error as error:
                assert not (error.sqlstate or "").startswith("XX"), error

    with ThreadPoolExecutor(len(cluster.nodes)) as executor:
        clients = [executor.submit(run_client, node) for node in cluster.nodes]
        try:
            for _ in range(SCALE):
                for nodes in ([cluster.find_sequencer()], cluster.nodes):
                    time.sleep(cluster.generator.uniform(2, 4))
                    cluster.cut_power(nodes)
                    cluster.restart_nodes(nodes)
                    cluster.wait_for_commits()
            cluster.verify_data()
        finally:
            is_stopped.set()
        for client in clients:
            client.result()
    [(count, size)] = cluster.nodes[0].execute_sql("SELECT n, length(body) FROM manuals")
    assert count >= len(increments) > 0 and size == 50000
    cluster.check_history()
