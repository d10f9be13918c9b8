"""Large ranges, arrays, bit strings and paths end with an error, and leave the node running."""

import pytest
from outcomes import fetch_value, try_execute

DEEP_DOCUMENT = "(repeat('[', 1000) || repeat(']', 1000))::jsonb"
NUMBERS = "(SELECT jsonb_agg(n) FROM generate_series(1, 3000) n)"
ENDLESS_PATH = "$[*] ? (exists($[*] ? (exists($[*] ? (@ < 0)))))"
EXPRESSIONS_BY_SQLSTATE = {
    "54001": [
        "(repeat('(', 100000) || '1' || repeat(')', 100000))::jsonpath",
        "('$' || repeat('.a', 100000))::jsonpath",
        "(repeat('-', 100000) || '$')::jsonpath",
        "('1' || repeat(' + 1', 100000))::jsonpath",
        f"{DEEP_DOCUMENT} @? ('strict ' || repeat('$.**{{999}} ? (exists(', 9) || '$'"
        " || repeat('))', 9))::jsonpath",
    ],
    "54000": [
        "'{{{{{{{1}}}}}}}'::int[]",
        "array_fill(1, '{100000, 100000}')",
        "array_fill(1, '{2}', '{2147483647}')",
        "ARRAY[array_fill(1, '{1, 1, 1, 1, 1, 1}')]",
    ],
    "53200": [
        "('$[' || repeat('1e130000,', 100000) || '1]')::jsonpath",
        "jsonb_path_query_array('1', ('$' || repeat('[0,0]', 40))::jsonpath)",
        "'1'::jsonb @@ ('$' || repeat('[0,0]', 40) || ' == 2')::jsonpath",
        "(SELECT range_agg(int8range(2 * n, 2 * n + 1)) FROM generate_series(1, 100000000) n)",
    ],
}


@pytest.mark.parametrize("sqlstate", EXPRESSIONS_BY_SQLSTATE)
def test_value_beyond_limit_is_refused(start_cluster, sqlstate):
    connection = start_cluster(node_count=1, memory_budget_mib=256).open_connection()
    connection.execute("SET quorate.statement_memory_limit = '32MB'")
    for expression in EXPRESSIONS_BY_SQLSTATE[sqlstate]:
        outcome = try_execute(connection, f"SELECT {expression}")
        assert outcome.sqlstate == sqlstate, (expression, outcome.message)


def test_deepest_path_is_evaluated(start_cluster):
    connection = start_cluster(node_count=1).open_connection()
    for path in ("'1' || repeat(' * 1', 900)", "'$' || repeat('[0]', 990) || '.size()'"):
        query = f"SELECT jsonb_path_query({DEEP_DOCUMENT}, ({path})::jsonpath)"
        assert fetch_value(connection, query) == 1


def test_statement_timeout_ends_path_evaluation(start_cluster):
    connection = start_cluster(node_count=1).open_connection()
    connection.execute("SET statement_timeout = '200ms'")
    assert try_execute(connection, f"SELECT {NUMBERS} @? '{ENDLESS_PATH}'").sqlstate == "57014"
