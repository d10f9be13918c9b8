"""A READ COMMITTED block whose lock has ended must not overwrite another commit."""

import pytest
from outcomes import try_execute

UPDATE = "UPDATE counters SET n = n + 1 WHERE id = 1"


@pytest.mark.parametrize("case", ["publication", "notification", "control"])
def test_block_loses_no_update_after_its_lock_has_ended(sessions, case):
    sessions.create_schema(
        "CREATE TABLE counters (id int PRIMARY KEY, n int); INSERT INTO counters VALUES (1, 0);"
        + "CREATE PUBLICATION changes FOR TABLE counters" * (case == "publication")
    )
    block = sessions.begin_block(
        0, UPDATE + " RETURNING pg_notify('c', '')" * (case == "notification")
    )
    sessions.end_row_locks()
    sessions.open_connection(1, UPDATE)
    assert try_execute(block, "COMMIT").sqlstate == "40001"
    assert sessions.fetch_rows("SELECT n FROM counters") == [(1,)]
