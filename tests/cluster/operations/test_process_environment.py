"""A node beside a slow disk, a full log pipe, a name with two addresses and reused process IDs."""

import fcntl
import os
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import BINARY_DIRECTORY, reserve_loopback_address
from dev_cluster import BASE_PORT
from node_operations import run_command, signal_until_exit
from outcomes import SUCCESS, poll_until
from preload_libraries import SLOW_SYNC_LIBRARY_SOURCE, compile_library

PROGRAM = BINARY_DIRECTORY / "quorate"


def test_starting_node_is_live_and_stops(create_cluster, tmp_path):
    """Slow syncs stand for a long start, such as the conversion of an earlier release's files."""
    (node,) = create_cluster(node_count=1).initialize_cluster().nodes
    node.stop_process()
    library_path = tmp_path / "slow_sync.so"
    compile_library(SLOW_SYNC_LIBRARY_SOURCE, library_path, TRIGGER_PATH="/", DURATION_MS=600_000)
    node.environment = {"LD_PRELOAD": str(library_path)}

    node.start_process()

    assert poll_until(node.is_live, 30)
    for path in ("/ready", "/balancer", "/status"):
        assert node.fetch_http(path) == (503, "starting or stopping\n")
    node.send_signal(signal.SIGTERM)
    assert node.wait_for_exit() == 1
    assert "exiting without a clean stop" in node.read_log()
    node.environment = {}
    node.start_process()
    node.wait_for_state("synced")


def test_full_standard_error_loses_no_line_silently(start_cluster):
    """Standard error is a non-blocking pipe of 4 KiB, which is read only after the last line."""
    expected_line_count = 100
    cluster = start_cluster(node_count=1)
    signal_until_exit(cluster, 0)
    read_descriptor, write_descriptor = os.pipe()
    fcntl.fcntl(write_descriptor, fcntl.F_SETPIPE_SZ, 4096)
    os.set_blocking(write_descriptor, False)
    arguments = ["start", "--config", cluster.config_path, "--node", cluster.nodes[0]["name"]]
    with (
        open(read_descriptor) as pipe,
        ThreadPoolExecutor(1) as executor,
        subprocess.Popen([PROGRAM, *arguments], stderr=write_descriptor) as process,
    ):
        try:
            os.close(write_descriptor)
            assert poll_until(lambda: cluster.get_status(0)["state"] == "synced", 20)
            for _ in range(expected_line_count):
                run_command(cluster, "certs", "reload")
            log_text = executor.submit(pipe.read)
            process.terminate()
            process.wait(20)
        finally:
            process.kill()
    line_count = log_text.result().count("reloaded the certificates")
    assert line_count == expected_line_count or "dropped_message_count" in log_text.result()


# A new mount namespace would keep the disk images of parallel tests mounted.
@pytest.mark.exclusive
def test_node_listens_on_every_address_of_its_name(private_network, start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    signal_until_exit(cluster, 0)
    other_host, reservation = reserve_loopback_address()
    cluster.cleanup_stack.enter_context(reservation)
    hosts = [cluster.host, other_host]
    text = cluster.config_path.read_text()
    for key in ("sql_address", "http_address"):
        text = text.replace(f'{key} = "{cluster.host}', f'{key} = "db.test')
    cluster.config_path.write_text(text)
    hosts_path = tmp_path / "hosts"
    # No interface has the first address, and the others are repeated.
    hosts_path.write_text("".join(f"{host} db.test\n" for host in ["192.0.2.1", *hosts, *hosts]))
    script = f'mount --bind {hosts_path} /etc/hosts && exec "$@"'
    cluster.command_prefix = ["unshare", "--mount", "sh", "-c", script, "sh"]
    cluster.run_dev("up")

    sqlstates = []
    for host in hosts:
        cluster.nodes[0]["host"] = host
        sqlstates.append(cluster.try_execute(0, "SELECT 1").sqlstate)
        assert cluster.get_status(0)["state"] == "synced"
    assert sqlstates == [SUCCESS, SUCCESS]


@pytest.mark.exclusive
def test_dev_up_starts_every_node_in_restarted_container(private_network, tmp_path):
    """Each run has a PID namespace, whose end kills the nodes. The second starts one PID later."""
    options = f"--directory {tmp_path} --nodes 3 --base-port {BASE_PORT} --set memory_budget=256MiB"

    def run_container(setup_command):
        script = f"{setup_command}; timeout 60 {PROGRAM} dev up {options}; exit $?"
        command = ["unshare", "--pid", "--fork", "--mount-proc", "sh", "-c", script]
        return subprocess.run(command).returncode

    exit_statuses = [run_container("true"), run_container("/bin/true")]
    shutil.rmtree(tmp_path / "data")
    assert exit_statuses == [0, 0]
