"""A block that is no retry and takes no lock keeps its cursor on its snapshot."""

import pytest
from outcomes import try_execute


@pytest.mark.parametrize("loss_count", [4, pytest.param(3, id="control")])
@pytest.mark.parametrize("level", ["SERIALIZABLE", "REPEATABLE READ", "READ COMMITTED"])
def test_cursor_ignores_other_clients_conflicts(start_cluster, level, loss_count):
    cluster = start_cluster(node_count=1)
    writer = cluster.execute_setup(
        "CREATE TABLE depots (id int PRIMARY KEY, total int)",
        "INSERT INTO depots SELECT generate_series(1, 4), 0",
        "CREATE TABLE jobs (id int PRIMARY KEY, is_done bool)",
        "INSERT INTO jobs SELECT generate_series(1, 5000), false",
    )
    reader, loser = cluster.open_connection(), cluster.open_connection()
    reader.execute(f"BEGIN ISOLATION LEVEL {level}; DECLARE c CURSOR FOR TABLE jobs; FETCH c")
    for depot_id in range(1, loss_count + 1):
        loser.execute("BEGIN; UPDATE depots SET total = total + 1 WHERE id IN (1, 2, 3, 4)")
        writer.execute(f"UPDATE depots SET total = total + 1 WHERE id = {depot_id}")
        assert try_execute(loser, "COMMIT").sqlstate == "40001"
    writer.execute("UPDATE jobs SET is_done = true WHERE id > 4000")

    (total,) = reader.execute("SELECT total FROM depots WHERE id = 1").fetchone()
    done_count = sum(is_done for _, is_done in reader.execute("FETCH ALL c"))
    reader.execute("COMMIT")

    assert (total, done_count) == (1 if level == "READ COMMITTED" else 0, 0)


@pytest.mark.parametrize("fetched_count", [0, 1])
@pytest.mark.parametrize("has_loser_cursor", [False, True])
def test_later_block_is_not_taken_for_retry(start_cluster, has_loser_cursor, fetched_count):
    cluster = start_cluster(node_count=1)
    writer = cluster.execute_setup(
        "CREATE TABLE depots (id int PRIMARY KEY, total int)",
        "INSERT INTO depots SELECT generate_series(1, 4), 0",
        "CREATE TABLE jobs (id int PRIMARY KEY, is_done bool)",
        "INSERT INTO jobs SELECT generate_series(1, 5000), false",
        "CREATE TABLE scans (id int PRIMARY KEY); INSERT INTO scans VALUES (0)",
    )
    reader, loser = cluster.open_connection(), cluster.open_connection()
    for depot_id in range(1, 5):
        loser.execute("BEGIN" + "; DECLARE c CURSOR FOR TABLE scans; FETCH c" * has_loser_cursor)
        writer.execute(f"INSERT INTO scans VALUES ({depot_id})")
        loser.execute("UPDATE depots SET total = total + 1 WHERE id IN (1, 2, 3, 4)")
        writer.execute(f"UPDATE depots SET total = total + 1 WHERE id = {depot_id}")
        assert try_execute(loser, "COMMIT").sqlstate == "40001"
    reader.execute("BEGIN; DECLARE c CURSOR FOR TABLE jobs" + "; FETCH c" * fetched_count)
    writer.execute("UPDATE jobs SET is_done = true WHERE id > 4000")

    reader.execute("SELECT total FROM depots WHERE id = 1")

    assert not any(is_done for _, is_done in reader.execute("FETCH ALL c"))
