"""Sends each statement to PostgreSQL and to Quorate, and records where the results differ."""

import struct
from collections import Counter
from dataclasses import dataclass, field

import psycopg
from psycopg import pq

FEATURE_NOT_SUPPORTED = "0A000"
AMBIGUOUS_FUNCTION = "42725"
UNDEFINED_FUNCTION = "42883"
INVALID_REGULAR_EXPRESSION = "2201B"
FIRST_USER_OID = 16384

Row = tuple[bytes | None, ...]


@dataclass(frozen=True)
class Statement:
    sql: str
    # Groups the mismatches of one function or statement form in a report.
    label: str
    is_ordered: bool = True
    # Several rows can fail, and SQL does not say which error is reported.
    has_several_failures: bool = False
    has_binary_result: bool = False
    # The binary result is one array that is part of another, whose has-NULL flag PostgreSQL keeps.
    may_inherit_null_flag: bool = False
    # Sent in a Query message, for which Quorate shares plans among statements of one shape.
    is_simple_query: bool = False
    # PostgreSQL describes CASE and COALESCE of constants after it has folded them to one branch.
    compares_type_modifiers: bool = True
    # The CopyData messages of a COPY FROM STDIN, which needs is_simple_query.
    copy_input: tuple[bytes, ...] = ()
    # (type OID, value, format) of each parameter.
    parameters: tuple[tuple[int, bytes | None, int], ...] = ()


@dataclass
class Result:
    sqlstate: str | None = None
    command_tag: bytes | None = None
    # (name, type OID, type modifier) of each column.
    columns: list[tuple[bytes | None, int, int]] = field(default_factory=list)
    rows: list[Row] = field(default_factory=list)
    parameter_types: list[int] = field(default_factory=list)
    message: str = field(default="", compare=False)


def finish_copy(
    connection: pq.abc.PGconn, is_input: bool, statement: Statement
) -> tuple[pq.abc.PGresult, list[Row]]:
    """Returns the final result, and one row per line of output."""
    lines: list[Row] = []
    if is_input:
        for data in statement.copy_input:
            connection.put_copy_data(data)
        connection.put_copy_end()
        while connection.flush():
            pass
    else:
        while (message := connection.get_copy_data(0))[0] >= 0:
            lines.append((bytes(message[1]),))
    return list(iter(connection.get_result, None))[-1], lines


def normalize_type_oid(oid: int) -> int:
    """The types of users and of extensions have other OIDs on each server."""
    return oid if oid < 10_000 else FIRST_USER_OID


def execute_statement(connection: pq.abc.PGconn, statement: Statement) -> Result:
    types, values, formats = list(zip(*statement.parameters, strict=True)) or ((), (), ())
    if statement.is_simple_query:
        result = connection.exec_(statement.sql.encode())
    else:
        result = connection.exec_params(
            statement.sql.encode(), values, types, formats, int(statement.has_binary_result)
        )
    copied_lines: list[Row] = []
    if result.status in (pq.ExecStatus.COPY_IN, pq.ExecStatus.COPY_OUT):
        is_input = result.status == pq.ExecStatus.COPY_IN
        result, copied_lines = finish_copy(connection, is_input, statement)
    if connection.status != pq.ConnStatus.OK:
        raise ConnectionError(f"connection lost while executing: {statement.sql}")
    if sqlstate := result.error_field(pq.DiagnosticField.SQLSTATE):
        message = result.error_field(pq.DiagnosticField.MESSAGE_PRIMARY) or b""
        return Result(sqlstate.decode(), message=message.decode(errors="replace"))
    indexes = range(result.nfields)
    columns = [
        (
            result.fname(index),
            normalize_type_oid(result.ftype(index)),
            result.fmod(index) if statement.compares_type_modifiers else -1,
        )
        for index in indexes
    ]
    rows = copied_lines + [
        tuple(result.get_value(row, index) for index in indexes) for row in range(result.ntuples)
    ]
    if not statement.is_ordered:
        rows.sort(key=repr)
    parameter_types = []
    if 0 in types:
        description = connection.describe_prepared(b"")
        parameter_types = [
            normalize_type_oid(description.param_type(index)) for index in range(len(types))
        ]
    return Result(None, result.command_status, columns, rows, parameter_types)


def describe_result(result: Result, other: Result) -> str:
    if result.sqlstate:
        return f"{result.sqlstate} {result.message}"
    if other.sqlstate is None and result.columns != other.columns:
        return f"columns={result.columns}"
    if other.sqlstate is None and result.parameter_types != other.parameter_types:
        return f"parameter_types={result.parameter_types}"
    differing_rows = [row for row in result.rows if row not in other.rows] or result.rows
    return f"{result.command_tag!r} {differing_rows[:4]}"[:600]


def is_postgres_limitation(result: Result) -> bool:
    """Whether PostgreSQL refused a valid statement, and so has no answer to compare."""
    if result.sqlstate == FEATURE_NOT_SUPPORTED:
        return "FULL JOIN" in result.message
    return result.sqlstate == INVALID_REGULAR_EXPRESSION and result.message.endswith(
        "regular expression is too complex"
    )


def recompute_null_flag(array: bytes) -> bytes:
    """Returns a binary array whose has-NULL flag is set exactly if it has a NULL element."""
    (dimension_count,) = struct.unpack_from(">i", array)
    offset = 12 + 8 * dimension_count
    has_null = False
    while offset < len(array):
        (element_size,) = struct.unpack_from(">i", array, offset)
        has_null |= element_size < 0
        offset += 4 + max(element_size, 0)
    return array[:4] + struct.pack(">i", has_null) + array[8:]


class Oracle:
    """Holds one connection to each server."""

    def __init__(self, postgres_address: str, quorate_address: str) -> None:
        self._connections = [
            psycopg.connect(address, autocommit=True)
            for address in (postgres_address, quorate_address)
        ]
        self.postgres_version = self._connections[0].info.server_version
        self.counts: Counter[str] = Counter()
        # (label, description) of each mismatch.
        self.mismatches: list[tuple[str, str]] = []
        self.refusals: Counter[str] = Counter()
        # Included in each mismatch, to reproduce it.
        self.context = ""
        self.did_last_statement_agree = True

    def close_connections(self) -> None:
        for connection in self._connections:
            connection.close()

    def query_postgres(self, statement: Statement) -> Result:
        return execute_statement(self._connections[0].pgconn, statement)

    def query_quorate(self, statement: Statement) -> Result:
        return execute_statement(self._connections[1].pgconn, statement)

    def compare_statement(self, statement: Statement) -> Result | None:
        """Returns the result if the statement succeeded identically on both servers."""
        expected = self.query_postgres(statement)
        actual = self.query_quorate(statement)
        if statement.may_inherit_null_flag and expected.rows and (array := expected.rows[0][0]):
            expected.rows[0] = (recompute_null_flag(array),)
        if expected == actual:
            outcome = "same_error" if expected.sqlstate else "same_result"
        elif actual.sqlstate == FEATURE_NOT_SUPPORTED:
            outcome = "unsupported"
            self.refusals[actual.message] += 1
        elif is_postgres_limitation(expected) and actual.sqlstate is None:
            outcome = "unsupported_by_postgres"
        elif (expected.sqlstate, actual.sqlstate) == (AMBIGUOUS_FUNCTION, UNDEFINED_FUNCTION):
            # The candidates are overloads for types that Quorate lacks, such as ranges.
            outcome = "other_resolution_error"
        elif statement.has_several_failures and expected.sqlstate and actual.sqlstate:
            outcome = "other_row_error" if actual.sqlstate[:2] in ("21", "22", "23") else "mismatch"
        else:
            outcome = "mismatch"
        self.counts[outcome] += 1
        self.did_last_statement_agree = outcome != "mismatch" and (
            bool(expected.sqlstate) == bool(actual.sqlstate)
        )
        if outcome == "mismatch":
            inputs = statement.parameters or statement.copy_input or ""
            description = (
                f"{statement.sql} {inputs} -- {self.context}\n"
                f"   PostgreSQL: {describe_result(expected, actual)}\n"
                f"   Quorate:    {describe_result(actual, expected)}"
            )
            self.mismatches.append((statement.label, description))
        return expected if outcome == "same_result" else None
