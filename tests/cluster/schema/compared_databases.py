"""Two disposable databases, Quorate and PostgreSQL, whose contents and dumps are compared."""

import subprocess
from collections import Counter
from dataclasses import dataclass, field

import psycopg
from cluster import DEFAULT_TIMEOUT
from outcomes import SUCCESS
from postgres_row_types import repeat_refused_change
from psycopg import pq

USER_SCHEMAS = "SELECT oid FROM pg_namespace WHERE nspname IN ('public', 's')"
CATALOG_QUERY = f"""
SELECT 'column', c.oid::regclass::text, attname::text,
       concat_ws(' ', format_type(atttypid, NULL), attnotnull, atthasdef, attgenerated)
FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
WHERE relnamespace IN ({USER_SCHEMAS}) AND attnum > 0 AND NOT attisdropped AND relkind <> 'i'
UNION ALL SELECT 'index', indrelid::regclass::text, indisunique::text, indisprimary::text
FROM pg_index JOIN pg_class c ON c.oid = indrelid WHERE relnamespace IN ({USER_SCHEMAS})
UNION ALL SELECT 'constraint', conrelid::regclass::text, contype::text, convalidated::text
FROM pg_constraint WHERE connamespace IN ({USER_SCHEMAS})
UNION ALL SELECT 'trigger', tgrelid::regclass::text, tgname, ''
FROM pg_trigger WHERE NOT tgisinternal
UNION ALL SELECT 'function', oid::regprocedure::text, '', ''
FROM pg_proc WHERE pronamespace IN ({USER_SCHEMAS})
UNION ALL SELECT 'type', oid::regtype::text, '', ''
FROM pg_type WHERE typnamespace IN ({USER_SCHEMAS}) AND typtype IN ('d', 'e')
"""
RELATION_QUERY = f"""
SELECT oid::regclass FROM pg_class WHERE relnamespace IN ({USER_SCHEMAS}) AND relkind IN ('r', 'v')
"""


@dataclass
class Result:
    sqlstate: str
    # Sorted, with the columns as text that | separates.
    rows: list[str] = field(default_factory=list)
    message: str = field(default="", compare=False)


class Database:
    def __init__(self, connection_string: str) -> None:
        self.connection_string = connection_string
        self.connection = psycopg.connect(connection_string, autocommit=True)

    def close(self) -> None:
        self.connection.close()

    def execute_statement(self, statement: str, begins_block: bool = False) -> Result:
        channel = self.connection.pgconn
        result = channel.exec_(f"{'BEGIN; ' * begins_block}{statement}".encode())
        result = repeat_refused_change(channel, statement.encode(), result)
        if result.status == pq.ExecStatus.FATAL_ERROR:
            sqlstate = result.error_field(pq.DiagnosticField.SQLSTATE)
            assert sqlstate and not sqlstate.startswith(b"08"), (statement, result.error_message)
            return Result(sqlstate.decode(), message=result.error_message.decode().strip())

        def format_value(row: int, column: int) -> str:
            value = result.get_value(row, column)
            return "NULL" if value is None else value.decode()

        rows = (
            "|".join(format_value(row, column) for column in range(result.nfields))
            for row in range(result.ntuples)
        )
        return Result(SUCCESS, sorted(rows))

    def drop_objects(self) -> None:
        """Leaves no user schema, and default settings apart from the search path."""
        self.connection.execute("ROLLBACK; RESET ALL")
        self.connection.execute("DROP SCHEMA IF EXISTS public, s CASCADE")
        self.connection.execute("SET search_path = public, s")

    def reset_schemas(self) -> None:
        self.drop_objects()
        self.connection.execute("CREATE SCHEMA public; CREATE SCHEMA s")
        self.connection.execute("GRANT USAGE ON SCHEMA public, s TO PUBLIC")

    def read_catalog(self) -> Result:
        return self.execute_statement(CATALOG_QUERY)

    def read_contents(self) -> dict[str, Result]:
        """Returns the catalog, and the rows of each table and view."""
        contents = {"catalog": self.read_catalog()}
        for name in self.execute_statement(RELATION_QUERY).rows:
            contents[name] = self.execute_statement(f"SELECT * FROM {name}")
        return contents

    def create_dump(self) -> str:
        command = ["pg_dump", self.connection_string]
        options = {"capture_output": True, "text": True, "timeout": DEFAULT_TIMEOUT}
        result = subprocess.run(command, **options)
        assert result.returncode == 0, result.stderr
        return result.stdout

    def restore_dump(self, dump: str) -> list[str]:
        """Replaces all objects, and returns the errors."""
        self.drop_objects()
        if "CREATE SCHEMA public" not in dump:
            self.connection.execute("CREATE SCHEMA public")
        command = ["psql", "-Xq", self.connection_string]
        options = {"capture_output": True, "text": True, "timeout": DEFAULT_TIMEOUT}
        result = subprocess.run(command, input=dump, **options)
        assert result.returncode == 0, result.stderr
        return [line for line in result.stderr.splitlines() if "ERROR" in line]


def describe_differences(actual: dict[str, Result], expected: dict[str, Result]) -> list[str]:
    differences = []
    for name in sorted(actual.keys() | expected.keys()):
        left, right = (contents.get(name, Result("42P01")) for contents in (actual, expected))
        if left != right:
            left_rows, right_rows = Counter(left.rows), Counter(right.rows)
            differences.append(
                f"{name}: actual {left.sqlstate} {left.message} {list(left_rows - right_rows)},"
                f" expected {right.sqlstate} {right.message} {list(right_rows - left_rows)}"
            )
    return differences


def check_restored_dump(quorate: Database, postgres: Database) -> None:
    """Replaces both databases by Quorate's dump, which must give each Quorate's contents."""
    quorate.connection.execute("RESET TimeZone")
    contents = quorate.read_contents()
    dump = quorate.create_dump()
    for database in (quorate, postgres):
        errors = database.restore_dump(dump) or describe_differences(
            database.read_contents(), contents
        )
        assert not errors, f"{database is quorate=}: {errors}\n{dump}"
