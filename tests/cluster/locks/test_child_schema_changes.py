"""A change of a referencing table aborts no block that has only written the referenced one."""

import pytest
from outcomes import try_execute

SCHEMA = """
    CREATE TABLE depots (id int PRIMARY KEY); INSERT INTO depots VALUES (1);
    CREATE TABLE orders (id int PRIMARY KEY, depot int REFERENCES depots, n int);
    INSERT INTO orders VALUES (1, 1, 0);
    CREATE TABLE lines (order_id int REFERENCES orders ON UPDATE CASCADE)"""


@pytest.mark.parametrize(
    "write",
    [
        "INSERT INTO orders VALUES (2, 1)",
        "UPDATE orders SET n = 1",
        "INSERT INTO orders VALUES (1) ON CONFLICT (id) DO UPDATE SET n = 1",
    ],
    ids=["insert", "update", "upsert"],
)
@pytest.mark.parametrize(
    "change",
    ["CREATE INDEX ON lines (order_id)", "ALTER TABLE lines ADD note text"],
    ids=["index", "column"],
)
def test_block_that_keeps_its_keys_commits(sessions, write, change):
    sessions.create_schema(SCHEMA)
    block = sessions.begin_block(0, write)
    sessions.open_connection(1, change)
    assert try_execute(block, "COMMIT").message == "COMMIT"


@pytest.mark.known_bug("a write that may remove a key takes no lock on the referencing tables")
@pytest.mark.parametrize("table", [pytest.param("other", id="control"), "lines"])
def test_block_that_deletes_parent_commits(sessions, table):
    sessions.create_schema(f"{SCHEMA}; CREATE TABLE other ()")
    block = sessions.begin_block(0, "DELETE FROM orders")
    admin = sessions.open_connection(1, "SET lock_timeout = '100ms'")
    try_execute(admin, f"ALTER TABLE {table} ADD note text")
    assert try_execute(block, "COMMIT").message == "COMMIT"
