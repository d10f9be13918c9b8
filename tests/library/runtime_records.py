"""The runtime records of the nodes that a test starts."""

import atexit
import contextlib
import os
import shutil
import tempfile
from pathlib import Path

PARENT_VARIABLE = "QUORATE_RUNTIME_PARENT"


def create_runtime_parent() -> None:
    """Makes every node keep its record in a directory that is removed when this process exits."""
    if PARENT_VARIABLE not in os.environ:
        parent = tempfile.mkdtemp(prefix="quorate-test-", dir="/dev/shm")
        os.environ[PARENT_VARIABLE] = parent
        atexit.register(shutil.rmtree, parent, ignore_errors=True)


def list_runtime_records(data_directory: Path) -> list[Path]:
    """Returns the record of the node that uses data_directory, or an empty list."""
    records = []
    for directory in Path(os.environ[PARENT_VARIABLE]).iterdir():
        link, record = directory / "data_directory", directory / "record"
        # A starting node removes the directories of deleted clusters.
        with contextlib.suppress(FileNotFoundError):
            if link.samefile(data_directory) and record.exists():
                records.append(record)
    return records


def drop_runtime_record(data_directory: Path) -> None:
    """Has the effect of a reboot on the stopped node that uses data_directory."""
    for record in list_runtime_records(data_directory):
        record.unlink()
