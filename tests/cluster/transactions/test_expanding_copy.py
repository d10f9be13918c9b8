"""A COPY fits the memory budget even if its rows and index entries far exceed its input."""

import psycopg
import pytest
from outcomes import fetch_value

# The first 16,384 rows are inserted one by one, and a chunk has up to 65,536.
ROW_COUNT = 82_000
DEFINITIONS = {
    "padding": ["CREATE TABLE records (id int UNIQUE, remark char(4000))"],
    "indexes": [
        "CREATE TABLE records (id int PRIMARY KEY, remark char(100))",
        *["CREATE INDEX ON records (remark, id)"] * 30,
    ],
}


def copy_ids(connection, ids):
    with connection.cursor().copy("COPY records FROM STDIN") as copy:
        copy.write("".join(f"{row_id}\tok\n" for row_id in ids))


@pytest.mark.parametrize("cause", DEFINITIONS)
def test_copy_of_short_lines_fits_memory(start_cluster, cause):
    cluster = start_cluster(node_count=1, memory_budget_mib=256)
    connection = cluster.execute_setup(*DEFINITIONS[cause])
    for last_id, error in [(7, "duplicate key"), ("x", "invalid input")]:
        with pytest.raises(psycopg.Error, match=rf"(?s){error}.*line 25001\b"):
            copy_ids(connection, [*range(25_000), last_id])

    copy_ids(connection, range(ROW_COUNT))

    assert fetch_value(connection, "SELECT count(DISTINCT id) FROM records") == ROW_COUNT
    assert fetch_value(connection, "SELECT count(*) FROM records WHERE remark = 'ok'") == ROW_COUNT
