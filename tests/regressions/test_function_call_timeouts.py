"""statement_timeout interrupts a single function call."""

import pytest
from outcomes import try_execute


@pytest.mark.known_bug("the call does not check for interrupts", strict=False)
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
