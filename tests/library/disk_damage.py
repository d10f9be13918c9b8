"""Damages the files of a node, and stalls its disk."""

import contextlib
import os
import shutil
import subprocess

from dev_cluster import require_root
from node_operations import get_data_directory


@contextlib.contextmanager
def mount_freezable_disk(cluster, node):
    """Moves node to a new ext4 image. Yields a function that blocks all writes to that image."""
    require_root()
    name = cluster.nodes[node]["name"]
    mount_point, image = cluster.directory / "data" / name, cluster.directory / "disk.img"
    cluster.run_dev("kill", "--node", name, "--signal", "TERM")
    subprocess.run(["mkfs.ext4", "-q", image, "2G"], check=True)
    subprocess.run(["mount", "-o", "loop", image, mount_point], check=True)
    cluster.cleanup_stack.callback(subprocess.run, ["umount", "--lazy", mount_point], check=True)
    cluster.run_dev("up")
    try:
        yield lambda: subprocess.run(["fsfreeze", "--freeze", mount_point], check=True)
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", mount_point], check=False)


def flip_bit(path, offset):
    with path.open("r+b") as file:
        byte = os.pread(file.fileno(), 1, offset)[0]
        os.pwrite(file.fileno(), bytes([byte ^ 1]), offset)


def damage_largest_table_file(cluster, node):
    paths = get_data_directory(cluster, node).glob("storage/database-*/*.table")
    path = max(paths, key=lambda path: path.stat().st_size)
    flip_bit(path, path.stat().st_size // 2)


def invert_table_file_byte(cluster, node, fraction=0.5):
    """Inverts the byte at fraction of the size of the largest table file of node."""
    paths = (get_data_directory(cluster, node) / "storage").glob("database-*/*.table")
    path = max(paths, key=lambda path: path.stat().st_size)
    with path.open("r+b") as file:
        file.seek(int((path.stat().st_size - 1) * fraction))
        value = file.read(1)[0]
        file.seek(-1, os.SEEK_CUR)
        file.write(bytes([value ^ 0xFF]))
        os.fsync(file.fileno())


def damage_table_file(cluster, node):
    """Inverts one byte in the middle of the largest storage file of node."""
    directory = cluster.directory / "data" / cluster.nodes[node]["name"] / "storage"
    path = max(directory.rglob("*.*"), key=lambda path: path.stat().st_size)
    with path.open("r+b") as file:
        file.seek(path.stat().st_size // 2)
        value = file.read(1)[0]
        file.seek(-1, os.SEEK_CUR)
        file.write(bytes([value ^ 0xFF]))


def list_table_files(cluster, node):
    return sorted(get_data_directory(cluster, node).glob("storage/database-*/*.table"))


def roll_back_in_place(data_directory, copy_directory):
    """Overwrites the files with an old copy and keeps their inodes, as a disk snapshot does."""
    for path in list(data_directory.rglob("*")):
        if path.is_file() and not (copy_directory / path.relative_to(data_directory)).exists():
            path.unlink()
    shutil.copytree(copy_directory, data_directory, dirs_exist_ok=True)
