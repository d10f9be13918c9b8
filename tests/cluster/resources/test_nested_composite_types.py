"""Describing a result visits each nested composite type once, without recursion."""

import pytest
from outcomes import SUCCESS, try_execute


@pytest.mark.parametrize(
    ("field_list", "depth"),
    [("a c%2$s, b c%2$s", 45), ("a c%2$s", 40_000)],
    ids=["shared_types", "deep_types"],
)
def test_result_of_uncommitted_nested_type_is_described(start_cluster, field_list, depth):
    cluster = start_cluster(node_count=1, memory_budget_mib=1024)
    connection = cluster.execute_setup(
        "BEGIN",
        "CREATE TYPE c0 AS (a int)",
        f"""DO $$BEGIN FOR i IN 1..{depth} LOOP
              EXECUTE format('CREATE TYPE c%s AS ({field_list})', i, i - 1);
            END LOOP; END$$""",
    )
    assert try_execute(connection, f"SELECT NULL::c{depth}").sqlstate == SUCCESS
    cluster.assert_synced()
