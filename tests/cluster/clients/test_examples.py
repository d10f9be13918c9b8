"""The programs and files in examples/."""

import re
import subprocess
import sys

import pytest
from cluster import DEFAULT_TIMEOUT, REPOSITORY_DIRECTORY, run_program

EXAMPLES_DIRECTORY = REPOSITORY_DIRECTORY / "examples"
SCANNER_PASSWORD = "scanner-password"


def make_python_command(nodes):
    hosts = ",".join(node.host for node in nodes)
    ports = ",".join(str(node.sql_port) for node in nodes)
    connection_string = nodes[0].get_connection_string(
        host=hosts, port=ports, user="scanner", password=SCANNER_PASSWORD
    )
    return [sys.executable, EXAMPLES_DIRECTORY / "scanner.py", connection_string]


def make_java_command(nodes):
    hosts = ",".join(f"{node.host}:{node.sql_port}" for node in nodes)
    url = f"jdbc:postgresql://{hosts}/quorate?user=scanner&password={SCANNER_PASSWORD}"
    return [
        "java",
        "-cp",
        "/usr/share/java/postgresql.jar",
        EXAMPLES_DIRECTORY / "Scanner.java",
        url,
    ]


@pytest.mark.parametrize("make_command", [make_python_command, make_java_command])
def test_scanner_records_each_scan_once_across_failures(cluster, make_command):
    cluster.nodes[0].execute_sql((EXAMPLES_DIRECTORY / "scanner_schema.sql").read_text())
    manual = (REPOSITORY_DIRECTORY / "docs/deployment.md").read_text()
    role_statements = re.search(r"```sql\n(.*?)```", manual, re.DOTALL)[1]
    cluster.nodes[0].execute_sql(role_statements.replace("replace this", SCANNER_PASSWORD))
    cluster.verify_data()
    scan_count = 600
    # The last 20 lines are resends.
    lines = [f"{number % scan_count} {1 + number % 10}\n" for number in range(scan_count + 20)]
    command = [*make_command(cluster.nodes), "17", "3"]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as scanner:
        try:
            for part_index, node in enumerate(cluster.nodes[:2]):
                scanner.stdin.writelines(lines[200 * part_index : 200 * (part_index + 1)])
                scanner.stdin.flush()
                for _ in range(200 if part_index else 20):
                    assert scanner.stdout.readline().startswith("recorded")
                cluster.start_nodes()
                node.kill_process()
            scanner.communicate("".join(lines[400:]), timeout=2 * DEFAULT_TIMEOUT)
        finally:
            scanner.kill()
    assert scanner.returncode == 0
    node = cluster.nodes[2]
    assert node.execute_sql("SELECT count(*) FROM scans") == [(scan_count,)]
    assert node.execute_sql("SELECT sum(scan_count) FROM parcels") == [(scan_count,)]


def test_example_configuration_survives_any_site():
    path = EXAMPLES_DIRECTORY / "quorate.toml"
    assert "STOP" not in run_program("quorate", "config", "check", "--config", path).stdout
