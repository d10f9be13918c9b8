"""A READ COMMITTED block trusts nothing that it has read once one of its locks has been absent."""

import pytest
from lock_sessions import BEGIN
from outcomes import SUCCESS, fetch_value, try_execute
from wire_client import WireClient, make_bind, make_execute, make_message, make_parse, make_query

SCHEMA = """
    CREATE TABLE trailers (id int PRIMARY KEY, visit_count int);
    CREATE TABLE loads (parcel int PRIMARY KEY, weight int);
    CREATE TABLE claims (id int PRIMARY KEY);
    CREATE TABLE scans (id int);
    INSERT INTO trailers VALUES (1, 0);"""
LOCK = "SELECT FROM trailers FOR NO KEY UPDATE"
UPDATE = "UPDATE trailers SET visit_count = visit_count + 1"
KEY_LOCK = "INSERT INTO claims VALUES (1); DELETE FROM claims WHERE id = 1"
COUNT = "SELECT count(*) FROM loads"
ADD_LOAD = "INSERT INTO loads VALUES (2, 0)"


@pytest.mark.sanitizer
@pytest.mark.parametrize("parameters", [None, [0]], ids=["simple_query", "bound_portal"])
def test_query_follows_reacquired_lock(sessions, parameters):
    sessions.create_schema(SCHEMA)
    first = sessions.begin_block(0, LOCK)
    sessions.end_row_locks()
    second = sessions.begin_block(0, f"{LOCK}; {ADD_LOAD}")
    query = f"{COUNT} WHERE weight = {'%s' if parameters else 0}"
    count = sessions.submit_call(try_execute, first, query, parameters)
    sessions.wait_until_blocked(count, first, second)
    second.execute("COMMIT")
    assert count.result().rows == [(1,)], count.result()
    assert try_execute(first, "COMMIT").message == "COMMIT"


@pytest.mark.parametrize(
    "lock",
    [LOCK, UPDATE, f"{UPDATE}; {LOCK}", KEY_LOCK],
    ids=["row_lock", "write_lock", "reused_write_lock", "inserted_key"],
)
@pytest.mark.parametrize("is_changed", [True, False], ids=["changed", "control"])
def test_reacquired_lock_validates_queries(sessions, lock, is_changed):
    sessions.create_schema(SCHEMA)
    first = sessions.begin_block(0, f"{lock}; {COUNT}; INSERT INTO loads VALUES (1, 0)")
    sessions.end_row_locks()
    sessions.begin_block(1, f"{LOCK}; {KEY_LOCK}; {ADD_LOAD if is_changed else COUNT}; COMMIT")
    assert try_execute(first, "COMMIT").sqlstate == ("40001" if is_changed else SUCCESS)


# By name: what the first holder runs under the lock, and what the second one then changes.
STATE_CHANGES = {
    "missing_table": ("SELECT to_regclass('cents')", "CREATE TABLE cents ()"),
    "function": ("SELECT get_rate()", "DROP FUNCTION get_rate"),
    "privilege": (
        "SELECT has_table_privilege('public', 'scans', 'select')",
        "GRANT SELECT ON scans TO PUBLIC",
    ),
    "columns": ("TABLE information_schema.columns", "ALTER TABLE scans ADD cents int"),
    "sequence": ("TABLE steps", "SELECT nextval('steps')"),
    "sequence_view": ("TABLE pg_sequences", "SELECT setval('steps', 2)"),
    "undone_query": ("SAVEPOINT s; TABLE steps; ROLLBACK TO s", "SELECT setval('steps', 2)"),
    "routine": ("DO 'BEGIN PERFORM last_value FROM steps; END'", "SELECT setval('steps', 2)"),
    "setval": ("SELECT setval('steps', 5)", "SELECT setval('steps', 2)"),
    "nextval": ("SELECT nextval('steps')", "SELECT setval('steps', 2)"),
    "relation_size": ("SELECT pg_relation_size('scans')", "INSERT INTO scans VALUES (1)"),
}


@pytest.mark.parametrize("state", STATE_CHANGES)
def test_reacquired_lock_validates_state_outside_rows(sessions, state):
    query, change = STATE_CHANGES[state]
    sessions.create_schema(
        f"""{SCHEMA} CREATE SEQUENCE steps;
            CREATE FUNCTION get_rate() RETURNS int LANGUAGE sql AS 'SELECT 1'"""
    )
    first = sessions.begin_block(0, LOCK)
    first.execute(query)
    sessions.end_row_locks()
    sessions.begin_block(1, f"{LOCK}; {change}; COMMIT")
    assert try_execute(first, f"{ADD_LOAD}; COMMIT").sqlstate == "40001"
    assert sessions.fetch_rows(COUNT) == [(0,)]


def test_block_with_serial_column_survives_lost_lock(sessions):
    sessions.create_schema(f"{SCHEMA} CREATE TABLE visits (id serial PRIMARY KEY)")
    insertion = "INSERT INTO visits DEFAULT VALUES"
    first = sessions.begin_block(0, f"{LOCK}; {insertion}; SELECT lastval()")
    sessions.end_row_locks()
    sessions.begin_block(1, f"{LOCK}; {insertion}; COMMIT")
    assert try_execute(first, f"{insertion}; COMMIT").sqlstate == SUCCESS
    assert sessions.fetch_rows("SELECT count(*) FROM visits") == [(3,)]


@pytest.mark.parametrize(
    "fetch",
    ["FETCH ALL loaded", "DO $$ DECLARE c refcursor := 'loaded'; BEGIN MOVE c; END $$"],
    ids=["client", "routine"],
)
def test_cursor_ends_with_lost_lock(sessions, fetch):
    sessions.create_schema(SCHEMA)
    first = sessions.begin_block(0, f"{LOCK}; DECLARE loaded CURSOR FOR TABLE loads")
    sessions.end_row_locks()
    sessions.begin_block(0, f"{LOCK}; {ADD_LOAD}; COMMIT")
    assert try_execute(first, fetch).sqlstate == "40001"


def test_bound_portal_ends_with_lost_lock(sessions):
    sessions.create_schema(SCHEMA)
    sync = make_message("S")
    with WireClient.open_authenticated(sessions.nodes[0].get_connection_string()) as first:
        first.exchange(make_query(f"{BEGIN}; {LOCK}"))
        first.exchange(make_parse(COUNT) + make_bind(portal="counted") + sync)
        sessions.end_row_locks()
        sessions.begin_block(0, f"{LOCK}; {ADD_LOAD}; COMMIT")
        replies = first.exchange(make_execute("counted") + sync)
    assert "40001" in replies[0], replies


def test_lock_that_ends_during_write_validates_earlier_read(sessions):
    """The write waits through the loss, and would store a value from the first query."""
    sessions.create_schema(SCHEMA + "INSERT INTO loads VALUES (1, 100)")
    first = sessions.begin_block(0, LOCK)
    weight = fetch_value(first, "SELECT weight FROM loads WHERE parcel = 1")
    second = sessions.begin_block(0, "SELECT pg_advisory_xact_lock(1)")
    statement = f"""DO $$ BEGIN UPDATE loads SET weight = {weight - 10} WHERE parcel = 1;
                    PERFORM pg_advisory_xact_lock(1); END $$; COMMIT"""
    write = sessions.start_blocked_statement(first, statement, second)
    sessions.end_row_locks()
    second.execute(f"{LOCK}; UPDATE loads SET weight = weight - 50; COMMIT")
    assert write.result().sqlstate == "40001"
    assert sessions.fetch_rows("SELECT weight FROM loads") == [(50,)]


@pytest.mark.parametrize("condition", ["parcel = 2", "true"], ids=["key", "range"])
@pytest.mark.parametrize("is_deleted", [True, False], ids=["deleted", "control"])
def test_long_block_validates_deleted_row(sessions, condition, is_deleted):
    """The row is absent from the first snapshots of the block, and from the last."""
    sessions.create_schema(SCHEMA)
    first, writer = sessions.begin_block(0), sessions.open_connection(0)
    if not is_deleted:
        writer.execute(ADD_LOAD)
    for _ in range(6):
        first.execute("TABLE trailers")
        writer.execute("INSERT INTO scans VALUES (1)")
    writer.execute(f"{ADD_LOAD} ON CONFLICT DO NOTHING")
    first.execute(LOCK)
    assert fetch_value(first, f"{COUNT} WHERE {condition}") == 1
    sessions.end_row_locks()
    writer.execute(f"{BEGIN}; {LOCK}; DELETE FROM loads WHERE {is_deleted}; COMMIT")
    outcome = try_execute(first, "INSERT INTO scans VALUES (2); COMMIT")
    assert outcome.sqlstate == ("40001" if is_deleted else SUCCESS)


def test_parent_delete_validates_rows_behind_prefix_index(sessions):
    sessions.create_schema(
        """CREATE TABLE routes (depot int, id int, PRIMARY KEY (depot, id));
        CREATE TABLE parcels (id int PRIMARY KEY, depot int, route int,
                              FOREIGN KEY (depot, route) REFERENCES routes);
        CREATE INDEX ON parcels (depot);
        INSERT INTO routes VALUES (1, 2), (1, 3);
        INSERT INTO parcels VALUES (1, 1, 2)"""
    )
    deleter = sessions.begin_block(0, "DELETE FROM routes WHERE (depot, id) = (1, 3)")
    sessions.end_row_locks()
    sessions.open_connection(1, "UPDATE parcels SET route = 3")
    assert try_execute(deleter, "COMMIT").sqlstate == "40001"


def test_row_that_discarded_run_has_locked_is_validated(sessions):
    """FOR UPDATE finds parcel 2 in the request of the first run of the DELETE."""
    sessions.create_schema(SCHEMA + "INSERT INTO loads VALUES (1, 0), (2, 0)")
    first = sessions.begin_block(0)
    second = sessions.begin_block(1, "UPDATE loads SET weight = 1 WHERE parcel = 2")
    deletion = sessions.start_blocked_statement(first, "DELETE FROM loads WHERE weight = 0", second)
    second.execute("COMMIT")
    assert deletion.result().message == "DELETE 1"
    weight = fetch_value(first, "SELECT weight FROM loads WHERE parcel = 2 FOR UPDATE")
    sessions.end_row_locks()
    second.execute("UPDATE loads SET weight = weight + 100 WHERE parcel = 2")
    write = f"UPDATE loads SET weight = {weight + 1} WHERE parcel = 2; COMMIT"
    assert try_execute(first, write).sqlstate == "40001"


def test_block_overwrites_no_update_after_lost_lock(sessions):
    sessions.create_schema(SCHEMA)
    first = sessions.begin_block(0, UPDATE)
    sessions.end_row_locks()
    sessions.open_connection(1, UPDATE)
    assert try_execute(first, "COMMIT").sqlstate == "40001"
    assert sessions.fetch_rows("SELECT visit_count FROM trailers") == [(1,)]


@pytest.mark.parametrize(
    "lock",
    ["SELECT FROM trailers WHERE id = {} FOR UPDATE", f"{UPDATE} WHERE id = {{}}"],
    ids=["row_lock", "write_lock"],
)
@pytest.mark.parametrize("contended_id", [1, 2])
def test_reacquisition_keeps_the_order_of_locks(sessions, lock, contended_id):
    sessions.create_schema(f"{SCHEMA} INSERT INTO trailers VALUES (2, 0), (3, 0)")
    first = sessions.begin_block(0, "; ".join(map(lock.format, (1, 2, 3))))
    sessions.end_row_locks()
    second = sessions.begin_block(0, lock.format(contended_id))
    reacquisition = sessions.start_blocked_statement(first, COUNT, second)

    assert try_execute(second, f"{lock.format(3)}; ROLLBACK").sqlstate == SUCCESS

    assert reacquisition.result().sqlstate == SUCCESS
    for row_id in (1, 2, 3):
        probe = f"SELECT FROM trailers WHERE id = {row_id} FOR UPDATE NOWAIT"
        assert try_execute(second, probe).sqlstate == "55P03"
    assert try_execute(first, "COMMIT").message == "COMMIT"
