"""A row can be deleted although the function of its index fails, as in PostgreSQL 15."""

import pytest
from outcomes import SUCCESS, try_execute


@pytest.mark.known_bug("a DELETE computes the keys of the row's index entries")
def test_row_is_deleted_after_index_function_lost_its_table(sessions):
    sessions.create_schema(
        """CREATE TABLE offsets AS SELECT 1 AS n;
        CREATE FUNCTION make_key(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
          AS 'BEGIN RETURN $1 + (SELECT n FROM public.offsets); END';
        CREATE TABLE items (id int PRIMARY KEY);
        CREATE INDEX ON items (make_key(id));
        INSERT INTO items VALUES (1)"""
    )
    connection = sessions.open_connection(0, "DROP TABLE offsets")
    outcome = try_execute(connection, "DELETE FROM items")
    assert outcome.sqlstate == SUCCESS, outcome
