"""ROLLBACK TO discards the conflict of a statement that has read many keys."""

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
