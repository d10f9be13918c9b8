"""A cursor WITH HOLD is fetched without a transaction, also after a read-only one."""

import pytest

DECLARE = "DECLARE c CURSOR WITH HOLD FOR SELECT generate_series(1, 3)"
STATEMENTS = {
    "read_only_block": ["BEGIN READ ONLY", DECLARE, "COMMIT"],
    "read_only_default": ["SET default_transaction_read_only = on", DECLARE],
    "later_read_only_block": [DECLARE, "BEGIN READ ONLY", "SELECT 1", "COMMIT"],
    "control": ["BEGIN", DECLARE, "COMMIT"],
}


@pytest.mark.parametrize("name", STATEMENTS)
def test_held_cursor_is_fetched_after_read_only_transaction(start_cluster, name):
    reader = start_cluster(node_count=1).execute_setup(*STATEMENTS[name])

    assert reader.execute("FETCH 2 c").fetchall() == [(1,), (2,)]
