"""A unique index whose entries the first release computed under a session's settings."""

import pytest
from node_operations import restore_backup, run_command
from outcomes import SUCCESS, fetch_value, try_execute
from release_upgrades import (
    back_up_with_release,
    start_release,
    upgrade_with_full_stop,
    wait_until_verified,
)

# With extra_float_digits = 0, this term does not show in the text of a weight.
TINY = "1e-14::float8"


def create_parcels(start_cluster, *statements):
    cluster = start_release(start_cluster, 1, node_count=1)
    cluster.execute_setup(
        "CREATE TABLE parcels (id int PRIMARY KEY, weight float8, depot int)",
        "CREATE UNIQUE INDEX ON parcels ((weight::text))",
        *statements,
    )
    return cluster


def make_insert(row_count):
    """Nearly all of these rows get a wrong entry."""
    return (
        "SET extra_float_digits = 0; INSERT INTO parcels"
        f" SELECT id, id + 1 / 3::float8 FROM generate_series(1, {row_count}) id"
    )


@pytest.mark.parametrize("is_restored", [False, True], ids=["data_directory", "backup"])
@pytest.mark.parametrize("row_count", [20_000, 150_000], ids=["scanned", "awaited"])
def test_unverified_index_admits_no_duplicate(start_cluster, tmp_path, row_count, is_restored):
    cluster = create_parcels(start_cluster, make_insert(row_count))
    if is_restored:
        back_up_with_release(cluster, 1, tmp_path / "backup")
        restore_backup(cluster, tmp_path / "backup")
    else:
        upgrade_with_full_stop(cluster)
    connection = cluster.open_connection()
    duplicate = f"INSERT INTO parcels VALUES (0, {row_count} + 1 / 3::float8)"

    assert try_execute(connection, duplicate).sqlstate == "23505"
    upsert = f"{duplicate} ON CONFLICT ((weight::text)) DO UPDATE SET depot = 1 RETURNING id"
    assert fetch_value(connection, upsert) == row_count
    stored_key = f"{row_count + 1 / 3:.15g}"
    assert connection.execute(f"INSERT INTO parcels VALUES (0, {stored_key})").rowcount == 1

    wait_until_verified(cluster)
    run_command(cluster, "verify")


@pytest.mark.parametrize("deleted_id", [-1, -2])
@pytest.mark.parametrize("is_rewritten", [False, True], ids=["unchanged", "rewritten"])
def test_inherited_duplicates_admit_no_further_one(start_cluster, deleted_id, is_rewritten):
    insert = f"INSERT INTO parcels VALUES ({{}}, 10 + {TINY})"
    cluster = create_parcels(
        start_cluster, insert.format(-1), make_insert(60_000), insert.format(-2)
    )
    upgrade_with_full_stop(cluster)
    wait_until_verified(cluster)
    connection = cluster.open_connection()
    if is_rewritten:
        connection.execute("ALTER TABLE parcels ALTER depot TYPE numeric")

    connection.execute(f"DELETE FROM parcels WHERE id = {deleted_id}")

    assert try_execute(connection, insert.format(-3)).sqlstate == "23505"
    connection.execute("DELETE FROM parcels WHERE id < 0")
    assert try_execute(connection, insert.format(-3)).sqlstate == SUCCESS
