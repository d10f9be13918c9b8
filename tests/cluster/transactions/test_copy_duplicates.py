"""A COPY on several threads reports the duplicate key that a COPY on one thread reports."""

import psycopg
import pytest


@pytest.mark.known_bug(
    "the background threads omit or reorder the check for duplicates", strict=False
)
@pytest.mark.parametrize("row_count", [50_000, 100], ids=["bulk", "control"])
@pytest.mark.parametrize(
    "last_lines",
    ["5\t2000-01-01\n", f"5\t\\N\n{'k' * 10_000}\t\\N\n"],
    ids=["expired_duplicate", "later_long_key"],
)
def test_bulk_copy_reports_duplicate_key(start_cluster, last_lines, row_count):
    cluster = start_cluster(node_count=1, memory_budget_mib=1024, background_thread_count=3)
    connection = cluster.execute_setup(
        "CREATE TABLE events (id text PRIMARY KEY, at timestamptz)"
        " WITH (ttl = '1 day', ttl_column = 'at')"
    )
    with (
        pytest.raises(psycopg.errors.UniqueViolation),
        connection.cursor().copy("COPY events FROM STDIN") as copy,
    ):
        copy.write("".join(f"{row_id}\t\\N\n" for row_id in range(row_count)) + last_lines)
