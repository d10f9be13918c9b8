"""Large queries spill to temporary files."""

import pytest
from sql_workloads import fetch_rows


@pytest.mark.parametrize(
    ("query", "row_count", "expected_value"),
    [
        ("SELECT count(DISTINCT g) FROM {} GROUP BY g % 3000", 3_000_000, 1000),
        ("SELECT length(string_agg(md5(g::text), '')) FROM {} GROUP BY g % 3000", 3_000_000, 32000),
        ("SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY g) FROM {}", 3_000_000, 1_500_000),
        ("SELECT row_number() OVER (ORDER BY g) FROM {}", 9_000_000, 9_000_000),
        ("SELECT count(*) FROM {} GROUP BY md5(g::text)", 7_000_000, 1),
        ("SELECT count(DISTINCT g) FROM {} GROUP BY g % 3", 3_000_000, 1_000_000),
        ("SELECT g FROM {} ORDER BY g DESC", 9_000_000, 9_000_000),
    ],
    ids=[
        "count_distinct",
        "string_agg",
        "median",
        "row_number",
        "many_groups",
        "control_few_groups",
        "control_sort",
    ],
)
def test_large_query_spills_to_temporary_files(start_cluster, query, row_count, expected_value):
    """No single value exceeds 32 KiB, so memory_budget = 512 MiB must not cause 53200."""
    connection = start_cluster(node_count=1, memory_budget_mib=512).open_connection()
    source = query.format(f"generate_series(1, {row_count}) g")
    assert fetch_rows(connection, f"SELECT max(n) FROM ({source}) s (n)") == [(expected_value,)]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT g % 500, string_agg(g::text, ','), count(DISTINCT g / 1500), sum(g)"
        " FROM {} GROUP BY 1",
        "SELECT g / 7 % 300, array_agg(g ORDER BY g DESC) FILTER (WHERE g % 5 > 0)"
        " FROM {} GROUP BY 1",
        "SELECT g % 8, md5(string_agg(repeat('x', 10) || g, ',')) FROM {} GROUP BY 1",
        "SELECT g % 20, g % 31, count(DISTINCT g / 3) FROM {} GROUP BY CUBE (1, 2)",
        "SELECT g % 50, percentile_cont(ARRAY[0, 0.37, NULL, 1]) WITHIN GROUP"
        " (ORDER BY nullif(g % 977, 3)) FROM {} GROUP BY 1",
        "SELECT g, rank() OVER (ORDER BY g / 2),"
        " count(*) OVER (ORDER BY g / 2 GROUPS 1 PRECEDING) FROM {}",
    ],
    ids=["input_order", "ordered", "few_groups", "grouping_sets", "percentiles", "peer_groups"],
)
def test_spilled_result_equals_result_in_memory(start_cluster, query):
    connection = start_cluster(node_count=1).open_connection()
    statement = query.format("generate_series(1, 200000) g") + " ORDER BY 1, 2"
    expected_rows = fetch_rows(connection, statement)
    connection.execute("SET quorate.statement_memory_limit = '2MB'")
    assert fetch_rows(connection, statement) == expected_rows
