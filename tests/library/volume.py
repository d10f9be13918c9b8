"""A node's disk: a real ext4 file system in an image file, which can lose power, hang and fill."""

import contextlib
import ctypes
import fcntl
import os
import shutil
import struct
import subprocess
from pathlib import Path

from cluster import wait_until
from node_operations import get_data_directory
from runtime_records import drop_runtime_record

# From linux/ext4.h: stop the file system without writing its journal or any cached data.
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
SYNC_FILE_RANGE_WRITE_AND_WAIT = 7
PAGE_SIZE = 4096

_LIBC = ctypes.CDLL(None)
_LIBC.sync_file_range.argtypes = [ctypes.c_int, ctypes.c_int64, ctypes.c_int64, ctypes.c_uint]


def run_command(*command):
    subprocess.run(list(map(str, command)), check=True)


class Volume:
    """Apart from freezing and filling, every method requires that the node is stopped."""

    def __init__(self, mount_point: Path, size: int = 4 << 30):
        self.mount_point = mount_point
        self._image = mount_point.with_suffix(".img")
        self._saved_image = mount_point.with_suffix(".saved")
        self._size = size
        self._is_frozen = False
        mount_point.mkdir(parents=True)
        self._format_image()

    def _format_image(self):
        with self._image.open("wb") as image:
            image.truncate(self._size)
        options = "lazy_itable_init=1,lazy_journal_init=1"
        run_command("mkfs.ext4", "-q", "-m", "0", "-E", options, self._image)
        self._mount_image()

    def _mount_image(self):
        # The long commit interval leaves durability to the node's own syncs.
        run_command("mount", "-o", "loop,commit=600,noinit_itable", self._image, self.mount_point)

    def _unmount_image(self):
        run_command("umount", self.mount_point)
        # A mount namespace of another test holds a copy of the mount, which a new one would reuse.
        # Removing the directory detaches it in every namespace.
        self.mount_point.rmdir()
        self.mount_point.mkdir()
        wait_until(
            lambda: not subprocess.check_output(["losetup", "--associated", self._image]),
            f"no loop device uses {self._image}",
        )

    def lose_power(self, generator):
        """Keeps a random part of the unsynced pages, which tears writes, and discards the rest."""
        drop_runtime_record(self.mount_point)
        for path in self.mount_point.rglob("*"):
            if path.is_file() and generator.random() < 0.5:
                with path.open("rb") as file:
                    size = path.stat().st_size
                    stride = PAGE_SIZE * max(2, size // PAGE_SIZE // 8192)
                    for offset in range(generator.choice([0, PAGE_SIZE]), size, stride):
                        _LIBC.sync_file_range(
                            file.fileno(), offset, PAGE_SIZE, SYNC_FILE_RANGE_WRITE_AND_WAIT
                        )
        descriptor = os.open(self.mount_point, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)
        self._unmount_image()
        self._mount_image()

    def wipe_disk(self):
        self._unmount_image()
        self._format_image()

    def _copy_image(self, source, destination):
        self._unmount_image()
        run_command("cp", "--sparse=always", source, destination)
        self._mount_image()

    def save_disk(self):
        self._copy_image(self._image, self._saved_image)

    def restore_disk(self):
        """A block-level rollback, which no file's identity reveals."""
        self._copy_image(self._saved_image, self._image)

    def replace_files_with_copies(self):
        copy = self.mount_point.with_suffix(".copy")
        run_command("cp", "-a", self.mount_point, copy)
        self.wipe_disk()
        run_command("cp", "-a", f"{copy}/.", self.mount_point)
        shutil.rmtree(copy)

    def set_frozen(self, is_frozen):
        """Every write to a frozen disk blocks."""
        if is_frozen != self._is_frozen:
            run_command("fsfreeze", "--freeze" if is_frozen else "--unfreeze", self.mount_point)
            self._is_frozen = is_frozen

    @contextlib.contextmanager
    def fill_disk(self, free_byte_count):
        path = self.mount_point / "filler"
        size = shutil.disk_usage(self.mount_point).free - free_byte_count
        run_command("fallocate", "--length", size, path)
        yield
        path.unlink()

    def remove_volume(self):
        run_command("umount", "--lazy", self.mount_point)
        self._image.unlink()
        self._saved_image.unlink(missing_ok=True)


def restart_on_volumes(cluster) -> list[Volume]:
    """Recreates a DevCluster with each node's data directory on an empty volume."""
    cluster.run_dev("down")
    volumes = []
    for node in range(len(cluster.nodes)):
        shutil.rmtree(get_data_directory(cluster, node))
        volumes.append(Volume(get_data_directory(cluster, node)))
        cluster.cleanup_stack.callback(volumes[-1].remove_volume)
    cluster.run_dev("up")
    return volumes
