"""The replay of an implicit READ COMMITTED transaction keeps the guarantees of that level."""

import pytest
from cluster import wait_until
from outcomes import SUCCESS, fetch_value, try_execute
from psycopg import pq

READ_COMMITTED = "SET default_transaction_isolation = 'read committed'"
SCHEMA = """CREATE TABLE series (id int PRIMARY KEY, n int, visit_count int);
    INSERT INTO series VALUES (1, 0, 0); CREATE TABLE invoices (number bigint)"""
COUNT_VISIT = "UPDATE series SET visit_count = visit_count + 1 WHERE id = 1"
COUNT_INVOICES = "SELECT count(*) FROM invoices"


def open_connections(sessions):
    """Returns two connections to one node, on which the row of `series` is a hot key."""
    sessions.create_schema(SCHEMA)
    caller, other = (sessions.open_connection(0, READ_COMMITTED) for _ in range(2))
    caller.execute(f"BEGIN ISOLATION LEVEL SERIALIZABLE; {COUNT_VISIT}")
    other.execute(COUNT_VISIT)
    assert try_execute(caller, "COMMIT").sqlstate == "40001"
    return caller, other


def start_pipeline(connection, statements, observer):
    """Returns once `statements` have run. Without Flush or Sync, the server keeps their results."""
    marker = "SELECT WHERE false"
    connection.pgconn.enter_pipeline_mode()
    for statement in [*statements, marker]:
        connection.pgconn.send_query_params(statement.encode(), None)
    connection.pgconn.flush()
    query = f"SELECT query FROM pg_stat_activity WHERE pid = {connection.info.backend_pid}"
    wait_until(lambda: fetch_value(observer, query) == marker, "the statements have run")


def finish_pipeline(connection, statements=()):
    """Runs `statements`, commits, and returns the first value of each result that has a row."""
    for statement in statements:
        connection.pgconn.send_query_params(statement.encode(), None)
    connection.pgconn.pipeline_sync()
    values = []
    while (result := connection.pgconn.get_result()) is None or (
        result.status != pq.ExecStatus.PIPELINE_SYNC
    ):
        assert result is None or not result.error_message, result.error_message
        if result is not None and result.ntuples > 0:
            values.append(int(result.get_value(0, 0)))
    connection.pgconn.exit_pipeline_mode()
    return values


def test_row_that_only_replay_leaves_unchanged_waits_for_holder(sessions):
    caller, holder = open_connections(sessions)
    upsert = "INSERT INTO series VALUES (1) ON CONFLICT (id) DO UPDATE SET n = 1 WHERE series.n = 0"
    start_pipeline(caller, [upsert, f"INSERT INTO invoices {COUNT_INVOICES}"], holder)
    holder.execute(upsert)
    holder.execute("BEGIN; SELECT FROM series WHERE id = 1 FOR UPDATE")
    number = fetch_value(holder, COUNT_INVOICES)
    call = sessions.submit_call(finish_pipeline, caller)
    sessions.wait_until_blocked(call, caller, holder)
    holder.execute(f"INSERT INTO invoices VALUES ({number}); COMMIT")
    call.result()
    assert sessions.fetch_rows("TABLE invoices ORDER BY 1") == [(0,), (1,)]


def test_later_query_sees_commit_that_earlier_query_has_seen(sessions):
    caller, writer = open_connections(sessions)
    start_pipeline(caller, ["SELECT n FROM series WHERE id = 1", COUNT_INVOICES], writer)
    writer.execute("UPDATE series SET n = 1 WHERE id = 1; INSERT INTO invoices VALUES (1)")
    first_count, second_count = finish_pipeline(caller, [COUNT_VISIT])
    assert first_count <= second_count
    assert sessions.fetch_rows("SELECT n, visit_count FROM series") == [(1, 2)]


@pytest.mark.parametrize("level", ["SERIALIZABLE", "REPEATABLE READ"])
def test_higher_level_replays_upsert_that_leaves_row_unchanged(sessions, level):
    caller, writer = open_connections(sessions)
    caller.execute("SET quorate.replay_transactions = on")
    caller.execute(
        f"""BEGIN ISOLATION LEVEL {level};
            INSERT INTO series VALUES (1) ON CONFLICT (id) DO UPDATE SET n = 1 WHERE series.n < 0;
            INSERT INTO invoices VALUES (1)"""
    )
    writer.execute(COUNT_VISIT)
    assert try_execute(caller, "COMMIT").sqlstate == SUCCESS


@pytest.mark.parametrize(
    ("column", "expected_sqlstate"), [("n", SUCCESS), ("visit_count", "40001")]
)
def test_block_replays_query_of_earlier_snapshot(sessions, column, expected_sqlstate):
    caller, writer = open_connections(sessions)
    caller.execute("SET quorate.replay_transactions = on")
    caller.execute(f"BEGIN; SELECT {column} FROM series WHERE id = 1")
    writer.execute("INSERT INTO invoices VALUES (1)")
    caller.execute(COUNT_VISIT)
    writer.execute(COUNT_VISIT)
    assert try_execute(caller, "COMMIT").sqlstate == expected_sqlstate


def test_last_query_of_earlier_snapshot_gets_new_result(sessions):
    caller, writer = open_connections(sessions)
    start_pipeline(caller, ["SELECT visit_count FROM series WHERE id = 1"], writer)
    writer.execute(COUNT_VISIT)
    assert finish_pipeline(caller, [COUNT_VISIT]) == [2]


UNTRACED_QUERIES = pytest.mark.parametrize(
    ("query", "change"),
    [
        (
            "SELECT count(*) FROM (TABLE invoices FOR UPDATE SKIP LOCKED) i",
            "INSERT INTO invoices VALUES (1)",
        ),
        ("SELECT count(*) FROM pg_class WHERE relname = 'added'", "CREATE TABLE added ()"),
        ("SELECT is_called::int FROM numbers", "SELECT nextval('numbers')"),
        ("SELECT count(to_regclass('added'))", "CREATE TABLE added ()"),
    ],
    ids=["search", "catalog", "sequence", "catalog_function"],
)


@UNTRACED_QUERIES
def test_untraced_query_sees_commit_that_earlier_query_has_seen(sessions, query, change):
    caller, writer = open_connections(sessions)
    writer.execute("CREATE SEQUENCE numbers")
    start_pipeline(caller, ["SELECT n FROM series WHERE id = 1", query], writer)
    writer.execute(f"BEGIN; {change}; UPDATE series SET n = 1 WHERE id = 1; COMMIT")
    first_count, second_count = finish_pipeline(caller, [COUNT_VISIT])
    assert first_count <= second_count


def test_catalog_query_of_last_snapshot_sees_commit_that_earlier_query_has_seen(sessions):
    caller, writer = open_connections(sessions)
    query = "SELECT count(*) FROM pg_class WHERE relname = 'added'"
    start_pipeline(caller, ["SELECT n FROM series WHERE id = 1", query, COUNT_VISIT], writer)
    writer.execute("BEGIN; CREATE TABLE added (); UPDATE series SET n = 1 WHERE id = 1; COMMIT")
    first_count, second_count = finish_pipeline(caller)
    assert first_count <= second_count


@UNTRACED_QUERIES
@pytest.mark.parametrize("level", ["serializable", "repeatable read"])
@pytest.mark.parametrize(
    "is_untraced_first", [False, True], ids=["untraced_last", "untraced_first"]
)
@pytest.mark.parametrize("prefix", ["", "INSERT INTO results "], ids=["returned", "stored"])
def test_message_at_higher_level_reads_one_snapshot(
    sessions, query, change, level, is_untraced_first, prefix
):
    caller, writer = open_connections(sessions)
    writer.execute("CREATE SEQUENCE numbers; CREATE TABLE results (value bigint)")
    caller.execute(f"SET default_transaction_isolation = '{level}'")
    queries = [prefix + "SELECT n FROM series WHERE id = 1", prefix + query]
    start_pipeline(caller, [*queries[:: -1 if is_untraced_first else 1], COUNT_VISIT], writer)
    writer.execute(f"BEGIN; {change}; UPDATE series SET n = 1 WHERE id = 1; COMMIT")
    values = finish_pipeline(caller) or [row[0] for row in sessions.fetch_rows("TABLE results")]
    assert values == [1, 1]


@pytest.mark.parametrize(
    ("query", "expected_sqlstate"),
    [
        pytest.param("SELECT FROM invoices FOR UPDATE SKIP LOCKED", "40001", id="search"),
        pytest.param("INSERT INTO invoices VALUES (nextval('numbers'))", SUCCESS, id="control"),
    ],
)
def test_block_with_untraced_read_is_not_replayed(sessions, query, expected_sqlstate):
    caller, writer = open_connections(sessions)
    caller.execute("CREATE SEQUENCE numbers; SET quorate.replay_transactions = on")
    caller.execute(f"BEGIN ISOLATION LEVEL SERIALIZABLE; {query}; {COUNT_VISIT}")
    writer.execute(COUNT_VISIT)
    assert try_execute(caller, "COMMIT").sqlstate == expected_sqlstate
