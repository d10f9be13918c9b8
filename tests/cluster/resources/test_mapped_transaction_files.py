"""The resident memory of a node, mapped files included, beside a transaction that exceeds it."""

import re
from pathlib import Path

import pytest

MEMORY_BUDGET_MIB = 256


@pytest.mark.known_bug("only the kernel evicts the pages of a mapped file", strict=False)
def test_resident_memory_stays_within_budget_during_large_transaction(start_cluster):
    cluster = start_cluster(node_count=1, memory_budget_mib=MEMORY_BUDGET_MIB)
    connection = cluster.execute_setup("CREATE TABLE t (id int PRIMARY KEY, body text)")
    connection.execute("BEGIN")
    connection.execute(
        "INSERT INTO t SELECT g, repeat(md5(g::text), 100) FROM generate_series(1, 90000) g"
    )
    assert connection.execute("SELECT count(md5(body)) FROM t").fetchone() == (90000,)

    status = Path(f"/proc/{cluster.get_pid(0)}/status").read_text()

    assert int(re.search(r"VmHWM:\s+(\d+)", status)[1]) <= MEMORY_BUDGET_MIB * 1024
