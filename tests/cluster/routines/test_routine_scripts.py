"""Each script gives PostgreSQL's rows, SQLSTATEs and notices, also when every retry is forced."""

import re
from pathlib import Path

import psycopg
import pytest
from postgres_server import run_postgres
from psycopg import pq

SCRIPT_DIRECTORY = Path(__file__).parent / "scripts"
SCRIPT_NAMES = sorted(path.stem for path in SCRIPT_DIRECTORY.glob("*.sql"))
SETTINGS = [
    "SET quorate.force_retry = off",
    "SET quorate.force_retry = statement; SET default_transaction_isolation = 'read committed'",
    "SET quorate.force_retry = transaction",
    "SET quorate.force_retry = replay; SET quorate.replay_transactions = on",
]


def read_statements(script_name):
    """A statement starts in the first column, and its other lines are indented."""
    return re.split(r"\n(?=\S)", (SCRIPT_DIRECTORY / f"{script_name}.sql").read_text())


def run_script(connection_string, statements, setup="", is_extended=False):
    outcomes = []
    with psycopg.connect(connection_string, autocommit=True) as connection:
        connection.execute(setup)
        notices = []
        connection.add_notice_handler(
            lambda notice: notices.append((notice.severity, notice.message_primary))
        )
        for statement in statements:
            text = statement.encode()
            channel = connection.pgconn
            result = channel.exec_params(text, ()) if is_extended else channel.exec_(text)
            columns = range(result.nfields)
            rows = [[result.get_value(r, c) for c in columns] for r in range(result.ntuples)]
            sqlstate = result.error_field(pq.DiagnosticField.SQLSTATE)
            names = [result.fname(column) for column in columns]
            outcome = (sqlstate, result.command_status, names, rows, notices.copy())
            outcomes.append((outcome, result.error_message))
            notices.clear()
    return outcomes


@pytest.mark.parametrize(
    "script_name",
    [
        pytest.param(name, marks=[pytest.mark.sanitizer] if name == "trigger_order" else [])
        for name in SCRIPT_NAMES
    ],
)
def test_script_agrees_with_postgres(create_cluster, script_name):
    statements = read_statements(script_name)
    with run_postgres() as postgres_address:
        expected_outcomes = run_script(postgres_address, statements)
    for index, setup in enumerate(SETTINGS):
        node = create_cluster(node_count=1).initialize_cluster().nodes[0]
        outcomes = run_script(node.get_connection_string(), statements, setup, index % 2 == 1)
        differences = [
            f"{statement[:120]}\n  {actual=} {message}\n  {expected=}"
            for statement, (actual, message), (expected, _) in zip(
                statements, outcomes, expected_outcomes, strict=True
            )
            if actual != expected
        ]
        if differences:
            pytest.fail("\n".join([setup, *differences]), pytrace=False)
