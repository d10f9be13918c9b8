"""`quorate dev restart` directly after a kill."""

import subprocess
import sys
from pathlib import Path

from cluster import wait_until
from node_operations import get_data_directory

# Like a killed node whose memory is still being freed: no command line, but the directory's lock.
EXITING_NODE = """
import ctypes, fcntl, os, sys, threading
fcntl.flock(os.open(sys.argv[1], os.O_RDONLY), fcntl.LOCK_EX)
with open("/proc/self/comm", "w") as file:
    file.write("quorate")
threading.Timer(1.5, os._exit, [0]).start()
print(flush=True)
ctypes.CDLL(None).pthread_exit(None)
"""


def test_restart_waits_for_the_exiting_process(start_cluster):
    cluster = start_cluster(node_count=1)
    name = cluster.nodes[0]["name"]
    cluster.run_dev("kill", "--node", name)
    command = [sys.executable, "-c", EXITING_NODE, get_data_directory(cluster, 0)]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        wait_until(lambda: not Path(f"/proc/{process.pid}/cmdline").read_text(), "the exit")
        (cluster.directory / f"{name}.pid").write_text(str(process.pid))
        cluster.run_dev("restart", "--node", name)
        assert process.poll() == 0
