"""No statement overflows a node's stack."""

import pytest
from outcomes import RESOURCE_REFUSALS, SUCCESS, try_execute

pytestmark = pytest.mark.sanitizer


@pytest.mark.parametrize("step_count", [150, 2], ids=["depth_67500", "control_depth_900"])
def test_deeply_nested_record(start_cluster, step_count):
    """Each WITH query adds 450 levels. Any role may run the statement; PostgreSQL returns 54001."""
    cluster = start_cluster(node_count=1)
    cluster.execute_setup("CREATE USER clerk PASSWORD 'password'")
    clerk = cluster.open_connection(user="clerk", password="password")
    value = "ROW(" * 450 + "v" + ")" * 450
    steps = "".join(f", c{i + 1} AS (SELECT {value} v FROM c{i})" for i in range(step_count))

    outcome = try_execute(
        clerk, f"WITH c0 AS (SELECT ROW(1) v){steps} SELECT to_json(v) IS NULL FROM c{step_count}"
    )

    assert outcome.sqlstate in {SUCCESS, "54001"}, f"{outcome.message}, {cluster.get_states()}"


@pytest.mark.parametrize("label", ["case", "kind"], ids=["keyword_label", "control"])
def test_nesting_limit_applies_after_keyword_label(start_cluster, label):
    """The statement chains 30,000 set operations, with a column label after every 500."""
    cluster = start_cluster(node_count=1)
    cluster.execute_setup("CREATE USER clerk PASSWORD 'password'")
    clerk = cluster.open_connection(user="clerk", password="password")

    outcome = try_execute(clerk, "SELECT 1" + (" UNION SELECT 1" * 500 + f" AS {label}") * 60)

    assert outcome.sqlstate == "54001", f"{outcome.message}, states={cluster.get_states()}"


@pytest.mark.parametrize("step_count", [150, 8], ids=["150_queries", "control_8_queries"])
def test_chained_scalar_subqueries(start_cluster, step_count):
    """Each WITH query wraps the previous one in 450 calls, within every documented limit."""
    cluster = start_cluster(node_count=1)
    cluster.execute_setup("CREATE USER clerk PASSWORD 'password'")
    clerk = cluster.open_connection(user="clerk", password="password")
    steps = "".join(
        f", c{i + 1} AS (SELECT {'abs(' * 450}(SELECT v FROM c{i}){')' * 450} v)"
        for i in range(step_count)
    )

    outcome = try_execute(clerk, f"WITH c0 AS (SELECT 1 v){steps} SELECT v FROM c{step_count}")

    assert outcome.sqlstate in {SUCCESS, "54001"}, f"{outcome.message}, {cluster.get_states()}"


@pytest.mark.parametrize("iteration_count", [125, pytest.param(1, id="control")])
def test_deeply_nested_record_does_not_crash_node(start_cluster, iteration_count):
    """Each iteration adds 320 levels. PostgreSQL fails with 54001 at 40,000 levels."""
    cluster = start_cluster(node_count=1, memory_budget_mib=2048)
    cluster.execute_setup("CREATE USER visitor PASSWORD 'visitor_password'")
    outcome = try_execute(
        cluster.open_connection(user="visitor", password="visitor_password"),
        "WITH RECURSIVE r (i, x) AS (SELECT 1, ROW(1) UNION ALL"
        f" SELECT i + 1, {'ROW(' * 320}x{')' * 320} FROM r WHERE i < {iteration_count})"
        f" SELECT length(x::text) FROM r WHERE i = {iteration_count}",
    )
    cluster.assert_synced()
    assert outcome.sqlstate in {SUCCESS, "54001", *RESOURCE_REFUSALS}


def test_other_deep_statements_are_refused(start_cluster):
    connection = start_cluster(node_count=1).open_connection()
    for statement in (
        "SELECT 1" + (" AS case" + " UNION SELECT 1" * 500 + " AS end, 1") * 60,
        "SELECT 1 case FROM t" + " CROSS JOIN t" * 60_000,
        "SELECT 1" + (" + 1" * 500 + " + join(1)") * 200,
        "SELECT 1" + (" + 1" * 500 + "::join") * 200,
        "WITH RECURSIVE r (i, x) AS (SELECT 1, '1'::jsonb UNION ALL SELECT i + 1, "
        + ("jsonb_build_array(" * 300 + "x" + ")" * 300)
        + " FROM r WHERE i < 200) SELECT length(x::text) FROM r WHERE i = 200",
    ):
        assert try_execute(connection, statement).sqlstate == "54001", statement[:50]
