"""A read is validated after a lost lock and for a migration, even if its write is undone."""

import pytest
from lock_sessions import BEGIN
from outcomes import SUCCESS, fetch_value, try_execute

SCHEMA = """
    CREATE TABLE guards (id int PRIMARY KEY);
    CREATE TABLE balances (id int PRIMARY KEY, amount int);
    INSERT INTO guards VALUES (1);
    INSERT INTO balances VALUES (1, 100);
    CREATE FUNCTION try_charge() RETURNS int LANGUAGE plpgsql AS $$
    DECLARE old_amount int := (SELECT amount FROM balances WHERE id = 1);
    BEGIN UPDATE balances SET amount = amount - 500 WHERE id = 1; RETURN old_amount; END $$"""
LOCK = "SELECT FROM guards WHERE id = 1 FOR UPDATE"
READS = {
    "update": "UPDATE balances SET amount = amount - 500 WHERE id = 1 RETURNING amount + 500",
    "delete": "DELETE FROM balances WHERE id = 1 RETURNING amount",
    "function": "SELECT try_charge()",
    "control_query": "SELECT amount FROM balances WHERE id = 1",
}


@pytest.mark.parametrize("read", READS)
def test_undone_write_keeps_its_read(sessions, read):
    sessions.create_schema(SCHEMA)
    first = sessions.begin_block(0, f"{LOCK}; SAVEPOINT attempt")
    amount = fetch_value(first, READS[read])
    first.execute("ROLLBACK TO attempt")
    sessions.end_row_locks()
    sessions.open_connection(
        1, f"{BEGIN}; {LOCK}; UPDATE balances SET amount = amount + 50; COMMIT"
    )
    outcome = try_execute(first, f"UPDATE balances SET amount = {amount - 10} WHERE id = 1; COMMIT")
    expected_amount = 140 if outcome.sqlstate == SUCCESS else 150
    assert sessions.fetch_rows("SELECT amount FROM balances") == [(expected_amount,)], outcome


@pytest.mark.parametrize("read", READS)
def test_migration_certifies_read_of_undone_write(sessions, read):
    sessions.create_schema(SCHEMA)
    migration = sessions.begin_block(0, f"SAVEPOINT attempt; {READS[read]}; ROLLBACK TO attempt")
    sessions.open_connection(0, "UPDATE balances SET amount = amount + 50")
    assert try_execute(migration, "TABLE guards; DROP TABLE balances; COMMIT").sqlstate == "40001"
