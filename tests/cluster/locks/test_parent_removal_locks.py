"""No child commits while a READ COMMITTED block holds the lock for the removal of its parent."""

import pytest
from outcomes import start_blocked_statement

BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED"
SCHEMA = """
    DROP TABLE IF EXISTS children, parents;
    CREATE TABLE parents (id int PRIMARY KEY, name text UNIQUE, n int DEFAULT 0);
    CREATE TABLE children (
        parent_id int REFERENCES parents ON DELETE CASCADE DEFERRABLE,
        parent_name text REFERENCES parents (name) ON DELETE CASCADE,
        payload text);
    INSERT INTO parents VALUES (0, 'zero')"""
INSERT_CHILD = "INSERT INTO children VALUES (0)"
UPDATE_PARENT = "UPDATE parents SET n = n + 1 WHERE id = 0"
DELETE_PARENT = "DELETE FROM parents WHERE id = 0"
# The names take 2 MB, and a read-set is compacted at 1 MiB.
INSERT_LONG_NAMES = """
    INSERT INTO parents SELECT id, lpad(id::text, 1000) FROM generate_series(1, 2000) id
    ON CONFLICT (name) DO NOTHING"""
# A commit is staged above 2 MiB.
INSERT_PAYLOAD = """
    INSERT INTO children (payload) SELECT repeat('x', 100000) FROM generate_series(1, 30)"""


def wrap_in_rollback(statements):
    return f"SAVEPOINT s; {statements}; ROLLBACK TO s"


CHILD_TRANSACTIONS = {
    "later_undone_delete": f"{INSERT_CHILD}; {wrap_in_rollback(DELETE_PARENT)}",
    "earlier_undone_update": f"{wrap_in_rollback(UPDATE_PARENT)}; {INSERT_CHILD}",
    "compacted_reads": f"{INSERT_CHILD}; "
    + wrap_in_rollback(f"{UPDATE_PARENT}; {INSERT_LONG_NAMES}"),
    "staged_commit": f"{INSERT_CHILD}; {wrap_in_rollback(UPDATE_PARENT)}; {INSERT_PAYLOAD}",
    "unique_key": f"INSERT INTO children VALUES (NULL, 'zero'); {wrap_in_rollback(DELETE_PARENT)}",
    "own_update": f"{UPDATE_PARENT}; {INSERT_CHILD}; {wrap_in_rollback(DELETE_PARENT)}",
}


@pytest.fixture
def connections(shared_cluster):
    remover, writer = (node.open_connection() for node in shared_cluster.nodes[1:])
    for connection in (remover, writer):
        connection.execute("SET quorate.read_consistency = linearizable")
    remover.execute(f"{SCHEMA}; {INSERT_LONG_NAMES}")
    yield remover, writer
    for connection in (remover, writer):
        connection.rollback()
        connection.close()


def commit_both(remover, writer):
    """Returns the SQLSTATE of the commit of writer, which must wait for that of remover."""
    future = start_blocked_statement(remover, writer, "COMMIT")
    remover.execute("COMMIT")
    return future.result().sqlstate


@pytest.mark.parametrize("level", ["SERIALIZABLE", "REPEATABLE READ"])
@pytest.mark.parametrize("case", CHILD_TRANSACTIONS)
def test_undone_write_of_parent_keeps_its_reference(connections, level, case):
    remover, writer = connections
    remover.execute(f"{BEGIN}; {DELETE_PARENT}")
    writer.execute(f"BEGIN ISOLATION LEVEL {level}; {CHILD_TRANSACTIONS[case]}")

    assert commit_both(remover, writer) == "40001"


def test_many_references_wait_for_parent_whose_primary_key_is_reused(connections):
    remover, writer = connections
    remover.execute(f"""{BEGIN};
        WITH deleted AS (DELETE FROM parents WHERE id = 555 RETURNING id)
        INSERT INTO parents SELECT id, 'other' FROM deleted""")
    writer.execute("BEGIN; INSERT INTO children (parent_name) SELECT name FROM parents")

    assert commit_both(remover, writer) == "40001"


def test_statement_that_leaves_read_committed_keeps_many_references(connections):
    remover, writer = connections
    writer.execute("""CREATE OR REPLACE FUNCTION change_schema() RETURNS text LANGUAGE plpgsql
        AS 'BEGIN CREATE TABLE markers (); RETURN NULL; END'""")
    remover.execute(f"{BEGIN}; DELETE FROM parents WHERE id = 555")
    # The last row changes the schema, and so continues as REPEATABLE READ.
    writer.execute(f"""{BEGIN};
        INSERT INTO children (parent_name, payload)
        SELECT name, CASE id WHEN 2000 THEN change_schema() END FROM parents ORDER BY id""")

    assert commit_both(remover, writer) == "40001"


def test_deferred_check_locks_parent_again_after_rollback(connections):
    remover, writer = connections
    writer.execute(f"{BEGIN}; SET CONSTRAINTS ALL DEFERRED; INSERT INTO children VALUES (-1)")
    remover.execute("INSERT INTO parents VALUES (-1)")
    writer.execute(f"{UPDATE_PARENT}; {wrap_in_rollback('SET CONSTRAINTS ALL IMMEDIATE')}")
    remover.execute(f"{BEGIN}; DELETE FROM parents WHERE id = -1")

    assert commit_both(remover, writer) == "23503"
