"""A backup that an earlier release has taken is restored with its definitions."""

import pytest
from node_operations import restore_backup, run_command
from outcomes import try_execute
from release_upgrades import (
    LAST_TEXT_RELEASE,
    PREVIOUS_RELEASE,
    back_up_with_release,
    start_release,
)

SCHEMA = """CREATE TABLE parcels (id int PRIMARY KEY, code text DEFAULT 'A' CHECK (code <> ''));
    CREATE UNIQUE INDEX ON parcels (lower(code));
    CREATE VIEW codes AS SELECT code FROM parcels;
    INSERT INTO parcels VALUES (1)"""


@pytest.mark.parametrize("release", range(1, PREVIOUS_RELEASE + 1))
def test_first_session_after_restore_can_rename_what_definitions_use(
    start_cluster, tmp_path, release
):
    cluster = start_release(start_cluster, release, node_count=1)
    cluster.execute_setup(SCHEMA)
    back_up_with_release(cluster, release, tmp_path / "backup")

    restore_backup(cluster, tmp_path / "backup")

    connection = cluster.execute_setup("ALTER TABLE parcels RENAME code TO label")
    assert try_execute(connection, "TABLE codes").rows == [("A",)]
    assert try_execute(connection, "INSERT INTO parcels VALUES (2, 'a')").sqlstate == "23505"
    assert try_execute(connection, "INSERT INTO parcels VALUES (2, '')").sqlstate == "23514"
    run_command(cluster, "verify")


def test_backup_of_a_node_before_release_4_needs_its_own_program(start_cluster, tmp_path):
    cluster = start_release(start_cluster, LAST_TEXT_RELEASE, node_count=1)
    result = run_command(cluster, "backup", "--directory", tmp_path / "backup", check=False)
    assert result.returncode == 1 and "program of its own release" in result.stderr, result
    back_up_with_release(cluster, LAST_TEXT_RELEASE, tmp_path / "backup")
