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


@pytest.mark.parametrize("level", ["READ COMMITTED", "SERIALIZABLE"])
@pytest.mark.parametrize(
    "write", ["INSERT INTO children VALUES ($1 + 1)", "UPDATE children SET id = $1 + 1"]
)
def test_failed_index_function_leaves_no_write(sessions, write, level):
    sessions.create_schema(
        f"""CREATE TABLE parents (id int PRIMARY KEY);
        CREATE TABLE children (id int REFERENCES parents);
        INSERT INTO parents VALUES (1), (2);
        CREATE FUNCTION write_child(int) RETURNS void LANGUAGE sql AS '{write}';
        CREATE FUNCTION make_key(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
          AS 'BEGIN PERFORM write_child($1); RETURN $1; END';
        CREATE TABLE items (id int);
        CREATE INDEX ON items (make_key(id))"""
    )
    connection = sessions.open_connection(0, "INSERT INTO items VALUES (1)")
    connection.execute("DELETE FROM children; DELETE FROM parents WHERE id = 2")
    connection.execute(f"BEGIN ISOLATION LEVEL {level}; INSERT INTO children VALUES (1)")
    assert connection.execute("DELETE FROM items").rowcount == 1
    connection.execute("COMMIT")
    assert connection.execute("TABLE children").fetchall() == [(1,)]
    assert try_execute(connection, "INSERT INTO items VALUES (1)").sqlstate == "23503"


def test_index_function_that_writes_gives_key_of_old_row(sessions):
    sessions.create_schema(
        """CREATE TABLE calls (id int);
        CREATE FUNCTION record_call(int) RETURNS void LANGUAGE sql
          AS 'INSERT INTO calls VALUES ($1)';
        CREATE FUNCTION make_key(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
          AS 'BEGIN PERFORM record_call($1); RETURN $1; EXCEPTION WHEN OTHERS THEN RETURN 0; END';
        CREATE TABLE items (id int);
        CREATE UNIQUE INDEX ON items (make_key(id))"""
    )
    connection = sessions.open_connection(0, "INSERT INTO items VALUES (1), (2)")
    connection.execute("DELETE FROM items WHERE id = 1")
    connection.execute("UPDATE items SET id = 3; INSERT INTO items VALUES (1), (2)")
    assert try_execute(connection, "INSERT INTO items VALUES (3)").sqlstate == "23505"
