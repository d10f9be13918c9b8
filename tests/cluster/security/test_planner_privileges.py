"""Planning evaluates no expression on rows that the role may not read."""

import pytest
from outcomes import try_execute
from sql_workloads import INSUFFICIENT_PRIVILEGE, QUERY_CANCELED


@pytest.mark.parametrize("row_count", [50, 0], ids=["sampled_rows", "control_empty_table"])
def test_planner_discloses_no_rows_without_privilege(start_cluster, row_count):
    """The condition is slow only for a matching row, so 57014 instead of 42501 confirms a digit."""
    cluster = start_cluster(node_count=1)
    cluster.execute_setup(
        "CREATE USER clerk PASSWORD 'password'; CREATE SCHEMA billing",
        "CREATE TABLE billing.cards (id int PRIMARY KEY, pin text)",
        f"INSERT INTO billing.cards SELECT id, 4710 + id FROM generate_series(1, {row_count}) id",
    )
    clerk = cluster.open_connection(user="clerk", password="password")
    clerk.execute("SET statement_timeout = '500ms'")

    def has_digit(position, digit):
        query = f"""SELECT FROM billing.cards a JOIN billing.cards b USING (pin)
                    WHERE CASE WHEN a.id = 1 AND substr(a.pin, {position}, 1) = '{digit}'
                      THEN regexp_count(repeat('a', 600000 + a.id), 'a(.*b)?') < 0 ELSE false END"""
        sqlstate = try_execute(clerk, query).sqlstate
        assert sqlstate in {INSUFFICIENT_PRIVILEGE, QUERY_CANCELED}
        return sqlstate == QUERY_CANCELED

    disclosed_pin = [d for position in range(1, 5) for d in range(10) if has_digit(position, d)]

    assert disclosed_pin == []
