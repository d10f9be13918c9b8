"""No start deletes data because of damage, and a cluster rebuilds a damaged node."""

import shutil

import psycopg
from cluster import wait_until

ROW_COUNT = 80_000
TABLE_FILES = "storage/database-*/*.table"
STORAGE_MANIFESTS = "storage/database-*/MANIFEST-*"


def load_rows(node, row_count):
    node.execute_sql("CREATE TABLE t (k int PRIMARY KEY, body text)")
    for first_key in range(0, row_count, 5000):
        keys = f"generate_series({first_key}, {first_key + 4999})"
        node.execute_sql(f"INSERT INTO t SELECT k, repeat(md5(k::text), 32) FROM {keys} k")


def list_data_files(directory):
    return {*directory.glob(TABLE_FILES), *directory.glob("log/*.segment")}


def flip_bit(path, offset):
    with path.open("r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ 0x40]))


def truncate_storage_manifests(directory):
    for path in directory.glob(STORAGE_MANIFESTS):
        path.write_bytes(path.read_bytes()[:92])


def flip_bit_in_storage_manifests(directory):
    for path in directory.glob(STORAGE_MANIFESTS):
        flip_bit(path, 92)


def remove_storage(directory):
    shutil.rmtree(directory / "storage")


def add_empty_database(directory):
    (directory / "storage/database-9").mkdir()


def flip_bit_in_segment_header(directory):
    flip_bit(max(directory.glob("log/*.segment")), 520)


def flip_bit_in_last_segment(directory):
    flip_bit(max(directory.glob("log/*.segment")), 100_000)


def test_only_node_refuses_to_start_and_keeps_damaged_files(create_cluster):
    settings = {"memory_budget": "256MiB", "log_retention_size": "1MiB"}
    cluster = create_cluster(node_count=1, settings=settings).initialize_cluster()
    node = cluster.nodes[0]
    directory = node.data_directory
    first_segment = min(directory.glob("log/*.segment"))
    load_rows(node, ROW_COUNT)
    while first_segment.exists():
        node.execute_sql("UPDATE t SET body = reverse(body) WHERE k < 3000")
    node.execute_sql("UPDATE t SET body = reverse(body) WHERE k < 200")
    node.stop_process()
    original = directory.rename(directory.with_name("original"))
    for damage_files in (
        truncate_storage_manifests,
        flip_bit_in_storage_manifests,
        remove_storage,
        add_empty_database,
        flip_bit_in_segment_header,
        flip_bit_in_last_segment,
    ):
        shutil.rmtree(directory, ignore_errors=True)
        shutil.copytree(original, directory)
        damage_files(directory)
        expected_files = list_data_files(directory)
        node.log_path.unlink()
        node.start_process()
        assert node.wait_for_exit() != 0, damage_files
        assert "quorate restore" in node.read_log(), damage_files
        assert list_data_files(directory) == expected_files, damage_files

    segment = max(directory.glob("log/*.segment"))
    expected_bytes = segment.read_bytes()
    cluster.run_command("recover", "--node", node.name, input="test\n")
    (kept_segment,) = directory.glob(f"quarantine-*-log/{segment.name}")
    assert kept_segment.read_bytes() == expected_bytes
    cluster.start_nodes()
    assert node.execute_sql("SELECT count(*) FROM t") == [(ROW_COUNT,)]


def test_start_does_not_empty_a_directory_of_another_program(create_cluster):
    node = create_cluster(node_count=1).nodes[0]
    path = node.data_directory / "temporary/report.csv"
    path.parent.mkdir(parents=True)
    path.touch()
    node.start_process()
    assert node.wait_for_exit() != 0
    assert path.exists()


def test_read_of_a_damaged_block_rebuilds_the_node(cluster):
    node = cluster.find_follower()
    load_rows(node, 5000)
    node.stop_process()
    path = max(node.data_directory.glob(TABLE_FILES), key=lambda path: path.stat().st_size)
    for offset in (0, 2000):
        flip_bit(path, path.stat().st_size // 2 + offset)
    cluster.start_nodes([node])

    def is_quarantined():
        try:
            node.execute_sql("SELECT max(body) FROM t")
        except psycopg.OperationalError as error:
            assert error.sqlstate in (None, "58030", "57P01", "57P03"), error
        return list(node.data_directory.glob("quarantine-*-storage"))

    wait_until(is_quarantined, "the node has restarted")
    cluster.verify_data()
    assert node.execute_sql("SELECT count(body) FROM t") == [(5000,)]
