"""The retry of a block that keeps losing on a row shares its implicit lock if it only reads it."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import Cluster, wait_until
from psycopg.errors import SerializationFailure

READ_RATE = "BEGIN; SELECT n FROM rates WHERE id = 1"


@pytest.mark.parametrize(("written_id", "mode"), [(2, "ShareLock"), (1, "ExclusiveLock")])
def test_mode_follows_the_writes(shared_cluster: Cluster, written_id: int, mode: str) -> None:
    node = shared_cluster.nodes[0]
    node.execute_sql("""DROP TABLE IF EXISTS rates; CREATE TABLE rates (id int PRIMARY KEY, n int);
        INSERT INTO rates VALUES (1, 0)""")
    upsert = f"INSERT INTO rates VALUES ({written_id}, 0) ON CONFLICT (id) DO UPDATE SET n = 0"
    with node.open_connection() as loser, node.open_connection() as winner:
        # The retry waits behind an explicit lock for six times the duration of the last attempt.
        for duration_s in (0, 1):
            loser.execute(f"{READ_RATE}; {upsert}")
            winner.execute("UPDATE rates SET n = n + 1 WHERE id = 1")
            with pytest.raises(SerializationFailure):
                loser.execute(f"SELECT pg_sleep({duration_s}); COMMIT")
        winner.execute(f"{READ_RATE} FOR UPDATE")
        with ThreadPoolExecutor(1) as pool:
            retry = pool.submit(loser.execute, READ_RATE)
            query = "SELECT mode FROM pg_locks WHERE cause = 'retry' AND NOT granted"
            modes = wait_until(lambda: winner.execute(query).fetchall(), "the retry waits")
            winner.execute("COMMIT")
            retry.result()
        assert modes == [(mode,)]
        loser.execute(f"UPDATE rates SET n = 0 WHERE id = {written_id}; COMMIT")
