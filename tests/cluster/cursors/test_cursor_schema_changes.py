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
    CREATE FUNCTION fetch_id(c refcursor) RETURNS int LANGUAGE plpgsql
    AS 'DECLARE id int; BEGIN FETCH c INTO id; RETURN id; END';"""
CREATE_INDEX = "CREATE INDEX ON parcels (route)"
REWRITE = "ALTER TABLE parcels ALTER weight TYPE text"


@pytest.mark.parametrize(
    ("change", "is_own", "expected"),
    [
        (CREATE_INDEX, False, [(1,), (1,)]),
        (REWRITE, False, "40001"),
        (CREATE_INDEX, True, [(1,), (1,)]),
        (REWRITE, True, "55006"),
        ("CREATE INDEX ON parcels (weight)", False, [(1,), (1,)]),
    ],
    ids=["index", "rewrite", "own_index", "own_rewrite", "control_unused_index"],
)
def test_stable_function_reads_no_later_storage(sessions, change, is_own, expected):
    sessions.create_schema(SCHEMA)
    reader = sessions.begin_block(
        0, "DECLARE counts CURSOR FOR SELECT count_parcels(id) FROM routes; FETCH counts"
    )
    (reader if is_own else sessions.open_connection(0)).execute(change)
    outcome = try_execute(reader, "SELECT 1; FETCH ALL counts")
    assert (outcome.rows or outcome.sqlstate) == expected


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


@pytest.mark.known_bug("a STABLE function cannot read the storage from before a rewrite")
def test_stable_function_returns_rows_after_later_rewrite(sessions):
    sessions.create_schema(SCHEMA)
    reader = sessions.begin_block(
        0, "DECLARE counts CURSOR FOR SELECT count_parcels(id) FROM routes; FETCH counts"
    )
    sessions.open_connection(0).execute(REWRITE)
    assert try_execute(reader, "SELECT 1; FETCH ALL counts").rows == [(1,), (1,)]


def test_stable_function_removes_no_join_for_later_unique_index(sessions):
    sessions.create_schema(
        f"""{SCHEMA} INSERT INTO parcels VALUES (0, 2, 1);
        CREATE FUNCTION count_pairs() RETURNS bigint STABLE LANGUAGE sql
        AS 'SELECT count(*) FROM routes LEFT JOIN parcels ON route = routes.id'"""
    )
    reader = sessions.begin_block(0, "DECLARE counts CURSOR FOR SELECT count_pairs()")
    sessions.open_connection(0, "DELETE FROM parcels WHERE id = 0").execute(
        "CREATE UNIQUE INDEX ON parcels (route)"
    )
    assert try_execute(reader, "SELECT 1; FETCH ALL counts").rows == [(4,)]


@pytest.mark.parametrize("level", ["READ COMMITTED", "SERIALIZABLE"])
def test_held_cursor_commits_after_own_index(sessions, level):
    sessions.create_schema(SCHEMA)
    reader = sessions.open_connection(
        0,
        f"""BEGIN ISOLATION LEVEL {level};
            DECLARE counts CURSOR WITH HOLD FOR SELECT count_parcels(id) FROM routes;
            {CREATE_INDEX}; COMMIT""",
    )
    assert try_execute(reader, "FETCH ALL counts").rows == [(1,)] * 3


@pytest.mark.parametrize(
    ("call", "change"),
    [
        ("get_recipient(i)", "ALTER TABLE labels DROP note"),
        ("(get_label(i)).recipient", "ALTER TABLE labels ADD weight int"),
    ],
    ids=["drop_column", "add_column"],
)
def test_stable_function_keeps_its_fields_after_column_change(sessions, call, change):
    sessions.create_schema(
        """CREATE TABLE labels (id int PRIMARY KEY, note text, sender text, recipient text);
           INSERT INTO labels SELECT i, 'fragile', 'north', 'south' FROM generate_series(1, 3) i;
           CREATE FUNCTION get_recipient(int) RETURNS text STABLE LANGUAGE plpgsql AS $$
           DECLARE label labels%ROWTYPE;
           BEGIN SELECT * INTO label FROM labels WHERE id = $1; RETURN label.recipient; END $$;
           CREATE FUNCTION get_label(int) RETURNS labels STABLE LANGUAGE sql
           AS 'SELECT * FROM labels WHERE id = $1'"""
    )
    reader = sessions.begin_block(
        0, f"DECLARE recipients CURSOR FOR SELECT {call} FROM generate_series(1, 3) i"
    )
    sessions.open_connection(0).execute(change)
    assert try_execute(reader, "SELECT 1; FETCH ALL recipients").rows == [("south",)] * 3
