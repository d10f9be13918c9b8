"""A COPY on several threads reports the duplicate key that a COPY on one thread reports."""

import psycopg
import pytest
from outcomes import SUCCESS

EXPIRED = "2000-01-01"
LIVE = "\\N"
LONG_KEY = "k" * 10_000
# The last rows of the input, the SQLSTATE, and the offset of the failing row or the rows added.
CASES = {
    "expired_duplicate_of_early_row": ([("5", "a", EXPIRED)], "23505", 0),
    "expired_duplicate_of_stored_row": ([("stored", "a", EXPIRED)], "23505", 0),
    "expired_duplicate_of_late_row": ([("a", "a", LIVE), ("a", "b", EXPIRED)], "23505", 1),
    "expired_secondary_duplicate": ([("a", "a", LIVE), ("b", "a", EXPIRED)], "23505", 1),
    "duplicate_of_expired_row": (
        [("a", "a", EXPIRED), ("a", "a", EXPIRED), ("a", "a", LIVE), ("b", "b", EXPIRED)],
        SUCCESS,
        1,
    ),
    "only_expired_rows": ([(f"x{key}", f"x{key}", EXPIRED) for key in range(70_000)], SUCCESS, 0),
    "later_long_key": ([("5", "a", LIVE), (LONG_KEY, "b", LIVE)], "23505", 0),
    "long_key_in_duplicate": ([("5", LONG_KEY, LIVE)], "23505", 0),
    "earlier_long_key": ([(LONG_KEY, "b", LIVE), ("5", "a", LIVE)], "54000", None),
}


@pytest.mark.parametrize("level", ["SERIALIZABLE", "READ COMMITTED"])
@pytest.mark.parametrize("row_count", [50_000, 16_384, 100], ids=["bulk", "boundary", "control"])
def test_bulk_copy_reports_duplicate_key(start_cluster, row_count, level):
    cluster = start_cluster(node_count=1, memory_budget_mib=1024, background_thread_count=3)
    connection = cluster.execute_setup(
        "CREATE TABLE events (id text PRIMARY KEY, code text UNIQUE, at timestamptz)"
        " WITH (ttl = '1 day', ttl_column = 'at')",
        "CREATE INDEX ON events (at)",
        "INSERT INTO events VALUES ('stored')",
    )
    first_rows = [(str(key), str(key), LIVE) for key in range(row_count)]
    for name, (last_rows, expected_sqlstate, expected_count) in CASES.items():
        connection.execute(f"BEGIN ISOLATION LEVEL {level}")
        try:
            with connection.cursor().copy("COPY events FROM STDIN") as copy:
                copy.write("".join("\t".join(row) + "\n" for row in first_rows + last_rows))
        except psycopg.Error as error:
            assert error.sqlstate == expected_sqlstate, name
            if expected_count is not None:
                assert f"line {row_count + expected_count + 1}" in error.diag.context, name
        else:
            assert expected_sqlstate == SUCCESS, name
            counts = connection.execute("SELECT count(*), count(at) FROM events").fetchone()
            assert counts == (1 + row_count + expected_count, 0), name
        connection.execute("ROLLBACK")
    for name, (last_rows, expected_sqlstate, _) in CASES.items():
        if expected_sqlstate != SUCCESS:
            with (
                pytest.raises(psycopg.Error) as failure,
                connection.cursor().copy("COPY events FROM STDIN") as copy,
            ):
                copy.write("".join("\t".join(row) + "\n" for row in first_rows + last_rows))
            assert failure.value.sqlstate == expected_sqlstate, f"{name}, outside a block"
