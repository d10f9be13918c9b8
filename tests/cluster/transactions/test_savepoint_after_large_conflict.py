"""ROLLBACK TO discards the conflict of a statement that has read or written many keys."""

import pytest
from outcomes import SUCCESS, try_execute


@pytest.mark.known_bug("merged reads cannot be attributed to the failed statement")
@pytest.mark.parametrize("key_count", [pytest.param(10, id="control"), 8000])
def test_savepoint_recovers_from_conflict_of_large_read(sessions, key_count):
    sessions.create_schema(
        """CREATE TABLE routes (id int PRIMARY KEY, n int);
        INSERT INTO routes VALUES (1, 0), (2, 0);
        CREATE TABLE labels (id text PRIMARY KEY)"""
    )
    block = sessions.open_connection(
        0, "BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE routes SET n = 1 WHERE id = 2"
    )
    sessions.open_connection(0, "UPDATE routes SET n = 5 WHERE id = 1")
    block.execute("SAVEPOINT attempt")
    update = f"""UPDATE routes SET n = n + (
        SELECT count((SELECT id FROM labels WHERE id = repeat(md5(i::text), 8)))
        FROM generate_series(1, {key_count}) i) WHERE id IN (1, 99)"""
    assert try_execute(block, update).sqlstate == "40001"
    block.execute("ROLLBACK TO attempt")
    assert try_execute(block, "COMMIT").sqlstate == SUCCESS


@pytest.mark.known_bug("keys in temporary files stay certified after their writes are undone")
@pytest.mark.parametrize("memory_budget_mib", [pytest.param(4096, id="control"), 256])
def test_savepoint_recovers_from_conflict_of_spilled_write(start_cluster, memory_budget_mib):
    cluster = start_cluster(node_count=1, memory_budget_mib=memory_budget_mib)
    other = cluster.execute_setup(
        "CREATE TABLE routes (id int PRIMARY KEY, n int); INSERT INTO routes VALUES (1, 0), (2, 0)",
        "CREATE TABLE labels (id text PRIMARY KEY)",
    )
    block = cluster.execute_setup(
        "BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE routes SET n = 1 WHERE id = 2"
    )
    other.execute("UPDATE routes SET n = 5 WHERE id = 1")
    block.execute("SAVEPOINT attempt")
    # The missing route 99 validates the reads after all the writes.
    update = """DO $$ BEGIN
        UPDATE routes SET n = n + 1 WHERE id = 1;
        INSERT INTO labels SELECT repeat(md5(i::text), 8) FROM generate_series(1, 100000) i;
        UPDATE routes SET n = 1 WHERE id = 99;
    END $$"""
    assert try_execute(block, update).sqlstate == "40001"
    block.execute("ROLLBACK TO attempt")
    assert try_execute(block, "COMMIT").sqlstate == SUCCESS
