"""A commit that meets two holders in turn waits only for conflicting locks on its own rows."""

import pytest
from outcomes import SUCCESS, try_execute

SCHEMA = """
    CREATE TABLE items (id int PRIMARY KEY, n int);
    INSERT INTO items SELECT generate_series(0, 24000), 0;
    CREATE TABLE orders (item int REFERENCES items)"""
LOCK_ITEM = "SELECT FROM items WHERE id = {} FOR UPDATE"
UPSERT = "INSERT INTO items SELECT {}, 0 ON CONFLICT (id) DO UPDATE SET n = 1 WHERE {}"
EVEN_KEYS = "generate_series(0, 24000, 2)"


def start_second_wait(sessions, statements):
    """Returns the future Outcome of `statements`, and the holder of item 40, which it waits for."""
    first_holder = sessions.begin_block(0, LOCK_ITEM.format(20))
    caller = sessions.open_connection(1)
    call = sessions.start_blocked_statement(caller, f"BEGIN; {statements}; COMMIT", first_holder)
    second_holder = sessions.begin_block(0, LOCK_ITEM.format(40))
    first_holder.execute("COMMIT")
    sessions.wait_until_blocked(call, caller, second_holder)
    return call, second_holder


@pytest.mark.parametrize(
    "write",
    ["UPDATE items SET n = 1 WHERE id = 1", UPSERT.format(1, "false")],
    ids=["updated", "unchanged"],
)
def test_deletion_does_not_wait_for_key_share_on_other_row(sessions, write):
    sessions.create_schema(SCHEMA)
    sessions.begin_block(0, "INSERT INTO orders VALUES (1)")
    call, holder = start_second_wait(sessions, f"{write}; DELETE FROM items WHERE id IN (20, 40)")
    holder.execute("COMMIT")
    assert call.result().sqlstate == SUCCESS


@pytest.mark.parametrize(
    "write",
    [
        UPSERT.format(EVEN_KEYS, "items.id = 0"),
        UPSERT.format(EVEN_KEYS, "true"),
        f"INSERT INTO orders SELECT {EVEN_KEYS}",
    ],
    ids=["unchanged", "updated", "referenced"],
)
def test_idle_holder_does_not_block_rows_between_those_of_commit(sessions, write):
    sessions.create_schema(SCHEMA)
    call, holder = start_second_wait(sessions, write)
    block = sessions.begin_block(0, "SET LOCAL statement_timeout = '30s'")
    assert try_execute(block, f"{LOCK_ITEM.format(301)}; COMMIT").sqlstate == SUCCESS
    assert not call.done()
    holder.execute("COMMIT")
    assert call.result().sqlstate == SUCCESS
