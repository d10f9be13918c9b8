"""statement_timeout interrupts a single function call."""

import os
from pathlib import Path

import pytest
from outcomes import try_execute


@pytest.mark.exclusive
@pytest.mark.known_bug(
    "one copy of a huge value is not interrupted", cases=["translate"], strict=False
)
@pytest.mark.parametrize(
    "expression",
    [
        pytest.param("'a' ~ repeat('a?', 40000)", id="regex_compilation"),
        pytest.param(
            "translate(repeat(repeat('é ', 1000), 70000), repeat('a', 100) || 'é', '') = ''",
            id="translate",
        ),
    ],
)
def test_statement_timeout_ends_long_function_call(start_cluster, expression):
    connection = start_cluster(node_count=1, memory_budget_mib=2048).open_connection()
    connection.execute("SET statement_timeout = '300ms'")
    outcome = try_execute(connection, f"SELECT {expression}")
    assert outcome.duration_s < 0.6, f"statement_timeout=300ms, {outcome=}"


def get_processor_time_s(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


@pytest.mark.parametrize(
    "expression",
    [
        pytest.param("'a' ~ repeat('a?', 40000)", id="regex_optional_atoms"),
        pytest.param("'a' ~ repeat('a{0,255}', 150)", id="regex_counted_repetitions"),
    ],
)
def test_statement_timeout_limits_processor_time_of_regex_compilation(start_cluster, expression):
    """Unlike the elapsed time, this does not depend on the load of the machine."""
    cluster = start_cluster(node_count=1, memory_budget_mib=2048)
    connection = cluster.execute_setup("SET statement_timeout = '200ms'")
    start_time_s = get_processor_time_s(cluster.get_pid(0))

    outcome = try_execute(connection, f"SELECT ({expression}) IS NULL")

    assert get_processor_time_s(cluster.get_pid(0)) - start_time_s < 1, outcome


@pytest.mark.known_bug("a call of ICU is not interrupted", cases=["no_spaces"], strict=False)
@pytest.mark.parametrize("unit", ["é a ", "é-a-"], ids=["spaces", "no_spaces"])
def test_statement_timeout_ends_call_of_icu(start_cluster, unit):
    """Compares processor times: with a timeout, the call should cost a fraction of its whole."""
    cluster = start_cluster(node_count=1, memory_budget_mib=2048)
    connection = cluster.open_connection()
    statement = f"""SELECT initcap(repeat(repeat('{unit}', 1000), 6000) COLLATE "de-x-icu") = ''"""

    def measure_statement(timeout_ms):
        connection.execute(f"SET statement_timeout = {timeout_ms}")
        start_time_s = get_processor_time_s(cluster.get_pid(0))
        outcome = try_execute(connection, statement)
        return get_processor_time_s(cluster.get_pid(0)) - start_time_s, outcome.sqlstate

    whole_time_s, _ = measure_statement(0)
    interrupted_time_s, sqlstate = measure_statement(round(1000 * whole_time_s / 4))

    assert sqlstate == "57014" and interrupted_time_s < whole_time_s / 2
