"""Sessions that return everything that a client can observe, errors included, as plain values."""

import re
import select
from typing import NamedTuple

from cluster import DEFAULT_TIMEOUT, make_cheap_verifier, wait_until
from psycopg import pq
from random_statements import CATALOG_QUERY, SETUP

RETRYABLE_SQLSTATES = ("40001", "40P01")


class Result(NamedTuple):
    # The command tag, or the SQLSTATE of an error.
    status: str
    rows: tuple = ()

    @property
    def is_error(self):
        return self.status[0].isdigit() or self.status.startswith("XX")


def is_aborted(results):
    return any(result.status in RETRYABLE_SQLSTATES for result in results)


def convert_result(result):
    if result.status == pq.ExecStatus.FATAL_ERROR:
        sqlstate = result.error_field(pq.DiagnosticField.SQLSTATE)
        assert sqlstate and not sqlstate.startswith(b"XX"), result.error_message
        return Result(sqlstate.decode())
    rows = (
        tuple(result.get_value(row_index, index) for index in range(result.nfields))
        for row_index in range(result.ntuples)
    )
    return Result(result.command_status.decode(), tuple(sorted(rows, key=repr)))


def split_statements(sql):
    """Splits at the semicolons outside $$."""
    return re.findall(r"(?s)(?:\$\$.*?\$\$|[^;])+", sql)


def extract_parameters(statement):
    """Returns `statement` with $1 in place of its $(VALUE), and the list of values."""
    pattern = rb"\$\((.*?)\)"
    return re.sub(pattern, b"$1", statement.encode()), re.findall(pattern, statement.encode())


class Session:
    def __init__(self, node, user="admin", dbname="quorate", **settings):
        options = (f"-c {name}=" + value.replace(" ", r"\ ") for name, value in settings.items())
        self._connection = node.open_connection(user=user, dbname=dbname, options=" ".join(options))
        self._handle = self._connection.pgconn
        self._statement_names = {}
        self.abort_count = 0
        self.notices = notices = []
        self._connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._connection.close()

    def send_query(self, sql):
        self._results = []
        self._handle.send_query(sql.encode())

    def poll_results(self, timeout):
        """Returns the results of send_query(), or None after `timeout` seconds without input."""
        while True:
            while self._handle.is_busy():
                if not select.select([self._handle.socket], [], [], timeout)[0]:
                    return None
                self._handle.consume_input()
            if (result := self._handle.get_result()) is None:
                return self._results
            if result.status == pq.ExecStatus.COPY_OUT:
                lines = iter(lambda: bytes(self._handle.get_copy_data(0)[1]), b"")
                self._results.append(Result("COPY", tuple(lines)))
            else:
                self._results.append(convert_result(result))

    def run_query(self, sql):
        self.send_query(sql)
        results = self.poll_results(DEFAULT_TIMEOUT)
        assert results is not None, f"no result after {DEFAULT_TIMEOUT} s: {sql}"
        return results

    def run_pipeline(self, sql):
        """As run_query(), in the extended protocol with one Sync after the last statement."""
        handle = self._handle
        handle.enter_pipeline_mode()
        for statement in split_statements(sql):
            handle.send_query_params(*extract_parameters(statement))
        handle.pipeline_sync()
        results = []
        while not (result := handle.get_result()) or result.status != pq.ExecStatus.PIPELINE_SYNC:
            assert handle.status == pq.ConnStatus.OK, handle.error_message
            if result and result.status != pq.ExecStatus.PIPELINE_ABORTED:
                results.append(convert_result(result))
        handle.exit_pipeline_mode()
        return results

    def _run_statements(self, sql, execute_statement):
        results = []
        for statement in split_statements(sql):
            results.append(convert_result(execute_statement(*extract_parameters(statement))))
            if results[-1].is_error:
                break
        return results

    def run_prepared(self, sql):
        """As run_query(), with one round trip to prepare each statement and one to execute it."""

        def execute_statement(text, parameters):
            result = self._handle.prepare(b"", text)
            is_prepared = result.status == pq.ExecStatus.COMMAND_OK
            return self._handle.exec_prepared(b"", parameters) if is_prepared else result

        return self._run_statements(sql, execute_statement)

    def run_cached(self, sql):
        """As a driver's cache: describes each named statement once, and reuses it in a retry."""

        def execute_statement(text, parameters):
            if text not in self._statement_names:
                name = f"cached_{len(self._statement_names)}".encode()
                if (result := self._handle.prepare(name, text)).status != pq.ExecStatus.COMMAND_OK:
                    return result
                self._statement_names[text] = name
                result = self._handle.describe_prepared(name)
                if result.status != pq.ExecStatus.COMMAND_OK:
                    return result
            return self._handle.exec_prepared(self._statement_names[text], parameters)

        return self._run_statements(sql, execute_statement)

    def end_transaction(self):
        if self._handle.transaction_status != pq.TransactionStatus.IDLE:
            self.run_query("ROLLBACK")

    def run_with_retries(self, sql, protocol="query"):
        """Runs `sql` until it is not aborted, as an application would."""

        def run_attempt():
            results = getattr(self, f"run_{protocol}")(sql)
            self.end_transaction()
            self.abort_count += is_aborted(results)
            return not is_aborted(results) and results

        return wait_until(run_attempt, f"this commits: {sql}")

    def require_success(self, sql):
        results = self.run_with_retries(sql)
        assert not results[-1].is_error, (sql, results)
        return results


class Database:
    """The schema of random_statements in one cluster, reached through `node`."""

    def __init__(self, node):
        self.node, self.name = node, "quorate"
        self.session = Session(node, **{"quorate.read_consistency": "linearizable"})
        password = f"PASSWORD '{make_cheap_verifier()}'"
        roles = f"CREATE ROLE staff; CREATE USER app {password}; ALTER ROLE admin {password}"
        self.session.require_success(roles)

    def reset_schema(self, setup=SETUP):
        self.session.require_success(setup)

    def read_state(self):
        return read_state(self.session)


def read_state(session):
    catalog = session.require_success(CATALOG_QUERY)
    tables = ";".join(f"TABLE {name.decode()}" for (name,) in catalog[0].rows)
    index_query = "SELECT id FROM items WHERE kind IN (1, 2, 3)"
    return catalog + session.require_success(f"{tables}; {index_query}")


def describe_difference(actual, expected):
    """Lists the results that differ, without the rows that both have."""
    lines = [f"{len(actual)} results, expected {len(expected)}"] * (len(actual) != len(expected))
    for index, (left, right) in enumerate(zip(actual, expected, strict=False)):
        if left != right:
            left_rows, right_rows = set(left.rows), set(right.rows)
            lines.append(
                f"result {index} is {left.status} {left_rows - right_rows or ''}, "
                f"expected {right.status} {right_rows - left_rows or ''}"
            )
    return "; ".join(lines)
