"""A view's column is computed only for the rows from which the query reads it."""

import pytest
from outcomes import SUCCESS, try_execute

SCHEMA = """
CREATE TABLE items (id int PRIMARY KEY, total int, quantity int, kind int, value text);
CREATE TABLE kinds (id int PRIMARY KEY, name text);
INSERT INTO items VALUES (1, 10, 2, 1, '5'), (2, 10, 0, 2, 'abc'), (3, 9, 3, 1, '5');
INSERT INTO kinds VALUES (1, 'integer'), (2, 'text'), (3, 'unused');
CREATE VIEW prices AS SELECT *, total / quantity AS unit_price, value::int AS number,
  coalesce(total, 0) + 1 AS next_total,
  (SELECT id FROM items other WHERE other.kind = items.kind) AS only_id FROM items;
CREATE VIEW doubled_prices AS SELECT quantity, unit_price * 2 AS price FROM prices
"""
INTEGERS = "prices JOIN kinds ON kinds.id = kind WHERE name = 'integer'"
WITH = "WITH p AS (SELECT quantity, total / quantity AS price FROM items)"
OUTER_JOIN = "kinds LEFT JOIN prices ON kinds.id = kind"


@pytest.fixture(scope="module")
def connections(compared_connections):
    for connection in compared_connections:
        connection.execute(SCHEMA)
    return compared_connections


@pytest.mark.parametrize(
    "query",
    [
        "SELECT max(CASE WHEN quantity <> 0 THEN unit_price END) FROM prices",
        "SELECT sum(unit_price) FILTER (WHERE quantity <> 0) FROM prices",
        "SELECT sum(unit_price) FILTER (WHERE quantity <> 0) OVER () FROM prices",
        "SELECT CASE WHEN quantity <> 0 THEN price END FROM doubled_prices",
        "SELECT CASE WHEN q <> 0 THEN p END FROM (SELECT quantity q, 6 / quantity p FROM items) s",
        "SELECT CASE WHEN kind = 2 THEN only_id END FROM prices",
        f"SELECT number FROM {INTEGERS}",
        f"SELECT DISTINCT number FROM {INTEGERS} ORDER BY number",
        f"SELECT number, count(*) FROM {INTEGERS} GROUP BY number HAVING count(*) > 1",
        "UPDATE kinds SET name = number FROM prices WHERE kinds.id = kind AND name = 'integer'"
        " RETURNING name",
        f"SELECT name, next_total, CASE name WHEN 'integer' THEN number END FROM {OUTER_JOIN}",
        f"SELECT next_total, sum(next_total) FROM {OUTER_JOIN} GROUP BY CUBE (next_total)",
        "SELECT name, next_total FROM prices FULL JOIN kinds ON kinds.id = prices.id + 1",
        "SELECT (SELECT next_total), sum(next_total) FROM prices GROUP BY next_total",
        "SELECT s, count(*) FROM (SELECT total + 1 AS n FROM items) s GROUP BY s, n",
        """SELECT name, n FROM kinds LEFT JOIN LATERAL
           (SELECT kinds.id + 1 AS n FROM items WHERE kind = kinds.id) s ON true""",
        f"{WITH} SELECT CASE WHEN quantity <> 0 THEN price END FROM p",
        f"{WITH}, q AS (SELECT sum(price) FILTER (WHERE quantity <> 0) FROM p) TABLE q",
        "WITH p AS (SELECT id + 1 AS n FROM items)"
        " SELECT 2 BETWEEN SYMMETRIC 1 AND (SELECT max(n) FROM p)",
        f"""{WITH} UPDATE kinds SET name = CASE WHEN quantity <> 0 THEN price END FROM p
            WHERE kinds.id = quantity + 1 RETURNING name""",
        f"""{WITH} INSERT INTO kinds SELECT quantity + 10, CASE WHEN quantity <> 0 THEN price END
            FROM p RETURNING *""",
        f"""{WITH} UPDATE kinds SET name = (SELECT max(price) FILTER (WHERE quantity <> 0) FROM p)
            RETURNING name""",
        """WITH p AS (SELECT id + 1 AS n FROM items)
           UPDATE kinds SET name = (SELECT sum(n) FROM p) FROM p WHERE n = id RETURNING name""",
        f"{WITH} SELECT (SELECT sum(price) FILTER (WHERE quantity <> 0) FROM p)",
        f"""{WITH} SELECT (SELECT sum(price) FILTER (WHERE quantity <> 0) FROM p) + id
            FROM kinds GROUP BY ROLLUP (id), 1""",
        """SELECT (WITH p AS (SELECT id + max(kinds.id) AS n FROM items)
           SELECT 5 BETWEEN SYMMETRIC 1 AND (SELECT max(n) FROM p)) FROM kinds""",
        "DELETE FROM kinds USING prices WHERE kinds.id = kind AND name = 'integer'"
        " RETURNING number",
        """MERGE INTO kinds USING prices ON kinds.id = prices.id
           WHEN MATCHED AND quantity <> 0 THEN UPDATE SET name = unit_price""",
        f"SELECT kind FROM {INTEGERS} AND CASE name WHEN 'integer' THEN number > 0 END"
        " OR name IS NULL",
        f"SELECT kind FROM {OUTER_JOIN} AND CASE name WHEN 'text' THEN only_id > 0 END",
        f"SELECT name FROM {OUTER_JOIN} WHERE coalesce(nullif(length(name), 7), number) > 4",
        f"SELECT name FROM {OUTER_JOIN} WHERE CASE WHEN name > '' THEN next_total END IS NULL",
        """SELECT name FROM kinds JOIN prices
           ON CASE WHEN quantity > kinds.id THEN EXISTS (SELECT WHERE unit_price > 3) END""",
        f"SELECT (SELECT count(*) FROM items WHERE total > number) FROM {INTEGERS}",
        "SELECT CASE WHEN quantity <> 0 THEN (SELECT unit_price) END FROM prices",
        f"SELECT name, (SELECT next_total) FROM {OUTER_JOIN}",
    ],
)
def test_unused_value_of_view_raises_no_error(connections, query):
    results = []
    for connection in connections:
        with connection.transaction(force_rollback=True):
            outcome = try_execute(connection, query)
        assert outcome.sqlstate == SUCCESS, outcome
        results.append(sorted(outcome.rows, key=repr))
    assert results[0] == results[1]


def test_union_of_many_wide_views_fits_slot_limit(connections):
    columns = ", ".join(f"id + {number} AS c{number}" for number in range(200))
    query = " UNION ALL ".join(["TABLE wide"] * 170)
    for connection in connections:
        connection.execute(f"CREATE VIEW wide AS SELECT {columns} FROM kinds")
        assert connection.execute(f"SELECT sum(c1) FROM ({query}) rows").fetchall() == [(1530,)]
