"""ROLLBACK TO recovers from a statement that exceeded a limit on the transaction's writes."""

import pytest
from outcomes import try_execute

LOAD = "INSERT INTO {} SELECT id, repeat('x', 100000) FROM generate_series(1, {}) id"


@pytest.mark.parametrize(
    ("other_row_count", "row_count", "sqlstate"),
    [(600, 600, "53200"), (0, 11_000, "54000")],
    ids=["write_memory", "write_set_size"],
)
def test_savepoint_recovers_from_write_limit(start_cluster, other_row_count, row_count, sqlstate):
    cluster = start_cluster(node_count=1, memory_budget_mib=256)
    connection = cluster.execute_setup(
        "CREATE TABLE parcels (id int PRIMARY KEY, label text)",
        "CREATE TABLE scans (id int PRIMARY KEY, label text)",
        "BEGIN; INSERT INTO parcels VALUES (0); SAVEPOINT batch",
    )
    other = cluster.execute_setup("BEGIN", LOAD.format("scans", other_row_count))
    assert try_execute(connection, LOAD.format("parcels", row_count)).sqlstate == sqlstate
    other.execute("ROLLBACK")

    connection.execute("ROLLBACK TO batch")
    connection.execute("INSERT INTO parcels VALUES (1)")

    assert connection.execute("COMMIT").statusmessage == "COMMIT"
    assert other.execute("TABLE parcels ORDER BY id").fetchall() == [(0, None), (1, None)]
