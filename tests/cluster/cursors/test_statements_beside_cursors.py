"""The snapshot of an open cursor gives its block's other statements no outdated result."""

import pytest
from outcomes import fetch_value


@pytest.mark.parametrize("level", ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"])
@pytest.mark.parametrize(
    "declaration",
    [
        "DECLARE c CURSOR FOR TABLE steps",
        "DECLARE c CURSOR FOR SELECT tablename FROM pg_tables; FETCH c",
        "DECLARE c CURSOR FOR TABLE steps; FETCH c",
        "SELECT",
    ],
    ids=["unfetched", "catalog", "fetched", "control"],
)
def test_new_index_has_all_rows(sessions, level, declaration):
    """The table is large enough for an online build."""
    sessions.create_schema(
        """CREATE TABLE parcels (id int PRIMARY KEY, route int, note text);
           INSERT INTO parcels SELECT i, i / 10, repeat('x', 100) FROM generate_series(1, 5000) i;
           CREATE TABLE steps AS VALUES ('a'), ('b')"""
    )
    block = sessions.open_connection(0, f"BEGIN ISOLATION LEVEL {level}; {declaration}")
    block.execute("CREATE INDEX ON parcels (route)")

    query = "SELECT count(*) FROM parcels WHERE route = 5"
    assert fetch_value(block, query) == 10
    block.execute("COMMIT")
    assert sessions.fetch_rows(query) == [(10,)]


def test_nextval_of_cursor_follows_later_setval(sessions):
    """The block's node has reserved further values before another node's setval."""
    sessions.create_schema("CREATE TABLE parcels (id serial)")
    sessions.open_connection(0, "INSERT INTO parcels SELECT FROM generate_series(1, 100)")
    block = sessions.begin_block(
        0, "DECLARE c CURSOR FOR SELECT nextval('parcels_id_seq') FROM parcels"
    )
    sessions.open_connection(1, "SELECT setval('parcels_id_seq', 5000)")
    sessions.nodes[0].execute_sql("SELECT FROM parcels")
    block.execute("SELECT 1")

    assert fetch_value(block, "FETCH c") > 5000
    assert fetch_value(block, "INSERT INTO parcels DEFAULT VALUES RETURNING id") > 5000
    block.execute("COMMIT")
