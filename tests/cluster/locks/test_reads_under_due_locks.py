"""A routine sees the previous holder of a lock that its statement has yet to request."""

import pytest
from outcomes import SUCCESS

SCHEMA = """
    CREATE TABLE parcels (id int PRIMARY KEY, trailer int);
    CREATE TABLE trailers (id int PRIMARY KEY, load_count bigint);
    CREATE TABLE loads (parcel int PRIMARY KEY, trailer int);
    INSERT INTO parcels VALUES (1, 2);
    INSERT INTO trailers VALUES (1, 0), (2, 0);
    CREATE FUNCTION count_loads() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
      NEW.load_count := (SELECT count(*) FROM loads WHERE trailer = NEW.id); RETURN NEW; END $$;
    CREATE TRIGGER count_loads BEFORE UPDATE ON trailers
    FOR EACH ROW EXECUTE FUNCTION count_loads();
    CREATE FUNCTION lock_by_upsert() RETURNS bigint LANGUAGE plpgsql AS $$
    DECLARE target int;
    BEGIN
      SELECT trailer INTO target FROM parcels WHERE id = 1 FOR SHARE;
      INSERT INTO trailers VALUES (target, 0)
      ON CONFLICT (id) DO UPDATE SET id = target WHERE false;
      RETURN (SELECT count(*) FROM loads WHERE trailer = target);
    END $$"""
STATEMENTS = {
    "before_trigger": """UPDATE trailers SET load_count = -1
        WHERE id = (SELECT trailer FROM parcels WHERE id = 1 FOR SHARE) RETURNING load_count""",
    "upsert": "SELECT lock_by_upsert()",
}


@pytest.mark.parametrize("is_retried", [True, False], ids=["retried", "control"])
@pytest.mark.parametrize("kind", STATEMENTS)
def test_routine_sees_previous_holder(sessions, kind, is_retried):
    sessions.create_schema(SCHEMA)
    scanner = sessions.begin_block(2, "UPDATE parcels SET trailer = 1")
    holder = sessions.begin_block(1, "SELECT FROM trailers WHERE id = 1 FOR UPDATE")
    waiter = sessions.begin_block(2)
    if is_retried:
        call = sessions.start_blocked_statement(waiter, STATEMENTS[kind], scanner)
        scanner.execute("COMMIT")
        sessions.wait_until_blocked(call, waiter, holder)
    else:
        scanner.execute("COMMIT")
        call = sessions.start_blocked_statement(waiter, STATEMENTS[kind], holder)
    holder.execute("INSERT INTO loads VALUES (1, 1); COMMIT")
    assert (call.result().sqlstate, call.result().rows) == (SUCCESS, [(1,)])
    waiter.execute("COMMIT")


@pytest.mark.parametrize("consistency", ["linearizable", "prefix"])
def test_trigger_of_plain_update_sees_previous_holder(sessions, consistency):
    sessions.create_schema(SCHEMA)
    holder = sessions.begin_block(1, "SELECT FROM trailers WHERE id = 1 FOR UPDATE")
    waiter = sessions.open_connection(2, f"SET quorate.read_consistency = '{consistency}'")
    waiter.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
    update = "UPDATE trailers SET load_count = -1 WHERE id = 1 RETURNING load_count"
    call = sessions.start_blocked_statement(waiter, update, holder)
    holder.execute("INSERT INTO loads VALUES (1, 1); COMMIT")
    assert call.result().rows == [(1,)]


@pytest.mark.parametrize("clause", ["SKIP LOCKED", ""], ids=["skip_locked", "control"])
def test_locking_query_of_routine_sees_previous_holder(sessions, clause):
    sessions.create_schema(
        f"""{SCHEMA}; INSERT INTO loads VALUES (0, 1);
        CREATE FUNCTION claim_loads() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
          PERFORM FROM trailers WHERE id = 1 FOR UPDATE;
          RETURN (SELECT count(*) FROM (SELECT FROM loads FOR UPDATE {clause}) claimed); END $$"""
    )
    holder = sessions.begin_block(1, "SELECT FROM trailers WHERE id = 1 FOR UPDATE")
    call = sessions.start_blocked_statement(sessions.begin_block(2), "SELECT claim_loads()", holder)
    holder.execute("INSERT INTO loads VALUES (1, 1); COMMIT")
    assert call.result().rows == [(2,)]
