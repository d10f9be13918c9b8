"""A cursor never reads an index or a table's storage that its snapshot lacks."""

import pytest
from outcomes import try_execute

SCHEMA = """
    CREATE TABLE routes (id int PRIMARY KEY);
    CREATE TABLE parcels (id int PRIMARY KEY, route int, weight int);
    INSERT INTO routes VALUES (1), (2), (3);
    INSERT INTO parcels SELECT i, i, 1 FROM generate_series(1, 3000) i;
    CREATE FUNCTION count_parcels(int) RETURNS bigint STABLE LANGUAGE sql
    AS 'SELECT count(*) FROM parcels WHERE route = $1';
    CREATE FUNCTION count_dynamically(int) RETURNS bigint STABLE LANGUAGE plpgsql AS $$
    DECLARE result bigint;
    BEGIN EXECUTE 'SELECT count(*) FROM parcels WHERE route = $1' INTO result USING $1;
    RETURN result; END $$;
    CREATE FUNCTION count_as_volatile(int) RETURNS bigint LANGUAGE plpgsql
    AS 'BEGIN RETURN count_parcels($1); END';
    CREATE FUNCTION fetch_id(c refcursor) RETURNS int LANGUAGE plpgsql
    AS 'DECLARE id int; BEGIN FETCH c INTO id; RETURN id; END';"""
CREATE_INDEX = "CREATE INDEX ON parcels (route)"
REWRITE = "ALTER TABLE parcels ALTER weight TYPE text"


@pytest.mark.sanitizer
@pytest.mark.parametrize("change", [CREATE_INDEX, REWRITE], ids=["index", "rewrite"])
@pytest.mark.parametrize("is_own", [False, True], ids=["other_session", "own_transaction"])
@pytest.mark.parametrize("function", ["count_parcels", "count_dynamically", "count_as_volatile"])
def test_function_in_cursor_reads_storage_of_its_snapshot(sessions, function, is_own, change):
    sessions.create_schema(SCHEMA)
    reader = sessions.begin_block(
        0, f"DECLARE counts CURSOR FOR SELECT {function}(id) FROM routes; FETCH counts"
    )
    (reader if is_own else sessions.open_connection(0)).execute(change)
    for statement in ["SELECT count_parcels(1)", "FETCH counts"] * 2:
        assert reader.execute(statement).fetchall() == [(1,)]


def test_function_reads_no_index_that_its_statement_has_added(sessions):
    sessions.create_schema(
        f"{SCHEMA} CREATE FUNCTION add_index() RETURNS void LANGUAGE sql AS '{CREATE_INDEX}'"
    )
    outcome = try_execute(sessions.begin_block(), "SELECT add_index(), count_parcels(1)")
    assert outcome.sqlstate == "55006", outcome


@pytest.mark.parametrize("change", ["DROP INDEX parcels_route_idx", REWRITE])
@pytest.mark.parametrize(
    "fetch", ["FETCH ALL rows", "SELECT fetch_id('rows')"], ids=["client", "routine"]
)
def test_locking_cursor_is_planned_at_first_fetch(sessions, change, fetch):
    sessions.create_schema(SCHEMA + CREATE_INDEX)
    reader = sessions.begin_block(
        0, "DECLARE rows CURSOR FOR SELECT id FROM parcels WHERE route = 5 FOR UPDATE"
    )
    sessions.open_connection(0, change)
    outcome = try_execute(reader, fetch)
    assert outcome.rows == [(5,)], outcome
