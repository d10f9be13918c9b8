"""Runs an SQL script on Quorate and on PostgreSQL, and compares the outcomes."""

import re

import psycopg
import pytest
from postgres_row_types import repeat_refused_change
from psycopg import pq

RETRY_SETTINGS = [
    "SET quorate.force_retry = off",
    "SET quorate.force_retry = statement; SET default_transaction_isolation = 'read committed'",
    "SET quorate.force_retry = transaction",
    "SET quorate.force_retry = replay; SET quorate.replay_transactions = on",
    "SET quorate.force_retry = rows",
    "SET quorate.force_retry = final_run; SET default_transaction_isolation = 'read committed'",
]


def read_statements(path):
    """A statement starts in the first column, and its other lines are indented."""
    return re.split(r"\n(?=\S)", path.read_text())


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
            result = repeat_refused_change(channel, text, result)
            columns = range(result.nfields)
            rows = [[result.get_value(r, c) for c in columns] for r in range(result.ntuples)]
            sqlstate = result.error_field(pq.DiagnosticField.SQLSTATE)
            names = [result.fname(column) for column in columns]
            outcome = (sqlstate, result.command_status, names, rows, notices.copy())
            outcomes.append((outcome, result.error_message))
            notices.clear()
    return outcomes


def compare_outcomes(statements, outcomes, expected_outcomes, setup=""):
    differences = [
        f"{statement[:120]}\n  {actual=} {message}\n  {expected=}"
        for statement, (actual, message), (expected, _) in zip(
            statements, outcomes, expected_outcomes, strict=True
        )
        if actual != expected
    ]
    if differences:
        pytest.fail("\n".join([setup, *differences[:8]]), pytrace=False)
