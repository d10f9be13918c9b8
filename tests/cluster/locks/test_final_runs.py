"""The final run of a READ COMMITTED statement waits for each row and rechecks its latest version.

Each case runs on PostgreSQL too, and must have the same outcome there.
"""

import psycopg
import pytest
from cluster import wait_until
from lock_sessions import BEGIN
from outcomes import SUCCESS, fetch_value, try_execute
from postgres_server import run_postgres

SCHEMA = """
    CREATE TABLE depots (id int PRIMARY KEY, name text);
    CREATE TABLE parcels (id int PRIMARY KEY, code int UNIQUE, n int,
                          depot int REFERENCES depots ON DELETE CASCADE ON UPDATE CASCADE);
    CREATE INDEX ON parcels (depot);
    CREATE VIEW light_parcels AS SELECT id, n, n * 2 AS doubled FROM parcels WHERE n < 10;
    CREATE TABLE scans (day int, id int, n int) PARTITION BY LIST (day);
    CREATE TABLE first_scans (n int, id int, day int);
    ALTER TABLE scans ATTACH PARTITION first_scans FOR VALUES IN (1);
    CREATE TABLE slots (hours int4range, EXCLUDE USING gist (hours WITH &&));
    INSERT INTO depots VALUES (1, 'north'), (2, 'south'), (3, 'east');
    INSERT INTO parcels VALUES (1, 1, 1, 1), (2, 2, 2, 1), (3, 3, 3, 2);
    INSERT INTO scans VALUES (1, 1, 1), (1, 2, 2);
    INSERT INTO slots VALUES ('[1,3)')"""
STATE = """SELECT (SELECT array_agg(p::text ORDER BY id) FROM parcels p),
    (SELECT array_agg(s::text ORDER BY id) FROM scans s),
    (SELECT array_agg(hours::text ORDER BY hours) FROM slots)"""
ADD_FOUR = "UPDATE parcels SET n = n + 4 WHERE id = 1"
MAKE_HEAVY = "UPDATE parcels SET n = 50 WHERE id = 1"
DELETE_PARCEL = "DELETE FROM parcels WHERE id = 1"
INSERT_PARCEL = "INSERT INTO parcels VALUES (4, 4, 4, 3)"
CHANGE_DEPOT = "UPDATE parcels SET depot = 2 WHERE id = 1"
UPDATE_LIGHT = "UPDATE parcels SET n = n + 1 WHERE n < 10 RETURNING id, n"
UPDATE_SECOND = "UPDATE parcels SET n = 0 WHERE code = 2"
SWAP_KEYS = (
    """UPDATE parcels SET id = -id WHERE id < 3; UPDATE parcels SET id = id + 3 WHERE id < 0"""
)
UPSERT = "INSERT INTO parcels VALUES ({}, 0) ON CONFLICT (code) DO UPDATE SET n = parcels.n + 1"
MERGE = """MERGE INTO parcels p USING (VALUES (1), (2)) source (n) ON p.code = source.n
    WHEN MATCHED AND p.n > 10 THEN DELETE WHEN MATCHED THEN UPDATE SET n = p.n + 1
    WHEN NOT MATCHED THEN INSERT VALUES (source.n + 10, source.n, 0)"""
# By name: the holder's statements, and the statement that waits for them.
CASES = {
    "update": (ADD_FOUR, UPDATE_LIGHT),
    "condition": (MAKE_HEAVY, UPDATE_LIGHT),
    "deleted_row": (DELETE_PARCEL, UPDATE_LIGHT),
    "changed_primary_key": ("UPDATE parcels SET id = 9 WHERE id = 1", UPDATE_LIGHT),
    "vacated_key": (
        "DELETE FROM parcels WHERE id = 2",
        "UPDATE parcels SET id = id + 1 WHERE n < 3",
    ),
    "merge_into_vacated_key": (
        "DELETE FROM parcels WHERE id = 2",
        """MERGE INTO parcels USING (VALUES (9), (2)) source (number) ON id = number
           WHEN MATCHED THEN UPDATE SET n = 0 WHEN NOT MATCHED THEN INSERT VALUES (11 - number)""",
    ),
    "shifted_keys": (f"{DELETE_PARCEL}; UPDATE parcels SET id = id - 1", UPDATE_SECOND),
    "swapped_keys": (SWAP_KEYS, UPDATE_SECOND),
    "replaced_row": (f"{DELETE_PARCEL}; {INSERT_PARCEL}", UPDATE_LIGHT),
    "lateral_partner": (
        CHANGE_DEPOT,
        """SELECT p.id, p.depot, d.id = p.depot IS NOT FALSE FROM parcels p
           LEFT JOIN LATERAL (SELECT id FROM depots WHERE id = p.depot) d ON true
           ORDER BY 1 FOR UPDATE OF p""",
    ),
    "later_row": ("UPDATE parcels SET n = 7 WHERE id > 1", UPDATE_LIGHT),
    "new_row": (f"{ADD_FOUR}; {INSERT_PARCEL}", UPDATE_LIGHT),
    "index_condition": (CHANGE_DEPOT, "DELETE FROM parcels WHERE depot = 1 RETURNING id"),
    "join": (
        f"{CHANGE_DEPOT}; UPDATE parcels SET n = 9 WHERE id = 2; UPDATE depots SET name = ''",
        "UPDATE parcels SET n = n + length(name) FROM depots d WHERE d.id = depot RETURNING n",
    ),
    "subquery": (
        f"{CHANGE_DEPOT}; UPDATE parcels SET n = 9 WHERE id = 2",
        "UPDATE parcels SET n = -n WHERE EXISTS (SELECT FROM depots WHERE id = depot AND id < 2)",
    ),
    "view": (MAKE_HEAVY, "UPDATE light_parcels SET n = doubled RETURNING *"),
    "partition": ("UPDATE scans SET n = n * 6", "UPDATE scans SET n = -n WHERE n < 10"),
    "merge_update": (ADD_FOUR, MERGE),
    "merge_other_action": (MAKE_HEAVY, MERGE),
    "merge_deleted_row": (DELETE_PARCEL, MERGE),
    "merge_lost_match": ("UPDATE parcels SET code = 9 WHERE id = 1", MERGE),
    "limit": (MAKE_HEAVY, "SELECT id FROM parcels WHERE n < 10 ORDER BY n LIMIT 2 FOR UPDATE"),
    "sort_key": (ADD_FOUR, "SELECT id, n + 1 FROM parcels ORDER BY 2 FOR SHARE"),
    "locked_view": (ADD_FOUR, "SELECT * FROM light_parcels WHERE doubled < 9 FOR UPDATE"),
    "left_join": (
        CHANGE_DEPOT,
        "SELECT n, depot, name FROM parcels p LEFT JOIN depots d ON d.id = depot FOR UPDATE OF p",
    ),
    "duplicate": (INSERT_PARCEL, "INSERT INTO parcels VALUES (5, 5), (6, 4)"),
    "updated_duplicate": (INSERT_PARCEL, "UPDATE parcels SET id = 4 WHERE id = 1"),
    "freed_key": (DELETE_PARCEL, "INSERT INTO parcels VALUES (5, 1)"),
    "do_nothing": (INSERT_PARCEL, "INSERT INTO parcels VALUES (5, 4) ON CONFLICT DO NOTHING"),
    "upsert_new_row": (INSERT_PARCEL, UPSERT.format("5, 4")),
    "upsert_updated_row": (ADD_FOUR, UPSERT.format("5, 1")),
    "upsert_deleted_row": (DELETE_PARCEL, UPSERT.format("5, 1")),
    "deleted_parent": ("DELETE FROM depots WHERE id = 3", INSERT_PARCEL),
    "new_child": (INSERT_PARCEL, "DELETE FROM depots WHERE id = 3"),
    "former_child": (CHANGE_DEPOT, "DELETE FROM depots WHERE id = 1"),
    "updated_child": (ADD_FOUR, "UPDATE depots SET id = 7 WHERE id = 1"),
    "exclusion": ("INSERT INTO slots VALUES ('[4,6)')", "INSERT INTO slots VALUES ('[5,7)')"),
    "freed_range": ("DELETE FROM slots", "INSERT INTO slots VALUES ('[2,4)')"),
}
FORCE_FINAL_RUN = "SET quorate.force_retry = final_run"


@pytest.fixture(scope="module")
def postgres_address():
    with run_postgres() as address:
        yield address


def summarize_outcome(call, waiter):
    outcome = call.result()
    try_execute(waiter, "COMMIT")
    message = outcome.message if outcome.sqlstate == SUCCESS else outcome.message.split("\n")[0]
    return outcome.sqlstate, message, sorted(outcome.rows), waiter.execute(STATE).fetchall()


def run_on_postgres(sessions, address, holder_statement, statement):
    with (
        psycopg.connect(address, autocommit=True) as holder,
        psycopg.connect(address, autocommit=True) as waiter,
    ):
        holder.execute(f"DROP SCHEMA public CASCADE; CREATE SCHEMA public; {SCHEMA}")
        holder.execute(f"{BEGIN}; {holder_statement}")
        query = f"SELECT pg_backend_pid() = ANY (pg_blocking_pids({waiter.info.backend_pid}))"
        call = sessions.submit_call(try_execute, waiter, f"{BEGIN}; {statement}")
        wait_until(lambda: fetch_value(holder, query), "the statement waits for the holder")
        holder.execute("COMMIT")
        return summarize_outcome(call, waiter)


@pytest.mark.parametrize("case", CASES)
def test_final_run_has_outcome_of_postgres(sessions, postgres_address, case):
    holder_statement, statement = CASES[case]
    sessions.create_schema(SCHEMA)
    holder = sessions.begin_block(0, holder_statement)
    waiter = sessions.begin_block(1, FORCE_FINAL_RUN)
    call = sessions.start_blocked_statement(waiter, statement, holder)
    holder.execute("COMMIT")
    expected = run_on_postgres(sessions, postgres_address, holder_statement, statement)
    assert summarize_outcome(call, waiter) == expected


def test_statement_runs_twice_whatever_it_waits_for(sessions):
    """Each row gets another holder while the statement waits for the previous one."""
    sessions.create_schema(
        """CREATE TABLE counters AS SELECT id, 0 AS n FROM generate_series(1, 9) id;
        CREATE SEQUENCE runs;
        CREATE FUNCTION increment_all() RETURNS bigint LANGUAGE plpgsql AS $$
          DECLARE run bigint := nextval('runs');
          BEGIN
            FOR i IN 1..5 LOOP UPDATE counters SET n = n + 1 WHERE id = i; END LOOP;
            RETURN run;
          END $$"""
    )
    update = "UPDATE counters SET n = 10 WHERE id = {}"
    holder, caller = sessions.begin_block(0, update.format(1)), sessions.begin_block(1)
    call = sessions.start_blocked_statement(caller, "SELECT increment_all()", holder)
    for row_id in range(2, 6):
        previous_holder, holder = holder, sessions.begin_block(0, update.format(row_id))
        previous_holder.execute("COMMIT")
        sessions.wait_until_blocked(call, caller, holder)
    holder.execute("COMMIT")
    assert call.result().rows == [(2,)]
    assert fetch_value(caller, "SELECT sum(n) FROM counters") == 55


def test_final_run_requests_rows_together(sessions):
    sessions.create_schema("CREATE TABLE counters AS SELECT generate_series(1, 3000) AS n")
    block = sessions.begin_block(0, f"{FORCE_FINAL_RUN}; UPDATE counters SET n = 0")
    query = "SELECT key_count FROM pg_locks WHERE pid = pg_backend_pid() ORDER BY 1"
    assert block.execute(query).fetchall() == [(952,), (1024,), (1024,)]


@pytest.mark.parametrize("value", ["n + 1", "increment(n)"])
def test_rows_are_locked_in_batches_ahead_of_a_waiter(sessions, value):
    sessions.create_schema(
        """CREATE TABLE counters (id int PRIMARY KEY, n int);
           INSERT INTO counters SELECT generate_series(1, 1500), 0;
           CREATE FUNCTION increment(n int) RETURNS int LANGUAGE plpgsql
           AS 'BEGIN RETURN n + 1; END'"""
    )
    holder = sessions.begin_block(0, "UPDATE counters SET n = 1 WHERE id = 1")
    first, second = sessions.begin_block(1), sessions.begin_block(1)
    first_call = sessions.start_blocked_statement(first, f"UPDATE counters SET n = {value}", holder)
    second_call = sessions.start_blocked_statement(second, "UPDATE counters SET n = n + 1", holder)
    holder.execute("COMMIT")
    assert first_call.result().sqlstate == SUCCESS
    assert fetch_value(first, "SELECT count(*) FROM pg_locks WHERE pid = pg_backend_pid()") < 20
    first.execute("COMMIT")
    assert second_call.result().sqlstate == SUCCESS
    assert fetch_value(second, "SELECT sum(n) FROM counters") == 3001


def test_long_statement_stays_speculative(sessions):
    sessions.create_schema("CREATE TABLE counters AS SELECT generate_series(1, 9000) AS n")
    block = sessions.begin_block(0, "UPDATE counters SET n = 0")
    query = "SELECT key_count FROM pg_locks WHERE pid = pg_backend_pid()"
    assert block.execute(query).fetchall() == [(9000,)]


@pytest.mark.parametrize(
    ("earlier_statement", "statement", "expected_sqlstate"),
    [
        ("SELECT 1", ADD_FOUR, SUCCESS),
        ("SELECT 1", UPDATE_LIGHT, SUCCESS),
        ("SELECT 1", UPSERT.format("9, 1"), SUCCESS),
        ("SELECT 1", "SELECT n FROM parcels FOR UPDATE", SUCCESS),
        ("INSERT INTO scans SELECT 1, id, n FROM parcels", ADD_FOUR, "40001"),
    ],
    ids=["key", "range", "upsert", "row_lock", "stale_copy"],
)
def test_schema_change_follows_recheck(sessions, earlier_statement, statement, expected_sqlstate):
    sessions.create_schema(SCHEMA)
    holder = sessions.begin_block(0, ADD_FOUR)
    waiter = sessions.begin_block(1, f"{earlier_statement}; {FORCE_FINAL_RUN}")
    call = sessions.start_blocked_statement(waiter, statement, holder)
    holder.execute("COMMIT")
    assert call.result().sqlstate == SUCCESS
    assert try_execute(waiter, "TRUNCATE slots; COMMIT").sqlstate == expected_sqlstate


def test_locked_row_is_skipped_after_own_write_of_later_version(sessions):
    sessions.create_schema(
        f"""{SCHEMA}; CREATE FUNCTION ship(i int, old_n int) RETURNS int LANGUAGE sql AS
            'UPDATE parcels SET n = old_n + 10 WHERE id = i;
             UPDATE parcels SET depot = 3 WHERE id = i + 1; SELECT i'"""
    )
    holder = sessions.begin_block(0, "UPDATE parcels SET n = 50 WHERE id = 2")
    waiter = sessions.begin_block(1, FORCE_FINAL_RUN)
    query = "SELECT ship(id, n) FROM (SELECT * FROM parcels ORDER BY id FOR UPDATE) locked"
    call = sessions.start_blocked_statement(waiter, query, holder)
    holder.execute("COMMIT")
    assert call.result().sqlstate == SUCCESS
    assert fetch_value(waiter, "SELECT n FROM parcels WHERE id = 2") == 50


@pytest.mark.parametrize(
    "change", ["ALTER TABLE orders ADD note text", "CREATE INDEX ON orders (n)"]
)
def test_insert_that_reserves_sequence_values_follows_schema_change(sessions, change):
    sessions.create_schema("CREATE TABLE orders (id serial PRIMARY KEY, n int)")
    holder, block = sessions.begin_block(0, change), sessions.begin_block(1)
    call = sessions.start_blocked_statement(block, "INSERT INTO orders (n) VALUES (1)", holder)
    holder.execute("COMMIT")
    assert call.result().sqlstate == SUCCESS
    assert try_execute(block, "COMMIT").sqlstate == SUCCESS


def test_schema_change_waits_for_write_without_rows(sessions):
    sessions.create_schema(SCHEMA)
    block = sessions.begin_block(0, "UPDATE slots SET hours = NULL WHERE false")
    call = sessions.start_blocked_statement(sessions.open_connection(1), "DROP TABLE slots", block)
    assert try_execute(block, "COMMIT").sqlstate == SUCCESS
    assert call.result().sqlstate == SUCCESS


def test_copy_reports_deleted_parent(sessions):
    sessions.create_schema(SCHEMA)
    holder = sessions.begin_block(0, "DELETE FROM depots WHERE id = 3")
    loader = sessions.begin_block(1)

    def copy_parcel():
        with loader.cursor().copy("COPY parcels FROM STDIN") as copy:
            copy.write_row([4, 4, 4, 3])

    call = sessions.submit_call(copy_parcel)
    sessions.wait_until_blocked(call, loader, holder)
    holder.execute("COMMIT")
    with pytest.raises(psycopg.errors.ForeignKeyViolation):
        call.result()


@pytest.mark.known_bug("a statement that cannot run again does not follow a changed primary key")
@pytest.mark.parametrize("change", [pytest.param("n = 0", id="control"), "id = 9"])
def test_row_with_changed_key_is_found_after_irreversible_effect(sessions, change):
    sessions.create_schema(SCHEMA)
    holder = sessions.begin_block(0, f"UPDATE parcels SET {change} WHERE id = 1")
    block = "DO 'BEGIN PERFORM pg_advisory_unlock_all(); DELETE FROM parcels; END'"
    caller = sessions.begin_block(1)
    call = sessions.start_blocked_statement(caller, block, holder)
    holder.execute("COMMIT")
    assert call.result().sqlstate == SUCCESS
    assert caller.execute("TABLE parcels").fetchall() == []


@pytest.mark.parametrize(
    ("moved_id", "expected_sqlstate"), [(1, "40001"), (3, SUCCESS)], ids=["own_row", "other_row"]
)
def test_changed_key_is_not_missed_after_irreversible_effect(sessions, moved_id, expected_sqlstate):
    sessions.create_schema(SCHEMA)
    holder = sessions.begin_block(
        0, f"UPDATE parcels SET id = 9 WHERE id = {moved_id}; DELETE FROM parcels WHERE id = 2"
    )
    block = "DO 'BEGIN PERFORM pg_advisory_unlock_all(); DELETE FROM parcels WHERE id < 3; END'"
    call = sessions.start_blocked_statement(sessions.begin_block(1), block, holder)
    holder.execute("COMMIT")
    assert call.result().sqlstate == expected_sqlstate


def test_moved_row_is_found_after_its_old_key_has_changed_twice(sessions):
    sessions.create_schema(SCHEMA)
    first = sessions.begin_block(0, ADD_FOUR)
    caller = sessions.begin_block(1, "SET quorate.force_retry = final_run")
    call = sessions.start_blocked_statement(caller, "UPDATE parcels SET n = 0", first)
    writer = sessions.open_connection(0)
    writer.execute("UPDATE parcels SET id = 9 WHERE id = 2; UPDATE parcels SET id = 2 WHERE id = 3")
    writer.execute("UPDATE parcels SET n = 7 WHERE id = 2; INSERT INTO parcels VALUES (3, 4, 0)")
    first.execute("COMMIT")
    assert call.result().sqlstate == SUCCESS
    assert caller.execute("SELECT DISTINCT n FROM parcels").fetchall() == [(0,)]


@pytest.mark.parametrize("replayed_id", [pytest.param(64, id="control"), 65])
def test_moved_row_is_found_after_replay_of_other_batch_row(sessions, replayed_id):
    """The 65th changed key logs the whole table, for the later rows too."""
    sessions.create_schema(
        """CREATE TABLE items (id int PRIMARY KEY, code int, n int);
        INSERT INTO items SELECT id, id, 0 FROM generate_series(0, 2000) id"""
    )
    holder = sessions.begin_block(0, "SELECT FROM items WHERE id = 0 FOR UPDATE")
    writer = sessions.begin_block(0, f"UPDATE items SET n = 5 WHERE id = {replayed_id}")
    caller = sessions.begin_block(1)
    routine = "DO 'BEGIN UPDATE items SET n = n + 1 WHERE code IN (0, 500); END'"
    call = sessions.start_blocked_statement(caller, routine, holder)
    batch = sessions.start_blocked_statement(
        sessions.open_connection(0), "UPDATE items SET id = id + 100000 WHERE id > 0", writer
    )
    writer.execute("COMMIT")
    assert batch.result().sqlstate == SUCCESS
    holder.execute("COMMIT")
    assert call.result().sqlstate == SUCCESS
    assert fetch_value(caller, "SELECT n FROM items WHERE code = 500") == 1
