"""quorate.statement_statistics, quorate.contention_events, and the waits in logs and pages."""

import concurrent.futures
import json
import re
from datetime import timedelta

import psycopg
import pytest
from cluster import wait_until
from psycopg.rows import namedtuple_row
from test_monitoring import render_status_page

BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED"


def get_statistics(node, query):
    with node.open_connection() as connection:
        cursor = connection.cursor(row_factory=namedtuple_row)
        cursor.execute("SELECT * FROM quorate.statement_statistics WHERE query = %s", [query])
        [row] = cursor.fetchall()
        return row


def create_table(cluster, name):
    for node in cluster.nodes:
        node.execute_sql(f"CREATE TABLE IF NOT EXISTS {name} (id text PRIMARY KEY, n int)")
    cluster.nodes[0].execute_sql(f"INSERT INTO {name} VALUES ('secret', 0)")
    for node in cluster.nodes:
        node.execute_sql(f"TABLE {name}")


def wait_behind_lock(cluster, table, **waiter_parameters):
    """An UPDATE on the second node waits for the first, until the history shows 200 ms of that."""
    holder_node, waiter_node, observer = cluster.nodes
    with (
        concurrent.futures.ThreadPoolExecutor() as executor,
        waiter_node.open_connection(**waiter_parameters) as waiter,
        holder_node.open_connection() as holder,
    ):
        holder.execute(f"{BEGIN}; SELECT FROM {table} WHERE id = 'secret' FOR UPDATE")
        waiter.execute(BEGIN)
        future = executor.submit(waiter.execute, f"UPDATE {table} SET n = n + 1")
        query = f"""SELECT 1 FROM quorate.contention_events
                    WHERE table_name = '{table}' AND duration > '200 ms'"""
        wait_until(lambda: observer.execute_sql(query), "the wait is recorded")
        holder.execute("COMMIT")
        future.result()
        waiter.execute("COMMIT")
        return waiter.info.backend_pid, holder.info.backend_pid


@pytest.mark.parametrize("compilation", ["force", "off"])
@pytest.mark.parametrize("is_prepared", [False, True])
def test_calls_of_all_nodes_include_their_commits(shared_cluster, compilation, is_prepared):
    table = f"writes_{compilation}_{is_prepared}".lower()
    create_table(shared_cluster, table)
    options = f"-c quorate.request_compilation={compilation}"
    for node in shared_cluster.nodes:
        with node.open_connection(options=options) as connection:
            for index in range(10):
                statement = f"INSERT INTO {table} VALUES ('{node.name}{index}', 1)"
                connection.execute(statement, prepare=is_prepared)
            with pytest.raises(psycopg.errors.UniqueViolation):
                connection.execute(statement, prepare=is_prepared)
    query = f"INSERT INTO {table} VALUES ($1, $2)"
    row = get_statistics(shared_cluster.nodes[1], query)
    # One call has filled the table.
    assert (row.call_count, row.error_count, row.row_count) == (34, 3, 31)
    assert (row.role_name, row.database_name, row.lock_time) == ("admin", "quorate", 0)
    assert 0 < row.commit_time < row.total_time
    assert 0 < row.p50_time <= row.p99_time == row.max_time < row.total_time
    totals = [
        node.execute_sql(
            "SELECT calls, total_exec_time FROM pg_stat_statements WHERE query = %s", [query]
        )[0]
        for node in shared_cluster.nodes
    ]
    assert [calls for calls, _ in totals] == [11, 10, 10]
    assert sum(time for _, time in totals) > row.commit_time


@pytest.mark.parametrize("view", ["pg_stat_activity", "quorate.sessions"])
def test_session_shows_the_id_of_its_statement(shared_cluster, view):
    query = f"SELECT query_id FROM {view} WHERE pid = pg_backend_pid()"
    [(query_id,)] = shared_cluster.nodes[0].execute_sql(query)
    assert query_id == get_statistics(shared_cluster.nodes[1], query).query_id


def test_percentiles_separate_rare_slow_calls(shared_cluster):
    node = shared_cluster.nodes[0]
    with node.open_connection() as connection:
        for seconds in [0] * 30 + [1]:
            connection.execute(f"SELECT pg_sleep({seconds}) AS percentiles")
    row = get_statistics(node, "SELECT pg_sleep($1) AS percentiles")
    assert row.p50_time < 1000 <= row.p99_time


@pytest.mark.parametrize("retry", ["statement", "transaction"])
def test_retried_statement_is_one_call(shared_cluster, retry):
    table, node = f"retried_{retry}", shared_cluster.nodes[0]
    create_table(shared_cluster, table)
    with node.open_connection(options=f"-c quorate.force_retry={retry}") as connection:
        connection.execute(f"DELETE FROM {table}")
    row = get_statistics(node, f"DELETE FROM {table}")
    assert (row.call_count, row.error_count, row.row_count) == (1, 0, 1)
    assert row.retry_count >= 1 and row.commit_time > 0


@pytest.mark.parametrize("protocol", ["simple", "extended"])
def test_rerun_counts_for_each_statement_of_the_request(shared_cluster, protocol):
    table, node = f"rerun_{protocol}", shared_cluster.nodes[0]
    create_table(shared_cluster, table)
    statements = [f"UPDATE {table} SET n = length(pg_sleep(0.5)::text)", f"TABLE {table} LIMIT 0"]
    with node.open_connection(options="-c quorate.force_retry=transaction") as connection:
        if protocol == "simple":
            connection.execute(";".join(statements))
        else:
            with connection.pipeline():
                for statement in statements:
                    connection.execute(statement)
    update = get_statistics(node, f"UPDATE {table} SET n = length(pg_sleep($1)::text)")
    select = get_statistics(node, f"TABLE {table} LIMIT $1")
    assert (update.call_count, update.row_count) == (1, 1)
    assert (select.call_count, select.row_count) == (1, 0)
    assert update.retry_count >= 1 and update.total_time >= 500 * (update.retry_count + 1)
    assert select.total_time - select.commit_time < 500


def test_error_counts_for_the_statement_that_has_caused_it(shared_cluster):
    node = shared_cluster.nodes[0]
    node.execute_sql(
        "CREATE TABLE nested (id int UNIQUE, parent int REFERENCES nested (id) INITIALLY DEFERRED)"
    )
    with node.open_connection() as connection:
        with pytest.raises(psycopg.errors.ForeignKeyViolation):
            connection.execute("INSERT INTO nested VALUES (1, 2)")
        with pytest.raises(psycopg.errors.UndefinedTable):
            connection.execute("SELECT FROM nested; TABLE missing")
    assert get_statistics(node, "INSERT INTO nested VALUES ($1, $2)").error_count == 1
    assert get_statistics(node, "SELECT FROM nested").error_count == 0


def test_lock_wait_appears_in_views_log_and_page(shared_cluster, tmp_path):
    _, waiter_node, observer = shared_cluster.nodes
    create_table(shared_cluster, "docks")
    waiter_pid, holder_pid = wait_behind_lock(
        shared_cluster, "docks", options="-c log_min_duration_statement=100"
    )
    update = get_statistics(observer, "UPDATE docks SET n = n + $1")
    holder = get_statistics(observer, "SELECT FROM docks WHERE id = $1 FOR UPDATE")
    assert 200 < update.lock_time <= update.total_time
    [(*event, duration)] = observer.execute_sql(
        """SELECT node, kind, index_name, key, waiter_pid, waiter_query_id, blocker_pid,
                  blocker_query_id, duration
           FROM quorate.contention_events WHERE table_name = 'docks'"""
    )
    assert event[:4] == [waiter_node.name, "lock", "docks_pkey", "(secret)"]
    assert event[4:] == [waiter_pid, update.query_id, holder_pid, holder.query_id]
    assert duration <= timedelta(milliseconds=update.total_time)

    pattern = rf"slow query: .* lock_ms=([\d.]+) .* query_id={update.query_id} "
    match = wait_until(lambda: re.search(pattern, waiter_node.read_log()), "the line is logged")
    assert float(match[1]) == pytest.approx(update.lock_time, abs=0.1)

    document = waiter_node.fetch_http("/statements")[1]
    assert str(update.query_id) in [statement["query_id"] for statement in json.loads(document)]
    page = render_status_page(waiter_node, tmp_path)
    assert re.search(rf'<td>{update.query_id}</td><td>UPDATE</td>.*?title="lock [1-9]', page)
    assert not re.search("docks|secret", document + page)


def test_page_shows_the_health_of_each_node(cluster, tmp_path):
    observer, drained, _ = cluster.nodes
    cluster.run_command("node", "drain", "--node", drained.name)
    expected_health = ["serving", "not_serving", "serving"]
    wait_until(
        lambda: [node["health"] for node in observer.get_status()["nodes"]] == expected_health,
        "every node has reported its health",
    )
    assert '<td class="not_serving">not serving' in render_status_page(observer, tmp_path / "page")


def test_conflicts_on_one_key_are_recorded_once_a_second(shared_cluster):
    first, second, observer = shared_cluster.nodes
    create_table(shared_cluster, "counters")
    increment = "UPDATE counters SET n = n + 1 WHERE id = 'secret'"
    for _ in range(5):
        with first.open_connection(options="-c quorate.read_consistency=linearizable") as loser:
            loser.execute("BEGIN; TABLE counters")
            second.execute_sql(increment)
            with pytest.raises(psycopg.errors.SerializationFailure):
                loser.execute(f"{increment}; COMMIT")
    [(key, event_count, seconds)] = observer.execute_sql(
        """SELECT key, count(*), extract(epoch FROM max(time + duration) - min(time + duration))
           FROM quorate.contention_events
           WHERE table_name = 'counters' AND kind = 'conflict' AND node = %s GROUP BY key""",
        [first.name],
    )
    assert key == "(secret)" and event_count <= seconds + 2


@pytest.mark.parametrize(
    ("statement", "table_name"),
    [
        ("SELECT pg_advisory_xact_lock(7)", None),
        ("LOCK TABLE whole", "whole"),
        ("UPDATE long_keys SET n = 1", "long_keys"),
    ],
)
def test_wait_for_no_single_short_key_has_no_key(shared_cluster, statement, table_name):
    node = shared_cluster.nodes[2]
    if table_name:
        create_table(shared_cluster, table_name)
        node.execute_sql(f"UPDATE {table_name} SET id = repeat('x', 300)")
    with (
        concurrent.futures.ThreadPoolExecutor() as executor,
        node.open_connection() as waiter,
        node.open_connection() as holder,
    ):
        holder.execute(f"{BEGIN}; {statement}")
        future = executor.submit(waiter.execute, f"{BEGIN}; {statement}; COMMIT")
        query = """SELECT table_name, key, blocker_pid FROM quorate.contention_events
                   WHERE waiter_pid = %s"""
        events = wait_until(
            lambda: node.execute_sql(query, [waiter.info.backend_pid]), "the wait is recorded"
        )
        holder.execute("COMMIT")
        future.result()
        assert events == [(table_name, None, holder.info.backend_pid)]


def test_views_respect_privileges_and_policies(shared_cluster):
    node = shared_cluster.nodes[0]
    create_table(shared_cluster, "guarded")
    node.execute_sql(
        """CREATE ROLE clerk LOGIN PASSWORD 'p'; CREATE ROLE stranger LOGIN PASSWORD 'p';
           CREATE ROLE watcher LOGIN PASSWORD 'p' IN ROLE pg_monitor;
           GRANT SELECT, UPDATE ON guarded TO clerk; GRANT SELECT ON guarded TO stranger"""
    )
    wait_behind_lock(shared_cluster, "guarded", user="clerk", password="p")

    def read_views(role):
        options = "-c quorate.read_consistency=linearizable"
        with node.open_connection(user=role, password="p", options=options) as connection:
            events = connection.execute(
                """SELECT key, blocker_query_id IS NOT NULL FROM quorate.contention_events
                   WHERE table_name = 'guarded'"""
            )
            roles = connection.execute(
                """SELECT DISTINCT role_name FROM quorate.statement_statistics
                   WHERE query ~ '^(UPDATE|SELECT FROM) guarded' ORDER BY 1"""
            )
            return events.fetchall(), [name for (name,) in roles]

    assert read_views("stranger") == ([], [])
    assert read_views("watcher") == ([(None, True)], ["admin", "clerk"])
    assert read_views("clerk") == ([("(secret)", False)], ["clerk"])
    node.execute_sql("ALTER TABLE guarded ENABLE ROW LEVEL SECURITY")
    assert read_views("clerk") == ([(None, False)], ["clerk"])
