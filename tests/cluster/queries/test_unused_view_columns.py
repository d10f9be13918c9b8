"""A view's column is computed only for the rows from which the query reads it."""

import pytest
from outcomes import try_execute

SCHEMA = """
CREATE TABLE items (id int PRIMARY KEY, total int, quantity int, kind int, value text);
CREATE TABLE kinds (id int PRIMARY KEY, name text);
INSERT INTO items VALUES (1, 10, 2, 1, '5'), (2, 10, 0, 2, 'abc');
INSERT INTO kinds VALUES (1, 'integer'), (2, 'text');
CREATE VIEW prices AS SELECT *, total / quantity AS unit_price, value::int AS number FROM items
"""
QUERIES = {
    "case": "SELECT max(CASE WHEN quantity <> 0 THEN unit_price END) FROM prices",
    "filter": "SELECT sum(unit_price) FILTER (WHERE quantity <> 0) FROM prices",
    "join": "SELECT number FROM prices JOIN kinds ON kinds.id = kind WHERE name = 'integer'",
    "control": "SELECT max(CASE WHEN quantity <> 0 THEN total / quantity END) FROM items",
}


@pytest.mark.known_bug("a view's columns are computed before the query's conditions")
@pytest.mark.parametrize("case", QUERIES)
def test_unused_value_of_view_raises_no_error(sessions, case):
    sessions.create_schema(SCHEMA)
    outcome = try_execute(sessions.open_connection(), QUERIES[case])
    assert outcome.rows == [(5,)], outcome
