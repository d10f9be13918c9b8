"""A block whose lock has ended gets 40001, and takes no lock again."""

from lock_sessions import BEGIN
from outcomes import SUCCESS, fetch_value, try_execute
from wire_client import WireClient, make_bind, make_execute, make_message, make_parse, make_query

SCHEMA = """
    CREATE TABLE trailers (id int PRIMARY KEY, code int UNIQUE, visit_count int DEFAULT 0);
    CREATE TABLE loads (trailer_id int REFERENCES trailers, weight int);
    CREATE INDEX ON loads (trailer_id);
    CREATE TABLE scans (id int);
    INSERT INTO trailers SELECT generate_series(1, 99);"""
# {0} is the case's own key.
LOCKS = {
    "row": "SELECT FROM trailers WHERE id = {0} FOR UPDATE",
    "skipped_rows": "SELECT FROM trailers WHERE id = {0} FOR UPDATE SKIP LOCKED",
    "update": "UPDATE trailers SET visit_count = 1 WHERE id = {0}",
    "deletion": "DELETE FROM trailers WHERE id = {0}",
    "unique_key": "INSERT INTO trailers VALUES (-{0}, {0})",
    "transient_key": "INSERT INTO trailers VALUES (-{0}); DELETE FROM trailers WHERE id = -{0}",
    "parent": "INSERT INTO loads VALUES ({0})",
    "table": "LOCK TABLE scans IN SHARE MODE",
}
NEXT_STATEMENTS = {
    "commit": "COMMIT",
    "query": "TABLE loads",
    "write": "INSERT INTO loads VALUES (NULL)",
    "fetch": "FETCH ALL loaded",
    "routine": "DO $$ DECLARE c refcursor := 'loaded'; BEGIN MOVE c; END $$",
}
LOCK = LOCKS["row"].format(1)


def test_next_statement_fails_although_nothing_has_changed(sessions):
    sessions.create_schema(SCHEMA)
    cases = [(lock, statement) for lock in LOCKS for statement in NEXT_STATEMENTS]
    blocks = {
        case: sessions.begin_block(
            0, f"{LOCKS[case[0]].format(key)}; DECLARE loaded CURSOR FOR TABLE loads"
        )
        for key, case in enumerate(cases, start=1)
    }
    sessions.end_row_locks()

    outcomes = {case: try_execute(blocks[case], NEXT_STATEMENTS[case[1]]) for case in cases}

    assert {case: outcomes[case].sqlstate for case in cases} == dict.fromkeys(cases, "40001")
    assert "A lock of the transaction ended" in outcomes["row", "commit"].message
    assert sessions.fetch_rows("SELECT count(*), sum(visit_count) FROM trailers") == [(99, 0)]
    assert sessions.fetch_rows("TABLE loads") == []


def test_block_without_a_remaining_lock_commits(sessions):
    sessions.create_schema(SCHEMA)
    block = sessions.begin_block(0, f"TABLE loads; SAVEPOINT attempt; {LOCK}; ROLLBACK TO attempt")
    sessions.end_row_locks()
    assert try_execute(block, "INSERT INTO loads VALUES (1); COMMIT").sqlstate == SUCCESS


def test_bound_portal_ends_with_lost_lock(sessions):
    sessions.create_schema(SCHEMA)
    sync = make_message("S")
    with WireClient.open_authenticated(sessions.nodes[0].get_connection_string()) as first:
        first.exchange(make_query(f"{BEGIN}; {LOCK}"))
        first.exchange(make_parse("TABLE loads") + make_bind(portal="loaded") + sync)
        sessions.end_row_locks()
        sessions.begin_block(0, f"{LOCK}; INSERT INTO loads VALUES (1); COMMIT")
        replies = first.exchange(make_execute("loaded") + sync)
    assert "40001" in replies[0], replies


def test_write_that_waits_through_the_loss_overwrites_no_update(sessions):
    sessions.create_schema(SCHEMA + "INSERT INTO loads VALUES (2, 100)")
    first = sessions.begin_block(0, LOCK)
    weight = fetch_value(first, "SELECT weight FROM loads")
    second = sessions.begin_block(1, "SELECT pg_advisory_xact_lock(1)")
    statement = f"""DO $$ BEGIN UPDATE loads SET weight = {weight - 10};
                    PERFORM pg_advisory_xact_lock(1); END $$; COMMIT"""
    write = sessions.start_blocked_statement(first, statement, second)
    sessions.end_row_locks()
    second.execute(f"{LOCK}; UPDATE loads SET weight = weight - 50; COMMIT")
    # After a pause of over two seconds, the node first reports that it has lost its quorum.
    assert write.result().sqlstate in ("40001", "25006")
    assert sessions.fetch_rows("SELECT weight FROM loads") == [(50,)]
