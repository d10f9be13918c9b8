"""The only copy of a block is damaged, and its node must supply a snapshot to new nodes."""

import shutil

import pytest
from disk_damage import invert_table_file_byte
from node_operations import (
    append_node,
    get_data_directory,
    get_log_path,
    restart_node,
    run_command,
    wait_until_synced,
)
from outcomes import poll_until
from sql_workloads import load_keyed_rows, select_ids


def remove_damage_marker(cluster):
    for path in get_data_directory(cluster, 0).glob("storage/database-*/DAMAGED"):
        path.unlink()


def recover_from_first_node(cluster, *options):
    remove_damage_marker(cluster)
    run_command(
        cluster, "recover", "--node", cluster.nodes[0]["name"], "--confirm", "dev", *options
    )
    remove_damage_marker(cluster)
    for node in range(len(cluster.nodes)):
        restart_node(cluster, node)


def lose_majority_and_recover(start_cluster, is_damaged, *options):
    """With is_damaged, the survivor has a damaged block of table bulk. Table t is intact."""
    cluster = start_cluster(memory_budget_mib=256)
    cluster.execute_setup("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    load_keyed_rows(cluster, 20)
    cluster.run_dev("down")
    if is_damaged:
        invert_table_file_byte(cluster, 0)
    for node in (1, 2):
        shutil.rmtree(get_data_directory(cluster, node))
    recover_from_first_node(cluster, *options)
    return cluster


@pytest.mark.parametrize("is_damaged", [True, False], ids=["damaged_block", "control"])
def test_undamaged_table_survives_recover_from_damaged_node(start_cluster, tmp_path, is_damaged):
    cluster = lose_majority_and_recover(start_cluster, is_damaged, "--salvage", tmp_path / "report")
    assert wait_until_synced(cluster, range(3), 30), cluster.get_states()
    assert select_ids(cluster, 1) == [1]


def test_cluster_grows_again_once_the_damaged_table_is_dropped(start_cluster):
    cluster = lose_majority_and_recover(start_cluster, is_damaged=True)
    assert poll_until(lambda: "cannot donate" in get_log_path(cluster, 0).read_text(), 60)
    cluster.run_dev("down")
    tables = cluster.config_path.read_text().split("[[nodes]]")
    cluster.config_path.write_text("[[nodes]]".join(tables[:2]))
    del cluster.nodes[1:]

    recover_from_first_node(cluster)
    assert wait_until_synced(cluster, [0]), cluster.get_states()
    cluster.execute_setup("DROP TABLE bulk")
    node = append_node(cluster, "new")

    assert wait_until_synced(cluster, [0, node], 60), cluster.get_states()
    assert select_ids(cluster, node) == [1]
