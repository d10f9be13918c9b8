"""A row can be changed although the function of its index fails, as in PostgreSQL 15."""

import pytest
from outcomes import SUCCESS, try_execute

SCHEMA = """
CREATE TABLE offsets AS SELECT 1 AS n;
CREATE FUNCTION make_key(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
  AS 'BEGIN IF $1 < 0 THEN RETURN $1; END IF;
            RETURN $1 + (SELECT n FROM public.offsets); END';
CREATE TABLE items (id int PRIMARY KEY, code int);
INSERT INTO items SELECT i, 1000000 - i FROM generate_series(1, {row_count}) i;
{index}
"""
INDEXES = {
    "plain": "CREATE INDEX ON items (make_key(code))",
    "unique": "CREATE UNIQUE INDEX ON items (make_key(code))",
    "partial": "CREATE UNIQUE INDEX ON items (code) WHERE make_key(code) % 2 = 0",
}


@pytest.mark.parametrize("level", ["READ COMMITTED", "SERIALIZABLE"])
@pytest.mark.parametrize(
    ("index", "row_count"), [("plain", 10), ("unique", 10), ("partial", 10), ("unique", 90_000)]
)
def test_row_is_deleted_after_index_function_lost_its_table(cluster, index, row_count, level):
    node = cluster.nodes[0]
    node.execute_sql(SCHEMA.format(index=INDEXES[index], row_count=row_count))
    with node.open_connection() as connection:
        for statement in (
            "ALTER TABLE offsets RENAME TO hidden",
            f"SET default_transaction_isolation = '{level}'",
            "UPDATE items SET code = -id WHERE id <= 2",
            f"DELETE FROM items WHERE id > 4 AND id % {row_count // 10} = 0",
        ):
            outcome = try_execute(connection, statement)
            assert outcome.sqlstate == SUCCESS, outcome
        assert try_execute(connection, "INSERT INTO items VALUES (0, 0)").sqlstate == "42P01"
        connection.execute("ALTER TABLE hidden RENAME TO offsets")
    cluster.verify_data()
