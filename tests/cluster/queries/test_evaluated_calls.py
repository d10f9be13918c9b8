"""A query makes the calls that PostgreSQL makes: a volatile one may write, and any may fail."""

import pytest
from outcomes import try_execute

SCHEMA = """
CREATE TABLE events (id int GENERATED ALWAYS AS IDENTITY, number int);
CREATE FUNCTION add_event(int) RETURNS int LANGUAGE sql
  AS 'INSERT INTO events (number) VALUES ($1) RETURNING id';
CREATE FUNCTION add_events(int, OUT id int, OUT number int) RETURNS SETOF record LANGUAGE sql
  AS 'INSERT INTO events (number) SELECT generate_series(1, $1) RETURNING *';
CREATE TABLE parcels (id int PRIMARY KEY, depot int, quantity int);
INSERT INTO parcels SELECT n, n / 4, n % 3 FROM generate_series(0, 7) n
"""
UPDATE = "WITH updated AS (UPDATE parcels SET quantity = 1 RETURNING add_event(id))"
NEXT = "WITH next AS (SELECT add_event(parcels.depot) AS id)"


@pytest.fixture(scope="module")
def connections(compared_connections):
    for connection in compared_connections:
        connection.execute(SCHEMA)
    return compared_connections


@pytest.mark.parametrize(
    "query",
    [
        f"{UPDATE} SELECT EXISTS (SELECT FROM updated)",
        f"{UPDATE} SELECT 1",
        "WITH deleted AS (DELETE FROM parcels RETURNING 1 / quantity) SELECT 1",
        f"SELECT ({NEXT} SELECT id FROM next) FROM parcels ORDER BY id",
        f"SELECT ({NEXT} SELECT (TABLE next) * 100 + (TABLE next)) FROM parcels ORDER BY id",
        f"SELECT count(DISTINCT n.id) FROM parcels, LATERAL ({NEXT} TABLE next) n",
        f"""SELECT ({NEXT} SELECT sum(id + n) FROM generate_series(1, 3) n, next)
            FROM parcels ORDER BY id""",
        """SELECT (WITH RECURSIVE r (n) AS (SELECT depot * 0 + 1 UNION ALL
             SELECT n + 1 + add_event(n) * 0 FROM r WHERE n < 3) SELECT max(n) FROM r)
           FROM parcels""",
        """SELECT (WITH stock AS (SELECT id FROM parcels WHERE depot = orders.depot ORDER BY id),
                     copy AS (SELECT id FROM stock WHERE id >= 0),
                     last AS (SELECT id FROM copy WHERE id >= 0)
                   SELECT CASE kind WHEN 1 THEN (SELECT id FROM last LIMIT 1)
                     WHEN 2 THEN (SELECT max(id) FROM stock) WHEN 3 THEN (SELECT max(id) FROM last)
                     ELSE (SELECT max(id) FROM copy) END)
           FROM (VALUES (1, 0), (2, 1), (3, 0), (1, 1), (2, 0), (4, 1)) orders (kind, depot)""",
        "SELECT count(*) FROM (SELECT depot, count(add_event(id)) FROM parcels GROUP BY 1) s",
        "SELECT count(*) FROM (SELECT count(*) FILTER (WHERE add_event(id) > 0) FROM parcels) s",
        "SELECT count(*) FROM (SELECT max(add_event(id)) OVER () FROM parcels) s",
        "SELECT count(*) FROM (SELECT (SELECT (SELECT count(add_event(id)) FROM parcels))) s",
        "SELECT first_value(add_event(id)) OVER (ORDER BY id) FROM parcels",
        "SELECT lag(add_event(id), 2) OVER (ORDER BY id) FROM parcels",
        "SELECT add_events(2), add_events(2)",
        "SELECT (add_events(2)).*",
        "SELECT add_event(id) FROM parcels ORDER BY id OFFSET 2 LIMIT 3",
        "SELECT add_event(id) FROM parcels ORDER BY id LIMIT 3",
        """SELECT sum(6 / quantity) FILTER (WHERE quantity <> 0) OVER (ORDER BY id),
             max(id) OVER (ORDER BY id),
             count(add_event(id)) FILTER (WHERE id > 5) OVER (ORDER BY id)
           FROM parcels ORDER BY id""",
    ],
)
def test_query_makes_calls_of_postgres(connections, query):
    results = []
    for connection in connections:
        connection.execute("TRUNCATE events RESTART IDENTITY")
        connection.execute("BEGIN")
        outcome = try_execute(connection, query)
        events = try_execute(connection, "SELECT number FROM events ORDER BY 1").rows
        connection.execute("ROLLBACK")
        results.append((outcome.sqlstate, outcome.rows, events))
    assert results[0] == results[1]


@pytest.mark.parametrize(
    "call",
    [
        "first_value(6 / quantity) OVER (ORDER BY id)",
        "nth_value(6 / quantity, 2) OVER (ORDER BY id)",
        "last_value(6 / quantity) OVER (ORDER BY id ROWS BETWEEN 9 PRECEDING AND 9 FOLLOWING)",
        "lag(6 / quantity, 5) OVER (ORDER BY id)",
        "lag(id, 1, 6 / quantity) OVER (ORDER BY id)",
        "lead((SELECT 6 / quantity + depot), 6) OVER (ORDER BY id)",
    ],
)
def test_unused_argument_of_window_function_does_not_fail(connections, call):
    query = f"SELECT id, quantity, {call} FROM parcels WHERE id > 0 ORDER BY id"
    actual, expected = (connection.execute(query).fetchall() for connection in connections)
    assert actual == expected
