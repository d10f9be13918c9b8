"""A query whose temporary file is on a stalled disk blocks no other connection."""

import time
from concurrent.futures import ThreadPoolExecutor, wait

from disk_damage import mount_freezable_disk
from outcomes import try_execute

# Each row of the slow first input changes a counter of the second, and appends to no file.
QUERY = """SELECT count(*) FROM (
    SELECT id FROM (SELECT generate_series(1, 500000) id) numbers
    WHERE id % 100 > 0 OR pg_sleep(0.001) IS NOT NULL
    EXCEPT ALL SELECT generate_series(1, 500000)) difference"""


def test_stalled_disk_blocks_no_other_connection(start_cluster):
    cluster = start_cluster(memory_budget_mib=2000, sql_thread_count=1)
    with ThreadPoolExecutor(2) as executor, mount_freezable_disk(cluster, 0) as freeze_disk:
        reporter = cluster.execute_setup("SET quorate.statement_memory_limit = '4MB'")
        other = cluster.open_connection()
        executor.submit(try_execute, reporter, QUERY)
        time.sleep(3)
        freeze_disk()
        time.sleep(1)
        assert wait([executor.submit(try_execute, other, "SELECT 1")], timeout=6).done
