"""The planner replaces the call of a RETURN or BEGIN ATOMIC function by its body."""

import pytest


@pytest.mark.parametrize(("clause", "is_inlined"), [("", True), ("SET TimeZone = 'UTC'", False)])
def test_body_without_settings_is_inlined(create_cluster, clause, is_inlined):
    node = create_cluster(node_count=1).initialize_cluster().nodes[0]
    node.execute_sql(
        f"""CREATE TABLE orders (id int PRIMARY KEY);
            CREATE FUNCTION list_orders() RETURNS SETOF orders STABLE {clause}
              BEGIN ATOMIC SELECT id FROM orders; END"""
    )
    plan = str(node.execute_sql("EXPLAIN SELECT * FROM list_orders() WHERE id = 1"))
    assert ("orders_pkey" in plan) == is_inlined, plan
