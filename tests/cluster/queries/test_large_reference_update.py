"""A large UPDATE of a self-referencing column must fit in memory_budget."""

import pytest
from outcomes import SUCCESS, try_execute

ROW_COUNT = 1_600_000
BATCH_SIZE = 200_000


@pytest.mark.parametrize("parent", ["parcels", "pallets"], ids=["self_reference", "control"])
def test_large_update_of_reference(start_cluster, parent):
    cluster = start_cluster(node_count=1, memory_budget_mib=256)
    connection = cluster.execute_setup(
        "CREATE TABLE pallets (id bigint PRIMARY KEY)",
        "INSERT INTO pallets SELECT generate_series(0, 9)",
        f"CREATE TABLE parcels (id bigint PRIMARY KEY, parent_id bigint REFERENCES {parent})",
    )
    for first_id in range(0, ROW_COUNT, BATCH_SIZE):
        last_id = first_id + BATCH_SIZE - 1
        connection.execute(f"INSERT INTO parcels SELECT generate_series({first_id}, {last_id})")
    outcome = try_execute(connection, "UPDATE parcels SET parent_id = id % 10")
    assert outcome.sqlstate == SUCCESS, outcome.message


@pytest.mark.parametrize("key_assignment", ["id = id,", ""], ids=["assigned_key", "control"])
def test_large_update_that_assigns_unchanged_key(start_cluster, key_assignment):
    check_update_of_wide_keys(start_cluster, key_assignment, action="")


def test_large_update_that_assigns_unchanged_key_with_cascade(start_cluster):
    check_update_of_wide_keys(start_cluster, "id = id,", action="ON DELETE CASCADE")


def test_events_beyond_memory_run_in_order(start_cluster):
    """Each action moves a child to the key that the previous event has vacated."""
    connection = start_cluster(node_count=1).execute_setup(
        "CREATE TABLE pallets (id int PRIMARY KEY, label text UNIQUE)",
        "CREATE TABLE parcels (id int, label text REFERENCES pallets (label) ON UPDATE CASCADE)",
        "CREATE INDEX ON parcels (label)",
        "INSERT INTO pallets SELECT id, lpad(id::text, 500) FROM generate_series(1, 3000) id",
        "INSERT INTO parcels TABLE pallets",
        "UPDATE pallets SET label = lpad((id - 1)::text, 500)",
    )
    assert not connection.execute("TABLE pallets EXCEPT TABLE parcels").fetchall()


@pytest.mark.parametrize("action", ["", "ON UPDATE RESTRICT", "ON UPDATE CASCADE"])
def test_large_update_fails_if_it_later_changes_key_of_new_parent(start_cluster, action):
    connection = start_cluster(node_count=1).execute_setup(
        f"CREATE TABLE parcels (id int PRIMARY KEY, parent_id int REFERENCES parcels {action})",
        "INSERT INTO parcels SELECT generate_series(1, 5000)",
    )
    outcome = try_execute(
        connection,
        "UPDATE parcels SET parent_id = CASE id WHEN 4000 THEN 5000 ELSE 1 END,"
        " id = CASE id WHEN 5000 THEN -1 ELSE id END",
    )
    assert outcome.sqlstate == "23503", outcome


def check_update_of_wide_keys(start_cluster, key_assignment, action):
    """Each queued check holds the row's key, so wide keys reach the budget with few rows."""
    connection = start_cluster(node_count=1, memory_budget_mib=256).execute_setup(
        f"CREATE TABLE parcels (id text PRIMARY KEY, parent_id text REFERENCES parcels {action})",
        "INSERT INTO parcels VALUES ('root')",
    )
    for first_id in range(0, 120_000, 10_000):
        series = f"generate_series({first_id}, {first_id + 9_999})"
        connection.execute(f"INSERT INTO parcels SELECT lpad({series}::text, 2000, '0')")
    outcome = try_execute(connection, f"UPDATE parcels SET {key_assignment} parent_id = 'root'")
    assert outcome.sqlstate == SUCCESS, outcome.message
