"""Validation and COPY evaluate expressions within memory_budget."""

import contextlib
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest
from outcomes import (
    SUCCESS,
    try_execute,
)
from sql_workloads import (
    count_constraints,
    create_user,
)

OUT_OF_MEMORY = "53200"
LARGE_EXPRESSION = f"num_nulls({', '.join(['repeat(body, 150000000)'] * 8)})"


def kill_nodes_above_limit(cluster, rss_limit_mib, duration_s):
    """Emulates the kernel's out-of-memory killer for duration_s. Returns the killed nodes."""
    killed_nodes = set()
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        for node in range(len(cluster.nodes)):
            if cluster.get_rss_mib(node) > rss_limit_mib:
                cluster.send_signal(node, signal.SIGKILL)
                killed_nodes.add(node)
        time.sleep(0.01)
    return killed_nodes


@pytest.mark.parametrize(
    "template",
    [
        pytest.param("ALTER TABLE notes ADD CHECK ({})", id="add_check"),
        pytest.param("SELECT count(*) FROM notes WHERE {}", id="control_select"),
    ],
)
def test_check_validation_stays_within_memory_budget(start_cluster, template):
    """The condition needs 2.4 GB per row, and memory_budget is 512 MiB."""
    cluster = start_cluster(memory_budget_mib=512)
    owner = create_user(cluster, "clerk")
    owner.execute("CREATE TABLE notes (id int PRIMARY KEY, body text)")
    owner.execute("INSERT INTO notes SELECT id, 'x' FROM generate_series(1, 200000) id")
    arguments = ", ".join(["repeat(body, 200000000)"] * 12)
    statement = template.format(f"num_nulls({arguments}) = 0")

    with ThreadPoolExecutor(1) as executor:
        outcome = executor.submit(try_execute, owner, statement)
        killed_nodes = kill_nodes_above_limit(cluster, rss_limit_mib=1536, duration_s=25)
    cluster.run_dev("up")
    killed_after_restart = kill_nodes_above_limit(cluster, rss_limit_mib=1536, duration_s=25)

    assert not killed_nodes | killed_after_restart, f"{killed_nodes=}, {killed_after_restart=}"
    assert outcome.result().sqlstate == OUT_OF_MEMORY
    # Nothing is left for another node, or a restarted one, to resume.
    assert count_constraints(owner, "notes_body_check") == 0


@pytest.mark.parametrize(
    ("definition", "statement"),
    [
        pytest.param("", f"COPY notes FROM STDIN WHERE {LARGE_EXPRESSION} = 0", id="copy_where"),
        pytest.param(f"CHECK ({LARGE_EXPRESSION} = 0)", "COPY notes FROM STDIN", id="copy_check"),
        pytest.param(
            f"CHECK ({LARGE_EXPRESSION} = 0)", "INSERT INTO notes VALUES ('x')", id="control"
        ),
    ],
)
def test_copy_expressions_stay_within_memory_budget(start_cluster, definition, statement):
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(f"CREATE TABLE notes (body text {definition})")
    with contextlib.suppress(psycopg.errors.OutOfMemory):
        if statement.startswith("COPY"):
            with connection.cursor().copy(statement) as copy:
                copy.write("x\n")
        else:
            connection.execute(statement)
    cluster.assert_memory_within_budget()


@pytest.mark.parametrize(
    "call",
    [
        "quote_literal(v)",
        "to_json(v)",
        "to_jsonb(v)",
        "encode(v::bytea, 'base64')",
        "v::bytea::text",
    ],
)
def test_large_argument_stays_within_memory_budget(start_cluster, call):
    cluster = start_cluster(node_count=1, memory_budget_mib=256)
    source = "SELECT repeat(repeat('a', 1024), 64 * 1024) AS v OFFSET 0"
    outcome = cluster.try_execute(0, f"SELECT {call} IS NULL FROM ({source}) s")
    assert outcome.sqlstate in (SUCCESS, OUT_OF_MEMORY), outcome
    status = Path(f"/proc/{cluster.get_pid(0)}/status").read_text()
    peak_rss_kib = int(status.partition("VmHWM:")[2].split()[0])
    assert peak_rss_kib <= 256 * 1024
