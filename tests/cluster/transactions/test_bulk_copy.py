"""A large COPY, which background threads encode, equals one that inserts row by row."""

import random
import struct

import psycopg
import pytest

ROW_COUNT = 150_000
SCHEMA = """
CREATE TYPE size AS ENUM ('small', 'large');
CREATE TABLE parents (id int PRIMARY KEY);
"""
COLUMNS = """
code text UNIQUE, route int NOT NULL CHECK (route >= 0), size size, note text,
doubled int GENERATED ALWAYS AS (2 * route) STORED, parent int
"""
COPIED_COLUMNS = "(id, code, route, size, note)"


@pytest.fixture(scope="module")
def node(shared_cluster):
    shared_cluster.nodes[0].execute_sql(SCHEMA)
    return shared_cluster.nodes[0]


@pytest.fixture
def connection(node):
    with node.open_connection() as connection:
        connection.execute("DROP TABLE IF EXISTS bulk, serial")
        yield connection


def create_tables(connection, first_column="id bigint PRIMARY KEY", options=""):
    """The foreign key makes COPY insert into `serial` row by row."""
    for name, reference in (("bulk", ""), ("serial", "REFERENCES parents")):
        connection.execute(
            f"CREATE TABLE {name} ({first_column}, {COLUMNS} {reference}) {options};"
            f"CREATE INDEX ON {name} (route DESC, size)"
        )


def make_rows(order="ascending", first_id=0):
    ids = list(range(first_id, first_id + ROW_COUNT))
    generator = random.Random(1)
    if order == "random":
        generator.shuffle(ids)
    elif order == "nearly-sorted":
        ids.sort(key=lambda each: each + generator.randrange(1000))
    return [
        [each, f"c{each * 7919 % 1_000_003}" if each % 5 else None, each % 97, "small", f"n{each}"]
        for each in ids
    ]


def encode_rows(rows, copy_format):
    if copy_format == "binary":

        def encode_field(index, value):
            if value is None:
                return struct.pack("!i", -1)
            code = "!q" if index == 0 else "!i"
            data = value.encode() if isinstance(value, str) else struct.pack(code, value)
            return struct.pack("!i", len(data)) + data

        body = b"".join(b"\0\5" + b"".join(map(encode_field, range(5), row)) for row in rows)
        return b"PGCOPY\n\xff\r\n\0" + bytes(8) + body + b"\xff\xff"
    delimiter, null = (",", "") if copy_format == "csv" else ("\t", "\\N")
    lines = (delimiter.join(null if each is None else str(each) for each in row) for row in rows)
    return "\n".join(lines).encode()


def copy_rows(connection, table, rows, copy_format="text", condition=""):
    """Returns the row count, or the error without the table's name."""
    cursor = connection.cursor()
    try:
        statement = f"COPY {table} {COPIED_COLUMNS} FROM STDIN (FORMAT {copy_format}) {condition}"
        with cursor.copy(statement) as copy:
            copy.write(encode_rows(rows, copy_format))
    except psycopg.Error as error:
        return f"{error.sqlstate} {error}".replace(table, "t")
    return cursor.rowcount


def copy_to_both(connection, *arguments, **options):
    result = copy_rows(connection, "bulk", *arguments, **options)
    assert result == copy_rows(connection, "serial", *arguments, **options)
    return result


def assert_equal_tables(connection):
    for query in (
        "SELECT md5(string_agg(t::text, '')), count(*) FROM {} t",
        "SELECT array_agg(id) FROM (SELECT id FROM {} ORDER BY id DESC LIMIT 70000) t",
        "SELECT sum(id) FROM {} WHERE route = 5",
        "SELECT sum(id) FROM {} WHERE code BETWEEN 'c12' AND 'c13'",
    ):
        bulk, serial = (connection.execute(query.format(t)).fetchall() for t in ("bulk", "serial"))
        assert bulk == serial, query


@pytest.mark.sanitizer
@pytest.mark.parametrize(
    ("order", "copy_format"),
    [("ascending", "text"), ("nearly-sorted", "csv"), ("random", "binary")],
)
def test_loads_same_rows(shared_cluster, connection, order, copy_format):
    create_tables(connection)
    assert copy_to_both(connection, make_rows(order), copy_format) == ROW_COUNT
    assert_equal_tables(connection)
    shared_cluster.verify_data()


@pytest.mark.parametrize(
    "first_column",
    [
        "id bigint",
        "id bigint, relation regclass DEFAULT 'parents'::text::regclass",
        "id bigint, number bigserial",
    ],
)
def test_keeps_input_order_without_primary_key(connection, first_column):
    create_tables(connection, first_column)
    rows = make_rows("random")
    count = copy_rows(connection, "bulk", rows, condition="WHERE route <> 3")
    expected_ids = [row[0] for row in rows if row[2] != 3]
    assert count == len(expected_ids)
    order = "ORDER BY number" if "number" in first_column else ""
    assert connection.execute(f"SELECT array_agg(id {order}) FROM bulk").fetchone() == (
        expected_ids,
    )


@pytest.mark.parametrize(
    ("changes", "expected_text"),
    [
        ({100_000: (0, 5)}, "(id)=(5)"),
        ({100_000: (0, 99_999)}, "(id)=(99999)"),
        ({140_000: (0, 20_000), 145_000: (0, 17_000)}, "line 140002"),
        ({100_000: (1, "c7919"), 100_001: (0, 1)}, "(code)=(c7919)"),
        ({100_000: (0, -1)}, "(id)=(-1)"),
        ({100_000: (1, "stored")}, "(code)=(stored)"),
        ({100_000: (0, 30_000), 100_001: (2, "x")}, "23505"),
        ({100_000: (2, "x"), 100_001: (0, 30_000)}, "22P02"),
        ({30_000: (2, -1), 140_000: (2, None)}, "23514"),
        ({140_000: (2, None)}, "23502"),
        ({140_000: (3, "medium")}, "22P02"),
        ({100_000: (0, 30_000), 100_001: (4, "a\rb")}, "23505"),
        ({100_001: (4, "a\rb")}, "22P04"),
    ],
)
def test_reports_first_error(connection, changes, expected_text):
    create_tables(connection)
    copy_to_both(connection, [[-1, "stored", 0, None, None]])
    rows = make_rows()
    rows[90_000][4] = '"two\nlines"'
    for index, (column, value) in changes.items():
        rows[index][column] = value
    assert expected_text in copy_to_both(connection, rows, "csv")
    assert connection.execute("SELECT id FROM bulk").fetchall() == [(-1,)]


@pytest.mark.parametrize("level", ["SERIALIZABLE", "READ COMMITTED"])
def test_later_statements_and_savepoints_see_the_rows(connection, level):
    create_tables(connection)

    def execute_on_both(statement):
        counts = {connection.execute(statement.format(t)).rowcount for t in ("bulk", "serial")}
        assert len(counts) == 1

    connection.execute(f"BEGIN ISOLATION LEVEL {level}; SAVEPOINT empty")
    copy_to_both(connection, make_rows("random"))
    connection.execute("SAVEPOINT loaded")
    execute_on_both("UPDATE {} SET route = route + 1 WHERE id % 11 = 0")
    execute_on_both("DELETE FROM {} WHERE route = 7")
    assert_equal_tables(connection)
    connection.execute("ROLLBACK TO loaded")
    execute_on_both("INSERT INTO {} (id, route) VALUES (70000, 1), (-1, 1) ON CONFLICT DO NOTHING")
    assert_equal_tables(connection)
    connection.execute("ROLLBACK TO empty")
    execute_on_both("INSERT INTO {} (id, route) VALUES (70000, 5)")
    connection.execute("COMMIT")
    assert_equal_tables(connection)
    assert connection.execute("SELECT id FROM bulk").fetchall() == [(70000,)]


def test_expired_row_is_no_duplicate_of_a_later_row(connection):
    create_tables(
        connection,
        "id bigint PRIMARY KEY, start_time timestamp GENERATED ALWAYS AS "
        "(CASE route WHEN 0 THEN timestamp '2000-01-01' ELSE timestamp '2900-01-01' END) STORED",
        "WITH (ttl = '1 day', ttl_column = 'start_time')",
    )
    rows = [*make_rows(), [97, None, 1, None, None], [97_000, None, 1, None, None]]
    assert copy_to_both(connection, rows) == len(rows)
    assert_equal_tables(connection)


@pytest.mark.parametrize("key", [pytest.param(-1, id="control"), 100_000])
def test_loses_to_concurrent_insert_of_its_key(shared_cluster, connection, key):
    create_tables(connection)
    connection.execute("BEGIN")
    assert copy_rows(connection, "bulk", make_rows()) == ROW_COUNT
    shared_cluster.nodes[1].execute_sql(f"INSERT INTO bulk (id, route) VALUES ({key}, 1)")
    if key < 0:
        connection.execute("COMMIT")
    else:
        with pytest.raises(psycopg.errors.SerializationFailure):
            connection.execute("COMMIT")
    expected_count = ROW_COUNT + 1 if key < 0 else 1
    assert connection.execute("SELECT count(*) FROM bulk").fetchone() == (expected_count,)
