"""A timeout ends a schema change that waits for another session's write lock."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from outcomes import poll_until, try_execute


@pytest.mark.parametrize(
    ("ttl_action", "setting"),
    [
        pytest.param("SET (ttl = '1 day')", "statement_timeout", id="statement_timeout"),
        pytest.param("SET (ttl = '1 day')", "lock_timeout", id="lock_timeout"),
        pytest.param("RESET (ttl)", "statement_timeout", id="control"),
    ],
)
def test_timeout_ends_schema_change_behind_write_lock(start_cluster, ttl_action, setting):
    cluster = start_cluster(node_count=1)
    holder = cluster.execute_setup(
        "CREATE TABLE parcels (id int PRIMARY KEY, weight int)",
        "INSERT INTO parcels VALUES (1, 1), (2, 2), (3, 3)",
        f"ALTER TABLE parcels {ttl_action}",
        "ALTER TABLE parcels DROP CONSTRAINT parcels_pkey, ADD PRIMARY KEY (id)",
        "BEGIN ISOLATION LEVEL READ COMMITTED",
        "UPDATE parcels SET weight = weight + 1 WHERE id = 1",
    )
    migrator = cluster.execute_setup(f"SET {setting} = '2s'")
    with ThreadPoolExecutor(1) as executor:
        change = "ALTER TABLE parcels ADD CHECK (weight > 0)"
        outcome = executor.submit(try_execute, migrator, change)
        is_answered = poll_until(outcome.done, 15)
        holder.execute("ROLLBACK")
    assert is_answered, outcome.result()
