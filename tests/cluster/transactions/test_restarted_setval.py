"""A statement that runs again does not repeat its setval."""

from concurrent.futures import ThreadPoolExecutor

from outcomes import fetch_value, poll_until, try_execute


def test_restart_does_not_reset_sequence_again(start_cluster):
    cluster = start_cluster(node_count=1)
    holder = cluster.execute_setup(
        "CREATE SEQUENCE ids; CREATE TABLE depots (id int PRIMARY KEY, total int)",
        "INSERT INTO depots VALUES (1, 0)",
        "BEGIN; SELECT FROM depots FOR UPDATE; UPDATE depots SET total = 1",
    )
    observer = cluster.open_connection()
    query = "SELECT total FROM depots WHERE id < (SELECT setval('ids', 100)) FOR UPDATE"
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(try_execute, cluster.open_connection(), query)
        assert poll_until(
            lambda: observer.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount, 10
        )
        first_value = fetch_value(observer, "SELECT nextval('ids')")
        holder.execute("COMMIT")
        future.result()

    assert fetch_value(observer, "SELECT nextval('ids')") > first_value == 101


def test_skip_locked_without_rows_sets_sequence_once(start_cluster):
    connection = start_cluster(node_count=1).execute_setup(
        "CREATE SEQUENCE ids; CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1)",
        "BEGIN; SELECT FROM jobs WHERE id > (SELECT setval('ids', nextval('ids') + 100))"
        " FOR UPDATE SKIP LOCKED; COMMIT",
    )
    assert fetch_value(connection, "SELECT nextval('ids')") == 102
