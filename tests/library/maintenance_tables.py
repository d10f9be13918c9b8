"""Roles, tables and functions for the tests of work that evaluates stored expressions."""

import itertools
import shutil

from cluster import Cluster
from outcomes import fetch_value

# An online change of a table with this many rows uses workers.
WORKER_ROW_COUNT = 30_000
ROW_COUNTS = [3, WORKER_ROW_COUNT]
# get_key() never returns once the table `control` has a row.
CREATE_LOOPING_FUNCTION = """
    CREATE TABLE public.control (id int);
    CREATE FUNCTION public.get_key(number int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
    BEGIN
      WHILE EXISTS (TABLE public.control) LOOP PERFORM pg_sleep(0.01); END LOOP;
      RETURN number;
    END $$"""

_role_numbers = itertools.count()


def run_single_node(tmp_path_factory):
    """Yields the only node of a new cluster, for a fixture."""
    with Cluster(tmp_path_factory.mktemp("cluster"), node_count=1) as cluster:
        yield cluster.initialize_cluster().nodes[0]
    shutil.rmtree(cluster.directory / "data")


def create_owner(node):
    """Returns the name and a connection of a new role, which owns a schema of that name."""
    name = f"owner_{next(_role_numbers)}"
    node.execute_sql(
        f"CREATE USER {name} PASSWORD 'password'; CREATE SCHEMA {name} AUTHORIZATION {name}"
    )
    return name, node.open_connection(user=name, password="password")


def create_items(connection, row_count):
    connection.execute(
        f"""CREATE TABLE item (id int PRIMARY KEY, size int, padding text, unused int);
            INSERT INTO item SELECT number, number, repeat(md5(number::text), 4)
              FROM generate_series(1, {row_count}) number"""
    )


def count_relations(connection, name):
    return fetch_value(connection, f"SELECT count(*) FROM pg_class WHERE relname = '{name}'")
