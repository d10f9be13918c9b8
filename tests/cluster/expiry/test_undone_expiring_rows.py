"""A block that outlasts a table's ttl commits, if it leaves no expired row in that table."""

import pytest
from outcomes import SUCCESS, try_execute

STATEMENTS = {
    "rolled_back": ["SAVEPOINT a", "INSERT INTO leases VALUES (1)", "ROLLBACK TO a", "{sleep}"],
    "deleted": ["INSERT INTO leases VALUES (1)", "DELETE FROM leases WHERE id = 1", "{sleep}"],
}


@pytest.mark.parametrize("ttl", ["2 s", "1 hour"], ids=["shorter_than_block", "control"])
@pytest.mark.parametrize("case", STATEMENTS)
def test_block_commits_after_undoing_its_expiring_row(start_cluster, case, ttl):
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(
        f"CREATE TABLE leases (id int PRIMARY KEY) WITH (ttl = '{ttl}')",
        "CREATE TABLE parcels (id int)",
    )
    connection.execute("BEGIN")
    for statement in STATEMENTS[case]:
        connection.execute(statement.format(sleep="SELECT pg_sleep(3.5)"))
    connection.execute("INSERT INTO parcels VALUES (1)")
    outcome = try_execute(connection, "COMMIT")
    assert outcome.sqlstate == SUCCESS, outcome


@pytest.mark.parametrize(
    "statements",
    [
        "INSERT INTO leases VALUES (1), (2); DELETE FROM leases WHERE id = 1",
        "INSERT INTO leases VALUES (1); SAVEPOINT a; DELETE FROM leases; ROLLBACK TO a",
        "INSERT INTO leases VALUES (1); SAVEPOINT a; TRUNCATE leases; ROLLBACK TO a",
        "INSERT INTO leases VALUES (1); TRUNCATE leases; INSERT INTO leases VALUES (2)",
        "CREATE INDEX extra ON leases (id); INSERT INTO leases VALUES (1); DROP INDEX extra",
        "INSERT INTO leases VALUES (1); ALTER TABLE leases ALTER id TYPE text",
    ],
    ids=["other_row", "restored_row", "undone_truncate", "later_row", "dropped_index", "rewrite"],
)
def test_block_fails_if_an_expired_row_remains(start_cluster, statements):
    connection = start_cluster(node_count=1).execute_setup(
        "CREATE TABLE leases (id int PRIMARY KEY) WITH (ttl = '2 s')",
        f"BEGIN; {statements}; SELECT pg_sleep(3.5)",
    )
    assert try_execute(connection, "COMMIT").sqlstate == "40001"


@pytest.mark.parametrize(
    "removal",
    ["TRUNCATE leases", "DROP TABLE leases", "DELETE FROM leases"],
    ids=["truncate", "drop", "control"],
)
def test_block_commits_after_discarding_its_expiring_row(start_cluster, removal):
    connection = start_cluster(node_count=1).execute_setup(
        "CREATE TABLE leases (id int PRIMARY KEY) WITH (ttl = '2 s')",
        f"BEGIN; INSERT INTO leases VALUES (1); {removal}; SELECT pg_sleep(3.5)",
    )
    assert try_execute(connection, "COMMIT").sqlstate == SUCCESS
