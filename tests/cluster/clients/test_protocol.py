"""Sends the same messages to Quorate and to PostgreSQL, and requires the same replies."""

import select
import socket
import struct
from collections.abc import Iterator

import pytest
from cluster import DEFAULT_TIMEOUT, Cluster
from postgres_server import run_postgres
from wire_client import (
    COPY_DONE,
    FLUSH,
    SYNC,
    WireClient,
    make_bind,
    make_close,
    make_describe,
    make_execute,
    make_message,
    make_parse,
    make_query,
    make_startup,
    make_statement,
)

pytestmark = pytest.mark.sanitizer

SETUP = """
    DROP TABLE IF EXISTS t;
    CREATE TABLE t (id int PRIMARY KEY, note text);
    INSERT INTO t VALUES (1, 'a'), (2, 'b'), (3, NULL)
"""
COUNT = "SELECT count(*) FROM t"
ROWS = "SELECT id FROM t ORDER BY id"

# A step is a simple query, messages that end with one Sync, or messages and the last reply's type.
Step = str | bytes | tuple[bytes, str]

SCRIPTS: dict[str, list[Step]] = {
    "empty_queries": ["", " ; ;", "-- comment", make_statement("") + SYNC, SYNC],
    "multiple_statements_are_atomic": [
        "INSERT INTO t VALUES (4); SELECT 1 / (id - 1) FROM t ORDER BY 1; SELECT 2",
        "INSERT INTO t VALUES (5); COMMIT; INSERT INTO t VALUES (6); INSERT INTO t VALUES (1)",
        "INSERT INTO t VALUES (7); BEGIN; INSERT INTO t VALUES (8)",
        "ROLLBACK",
        "INSERT INTO t VALUES (9); SELEC",
        ROWS,
    ],
    "implicit_transaction_ends_at_sync": [
        make_statement("INSERT INTO t VALUES (4)")
        + make_statement("INSERT INTO t VALUES (1)")
        + make_statement("INSERT INTO t VALUES (5)")
        + make_query("SELECT 1")
        + SYNC,
        COUNT,
    ],
    "flush_and_errors_are_sent_without_sync": [
        (make_parse("SELECT note FROM t WHERE id = $1") + make_describe("S") + FLUSH, "T"),
        (make_parse("SELECT absent FROM t") + make_describe("S") + FLUSH, "E"),
        SYNC,
        make_bind(b"1") + SYNC,
    ],
    "parameter_types_and_formats": [
        make_parse("INSERT INTO t VALUES ($1, $2)", "s", [21, 0]) + make_describe("S", "s") + SYNC,
        make_bind(b"\0\4", None, statement="s", formats=[1, 0]) + make_execute() + SYNC,
        make_parse("SELECT id, note FROM t WHERE id > $1 ORDER BY 1")
        + make_bind(struct.pack("!i", 1), formats=[1], result_formats=[1, 0])
        + make_describe("P")
        + make_execute()
        + SYNC,
        make_bind(b"x") + SYNC,
        make_bind(b"\xff") + SYNC,
        make_bind(b"\0\0\0\0\0", formats=[1]) + SYNC,
        make_bind() + SYNC,
        make_bind(b"1", formats=[0, 0]) + SYNC,
        make_bind(b"1", result_formats=[0, 0, 0]) + SYNC,
        make_bind(b"1", formats=[2]) + SYNC,
        "SELECT $1",
    ],
    "statement_names": [
        make_parse(COUNT, "s") + make_parse(COUNT, "s") + SYNC,
        make_close("S", "s") + make_close("S", "s") + make_close("P", "p") + SYNC,
        make_describe("S", "s") + SYNC,
        make_describe("P", "p") + SYNC,
        make_execute("p") + SYNC,
        make_parse("SELECT 1; SELECT 2") + SYNC,
        make_parse(COUNT) + SYNC,
        "SELECT 1",
        make_bind() + SYNC,
    ],
    "row_limits": [
        "BEGIN",
        make_parse(ROWS) + make_bind(portal="p") + make_execute("p", 2) + SYNC,
        "DELETE FROM t",
        make_bind(portal="p") + SYNC,
        "ROLLBACK; BEGIN",
        make_parse(ROWS) + make_bind(portal="p") + make_execute("p", 1) + SYNC,
        "DELETE FROM t",
        make_execute("p", 2) + make_execute("p", 2) + make_execute("p") + SYNC,
        "ROLLBACK",
        make_execute("p") + SYNC,
        make_parse("UPDATE t SET note = 'x' RETURNING note") + make_bind() + SYNC,
        make_bind() + make_execute("", 1) + SYNC,
        "SELECT note FROM t",
        make_parse("DELETE FROM t") + make_bind() + make_execute("", 1) + make_execute() + SYNC,
        COUNT,
    ],
    "failed_block": [
        make_parse(COUNT, "count") + make_parse("ROLLBACK", "rollback") + SYNC,
        "BEGIN; BEGIN; INSERT INTO t VALUES (4); INSERT INTO t VALUES (1)",
        "SELECT 1",
        "SHOW search_path",
        "SAVEPOINT s",
        "",
        make_parse(COUNT) + SYNC,
        make_bind(statement="count") + SYNC,
        make_describe("S", "count") + SYNC,
        make_bind(statement="rollback") + make_execute() + SYNC,
        "BEGIN; SELEC",
        "BEGIN; SELECT absent",
        "COMMIT",
        "COMMIT",
        "ROLLBACK",
        COUNT,
    ],
    "savepoints": [
        "SAVEPOINT a",
        "BEGIN; SAVEPOINT a; INSERT INTO t VALUES (4); SAVEPOINT b; SAVEPOINT a",
        "SET application_name = 'inner'; CREATE TABLE u (id int); INSERT INTO t VALUES (4)",
        "RELEASE a",
        "ROLLBACK TO a; SHOW application_name; " + COUNT,
        "TABLE u",
        "ROLLBACK TO b; RELEASE b; ROLLBACK TO b",
        "ROLLBACK TO a; INSERT INTO t VALUES (5); COMMIT",
        ROWS,
    ],
    "transaction_modes": [
        "START TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY; SHOW transaction_isolation",
        "COMMIT AND CHAIN; SHOW TRANSACTION ISOLATION LEVEL; DELETE FROM t",
        "ROLLBACK; SHOW transaction_read_only; SHOW transaction_isolation",
        "BEGIN; SELECT 1; SET TRANSACTION ISOLATION LEVEL READ COMMITTED",
        "ROLLBACK; BEGIN READ ONLY; SELECT 1; SET TRANSACTION READ WRITE",
        "ROLLBACK",
        "SET TRANSACTION READ ONLY",
        "COMMIT AND CHAIN",
        "BEGIN; SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY; DELETE FROM t; COMMIT",
        "INSERT INTO t VALUES (1)",
        "DROP TABLE t",
        "BEGIN READ WRITE; INSERT INTO t VALUES (1); COMMIT",
    ],
    "settings": [
        "SET statement_timeout = 120000; SHOW statement_timeout",
        "BEGIN; SET LOCAL statement_timeout = '1.5h'; SHOW statement_timeout; COMMIT",
        "BEGIN; SET statement_timeout TO '61s'; SET LOCAL statement_timeout = 0; COMMIT",
        "SET statement_timeout = 0; SELECT absent",
        "SELECT current_setting('statement_timeout'), current_setting('a.b', true)",
        "SELECT setting, unit FROM pg_settings WHERE name = 'statement_timeout'",
        "SET LOCAL work_mem = '1GB'",
        "SET statement_timeout = -1",
        "SET statement_timeout = '1 parsec'",
        "SET absent = 1",
        "SET server_version = '1'",
        "SET row_security = maybe",
        "SET TIME ZONE 'europe/berlin'; SELECT '2020-06-01 12:00Z'::timestamptz",
        "SET TIME ZONE -7",
        "SET TIME ZONE INTERVAL '+05:30' HOUR TO MINUTE",
        "SET TIME ZONE 'Nowhere'",
        "SET TIME ZONE DEFAULT; SET NAMES 'utf-8'; SET DateStyle = iso, mdy",
        "SELECT set_config('app.depot', 'east', false), set_config('app.shift', 'late', true)",
        "SHOW app.depot",
        "RESET ALL; SHOW statement_timeout; SELECT current_setting('app.depot')",
        "SET client_min_messages = error; DROP TABLE IF EXISTS absent; COMMIT",
        make_statement("SHOW timezone") + SYNC,
    ],
    "statement_timeout": [
        "BEGIN; SET statement_timeout = 500",
        "SELECT pg_sleep(1000)",
        "ROLLBACK",
    ],
    "search_path_and_roles": [
        "CREATE SCHEMA other; CREATE TABLE other.t (id int); CREATE ROLE clerk",
        make_parse(COUNT, "s") + make_bind(statement="s") + make_execute() + SYNC,
        'SET search_path = "No Such", other; SHOW search_path; SELECT current_schemas(true)',
        make_bind(statement="s") + make_execute() + SYNC,
        "SELECT set_config('search_path', '', false); SELECT current_schema",
        make_bind(statement="s") + SYNC,
        "RESET search_path; SET ROLE clerk; SELECT current_user, session_user, current_catalog",
        "EXECUTE s",
        "SET ROLE absent",
        "RESET ROLE",
    ],
    "schema_change_under_a_prepared_statement": [
        make_parse("SELECT * FROM t", "all") + make_parse(ROWS, "ids") + SYNC,
        "ALTER TABLE t ADD extra int",
        make_bind(statement="ids") + make_execute() + SYNC,
        make_bind(statement="all") + make_execute() + SYNC,
        "DROP TABLE t",
        make_bind(statement="ids") + SYNC,
    ],
    "sql_prepared_statements": [
        'PREPARE "as" (bigint) AS SELECT note AS n FROM t WHERE id = $1',
        'EXECUTE "as" (1 + 1); EXECUTE "as" (\'1\')',
        make_statement('EXECUTE "as" (3)') + SYNC,
        make_bind(b"1", statement="as") + make_execute() + SYNC,
        "SELECT name, parameter_types, from_sql FROM pg_prepared_statements",
        'EXECUTE "as"',
        'PREPARE "as" AS SELECT 1',
        "PREPARE d AS DELETE FROM t WHERE id = $1; EXECUTE d (1); DEALLOCATE d",
        "EXECUTE d (1)",
        "DEALLOCATE d",
        "DEALLOCATE ALL",
    ],
    "cursors": [
        f"DECLARE c CURSOR FOR {ROWS}",
        f"BEGIN; DECLARE c NO SCROLL CURSOR FOR {ROWS}; DELETE FROM t; FETCH c; MOVE c",
        "SAVEPOINT s; DECLARE d CURSOR FOR SELECT 1; FETCH ALL c; FETCH c; ROLLBACK TO s; FETCH d",
        "ROLLBACK TO s; FETCH PRIOR c",
        f"ROLLBACK; DECLARE h CURSOR WITH HOLD FOR {ROWS}",
        make_parse("FETCH ALL h") + make_bind() + make_execute("", 2) + make_execute() + SYNC,
        "SELECT name, is_holdable FROM pg_cursors",
        "CLOSE h; CLOSE h",
        "BEGIN",
        make_statement("DECLARE p CURSOR FOR SELECT id FROM t WHERE id = $1", b"2") + SYNC,
        make_describe("P", "p") + make_execute("p") + SYNC,
    ],
    "scroll_cursor": [
        f"BEGIN; DECLARE c SCROLL CURSOR FOR {ROWS}",
        "FETCH 0 c; FETCH PRIOR c; FETCH LAST c; FETCH 0 c; FETCH BACKWARD ALL c; FETCH 2 c",
        "FETCH RELATIVE -1 c; FETCH ABSOLUTE 9 c; FETCH PRIOR c; FETCH ABSOLUTE -9 c; FETCH c",
        "MOVE ALL c; FETCH -2 c; MOVE 0 c; MOVE ABSOLUTE 0 c; FETCH RELATIVE 2 c; FETCH FIRST c",
    ],
    # From its third use, a query's shape runs without being parsed.
    "queries_that_differ_in_literals": [
        query.replace("?", literal)
        for query in [
            "SELECT id FROM t WHERE id = ? ORDER BY 1",
            "SELECT id, note FROM t WHERE id > 0 ORDER BY ?",
            "SELECT ?, id FROM t WHERE id IN (?, 2) AND id BETWEEN ? AND 3 ORDER BY id LIMIT 2",
            "SELECT id FROM t WHERE id -? < 0 OR id*? = 4 OR id%? = 1 ORDER BY id",
            "SELECT id FROM t WHERE id > - ? AND id <> -(?) ORDER BY id",
            "SELECT id FROM t WHERE id <> ?::int2 ORDER BY id",
            "SELECT id FROM t WHERE note = ? OR note = E'\\'?' OR note = text ? ORDER BY id",
            'SELECT id FROM t WHERE note = ?::varchar(1) OR "note" = ?::text ORDER BY id',
            "UPDATE t SET note = ? WHERE id = 3 RETURNING note",
            "UPDATE t SET note = note || ? WHERE id = 1 RETURNING note",
            "INSERT INTO t VALUES (?, ?) ON CONFLICT (id) DO UPDATE SET note = 'c' RETURNING *",
        ]
        for literals in [
            ["1", "2", "1", "3", "2", "32768", "007"],
            ["-1", "-2", "-3", "-32768", "-2147483648"],
            ["2147483648", "2147483649", "9223372036854775807", "9223372036854775808"],
            ["1.0", "1.5", "2.50", "2.00", "1e0", ".5", "1."],
            ["'1'", "'2'", "' 3'", "'a'", "'ab'", "''", "'it''s'", "'--'", "'a'\n'b'"],
        ]
        for literal in literals
    ],
    "pool_resets": [
        "SET application_name = 'pooled'; PREPARE s AS SELECT 1",
        "SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL",
        "BEGIN; DISCARD ALL",
        "ROLLBACK",
        "DISCARD PLANS; DISCARD SEQUENCES; DISCARD TEMP",
        "DISCARD ALL",
        "EXECUTE s",
        "SELECT pg_is_in_recovery()",
    ],
    "copy": [
        (make_query("COPY t FROM STDIN; " + COUNT), "G"),
        make_message("d", b"4\t") + FLUSH + SYNC + make_message("d", b"d\n") + COPY_DONE,
        (make_statement("COPY t FROM STDIN") + SYNC, "G"),
        make_message("d", b"5\te\n") + make_message("f", b"stop\0") + SYNC,
        (make_query("COPY t FROM STDIN"), "G"),
        make_message("d", b"x\ty\n") + make_message("d", b"6\tf\n") + COPY_DONE,
        "COPY t TO STDOUT",
        make_statement(f"COPY ({ROWS}) TO STDOUT") + SYNC,
    ],
    "malformed_messages": [
        make_message("P", b"no terminator") + SYNC,
        make_parse(COUNT) + make_message("B", b"\0\0\0") + SYNC,
        make_message("D", b"X\0") + SYNC,
        make_message("Q", b"SELECT 1\0extra"),
        make_message("Q", b"SELECT '\xff'\0"),
        (make_message("?"), "E"),
    ],
}


@pytest.fixture(scope="module")
def postgres() -> Iterator[str]:
    with run_postgres() as connection_string:
        yield connection_string


def run_script(connection_string: str, steps: list[Step]) -> list[tuple[Step, list[str]]]:
    transcript = []
    with WireClient.open_authenticated(connection_string) as client:
        assert not any(reply[0] == "E" for reply in client.exchange(make_query(SETUP)))
        for step in steps:
            request = make_query(step) if isinstance(step, str) else step
            replies = client.exchange(*request if isinstance(request, tuple) else (request,))
            # Whether an error is found before or after RowDescription depends on the planner.
            if len(replies) > 2 and replies[-3][0] + replies[-2][0] == "TE":
                del replies[-3]
            # The order of ParameterStatus messages is unspecified.
            statuses = sorted(reply for reply in replies if reply[0] == "S")
            transcript.append((step, [reply for reply in replies if reply[0] != "S"] + statuses))
    return transcript


@pytest.mark.parametrize("name", SCRIPTS)
def test_replies_match_postgres(shared_cluster: Cluster, postgres: str, name: str) -> None:
    actual = run_script(shared_cluster.nodes[0].get_connection_string(), SCRIPTS[name])
    expected = run_script(postgres, SCRIPTS[name])
    differences = [
        f"{step!r}\n  actual:   {replies}\n  expected: {expected_replies}"
        for (step, replies), (_, expected_replies) in zip(actual, expected, strict=True)
        if replies != expected_replies
    ]
    assert not differences, "\n".join(differences)


def open_socket(cluster: Cluster) -> WireClient:
    return WireClient(socket.create_connection((cluster.nodes[0].host, cluster.nodes[0].sql_port)))


def make_request(code: int) -> bytes:
    return make_message("", struct.pack("!i", code))


def test_declines_gss_and_negotiates_a_newer_protocol_down(shared_cluster: Cluster) -> None:
    with open_socket(shared_cluster) as client:
        client.socket.sendall(make_request(80877104))
        assert client.read_byte() == b"N"
        startup = make_startup(0x30002, user="admin", **{"_pq_.feature": "on"})
        assert client.exchange(startup, "R") == [
            r"v b'\x00\x03\x00\x00\x00\x00\x00\x01_pq_.feature\x00'",
            r"R b'\x00\x00\x00\nSCRAM-SHA-256\x00\x00'",
        ]


@pytest.mark.parametrize(
    ("request_bytes", "sqlstate"),
    [
        (make_startup(0x20000, user="admin"), "0A000"),
        (make_startup(database="quorate"), "28000"),
        (make_startup(user="admin", replication="true"), "0A000"),
        (make_startup(user="admin", options="-x"), "42601"),
        (make_startup(user="admin") + make_query("SELECT 1"), "08P01"),
        (make_request(80877103) + make_startup(user="admin"), "08P01"),
        (b"GET / HTTP/1.1\r\n\r\n", "08P01"),
    ],
)
def test_refuses_invalid_startup(
    shared_cluster: Cluster, request_bytes: bytes, sqlstate: str
) -> None:
    with open_socket(shared_cluster) as client:
        assert client.exchange(request_bytes, "E")[-1] == f"E FATAL {sqlstate}"
        assert client.read_message() == "closed"


@pytest.mark.parametrize("row_count", [5, 8])
def test_asynchronous_libpq_receives_wide_rows_over_tls(
    shared_cluster: Cluster, row_count: int
) -> None:
    with shared_cluster.nodes[0].open_connection(sslmode="require") as connection:
        handle = connection.pgconn
        handle.send_query(b"SELECT repeat('x', 6000) FROM generate_series(1, %d)" % row_count)
        while handle.is_busy():
            readable_sockets, _, _ = select.select([handle.socket], [], [], DEFAULT_TIMEOUT)
            assert readable_sockets, "libpq waits for bytes that OpenSSL has already received"
            handle.consume_input()
        assert handle.get_result().ntuples == row_count
        assert handle.get_result() is None
