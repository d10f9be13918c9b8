#!/usr/bin/python3
"""Restarts each of five nodes in turn under READ COMMITTED blocks, and counts their errors.

It uses the emulated network, which needs root. Exits with 1 if a block fails on a node that stays
up, or if the data lacks an acknowledged block.
"""

import argparse
import collections
import contextlib
import itertools
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from measure import Cluster, create_directory, make_cheap_verifier

SCHEMA = """
    CREATE TABLE docks (id int PRIMARY KEY, load_count int DEFAULT 0);
    INSERT INTO docks SELECT generate_series(0, 999);
    CREATE TABLE loads (id bigserial PRIMARY KEY, dock_id int REFERENCES docks)"""
SHARED_DOCK_COUNT = 10
INCREMENT = "UPDATE docks SET load_count = load_count + 1 WHERE id = %s"
PAUSE_S = 3


def run_block(connection, own_dock_id, shared_dock_id):
    connection.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
    connection.execute("SELECT load_count FROM docks WHERE id = %s", [shared_dock_id])
    connection.execute(INCREMENT, [own_dock_id])
    for dock_id in (own_dock_id, shared_dock_id):
        connection.execute("INSERT INTO loads (dock_id) VALUES (%s)", [dock_id])
    connection.execute(INCREMENT, [shared_dock_id])
    connection.execute("COMMIT")


def run_client(node, client_index, restarting_nodes, is_finished):
    """Counts the outcomes by SQLSTATE, and by whether `node` was restarting."""
    counts = collections.Counter()
    shared_dock_ids = (index % SHARED_DOCK_COUNT for index in itertools.count(client_index))
    while not is_finished.is_set():
        was_restarting = node in restarting_nodes
        try:
            with node.open_connection() as connection:
                while not is_finished.is_set():
                    run_block(connection, SHARED_DOCK_COUNT + client_index, next(shared_dock_ids))
                    was_restarting = node in restarting_nodes
                    counts["committed", False] += 1
        except psycopg.Error as error:
            counts[error.sqlstate, was_restarting or node in restarting_nodes] += 1
            time.sleep(0.5)
    return counts


def restart_nodes(cluster, restarting_nodes):
    for node in cluster.nodes:
        time.sleep(PAUSE_S)
        restarting_nodes.add(node)
        node.stop_process()
        cluster.start_nodes([node])
        time.sleep(PAUSE_S)
        restarting_nodes.remove(node)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--client-count", type=int, default=100, help="at most 990")
    arguments = parser.parse_args()
    restarting_nodes, is_finished = set(), threading.Event()
    with (
        contextlib.redirect_stdout(sys.stderr),
        create_directory() as directory,
        Cluster(directory, 5, is_emulated=True) as cluster,
        ThreadPoolExecutor(arguments.client_count) as executor,
    ):
        admin = cluster.initialize_cluster().nodes[0]
        admin.execute_sql(f"ALTER ROLE admin PASSWORD '{make_cheap_verifier()}'; {SCHEMA}")
        time.sleep(1)
        clients = [
            executor.submit(run_client, node, index, restarting_nodes, is_finished)
            for index, node in zip(range(arguments.client_count), itertools.cycle(cluster.nodes))
        ]
        try:
            restart_nodes(cluster, restarting_nodes)
        finally:
            is_finished.set()
        counts = sum((client.result() for client in clients), collections.Counter())
        [(increment_count, load_count)] = admin.execute_sql(
            "SELECT sum(load_count), (SELECT count(*) FROM loads) FROM docks"
        )
    commit_count = counts.pop(("committed", False), 0)
    errors = {sqlstate: n for (sqlstate, is_restarting), n in counts.items() if not is_restarting}
    print(f"{commit_count=} {increment_count=} {load_count=} errors on other nodes: {errors}")
    return bool(errors) or not increment_count == load_count >= 2 * commit_count


if __name__ == "__main__":
    sys.exit(main())
