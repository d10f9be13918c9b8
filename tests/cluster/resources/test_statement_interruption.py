"""Every statement yields to others and obeys statement_timeout."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from node_operations import (
    get_sequencer_and_followers,
    pause_node,
)
from outcomes import (
    SUCCESS,
    try_execute,
)
from sql_workloads import (
    JOBS_SCHEMA,
    QUERY_CANCELED,
)

pytestmark = pytest.mark.resource_intensive


@pytest.mark.parametrize(
    "statement",
    [
        pytest.param(
            "SELECT repeat('ab', 300000) ~ '(?:[ab]{200}){5}a(?:[ab]{200}){5}c'", id="match"
        ),
        pytest.param("SELECT 'a' ~ repeat('[[:alpha:]]', 60000)", id="compile"),
        pytest.param(
            "CREATE TYPE codes AS ENUM (" + ", ".join(f"'{i:06}'" for i in range(90000)) + ")",
            id="enum",
        ),
        pytest.param("ALTER ROLE admin PASSWORD 'a" + "\u0301\u0316" * 100000 + "'", id="password"),
        pytest.param(
            f"SELECT ARRAY[{', '.join(['md5(body)'] * 100)}] "
            "FROM (SELECT repeat('x', 50000000 + n) body FROM generate_series(1, 1) n) texts",
            id="md5",
        ),
        pytest.param(
            "SELECT repeat('a', 1000000) LIKE '%' || repeat('a_', 20000) || 'b%'", id="control_like"
        ),
    ],
)
def test_long_statement_yields_to_other_clients(start_cluster, statement):
    cluster = start_cluster(node_count=1, sql_thread_count=1)
    connection = cluster.open_connection()
    connection.execute("SET statement_timeout = '500ms'")

    with cluster.check_small_writes(latency_limit_s=2):
        outcome = try_execute(connection, statement)

    expected_sqlstates = (
        {"54000"} if "PASSWORD" in statement else {QUERY_CANCELED, SUCCESS, "2201B"}
    )
    assert outcome.duration_s < 3 and outcome.sqlstate in expected_sqlstates


@pytest.mark.parametrize("pattern", [".{0,80}damaged.{0,80}", ".{1,255}xyz"])
def test_long_pattern_over_long_texts_stays_fast(start_cluster, pattern):
    """RE2's DFA takes milliseconds, and the automaton about a minute."""
    connection = start_cluster(node_count=1).execute_setup("SET statement_timeout = '10s'")
    query = "SELECT FROM generate_series(1, 500) g WHERE repeat('abc def ', 4000) || g ~* %s"
    assert connection.execute(query, [pattern]).rowcount == 0


def test_long_alternation_matches_long_text(start_cluster):
    connection = start_cluster(node_count=1).open_connection()
    pattern = "|".join(f"TVF{number * 7:012}DE" for number in range(1, 4001))
    text = "abc def " * 400 + "TVF000000000014DE"
    rows = connection.execute("SELECT regexp_substr(%s, %s)", [text, pattern]).fetchall()
    assert rows == [("TVF000000000014DE",)]


def test_interruptible_search_finds_same_matches(start_cluster):
    """The last alternative never matches, but makes RE2's DFA fail on the text's first part."""
    connection = start_cluster(node_count=1).open_connection()
    generator = random.Random(0)
    prefix = "".join(generator.choices("01", k=60_000))
    atoms = ["a", "b", "é", "[^01]", "[ab]", "(a|ab)", "(b*)", "^", "$", r"\m", "(?=b)", "(?<!a)"]
    query = "SELECT %(text)s ~ %(pattern)s, regexp_replace(%(text)s, %(pattern)s, '<\\&,\\1>', 'g')"
    for _ in range(60):
        parts = generator.choices(atoms, k=generator.randint(1, 4))
        pattern = "(?:a|b| )" + "".join(
            part + generator.choice(["", "*", "+?", "?"] if part in atoms[:7] else [""])
            for part in parts
        )
        text = prefix + "".join(generator.choices("aabbé ", k=generator.randrange(12)))
        results = [
            connection.execute(query, {"text": text, "pattern": f"{pattern}|{other}"}).fetchall()
            for other in ("z", "0[01]{24}2(?:z{250}){4}")
        ]
        assert results[0] == results[1], f"{pattern=}, {text=}"


@pytest.mark.parametrize("table_count", [5000, 500], ids=["5000_tables", "control_500_tables"])
def test_drop_schema_yields_to_other_clients(start_cluster, table_count):
    cluster = start_cluster(node_count=1, sql_thread_count=1)
    connection = cluster.execute_setup("CREATE SCHEMA archive")
    for first_index in range(0, table_count, 500):
        indexes = range(first_index, first_index + 500)
        connection.execute(
            ";".join(f"CREATE TABLE archive.t{i} (id serial PRIMARY KEY)" for i in indexes)
        )
    connection.execute("SET statement_timeout = '1s'")

    with cluster.check_small_writes(latency_limit_s=2):
        outcome = try_execute(connection, "DROP SCHEMA archive CASCADE")

    assert outcome.duration_s < 3 and outcome.sqlstate in {QUERY_CANCELED, SUCCESS}


@pytest.mark.parametrize(
    "condition",
    [
        pytest.param(
            "repeat('ab', 200000 + n % 2) ~ '(?:[ab]{200}){5}a(?:[ab]{200}){5}c'", id="match"
        ),
        pytest.param("regexp_count(repeat('a', 50000 + n % 2), 'a(.*b)?') < 0", id="control_count"),
    ],
)
def test_slow_replay_does_not_block_other_nodes(start_cluster, condition):
    """A slow UPDATE on node 2 loses a conflict. Nodes 0 and 1 contend for another table's row."""
    cluster = start_cluster()
    connection = cluster.execute_setup(
        "CREATE TABLE reports (id int PRIMARY KEY, n int); INSERT INTO reports VALUES (1, 0)",
        "CREATE TABLE counters (id int PRIMARY KEY, n int); INSERT INTO counters VALUES (1, 0)",
    )
    slow_statement = f"UPDATE reports SET n = n + 1 WHERE id = 1 AND NOT {condition}"

    def increment_counter(client):
        return try_execute(client, "UPDATE counters SET n = n + 1 WHERE id = 1")

    with (
        cluster.run_loops(increment_counter, [0, 0, 1, 1], interval_s=0.002) as outcomes,
        ThreadPoolExecutor(1) as executor,
    ):
        slow_outcome = executor.submit(try_execute, cluster.open_connection(2), slow_statement)
        time.sleep(1)
        connection.execute("UPDATE reports SET n = n + 1")

    assert slow_outcome.result().sqlstate == SUCCESS
    assert max(outcome.duration_s for outcome in outcomes) < 2


@pytest.mark.parametrize(
    "preparation, statement",
    [
        pytest.param("BEGIN; SELECT * FROM scans FOR UPDATE", "COMMIT", id="commit_with_row_lock"),
        pytest.param("BEGIN; DELETE FROM scans", "COMMIT", id="control_commit_without_lock"),
        pytest.param("SELECT 1", "SELECT last_value FROM numbers", id="sequence_relation"),
        pytest.param("SELECT 1", "SELECT count(*) FROM pg_locks", id="pg_locks"),
        pytest.param("SELECT pg_advisory_lock(1)", "SELECT pg_advisory_unlock(1)", id="unlock"),
        pytest.param(
            "SET quorate.read_consistency = linearizable", "SELECT * FROM scans", id="control_table"
        ),
    ],
)
def test_statement_timeout_ends_wait_for_quorum(start_cluster, preparation, statement):
    cluster = start_cluster()
    connection = cluster.execute_setup(
        "CREATE SEQUENCE numbers; CREATE TABLE scans (id int); INSERT INTO scans VALUES (1)"
    )
    connection.execute(preparation)
    connection.execute("SET statement_timeout = '100ms'")
    for node in (1, 2):
        pause_node(cluster, node)

    outcome = try_execute(connection, statement)

    assert outcome.duration_s < 1, f"statement_timeout=100ms, {outcome=}"


@pytest.mark.parametrize(
    "statement",
    ["SELECT nextval('job_ids')", "INSERT INTO jobs VALUES (2)"],
    ids=["nextval", "control"],
)
def test_statement_timeout_ends_wait_for_sequence_reservation(start_cluster, statement):
    cluster = start_cluster()
    cluster.execute_setup(*JOBS_SCHEMA, "CREATE SEQUENCE job_ids")
    sequencer, *followers = get_sequencer_and_followers(cluster)
    connection = cluster.open_connection(sequencer)
    connection.execute("SET statement_timeout = '100ms'")
    for node in followers:
        pause_node(cluster, node)
    outcome = try_execute(connection, statement)
    assert outcome.sqlstate != SUCCESS and outcome.duration_s < 1, outcome


def test_statement_timeout_ends_deferred_checks(start_cluster):
    connection = start_cluster(node_count=1).execute_setup(
        "CREATE TABLE docks (id int PRIMARY KEY)",
        "CREATE TABLE loads (dock_id int REFERENCES docks INITIALLY DEFERRED)",
        "BEGIN; INSERT INTO loads SELECT generate_series(1, 200000)",
        "INSERT INTO docks SELECT generate_series(1, 200000)",
    )
    outcome = try_execute(connection, "SET statement_timeout = 10; SET CONSTRAINTS ALL IMMEDIATE")
    assert outcome.sqlstate == QUERY_CANCELED, outcome
