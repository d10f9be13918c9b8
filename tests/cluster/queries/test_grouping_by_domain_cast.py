"""A cast of a domain to its base type matches the implicit one, as in PostgreSQL 15."""

import pytest
from outcomes import try_execute


@pytest.fixture(scope="module")
def connections(compared_connections):
    for connection in compared_connections:
        connection.execute(
            """CREATE DOMAIN weight AS int; CREATE DOMAIN code AS text;
            CREATE TABLE parcels (w weight, c code);
            INSERT INTO parcels VALUES (1, 'a'), (2, 'a')"""
        )
    return compared_connections


@pytest.mark.parametrize(
    "query",
    [
        "SELECT w + 1 FROM parcels GROUP BY w::int",
        "SELECT abs(w) * 2, sum(w + 1) FROM parcels GROUP BY ROLLUP (w::int)",
        "SELECT upper(c), count(*) FROM parcels GROUP BY c::text HAVING c <> 'b'",
        "SELECT rank() OVER (ORDER BY -w) FROM parcels GROUP BY w::int",
        "SELECT w + 1 FROM parcels GROUP BY w::int, w + 1",
        "SELECT w FROM parcels GROUP BY w::int",
        "SELECT w + 1 FROM parcels GROUP BY w::bigint",
    ],
)
def test_expression_uses_grouping_key_with_cast(connections, query):
    actual, expected = (
        try_execute(connection, f"{query} ORDER BY 1") for connection in connections
    )
    assert (actual.sqlstate, actual.rows) == (expected.sqlstate, expected.rows), actual


def test_definition_with_implicit_cast_is_accepted_again(connections):
    connection = connections[0]
    connection.execute("CREATE VIEW weights AS SELECT w + 1 AS n FROM parcels GROUP BY w::int")
    (definition,) = connection.execute("SELECT pg_get_viewdef('weights')").fetchone()
    for query in ("TABLE weights", definition):
        assert sorted(connection.execute(query).fetchall()) == [(2,), (3,)]
