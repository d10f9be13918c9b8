"""A ttl that the first release lengthened applies to existing rows after the upgrade."""

import shutil
import signal
import time

import pytest
from cluster import get_release_directory
from node_operations import (
    get_data_directory,
    get_log_path,
    run_command,
    signal_until_exit,
    start_node,
    wait_until_synced,
)
from outcomes import fetch_value, poll_until
from release_upgrades import start_release, upgrade_nodes, upgrade_with_full_stop
from sql_workloads import load_keyed_rows, read_linearizable

INITIAL_TTL_S = 25


def test_lengthened_ttl_without_column_keeps_row_after_upgrade(start_cluster):
    cluster = start_release(start_cluster, 1, node_count=1)
    cluster.execute_setup(
        f"CREATE TABLE sessions (id int PRIMARY KEY) WITH (ttl = '{INITIAL_TTL_S} seconds')",
        "INSERT INTO sessions VALUES (1)",
        "ALTER TABLE sessions SET (ttl = '1 day')",
    )
    check_time = time.monotonic() + INITIAL_TTL_S + 2
    upgrade_with_full_stop(cluster)
    connection = cluster.open_connection()
    connection.execute("SET quorate.read_consistency = 'linearizable'")
    query = "SELECT count(*) FROM sessions"
    assert fetch_value(connection, query) == 1, f"the upgrade took over {INITIAL_TTL_S=}"

    time.sleep(max(0, check_time - time.monotonic()))

    assert fetch_value(connection, query) == 1


def test_upgrade_gives_each_row_the_deadline_of_its_current_ttl(start_cluster):
    """No row lives longer either, whether its table's ttl or only its comment has changed."""
    new_ttl_s = INITIAL_TTL_S + 15
    lengthen = f"SET (ttl = '{new_ttl_s} s')"
    cluster = start_release(start_cluster, 1, node_count=1)
    connection = cluster.open_connection()
    for table in ("lengthened", "one_block", "commented"):
        connection.execute(
            f"CREATE TABLE {table} (id int PRIMARY KEY, code int UNIQUE)"
            f" WITH (ttl = '{INITIAL_TTL_S} s')"
        )
    for key in range(20):
        for table in ("lengthened", "commented"):
            connection.execute(f"INSERT INTO {table} VALUES ({key}, {key})")
    connection.execute(f"INSERT INTO one_block VALUES (1, 1); ALTER TABLE one_block {lengthen}")
    write_time = time.monotonic()
    time.sleep(3)
    connection.execute(f"ALTER TABLE lengthened {lengthen}; COMMENT ON TABLE commented IS 'a'")
    upgrade_with_full_stop(cluster)

    def count_rows_at(age_s, table):
        time.sleep(max(0, write_time + age_s - time.monotonic()))
        return read_linearizable(cluster, 0, f"SELECT count(*) FROM {table}")[0][0]

    assert count_rows_at(INITIAL_TTL_S + 1, "commented") == 0
    assert count_rows_at(INITIAL_TTL_S + 1, "lengthened") == 20
    assert count_rows_at(INITIAL_TTL_S + 1, "one_block") == 1
    run_command(cluster, "verify")
    assert count_rows_at(new_ttl_s + 2, "lengthened") == 0


def wait_until_repaired(cluster):
    """Returns the running processes' concatenated logs once their repair threads have ended."""

    def read_logs():
        paths = [get_log_path(cluster, node) for node in range(len(cluster.nodes))]
        return [path.read_text().rpartition("starting: version=")[2] for path in paths]

    assert poll_until(lambda: all("no table is left" in log for log in read_logs()), 120)
    return "".join(read_logs())


def evict_first_segment(cluster):
    load_keyed_rows(cluster, 100)
    assert poll_until(
        lambda: all(
            cluster.get_status(node)["first_retained_sequence_number"] > 1
            for node in range(len(cluster.nodes))
        ),
        90,
    )


def test_node_without_commits_leaves_ttl_repair_to_its_peers(start_cluster):
    row_count = 100_000
    cluster = start_release(start_cluster, 1, memory_budget_mib=256, log_retention_size="1MiB")
    evict_first_segment(cluster)
    cluster.execute_setup(
        "CREATE TABLE sessions (id int PRIMARY KEY, token text) WITH (ttl = '1 hour')",
        f"INSERT INTO sessions SELECT i, repeat('x', 100) FROM generate_series(1, {row_count}) i",
        "ALTER TABLE sessions SET (ttl = '1 day')",
    )
    signal_until_exit(cluster, 0)
    shutil.rmtree(get_data_directory(cluster, 0))
    start_node(cluster, 0)
    assert wait_until_synced(cluster, range(3), 120), cluster.get_states()
    upgrade_nodes(cluster, [1])
    upgrade_nodes(cluster, [2])
    wait_until_repaired(cluster)

    # Subtracts 22 hours from each deadline, which expires the rows that were not repaired.
    cluster.execute_setup("ALTER TABLE sessions SET (ttl = '2 hours')")

    assert read_linearizable(cluster, 1, "SELECT count(*) FROM sessions") == [(row_count,)]


def test_rescan_after_schema_change_keeps_corrected_deadlines(start_cluster):
    """Only node 2 has the commit of row 0, and it is down while its peers correct the others."""
    cluster = start_release(start_cluster, 1, memory_budget_mib=256, log_retention_size="1MiB")
    evict_first_segment(cluster)
    cluster.execute_setup(
        "CREATE TABLE sessions (id int PRIMARY KEY) WITH (ttl = '1 hour')",
        "INSERT INTO sessions VALUES (0)",
    )
    for node in (0, 1):
        signal_until_exit(cluster, node)
        shutil.rmtree(get_data_directory(cluster, node))
        start_node(cluster, node, get_release_directory(1))
        assert wait_until_synced(cluster, range(3), 120), cluster.get_states()
    cluster.execute_setup("INSERT INTO sessions SELECT generate_series(1, 100)")
    write_time = time.monotonic()
    cluster.execute_setup("ALTER TABLE sessions SET (ttl = '2 hours')")
    upgrade_nodes(cluster, [2])
    upgrade_nodes(cluster, [1])
    # A row that counts from the repair is then at least 25 s too young.
    time.sleep(max(0, write_time + 25 - time.monotonic()))
    signal_until_exit(cluster, 0)
    start_node(cluster, 0)
    assert poll_until(lambda: cluster.get_status(1).get("cluster_version") == 4, 60)
    signal_until_exit(cluster, 2, signal.SIGKILL)
    log_paths = [get_log_path(cluster, node) for node in (0, 1)]
    assert poll_until(
        lambda: all("no table is left" in path.read_text() for path in log_paths), 120
    )
    cluster.open_connection(1).execute("ALTER TABLE sessions ADD COLUMN note text")
    start_node(cluster, 2)
    assert wait_until_synced(cluster, range(3), 120), cluster.get_states()
    wait_until_repaired(cluster)

    # Every row is older than this ttl by more than the rounding of its deadline.
    ttl_s = int(time.monotonic() - write_time) - 18
    cluster.open_connection(1).execute(f"ALTER TABLE sessions SET (ttl = '{ttl_s} s')")

    assert read_linearizable(cluster, 1, "SELECT count(*) FROM sessions") == [(0,)]


def test_ttl_repair_ends_and_names_table_whose_commits_no_node_has(start_cluster):
    cluster = start_release(
        start_cluster, 1, node_count=1, memory_budget_mib=256, log_retention_size="1MiB"
    )
    tables = ("early_change", "late_change")
    for table in tables:
        cluster.execute_setup(
            f"CREATE TABLE {table} (id int PRIMARY KEY) WITH (ttl = '1 hour')",
            f"INSERT INTO {table} VALUES (1)",
        )
    cluster.execute_setup("ALTER TABLE early_change SET (ttl = '1 day')")
    evict_first_segment(cluster)
    cluster.execute_setup("ALTER TABLE late_change SET (ttl = '1 day')")
    upgrade_with_full_stop(cluster)

    log = wait_until_repaired(cluster)

    for table in tables:
        assert log.count(f'release 0.1 lengthened: table="{table}"') == 1
    assert "has checked the remaining deadlines" not in log


@pytest.mark.known_bug(
    "a late commit leaves the same data as a ttl that release 0.1 lengthened", strict=False
)
def test_upgrade_keeps_deadline_of_row_from_long_block(start_cluster):
    cluster = start_release(start_cluster, 2, node_count=1)
    connection = cluster.execute_setup(
        "CREATE TABLE sessions (id int PRIMARY KEY, owner int) WITH (ttl = '100 s')"
    )
    connection.execute("BEGIN; INSERT INTO sessions VALUES (1, 1)")
    write_time = time.monotonic()
    time.sleep(15)
    connection.execute("COMMIT")
    connection.execute("CREATE INDEX ON sessions (owner)")
    upgrade_with_full_stop(cluster)
    wait_until_repaired(cluster)

    # The row's age exceeds this ttl if it counts from the statement, but not from the commit.
    ttl_s = int(time.monotonic() - write_time) - 4
    cluster.execute_setup(f"ALTER TABLE sessions SET (ttl = '{ttl_s} s')")

    assert read_linearizable(cluster, 0, "SELECT count(*) FROM sessions") == [(0,)]


@pytest.mark.known_bug("only the log has the time at which a row was written")
def test_lengthened_ttl_keeps_row_whose_commit_has_left_the_log(start_cluster):
    cluster = start_release(start_cluster, 1, node_count=1, log_retention_size="1MiB")
    connection = cluster.execute_setup(
        "CREATE TABLE padding (value text)",
        f"CREATE TABLE sessions (id int PRIMARY KEY) WITH (ttl = '{INITIAL_TTL_S} seconds')",
        "INSERT INTO sessions VALUES (1)",
    )
    check_time = time.monotonic() + INITIAL_TTL_S + 2
    first_segment_path = min(cluster.directory.glob("data/*/log/*.segment"))

    def write_until_evicted():
        connection.execute(
            "INSERT INTO padding SELECT repeat('x', 9999) FROM generate_series(1, 999)"
        )
        return not first_segment_path.exists()

    assert poll_until(write_until_evicted, 60)
    connection.execute("ALTER TABLE sessions SET (ttl = '1 day')")
    upgrade_with_full_stop(cluster)
    time.sleep(max(0, check_time - time.monotonic()))

    assert read_linearizable(cluster, 0, "SELECT count(*) FROM sessions") == [(1,)]


@pytest.mark.parametrize(
    "initial_ttl",
    [
        pytest.param("365 days", id="control"),
        pytest.param(
            "30 days", marks=pytest.mark.known_bug("a shorter ttl moves an uncorrected deadline")
        ),
    ],
)
def test_shorter_ttl_keeps_new_row_whose_commit_has_left_the_log(start_cluster, initial_ttl):
    cluster = start_release(
        start_cluster, 1, node_count=1, memory_budget_mib=256, log_retention_size="1MiB"
    )
    cluster.execute_setup(
        f"CREATE TABLE sessions (id int PRIMARY KEY) WITH (ttl = '{initial_ttl}')",
        "INSERT INTO sessions VALUES (1)",
        "ALTER TABLE sessions SET (ttl = '365 days')",
    )
    evict_first_segment(cluster)
    upgrade_with_full_stop(cluster)
    wait_until_repaired(cluster)

    cluster.execute_setup("ALTER TABLE sessions SET (ttl = '90 days')")

    assert read_linearizable(cluster, 0, "SELECT count(*) FROM sessions") == [(1,)]


@pytest.mark.known_bug("a row expires until the repair pass has reached it", strict=False)
def test_lengthened_ttl_with_column_keeps_row_during_upgrade(start_cluster):
    cluster = start_release(start_cluster, 1)
    cluster.execute_setup(
        "CREATE TABLE sessions (id int PRIMARY KEY, start_time timestamptz)"
        f" WITH (ttl = '{INITIAL_TTL_S} seconds', ttl_column = 'start_time')",
        "INSERT INTO sessions VALUES (1, now())",
        "ALTER TABLE sessions SET (ttl = '1 day')",
    )
    check_time = time.monotonic() + INITIAL_TTL_S + 2
    upgrade_with_full_stop(cluster)
    time.sleep(max(0, check_time - time.monotonic()))
    connection = cluster.open_connection()
    connection.execute("SET quorate.read_consistency = 'linearizable'")

    assert fetch_value(connection, "SELECT count(*) FROM sessions") == 1


@pytest.mark.known_bug("the upgrade shortens no deadline")
def test_shortened_ttl_expires_row_after_upgrade(start_cluster):
    cluster = start_release(start_cluster, 1, node_count=1)
    cluster.execute_setup(
        "CREATE TABLE sessions (id int PRIMARY KEY) WITH (ttl = '1 day')",
        "INSERT INTO sessions VALUES (1)",
        "ALTER TABLE sessions SET (ttl = '1 second')",
    )
    upgrade_with_full_stop(cluster)

    assert poll_until(lambda: not read_linearizable(cluster, 0, "SELECT id FROM sessions"), 10)
