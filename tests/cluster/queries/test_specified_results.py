"""Where PostgreSQL 15 departs from its manual, results follow the manual.

See journal/bugs/differences-that-follow-the-manual.md.
"""

import pytest

CASES = {
    "rows_from": (
        """SELECT f.id FROM generate_series(1, 3) g,
           ROWS FROM (list_next_id(), generate_series(g, g)) f (id, n) ORDER BY 1""",
        [(1,), (2,), (3,)],
    ),
    "rollup": (
        """SELECT count(rounded) FROM (SELECT round(x) FROM (VALUES (1.4), (2.4)) v (x)
           GROUP BY x, ROLLUP (round(x, 0))) s (rounded)""",
        [(4,)],
    ),
    "equal_calls": (
        "SELECT a <> b FROM (SELECT nextval('s'), nextval('s') ORDER BY 1) t (a, b)",
        [(True,)],
    ),
    "with_query": (
        """WITH c AS (SELECT nextval('s') n FROM generate_series(1, 3))
           SELECT count(DISTINCT n) FROM generate_series(1, 3) JOIN c ON true""",
        [(3,)],
    ),
}


@pytest.mark.parametrize("name", CASES)
def test_results_that_the_manual_specifies(shared_cluster, name):
    query, expected_rows = CASES[name]
    with shared_cluster.nodes[0].open_connection() as connection:
        connection.execute(
            """BEGIN; CREATE SEQUENCE s;
            CREATE FUNCTION list_next_id() RETURNS SETOF bigint LANGUAGE plpgsql
              AS 'BEGIN RETURN NEXT nextval(''s''); END'"""
        )
        rows = connection.execute(query).fetchall()
        connection.execute("ROLLBACK")
    assert rows == expected_rows
