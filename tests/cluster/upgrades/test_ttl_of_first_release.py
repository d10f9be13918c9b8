"""A ttl that the first release lengthened applies to existing rows after the upgrade."""

import random
import shutil
import signal
import subprocess
import time

import pytest
from cluster import get_release_directory
from node_operations import (
    get_data_directory,
    get_log_path,
    restart_until_synced,
    restore_backup,
    run_command,
    signal_until_exit,
)
from outcomes import SUCCESS, fetch_value, poll_until, try_execute
from release_upgrades import (
    LAST_TEXT_RELEASE,
    back_up_with_release,
    start_release,
    start_stopped_nodes,
    upgrade_with_full_stop,
    wait_until_verified,
)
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


def evict_first_segment(cluster):
    load_keyed_rows(cluster, 100)
    assert poll_until(
        lambda: all(
            cluster.get_status(node)["first_retained_sequence_number"] > 1
            for node in range(len(cluster.nodes))
        ),
        90,
    )


def test_node_without_commits_verifies_deadlines(start_cluster):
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
    start_stopped_nodes(cluster, 1)
    upgrade_with_full_stop(cluster)
    wait_until_verified(cluster)

    # Subtracts 22 hours from each deadline, which expires the rows that were not corrected.
    cluster.execute_setup("ALTER TABLE sessions SET (ttl = '2 hours')")

    assert read_linearizable(cluster, 1, "SELECT count(*) FROM sessions") == [(row_count,)]


def test_row_whose_commit_has_left_the_log_counts_from_before_the_upgrade(start_cluster):
    cluster = start_release(
        start_cluster, 1, node_count=1, memory_budget_mib=256, log_retention_size="1MiB"
    )
    cluster.execute_setup(
        "CREATE TABLE sessions (id int PRIMARY KEY) WITH (ttl = '1 hour')",
        "INSERT INTO sessions VALUES (1)",
        "ALTER TABLE sessions SET (ttl = '2 hours')",
    )
    evict_first_segment(cluster)
    cluster.run_dev("down")
    time.sleep(6)
    upgrade_with_full_stop(cluster)
    wait_until_verified(cluster)

    cluster.execute_setup("ALTER TABLE sessions SET (ttl = '5 s')")

    assert read_linearizable(cluster, 0, "SELECT count(*) FROM sessions") == [(0,)]


def create_lengthened_tables(cluster, initial_ttl, row_count):
    """Their ttl is 365 days. `logins` has a ttl_column, and `sessions` has none."""
    for table, options in [("sessions", ""), ("logins", ", ttl_column = 'start_time'")]:
        cluster.execute_setup(
            f"CREATE TABLE {table}"
            " (id int PRIMARY KEY, code int UNIQUE, start_time timestamptz, depot int)"
            f" WITH (ttl = '{initial_ttl}'{options})",
            f"INSERT INTO {table} SELECT i, i, now() FROM generate_series(1, {row_count}) i",
            f"ALTER TABLE {table} SET (ttl = '365 days')",
        )


def assert_row_counts(cluster, expected_count):
    query = "SELECT (SELECT count(*) FROM sessions), (SELECT count(*) FROM logins)"
    for node in range(len(cluster.nodes)):
        assert read_linearizable(cluster, node, query) == [(expected_count, expected_count)]


@pytest.mark.parametrize("last_release", [1, 2, 3])
def test_row_survives_deadline_that_passes_before_the_first_start(
    start_cluster, tmp_path, last_release
):
    """Node 0 stays on the first release, so release 0.3.0 never starts its own repair."""
    cluster = start_release(start_cluster, 1, memory_budget_mib=256)
    for node in (1, 2):
        restart_until_synced(cluster, node, binary_directory=get_release_directory(last_release))
    create_lengthened_tables(cluster, f"{INITIAL_TTL_S} s", 10)
    deadline = time.monotonic() + INITIAL_TTL_S + 1
    name = cluster.nodes[1]["name"]
    back_up_with_release(cluster, last_release, tmp_path / "backup", node=1)
    cluster.run_dev("down")
    shutil.copytree(get_data_directory(cluster, 1), tmp_path / "survivor")
    time.sleep(max(0, deadline - time.monotonic()))

    def check_rows():
        assert_row_counts(cluster, 10)
        wait_until_verified(cluster)
        assert_row_counts(cluster, 10)
        run_command(cluster, "verify")

    upgrade_with_full_stop(cluster)
    check_rows()

    restore_backup(cluster, tmp_path / "backup")
    run_command(cluster, "expiry", "resume")
    check_rows()

    cluster.run_dev("down")
    shutil.rmtree(cluster.directory / "data")
    shutil.copytree(tmp_path / "survivor", get_data_directory(cluster, 1))
    run_command(cluster, "recover", "--node", name, "--confirm", "dev")
    start_stopped_nodes(cluster)
    check_rows()


@pytest.mark.parametrize(
    "action", ["SET (fillfactor = 90)", "ALTER depot TYPE numeric", "ADD UNIQUE (code, id)"]
)
def test_shorter_ttl_and_schema_change_during_verification_keep_rows(start_cluster, action):
    cluster = start_release(start_cluster, 1, node_count=1)
    create_lengthened_tables(cluster, "30 days", 50_000)
    upgrade_with_full_stop(cluster)

    for table in ("logins", "sessions"):
        cluster.execute_setup(
            f"ALTER TABLE {table} SET (ttl = '90 days')", f"ALTER TABLE {table} {action}"
        )

    wait_until_verified(cluster)
    assert_row_counts(cluster, 50_000)
    run_command(cluster, "verify")
    cluster.execute_setup("UPDATE logins SET start_time = now() - interval '91 days' WHERE id = 1")
    assert read_linearizable(cluster, 0, "SELECT min(id) FROM logins") == [(2,)]


def start_third_release_without_log(start_cluster):
    """A recovery discards the log, which that release needs to repair `sessions`."""
    cluster = start_release(start_cluster, 1, memory_budget_mib=256)
    create_lengthened_tables(cluster, "30 days", 50_000)
    cluster.run_dev("down")
    for node in (1, 2):
        shutil.rmtree(get_data_directory(cluster, node))
    command = [get_release_directory(LAST_TEXT_RELEASE) / "quorate", "recover", "--confirm", "dev"]
    command += ["--config", cluster.config_path, "--node", cluster.nodes[0]["name"]]
    subprocess.run(command, check=True, capture_output=True)
    start_stopped_nodes(cluster, LAST_TEXT_RELEASE)
    cluster.execute_setup("SELECT")
    return cluster


@pytest.mark.parametrize("is_repair_complete", [True, False], ids=["complete", "interrupted"])
def test_upgrade_verifies_rows_that_third_release_could_not(start_cluster, is_repair_complete):
    cluster = start_third_release_without_log(start_cluster)
    if is_repair_complete:
        wait_until_verified(cluster)

    upgrade_with_full_stop(cluster)
    cluster.execute_setup("ALTER TABLE sessions SET (ttl = '90 days')")
    wait_until_verified(cluster)
    cluster.open_connection(1).execute("ALTER TABLE logins SET (ttl = '90 days')")

    assert_row_counts(cluster, 50_000)
    run_command(cluster, "verify")


def test_ttl_that_fifth_release_fenced_can_be_changed(start_cluster):
    """Beside release 0.3.0, that release makes an unverified table reference itself."""
    cluster = start_third_release_without_log(start_cluster)
    restart_until_synced(cluster, 0, binary_directory=get_release_directory(5))
    cluster.execute_setup("SELECT")
    for node in range(3):
        signal_until_exit(cluster, node, signal.SIGKILL)

    start_stopped_nodes(cluster)

    cluster.execute_setup("ALTER TABLE sessions SET (ttl = '90 days')")
    wait_until_verified(cluster)
    cluster.execute_setup("ALTER TABLE logins SET (ttl = '90 days')")
    assert_row_counts(cluster, 50_000)
    run_command(cluster, "verify")


def test_verification_continues_beside_writers_and_after_kills(start_cluster):
    row_count = 100_000
    cluster = start_release(start_cluster, 1)
    create_lengthened_tables(cluster, "30 days", row_count)
    upgrade_with_full_stop(cluster)

    def change_code(connection):
        table, key = random.choice(["sessions", "logins"]), random.randint(1, row_count)
        return try_execute(connection, f"UPDATE {table} SET code = -code WHERE id = {key}")

    with cluster.run_loops(change_code, [0, 0], interval_s=0.005) as outcomes:
        for node in (1, 2, 1):
            signal_until_exit(cluster, node, signal.SIGKILL)
            start_stopped_nodes(cluster)
        wait_until_verified(cluster)

    assert any(outcome.sqlstate == SUCCESS for outcome in outcomes)
    for table in ("logins", "sessions"):
        cluster.execute_setup(f"ALTER TABLE {table} SET (ttl = '90 days')")
    assert_row_counts(cluster, row_count)
    run_command(cluster, "verify")


def test_interrupted_rewrite_of_third_release_keeps_rows(start_cluster):
    row_count = 200_000
    cluster = start_release(start_cluster, 1, node_count=1)
    create_lengthened_tables(cluster, "30 days", row_count)
    cluster.run_dev("down")
    start_stopped_nodes(cluster, LAST_TEXT_RELEASE)
    observer, writer = cluster.open_connection(), cluster.open_connection()
    writer.pgconn.send_query(b"ALTER TABLE logins ALTER depot TYPE numeric")
    is_retyped = "SELECT pg_typeof(depot) = 'numeric'::regtype FROM logins LIMIT 1"
    # No other change of a table may overlap its rewrite.
    other_change = "BEGIN; COMMENT ON TABLE logins IS 'probe'"

    def has_rewrite_started():
        sqlstate = try_execute(observer, other_change).sqlstate
        observer.rollback()
        return sqlstate == "55P03" or fetch_value(observer, is_retyped)

    assert poll_until(has_rewrite_started, 60)
    signal_until_exit(cluster, 0, signal.SIGKILL)

    start_stopped_nodes(cluster)
    wait_until_verified(cluster)

    # The upgrade cancels the rewrite, because its conversion is stored as text.
    connection = cluster.execute_setup(
        "ALTER TABLE logins ALTER depot TYPE numeric", "ALTER TABLE logins SET (ttl = '90 days')"
    )
    assert fetch_value(connection, is_retyped)
    assert_row_counts(cluster, row_count)
    run_command(cluster, "verify")


def test_table_of_third_release_needs_no_verification(start_cluster):
    cluster = start_release(start_cluster, LAST_TEXT_RELEASE, memory_budget_mib=256)
    # A table from before the end of that release's own pass looks like an inherited one.
    wait_until_verified(cluster)
    create_lengthened_tables(cluster, "30 days", 10)
    upgrade_with_full_stop(cluster)
    wait_until_verified(cluster)
    assert "inherited table" not in get_log_path(cluster, 0).read_text()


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
    wait_until_verified(cluster)

    # The row's age exceeds this ttl if it counts from the statement, but not from the commit.
    ttl_s = int(time.monotonic() - write_time) - 4
    cluster.execute_setup(f"ALTER TABLE sessions SET (ttl = '{ttl_s} s')")

    assert read_linearizable(cluster, 0, "SELECT count(*) FROM sessions") == [(0,)]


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


@pytest.mark.parametrize("initial_ttl", [pytest.param("365 days", id="control"), "30 days"])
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
    wait_until_verified(cluster)

    cluster.execute_setup("ALTER TABLE sessions SET (ttl = '90 days')")

    assert read_linearizable(cluster, 0, "SELECT count(*) FROM sessions") == [(1,)]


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


def test_shortened_ttl_applies_to_old_rows_only_once_it_is_set_again(start_cluster):
    """The first release promised that existing rows keep their deadlines."""
    cluster = start_release(start_cluster, 1, node_count=1)
    cluster.execute_setup(
        "CREATE TABLE sessions (id int PRIMARY KEY) WITH (ttl = '1 day')",
        "INSERT INTO sessions VALUES (1)",
        "ALTER TABLE sessions SET (ttl = '1 second')",
    )
    upgrade_with_full_stop(cluster)
    wait_until_verified(cluster)
    connection = cluster.execute_setup("INSERT INTO sessions VALUES (2)")
    assert poll_until(lambda: read_linearizable(cluster, 0, "TABLE sessions") == [(1,)], 30)

    connection.execute("ALTER TABLE sessions RESET (ttl)")
    connection.execute("ALTER TABLE sessions SET (ttl = '1 second')")

    assert poll_until(lambda: not read_linearizable(cluster, 0, "SELECT id FROM sessions"), 10)
