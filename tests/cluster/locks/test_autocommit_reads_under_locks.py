"""An autocommit routine sees its lock's previous holder, also if it began on a current snapshot."""

import pytest
from outcomes import SUCCESS, fetch_value

ADVISORY_LOCK = "SELECT pg_advisory_xact_lock(1)"
ROW_LOCK = "SELECT FROM items FOR UPDATE"
SCHEMA = """
    CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1);
    CREATE TABLE moves (id serial, amount int);"""


def create_function(sessions, lock, body):
    sessions.create_schema(
        f"""{SCHEMA} CREATE FUNCTION run_body() RETURNS bigint LANGUAGE plpgsql
            AS $$ BEGIN {lock.replace("SELECT", "PERFORM")}; {body}; END $$"""
    )


def open_caller(sessions, consistency, level="read committed"):
    caller = sessions.open_connection(0, f"SET default_transaction_isolation = '{level}'")
    caller.execute(f"SET quorate.read_consistency = '{consistency}'")
    return caller


@pytest.mark.parametrize("level", ["read committed", "serializable"])
@pytest.mark.parametrize("ending", ["RETURN sum(amount)", "RETURN 10 / count(*)"])
def test_answer_without_write_follows_holder(sessions, ending, level):
    create_function(sessions, ROW_LOCK, f"{ending} FROM moves")
    holder = sessions.begin_block(1, f"{ROW_LOCK}; INSERT INTO moves (amount) VALUES (10)")
    caller = open_caller(sessions, "linearizable", level)
    call = sessions.start_blocked_statement(caller, "SELECT run_body()", holder)
    holder.execute("COMMIT")
    assert call.result().rows == [(10,)], call.result()


def test_call_keeps_its_turn(sessions):
    create_function(sessions, ROW_LOCK, "RETURN sum(amount) FROM moves")
    holder = sessions.begin_block(1, f"{ROW_LOCK}; INSERT INTO moves (amount) VALUES (1)")
    caller = open_caller(sessions, "prefix")
    caller.execute("SET lock_timeout = '10s'")
    call = sessions.start_blocked_statement(caller, "SELECT run_body()", holder)
    later_lock = sessions.start_blocked_statement(sessions.begin_block(1), ROW_LOCK, holder)
    holder.execute("COMMIT")
    assert call.result().rows == [(1,)], call.result()
    assert later_lock.result().sqlstate == SUCCESS


@pytest.mark.parametrize("level", ["read committed", "serializable"])
def test_setval_follows_every_earlier_holder(sessions, level):
    create_function(
        sessions, ADVISORY_LOCK, "RETURN setval('moves_id_seq', (SELECT max(id) FROM moves))"
    )
    holder = sessions.begin_block(1, f"{ADVISORY_LOCK}; INSERT INTO moves VALUES (100)")
    caller = open_caller(sessions, "prefix", level)
    call = sessions.start_blocked_statement(caller, "SELECT run_body()", holder)
    importer = sessions.begin_block(1)
    later_import = sessions.start_blocked_statement(
        importer,
        f"""{ADVISORY_LOCK}; INSERT INTO moves VALUES (200);
            SELECT setval('moves_id_seq', 200); COMMIT""",
        holder,
    )
    holder.execute("COMMIT")
    assert (call.result().sqlstate, later_import.result().sqlstate) == (SUCCESS, SUCCESS)
    assert fetch_value(caller, "SELECT nextval('moves_id_seq')") == 201


@pytest.mark.parametrize(
    "change",
    [
        "ALTER TABLE moves RENAME TO old_moves; ALTER TABLE items RENAME TO moves",
        "TRUNCATE moves; INSERT INTO moves VALUES (1)",
    ],
    ids=["rename", "truncate"],
)
def test_query_follows_schema_change_of_holder(sessions, change):
    create_function(sessions, ADVISORY_LOCK, "RETURN count(*) FROM moves")
    sessions.open_connection(1, "INSERT INTO moves VALUES (1), (2)")
    holder = sessions.begin_block(1, f"{ADVISORY_LOCK}; {change}")
    caller = open_caller(sessions, "linearizable")
    call = sessions.start_blocked_statement(caller, "SELECT run_body()", holder)
    holder.execute("COMMIT")
    assert call.result().rows == [(1,)], call.result()
