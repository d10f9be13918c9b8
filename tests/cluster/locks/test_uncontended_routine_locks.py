"""The validation of reads under locks gives no 40001 to a routine whose locks nobody else holds."""

import pytest
from outcomes import SUCCESS, try_execute

SCHEMA = """
    CREATE TABLE trailers (id int PRIMARY KEY, visit_count int);
    CREATE TABLE scans (id serial PRIMARY KEY, note text);
    CREATE TABLE totals (amount int);
    CREATE SEQUENCE turns;
    INSERT INTO trailers SELECT generate_series(1, 200), 0;
    INSERT INTO totals VALUES (0);"""
OPEN = "OPEN found_rows FOR SELECT id FROM trailers; FETCH found_rows INTO number"
CLOSINGS = pytest.mark.parametrize("closing", ["NULL", "CLOSE found_rows"], ids=["open", "control"])


def define_function(body, result_type="text"):
    return f"""CREATE FUNCTION run_body() RETURNS {result_type} LANGUAGE plpgsql
               AS $$ DECLARE found_rows refcursor; number int; BEGIN {body}; END $$;"""


@CLOSINGS
def test_copy_with_trigger_that_leaves_cursor_open(sessions, closing):
    sessions.create_schema(
        SCHEMA
        + define_function(f"{OPEN}; {closing}; RETURN NEW", "trigger")
        + "CREATE TRIGGER run_body AFTER INSERT ON scans FOR EACH ROW EXECUTE FUNCTION run_body()"
    )
    with sessions.begin_block(0).cursor().copy("COPY scans (note) FROM STDIN") as copy:
        copy.write("a\nb\n")


@CLOSINGS
@pytest.mark.parametrize(
    "ending",
    ["PERFORM pg_advisory_unlock(1); RETURN ''", "RETURN repeat('x', 200000)"],
    ids=["unlock", "large_result"],
)
def test_only_session_opens_cursor_under_lock(sessions, closing, ending):
    body = f"PERFORM pg_advisory_lock(1); {OPEN}; {closing}; {ending}"
    sessions.create_schema(SCHEMA + define_function(body))
    assert try_execute(sessions.begin_block(0), "SELECT run_body()").sqlstate == SUCCESS


NEW_SCAN = "INSERT INTO scans DEFAULT VALUES RETURNING id INTO number"
LOCKS = {
    "own_row": f"{NEW_SCAN}; PERFORM FROM scans WHERE id = number FOR UPDATE",
    "advisory": f"{NEW_SCAN}; PERFORM pg_advisory_xact_lock(number)",
    "sharded_counter": "number := nextval('turns');"
    " UPDATE trailers SET visit_count = visit_count + 1 WHERE id = number",
    "released": "BEGIN PERFORM FROM trailers WHERE id = 1 FOR UPDATE; RAISE 'undo';"
    " EXCEPTION WHEN raise_exception THEN END",
    "control": "PERFORM FROM trailers WHERE id = 1 FOR UPDATE",
}


@pytest.mark.parametrize(
    "pause",
    ["EXECUTE 'SELECT pg_sleep(0.1)'", "PERFORM pg_sleep(0.1)"],
    ids=["shared_snapshot", "statement_snapshots"],
)
@pytest.mark.parametrize("kind", LOCKS)
def test_uncontended_lock_before_read_of_busy_row(sessions, kind, pause):
    body = f"{LOCKS[kind]}; PERFORM FROM totals; {pause}; RETURN ''"
    sessions.create_schema(SCHEMA + define_function(body))
    writer = sessions.open_connection(1)
    call = sessions.submit_call(try_execute, sessions.begin_block(0), "SELECT run_body()")
    while not call.done():
        writer.execute("UPDATE totals SET amount = amount + 1")
    assert call.result().sqlstate == SUCCESS


@pytest.mark.parametrize("is_changed", [True, False], ids=["changed", "control"])
@pytest.mark.parametrize("is_called_by_write", [True, False], ids=["write", "query"])
def test_cursor_of_statement_that_cannot_run_again(sessions, is_called_by_write, is_changed):
    body = """PERFORM pg_advisory_xact_lock(1); PERFORM pg_advisory_unlock_all();
              found_rows := 'listed'; OPEN found_rows FOR SELECT count(*) FROM totals; RETURN ''"""
    sessions.create_schema(SCHEMA + define_function(body))
    holder = sessions.begin_block(1, "SELECT pg_advisory_xact_lock(1)")
    waiter = sessions.begin_block(0)
    insert = "INSERT INTO trailers VALUES (0, length(run_body()))"
    statement = insert if is_called_by_write else "SELECT run_body()"
    call = sessions.start_blocked_statement(waiter, statement, holder)
    holder.execute(f"INSERT INTO {'totals' if is_changed else 'scans'} VALUES (1); COMMIT")
    assert call.result().sqlstate == SUCCESS
    assert try_execute(waiter, "FETCH listed").rows == [(2 if is_changed else 1,)]
