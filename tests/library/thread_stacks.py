"""Saves the processor use and the stacks of a node that does not answer, before it is killed."""

import contextlib
import re
import shutil
import socket
import struct
import subprocess
from pathlib import Path

_ANSWER_TIMEOUT = 3
_COMMAND_TIMEOUT = 60
_STARTUP_FIELDS = b"user\0admin\0\0"
_STARTUP_PACKET = struct.pack("!IHH", 8 + len(_STARTUP_FIELDS), 3, 0) + _STARTUP_FIELDS


def _is_process_active(pid: int) -> bool:
    """Whether `pid` is a quorate process that has neither exited nor been paused."""
    try:
        return bool(re.match(r"\d+ \(quorate\) [RSD]", Path(f"/proc/{pid}/stat").read_text()))
    except OSError:
        return False


def _is_unresponsive(host: str, port: int) -> bool:
    """Whether a login is accepted, and then times out or is refused because of a stalled thread."""
    with contextlib.suppress(OSError), socket.create_connection((host, port), 1) as connection:
        connection.settimeout(_ANSWER_TIMEOUT)
        connection.sendall(_STARTUP_PACKET)
        try:
            return b"has stalled" in connection.recv(4096)
        except TimeoutError:
            return True
    return False


def save_stacks_if_unresponsive(pid: int, host: str, sql_port: int, output_path: Path) -> None:
    """Writes `output_path` and prints it. The stacks need gdb."""
    if not _is_process_active(pid) or not _is_unresponsive(host, sql_port):
        return
    commands = [
        ["top", "-b", "-H", "-n", "2", "-d", "1", "-p", str(pid)],
        ["ps", "-L", "-o", "tid,comm,state,time,wchan:32", "-p", str(pid)],
        ["gdb", "-batch", "-nx", "-ex", "thread apply all bt 50", "-p", str(pid)],
    ]
    with output_path.open("w") as output:
        for command in commands:
            if shutil.which(command[0]):
                with contextlib.suppress(subprocess.TimeoutExpired):
                    subprocess.run(command, stdout=output, stderr=output, timeout=_COMMAND_TIMEOUT)
    print(f"--- {output_path}\n{output_path.read_text(errors='replace')}")
