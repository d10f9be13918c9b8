"""Builds databases that are too large to load through SQL. See add_filler_rows.cc."""

import os
import resource
import shutil
from pathlib import Path

from cluster import Cluster, Node, run_program


def get_database_directory(node: Node) -> Path:
    (directory,) = node.data_directory.glob("storage/database-*")
    return directory


def create_filler_table(
    node: Node, value_size: int, file_count: int, rows_per_file: int, thread_count: int = 4
) -> None:
    """Stops `node`, after giving it the table `filler` with the ids 0 to the product of the counts.

    Each row's `body` is value_size zero bytes.
    """
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    node.execute_sql("CREATE TABLE filler (id bigint PRIMARY KEY, body bytea)")
    # A value under its own key would follow all rows, so its file would overlap every added one.
    node.execute_sql("ALTER TABLE filler ALTER body SET STORAGE MAIN")
    node.execute_sql("INSERT INTO filler VALUES (0, %s)", [bytes(value_size)])
    node.stop_process()
    counts = ["--file-count", file_count, "--rows-per-file", rows_per_file]
    counts += ["--thread-count", thread_count]
    run_program("add_filler_rows", get_database_directory(node), *counts, timeout=None)


def add_linked_nodes(cluster: Cluster, sites: list[str]) -> None:
    """Gives a stopped one-node cluster a further node per site, with hard links to its files."""
    source = cluster.nodes[0]
    new_nodes = [cluster.define_node(site) for site in sites]
    cluster.write_configuration()
    cluster.run_command("recover", "--node", source.name, "--confirm", "test")
    directory = get_database_directory(source)
    for node in new_nodes:
        destination = node.data_directory / "storage" / directory.name
        destination.mkdir(parents=True)
        for path in directory.iterdir():
            if path.suffix == ".table":
                os.link(path, destination / path.name)
            else:
                shutil.copy(path, destination)
