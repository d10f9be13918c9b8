"""pg_current_xact_id() and pg_xact_status()."""

import concurrent.futures
import contextlib
import itertools
import random
import shutil
import signal
import struct
import threading
from datetime import UTC, datetime, timedelta

import psycopg
import pytest
from cluster import wait_until
from postgres_server import run_postgres
from preload_libraries import CLOCK_LIBRARY_SOURCE, compile_library

LEVELS = ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"]
COUNTER = "CREATE TABLE counter (id int PRIMARY KEY, n int); INSERT INTO counter VALUES (1, 0)"
INCREMENT = "UPDATE counter SET n = n + 1 WHERE id = 1"


def get_id(connection):
    return connection.execute("SELECT pg_current_xact_id()").fetchone()[0]


def get_status(node, transaction_id):
    return node.execute_sql("SELECT pg_xact_status(%s::xid8)", [str(transaction_id)])[0][0]


def wait_for_outcome(nodes, transaction_id):
    def find_outcome():
        with contextlib.suppress(psycopg.OperationalError, psycopg.errors.ReadOnlySqlTransaction):
            status = get_status(random.choice(nodes), transaction_id)
            assert status is not None
            return status if status != "in progress" else None

    return wait_until(find_outcome, f"transaction {transaction_id} has an outcome")


def begin_increment(node, level="SERIALIZABLE"):
    connection = node.open_connection()
    connection.execute(f"BEGIN ISOLATION LEVEL {level}; {INCREMENT}")
    return connection, get_id(connection)


GET_ID = "SELECT pg_current_xact_id()"
SCRIPTS = [
    ["BEGIN", GET_ID, "INSERT INTO notes VALUES (1)", "COMMIT"],
    ["BEGIN", GET_ID, "INSERT INTO notes VALUES (2)", "ROLLBACK"],
    ["BEGIN READ ONLY", GET_ID, "TABLE notes", "COMMIT"],
    ["BEGIN", GET_ID, "SELECT 1 / 0", "COMMIT"],
    ["BEGIN", "SAVEPOINT s", GET_ID, "SELECT 1 / 0", "ROLLBACK TO s", "COMMIT"],
    ["BEGIN", GET_ID, "COMMIT AND CHAIN", "INSERT INTO notes VALUES (3)", "ROLLBACK"],
    ["BEGIN", GET_ID, "ROLLBACK AND CHAIN", "INSERT INTO notes VALUES (4)", "COMMIT"],
    ["BEGIN", GET_ID, "INSERT INTO notes VALUES (6, 7)", "COMMIT"],
    ["BEGIN", GET_ID, "CREATE TABLE created ()", "COMMIT"],
    ["BEGIN", GET_ID, "CREATE TEMP TABLE report AS TABLE notes", "COMMIT"],
    ["BEGIN", GET_ID, "INSERT INTO notes SELECT generate_series(10, 200000)", "COMMIT"],
    ["BEGIN", GET_ID, "CREATE FUNCTION pg_temp.one() RETURNS int RETURN 1", "COMMIT"],
    ["BEGIN", GET_ID, "NOTIFY channel", "COMMIT"],
    [GET_ID],
    [f"{GET_ID}; ROLLBACK; INSERT INTO notes VALUES (5)"],
]


def run_scripts(address, observer_address, level):
    """Returns the status after each statement, and whether the session still has the identifier."""
    results = []
    with (
        psycopg.connect(address, autocommit=True) as connection,
        psycopg.connect(observer_address, autocommit=True) as observer,
    ):
        connection.execute(f"SET default_transaction_isolation = '{level}'")
        connection.execute(
            "CREATE TABLE notes (id int UNIQUE, up int REFERENCES notes (id) INITIALLY DEFERRED)"
        )
        for script in SCRIPTS:
            transaction_id = None
            for statement in script:
                with contextlib.suppress(psycopg.DataError, psycopg.IntegrityError):
                    cursor = connection.execute(statement)
                    transaction_id = cursor.fetchone()[0] if GET_ID in statement else transaction_id
                status = observer.execute("SELECT txid_status(%s::int8)", [transaction_id])
                is_current = None
                if transaction_id and connection.info.transaction_status.name != "INERROR":
                    query = "SELECT pg_current_xact_id_if_assigned() = %s::xid8"
                    is_current = connection.execute(query, [transaction_id]).fetchone()[0]
                results.append((statement, status.fetchone()[0], bool(is_current)))
        connection.execute("DROP TABLE notes, created")
    return results


@pytest.mark.parametrize("level", LEVELS)
def test_statuses_match_postgres(shared_cluster, level):
    origin, observer, _ = (node.get_connection_string() for node in shared_cluster.nodes)
    with run_postgres(15) as postgres:
        assert run_scripts(origin, observer, level) == run_scripts(postgres, postgres, level)


@pytest.mark.parametrize("retry", ["off", "statement", "transaction", "replay", "rows"])
def test_repeated_statement_has_one_identifier_that_commits(shared_cluster, retry):
    origin, observer, _ = shared_cluster.nodes
    origin.execute_sql(f"CREATE TABLE ids_{retry} (id int PRIMARY KEY, writer xid8)")
    with origin.open_connection(options=f"-c quorate.force_retry={retry}") as connection:
        query = f"INSERT INTO ids_{retry} VALUES (%s, pg_current_xact_id()) RETURNING writer"
        ids = [connection.execute(query, [key], prepare=True).fetchone() for key in range(5)]
    # A discarded attempt has taken none.
    assert [int(value) - int(ids[0][0]) for (value,) in ids] == list(range(5))
    query = f"SELECT writer, pg_xact_status(writer) FROM ids_{retry} ORDER BY writer"
    assert observer.execute_sql(query) == [(value, "committed") for (value,) in ids]


def test_each_transaction_of_a_procedure_has_its_own_identifier(shared_cluster):
    origin, observer, _ = shared_cluster.nodes
    origin.execute_sql(
        """CREATE PROCEDURE end_twice(OUT first xid8, OUT second xid8, OUT third xid8)
           LANGUAGE plpgsql AS $$ BEGIN
               first := pg_current_xact_id(); ROLLBACK;
               second := pg_current_xact_id(); COMMIT;
               third := pg_current_xact_id();
           END $$"""
    )
    [ids] = origin.execute_sql("CALL end_twice(NULL, NULL, NULL)")
    assert len(set(ids)) == 3
    assert [get_status(observer, value) for value in ids] == ["aborted", "committed", "committed"]


def test_canceled_commit_has_an_outcome(cluster):
    origin, sequencer = cluster.find_follower(), cluster.find_sequencer()
    origin.execute_sql(COUNTER)
    connection, transaction_id = begin_increment(origin)
    connection.execute("SET statement_timeout = 50")
    others = [node for node in cluster.nodes if node is not origin]
    for node in others:
        node.send_signal(signal.SIGSTOP)
    with pytest.raises(psycopg.Error) as error:
        connection.execute("COMMIT")
    for node in others:
        node.send_signal(signal.SIGCONT)
    outcome = wait_for_outcome([sequencer], transaction_id)
    # A loaded machine may refuse the commit before it is submitted.
    assert error.value.sqlstate == "08007" or outcome == "aborted"
    cluster.wait_until_synced()
    assert origin.execute_sql("SELECT n FROM counter") == [(int(outcome == "committed"),)]
    connection.close()


def test_unassigned_identifier_is_null_and_stays_usable(shared_cluster):
    origin, observer, _ = shared_cluster.nodes
    [(last_id,)] = origin.execute_sql("SELECT txid_current()")
    for transaction_id in (0, 3, last_id + 1, 2**64 - 1):
        assert get_status(observer, transaction_id) is None
    assert origin.execute_sql("SELECT txid_current()") == [(last_id + 1,)]
    assert get_status(observer, last_id + 1) == "committed"


def test_aborted_transaction_of_a_paused_node_cannot_commit(cluster):
    origin, observer = cluster.find_follower(), cluster.find_sequencer()
    observer.execute_sql("CREATE TABLE notes (id int PRIMARY KEY)")
    blocks = []
    for level, writes_first in itertools.product(LEVELS, (False, True)):
        connection = origin.open_connection(options="-c quorate.read_consistency=linearizable")
        connection.execute(f"BEGIN ISOLATION LEVEL {level}")
        if writes_first:
            connection.execute("INSERT INTO notes VALUES (%s)", [len(blocks)])
        blocks.append((connection, get_id(connection)))
        assert get_status(observer, blocks[-1][1]) == "in progress"
    origin.send_signal(signal.SIGSTOP)
    assert {wait_for_outcome([observer], block[1]) for block in blocks} == {"aborted"}
    origin.send_signal(signal.SIGCONT)
    wait_until(lambda: origin.name in observer.get_status()["members"], "the node returns")
    cluster.wait_until_synced()
    for index, (connection, transaction_id) in enumerate(blocks):
        with connection, pytest.raises(psycopg.errors.SerializationFailure):
            connection.execute(f"INSERT INTO notes VALUES ({100 + index}); COMMIT")
        assert get_status(origin, transaction_id) == "aborted"
    assert observer.execute_sql("TABLE notes") == []


def test_answer_needs_a_quorum(cluster):
    survivor, *others = cluster.nodes
    [(transaction_id,)] = survivor.execute_sql("SELECT txid_current()")
    with survivor.open_connection() as connection:
        for node in others:
            node.kill_process()
        with pytest.raises(psycopg.errors.CannotConnectNow):
            connection.execute("SELECT txid_status(%s)", [transaction_id])


@pytest.mark.resource_intensive
def test_counter_is_exact_under_kills(cluster):
    cluster.nodes[0].execute_sql(COUNTER)
    is_finished = threading.Event()
    outcomes = []
    resolved_outcomes = []

    def run_increment(connection, level):
        connection.execute(f"BEGIN ISOLATION LEVEL {level}")
        transaction_id = get_id(connection)
        try:
            connection.execute(f"{INCREMENT}; COMMIT")
            outcomes.append((transaction_id, "committed"))
        except psycopg.errors.SerializationFailure:
            outcomes.append((transaction_id, "aborted"))
            connection.execute("ROLLBACK")
        except psycopg.Error:
            connection.close()
            resolved_outcomes.append(wait_for_outcome(cluster.nodes, transaction_id))
            outcomes.append((transaction_id, resolved_outcomes[-1]))

    def run_client(node, level):
        while not is_finished.wait(0.05):
            with (
                contextlib.suppress(psycopg.Error),
                contextlib.closing(node.open_connection()) as connection,
            ):
                while not is_finished.is_set():
                    run_increment(connection, level)

    # Two READ COMMITTED clients of one node transfer the row's lock.
    clients = list(itertools.product(cluster.nodes, ["READ COMMITTED", *LEVELS[::2]]))
    with concurrent.futures.ThreadPoolExecutor(len(clients)) as executor:
        futures = [executor.submit(run_client, *client) for client in clients]
        try:
            wait_until(
                lambda: any(
                    node.get_metrics()["quorate_lock_transfers_total"] for node in cluster.nodes
                ),
                "a lock is transferred",
            )
            for index in range(5):
                min_count = len(outcomes) + 100
                wait_until(lambda: len(outcomes) > min_count, "the clients progress")  # noqa: B023
                choices = [[cluster.find_sequencer()], [cluster.find_follower()], cluster.nodes]
                for node in choices[index % 3]:
                    node.kill_process()
                cluster.start_nodes()
        finally:
            is_finished.set()
        for future in futures:
            future.result()
    ids, statuses = (list(column) for column in zip(*outcomes, strict=True))
    assert resolved_outcomes and len(set(ids)) == len(ids)
    assert cluster.nodes[0].execute_sql("SELECT n FROM counter") == [(statuses.count("committed"),)]
    query = "SELECT array_agg(pg_xact_status(id::xid8)) FROM unnest(%s::text[]) id"
    for node in cluster.nodes:
        assert node.execute_sql(query, [ids]) == [(statuses,)]
    cluster.verify_data()


def test_expired_identifier_is_null_and_cannot_commit(create_cluster):
    cluster = create_cluster(node_count=1)
    [node] = cluster.nodes
    offset_path = cluster.directory / "clock-offset"
    offset_path.write_bytes(struct.pack("l", -2 * 86400))
    library_path = offset_path.with_suffix(".so")
    compile_library(CLOCK_LIBRARY_SOURCE, library_path, OFFSET_PATH=offset_path)
    node.environment = {"LD_PRELOAD": str(library_path), "ASAN_OPTIONS": "verify_asan_link_order=0"}
    cluster.initialize_cluster()
    node.execute_sql(COUNTER)
    [(committed_id,)] = node.execute_sql("SELECT txid_current()")
    blocks = [begin_increment(node, level) for level in LEVELS]
    with offset_path.open("r+b") as file:
        file.write(struct.pack("l", 0))

    def skip_to_age(hour_count):
        time = datetime.now(UTC) + timedelta(days=-2, hours=hour_count)
        cluster.run_command("expiry", "resume", "--time", time)

    skip_to_age(23.9)
    assert get_status(node, committed_id) == "committed"
    skip_to_age(24.2)
    wait_until(lambda: get_status(node, committed_id) is None, "the identifier expires")
    for connection, transaction_id in blocks:
        assert get_status(node, transaction_id) is None
        with connection, pytest.raises(psycopg.errors.SerializationFailure):
            connection.execute("COMMIT")
    assert node.execute_sql("SELECT n FROM counter") == [(0,)]
    [(new_id,)] = node.execute_sql("SELECT txid_current()")
    assert get_status(node, new_id) == "committed"


def test_identifiers_of_an_abandoned_history_are_null_and_not_reused(create_cluster):
    cluster = create_cluster(node_count=1).initialize_cluster()
    [node] = cluster.nodes
    copy_directory = node.data_directory.with_suffix(".copy")
    old_ids = node.execute_sql("SELECT txid_current()")
    node.stop_process()
    shutil.copytree(node.data_directory, copy_directory)
    cluster.start_nodes()
    old_ids += node.execute_sql("SELECT txid_current()")
    node.stop_process()
    shutil.rmtree(node.data_directory)
    copy_directory.rename(node.data_directory)
    cluster.run_command("recover", "--node", node.name, "--confirm", "test")
    cluster.start_nodes()
    assert node.execute_sql("SELECT txid_current()")[0] > max(old_ids)
    assert [get_status(node, transaction_id) for (transaction_id,) in old_ids] == [None, None]


@pytest.mark.parametrize("command", ["restore", "recover"])
def test_earlier_identifiers_have_no_status_in_a_new_history(create_cluster, command):
    cluster = create_cluster(node_count=1).initialize_cluster()
    [node] = cluster.nodes
    backup_directory = cluster.directory / "backup"
    node.execute_sql(COUNTER)

    def increment_counter(ending):
        connection, transaction_id = begin_increment(node)
        with connection:
            connection.execute(ending)
        return transaction_id

    ids = [increment_counter("COMMIT"), increment_counter("ROLLBACK")]
    assert [get_status(node, value) for value in ids] == ["committed", "aborted"]
    cluster.run_command("backup", "--directory", backup_directory)
    # The restore loses this commit, which must not become "aborted".
    ids.append(increment_counter("COMMIT"))
    node.stop_process()
    if command == "restore":
        shutil.rmtree(node.data_directory)
        cluster.run_command(command, "--node", node.name, "--directory", backup_directory)
    else:
        cluster.run_command(command, "--node", node.name, "--confirm", "test")
    cluster.start_nodes()
    new_id = increment_counter("COMMIT")
    assert int(new_id) > max(map(int, ids))
    assert [get_status(node, value) for value in [*ids, new_id]] == [None] * 3 + ["committed"]
