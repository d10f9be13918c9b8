"""Setting up and inspecting a cluster with the command line."""

import json
import os
import re
import socket
import stat
import subprocess

import psycopg
import pytest
from cluster import (
    ADMIN_PASSWORD,
    BINARY_DIRECTORY,
    REPOSITORY_DIRECTORY,
    reserve_loopback_address,
    run_program,
    wait_until,
)


def test_init_is_refused_by_a_node_with_another_node_list(create_cluster):
    cluster = create_cluster(node_count=1)
    cluster.start_nodes(state="uninitialized")
    cluster.define_node("west")
    cluster.write_configuration()
    cluster.start_nodes(state="uninitialized")
    result = cluster.run_command("init", check=False)
    assert result.returncode == 1 and "restart it with that file" in result.stderr
    assert cluster.nodes[0].get_status()["state"] == "uninitialized"


def test_init_needs_every_node_and_runs_once(create_cluster):
    cluster = create_cluster()
    cluster.start_nodes(cluster.nodes[:2], state="uninitialized")
    result = cluster.run_command("init", check=False)
    assert result.returncode == 1 and "west-1" in result.stderr
    with pytest.raises(psycopg.OperationalError):
        cluster.nodes[0].open_connection()

    cluster.start_nodes(state="uninitialized")
    environment = {k: v for k, v in os.environ.items() if k != "QUORATE_ADMIN_PASSWORD"}
    password = cluster.run_command("init", env=environment).stdout.split()[-1]
    result = cluster.run_command("init", check=False)
    assert result.returncode == 1 and "already" in result.stderr
    for node in cluster.nodes:
        node.open_connection(password=password).close()
        assert password not in node.read_log()
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        cluster.nodes[0].open_connection(password=ADMIN_PASSWORD)


def test_config_option_overrides_its_environment_variable(create_cluster):
    production, staging = (
        create_cluster(node_count=1, settings={"cluster_name": name}).initialize_cluster()
        for name in ("production", "staging")
    )
    environment = os.environ | {
        "QUORATE_CONFIG": str(production.configuration_path),
        "QUORATE_ADMIN_PASSWORD": "replaced",
    }
    commands = ["config check", "certs create", "certs reload", "node update --node east-1"]
    for command in [*commands, "password reset"]:
        assert "cluster staging" in staging.run_command(*command.split(), env=environment).stdout
    arguments = ["password", "reset", "--config", ""]
    assert run_program("quorate", *arguments, env=environment, check=False).returncode != 0
    staging.nodes[0].open_connection(password="replaced").close()
    assert "cluster production" in run_program("quorate", "config", "check", env=environment).stdout

    text = production.configuration_path.read_text()
    production.configuration_path.write_text(text.replace('"production"', '"staging"'))
    result = production.run_command("password", "reset", env=environment, check=False)
    assert result.returncode == 1 and 'belongs to cluster "production"' in result.stderr
    production.nodes[0].open_connection().close()


def test_status_and_verify_report_a_stopped_node(cluster):
    stopped = cluster.find_follower()
    stopped.stop_process()
    statuses = json.loads(cluster.run_command("status", "--json").stdout)
    expected_states = {n.name: "unreachable" if n is stopped else "synced" for n in cluster.nodes}
    assert {status["name"]: status["state"] for status in statuses} == expected_states
    assert re.search(rf"{stopped.name} +\w+ +unreachable", cluster.run_command("status").stdout)
    sequencer = cluster.find_sequencer()
    wait_until(
        lambda: (
            dict(sequencer.execute_sql("SELECT name, state FROM quorate.nodes")) == expected_states
        ),
        "quorate.nodes shows the stopped node",
    )
    result = cluster.run_command("verify", check=False)
    assert result.returncode == 1 and "Only 2 of 3 nodes" in result.stdout


@pytest.mark.parametrize(
    ("weights", "tolerated_count", "fatal_losses"),
    [([1, 1, 1, 1, 1], 2, []), ([4, 1, 1, 1, 1], 0, ["site east", "node east-1"])],
)
def test_config_check_lists_fatal_losses(create_cluster, weights, tolerated_count, fatal_losses):
    cluster = create_cluster(node_count=5)
    for node, weight in zip(cluster.nodes, weights, strict=True):
        node.settings["weight"] = weight
    cluster.write_configuration()
    output = cluster.run_command("config", "check").stdout
    assert f"loss of any {tolerated_count} of them" in output
    assert re.findall(r"(\w+ \S+) +STOP", output) == fatal_losses


def test_bad_configuration_changes_nothing(create_cluster):
    cluster = create_cluster(node_count=1)
    text = cluster.configuration_path.read_text()
    cluster.configuration_path.write_text(text.replace("512MiB", "plenty"))
    result = cluster.run_command("start", "--node", "east-1", check=False)
    assert result.returncode == 1 and 'quorate.toml:3:17: memory_budget = "plenty"' in result.stderr
    cluster.configuration_path.write_text(text)
    result = cluster.run_command("start", "--node", "east-9", check=False)
    assert result.returncode == 1 and '--node="east-9"' in result.stderr
    assert not (cluster.directory / "data").exists()


def test_data_directory_is_locked_and_bound_to_its_node(create_cluster):
    cluster = create_cluster()
    first, second = cluster.nodes[:2]
    cluster.start_nodes([first], state="uninitialized")
    result = cluster.run_command("start", "--node", first.name, check=False)
    assert result.returncode == 1 and str(first.data_directory) in result.stderr
    first.stop_process()
    first.data_directory.rename(second.data_directory)
    result = cluster.run_command("start", "--node", second.name, check=False)
    assert result.returncode == 1 and first.name in result.stderr and second.name in result.stderr


@pytest.mark.sanitizer
@pytest.mark.parametrize("port_name", ["sql_port", "peer_port", "http_port"])
def test_occupied_port_is_named(create_cluster, port_name):
    cluster = create_cluster(node_count=1)
    port = getattr(cluster.nodes[0], port_name)
    with socket.create_server((cluster.host, port)):
        result = cluster.run_command("start", "--node", "east-1", check=False)
    assert result.returncode == 1 and f"{cluster.host}:{port}" in result.stderr.splitlines()[-1]
    assert "Sanitizer" not in result.stderr


def test_secrets_and_data_are_private(cluster):
    private_paths = [*cluster.directory.glob("credentials/*.key"), cluster.nodes[0].data_directory]
    assert len(private_paths) == 6
    for path in private_paths:
        assert stat.S_IMODE(path.stat().st_mode) & 0o077 == 0, path
    for node in cluster.nodes:
        pages = [node.fetch_http(path)[1] for path in ("/", "/status", "/metrics")]
        assert ADMIN_PASSWORD not in "".join(pages) + node.read_log()


@pytest.mark.parametrize("is_emulated", [False, True])
def test_dev_cluster_keeps_its_data_across_down_and_up(tmp_path, is_emulated):
    if is_emulated and os.geteuid() != 0:
        pytest.skip("the network emulator needs root")

    def run_dev(*arguments):
        return run_program("quorate", "dev", *arguments, "--directory", tmp_path).stdout

    def run_printed_psql_command(output, sql):
        command = re.search("SQL prompt: +(.*)", output)[1] + " -XAtq"
        return subprocess.check_output(command, shell=True, input=sql, text=True)

    def get_states():
        return [status["state"] for status in json.loads(run_dev("status", "--json"))]

    host, reservation = reserve_loopback_address()
    options = ["--nodes", 3, "--host", host, "--base-port", 18600, "--set", "memory_budget=512MiB"]
    options += ["--set", "shed_clients=false"]
    if not is_emulated:
        with socket.create_server((host, 18650)):
            arguments = ["--directory", tmp_path, "--host", host, "--base-port", 18650]
            result = run_program("quorate", "dev", "up", *arguments, "--nodes", 1, check=False)
        assert result.returncode == 1 and "Address already in use" in result.stderr
    try:
        output = run_dev("up", *options, *["--emulate-network"] * is_emulated)
        run_printed_psql_command(output, "CREATE TABLE t (k int); INSERT INTO t VALUES (7);")
        run_dev("kill", "--node", "west-1")
        assert get_states()[2] == "unreachable"
        run_dev("restart", "--node", "west-1")
        wait_until(lambda: get_states() == ["synced"] * 3, "all nodes are synced")
        run_dev("down")
        assert run_printed_psql_command(run_dev("up"), "SELECT k FROM t") == "7\n"
    finally:
        run_dev("down")
        reservation.close()


@pytest.mark.resource_intensive
def test_demo_passes_and_stops_its_processes(tmp_path):
    host, reservation = reserve_loopback_address()
    demo = REPOSITORY_DIRECTORY / "tools/demo"
    with reservation:
        result = run_program(
            demo,
            *[BINARY_DIRECTORY, "--host", host, "--base-port", 18600],
            env=os.environ | {"QUORATE_DEMO_DIRECTORY": str(tmp_path)},
        )
        for text in ("Sent SIGKILL", "Started node", "Data check: passed", "All 5 nodes agree"):
            assert text in result.stdout
        status = run_program("quorate", "dev", "status", "--directory", tmp_path, check=False)
        assert status.stdout.count("unreachable") == 5
