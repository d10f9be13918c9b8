"""A block with a cursor and a free lock commits while the cursor's tables change."""

import pytest
from outcomes import SUCCESS, try_execute

QUERIES = {
    "index": "SELECT n FROM jobs WHERE depot BETWEEN 1 AND 300 ORDER BY depot",
    "join": "SELECT d.n FROM jobs JOIN depots d ON d.id = depot WHERE jobs.id <= 300",
}


def run_attempts(start_cluster, modes, query):
    """Returns the SQLSTATE of each COMMIT, after checking that the cursor kept its rows."""
    cluster = start_cluster(node_count=1)
    writer = cluster.execute_setup(
        "CREATE TABLE jobs (id int PRIMARY KEY, depot int, n int); CREATE INDEX ON jobs (depot)",
        "CREATE TABLE depots (id int PRIMARY KEY, n int)",
        "INSERT INTO jobs SELECT g, g, 0 FROM generate_series(1, 3000) g",
        "INSERT INTO depots SELECT g, 0 FROM generate_series(1, 3000) g",
    )
    reader = cluster.open_connection()
    sqlstates = []
    for change_count in range(10):
        reader.execute(f"BEGIN {modes}; DECLARE c CURSOR FOR {query}")
        writer.execute("UPDATE jobs SET n = n + 1 WHERE id = 290")
        writer.execute("UPDATE depots SET n = n + 1 WHERE id = 290")
        reader.execute("SELECT pg_advisory_xact_lock(1)")
        total = sum(row[0] for _ in range(30) for row in reader.execute("FETCH 10 c"))
        assert total == change_count
        sqlstates.append(try_execute(reader, "COMMIT").sqlstate)
    return sqlstates


@pytest.mark.parametrize("level", ["SERIALIZABLE", "REPEATABLE READ", "READ COMMITTED"])
@pytest.mark.parametrize("name", QUERIES)
def test_read_only_block_commits_after_several_fetches(start_cluster, name, level):
    modes = f"ISOLATION LEVEL {level} READ ONLY"
    assert set(run_attempts(start_cluster, modes, QUERIES[name])) == {SUCCESS}


def test_block_without_writes_commits_after_several_fetches(start_cluster):
    assert SUCCESS in run_attempts(start_cluster, "READ WRITE", QUERIES["index"])
